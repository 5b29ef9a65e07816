//! Any CSV file gives an error or rows, and every parsed number is finite.
#![no_main]

use xorcast_csv::{CsvReader, escape_text, is_formula, normalize_id};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok(reader) = CsvReader::new(bytes, "input.csv", &["id", "weight"]) else { return };
    _ = reader.reject_totals("id", "weight").map_rows(|row| {
        assert!(!is_formula(&escape_text(&normalize_id(row.get_untrimmed_text("id")))));
        assert!(row.parse_field::<f64>("weight").ok().is_none_or(f64::is_finite));
        _ = (row.parse_field::<Option<u64>>("weight"), row.parse_field::<bool>("weight"));
        Ok(())
    });
});
