# The app's side of a play

A `request` downloads a whole 60 s clip in 20 s, even if the fan leaves after three. In a simulated swipe feed only 48% of the taps
played. A `play` promises the byte at playback time t within the deadline plus t. This entry covers the phone and its interfaces;
[streaming.md](streaming.md) has admission and the schedule.

## One play, several bookings

A pause or a jump changes when the fan needs each byte, but an acceptance is signed and replicated with fixed deadlines. These options
were compared by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| The app opens a new play after each pause | It would get the current version and any rendition, at another URL, and lose its bytes. A player cannot continue in another file. |
| A message that moves the deadlines | An earlier deadline is an admission anyway, and each change would need its own commit, takeover and repetition rules. |
| The library hides a chain of requests | The download would end between two of them, and the logic would be outside the state machine that the tests drive in virtual time. |
| **The phone keeps the accepted request and its download, and replaces only its booking** | Chosen. A booking is an ordinary admission with a new serial, so the servers know no pause. |

The cost is one broken invariant: a download can now lack a booked request. Four places had relied on it (the final fetch, seeks,
and two steps of a repair). Such a download still decodes, but leaves the radio's subscription and fetches nothing.

The old booking is closed before the new admission. The opposite order would keep the old deadlines after a refusal, but it books one
fan twice in exactly the cell that is full.

## What starts and ends a booking

- **Only the app's call gives up a booking.** The first idea was to treat a read far ahead as a jump, as the seek mechanism does. But
  players probe the end of a file for its duration, and then return. Each probe would have cost two admissions, either of which can be
  refused. Such reads use spare origin capacity, as in a request.
- **A read starts a booking only if there is none, and the player is not paused.** Chromium keeps a read waiting at the end of the
  verified bytes throughout a pause. Without the second condition, that read would undo each release at once.
- **A new booking waits for the first segment.** It has the container's index, which a booking from a later position would skip.
  For the same reason a new play has no start position: the app calls `seek_to` after the acceptance.
- **No admission if the booking covers the position**, that is, if no missing segment is due later than a new admission would make it.
  Short pauses, backward jumps in the verified bytes and the `play` event at a video's start therefore cost nothing and cannot be refused.
- **A long pause is 5 s.** The value is a guess, as the workloads have no pauses of players. Bytes that arrive in a pause are wasted only
  if the fan then leaves, whereas each release risks a refusal.
- **A refusal does not end the play.** Reads of missing bytes fail, so that no player waits in silence.

The example page sends its reports one at a time. On separate connections, `paused` could overtake the `playing` that follows it, and the
play would then lose its booking while the video runs.

## Statistics

A fan who leaves a play has not abandoned it. It is reported as completed if 1 s of video was readable, with its startup time as its
wait; the time to the last byte would have put every long clip in the dashboard's slowest bucket. Only the first booking is reported, so
operators do not see a refused or late later one.

## Checking cancelled plays

A cancelled play has no whole hash. The console's client already hashed each byte in file order, so it reports the hash of its prefix with
each read, and `run` compares that with the publisher's content. The simulator compares the bytes. An existing test found a flaw in the generator's
first version: it stalled plays long after their fans had left, which moved the suspensions of `random-links`.

## Measurements

From the call to the first verified byte of an uncached clip: real processes on 4 cores, an idle origin, a round trip of 40 ms, and 30
calls each (`cargo test --test system measure_startup_of_each -- --ignored --nocapture`).

| Interface | `play`: median, maximum | `request`: median, maximum |
| --- | --- | --- |
| Rust | 118 ms, 359 ms | 118 ms, 123 ms |
| Gateway | 118 ms, 123 ms | 119 ms, 123 ms |
| Console | 120 ms, 355 ms | 119 ms, 123 ms |

The floor is two round trips, for the admission and the fetch, plus a commit and 22 ms for the first segment at the origin's cap: about
105 ms. No interface adds more than 2 ms. The two outliers were not traced. The Python binding, in a cluster without the emulated round
trip, had medians of 32 ms for `play_clip` and 40 ms for `open_stream`, over 20 calls each.

Chromium played the example feed in a cell with 12 other requests (`feed_plays_without_a_stall`, ignored like the above): six clips for
2 to 44 s each, with one pause of 8 s. They started in 206 to 360 ms, all as originals, and none stalled.

One cell of 1,000 real phones on 6 cores of a busy host, against the simulator. These are single runs of a development build:

| Workload | Figure | Real | Simulated |
| --- | --- | --- | --- |
| `reference`, seed 41, `--play-share 0.5`, before plays had a price | served; smooth | 84.0%; 45.3% | 85.6%; 61.9% |
| The same with the price | served; smooth | 86.6%; 85.6% | 90.2%; 86.7% |
| `feed`, seed 42, `--low-rendition-ratio 0.125` | smooth; watched | 42.0%; 99.6% | 83.0%; 100% |

No run broke a promise. Without the price, the median segment arrived just at its playback time, so a small delay stalled many more plays.
The last row is an [open bug](bugs/real-feed-refuses-originals.md).

In the simulated swipe feed (4 cells, up to 5 taps of 3 to 8 s, no low renditions), 93.4% of 6,613 plays started within 2 s, against the 48%
of requests. The rest were refused. The bus and the origin sent 1.11 bytes per watched byte.

The page's test of the low rendition had relied on the origin being too slow for a whole clip in 20 s. As a play, that clip was accepted
as an original, so the test now has a larger one.
