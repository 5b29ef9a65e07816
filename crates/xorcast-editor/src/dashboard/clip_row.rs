//! A clip as the editor page lists it.

use serde::Serialize;
use xorcast_api::{Clip, ClipTime};

#[derive(Serialize)]
pub(super) struct ClipRow {
    clip_id: String,
    title: Option<String>,
    version: u32,
    size_bytes: u64,
    duration_s: Option<f64>,
    is_embargoed: bool,
    available_from: Option<ClipTime>,
    expires_at: Option<ClipTime>,
}

impl From<Clip> for ClipRow {
    fn from(clip: Clip) -> Self {
        let Clip { clip_id, title, version, size_bytes, duration_s, is_embargoed, available_from, expires_at, .. } =
            clip;
        Self { clip_id, title, version, size_bytes, duration_s, is_embargoed, available_from, expires_at }
    }
}
