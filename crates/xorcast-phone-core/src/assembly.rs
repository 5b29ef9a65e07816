//! Builds a clip from verified pieces, without a planner or a radio. Every call can block.

use std::io;
use std::sync::Arc;

use xorcast_coding::{Coder, get_stripe_range};
use xorcast_proto::{ContentId, Hash, Manifest, PieceIndex, PieceMap, SourceBytes, Term};

use crate::codeword::Codeword;
use crate::job::add_symbol_bytes;
use crate::symbol_store::{Entry, Source, SymbolStore};
use crate::{Buffer, DownloadError, PieceRead, Storage};

const HASH_CHUNK_BYTES: usize = 1 << 20;

/// Decodes one segment at a time, in playback order.
///
/// With a manifest that has stripe hashes, each decoded segment is verified. Otherwise no byte of [`Self::buffer`] is
/// verified before [`has_clip_hash`] has returned `true`.
pub struct ClipAssembler {
    pub buffer: Arc<dyn Buffer>,
    pub source_bytes: SourceBytes,
    content: ContentId,
    storage: Arc<dyn Storage>,
    map: PieceMap,
    codewords: Vec<Arc<Codeword>>,
}

/// The pieces that one segment has so far.
pub struct SegmentPieces {
    segment: usize,
    store: SymbolStore,
}

impl ClipAssembler {
    pub fn new(content: ContentId, manifest: &Manifest, storage: Arc<dyn Storage>) -> io::Result<Self> {
        let buffer = storage.create_buffer(manifest.size_bytes)?;
        let (map, codewords) = (manifest.build_piece_map(), Codeword::list_all(manifest, &buffer));
        Ok(Self { buffer, source_bytes: SourceBytes::default(), content, storage, map, codewords })
    }

    /// Reads the segment's intact pieces from the cache, up to the number that decodes it.
    pub fn load_segment(&self, segment: usize) -> io::Result<SegmentPieces> {
        let manifest = &self.codewords[segment].manifest;
        let store = SymbolStore::new(manifest, &[], self.storage.create_buffer(manifest.size_bytes)?);
        let (mut pieces, mut cached_pieces) = (SegmentPieces { segment, store }, Vec::new());
        self.storage.list_pieces(self.content, &mut cached_pieces);
        // Source pieces come first, and need no decoding.
        cached_pieces.sort_unstable();
        let mut bytes = vec![0; manifest.geometry.piece_bytes() as usize];
        for piece in cached_pieces {
            if self.map.locate_piece(piece).0 == segment
                && !pieces.is_complete()
                && self.storage.read_piece(Term { content: self.content, piece }, &mut bytes) == PieceRead::Intact
            {
                self.append_piece(&mut pieces, piece, Source::Cache, &bytes)?;
            }
        }
        Ok(pieces)
    }

    /// Lists the segment's source pieces in order, each with whether to download it. Those that are selected complete
    /// the segment.
    pub fn select_source_pieces(&self, pieces: &SegmentPieces) -> Vec<(PieceIndex, bool)> {
        let mut deficit = pieces.store.get_deficit();
        let select_piece = |local_piece| {
            let is_selected = deficit > 0 && pieces.store.needs_symbol(0, local_piece);
            deficit -= u32::from(is_selected);
            (self.map.get_piece(pieces.segment, local_piece), is_selected)
        };
        let source_piece_count = self.codewords[pieces.segment].manifest.source_piece_count;
        (0..source_piece_count).map(|index| index as PieceIndex).map(select_piece).collect()
    }

    /// `data` has the verified bytes of `indexes`, which belong to the segment of `pieces`.
    pub fn add_downloaded_pieces(
        &self,
        pieces: &mut SegmentPieces,
        indexes: &[PieceIndex],
        data: &[u8],
    ) -> io::Result<()> {
        let piece_bytes = self.codewords[pieces.segment].manifest.geometry.piece_bytes() as usize;
        let mut downloaded = indexes.iter().zip(data.chunks(piece_bytes));
        downloaded.try_for_each(|(&piece, bytes)| self.append_piece(pieces, piece, Source::Origin, bytes))
    }

    /// Writes the complete segment to [`Self::buffer`].
    pub fn decode_segment(&mut self, mut pieces: SegmentPieces) -> Result<(), DownloadError> {
        let (codeword, log) = (&self.codewords[pieces.segment], pieces.store.clone_log());
        let (manifest, (mut coder, mut input, mut output)) = (&codeword.manifest, <(Coder, _, Vec<u8>)>::default());
        pieces.store.flush_tails()?;
        for stripe in pieces.store.list_stripes() {
            let (range, selection) = (get_stripe_range(manifest, stripe), pieces.store.select_for_decoding(stripe)?);
            output.resize(range.len(), 0);
            let symbols = log.read_selection(&selection, &mut input)?;
            let result = match manifest.stripe_hashes.is_empty() {
                true => coder.decode_unverified_stripe(manifest, stripe, symbols, &mut output),
                false => coder.decode_stripe(manifest, stripe, symbols, &mut output),
            };
            result.or(Err(DownloadError::RepeatedHashMismatch { attempt_count: 1 }))?;
            codeword.write_stripe(range.start, &output, &log, &selection)?;
            selection.entries.iter().for_each(|(_, entry)| add_symbol_bytes(&mut self.source_bytes, manifest, entry));
        }
        Ok(())
    }

    fn append_piece(
        &self,
        pieces: &mut SegmentPieces,
        piece: PieceIndex,
        source: Source,
        bytes: &[u8],
    ) -> io::Result<()> {
        let entry = Entry::new_verified(self.map.locate_piece(piece).1, source);
        let symbol_bytes = self.codewords[pieces.segment].manifest.geometry.symbol_bytes as usize;
        let mut symbols = pieces.store.list_stripes().zip(bytes.chunks(symbol_bytes));
        symbols.try_for_each(|(stripe, symbol)| pieces.store.append_symbol(stripe, entry, symbol))
    }
}

impl SegmentPieces {
    pub fn is_complete(&self) -> bool {
        self.store.get_deficit() == 0
    }
}

/// Returns whether the first `size_bytes` of `buffer` are readable and match `clip_hash`.
pub fn has_clip_hash(buffer: &dyn Buffer, size_bytes: u64, clip_hash: &Hash) -> bool {
    let (mut hasher, mut chunk) = (blake3::Hasher::new(), Vec::new());
    while hasher.count() < size_bytes {
        chunk.resize((size_bytes - hasher.count()).min(HASH_CHUNK_BYTES as u64) as usize, 0);
        if buffer.read_at(hasher.count(), &mut chunk).is_err() {
            return false;
        }
        hasher.update(&chunk);
    }
    hasher.finalize() == *clip_hash
}
