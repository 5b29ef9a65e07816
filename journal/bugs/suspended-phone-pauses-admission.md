# One suspended phone makes a replica's move refuse all requests

State: fixed

An independent model tester (servers) found this regression of [an earlier fix](move-ignores-paused-phones.md) on real processes.

**Symptom.** The only phone of a cell is suspended with an open request. In `placement`, `config move replica 1` takes 41 s, and all 77 requests of another cell are refused.

**Cause.** Outside `live`, a blocked move refuses new requests until none is open, and so waited for the suspended phone's request.

**Fix.** Silent phones count only in `live`, where a blocked move refuses nothing.

**Cost.** [The earlier bug](move-ignores-paused-phones.md) remains in the other phases.

**Test.** `suspended_phone_blocks_no_move_outside_a_match` (coordinator) failed without the fix.
