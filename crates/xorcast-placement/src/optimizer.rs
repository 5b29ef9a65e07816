//! Chooses each clip's stored fraction and code length.

use xorcast_proto::{Layout, Scheme, SubsetFamily, VenueParameters, count_code_pieces};

use crate::*;

pub(crate) fn optimize_allocation(parameters: &VenueParameters, clips: &[ClipForecast]) -> Allocation {
    let mut clips = clips.to_vec();
    for clip in &mut clips {
        clip.forecast_weight = if clip.forecast_weight.is_finite() { clip.forecast_weight.max(1e-300) } else { 1e-300 };
    }
    clips.sort_by(|left, right| right.forecast_weight.total_cmp(&left.forecast_weight));
    let piece_bytes = parameters.geometry.piece_bytes();
    let overhead_bytes = CACHE_OVERHEAD_BYTES + ENTRY_OVERHEAD_BYTES * clips.len() as u64;
    let capacity =
        (parameters.typical_quota_bytes.saturating_sub(overhead_bytes) / (piece_bytes + PIECE_OVERHEAD_BYTES)) as f64;
    let role_count = parameters.phones_per_cell.max(1);
    let survivor_share =
        ((1.0 - parameters.forecast_refusal_share) * (1.0 - parameters.tolerated_sharer_loss)).max(0.2);
    let library_pieces: f64 = clips.iter().map(|clip| f64::from(clip.source_piece_count)).sum();
    let floor = (1.1 / survivor_share / f64::from(role_count)).min(capacity / library_pieces).min(1.0);
    let prefers_whole_clips = matches!(parameters.scheme, Scheme::Origin | Scheme::Unicast | Scheme::Multicast);
    let max_weight = clips.first().map_or(1.0, |clip| clip.forecast_weight);
    let get_fraction = |index: usize, scale: f64| match prefers_whole_clips {
        true => (scale - index as f64).clamp(floor, 1.0),
        false if index > clips.len() * 2 / 5 && scale < 1.0 => floor,
        false => (scale * (clips[index].forecast_weight / max_weight).powf(0.65)).clamp(floor, 1.0),
    };
    let count_pieces = |index: usize, scale| get_fraction(index, scale) * f64::from(clips[index].source_piece_count);
    let (mut low, mut high) = (0.0, 1e6);
    for _ in 0..50 {
        let middle = f64::midpoint(low, high);
        let total: f64 = (0..clips.len()).map(|index| count_pieces(index, middle)).sum();
        if total <= capacity { low = middle } else { high = middle }
    }
    let build_clip = |(index, clip): (usize, &ClipForecast)| {
        let (fraction, source_piece_count) = (get_fraction(index, low), clip.source_piece_count);
        let copy_count = fraction * f64::from(role_count);
        let mut expansion = if fraction >= 1.0 { 1.0 } else { 1.25 };
        while fraction < 1.0
            && expansion < copy_count
            && expansion * (1.0 - (1.0 - survivor_share).powf(copy_count / expansion)) < 1.05
        {
            expansion += 0.05;
        }
        let placed_piece_count =
            ((expansion * f64::from(source_piece_count)).ceil() as u32).min(count_code_pieces(source_piece_count));
        let family = match parameters.scheme {
            Scheme::Random => SubsetFamily::Random,
            Scheme::Grouped => SubsetFamily::Grouped { group_size: role_count.div_ceil(4) },
            _ => SubsetFamily::Balanced { role_count },
        };
        ClipAllocation {
            layout: Layout { content: clip.content, source_piece_count, placed_piece_count, family },
            clip_hash: clip.clip_hash,
            millipiece_count: (count_pieces(index, low) * f64::from(MILLIPIECES_PER_PIECE)) as u32,
        }
    };
    let clips = clips.iter().enumerate().map(build_clip).collect();
    Allocation { piece_bytes, typical_quota_bytes: parameters.typical_quota_bytes, prefers_whole_clips, clips }
}
