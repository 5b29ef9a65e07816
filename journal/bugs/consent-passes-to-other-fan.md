# A phone ID transmitted under another fan's consent

State: fixed

A model tester let two fans sign in to one data directory in turn. The first, who had opted out, transmitted 1 MB.

**Cause.** The stored settings named no phone.

**Fix.** The file also has its owner's ID, in the same sector and the same write. A start with another ID resets the settings. Those of an earlier release go to the first ID that starts, so an upgrade keeps the consent. A new format version was rejected, because an app that goes back to 0.5.0 could not start.

**Cost.** A fan who returns after another must consent again.

**Test.** `settings::tests`, and `operations::privacy::next_fan_has_no_consent_and_a_wipe_leaves_no_interrupted_write`, which fails on 0.5.0.
