//! Which share of the transmissions one receiver hears, and which sender it does not hear.

use std::time::Duration;

use xorcast_proto::timing::PROGRESS_INTERVAL;
use xorcast_proto::{PieceIndex, Timestamp, VenueParameters};

use crate::phones::PhoneSlot;

/// Weight of the cell's delivery ratio in a receiver's, in transmissions.
const PRIOR_WEIGHT: f64 = 48.0;
/// Lower limit on an estimated delivery ratio.
pub const MIN_MEASURED_RATIO: f64 = 0.02;
/// Weight that reception samples keep over one [`PROGRESS_INTERVAL`].
const SAMPLE_DECAY: f64 = 0.85;
/// More consecutive transmissions than a burst of losses usually has.
const MIN_UNHEARD_COUNT: u32 = 48;

/// Settled transmissions since the last report that showed that the phone may hear [`Clip::excluded_holder`].
#[derive(Clone, Copy, Debug, Default)]
struct HolderSamples {
    holder_count: u32,
    other_count: u32,
    heard_count: f64,
}

impl HolderSamples {
    /// Adds one report's samples. Keeps the sums only while the other senders account for every heard frame, and the
    /// phone hears less than half of `configured_ratio` of the transmissions.
    fn add_report(&mut self, report: Self, configured_ratio: f64) {
        self.holder_count += report.holder_count;
        self.other_count += report.other_count;
        self.heard_count += report.heard_count;
        let expected_count = configured_ratio * f64::from(self.holder_count + self.other_count);
        if self.holder_count == 0 || self.heard_count > f64::from(self.other_count).min(expected_count / 2.0) {
            *self = Self::default();
        }
    }
}

/// Decayed counts of transmissions.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReceptionSamples {
    pub ordered: f64,
    pub heard: f64,
}

impl ReceptionSamples {
    pub fn estimate_ratio(self, prior_ratio: f64) -> f64 {
        ((self.heard + PRIOR_WEIGHT * prior_ratio) / (self.ordered + PRIOR_WEIGHT)).clamp(MIN_MEASURED_RATIO, 1.0)
    }
}

/// One receiver's useful transmissions that have settled since its last piece set.
#[derive(Debug, Default)]
pub struct Receptions {
    pub transmissions: Vec<(PieceIndex, PhoneSlot)>,
    pub heard_at: Timestamp,
}

/// The transmissions that one report has settled, and the frames that its phone has heard.
#[derive(Clone, Copy, Debug, Default)]
pub struct Settlement {
    pub ordered_count: u32,
    /// The part of `ordered_count` that the clip's excluded holder has sent.
    pub holder_count: u32,
    /// The transmissions that remain in flight.
    pub in_flight_count: u32,
    /// All frames since the start of the request.
    pub frame_count: u32,
    /// The part of `frame_count` that belongs to settled rounds.
    pub settled_frame_count: u32,
}

#[derive(Debug, Default)]
pub struct LossEstimate {
    pub samples: ReceptionSamples,
    pub receptions: Receptions,
    /// The sender of the latest transmissions, and their number since the phone last heard a frame.
    sender_run: (PhoneSlot, u32),
    holder_samples: HolderSamples,
    reported_frame_count: u32,
    settled_frame_count: u32,
    has_settled_round: bool,
}

impl LossEstimate {
    pub fn record_sender(&mut self, sender: PhoneSlot) {
        self.sender_run = (sender, if self.sender_run.0 == sender { self.sender_run.1 + 1 } else { 1 });
    }

    /// Returns the only sender of the latest [`MIN_UNHEARD_COUNT`] settled transmissions, if the phone has heard none.
    /// A holder that returns from an exclusion alternates with relays, so its transmissions need not be consecutive.
    pub fn find_unheard_sender(&self, excluded_holder: Option<PhoneSlot>, in_flight_count: u32) -> Option<PhoneSlot> {
        let (sender, count) = self.sender_run;
        let holder = excluded_holder.filter(|_| self.holder_samples.holder_count >= MIN_UNHEARD_COUNT);
        (count >= MIN_UNHEARD_COUNT + in_flight_count).then_some(sender).or(holder)
    }

    /// Forgets the measured loss, and ignores the frames up to the next report, which a stall has made the phone miss.
    pub fn discard_samples(&mut self) {
        (self.samples, self.has_settled_round) = (ReceptionSamples::default(), false);
        (self.sender_run.1, self.holder_samples) = (0, HolderSamples::default());
        self.receptions = Receptions::default();
    }

    /// Adds the samples of a report that has arrived `elapsed` after the previous one.
    pub fn add_settlement(&mut self, elapsed: Duration, parameters: &VenueParameters, settlement: Settlement) {
        let Settlement { ordered_count, holder_count, in_flight_count, frame_count, settled_frame_count } = settlement;
        let stripe_count = f64::from(parameters.geometry.stripe_count);
        let decay = SAMPLE_DECAY.powf(elapsed.div_duration_f64(PROGRESS_INTERVAL).min(1.0));
        if std::mem::replace(&mut self.reported_frame_count, frame_count) != frame_count {
            self.sender_run.1 = self.sender_run.1.min(in_flight_count);
        }
        let heard_count = f64::from(settled_frame_count.saturating_sub(self.settled_frame_count)) / stripe_count;
        self.settled_frame_count = settled_frame_count;
        // The first settled frames include rounds that were ordered before the request, which would hide losses.
        if self.has_settled_round {
            self.samples.ordered = self.samples.ordered * decay + f64::from(ordered_count);
            self.samples.heard = (self.samples.heard * decay + heard_count).min(self.samples.ordered + PRIOR_WEIGHT);
            let report = HolderSamples { holder_count, other_count: ordered_count - holder_count, heard_count };
            self.holder_samples.add_report(report, 1.0 - parameters.bus_loss);
        }
        self.has_settled_round |= ordered_count > 0;
    }
}
