# Apps that wake periodically block the move of a replica

State: fixed

An independent model tester (servers) found this regression of [an earlier fix](move-ignores-paused-phones.md) on real processes.

**Symptom.** Two cells have one phone each, which is connected to every replica, and runs for 2 s in every 40 s. In `live`, `config move replica 1` fails after 2 minutes, and wrongly says that phones have failed to connect. If both stay suspended, it takes 62 s.

**Cause.** A silent phone's connection to a replacement counted only if another phone of its cell answered there. Each pong started its 60 s again.

**Fix.** That condition is undone: a silent phone that is connected to a replacement delays no move.

**Cost.** A dead connection of a suspended phone counts, which is part of [the earlier bug](move-ignores-paused-phones.md).

**Test.** `suspended_phone_that_is_connected_to_every_replica_delays_no_move` (coordinator) failed without the fix.
