//! A valid query of one clip, and the responses to it. Each piece of the query is one *unit*.

use std::ops::Range;
use std::sync::Arc;

use xorcast_coding::{get_block_bytes, get_stripe_range, hash_blocks, hash_symbol};
use xorcast_proto::{FetchId, FetchQuery, FetchRejection, Hash, Manifest, OriginResponse, PieceIndex, SymbolHash};

use crate::{ClipPieces, DamagedPiece};

pub(crate) struct Selection<C> {
    clip: Arc<C>,
    pub query: FetchQuery,
    /// The symbols that one unit sends or hashes.
    pub unit_symbol_count: u64,
    /// For block hashes: the length of the stripe without padding.
    stripe_bytes: usize,
    /// Whether whole pieces are read, so that their checksums apply.
    is_checked: bool,
}

impl<C: ClipPieces> Selection<C> {
    /// With `is_for_seek`, parts of pieces are read unchecked: one stripe of whole pieces would read the whole segment.
    pub fn new(clip: Arc<C>, query: FetchQuery, is_for_seek: bool) -> Result<Self, FetchRejection> {
        let (manifest, pieces, stripes) = (clip.get_manifest(), query.pieces(), query.get_stripes());
        if !(1..=manifest.code_piece_count as usize).contains(&pieces.len())
            || pieces.iter().any(|&piece| u32::from(piece) >= manifest.code_piece_count)
            || stripes.is_empty()
            || stripes.end > manifest.geometry.stripe_count
        {
            return Err(FetchRejection::InvalidQuery);
        }
        let (unit_symbol_count, stripe_bytes) = match query {
            FetchQuery::BlockHashes { first_piece, stripe } => {
                let (segment, 0) = manifest.build_piece_map().locate_piece(first_piece) else {
                    return Err(FetchRejection::InvalidQuery);
                };
                let codeword = manifest.extract_segment(segment);
                (codeword.source_piece_count.into(), get_stripe_range(&codeword, stripe).len())
            }
            _ => (stripes.len() as u64, 0),
        };
        let is_checked = !is_for_seek
            || stripes.len() == usize::from(manifest.geometry.stripe_count)
            || matches!(query, FetchQuery::SymbolHashes { .. });
        Ok(Self { clip, query, unit_symbol_count, stripe_bytes, is_checked })
    }

    /// Returns the charged size of one unit's response.
    pub fn count_unit_bytes(&self, charged_symbol_bytes: u32) -> u64 {
        match self.query {
            FetchQuery::Symbols { .. } => self.unit_symbol_count * u64::from(charged_symbol_bytes),
            FetchQuery::SymbolHashes { .. } => self.unit_symbol_count * size_of::<SymbolHash>() as u64,
            FetchQuery::BlockHashes { .. } => {
                let block_count = self.stripe_bytes.div_ceil(get_block_bytes(self.stripe_bytes));
                (block_count.max(1) * size_of::<Hash>()) as u64
            }
        }
    }

    pub fn count_unit_read_bytes(&self) -> u64 {
        let geometry = self.clip.get_manifest().geometry;
        let piece_count = self.unit_symbol_count / self.query.get_stripes().len() as u64;
        match self.is_checked {
            true => piece_count * geometry.piece_bytes(),
            false => self.unit_symbol_count * u64::from(geometry.symbol_bytes),
        }
    }

    pub fn build_response(&self, id: FetchId, units: Range<usize>) -> Result<OriginResponse, DamagedPiece> {
        let (manifest, offset) = (self.clip.get_manifest(), units.start as u32);
        Ok(match &self.query {
            FetchQuery::Symbols { pieces, .. } => {
                OriginResponse::Symbols { id, offset, data: self.read_symbols(&pieces[units])?.into() }
            }
            FetchQuery::SymbolHashes { pieces, key, .. } => {
                let data = self.read_symbols(&pieces[units])?;
                let symbols = data.chunks(manifest.geometry.symbol_bytes as usize);
                OriginResponse::SymbolHashes {
                    id,
                    offset,
                    hashes: symbols.map(|data| hash_symbol(key, data)).collect(),
                }
            }
            &FetchQuery::BlockHashes { first_piece, .. } => {
                let data = self.read_symbols(&list_source_pieces(manifest, first_piece))?;
                OriginResponse::BlockHashes { id, hashes: hash_blocks(&data[..self.stripe_bytes]) }
            }
        })
    }

    fn read_symbols(&self, pieces: &[PieceIndex]) -> Result<Vec<u8>, DamagedPiece> {
        let (geometry, stripes) = (self.clip.get_manifest().geometry, self.query.get_stripes());
        let selected_bytes = stripes.len() * geometry.symbol_bytes as usize;
        let mut data = Vec::with_capacity((pieces.len() - 1) * selected_bytes + geometry.piece_bytes() as usize);
        let append_symbols = if self.is_checked { C::append_symbols } else { C::append_unchecked_symbols };
        pieces.iter().try_for_each(|&piece| append_symbols(&self.clip, piece, stripes.clone(), &mut data))?;
        Ok(data)
    }
}

/// Returns the source pieces of the segment that has `piece`.
fn list_source_pieces(manifest: &Manifest, piece: PieceIndex) -> Vec<PieceIndex> {
    let map = manifest.build_piece_map();
    let segment = map.locate_piece(piece).0;
    let local_pieces = 0..manifest.list_segments()[segment].source_piece_count;
    local_pieces.map(|local_piece| map.get_piece(segment, local_piece as PieceIndex)).collect()
}
