//! Splits a download batch into chunks, each one HTTP request. The chunks list the batch's pieces in order.

use xorcast_origin_client::protocol::{FillPart, MAX_FILL_PARTS, get_max_fill_pieces};
use xorcast_phone_core::placement::{DownloadBatch, DownloadRange};
use xorcast_placement::list_pieces;
use xorcast_proto::{AssignmentEntry, Geometry, PieceIndex};

/// Limit on a chunk, rounded up to whole pieces. This bounds the fill's heap.
const CHUNK_BYTES: usize = 1 << 20;
/// Limit on a part, rounded up to whole pieces. A part is stored completely or not at all.
const PART_BYTES: usize = 256 << 10;

/// Consecutive pieces of the role's list for one clip version.
pub(super) struct ChunkPart {
    pub entry: AssignmentEntry,
    pub first_position: u32,
    pub pieces: Vec<PieceIndex>,
}

impl ChunkPart {
    pub fn as_fill_part(&self) -> FillPart<'_> {
        FillPart { encoding_hash: &self.entry.encoding_hash, pieces: &self.pieces }
    }
}

pub(super) fn split_batch(batch: &DownloadBatch, geometry: Geometry) -> Vec<Vec<ChunkPart>> {
    let [chunk_length, part_length] = [CHUNK_BYTES, PART_BYTES]
        .map(|byte_count| byte_count.div_ceil(geometry.piece_bytes() as usize).min(get_max_fill_pieces(geometry)));
    // Under the origin's cap, a new highlight must not wait for the clips behind it.
    let max_parts = if batch.fill_grant.is_some() && batch.ranges.len() > 1 { 1 } else { MAX_FILL_PARTS };
    let (mut chunks, mut list, mut last_length) = (Vec::<Vec<_>>::new(), Vec::new(), 0);
    for &DownloadRange { entry, ref list_range } in &batch.ranges {
        list_pieces(&entry.layout, batch.role, list_range.end, &mut list);
        let runs = list.get(list_range.start as usize..).unwrap_or_default().chunks(part_length);
        for (first_position, pieces) in list_range.clone().step_by(part_length).zip(runs) {
            let part = ChunkPart { entry, first_position, pieces: pieces.to_vec() };
            last_length += pieces.len();
            match chunks.last_mut().filter(|chunk| chunk.len() < max_parts && last_length <= chunk_length) {
                Some(chunk) => chunk.push(part),
                None => {
                    chunks.push(vec![part]);
                    last_length = pieces.len();
                }
            }
        }
    }
    chunks
}
