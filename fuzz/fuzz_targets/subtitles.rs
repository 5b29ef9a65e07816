//! Any file gives an error, or WebVTT that is read again unchanged.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/xorcast-editor/src/subtitles/mod.rs"]
mod subtitles;

use std::sync::LazyLock;

use tempfile::NamedTempFile;
use xorcast_editor::DraftError;

static FILE: LazyLock<NamedTempFile> = LazyLock::new(|| NamedTempFile::new().unwrap());

fn load_text(bytes: &[u8]) -> Result<String, DraftError> {
    std::fs::write(FILE.path(), bytes).unwrap();
    Ok(subtitles::SubtitleFile { language: "en".to_owned(), path: FILE.path().into() }.load_subtitles()?.text)
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(text) = load_text(bytes) {
        assert!(text.starts_with("WEBVTT"));
        assert_eq!(load_text(text.as_bytes()).unwrap(), text);
    }
});
