# A burst of revocations could stop an origin's reads

State: fixed

A model reviewer found it by reading. Each poll with a new revocation started a blocking task that waited for one mutex, rewrote the file and synced twice. At 50 revocations a second and 100 ms per save,
tokio's 512 blocking threads would be taken after 13 s. The reads of accepted requests used the same threads. It was not reproduced on real processes.

**Fix.** One task writes the file, and merges the changes during a write. The read pool has threads of its own, so no other work can occupy them.

**Test.** `changes_during_a_write_share_one_further_write` and `read_completes_while_other_work_occupies_every_blocking_thread` in `xorcast-origin`.

**Cost.** An origin that stops during a write does not store the revocations since its start. The replicas and the other origins have them. Opening and verifying a clip still use the shared threads.
