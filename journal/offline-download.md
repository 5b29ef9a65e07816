# When a download without a grant ends

## Problem

Fills in `placement` and [offline plays](offline-playback.md) have no grant and no deadline. Model testers found that they ended too late in some cases, and too early in others.
The options below were compared by reasoning; only the chosen ones were built.

## At kickoff

| Option | |
| --- | --- |
| Shorter authorizations | Each needs a read of the catalog from a majority, and any lifetime still overlaps the first requests |
| The phone refuses in `live` | Its phase can be hours old while the replicas are down, which is when offline plays matter |
| In `live`, the phone downloads from an origin, which decides | The first version. But after `phase placement`, an assignment can arrive 4 s before the announcement, and every phone would bypass the CDN until then |
| **The phone abandons the transfer, and asks for a new authorization before each chunk** | Chosen. An origin still decides, and a wrong guess costs one small request per chunk |

Measured with 12 phones on a channel of 20 Mbit/s, the fills take 47% of it 10 s after kickoff, instead of 100%. A request of 24 MB then takes 10.0 s instead of 19.5 to 25.7 s.

## The decision within 3 s

| Option | |
| --- | --- |
| Accept without a manifest | A dead network or a live match would show as a stream that fails 30 s later |
| One deadline, and the origins in turn | One hung origin would refuse half of all plays |
| One deadline, and the next origin after 300 ms | A link that needs over 2.8 s could never play |
| **The same, and a late manifest is kept for the next call** | Chosen. The refusal on a dead network takes 2.8 s instead of 9.0 s |

A play that starts from a late manifest learns of a kickoff only at its first chunk.

## A replaced version

| Option | |
| --- | --- |
| The origin remembers its earlier catalogs | A restart forgets them, and it can miss a takedown between two reads |
| The phone names the clip | It could name any listed clip for a hash that was taken down |
| **The catalog lists the replaced hashes** | Chosen. They are a field of the current entry, because an origin of 0.5.0 would take further entries for current versions |
