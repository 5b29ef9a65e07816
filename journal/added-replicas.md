# Adding replicas

**Problem.** The replica count was fixed at `init`. A venue that had started with one replica could get a second only by losing its state: `config apply` and `restore` both refused.

| Option | Outage | Verdict |
| --- | --- | --- |
| openraft's learners and joint consensus | None | Not built. The [recovery rule](timelines.md), confirmations, cell succession and the origins' votes all count replicas, and each would need a joint form. A replica with an old disk would not know which count applies |
| Only a restore with an edited file | Ten manual steps | It needs a recovery token, and can lose the reports that a single replica has confirmed alone |
| **A timeline of all replicas, in which the longest log gets the new membership** | From the commit until the new replicas run | Chosen. Every change that restarts servers already pauses admission, outside a match. It is one more step of the recovery, and so a backup of a smaller cluster restores too |

`recovery_plan/mod.rs` has the argument. The configuration is committed first, as for a move, because the new replicas need it to start.
A misspelled host would then stop the cluster, so the command first connects to each, and takes a refusal as an answer.

**Simulation.** `added_replicas_lose_no_confirmed_write_under_faults` grows 1 to 3, 1 to 5 or 3 to 5 under the usual faults. Each earlier server reads the configuration up to 15 s late and keeps writing until then,
and a sixth of the seeds grow by a restore. The usual rounds follow, with disk images from before the growth. Seeds 0 to 599 pass, with 226,000 writes; CI runs 24.

**What it found.** In 1 of the first 24 seeds, the only copy of the membership entry was lost after the others had started Raft. They counted as an active majority, so each restarted replica
took its floor from them at once, and nobody appended the entry again. A highest log without all voters now precedes that shortcut.

**Limits.** A cluster cannot shrink. If the first replica of a former one-replica cluster returns on an image that also has its old `cluster.toml`, it [relies on the added replicas' connections](bugs/empty-first-host-stops-grown-cluster.md) to learn that it is no majority.
The simulation does not roll configurations back.
