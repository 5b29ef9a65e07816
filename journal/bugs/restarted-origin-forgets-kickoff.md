# An origin that restarted without replicas forgot a kickoff that it knew

State: fixed

A model tester found this regression of [the stored catalog](plays-around-a-takedown.md). All servers were killed 1 s after `phase live`, and only the origins returned. They then served an offline download that they had refused before.

**Cause.** An origin stored the phase only with a read of the catalog, which happens every 5 s and needs a majority.

**Fix.** It also writes the file at each change of the phase, with the previous process's catalog if it has read none.

**Limit.** An origin that is down at the kickoff, or fails during that write, and returns without a replica decides like one that is cut off: it serves offline plays under the cap, after every grant.

**Cost.** One more write of the file for each change of the phase.

**Test.** `serving::origin_that_restarts_without_replicas_refuses_offline_plays_after_a_kickoff_that_it_knew` (xorcast-origin).
