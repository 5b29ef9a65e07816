//! The fault envelope: its scenarios, and the venue's rates and tolerances.

use xorcast_proto::timing::FINAL_FETCH_MARGIN;
use xorcast_proto::{VenueParameters, to_bytes_per_second};

use crate::time_budget::get_usable_time_s;

/// The share of the origin's cap that admission may book in any scenario. The remainder carries framing, symbol
/// hashes and repairs, and absorbs the error of the measurements (journal/admission.md).
pub const HEADROOM: f64 = 0.8;
/// The share of a small cap that framing, keepalives, handshakes and the margin of several origins can take.
const FRAMING_SHARE: f64 = 0.1;
/// The frame loss that the envelope tolerates at a receiver.
pub(crate) const MAX_RECEIVER_LOSS: f64 = 0.4;
/// A cell in which fewer sharers than this are expected cannot be said to have lost them.
const MIN_EXPECTED_SHARER_COUNT: f64 = 10.0;

/// Each scenario includes the takeovers of [`crate::time_budget`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scenario {
    /// Everything stays as measured.
    Nominal,
    /// Every cell loses `tolerated_sharer_loss` of its forecast sharers.
    SharerLoss,
    /// The cell is one of `tolerated_cell_outages` that lose their radio.
    CellOutage,
    /// `tolerated_moving_share` of the phones move at once, in addition to the measured movement.
    Moves,
    /// The receiver with the most work loses 40% of its frames. It can coincide with any other scenario.
    LossyReceiver,
}

impl Scenario {
    pub const ALL: [Self; 5] = [Self::Nominal, Self::SharerLoss, Self::CellOutage, Self::Moves, Self::LossyReceiver];
}

/// Rates are in pieces per second.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Envelope {
    /// The cap divided by the cell count.
    pub origin_share_rate: f64,
    pub(crate) piece_bytes: f64,
    pub(crate) cell_count: u32,
    pub(crate) outage_count: u32,
    /// Movers can go to a cell without a radio.
    pub(crate) has_partial_radio: bool,
    /// The tolerated stall of a radio if the origin must make up for it, and otherwise 0.
    pub(crate) radio_stall_s: f64,
    pub(crate) moving_share: f64,
    /// The share of the deadline that remains after the takeovers.
    pub(crate) usable_time_share: f64,
    /// What a bus delivers at the configured rate and loss.
    pub(crate) bus_goodput: f64,
    /// The forecast share of phones that transmit.
    sharing_share: f64,
    /// Share of phones that still transmit after the tolerated sharer loss.
    pub(crate) surviving_share: f64,
    /// The sharers from which the placement lets a cell rebuild a clip.
    pub(crate) sufficient_sharer_count: f64,
}

/// The cap holds over every second, and a message has whole pieces, so the origin loses a fraction of a piece in each
/// second. Returns the part of `piece_rate` whose [`HEADROOM`] it can still send. That is all of it from 10 pieces on.
fn limit_to_whole_pieces(piece_rate: f64) -> f64 {
    piece_rate.min((piece_rate * (1.0 - FRAMING_SHARE)).floor() / HEADROOM)
}

impl Envelope {
    /// Without peering no radio can fail, and a phone's cell does not matter.
    pub fn new(parameters: &VenueParameters, is_peering: bool) -> Self {
        let piece_bytes = parameters.geometry.piece_bytes() as f64;
        let sharing_share = 1.0 - parameters.forecast_refusal_share;
        let surviving_share = sharing_share * (1.0 - parameters.tolerated_sharer_loss);
        let sufficient_share = if surviving_share > 0.0 { surviving_share } else { sharing_share };
        let cell_count = parameters.cell_count;
        let outage_count = if is_peering { parameters.tolerated_cell_outages.min(cell_count) } else { 0 };
        Self {
            origin_share_rate: limit_to_whole_pieces(to_bytes_per_second(parameters.origin_mbit_s) / piece_bytes)
                / f64::from(cell_count),
            piece_bytes,
            cell_count,
            outage_count,
            has_partial_radio: parameters.has_partial_radio(),
            radio_stall_s: if outage_count > 0 { parameters.tolerated_stall_s } else { 0.0 },
            moving_share: if is_peering && cell_count > 1 { parameters.tolerated_moving_share } else { 0.0 },
            usable_time_share: get_usable_time_s(parameters.deadline_s).max(0.0) / parameters.deadline_s,
            bus_goodput: to_bytes_per_second(parameters.bus_mbit_s) / piece_bytes * (1.0 - parameters.bus_loss),
            sharing_share,
            surviving_share,
            sufficient_sharer_count: (sufficient_share * f64::from(parameters.phones_per_cell)).max(1.0),
        }
    }

    /// Returns whether the origin could not send `piece_count` pieces within the phone's final fetch margin.
    pub fn exceeds_final_fetch(&self, piece_count: f64) -> bool {
        piece_count * self.piece_bytes > self.get_cap() * FINAL_FETCH_MARGIN.as_secs_f64()
    }

    /// Returns whether the origin's reserve can stand in for a cell's radio.
    pub fn has_outage_reserve(&self) -> bool {
        self.outage_count > 0
    }

    /// A cell of a few phones can have no sharer without any fault.
    pub fn has_lost_all_sharers(&self, phone_count: usize, sharer_count: usize) -> bool {
        sharer_count == 0 && self.sharing_share * phone_count as f64 >= MIN_EXPECTED_SHARER_COUNT
    }

    /// Returns whether the tolerated loss, applied to `sharer_count` sharers, leaves less than one.
    pub fn can_lose_all_sharers(&self, sharer_count: usize) -> bool {
        sharer_count as f64 * self.surviving_share < self.sharing_share
    }

    /// Returns the probability that a current sharer still transmits after the tolerated sharer loss.
    pub fn get_survival_probability(&self, phone_count: usize, sharer_count: usize) -> f64 {
        (self.surviving_share * phone_count as f64 / sharer_count.max(1) as f64).min(1.0)
    }

    /// Returns the value of [`crate::Conditions::moving_share`]. A sharer loss is the alternative to a sudden move, so a
    /// cell that has suffered most of it reserves only for the measured movement.
    pub fn get_moving_share(&self, phone_count: usize, sharer_count: usize) -> f64 {
        let has_lost_sharers = self.surviving_share < self.sharing_share
            && (sharer_count as f64) < phone_count as f64 * (3.0 * self.surviving_share + self.sharing_share) / 4.0;
        if has_lost_sharers { 0.0 } else { self.moving_share }
    }

    /// Returns the share of the cap that the outage reserve leaves when every bus is full, for the allocation's model.
    /// Admission holds that reserve near two thirds.
    pub fn estimate_unreserved_share(&self) -> f64 {
        (1.0 - self.estimate_outage_share()).clamp(1.0 / 3.0, HEADROOM)
    }

    /// Returns the share of the cap that the outages of full buses need. Each transmission has about two receivers.
    pub fn estimate_outage_share(&self) -> f64 {
        2.0 * f64::from(self.outage_count) * self.bus_goodput * self.piece_bytes / self.get_cap().max(1.0)
    }

    /// Returns the origin's cap in bytes per second.
    pub(crate) fn get_cap(&self) -> f64 {
        self.origin_share_rate * f64::from(self.cell_count) * self.piece_bytes
    }
}
