//! Any fill path or range gives an error, or a value within the limits on which the origin's handlers rely.
#![no_main]

#[path = "../../crates/xorcast-origin/src/request_values.rs"]
mod request_values;

use axum::http::{HeaderMap, header};
use request_values::{parse_parts, parse_range, parse_range_start};

const MAX_PIECE_COUNT: usize = 16;
const OBJECT_BYTES: usize = 1000;

libfuzzer_sys::fuzz_target!(|text: &str| {
    if let Some((hashes, piece_lists)) = text.split_once('/')
        && let Ok(parts) = parse_parts(hashes, piece_lists, MAX_PIECE_COUNT)
    {
        assert!(parts.iter().all(|(_, pieces)| !pieces.is_empty()));
        assert!((1..=MAX_PIECE_COUNT).contains(&parts.iter().map(|(_, pieces)| pieces.len()).sum()));
    }
    if let Ok(value) = text.parse() {
        let headers = HeaderMap::from_iter([(header::RANGE, value)]);
        let range = parse_range(&headers, OBJECT_BYTES);
        assert!(range.as_ref().is_none_or(|range| range.end <= OBJECT_BYTES));
        assert!(parse_range_start(&headers).is_none_or(|start| range == Some(start..OBJECT_BYTES)));
    }
});
