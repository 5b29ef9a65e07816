# Playing without a coordinator

## Problem

A phone that held a whole clip answered 503 while the replicas were down, and after `phase closed`. That was deliberate: every call promised the current version, and only an admission knows it.
So the remedy is another call with a weaker promise, `play_offline_clip`, and no change of the others.

## The age

The call states when a majority last confirmed the listing, and refuses beyond `max_offline_age_s`. The fan controls the system clock, and it is often wrong.

| Clock | |
| --- | --- |
| The system clock | Setting it back extends the limit and undoes an expiry |
| The system clock, and its highest value so far | A clock that is set back by an hour each hour still stands still |
| The process's monotonic clock | Apps are killed all the time, so hardly any clip would play |
| **The uptime including sleep, with the kernel's boot ID** | Chosen. It survives restarts of the app and any change of the clock. After a reboot, the time spent switched off is unknown, so the call refuses until the next connection |

iOS has no boot ID that an app can read as a file. There, the system clock less the uptime identifies the boot, so a step of the clock refuses too.

The replica adds its own time to the answer. That time plus the age is an upper bound on the cluster's present time, and expiries are compared with it.

**A confirmation needs a query**, because an announcement can come from a replica that is cut off. The phone makes one after a sixteenth of the limit, and only on a connection that it has anyway:
by default one barrier per phone in 90 minutes, and the replicas batch barriers.

**The files need no sync.** A power loss is a reboot, which invalidates the record. The record is deleted before the listing is rewritten, so a full disk cannot make a later start forget a takedown.

## The manifest

A cached clip's pieces can be recovery pieces, and its segments are in playback order, so decoding seemed to need the manifest, which only an acceptance carried.

| Option | |
| --- | --- |
| Fetch and store the manifest of each whole clip | 8 kB per clip and phone from the replicas, a further kind of file, and a window in which a whole clip cannot be played. A highlight would cost 360 MB during a match |
| **List the extents, and verify the whole file's hash** | Chosen. The field is absent for a file in stream order. The clip is decoded completely before its first byte is served |

A download does get the signed manifest, from the origin, so it plays from its first verified segment.

## The download

It is a fill of the missing source pieces, with the fill's signatures, CDN objects and fallback. The objects are 8 consecutive source pieces of a segment, so all phones share them.
`closed` counts as outside a match, since that is where a venue stays after the final whistle. The origin then sends under its cap, at the lowest priority.

An origin without a majority assumes `live` for fills. For this download it uses the last phase that it knew: otherwise an outage of the replicas would still stop every video, and a wrong guess only uses capacity that no grant needs.
It issues no CDN authorization then, because none may follow a takedown.

The delivery state machine is not involved. Its downloads have deadlines, planners and grants in every path, and a mode without them would have touched most of those. `ClipAssembler` reuses only its symbol store and codewords.

## Limits

A download ignores seeks and pauses, and has one request in flight. Its result is not kept once the app releases it. An accepted offline play outlasts a takedown that the phone learns of later, like any other stream.
A reboot was tested by replacing the boot ID, and no real device has run this.
