//! Any pair of playlists gives an error or an archive, and the files of any archive's index lie inside it.
#![no_main]

use std::sync::LazyLock;

use tempfile::TempDir;
use xorcast_proto::hls_archive::parse_index;

const ARCHIVE_BYTES: u64 = 100;
static DIRECTORY: LazyLock<TempDir> = LazyLock::new(|| {
    let directory = TempDir::new().unwrap();
    for name in ["a.ts", "b.m4s", "init.mp4", "key"] {
        std::fs::write(directory.path().join(name), [0x47; 1880]).unwrap();
    }
    directory
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    for (offset, file) in parse_index(bytes, ARCHIVE_BYTES).unwrap_or_default() {
        assert!(offset + file.size_bytes <= ARCHIVE_BYTES);
    }
    let mut playlists = bytes.splitn(2, |&byte| byte == 0);
    for name in ["main.m3u8", "variant.m3u8"] {
        std::fs::write(DIRECTORY.path().join(name), playlists.next().unwrap_or_default()).unwrap();
    }
    _ = xorcast_editor::count_clip_bytes(&DIRECTORY.path().join("main.m3u8"));
});
