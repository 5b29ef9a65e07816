//! The columns of the editor's CSV file.

pub(crate) const VALUE_COLUMNS: &[&str] = &[
    "forecast_weight",
    "title",
    "poster",
    "low_rendition",
    "duration_s",
    "allow_shorter",
    "subtitles",
    "metadata",
    "available_from",
    "expires_at",
];
