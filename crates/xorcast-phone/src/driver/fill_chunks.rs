//! Splits a download batch into chunks, each one request to an origin, or a few objects of a CDN.
//! The chunks list the batch's pieces in order.

use std::ops::Range;

use xorcast_origin_client::fill_objects::{ObjectPart, count_object_pieces};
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
    /// With a CDN, these are a whole object's, which all phones of the role share whatever their quotas.
    listed_pieces: Vec<PieceIndex>,
    /// The part's indexes in `listed_pieces`.
    needed: Range<usize>,
}

impl ChunkPart {
    pub fn count_pieces(&self) -> usize {
        self.needed.len()
    }

    pub fn as_fill_part(&self) -> FillPart<'_> {
        FillPart { encoding_hash: &self.entry.encoding_hash, pieces: &self.listed_pieces[self.needed.clone()] }
    }

    pub fn as_object_part(&self) -> ObjectPart<'_> {
        let (encoding_hash, needed) = (&self.entry.encoding_hash, self.needed.clone());
        ObjectPart { encoding_hash, object_pieces: &self.listed_pieces, needed }
    }
}

pub(super) fn split_batch(batch: &DownloadBatch, geometry: Geometry, uses_cdn: bool) -> Vec<Vec<ChunkPart>> {
    let [chunk_length, part_length] = [CHUNK_BYTES, PART_BYTES]
        .map(|byte_count| byte_count.div_ceil(geometry.piece_bytes() as usize).min(get_max_fill_pieces(geometry)));
    let part_length = if uses_cdn { count_object_pieces(geometry) } else { part_length };
    // Under the origin's cap, a new highlight must not wait for the clips behind it.
    let max_parts = if batch.fill_grant.is_some() && batch.ranges.len() > 1 { 1 } else { MAX_FILL_PARTS };
    let (mut chunks, mut list, mut last_length) = (Vec::<Vec<_>>::new(), Vec::new(), 0);
    for &DownloadRange { entry, ref list_range } in &batch.ranges {
        let (start, end) = (list_range.start as usize, list_range.end as usize);
        let listed = if uses_cdn { start - start % part_length..end.next_multiple_of(part_length) } else { start..end };
        list_pieces(&entry.layout, batch.role, listed.end as u32, &mut list);
        let runs = list.get(listed.start..).unwrap_or_default().chunks(part_length);
        for (position, pieces) in listed.step_by(part_length).zip(runs) {
            let needed = start.saturating_sub(position)..pieces.len().min(end - position);
            let (first_position, piece_count) = ((position + needed.start) as u32, needed.len());
            if piece_count == 0 {
                continue;
            }
            let part = ChunkPart { entry, first_position, listed_pieces: pieces.to_vec(), needed };
            last_length += piece_count;
            match chunks.last_mut().filter(|chunk| chunk.len() < max_parts && last_length <= chunk_length) {
                Some(chunk) => chunk.push(part),
                None => {
                    chunks.push(vec![part]);
                    last_length = piece_count;
                }
            }
        }
    }
    chunks
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use xorcast_proto::{ContentId, Layout, Role, SubsetFamily, VenueParameters};

    use super::*;

    #[test]
    fn every_quota_and_resume_point_of_a_role_uses_the_same_objects() {
        let family = SubsetFamily::Balanced { role_count: 10 };
        let layout = Layout { content: ContentId(1), source_piece_count: 30, placed_piece_count: 43, family };
        let entry = AssignmentEntry { layout, encoding_hash: [0; 32], piece_count: 43, min_piece_count: 0 };
        let (mut list, mut objects) = (Vec::new(), BTreeSet::new());
        list_pieces(&layout, Role(3), 43, &mut list);
        for (start, end) in (0..43).flat_map(|start| (start + 1..=43).map(move |end| (start, end))) {
            let ranges = vec![DownloadRange { entry, list_range: start..end }];
            let batch = DownloadBatch { role: Role(3), ranges, fill_grant: None };
            for uses_cdn in [false, true] {
                let mut position = start as usize;
                for part in split_batch(&batch, VenueParameters::reference(1).geometry, uses_cdn).iter().flatten() {
                    assert_eq!(part.first_position as usize, position);
                    assert_eq!(part.as_fill_part().pieces, &list[position..][..part.count_pieces()]);
                    position += part.count_pieces();
                    objects.extend(uses_cdn.then(|| part.as_object_part().object_pieces.to_vec()));
                }
                assert_eq!(position, end as usize);
            }
        }
        assert_eq!(objects, list.chunks(8).map(<[_]>::to_vec).collect());
    }
}
