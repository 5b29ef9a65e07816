//! The first pieces of the clips that the fan may request next. They are on the heap, and no peer or player gets them
//! unless a request is accepted for the same encoding hash.

use std::collections::BTreeMap;
use std::time::Duration;

use xorcast_proto::{
    ContentId, Hash, MAX_PREFETCH_PIECES, PieceIndex, PieceMap, PrefetchGrant, Rendition, Term, Timestamp,
};

/// A further prefetch evicts the oldest.
const MAX_PREFETCH_COUNT: usize = 4;
/// An incomplete prefetch asks for new grants at this interval, which exceeds a grant's lifetime.
const RETRY_INTERVAL: Duration = Duration::from_millis(1200);
const MAX_ATTEMPTS: u8 = 3;

/// The prefetched part of one rendition.
struct FirstSegment {
    content: ContentId,
    encoding_hash: Hash,
    pieces: BTreeMap<PieceIndex, Box<[u8]>>,
    /// The pieces that it needs besides the cached ones.
    needed_count: usize,
}

#[derive(Default)]
struct Prefetch {
    clip_id: String,
    remaining_attempts: u8,
    next_attempt_at: Timestamp,
    /// A grant has arrived since the app's last call.
    is_answered: bool,
    segments: BTreeMap<Rendition, FirstSegment>,
}

impl Prefetch {
    fn get_timeout(&self) -> Option<Timestamp> {
        let is_incomplete = self.segments.values().any(|segment| segment.pieces.len() < segment.needed_count);
        (self.remaining_attempts > 0 && (is_incomplete || !self.is_answered)).then_some(self.next_attempt_at)
    }
}

/// In order of age.
#[derive(Default)]
pub(crate) struct Prefetches(Vec<Prefetch>);

impl Prefetches {
    pub fn get_timeout(&self) -> Option<Timestamp> {
        self.0.iter().filter_map(Prefetch::get_timeout).min()
    }

    /// A repeated prefetch keeps its pieces, but asks again because the version can have changed.
    pub fn insert_clip(&mut self, clip_id: String) {
        let previous = self.0.extract_if(.., |prefetch| prefetch.clip_id == clip_id).next().unwrap_or_default();
        self.0.push(Prefetch { clip_id, remaining_attempts: MAX_ATTEMPTS, is_answered: false, ..previous });
        self.0.drain(..self.0.len().saturating_sub(MAX_PREFETCH_COUNT));
    }

    /// Ends the attempts for `clip_id`, and keeps its pieces.
    pub fn stop_attempts(&mut self, clip_id: &str) {
        let prefetches = self.0.iter_mut().filter(|prefetch| prefetch.clip_id == clip_id);
        prefetches.for_each(|prefetch| prefetch.remaining_attempts = 0);
    }

    /// Starts the attempts that are due, and returns their clip IDs.
    pub fn take_due_attempts(&mut self, now: Timestamp) -> Vec<String> {
        let is_due = |prefetch: &&mut Prefetch| prefetch.get_timeout().is_some_and(|timeout| timeout <= now);
        let start_attempt = |prefetch: &mut Prefetch| {
            prefetch.remaining_attempts -= 1;
            prefetch.next_attempt_at = now + RETRY_INTERVAL;
            prefetch.clip_id.clone()
        };
        self.0.iter_mut().filter(is_due).map(start_attempt).collect()
    }

    /// Returns the source pieces that complete the first segment, together with `cached_pieces`.
    pub fn select_missing_pieces(&mut self, message: &PrefetchGrant, cached_pieces: &[PieceIndex]) -> Vec<PieceIndex> {
        let PrefetchGrant { clip_id, rendition, grant, segment_piece_counts } = message;
        let prefetch = self.0.iter_mut().find(|prefetch| prefetch.clip_id == *clip_id);
        let source_piece_count = segment_piece_counts.first().filter(|_| !segment_piece_counts.contains(&0));
        let Some((prefetch, &source_piece_count)) = prefetch.zip(source_piece_count) else { return Vec::new() };
        let (content, encoding_hash) = (grant.payload.content, grant.payload.encoding_hash);
        let is_current = |segment: &FirstSegment| (segment.content, segment.encoding_hash) == (content, encoding_hash);
        let pieces = prefetch.segments.remove(rendition).filter(is_current).map(|old| old.pieces).unwrap_or_default();

        let map = PieceMap::new(segment_piece_counts);
        let cached_count = cached_pieces.iter().filter(|&&piece| map.locate_piece(piece).0 == 0).count();
        let limit = grant.payload.piece_count.min(MAX_PREFETCH_PIECES) as usize;
        let needed_count = (source_piece_count as usize).saturating_sub(cached_count).min(limit);
        let missing_pieces = (0..source_piece_count as PieceIndex)
            .map(|local_piece| map.get_piece(0, local_piece))
            .filter(|piece| !cached_pieces.contains(piece) && !pieces.contains_key(piece))
            .take(needed_count.saturating_sub(pieces.len()))
            .collect();
        prefetch.segments.insert(*rendition, FirstSegment { content, encoding_hash, pieces, needed_count });
        prefetch.is_answered = true;
        missing_pieces
    }

    pub fn insert_piece(&mut self, Term { content, piece }: Term, data: &[u8]) {
        let mut segments = self.0.iter_mut().flat_map(|prefetch| prefetch.segments.values_mut());
        if let Some(segment) = segments.find(|segment| segment.content == content) {
            segment.pieces.insert(piece, data.into());
        }
    }

    pub fn list_pieces(&self, content: ContentId, encoding_hash: Hash) -> impl Iterator<Item = (PieceIndex, &[u8])> {
        let segments = self.0.iter().flat_map(|prefetch| prefetch.segments.values());
        let matches =
            segments.filter(move |segment| (segment.content, segment.encoding_hash) == (content, encoding_hash));
        matches.flat_map(|segment| segment.pieces.iter().map(|(&piece, data)| (piece, &**data)))
    }

    pub fn remove_clips(&mut self, is_removed: impl Fn(ContentId) -> bool) {
        self.0.iter_mut().for_each(|prefetch| prefetch.segments.retain(|_, segment| !is_removed(segment.content)));
    }
}
