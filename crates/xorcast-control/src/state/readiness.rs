//! Which clips each cell could rebuild from the committed records.
//!
//! It uses admission's lower estimate of the distinct pieces that the sharers hold, without withdrawn ones. As in
//! admission, they must cover each segment after the bus's loss.

use std::collections::BTreeMap;

use xorcast_admission::{CacheDispersion, HolderHistogram, compute_piece_yield, estimate_surviving_share};
use xorcast_api::{CellReadiness, Coverage, Readiness};
use xorcast_placement::list_pieces;
use xorcast_planner::PlacementView;
use xorcast_proto::{CellId, Layout, Manifest, PieceIndex, Role, VenueParameters};

use super::VenueState;
use super::catalog::{Slot, VersionEntry};
use super::phones::PhoneEntry;

/// A clip that phones store whole counts as rebuildable if it is less probable than this that none of them shares.
const MAX_REFUSAL_PROBABILITY: f64 = 0.01;

/// The holders of one clip in one cell.
#[derive(Clone)]
struct Supply {
    /// Phones that can each rebuild the clip alone.
    whole_holder_count: i32,
    /// For each piece, its holders among the other phones.
    holder_counts: Vec<u8>,
    dispersion: CacheDispersion,
}

struct SegmentPieces {
    source_piece_count: u32,
    placed_pieces: Vec<PieceIndex>,
}

impl Supply {
    fn is_rebuildable(&self, segments: &[SegmentPieces], refusal_share: f64, piece_yield: f64) -> bool {
        let is_covered = |segment: &SegmentPieces| {
            let mut histogram = HolderHistogram::default();
            segment
                .placed_pieces
                .iter()
                .for_each(|&piece| histogram.add_piece(self.holder_counts[usize::from(piece)].into()));
            let share = estimate_surviving_share(&histogram, self.dispersion, 1.0 - refusal_share);
            (share * segment.placed_pieces.len() as f64 * piece_yield).round() >= f64::from(segment.source_piece_count)
        };
        refusal_share.powi(self.whole_holder_count) < MAX_REFUSAL_PROBABILITY || segments.iter().all(is_covered)
    }
}

impl VenueState {
    /// Reads every record: call it on a clone, not under a lock.
    pub fn get_readiness(&self, parameters: &VenueParameters) -> Readiness {
        let forecast_refusal_share = parameters.forecast_refusal_share;
        let tolerated_refusal_share = 1.0 - (1.0 - forecast_refusal_share) * (1.0 - parameters.tolerated_sharer_loss);
        let refusal_shares = [forecast_refusal_share, tolerated_refusal_share];
        let piece_yield = compute_piece_yield(1.0 - parameters.bus_loss, parameters.geometry.stripe_count);
        let create_cell = |index| CellReadiness {
            cell: CellId(index),
            enrolled_phone_count: 0,
            cache_hit_share: (!parameters.has_radio_in(CellId(index))).then_some(0.0),
            at_forecast_refusals: Coverage::default(),
            at_tolerated_refusals: Coverage::default(),
        };
        let mut cells: Vec<_> = (0..parameters.cell_count).map(create_cell).collect();
        let mut phones_by_role: BTreeMap<Role, Vec<&PhoneEntry>> = BTreeMap::new();
        for (_, phone) in self.list_expected_phones().filter(|(_, phone)| phone.ticket_cell.0 < parameters.cell_count) {
            cells[phone.ticket_cell.0 as usize].enrolled_phone_count += 1;
            phones_by_role.entry(phone.role).or_default().push(phone);
        }
        let lacks_radio = |phone: &&PhoneEntry| cells[phone.ticket_cell.0 as usize].cache_hit_share.is_some();
        let phones_without_radio = Vec::from_iter(phones_by_role.values().flatten().copied().filter(lacks_radio));
        let mut clips: Vec<_> = self.catalog.list_current().collect();
        clips.sort_by(|first, second| second.forecast_weight.total_cmp(&first.forecast_weight));
        // During a match, each clip's share is a separate estimate, so their sum is not 1.
        let total_share: f64 = clips.iter().map(|clip| self.get_forecast_share(clip.version.content)).sum();
        let section_indexes = Vec::from_iter(cells.iter().map(|cell| self.catalog.find_section_index(cell.cell)));
        let share_functions = Vec::from_iter(
            (0..self.catalog.sections.len()).map(|index| self.catalog.create_share_function(Some(index))),
        );
        for clip in &clips {
            let content = clip.version.content;
            let request_share = self.get_forecast_share(content) / total_share.max(f64::MIN_POSITIVE);
            let supplies = self.get_layout(content).map(|layout| {
                let segments = list_segment_pieces(&layout, &clip.version.manifest.payload);
                (count_holders(&layout, clip.slot, &phones_by_role, cells.len()), segments)
            });
            let renditions = [Some(*clip), self.catalog.get_low_rendition(content)];
            let mut hit_counts = vec![0_u32; cells.len()];
            for phone in phones_without_radio
                .iter()
                .filter(|phone| renditions.iter().flatten().any(|entry| has_whole_copy(phone, entry)))
            {
                hit_counts[phone.ticket_cell.0 as usize] += 1;
            }
            for (index, cell) in cells.iter_mut().enumerate() {
                let request_share = section_indexes[index].map_or(request_share, |index| share_functions[index](clip));
                if let Some(share) = &mut cell.cache_hit_share {
                    *share += request_share * f64::from(hit_counts[index]) / cell.enrolled_phone_count.max(1) as f64;
                }
                let coverages = [&mut cell.at_forecast_refusals, &mut cell.at_tolerated_refusals];
                for (coverage, refusal_share) in coverages.into_iter().zip(refusal_shares) {
                    if supplies.as_ref().is_some_and(|(supplies, segments)| {
                        supplies[index].is_rebuildable(segments, refusal_share, piece_yield)
                    }) {
                        coverage.rebuildable_clip_count += 1;
                        coverage.rebuildable_request_share += request_share;
                    } else {
                        coverage.missing_clip_ids.push(clip.clip_id.clone());
                    }
                }
            }
        }
        Readiness { clip_count: clips.len(), forecast_refusal_share, tolerated_refusal_share, cells }
    }
}

fn has_whole_copy(phone: &PhoneEntry, entry: &VersionEntry) -> bool {
    let piece_count = phone.get_kept_length(entry.slot).saturating_sub(phone.get_retracted(entry.slot).len() as u32);
    piece_count >= entry.version.manifest.payload.source_piece_count
}

fn list_segment_pieces(layout: &Layout, manifest: &Manifest) -> Vec<SegmentPieces> {
    let mut segments: Vec<_> = (manifest.list_segments().iter())
        .map(|segment| SegmentPieces { source_piece_count: segment.source_piece_count, placed_pieces: Vec::new() })
        .collect();
    let map = manifest.build_piece_map();
    for piece in (0..layout.placed_piece_count).map(|piece| piece as PieceIndex) {
        segments[map.locate_piece(piece).0].placed_pieces.push(piece);
    }
    segments
}

/// Returns each cell's supply of one clip. It computes each role's list once for all cells.
fn count_holders(
    layout: &Layout,
    slot: Slot,
    phones_by_role: &BTreeMap<Role, Vec<&PhoneEntry>>,
    cell_count: usize,
) -> Vec<Supply> {
    let (holder_counts, dispersion) = (vec![0; layout.placed_piece_count as usize], CacheDispersion::default());
    let mut supplies = vec![Supply { whole_holder_count: 0, holder_counts, dispersion }; cell_count];
    let (mut pieces, mut lengths) = (Vec::new(), Vec::new());
    for (&role, phones) in phones_by_role {
        pieces.clear();
        // A separate loop lets the cache misses overlap.
        lengths.extend(phones.iter().map(|phone| phone.get_kept_length(slot).min(layout.placed_piece_count)));
        for (phone, length) in phones.iter().zip(lengths.drain(..)) {
            let supply = &mut supplies[phone.ticket_cell.0 as usize];
            let retracted = phone.get_retracted(slot);
            if length >= layout.source_piece_count + retracted.len() as u32 {
                supply.whole_holder_count += 1;
                continue;
            }
            supply.dispersion.add_cache(length.saturating_sub(retracted.len() as u32));
            if pieces.len() < length as usize {
                pieces.clear();
                list_pieces(layout, role, length, &mut pieces);
            }
            let holder_counts = supply.holder_counts.as_mut_slice();
            for piece in &pieces[..pieces.len().min(length as usize)] {
                let count = &mut holder_counts[usize::from(*piece)];
                *count =
                    count.saturating_add(u8::from(retracted.is_empty() || retracted.binary_search(piece).is_err()));
            }
        }
    }
    supplies
}
