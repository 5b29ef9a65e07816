# After a restore, phones evicted the pieces of a raised quota

State: fixed

**Finder.** An independent model tester (restore). It is a regression of 0e8ed5e, which no release has.

**Symptom.** `typical_quota_bytes` was tripled after the backup, and the restore was confirmed before the origins returned. 27,720 recorded pieces became 9,210, although the origins recovered the setting seconds later.

**Cause.** A phone took the backup's whole `[venue]`, and applied its quota at once. A deferred merge offers the same quota under a later revision.

**Fix.** `apply_offer` lowers a phone's quota only if an operator has committed the offered settings later than the phone's. On real processes, all 27,720 pieces now remain, after a confirmation with `closed` or `live`.

**Cost.** If no origin recovers the higher quota, phones keep it until the operator's next change of the configuration.

**Test.** `only_later_settings_lower_the_quota_of_a_phone` in xorcast-net.
