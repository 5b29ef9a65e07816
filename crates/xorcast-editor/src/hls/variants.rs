//! Reduces a master playlist to one variant, so that a player requests only what its clip holds.

use std::path::Path;

use m3u8_rs::{AlternativeMedia, AlternativeMediaType, ClosedCaptionGroupId, MasterPlaylist, Playlist, VariantStream};

use super::playlist::{HlsError, PlaylistFile};

const AUDIO_CODEC_PREFIXES: [&str; 7] = ["mp4a", "ac-3", "ec-3", "ac-4", "opus", "flac", "alac"];

/// Returns a playlist for each variant, with its audio and subtitles, from the lowest bit rate to the highest.
/// Beside video variants, one with only audio or only key frames is none. A media playlist is its only variant.
pub(crate) fn list_variants(path: &Path, file: &PlaylistFile) -> Result<Vec<PlaylistFile>, HlsError> {
    let Playlist::MasterPlaylist(master) = &file.playlist else { return Ok(vec![file.clone()]) };
    let mut variants: Vec<_> = master.variants.iter().filter(|variant| !variant.is_i_frame).collect();
    if !variants.iter().all(|variant| is_audio(variant)) {
        variants.retain(|variant| !is_audio(variant));
    }
    variants.sort_by_key(|variant| (variant.bandwidth, variant.resolution.map(|size| size.height)));
    let reduce_master = |variant: &VariantStream| {
        let alternatives = master.alternatives.iter().filter(|alternative| has_alternative(variant, alternative));
        let reduced = MasterPlaylist {
            variants: vec![variant.clone()],
            alternatives: alternatives.cloned().collect(),
            ..master.clone()
        };
        let mut text = Vec::new();
        reduced.write_to(&mut text).expect("writing to a vector cannot fail");
        let text = if reduced == *master { file.text.clone() } else { text };
        PlaylistFile { text, playlist: Playlist::MasterPlaylist(reduced) }
    };
    if variants.is_empty() {
        return Err(HlsError::NoSegments(path.to_owned()));
    }
    Ok(variants.into_iter().map(reduce_master).collect())
}

fn is_audio(variant: &VariantStream) -> bool {
    let is_audio_codec =
        |codec: &str| AUDIO_CODEC_PREFIXES.iter().any(|prefix| codec.trim().to_lowercase().starts_with(prefix));
    variant.resolution.is_none() && variant.codecs.as_ref().is_some_and(|codecs| codecs.split(',').all(is_audio_codec))
}

fn has_alternative(variant: &VariantStream, alternative: &AlternativeMedia) -> bool {
    let group_id = match (&alternative.media_type, &variant.closed_captions) {
        (AlternativeMediaType::Audio, _) => variant.audio.as_ref(),
        (AlternativeMediaType::Video, _) => variant.video.as_ref(),
        (AlternativeMediaType::Subtitles, _) => variant.subtitles.as_ref(),
        (AlternativeMediaType::ClosedCaptions, Some(ClosedCaptionGroupId::GroupId(group_id))) => Some(group_id),
        _ => None,
    };
    group_id == Some(&alternative.group_id)
}
