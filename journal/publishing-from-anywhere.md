# Publishing from anywhere

## Problem

With 0.4.0, only the command on Linux with local files gave a playable clip. `curl` needed a BLAKE3 hash and two calls, and its clip had no type, duration or segments.
An editor had to make each low rendition, although a venue without them refuses the requests that it cannot serve in the original.

## One pipeline

A URL, standard input and a request's body each become a temporary file, and then pass through the editor's crate. A test compares the hashes and the segments of all four ways.

| Who takes the body | Why, or why not |
| --- | --- |
| A replica | Its CPU and disk have deadlines |
| The origin's upload handler, with a commit added | A second implementation of indexes, conflicts and copies |
| **An origin, as an editor with the caller's token** | Chosen. It uploads to itself once more, and needs no right of its own |

No server fetches a URL, because an editor's token would then reach the servers' network.

## The low rendition's size

Simulated with the preset `crowd`, `--cells 2 --first-half-s 90`, and the seeds 38101 and 38102:

| Size | Served in the original | Played |
| --- | --- | --- |
| 1/8 | 65.7%, 69.6% | 99.3%, 99.2% |
| **1/16** | 69.6%, 72.3% | 99.3%, 98.4% |
| 1/32 | 72.4%, 74.8% | 99.9%, 100% |

Each halving serves about 3 points more, so the served share alone has no optimum. At 1/16, a master of 20 Mbit/s keeps 540 lines at 1.2 Mbit/s. At 1/32 it would have 360 lines, for the 3 in 10 fans who get it.
That choice is a judgment: no real footage was available to measure the quality.

## The original does not wait

The first version transcoded and then committed everything. The master here is synthetic: 15 s of 1080p with noise, 34 MB, on 4 cores of a loaded machine.

| Step | Time |
| --- | --- |
| Decoding alone | 3.0 s |
| Transcoding with `ultrafast`, `superfast`, `veryfast` | 3.7, 4.3, 5.1 s |
| Now: from the start until a phone has read 2.5 MB, with the command | 1.3, 1.7, 2.0 s |
| The same, with one HTTP request | 1.4, 1.6, 1.9 s |
| Until the command or the request returns, with the low rendition; the machine's load was higher | 8 to 13 s |

No preset would have left room within 5 s, because decoding dominates. So a single clip is committed with its poster, and an update adds the low rendition. Until then, an overloaded cell refuses the clip.
A batch still commits all files together, because the allocation is better if it sees them at once.

## Subtitles and OpenAPI

Subtitles travel by hash, as posters do. In the listing, each publication would have sent every phone the subtitles of a whole bucket. Metadata is in the listing, and so has a limit of 2 KiB.

The OpenAPI document comes from the route table and the handlers' types, so a handler without a schema does not compile. `openapi-spec-validator` accepts it.
It omits the endpoints that only servers, Prometheus and the dashboard call, the request counts, and the query of a batch's parts. A manifest is an opaque object.

## Limits

An HLS video gets no generated files, and cannot come from a URL or a request. An HDR master's low rendition is not tone-mapped.
