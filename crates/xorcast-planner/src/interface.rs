//! The planner's inputs and outputs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use xorcast_admission::{ArrivalHistory, ChannelBooking, OriginLedger, Scenario};
use xorcast_proto::{
    ContentId, CoordinatorMessage, Grant, Hash, Layout, Manifest, PerSegment, PhoneId, PieceIndex, PieceSet, PlayTerms,
    RefusalReason, Rendition, RequestId, Role, Segment, Timestamp,
};

/// Read access to the committed placement. The planner orders only pieces that it finds here.
pub trait PlacementView {
    /// Returns the layout of `content`, or `None` if it is not placed.
    fn get_layout(&self, content: ContentId) -> Option<Layout>;

    /// Returns the share of all requests that the forecast gives `content`.
    fn get_forecast_share(&self, content: ContentId) -> f64;

    /// Returns the committed record of `phone` for `content`, if any.
    fn get_record(&self, phone: PhoneId, content: ContentId) -> Option<PlacementRecord<'_>>;

    /// Returns all current records of `phone`. Without them, the planner calls [`Self::get_record`] for each.
    fn share_records(&self, _phone: PhoneId) -> Option<SharedRecords> {
        None
    }

    /// Returns the index of `content` in [`SharedRecords`]. It stays the same for as long as the version has a layout.
    fn find_record_index(&self, _content: ContentId) -> Option<u32> {
        None
    }

    /// Returns whether `left` and `right` are renditions or versions of one clip.
    fn is_same_clip(&self, left: ContentId, right: ContentId) -> bool {
        left == right
    }

    fn get_origin_ledger(&self) -> &OriginLedger;

    fn get_arrival_history(&self) -> &ArrivalHistory;

    /// Returns whether the committed claims and the measured rate of its channel leave room for `request`.
    fn fits_channel(&self, request: RequestId, booking: &ChannelBooking) -> bool {
        xorcast_admission::ChannelLedger::default().fits_booking(request, booking, |_| None)
    }

    /// Returns the share of the origin or the channels that a burst would need if it took only low renditions.
    fn get_low_rendition_load(&self) -> f64 {
        0.0
    }

    /// Returns whether a running origin holds `content` intact.
    fn has_origin(&self, _content: ContentId) -> bool {
        true
    }
}

/// A prefix of the list of `role`, less the `retracted` pieces.
#[derive(Clone, Copy, Debug)]
pub struct PlacementRecord<'a> {
    pub role: Role,
    pub prefix_length: u32,
    /// The phone has withdrawn the rest of the prefix. It keeps that only for the requests that were admitted before.
    pub kept_length: u32,
    /// In ascending order.
    pub retracted: &'a [PieceIndex],
}

impl PlacementRecord<'_> {
    /// Returns a record without retracted pieces, unless it is empty. A phone can report any length, so the layout limits it.
    pub fn new(
        role: Role,
        prefix_length: u32,
        get_layout: impl Fn() -> Option<Layout>,
        get_kept_length: impl Fn() -> Option<u32>,
    ) -> Option<Self> {
        let prefix_length = prefix_length.min((prefix_length > 0).then(get_layout)??.placed_piece_count);
        let kept_length = get_kept_length().map_or(prefix_length, |length| length.min(prefix_length));
        (prefix_length > 0).then_some(Self { role, prefix_length, kept_length, retracted: &[] })
    }
}

/// One phone's records at one time. A change of a record replaces `prefix_lengths` or `kept_lengths` with a new allocation.
#[derive(Clone, Debug)]
pub struct SharedRecords {
    pub role: Role,
    /// A little-endian `u16` for each [`PlacementView::find_record_index`]; absent ones are 0.
    pub prefix_lengths: Bytes,
    /// By the same index, for the records with a withdrawal.
    pub kept_lengths: Arc<BTreeMap<u32, u32>>,
    pub has_retractions: bool,
    /// This and all later versions did not exist yet.
    pub next_content: ContentId,
    /// It changes whenever a layout does.
    pub allocation_revision: u64,
}

/// A request, pinned to a clip version.
#[derive(Clone, Debug, PartialEq)]
pub struct RequestSpec {
    pub id: RequestId,
    pub content: ContentId,
    pub encoding_hash: Hash,
    pub rendition: Rendition,
    pub segments: PerSegment<Segment>,
    /// Whether the segments have playback times. Otherwise only a small file is due before its deadline.
    pub has_playback: bool,
    /// The source pieces of the low rendition that the phone takes if this request is refused.
    pub low_piece_count: Option<u32>,
    /// When the fan must have the clip: the time of the fan's request plus the venue's deadline.
    /// The planner subtracts its own time reserves.
    pub deadline: Timestamp,
    /// Present for a play, whose first segment has the `deadline`.
    pub play: Option<PlayTerms>,
    /// If present, each segment lacks at most this many pieces, because the phone continues a download.
    pub deficits: Option<PerSegment<u32>>,
    /// If present, the phone holds only these of the pieces in its record.
    pub intact_pieces: Option<PieceSet>,
    /// For a resumed request, the value of [`Activation::has_peering`].
    pub has_peering: bool,
    /// The phone has just been refused the same clip, so the arrivals already count its fan.
    pub is_retry: bool,
    /// For a resumed request, whether a planner has committed that other requests can have its capacity.
    pub is_released: bool,
}

impl RequestSpec {
    pub fn new(
        id: RequestId,
        content: ContentId,
        encoding_hash: Hash,
        manifest: &Manifest,
        deadline: Timestamp,
    ) -> Self {
        Self {
            id,
            content,
            encoding_hash,
            rendition: Rendition::Original,
            segments: manifest.list_segments(),
            has_playback: manifest.playback.is_some(),
            low_piece_count: None,
            deadline,
            play: None,
            deficits: None,
            intact_pieces: None,
            has_peering: false,
            is_retry: false,
            is_released: false,
        }
    }

    /// Returns the time from `deadline` to that of the last segment.
    pub fn get_span(&self) -> Duration {
        self.play.map_or(Duration::ZERO, |play| play.span)
    }

    pub fn count_source_pieces(&self) -> u32 {
        self.segments.iter().map(|segment| segment.source_piece_count).sum()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub reason: RefusalReason,
    /// Jittered.
    pub retry_after: Duration,
}

/// What the planner contributes to [`xorcast_proto::Accepted`] and its acceptance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Activation {
    pub offer_piece_count: u32,
    pub admitted_deficit: u32,
    pub has_peering: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum PlannerOutput {
    /// An `Order`, a `ProgressAck` or a `RequestLease`.
    Send { phone: PhoneId, message: CoordinatorMessage },
    /// The caller signs `grant` and sends `Fetch` to `grant.phone`.
    Grant { grant: Grant, pieces: Vec<PieceIndex> },
}

/// Gauges, and counters since the planner's start.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PlannerStatistics {
    pub phone_count: usize,
    pub sharer_count: usize,
    pub quarantined_count: usize,
    pub open_request_count: usize,
    /// Peering is on, or a request that was accepted with it remains.
    pub may_order_frames: bool,
    /// Measured bus rate.
    pub bus_mbit_s: f64,
    /// Measured share of ordered frames that reach their receivers.
    pub delivery_ratio: f64,
    /// Element `i` counts the ordered transmissions with `i + 1` terms.
    pub transmission_counts: [u64; xorcast_proto::MAX_TERMS],
    pub rescue_piece_count: u64,
    pub spare_piece_count: u64,
    /// For each of [`Scenario::ALL`], the highest percentage of the origin's cap that the venue has needed.
    pub peak_origin_percents: [u32; Scenario::ALL.len()],
}
