# Eviction in two phases

## Problem

A phone reported an eviction, and deleted the pieces after that commit. The record stayed true, but an accepted request lost pieces on which its admission had
counted: [7 of 9 were late](bugs/eviction-after-admission.md) in one test. 0.4.0 tried to predict evictions from the assignment, and refused allocations
that shrank a requested clip. The first missed every eviction in a match, and the second let [traffic block a top-up](bugs/light-traffic-blocks-top-up.md).
Completed copies had a timer and a list, and were deleted early on [a full disk](bugs/full-sharers-delete-requested-copies.md) or with [a full list](bugs/many-evictions-delete-early.md).

## Pieces

1. `WithdrawPieces` commits the lengths that the phone will keep. The record is unchanged.
2. Each admission notes the pieces that only withdrawing sharers hold, and counts them as no supply for that request. Earlier requests keep them.
3. After `COMMIT_TIMEOUT`, every admission that was priced without the withdrawal is committed or refused. Any replica then permits the eviction once no request
   for those clips is open that was made before that time, or by the phone itself.
4. The phone reports and deletes, as before.

The phone measures the age of the withdrawal from the acknowledgment, so no clocks are compared, and a slow commit only lengthens the wait. Replicas
keep no state for it. Later requests never extend the wait, so it ends within about one deadline, plus the phone's retry interval of up to 12 s.

| Rejected (none was built) | Reason |
| --- | --- |
| Delaying the acknowledgment of the report | It is the phone's only request in flight, so retractions, takedowns and enrolments would wait for 20 s |
| Shortening the record only while the clip has no request | Continuous requests would block it without a limit |
| Waiting for one deadline on the phone | Every eviction would take 23 s in an idle venue, and a stalled request outlasts it |
| Counting withdrawn pieces as lost only in the scenario of the sharer loss | It spends the reserve for a fault on a planned event |
| A time in the command | A commit can be seconds later than its proposal |

The cost is one more commit per phone and eviction, and 2.4 s before a full phone stores a new clip. It collects the clip's frames meanwhile.
A burst still defers an allocation, because that sends every phone an assignment, but only for `forecast_burst_s`. The repeated allocation that announced takedowns is gone.

## Completed copies

They are soft state, so the planner releases them, once a second. A sharer withdraws a copy when it exceeds the limits, or lacks the space for its open
downloads and one more. A full `Status` keeps a new copy from being offered, instead of deleting a withdrawn one.

My first version counted every withdrawn copy as space to come. The test with a copy that the planner holds failed: the phone withdrew no other, and the next
download deleted the held one. Only the copies of the current check count now.

## Limits

- A download that finds no space deletes a copy without a release, because its own request is accepted too. That needs a nearly full disk, and either several downloads within
  a second, or requests that hold every copy.
- A phone's own request that is admitted between the permission and the commit of its report can count on its own withdrawn pieces. It loses them like damaged ones.
- A planner that takes over a request does not know which withdrawals preceded it. It counts on those pieces while they exist, except in the scenario of the sharer loss.
