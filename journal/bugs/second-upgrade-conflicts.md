# A second upgrade from 0.4.0 stopped the cluster, and the remedy lost writes

State: fixed

A model tester found it without any fault: upgrade, go back to 0.4.0 by its backup, publish and take down clips, and upgrade again. No replica served. The remedy in `status` restored the first upgrade's archive, and printed "No archived write is lost".

**Cause.** 0.4.0 ignores the origins' `archive/`, so the second upgrade's generation did not know of the first, and conflicted with it. The restore never read the replicas.

**Fix.** A history of 0.4.0 has its start time as its ID, and each generation lists the histories that it has replaced. An upgrade of a later history replaces the generations that descend from an earlier one, unless they were restored after it began.
The origins keep the earlier archive as a discarded log, after the leader has [taken its revocations](../late-archives.md). Copies of the directories from before the first upgrade still conflict, because their history is not later.
A restore with `--prefer-origin` now [reads the replicas, or lists their writes as unknown](restore-loses-confirmed-placement.md).

| Rejected, without being built | Why |
| --- | --- |
| The upgrade waits for every origin, and replaces what they have | An upgrade would need all origins, and earlier copies would displace later writes |
| An origin sets its archive aside when it finds a file of 0.4.0 | One that was down under 0.4.0 would still stop the cluster |

**Limit.** Releases before 0.4.0 have no history ID. After going back to one, the cluster stops, and the remedy's second half applies: move each `archive/` away.

**Test.** `upgrade_replaces_the_generations_from_before_its_last_history` in `xorcast-archive`.

**Cost.** This one order of generations depends on clocks. If those went back by more than the time between the two histories, the result is the conflict.
