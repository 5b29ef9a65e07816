//! Any CSV file of an editor gives an error, or drafts and forecasts whose weights and titles are valid.
#![no_main]

use std::sync::LazyLock;

use tempfile::NamedTempFile;
use xorcast_api::Clip;
use xorcast_editor::{Selection, TimeZone, read_forecasts, select_stored_clips};
use xorcast_proto::{validate_title, validate_weight};

static FILE: LazyLock<NamedTempFile> = LazyLock::new(|| NamedTempFile::new().unwrap());

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    std::fs::write(FILE.path(), bytes).unwrap();
    let catalog = ["a", "goal", "\u{e9}"].map(|clip_id| Clip { clip_id: clip_id.to_owned(), ..Clip::default() });
    let known_ids = ["b".to_owned()];
    let selection =
        Selection { table: Some(FILE.path().into()), time_zone: Some(TimeZone::UTC), ..Selection::default() };
    for draft in select_stored_clips(&catalog, &known_ids, &selection).unwrap_or_default() {
        assert!(draft.forecast_weight.is_none_or(|weight| validate_weight(weight).is_ok()));
        assert!(draft.title.is_none_or(|title| validate_title(&title).is_ok()));
    }
    if let Ok((forecasts, cell_forecasts)) = read_forecasts(FILE.path(), &catalog, &known_ids) {
        assert!(forecasts.iter().all(|row| validate_weight(row.forecast_weight).is_ok()));
        assert!(cell_forecasts.iter().flatten().all(|row| validate_weight(row.forecast_weight).is_ok()));
    }
});
