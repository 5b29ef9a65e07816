# A backup from before `keys retire` made the retired tokens valid again

State: fixed

An independent model tester (operator) ran `xorcast restore` while the origins were down, started them, and confirmed. A retired token took a clip down, and phones rejected every signature.

**Cause.** The servers' files trust both generations. Only `xorcast restore` refused such a backup, and only if a running server had the later revision.

**Fix.** The confirmation, and any change of the configuration, fail while a running origin knows a trusted key as retired. `keys retire` with the recovery token signs the manifests again, and ends that.

**Limit.** If no origin runs at the confirmation either, nothing shows the retirement until one returns; `status` then names it,
[also if the configuration has changed since](config-change-erases-retirement.md).

**Test.** `operations::lost_operations::restore_that_has_lost_a_retirement_is_confirmed_only_after_its_repetition`.
