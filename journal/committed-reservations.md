# Committed reservations

The ledger holds only each cell's sum. A new planner therefore guessed whose load it was: it ranked the unanswered requests by their need of the origin, and searched for the
subset that reproduced the sum. Each correction had another case, such as [restarts](bugs/restart-releases-suspended-requests.md), [reconnections](bugs/takeover-releases-reconnected-phones.md)
and [early returns](bugs/early-return-releases-suspended-requests.md). The state now has the answer, and that search is deleted.

## Design

Each unfinished request has a cell and a state: `Active`, `Silent` with its remaining pieces, time and expiry, or `Released`. An admission implies `Active`, so an ordinary request costs no further commit.
Twice a second, a planner compares its requests with the state, and proposes the differences. That also repeats a lost proposal.

| Event | Record |
| --- | --- |
| No report for 1 s, or a disconnection after `set_suspended` | `Silent`, for 30 s from the last report |
| Any other disconnection, or a move | `Released` after 1.5 s, unless a planner has resumed the request |
| A report, in any cell | `Active` in that cell; the former cell ends its reservation |

A change applies only if its planner has heard of the request at least as recently as the record's. So neither a deposed planner nor the cell that a phone has left can release it.
A successor reserves what its cell has not released, except for phones that have answered it, and for active requests whose phones it has seen leave.

## Options

| Option | Verdict |
| --- | --- |
| A field of the open request | A reservation outlasts the request's expiry, so it has a table of its own |
| Only the remaining pieces in `Silent` | Tried. The successor gave a nearly due request a whole deadline, and booked 13% of its predecessor's rate |
| Commit each transition when it happens | Needs a retry queue, and an order among its entries. Not built |
| Delete the estimate of the inherited load too | It covers the first 2.1 s, in which stalled phones have not resumed. Committing progress instead would cost a write for each report |

## Limits

An active request whose phone does not answer counts like a new one. An app that is killed up to 2.5 s before a takeover holds capacity for 30 s if the successor has not seen it leave.
