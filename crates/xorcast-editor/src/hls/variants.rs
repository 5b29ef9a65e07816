//! Reduces a master playlist to one variant, so that a player requests only what its clip holds.

use std::path::Path;

use super::error::HlsError;
use super::line::LineError;
use super::master_playlist::Variant;
use super::playlist::{Playlist, PlaylistFile};

const AUDIO_CODEC_PREFIXES: [&str; 7] = ["mp4a", "ac-3", "ec-3", "ac-4", "opus", "flac", "alac"];

/// Returns a playlist for each variant, with its audio and subtitles, from the lowest bit rate to the highest.
/// Beside video variants, one with only audio or only key frames is none. A media playlist is its only variant.
pub(crate) fn list_variants(path: &Path, file: &PlaylistFile) -> Result<Vec<PlaylistFile>, HlsError> {
    let Playlist::Master(master) = &file.playlist else { return Ok(vec![file.clone()]) };
    let mut variants: Vec<_> = master.variants.iter().collect();
    if !variants.iter().all(|variant| is_audio(variant)) {
        variants.retain(|variant| !is_audio(variant));
    }
    if variants.is_empty() {
        return Err(HlsError::NoSegments(path.to_owned()));
    }
    if let Some(variant) = variants.iter().find(|variant| variants.len() > 1 && get_bandwidth(variant).is_none()) {
        return Err(LineError::new(&variant.tag, "expected the attribute BANDWIDTH, in bits per second").add_path(path));
    }
    variants.sort_by_key(|variant| (get_bandwidth(variant), get_height(variant)));
    let reduce_master = |variant| PlaylistFile::parse_lines(file.source.clone(), master.select_lines(variant));
    variants.into_iter().map(reduce_master).collect::<Result<_, _>>().map_err(|error| error.add_path(path))
}

fn get_bandwidth(variant: &Variant) -> Option<u64> {
    Some(variant.tag.find_attribute("BANDWIDTH")?.parse::<f64>().ok()? as u64)
}

fn get_height(variant: &Variant) -> Option<u64> {
    variant.tag.find_attribute("RESOLUTION")?.split_once(['x', 'X'])?.1.parse().ok()
}

fn is_audio(variant: &Variant) -> bool {
    let is_audio_codec =
        |codec: &str| AUDIO_CODEC_PREFIXES.iter().any(|prefix| codec.trim().to_lowercase().starts_with(prefix));
    variant.tag.find_attribute("RESOLUTION").is_none()
        && variant.tag.find_attribute("CODECS").is_some_and(|codecs| codecs.split(',').all(is_audio_codec))
}
