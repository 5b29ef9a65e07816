//! Any file gives an error or an image, within the fuzzer's limits on memory and time.
#![no_main]

use xorcast_validation::{MAX_POSTER_SIDE_PIXELS, decode_poster};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    _ = decode_poster(bytes, Some(MAX_POSTER_SIDE_PIXELS));
});
