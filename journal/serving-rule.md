# Who decides whether a version may be served

## Problem

Model testers got a taken-down, expired or embargoed clip in ten ways. Each route had its own condition: the origin's catalog was current, at most 20 s old, of any age, or not consulted,
and the gateway served whatever buffer existed.

## Decision

Each process has one function. Only an accepted request, a play, and a stream or clip that the app holds outlast a takedown.

| Process | Function | It needs |
| --- | --- | --- |
| Replica | `check_admission` | The committed catalog, with no time of that clip due |
| Origin | `authorize_download` | A catalog of the last 15 s; for an offline play, of the last `max_offline_age_s`. The surveyor hands a catalog out only with a limit on its age |
| Gateway | `authorize_read`, unless the read is an admission or a `HEAD` that the listing answers | A majority's answer during the read ([exceptions](bugs/pin-check-stops-players.md)) |

## Options

Only the chosen ones were built, so the others have no measurements.

| A pinned listed URL | |
| --- | --- |
| Trust a confirmation of the last 4 s | One barrier per 4 s instead of one per HTTP request, but a read just after a takedown gets the clip, which the manual excludes |
| Check only once the download has ended | A paused download would be exempt without a limit |
| **Ask a majority at each read** | A player that seeks often pays a round trip each time. The URL of a play has no such cost |

| A due time at the admission | |
| --- | --- |
| The planner proposes `ApplyClipTimes` first | A replica that has just returned may not know the expiry yet, and a planner's wrong clock would be irreversible |
| A new leader applies the times before anything else | The waiting admissions reach Raft before the leader's duties run |
| **`Admit` has the request's time, and the state refuses** | It needs command level 2 |

| A fill of a retired version with open requests | |
| --- | --- |
| The origins serve it while it is assigned | One fan's long play would keep a taken-down clip available to every token |
| **The assignment has only its length** | Phones of 0.5.0 understand that too |

## Wrong guesses

- An origin first read the catalog again for every hash that it did not list, in case the publication was new. A test with 3,100 unknown hashes then needed 200 ms for each. It now does so only for a stored file.
- Removing an expired clip from the listing would not have lasted on a phone that reaches a minority: that replica's listing has a higher or equal revision, and restores the clip.

## Limits

A phone's owner can download an embargoed clip's pieces as a fill, because the origin does not know the assignments. Replicas below command level 2 admit as 0.5.0 does.
