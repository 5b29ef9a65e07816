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
