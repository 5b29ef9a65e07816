# Embargoes and expiries

## Problem

A venue licenses a clip for a period. Release 0.4.0 had no time on a clip, ignored the CSV columns `publish_at` and `expires_at` without a word, and an offline phone kept a taken-down clip for good.

## Decision

**The log applies the times.** The leader proposes `ApplyClipTimes` when one is due, and an expiry is an ordinary takedown. It reuses what takedowns already guarantee: accepted requests finish, and then phones delete the pieces.

| Option | Why not |
| --- | --- |
| Each planner compares the times at admission | The listing, the admission and the gateway's check of the current version would change at different moments, and the listing has no revision for the passing of time |
| The phone ends an embargo by its clock | A fan who sets the clock would see the clip |
| An embargoed clip is listed with a flag | Its ID and title often are the secret |
| Encrypted pieces, with the key at the embargo's end | It would bind the phone's owner too, but changes the coding, the hashes and the gateway |

None of these was built. An embargoed clip with an expiry has a *placeholder* in the listing, with its content IDs, sizes and that time. Without it, a phone that never connects again would keep exactly the most sensitive clips.

**A phone uses its own clock only while it is offline.** The first idea was to delete at the time on every phone. A clock that is a day ahead would then remove pieces on which other phones' accepted requests count.
An offline phone is no sender. It evicts without a majority's record, and its first report after the reconnection is a full one.
It removes the clip from its listing last, because after a crash only the listing names the pieces.

**An embargo is no evidence of low demand.** The first version counted the venue's viewers against a clip that nobody could request, so a match would have shrunk exactly the clip that was placed ahead. Its sample now begins with the embargo's end.

**Times outlast a takedown.** Editors repeat `clip publish clips/`, which would bring every expired clip back.

## CSV

A column within two edits of a missing known one, or with another system's name for a time, is an error. Any other unknown column gets a warning, since spreadsheets have notes.
A time without an offset needs `--time-zone`, and a date alone is refused: "until 31 May" can mean the start or the end of that day.

## Limits

A phone that reaches only a minority now [deletes expired clips too](bugs/offline-expiry-conditions.md). A phone that was offline when the time was set or shortened does not know it.
An offline phone's completed clips stay in the app's hands until it releases them.
