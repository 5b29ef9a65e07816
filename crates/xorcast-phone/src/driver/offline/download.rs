//! Takes the pieces that the cache lacks from an origin or its CDN. The origin refuses them during a match.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};
use xorcast_coding::hash_encoding;
use xorcast_origin_client::fill_objects::{ObjectPart, count_object_pieces};
use xorcast_origin_client::protocol::{MAX_FILL_PARTS, get_max_fill_pieces};
use xorcast_origin_client::{FillClient, FillError};
use xorcast_phone_core::{
    AcceptedClip, ClipAssembler, CompletedClip, DownloadError, RequestEvent, SegmentPieces, has_clip_hash,
};
use xorcast_proto::{Geometry, Hash, ListedClip, PieceIndex, Rendition};

use super::OfflinePlay;
use crate::catalog::describe_file;
use crate::driver::Driver;
use crate::files::run_blocking;
use crate::{OfflineRefusal, RequestError};

/// A download fails once no origin has sent a chunk for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Consecutive pieces that the phone needs of one object of a CDN. All phones share a segment's objects.
struct PieceRun {
    object_pieces: Vec<PieceIndex>,
    /// Indexes in `object_pieces`.
    needed: Range<usize>,
}

fn describe_failure(error: impl ToString) -> RequestError {
    OfflineRefusal::Incomplete { cause: error.to_string() }.into()
}

impl Driver {
    pub(super) async fn download_offline_clip(
        self: &Arc<Self>,
        play: &OfflinePlay,
        clip: &ListedClip,
    ) -> Result<(), RequestError> {
        let (version, mut client) = (describe_file(clip, &clip.original), self.create_offline_client()?);
        let signed = client.download_manifest(version.content, &version.clip_hash).await.map_err(describe_failure)?;
        let (signed, storage) = (Arc::new(signed), self.storage.clone());
        let (manifest, encoding_hash) = (&signed.payload, hash_encoding(&signed.payload));
        xorcast_phone_core::Storage::verify_encoding(&*storage, version.content, &encoding_hash);
        let own_manifest = signed.clone();
        let assembler = run_blocking(move || ClipAssembler::new(version.content, &own_manifest.payload, storage));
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
                let data = self.download_chunk(&mut client, &encoding_hash, runs).await?;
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
        let completed =
            CompletedClip { clip: version, buffer: assembler.buffer.clone(), source_bytes: assembler.source_bytes };
        if !run_blocking(move || has_clip_hash(&*assembler.buffer, version.size_bytes, &version.clip_hash)).await {
            return Err(DownloadError::RepeatedHashMismatch { attempt_count: 1 }.into());
        }
        play.end_play(|publisher| _ = publisher.publish_event(RequestEvent::Completed(completed)));
        Ok(())
    }

    fn create_offline_client(self: &Arc<Self>) -> Result<FillClient, RequestError> {
        Ok(self.create_fill_client().map_err(describe_failure)?.with_offline_purpose())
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
        let (deadline, mut network_changes) = (Instant::now() + PROGRESS_TIMEOUT, self.network_changes.subscribe());
        loop {
            tokio::select! {
                result = client.download_objects(&parts, &[]) => match result {
                    Ok(data) => return Ok(data),
                    Err(error @ FillError::Refused { status: 400..500, .. }) => return Err(describe_failure(error)),
                    Err(error) if Instant::now() >= deadline => return Err(describe_failure(error)),
                    Err(_) => sleep(RETRY_INTERVAL).await,
                },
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
