# A restore missed a fan's second erasure, and a returning origin erased a fan's new record

State: fixed

A model tester found both in the first version of the [erasure tags](../personal-data.md), which was not released.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A phone was erased, enrolled again and was erased again. A restore brought its record back, as in 0.5.0 | The tag was the same for every erasure, so the restored state had it already | The tag includes the number of the phone's earlier erasures |
| After a restore without origins, an erased fan returned with a new token. The origins' return removed the new, confirmed placement. 0.5.0 kept it | The tag erased whatever record the phone had | The state records which phones have connected with another token since the restore. A lost erasure skips those while that token is valid, and revokes no later token |

The same tester saw `erase` report "no record" when another erasure superseded its second commit during the wait of 1.5 s. From command level 2 that wait is [not needed](erased-phone-enrols-again.md), and is gone.
A repeated erasure took a later record with a revoked token for an unfinished erasure, and erased it; from that level it commits no second write.
Two erasures whose IDs are equal modulo 256 can still meet within one commit; the record is erased then too.

**Test.** `late_erasure_keeps_a_fan_who_has_returned_with_a_valid_token` and `late_erasure_revokes_no_later_token_and_removes_a_record_whose_marker_is_known` in `xorcast-control`, and `operations::privacy::restore_repeats_the_second_erasure_of_a_fan` and `repeated_erasure_without_a_record_keeps_a_later_record_and_token` (system).

**Cost.** After a restore, a snapshot has up to 9 more bytes per phone. Every call of the erasure adds one ID to the revocations.
