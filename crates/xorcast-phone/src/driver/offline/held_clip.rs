//! Clips that the phone holds completely: in a completed request, or as pieces of the cache.

use std::sync::Arc;

use xorcast_phone_core::{AcceptedClip, Buffer, DownloadError, has_clip_hash};
use xorcast_proto::{
    ContentId, Geometry, ListedClip, ListedFile, Manifest, Playback, Rendition, Segment, Signed, SourceBytes,
    count_code_pieces,
};

use crate::catalog::describe_file;
use crate::driver::Driver;
use crate::files::run_blocking;
use crate::urls::VersionKey;

impl Driver {
    /// Returns `None` unless the phone has all of `file`, and those bytes match its listed hash.
    pub(super) async fn open_held_clip(
        self: &Arc<Self>,
        clip: &ListedClip,
        rendition: Rendition,
        file: &ListedFile,
    ) -> Result<Option<(AcceptedClip, SourceBytes)>, DownloadError> {
        let Some(manifest) = derive_manifest(clip, file, self.get_credentials().cluster.venue.geometry) else {
            return Ok(None);
        };
        let (version, manifest) = (describe_file(clip, file), Arc::new(Signed::new(manifest, Default::default())));
        let copies = self.gateway.get_registry().list_data(VersionKey { clip_hash: file.clip_hash, content: None });
        let copies = copies.into_iter().rev().filter(|(_, data)| data.is_complete());
        let copies = Vec::from_iter(copies.filter_map(|(_, data)| data.get_buffer()));
        let (is_cached, driver) = (self.catalog.measure_cache(file).1 == 1.0, self.clone());
        run_blocking(move || {
            let is_intact = |buffer: &Arc<dyn Buffer>| has_clip_hash(&**buffer, version.size_bytes, &version.clip_hash);
            let buffer = match copies.into_iter().find(is_intact) {
                None if is_cached => decode_cached_clip(&driver, version.content, &manifest.payload)?.filter(is_intact),
                copy => copy,
            };
            let source_bytes = SourceBytes { cache: version.size_bytes, ..SourceBytes::default() };
            Ok(buffer.map(|buffer| (AcceptedClip { clip: version, rendition, manifest, buffer }, source_bytes)))
        })
        .await
    }
}

/// Returns the unverified clip, or `None` if damaged pieces leave too few.
fn decode_cached_clip(
    driver: &Driver,
    content: ContentId,
    manifest: &Manifest,
) -> Result<Option<Arc<dyn Buffer>>, DownloadError> {
    let mut assembler = driver.create_assembler(content, manifest)?;
    for segment in 0..manifest.list_segments().len() {
        let pieces = assembler.load_segment(segment)?;
        if !pieces.is_complete() {
            return Ok(None);
        }
        assembler.decode_segment(pieces)?;
    }
    Ok(Some(assembler.buffer))
}

/// Returns a manifest without stripe hashes or start times, which suffices to decode the whole file.
fn derive_manifest(clip: &ListedClip, file: &ListedFile, geometry: Geometry) -> Option<Manifest> {
    let source_piece_count = geometry.count_source_pieces(file.size_bytes)?;
    let build_segment = |&source_piece_count| Segment { source_piece_count, start_time: Default::default() };
    let playback = Playback {
        duration: clip.duration.unwrap_or_default(),
        extents: file.extents.clone().unwrap_or_else(|| std::iter::once(0..file.size_bytes).collect()),
        segments: file.source_piece_counts.iter().map(build_segment).collect(),
    };
    let has_playback = clip.duration.is_some() || file.extents.is_some() || playback.segments.len() > 1;
    Some(Manifest {
        clip_hash: file.clip_hash,
        size_bytes: file.size_bytes,
        geometry,
        source_piece_count,
        code_piece_count: count_code_pieces(source_piece_count),
        stripe_hashes: Vec::new(),
        playback: has_playback.then_some(playback),
    })
}
