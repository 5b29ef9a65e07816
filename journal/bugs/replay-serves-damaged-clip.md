# A replay served damaged bytes as a success

State: fixed

An independent model tester (clients) read the listed URL of a 6 MB clip, changed 512 bytes of its unlinked file, and read the URL again. The answer was 200, with the full length and wrong bytes.

**Cause.** A clip above 4 MiB is in a `FileBuffer`. Its bytes were verified before they were written and at each request's completion, but not when they were read.

**Fix.** The buffer keeps a CRC-32 of each 4 KiB page on the heap, and `read_at` checks it. A mismatch or a read error has these effects:

| Reader | Effect |
| --- | --- |
| A response of the gateway, also an MPEG-TS playlist | It continues from another copy or a new request, and the version's pins move there. |
| A `ClipStream` or response during the download | It waits until the check of the whole clip has had the clip decoded into a new buffer. |
| `read_bytes` of a completed `Clip` or `ClipStream` | It fails, and the app requests the clip again. |
| A repeated request | It downloads the damaged segment again. Before, a read error failed it. |
| Sharing from a completed clip or its recovery pieces | The piece is not sent, and the offer is withdrawn. |
| Relaying from a symbol log | The piece is not sent. |

Decoding and placement use `read_unchecked_at`. They check signed hashes anyway, and then replace only the wrong symbols.

**Cost.** 0.2% of each temporary file's size on the heap, a checksum and a copy per read, and a read of the page for a write that is not an append.
A request cannot ask for an outdated version or for the low rendition, so a response for the only copy of one ends at its damage.

**Tests.** `damaged_page_fails_each_read_until_its_bytes_are_written_again`, `damaged_copy_is_no_longer_offered_but_a_slow_one_is` and the system test `pinned_urls_serve_the_published_bytes_after_damage_to_their_file`. Each failed without the fix.
