//! Takes the pieces that the cache lacks from an origin or its CDN. The origin refuses them during a match.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use tokio::time::{Instant, sleep, timeout};
use xorcast_coding::hash_encoding;
use xorcast_origin_client::FillClient;
use xorcast_origin_client::fill_objects::{ObjectPart, count_object_pieces};
use xorcast_origin_client::protocol::{MAX_FILL_PARTS, get_max_fill_pieces};
use xorcast_phone_core::{
    AcceptedClip, ClipVersion, CompletedClip, DownloadError, RequestEvent, SegmentPieces, has_clip_hash,
};
use xorcast_proto::{Geometry, Hash, ListedClip, PieceIndex, Rendition, SourceBytes};

use super::OfflinePlay;
use crate::catalog::describe_file;
use crate::driver::Driver;
use crate::driver::free_download::FreeDownload;
use crate::files::run_blocking;
use crate::{OfflineRefusal, RequestError};

/// A download fails after this long without a byte of its pieces, or with only failed attempts at one chunk.
pub(super) const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Consecutive pieces that the phone needs of one object of a CDN. All phones share a segment's objects.
struct PieceRun {
    object_pieces: Vec<PieceIndex>,
    /// Indexes in `object_pieces`.
    needed: Range<usize>,
}

pub(super) fn describe_failure(error: impl ToString) -> RequestError {
    OfflineRefusal::Incomplete { cause: error.to_string() }.into()
}

impl Driver {
    pub(super) async fn download_offline_clip(
        self: &Arc<Self>,
        play: &OfflinePlay,
        clip: &ListedClip,
    ) -> Result<(), RequestError> {
        let version = describe_file(clip, &clip.original);
        let (mut client, signed) = self.fetch_offline_manifest(version, play.decide_by).await?;
        let signed = Arc::new(signed);
        let (manifest, encoding_hash) = (&signed.payload, hash_encoding(&signed.payload));
        xorcast_phone_core::Storage::verify_encoding(&*self.storage, version.content, &encoding_hash);
        let (driver, own_manifest) = (self.clone(), signed.clone());
        let assembler = run_blocking(move || driver.create_assembler(version.content, &own_manifest.payload));
        let mut assembler = assembler.await.map_err(DownloadError::from)?;
        let (confirmation, buffer) = (self.confirm_version(clip)?, assembler.buffer.clone());
        let accepted = AcceptedClip { clip: version, rendition: Rendition::Original, manifest: signed.clone(), buffer };
        play.publish_progress(|publisher| publisher.publish_offline_acceptance(accepted, confirmation));

        for segment in 0..manifest.list_segments().len() {
            let load_segment = move || assembler.load_segment(segment).map(|pieces| (assembler, pieces));
            let mut state: (_, SegmentPieces) = run_blocking(load_segment).await.map_err(DownloadError::from)?;
            let chunks = split_into_chunks(&state.0.select_source_pieces(&state.1), manifest.geometry);
            let range = manifest.get_segment_range(segment);
            for (index, runs) in chunks.iter().enumerate() {
                let data = tokio::select! {
                    biased;
                    // An origin that reaches no replica would continue to serve it.
                    () = self.wait_for_takedown(&clip.clip_id, &version) => Err(describe_failure("the clip has been taken down")),
                    result = self.download_chunk(&mut client, &encoding_hash, runs) => result,
                }?;
                let indexes =
                    Vec::from_iter(runs.iter().flat_map(|run| &run.object_pieces[run.needed.clone()]).copied());
                let add_pieces = move || state.0.add_downloaded_pieces(&mut state.1, &indexes, &data).map(|()| state);
                state = run_blocking(add_pieces).await.map_err(DownloadError::from)?;
                let received_bytes = range.start + (range.end - range.start) * (index as u64 + 1) / chunks.len() as u64;
                *play.received_fraction.lock() = received_bytes as f64 / manifest.size_bytes as f64;
            }
            assembler = run_blocking(move || state.0.decode_segment(state.1).map(|()| state.0)).await?;
            let event = RequestEvent::Readable { stream_bytes: range.end };
            play.publish_progress(|publisher| _ = publisher.publish_event(event));
        }
        // The last piece has padding.
        let cache = assembler.source_bytes.cache.min(version.size_bytes);
        let source_bytes = SourceBytes { cache, origin: version.size_bytes - cache, ..SourceBytes::default() };
        let completed = CompletedClip { clip: version, buffer: assembler.buffer.clone(), source_bytes };
        if !run_blocking(move || has_clip_hash(&*assembler.buffer, version.size_bytes, &version.clip_hash)).await {
            return Err(DownloadError::RepeatedHashMismatch { attempt_count: 1 }.into());
        }
        play.end_play(|publisher| _ = publisher.publish_event(RequestEvent::Completed(completed)));
        Ok(())
    }

    async fn wait_for_takedown(&self, clip_id: &str, version: &ClipVersion) {
        let mut listing_changes = pin!(self.catalog.watch_changes());
        while !self.catalog.is_taken_down(clip_id, version) {
            if listing_changes.next().await.is_none() {
                std::future::pending().await
            }
        }
    }

    pub(super) fn create_offline_client(self: &Arc<Self>) -> Result<FillClient, RequestError> {
        Ok(self.create_fill_client().map_err(describe_failure)?.with_offline_purpose(&self.offline_plays.cdn_backoff))
    }

    /// Repeats a failed download, unless an origin has refused it for good.
    async fn download_chunk(
        self: &Arc<Self>,
        client: &mut FillClient,
        encoding_hash: &Hash,
        runs: &[PieceRun],
    ) -> Result<Bytes, RequestError> {
        let parts = Vec::from_iter(runs.iter().map(|PieceRun { object_pieces, needed }| ObjectPart {
            encoding_hash,
            object_pieces,
            needed: needed.clone(),
        }));
        let (mut network_changes, mut first_failure_at) = (self.network_changes.subscribe(), None);
        loop {
            let mut progress = client.watch_progress();
            let repeat_download = async {
                loop {
                    let error = match self.download_free_parts(client, &parts, FreeDownload::OfflinePlay).await {
                        Err(error) if !error.is_final() => error,
                        result => return result,
                    };
                    if first_failure_at.get_or_insert_with(Instant::now).elapsed() >= PROGRESS_TIMEOUT {
                        return Err(error);
                    }
                    sleep(RETRY_INTERVAL).await;
                }
            };
            let wait_for_stall =
                async { while let Ok(Ok(())) = timeout(PROGRESS_TIMEOUT, progress.changed()).await {} };
            tokio::select! {
                result = repeat_download => return result.map_err(describe_failure),
                () = wait_for_stall => {
                    return Err(describe_failure(format!("no origin has sent a byte for {PROGRESS_TIMEOUT:?}")));
                }
                Ok(()) = network_changes.changed() => *client = self.create_offline_client()?,
            }
        }
    }
}

/// `source_pieces` has each source piece of a segment, and whether to download it. An origin sends a chunk in one response.
fn split_into_chunks(source_pieces: &[(PieceIndex, bool)], geometry: Geometry) -> Vec<Vec<PieceRun>> {
    let (mut chunks, mut last_length) = (Vec::<Vec<_>>::new(), 0);
    for object in source_pieces.chunks(count_object_pieces(geometry)) {
        let mut end = 0;
        for run in object.chunk_by(|left, right| left.1 == right.1) {
            end += run.len();
            if !run[0].1 {
                continue;
            }
            last_length += run.len();
            if chunks
                .last()
                .is_none_or(|last| last.len() == MAX_FILL_PARTS || last_length > get_max_fill_pieces(geometry))
            {
                chunks.push(Vec::new());
                last_length = run.len();
            }
            let object_pieces = object.iter().map(|&(piece, _)| piece).collect();
            chunks.last_mut().expect("a chunk exists").push(PieceRun { object_pieces, needed: end - run.len()..end });
        }
    }
    chunks
}

#[cfg(test)]
mod tests {
    use xorcast_proto::VenueParameters;

    use super::*;

    #[test]
    fn chunks_have_exactly_the_selected_pieces_in_shared_objects_within_the_limits_of_an_origin() {
        let (mut random, geometry) = (fastrand::Rng::with_seed(1), VenueParameters::reference(1).geometry);
        for selected_share in [0.0, 0.3, 0.98, 1.0] {
            let pieces = Vec::from_iter((0..1001).map(|piece| (piece, random.f64() < selected_share)));
            let mut actual = Vec::new();
            for runs in split_into_chunks(&pieces, geometry) {
                assert!(runs.len() <= MAX_FILL_PARTS);
                assert!(runs.iter().map(|run| run.needed.len()).sum::<usize>() <= get_max_fill_pieces(geometry));
                assert!(runs.iter().all(|run| run.object_pieces[0] % 8 == 0));
                actual.extend(runs.iter().flat_map(|run| run.object_pieces[run.needed.clone()].to_vec()));
            }
            assert_eq!(actual, Vec::from_iter(pieces.iter().filter(|piece| piece.1).map(|piece| piece.0)));
        }
    }
}
