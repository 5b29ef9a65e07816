# Fuzzing the parsers

Frames come from untrusted peers, and messages from any phone with a token. A panic in a parser would abort the process.

```sh
cargo install cargo-fuzz --locked
cargo +nightly fuzz run wire -- -max_total_time=300 -max_len=2000
```

Each target ran for 300 s from an empty corpus, with libFuzzer and AddressSanitizer, on one core of a loaded machine.
None found a failure.

| Target | Property | Inputs | Covered edges |
| --- | --- | --- | --- |
| `wire` | Phone, coordinator and origin messages decode or fail, and survive a round trip | 4,529,324 | 3,462 |
| `frame` | The same for radio frames | 7,485,598 | 176 |
| `manifest` | A manifest that validates cannot make the decoder panic, whatever the piece indexes | 4,919,360 | 1,708 |
| `fetch_query` | Any query under a valid grant ends, with no more than the granted pieces | 2,929,218 | 2,614 |

A fuzzer cannot guess a signature, and rarely guesses a manifest's derived counts. `fetch_query` therefore supplies a signed
grant, and `manifest` repairs the counts after it has tested the original input.

The fuzzers need a nightly compiler, so CI does not run them. `crates/xorcast-proto/tests/encoding.rs` has quick property
tests and fixed byte vectors. Messages between replicas and the simulated bus's own protocol have not been fuzzed.

## MP4 and MOV files

`media` checks that any file gives an error or a playback that validates. Its input is a prefix followed by up to 40 MB of zeros,
and its corpus began with 8 small files from ffmpeg. Three runs, one after each change of the read order, found no failure:
1,850,724, 3,680,184 and 1,471,836 inputs, with about 2,300 covered edges.

## Playlists, CSV files, sessions and segments

`fetch_query` had stopped compiling without anybody noticing, and `manifest` would have rejected its own repair of a segmented
clip. CI now type-checks the targets. Each ran for 180 s on commit f3f3fb9, on an overloaded machine, after 90 s that built its corpus
(`frame` started empty). None found a failure.

| Target | New in it | Inputs | Covered edges |
| --- | --- | --- | --- |
| `csv` | The whole target: quotes, separators, numbers, totals | 197,998 | 1,760 |
| `hls` | The whole target: a main and a variant playlist into an archive; the archive's index | 468,418 | 3,587 |
| `media` | Matroska, MPEG-TS and fragmented MP4 files from ffmpeg as the corpus; the order of index edits | 13,838 | 3,661 |
| `wire` | Heartbeats; sequences of phone messages through a session | 2,236,482 | 7,204 |
| `manifest` | Segmented clips | 2,861,237 | 2,094 |
| `fetch_query` | A segmented clip, under grants, acceptances and seeks | 3,109,184 | 3,698 |
| `frame` | | 9,483,910 | 285 |

`media` ran only 76 inputs a second, so its result is weak. The likely cause is that the parsers scan the up to 40 MB of padding.
The datagram cipher has no target: it authenticates a datagram before it decodes it, and a unit test changes and truncates each byte.

## Configurations, typed values, stored state and posters

Each of these new targets ran for 100 s on one core of a loaded machine, without a sanitizer (`-s none`). None found a failure.

| Target | Property | First corpus | Inputs | Covered edges |
| --- | --- | --- | --- | --- |
| `config` | `cluster.toml` survives a round trip, and the phones' and peers' parsers agree with the servers' | 3 files | 321,188 | 5,740 |
| `text_values` | Clip times, release versions, advertised addresses and base URLs survive a round trip; metadata, durations and subtitle arguments parse or fail | 10 values | 1,857,516 | 2,790 |
| `stored_state` | A stored command or state decodes or fails, and can be stored again | The 60 values of `version5.bin`, and a dictionary of field names | 2,070,136 | 7,860 |
| `poster` | JPEG, PNG, GIF and WebP decode or fail | 4 images | 419,915 | 4,557 |

## The handshake, credentials, tables, subtitles and archives

Each ran for 40 s on one core of a loaded machine, with overflow checks and without a sanitizer. The stable compiler suffices for that: build with `--target`, and
`RUSTFLAGS="-Cpasses=sancov-module -Cllvm-args=-sanitizer-coverage-level=4 -Cllvm-args=-sanitizer-coverage-inline-8bit-counters -Cllvm-args=-sanitizer-coverage-pc-table -Cllvm-args=-sanitizer-coverage-trace-compares"`.

| Target | Property | First corpus | Inputs | Covered edges |
| --- | --- | --- | --- | --- |
| `handshake` | Both sides end on any bytes, and no release below the minimum is admitted | 4 handshakes | 2,167,477 | 1,497 |
| `http_values` | No token, CDN authorization or fill grant is valid without a signature; piece lists, proxy URLs, the gateway's version paths and publications parse or fail | 9 values | 1,219,415 | 2,954 |
| `clip_table` | An editor's CSV file, with every column, gives valid weights and titles or an error | 3 files | 16,568 | 3,383 |
| `subtitles` | The result is WebVTT, which is read again unchanged | 2 files | 953,329 | 325 |
| `archive` | Records survive a round trip; an archive, or a backup with a right checksum, is replayed or refused | 11 records | 785,351 | 4,124 |
| `wire` | Also the listing and the radio's commands | 138 captured messages | 327,142 | 7,865 |

`wire` failed after 185,942 inputs. A signed payload could have further bytes after its end, which were ignored, so one signature was valid for many encodings. No field could be changed that way. They are now an error.
Earlier runs had begun without a corpus, and had not guessed a nested payload. `clip_table` ran only 404 inputs a second, so its result is weak.

## Seat maps, the origin's and the gateway's requests, and those between replicas

These four parsers were private to their crates, and had no target. Each run below lasted 60 s on a loaded machine, built as above with `-Copt-level=1`. None found a failure.

| Target | New in it | Inputs | Covered edges |
| --- | --- | --- | --- |
| `seat_map` | The whole target: every seat is in a cell of the venue | 15,073 | 1,591 |
| `origin_request` | The whole target: fill paths and ranges stay within their limits | 1,457,894 | 355 |
| `replica_request` | The whole target: a round trip, from the frozen messages. It does not run the handlers | 1,350,919 | 2,713 |
| `http_values` | The gateway's queries; the checks of metadata | 691,811 | 3,113 |
| `text_values` | Zones in brackets; languages | 494,758 | 3,620 |
| `subtitles` | The SubRip parser | 60,773 | 622 |
| `csv`, `clip_table` | Ambiguous periods; longer column names | 18,431 and 5,368 | 1,271 and 2,138 |
| `media`, `poster` | | 390,758 and 101,686 | 1,128 and 4,321 |

The three CSV targets ran 88 to 302 inputs a second, so their results are weak.
