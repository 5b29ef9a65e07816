# A healthy origin stood by while requests hung

State: fixed

Found by three independent model testers (history, storage, record). Accepted requests stayed open while the lease holder could not be
reached by phones, lacked the clip, had a full disk or failed every read, and while an origin that had lost the lease sent keepalives.
An earlier tester's find has the same cause: after a partition had ended, origin 0 took the lease back before its phones had reconnected.
It now yields to the origin to which they return; `lease_leaves_an_origin_that_no_phone_reaches_and_stays_away` covers a holder without phones.

**Cause.** The lease went to the lowest index that answered other servers. Whether that origin served any phone never entered the decision.
An origin without the lease redirected phones only when it voted for a lower index, which origin 0 never does.

**Options.** Only the last was built.

| Option | Objection |
| --- | --- |
| An origin with missing files gives up the lease | It covers neither phones' links nor read errors, nor two origins that each lack a clip |
| Phones report failures to the replicas | It needs a majority and a threshold, and strands the phones below the threshold |
| One lease per share of the cap | It changes the pacing without a fault, and a small cap's share may not fit a piece |
| **An origin bids for the lease when a redirected phone returns** | One phone can cause handovers |

**Fix.** Such a return shows that every other origin has failed the phone, for whatever reason (redirect.rs). Origins and replicas vote by the
same order of bids (bid.rs). Any origin can now vote for any other, and a vote discards the voter's own votes, so a handover takes a round
trip instead of the 400 ms of a lease; lease.rs has the new safety argument. An origin whose lease is overdue redirects its phones. Also:

- A load that has run for 1 s no longer holds its fetches, if another origin exists. A copy from a silent origin held them for 15 s.
- A chunk that cannot be read is not charged to the phone's allowance.
- A full disk's memory allowance counts KiB. In MiB, small recovery blocks exhausted it early.

**Wrong guess.** The first version waited 400 ms for a takeover before it redirected. With the origins cut off from each other too, a fetch
took 1.76 s against the new test's limit of 1.7 s. The wait is now 200 ms, which is four requests to the replicas.

**Cost.** In virtual time, a phone that provokes handovers without pause leaves a saturated origin 92.8% of the cap. A phone with a round
trip above 0.45 s looks stranded, so both origins can send it the same pieces: 4.2 MB for a clip of 2 MB in one run. After a handover, a phone's
first fetch is redirected once. `status` does not show that phones cannot reach an origin. The lease request has a new JSON field.

**Tests.** crates/xorcast-origin-core/tests/origin/handover.rs: four of five tests fail without the fix, and the fifth bounds the cost. One runs
100 random fault schedules with bids, and checks the single holder and the cap. crates/xorcast-origin/tests/server/handover.rs fails without the fix.
The four scripts pass with and without their triggers, and their requests complete. With every `pread64` of origin 0 failing, 4 of 4 requests
complete in 0.2 s.
