# An empty cluster beside used origins fixed its layouts before any phone had enrolled

State: fixed

An independent model tester (restore) began an empty cluster after a trial, and published the catalog in two steps. A cell could rebuild 23 of 36 clips instead of 30.

**Cause.** [An earlier fix](restore-changes-layouts.md) fixed the layouts after every skip of identifiers, and an origin's record causes one in an empty cluster too.

**Fix.** Without phones, only the versions from before the last skip keep their layouts.

**Rejected.** Giving the optimizer only those versions as the previous allocation was built first. The others then count as new every time, and use up the limit on downloads.

**Cost.** A used origin that first returns after the publication still fixes the layouts, as a restore does.

**Test.** `restoration::empty_cluster_beside_used_origins_changes_layouts_until_a_phone_enrols` in crates/xorcast-control failed without the fix.
