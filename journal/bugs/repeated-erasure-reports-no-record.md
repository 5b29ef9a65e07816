# A repeated erasure reported no record after it had erased one

State: fixed from command level 2

A model tester erased phones 17 and 273 half a second apart. The first command printed `The cluster has no record of phone 17.`, although it had just erased that record.

**Cause.** Only the handler's second commit showed that the phone had had a record. An erasure with the same target made that commit conflict, and the client's repetition then found no record. Hashing the targets and dropping the 1.5 s between the commits made that rare, but a conflict or a crash between them still gave the wrong answer.

**Fix.** The commit that erases a record also stores a second write ID, which is derived from the request's. A repetition reads its answer from that. From level 2 there is no second erasure that could conflict. More targets would only have made the conflict rarer, would have left the crash, and would have stored more bits of an erased ID.

**Remaining.** Level 1 stores no erasure's write ID, so until every replica is upgraded, a repeated erasure reports no record, as in 0.5.0.

**Test.** `commit_of_an_erasure_stores_whether_the_phone_had_a_record`. `delayed_writes::every_route` compares a repetition's response with the first.

**Cost.** None: an erasure has one commit less. Two concurrent erasures still share a target with a probability of 1 in 256. One then gets a 503 that has changed nothing, and its repetition gets the right answer.
