//! The ways in which a cell can store one clip.
//!
//! A *coded* clip has several holders per piece, so its pieces can be terms of an XOR. A *spread* clip has one or two,
//! which lets a cell rebuild it from little storage. A *copy* is `k` pieces within one cell.

use xorcast_proto::{Layout, Scheme, SubsetFamily, VenueParameters, count_code_pieces};

use crate::{
    CACHE_OVERHEAD_BYTES, ClipAllocation, ClipForecast, ENTRY_OVERHEAD_BYTES, MILLIPIECES_PER_PIECE,
    PIECE_OVERHEAD_BYTES,
};

/// The highest `n / k` of the code.
const MAX_CODE_EXPANSION: f64 = 5.0;
/// `n / k` of a coded clip. Less gives a piece more holders, and more gives a request more pieces to choose from.
const CODE_EXPANSION: f64 = 1.6;
/// A clip with fewer copies than this multiple of [`count_spread_copies`] is spread, so more copies never survive worse.
pub(crate) const MIN_CODED_COPY_FACTOR: f64 = 1.5;
/// A cell can rebuild a clip of which its sharers are expected to hold this many times `k` different pieces.
pub(crate) const SURVIVING_COPY_COUNT: f64 = 1.05;
/// A quiet cell needs no origin for a clip of which its forecast sharers hold this many times `k` different pieces.
const COVERAGE_FACTOR: f64 = 1.2;

/// The phones of a cell that store one piece of a spread clip.
#[derive(Clone, Copy)]
pub(crate) enum SpreadHolders {
    /// It needs the least storage, but only the origin has the pieces that an unfinished cache lacks.
    One,
    /// Only the copies beyond [`count_covering_copies`] add second holders.
    Two,
}

impl SpreadHolders {
    /// Returns the copies that leave as many different pieces as [`count_spread_copies`] does with one holder.
    pub(crate) fn count_copies(self, parameters: &VenueParameters) -> f64 {
        match self {
            Self::One => count_spread_copies(parameters),
            // The second holder adds nothing if the first one survives.
            Self::Two => count_spread_copies(parameters) / (1.0 - get_surviving_share(parameters) / 2.0),
        }
    }

    fn get_expansion(self, parameters: &VenueParameters, copy_count: f64) -> f64 {
        let expansion = match self {
            Self::One => copy_count,
            Self::Two => copy_count.min(count_covering_copies(parameters)).max(copy_count / 2.0),
        };
        expansion.clamp(1.0, MAX_CODE_EXPANSION)
    }
}

/// How the phones store one clip.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ClipStorage {
    /// Pieces per phone over `k`.
    pub fraction: f64,
    /// `n / k`.
    pub expansion: f64,
    pub family: SubsetFamily,
    /// Whether the allocation counts on XORs for the clip.
    pub is_coded: bool,
}

impl ClipStorage {
    /// A coded clip has `coded_family`. Without one, every clip is spread as far as the code's length allows.
    pub(crate) fn new(
        parameters: &VenueParameters,
        coded_family: Option<SubsetFamily>,
        holders: SpreadHolders,
        fraction: f64,
    ) -> Self {
        let role_count = parameters.phones_per_cell.max(1);
        let (copy_count, balanced) = (fraction * f64::from(role_count), SubsetFamily::Balanced { role_count });
        let (expansion, family) = match coded_family {
            _ if parameters.has_radio() && parameters.scheme == Scheme::Random => (1.0, SubsetFamily::Random),
            _ if fraction >= 1.0 => (1.0, balanced),
            Some(family) if copy_count >= MIN_CODED_COPY_FACTOR * count_spread_copies(parameters) => {
                (CODE_EXPANSION, family)
            }
            _ => (holders.get_expansion(parameters, copy_count), balanced),
        };
        Self { fraction, expansion, family, is_coded: coded_family.is_some() && fraction < 1.0 }
    }

    pub(crate) fn build_allocation(self, clip: &ClipForecast) -> ClipAllocation {
        let ClipForecast { content, encoding_hash, source_piece_count, .. } = *clip;
        let placed_piece_count = count_placed_pieces(source_piece_count, self.expansion);
        ClipAllocation {
            layout: Layout { content, source_piece_count, placed_piece_count, family: self.family },
            encoding_hash,
            millipiece_count: count_millipieces(source_piece_count, self.fraction),
        }
    }
}

pub(crate) fn count_millipieces(source_piece_count: u32, fraction: f64) -> u32 {
    (fraction * f64::from(source_piece_count * MILLIPIECES_PER_PIECE)) as u32
}

/// Returns the family of the coded clips, or `None` in a scheme without XOR. `mean_fraction` is the quota over the
/// catalog's size.
pub(crate) fn select_coded_family(parameters: &VenueParameters, mean_fraction: f64) -> Option<SubsetFamily> {
    match parameters.scheme {
        _ if !parameters.has_radio() => None,
        Scheme::Origin | Scheme::Unicast | Scheme::Multicast => None,
        Scheme::Grouped => Some(SubsetFamily::Grouped { group_size: get_group_size(parameters, mean_fraction) }),
        Scheme::Random => Some(SubsetFamily::Random),
        Scheme::Coded => Some(SubsetFamily::Balanced { role_count: parameters.phones_per_cell.max(1) }),
    }
}

/// Returns the group size of the `grouped` scheme: that of the erasure-coded textbook scheme with two terms per XOR,
/// in which every piece is on two sharers of a group, rounded up to divide the cell evenly. The textbook scheme with
/// three terms needs millions of pieces per clip.
fn get_group_size(parameters: &VenueParameters, mean_fraction: f64) -> u32 {
    let textbook_size = 2.0 / (mean_fraction.min(1.0) * (1.0 - parameters.forecast_refusal_share));
    let group_count = (f64::from(parameters.phones_per_cell) / textbook_size) as u32;
    parameters.phones_per_cell.max(1).div_ceil(group_count.max(1))
}

/// Returns the share of phones that still transmit after the tolerated sharer loss.
pub(crate) fn get_surviving_share(parameters: &VenueParameters) -> f64 {
    (1.0 - parameters.forecast_refusal_share) * (1.0 - parameters.tolerated_sharer_loss)
}

/// Returns the copies per cell that leave `k` pieces after the tolerated sharer loss, up to the code's length.
pub(crate) fn count_spread_copies(parameters: &VenueParameters) -> f64 {
    (SURVIVING_COPY_COUNT / get_surviving_share(parameters)).min(MAX_CODE_EXPANSION)
}

/// Returns the copies with one holder per piece at which a quiet cell needs no origin.
pub(crate) fn count_covering_copies(parameters: &VenueParameters) -> f64 {
    COVERAGE_FACTOR / (1.0 - parameters.forecast_refusal_share).max(0.1)
}

/// Returns the copies with one holder per piece from which the forecast sharers can rebuild a clip.
pub(crate) fn count_rebuilding_copies(parameters: &VenueParameters) -> f64 {
    count_covering_copies(parameters) * SURVIVING_COPY_COUNT / COVERAGE_FACTOR
}

pub(crate) fn count_placed_pieces(source_piece_count: u32, expansion: f64) -> u32 {
    ((expansion * f64::from(source_piece_count)).ceil() as u32).min(count_code_pieces(source_piece_count))
}

/// Returns the pieces that fit the typical quota in `entry_count` entries.
pub(crate) fn count_quota_pieces(parameters: &VenueParameters, entry_count: usize) -> u64 {
    let free_bytes = parameters.typical_quota_bytes.saturating_sub(CACHE_OVERHEAD_BYTES);
    let piece_bytes = parameters.geometry.piece_bytes() + PIECE_OVERHEAD_BYTES;
    let entry_count = (entry_count as u64).min(free_bytes / (piece_bytes + ENTRY_OVERHEAD_BYTES));
    (free_bytes - entry_count * ENTRY_OVERHEAD_BYTES) / piece_bytes
}
