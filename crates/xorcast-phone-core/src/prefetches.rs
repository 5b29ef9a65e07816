//! The first pieces of the clips that the fan may request next. They are on the heap, and no peer or player gets them
//! unless a request is accepted for the same encoding hash.

use std::collections::BTreeMap;
use std::time::Duration;

use xorcast_proto::{ContentId, Hash, MAX_PREFETCH_PIECES, PieceIndex, PieceMap, PrefetchGrant, Term, Timestamp};

/// A further prefetch evicts the oldest.
const MAX_PREFETCH_COUNT: usize = 4;
/// An incomplete prefetch asks for a new grant at this interval, which exceeds a grant's lifetime.
const RETRY_INTERVAL: Duration = Duration::from_millis(1200);
const MAX_ATTEMPTS: u8 = 3;

struct Prefetch {
    clip_id: String,
    remaining_attempts: u8,
    next_attempt_at: Timestamp,
    /// The version of the last grant.
    version: Option<(ContentId, Hash)>,
    pieces: BTreeMap<PieceIndex, Box<[u8]>>,
    /// The pieces of the last grant that have not arrived.
    missing_count: usize,
}

impl Prefetch {
    fn has_content(&self, content: ContentId) -> bool {
        self.version.is_some_and(|(other, _)| other == content)
    }
}

/// In order of age.
#[derive(Default)]
pub(crate) struct Prefetches(Vec<Prefetch>);

impl Prefetches {
    pub fn get_timeout(&self) -> Option<Timestamp> {
        self.0.iter().filter(|prefetch| prefetch.remaining_attempts > 0).map(|prefetch| prefetch.next_attempt_at).min()
    }

    /// A repeated prefetch keeps its pieces, but asks again because the version can have changed.
    pub fn insert_clip(&mut self, now: Timestamp, clip_id: String) {
        let previous = self.0.extract_if(.., |prefetch| prefetch.clip_id == clip_id).next();
        let prefetch = previous.unwrap_or_else(|| {
            let (version, pieces, missing_count) = Default::default();
            Prefetch { clip_id, remaining_attempts: 0, next_attempt_at: now, version, pieces, missing_count }
        });
        self.0.push(Prefetch { remaining_attempts: MAX_ATTEMPTS, ..prefetch });
        self.0.drain(..self.0.len().saturating_sub(MAX_PREFETCH_COUNT));
    }

    /// Ends the attempts for `clip_id`, and keeps its pieces.
    pub fn stop_attempts(&mut self, clip_id: &str) {
        let prefetches = self.0.iter_mut().filter(|prefetch| prefetch.clip_id == clip_id);
        prefetches.for_each(|prefetch| prefetch.remaining_attempts = 0);
    }

    /// Starts the attempts that are due, and returns their clip IDs.
    pub fn take_due_attempts(&mut self, now: Timestamp) -> Vec<String> {
        let is_due = |prefetch: &&mut Prefetch| prefetch.remaining_attempts > 0 && prefetch.next_attempt_at <= now;
        let start_attempt = |prefetch: &mut Prefetch| {
            prefetch.remaining_attempts -= 1;
            prefetch.next_attempt_at = now + RETRY_INTERVAL;
            prefetch.clip_id.clone()
        };
        self.0.iter_mut().filter(is_due).map(start_attempt).collect()
    }

    /// Returns the source pieces that complete the first segment, together with `cached_pieces`.
    pub fn select_missing_pieces(&mut self, message: &PrefetchGrant, cached_pieces: &[PieceIndex]) -> Vec<PieceIndex> {
        let PrefetchGrant { clip_id, grant, segment_piece_counts } = message;
        let Some(prefetch) = self.0.iter_mut().find(|prefetch| prefetch.clip_id == *clip_id) else { return Vec::new() };
        let Some(&source_piece_count) = segment_piece_counts.first().filter(|_| !segment_piece_counts.contains(&0))
        else {
            return Vec::new();
        };
        let version = (grant.payload.content, grant.payload.encoding_hash);
        if prefetch.version.replace(version) != Some(version) {
            prefetch.pieces.clear();
        }
        let map = PieceMap::new(segment_piece_counts);
        let cached_count = cached_pieces.iter().filter(|&&piece| map.locate_piece(piece).0 == 0).count();
        let limit = grant.payload.piece_count.min(MAX_PREFETCH_PIECES) as usize;
        let needed_count = (source_piece_count as usize).saturating_sub(cached_count).min(limit);
        let pieces: Vec<_> = (0..source_piece_count as PieceIndex)
            .map(|local_piece| map.get_piece(0, local_piece))
            .filter(|piece| !cached_pieces.contains(piece) && !prefetch.pieces.contains_key(piece))
            .take(needed_count.saturating_sub(prefetch.pieces.len()))
            .collect();
        prefetch.missing_count = pieces.len();
        prefetch.remaining_attempts *= u8::from(!pieces.is_empty());
        pieces
    }

    pub fn insert_piece(&mut self, Term { content, piece }: Term, data: &[u8]) {
        let Some(prefetch) = self.0.iter_mut().find(|prefetch| prefetch.has_content(content)) else { return };
        prefetch.pieces.insert(piece, data.into());
        prefetch.missing_count = prefetch.missing_count.saturating_sub(1);
        prefetch.remaining_attempts *= u8::from(prefetch.missing_count > 0);
    }

    pub fn list_pieces(&self, content: ContentId, encoding_hash: Hash) -> impl Iterator<Item = (PieceIndex, &[u8])> {
        let prefetches = self.0.iter().filter(move |prefetch| prefetch.version == Some((content, encoding_hash)));
        prefetches.flat_map(|prefetch| prefetch.pieces.iter().map(|(&piece, data)| (piece, &**data)))
    }

    pub fn remove_clips(&mut self, is_removed: impl Fn(ContentId) -> bool) {
        self.0.retain(|prefetch| prefetch.version.is_none_or(|(content, _)| !is_removed(content)));
    }
}
