//! Messages between a phone and the coordinator replicas.
//!
//! A phone keeps one authenticated, ordered connection to every replica, so a takeover needs no handshake.
//! With `replicas_per_phone`, "every replica" means that many of its cell's [`crate::list_successors`].
//! "The planner" is the replica that announced the highest epoch for the phone's current cell.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

use crate::{
    Acceptance, AssignmentEntry, CatalogMessage, CatalogRequest, CellId, ContentId, Epoch, FillGrant, Grant,
    GrantSerial, Holding, Manifest, MediaType, PerSegment, PhoneId, PieceIndex, PieceSet, RequestReport, RequestSerial,
    Role, RoundTag, Signed, TYPICAL_SOURCE_PIECES, Terms, Timestamp,
};

/// A phone has at most this many open requests, within [`fits_phone_size_limit`]; further ones are refused.
pub const MAX_OPEN_REQUESTS_PER_PHONE: usize = 64;
/// A phone offers at most this many completed clips, within [`fits_phone_size_limit`].
pub const MAX_OFFERS_PER_PHONE: usize = 64;
/// A [`PhoneStatus`] also lists up to [`MAX_OFFERS_PER_PHONE`] clips that the phone has evicted and will soon delete.
pub const MAX_OFFERS_PER_STATUS: usize = 2 * MAX_OFFERS_PER_PHONE;
/// A phone keeps the newest this many pieces that it fetched for clips that it has not requested.
pub const RELAY_BUFFER_PIECES: usize = 256;
/// Limit on the UTF-8 length of a clip ID.
pub const MAX_CLIP_ID_BYTES: usize = 255;

/// Returns whether one phone may download, or keep, clips with these `source_piece_counts` at the same time.
/// The limit is the size of 8.5 typical clips, and a larger clip counts as a typical one.
pub fn fits_phone_size_limit(source_piece_counts: impl IntoIterator<Item = u32>) -> bool {
    let counts = source_piece_counts.into_iter().map(|count| u64::from(count).min(TYPICAL_SOURCE_PIECES));
    counts.sum::<u64>() <= TYPICAL_SOURCE_PIECES * 17 / 2
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum PhoneMessage {
    /// To any one replica, repeated at another until `Assignment` answers. Idempotent; also changes the quota.
    Enrol { ticket_cell: CellId, quota_bytes: u64, options: EnrolmentOptions },
    /// To any one replica, repeated at another until `PlacementRecorded` answers. A phone has one report in flight.
    /// Each holding replaces the record of its clip version. `sequence` increases, across restarts too, and the
    /// replicated state rejects a report that is older than the phone's last.
    /// With `is_full`, the holdings replace all of the phone's records.
    ReportPlacement { sequence: u64, is_full: bool, holdings: Vec<Holding> },
    /// To every replica on connecting and on each change; to the sender of `Probe` or `Announce`.
    Status(PhoneStatus),
    /// Answers a lease request while the phone shares. The lease runs from `requested_at`, the time in that request.
    /// `has_placement_budget` is false once placement may use no more of the phone's upload budget.
    RenewLease { requested_at: Timestamp, has_placement_budget: bool },
    /// To the planner; repeated to a new planner while undecided. `age` is the time since the fan's request.
    /// With `intact_pieces`, the phone has discarded an `Accepted` that assumed too small a deficit.
    /// With `allows_low_rendition`, the planner accepts the low rendition if the original does not fit.
    Request {
        serial: RequestSerial,
        clip_id: String,
        allows_low_rendition: bool,
        age: Duration,
        intact_pieces: Option<Box<IntactPieces>>,
    },
    /// To a new planner, after `Status`, for each accepted request. Also to the planner after a suspension of the phone.
    /// `time_left` is the time until the deadline on the phone's clock.
    Resume { acceptance: Box<Signed<Acceptance>>, progress: Progress, was_suspended: bool, time_left: Duration },
    /// To the planner, periodically for each accepted request until `Close`.
    Progress(Progress),
    /// To the planner: the request is complete, cancelled, or unknown to the phone.
    Close { serial: RequestSerial },
    /// To the issuer of an order that has `is_result_requested`.
    OrderResult { round: RoundTag, outcome: OrderOutcome },
    /// To the planner, when the fetch of a grant ends. The phone holds the first `fetched_count` of its pieces.
    /// A `Progress` for each affected request follows at once.
    FetchResult { grant: GrantSerial, fetched_count: u32 },
    /// To the planner: frames of these senders gave symbols that do not match the origin's hashes.
    ReportSenders { serial: RequestSerial, senders: Vec<PhoneId> },
    /// To the other replicas, repeatedly, while a request waits and the planner (if any) does not reply.
    PlannerUnresponsive { cell: CellId, epoch: Option<Epoch> },
    /// To a replica that used an epoch lower than `epoch`.
    Superseded { cell: CellId, epoch: Epoch },
    /// To any one replica, repeated at another until `RequestsRecorded` answers. It holds the oldest unrecorded
    /// reports, and `sequence` is the number of the last one. No two runs of the app use the same numbers.
    /// `min_sent_at` is the phone's lower bound on the replicas' time at this transmission, or 0.
    ReportRequests { sequence: u64, reports: Vec<RequestReport>, min_sent_at: Timestamp },
    /// Placement over the radio.
    Fill(crate::FillReport),
    /// To any one replica, repeated at another until `Catalog` answers.
    Catalog(CatalogRequest),
    /// To the planner: the fan may soon request this clip. It is neither a request nor demand.
    Prefetch { clip_id: String },
    /// To the planner when the phone stops sharing, and to the issuer of each later order. Unlike the `Status` that
    /// follows it, it does not wait behind the connection's other messages or retransmissions.
    EndLease,
    /// Like `Enrol`, from a phone that has ended its fill. A live match's answer then has [`Assignment::kept_lengths`].
    RefreshAssignment { ticket_cell: CellId, quota_bytes: u64, options: EnrolmentOptions },
    /// To a new planner, after the `Resume` messages: the sharer can send these pieces, which it has fetched under grants.
    FetchedPieces { content: ContentId, pieces: PieceSet },
    /// Answers `ProbeOrigins`: for each origin, whether the phone has connected.
    ReachedOrigins(Vec<bool>),
    /// Answers `Ping`.
    Pong { cell: CellId },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum CoordinatorMessage {
    /// The phone's whole assignment. The phone evicts what is not in it.
    Assignment(Box<Assignment>),
    /// Sent on connecting and on each change. A phone whose assignment is older sends `Enrol` again.
    AllocationChanged {
        revision: u64,
    },
    /// A majority has recorded the report.
    PlacementRecorded {
        sequence: u64,
    },
    /// The report is older than the phone's last recorded one, or the phone is not enrolled. If that report is still
    /// in flight, the phone enrols again and sends a full report with a sequence above `report_sequence`.
    PlacementRejected {
        sequence: u64,
    },
    /// Asks for `Status`.
    Probe,
    /// The sender plans `cell`. Sent to all of the cell's phones at a takeover, and to each phone that arrives.
    /// Unless the epoch is superseded, the phone answers with `Status`, `RenewLease`, `Resume` and `Request` messages.
    Announce {
        cell: CellId,
        epoch: Epoch,
        sent_at: Timestamp,
    },
    Accepted(Box<Accepted>),
    Refused {
        serial: RequestSerial,
        reason: RefusalReason,
        retry_after: Duration,
    },
    /// Answers each `Progress`. With `is_piece_set_requested`, the next `Progress` includes `pieces`.
    ProgressAck {
        epoch: Epoch,
        serial: RequestSerial,
        is_piece_set_requested: bool,
    },
    Order(Order),
    /// Tells the phone to fetch `pieces` from an origin. They join its download of that clip version if it has one,
    /// and otherwise (only while it consents) its relay buffer. Later orders can name them.
    Fetch {
        grant: Box<Signed<Grant>>,
        pieces: Vec<PieceIndex>,
    },
    /// Another receiver has reported these senders. The phone checks their symbols against the origin's hashes
    /// now, while the bus has time to replace the wrong ones.
    SuspectSenders {
        senders: Vec<PhoneId>,
    },
    /// Answers a `Resume` that would make other requests late. The acceptance replaces one with an earlier deadline.
    Rescheduled(Box<Signed<Acceptance>>),
    /// A majority has recorded the request reports up to `sequence`.
    RequestsRecorded {
        sequence: u64,
    },
    /// Placement over the radio.
    Fill(crate::FillCommand),
    Catalog(Box<CatalogMessage>),
    /// Sent on connecting and on each change, once the cluster has committed a configuration.
    ConfigChanged(Box<ConfigUpdate>),
    /// Asks for `RenewLease`, while the cell needs senders. With `is_retry`, earlier messages have had no answer.
    RequestLease {
        sent_at: Timestamp,
        is_retry: bool,
    },
    /// Sent on connecting.
    DatagramKey(DatagramKey),
    /// Answers `Prefetch` for each rendition, unless the clip is unknown, the match is closed or the phone has exceeded its rate.
    Prefetch(Box<crate::PrefetchGrant>),
    /// `replica` may have lost the phone's connection. The phone sends it `Status`, which ends a lost connection.
    CheckConnection {
        replica: crate::ReplicaIndex,
    },
    /// Applies until the next `Announce` or epoch.
    SetProgressPace(ProgressPace),
    /// Answers a `Resume` whose acceptance has a retired key, if the cluster has no record of the request. It then fails.
    RenewalRejected(Box<Signed<Acceptance>>),
    /// An order that the phone checks and executes after `delay`, which is at most [`crate::timing::MAX_ORDER_DELAY`].
    DelayedOrder {
        order: Order,
        delay: Duration,
    },
    /// The phone opens a connection to every origin's `fetch_address`, and answers after at most `timeout`.
    ProbeOrigins {
        timeout: Duration,
    },
    /// The phone answers with `Pong`. Unlike the answer to `Probe`, that causes no work for its cell.
    Ping,
    /// Answers a `ReportRequests` whose time in the network can decide the match of a request. The phone repeats it
    /// with a `min_sent_at` that it derives from `sent_at`.
    RepeatReports {
        sent_at: Timestamp,
    },
    /// Sent on connecting and on each change, while requests defer the next allocation.
    ContentsRetired(Box<RetirementNotice>),
}

impl PhoneMessage {
    /// Returns whether the message may travel as a datagram, which can be lost or overtake other messages.
    pub fn tolerates_loss(&self) -> bool {
        matches!(self, Self::RenewLease { .. } | Self::EndLease | Self::OrderResult { .. })
    }
}

impl CoordinatorMessage {
    pub fn get_order(&self) -> Option<&Order> {
        match self {
            Self::Order(order) | Self::DelayedOrder { order, .. } => Some(order),
            _ => None,
        }
    }

    pub fn get_retired_contents(&self) -> Option<&[Range<ContentId>]> {
        match self {
            Self::Assignment(assignment) => Some(&assignment.retired_contents),
            Self::ContentsRetired(notice) => Some(&notice.retired_contents),
            _ => None,
        }
    }

    /// See [`PhoneMessage::tolerates_loss`].
    pub fn tolerates_loss(&self) -> bool {
        self.get_order().is_some() || matches!(self, Self::RequestLease { is_retry: false, .. })
    }

    /// Returns whether the answer tolerates loss. It travels as a datagram only if this message did.
    pub fn selects_transport(&self) -> bool {
        self.get_order().is_some() || matches!(self, Self::RequestLease { .. } | Self::Announce { .. })
    }
}

/// When a phone reports at [`crate::timing::MAX_PROGRESS_INTERVAL`]. It never does shortly before its final fetch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProgressPace {
    /// Never.
    #[default]
    Normal,
    /// While no player needs an incomplete segment soon.
    Relaxed,
    /// Always, because the planner is overloaded.
    Minimal,
}

/// Protects the datagrams that accompany one connection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatagramKey {
    pub channel_id: u64,
    pub secret: [u8; 16],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigUpdate {
    /// The text of `cluster.toml`.
    pub config: String,
    /// During a rotation, the phone's token under the new key.
    pub renewed_token: Option<String>,
}

/// The cached pieces of one clip version that the phone has just read and verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IntactPieces {
    pub content: ContentId,
    pub pieces: PieceSet,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    pub role: Role,
    pub revision: u64,
    /// The `sequence` of the phone's last recorded report, or 0.
    pub report_sequence: u64,
    /// In download order.
    pub entries: Vec<AssignmentEntry>,
    /// In the answer to `RefreshAssignment`, the piece counts of the versions before `first_live_content`, instead of
    /// their entries. They are a tenth of the size, and tell the phone what to evict but not how to download.
    pub kept_lengths: Vec<(ContentId, u32)>,
    /// The clip versions that were replaced or taken down and have left the allocation. The phone deletes its copies.
    pub retired_contents: Vec<Range<ContentId>>,
    /// Present during a live match.
    pub fill_grant: Option<Signed<FillGrant>>,
    /// Present during a live match. This and all later versions were published after its start.
    pub first_live_content: Option<ContentId>,
    /// The [`EnrolmentOptions::serial`] of the request that this answers.
    pub enrolment_serial: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetirementNotice {
    /// See [`Assignment::retired_contents`].
    pub retired_contents: Vec<Range<ContentId>>,
    /// The allocation's revision. An assignment with a later one supersedes the notice.
    pub revision: u64,
    /// The phone deletes its completed copies at once, and starts to evict its pieces at a random time within this one.
    pub max_delay: Duration,
}

/// What keeps an enrolment from costing the phone its cache.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EnrolmentOptions {
    /// Increases with each request, so that the phone can ignore the answer to an earlier one.
    pub serial: u64,
    /// The role of the pieces that the phone stores. The phone keeps it, also if a restore has lost its enrolment.
    pub cached_role: Option<Role>,
    /// The phone cannot recognize an outdated assignment, so the replica answers only after a commit.
    pub needs_commit: bool,
}

impl Assignment {
    /// Replaces the entries before `first_live_content` by `kept_lengths`.
    pub fn omit_old_entries(&mut self) {
        let is_old = |entry: &mut AssignmentEntry| Some(entry.layout.content) < self.first_live_content;
        let old_entries = self.entries.extract_if(.., is_old);
        self.kept_lengths.extend(old_entries.map(|entry| (entry.layout.content, entry.piece_count)));
        self.entries.shrink_to_fit();
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PhoneStatus {
    /// The radio's cell, or the ticket's cell for a phone without a radio.
    pub cell: CellId,
    pub has_radio: bool,
    pub is_sharing: bool,
    /// The measured rate at which the phone decodes and verifies a clip, in MB/s.
    pub decode_mb_s: u32,
    pub offers: Vec<ClipOffer>,
}

/// A completed clip of which the phone can send every piece with an index below `piece_count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClipOffer {
    pub content: ContentId,
    pub piece_count: u32,
    /// The phone deletes the clip one deadline after its last order, so admission must not count on its survival.
    pub is_evicted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accepted {
    pub acceptance: Signed<Acceptance>,
    pub manifest: Arc<Signed<Manifest>>,
    pub media_type: MediaType,
    /// After completion, the phone encodes this many pieces (at least the source pieces) and sends a [`ClipOffer`].
    pub offer_piece_count: u32,
    /// The admission has reserved capacity for this many pieces. A phone that lacks more repeats its `Request`.
    pub admitted_deficit: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum RefusalReason {
    #[error("the clip is not in the catalog")]
    UnknownClip,
    #[error("the cell cannot deliver the clip before the deadline")]
    Overloaded,
    #[error("the phone's open requests are at their limit in count or in bytes")]
    TooManyRequests,
    #[error("no coordinator majority or no origin with the clip is reachable, or an operator has paused admission")]
    Unavailable,
    #[error("the match is closed")]
    Closed,
    #[error("the phone has exceeded its limit on requests per second")]
    RateLimited,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub serial: RequestSerial,
    pub segments: PerSegment<SegmentProgress>,
    /// Frames with a term of this clip version, decodable or not, since the acceptance or the last `Resume`.
    pub frame_count: u32,
    /// Among those frames, the round that most recently appeared for the first time, and its frame count.
    pub latest_round: Option<(RoundTag, u32)>,
    /// The pieces of which the phone has more than half of the symbols. Always present in `Resume`.
    /// While no origin is usable, it holds the pieces of the least complete stripe instead.
    pub pieces: Option<PieceSet>,
    /// A lower bound on how long the phone has stalled, less the request's postponements, in milliseconds.
    pub stalled_ms: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentProgress {
    /// Symbols that the least complete stripe lacks, including the surplus for a repair. 0 while the phone decodes.
    pub deficit: u32,
    /// Pieces that have arrived for grants whose `FetchResult` has not been sent. `deficit` reflects them.
    pub open_fetch_piece_count: u32,
}

impl Progress {
    pub fn sum_deficits(&self) -> u32 {
        self.segments.iter().fold(0, |sum, segment| sum.saturating_add(segment.deficit))
    }
}

/// Useful symbol bytes of one request, by source. Padding is not useful, so they add up to the clip's size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceBytes {
    pub cache: u64,
    pub origin: u64,
    /// From frames that combine two or more clips.
    pub xor: u64,
    /// From all other frames.
    pub plain: u64,
}

impl SourceBytes {
    /// Returns counts in the same proportions whose sum is `total_bytes`, unless all are 0.
    pub fn scale_to_total(self, total_bytes: u64) -> Self {
        let counts = [self.cache, self.origin, self.xor, self.plain].map(u128::from);
        let (mut remaining_count, mut remaining_bytes) = (counts.iter().sum::<u128>(), total_bytes);
        let [cache, origin, xor, plain] = counts.map(|count| {
            let byte_count = (count * u128::from(remaining_bytes) / remaining_count.max(1)) as u64;
            remaining_count -= count;
            remaining_bytes -= byte_count;
            byte_count
        });
        Self { cache, origin, xor, plain }
    }
}

/// An offer to transmit. The phone checks it against its own consent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub cell: CellId,
    pub epoch: Epoch,
    pub round: RoundTag,
    /// The planner samples a few orders of each round to measure the bus and to detect crashed senders.
    pub is_result_requested: bool,
    /// The order serves no request, so the phone spends only the first half of its upload budget on it.
    pub is_placement: bool,
    /// The planner's time. The order expires [`crate::timing::LEASE_DURATION`] later.
    pub sent_at: Timestamp,
    /// If present, the order is also a `RequestLease` of this time.
    pub lease_requested_at: Option<Timestamp>,
    pub transmissions: Vec<Transmission>,
}

/// The XOR of whole pieces, sent as one frame per stripe.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transmission {
    pub terms: Terms,
    /// A link-layer destination, used only by the `unicast` scheme.
    pub addressee: Option<PhoneId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OrderOutcome {
    /// The order's last frame has just left the radio, within [`crate::timing::MAX_RADIO_DELAY`] of the order's arrival.
    Sent,
    /// The radio dropped a frame for lack of airtime.
    Dropped,
    /// The phone does not consent, or holds none of the transmissions.
    Declined,
    /// Like `Sent`, but after a longer time.
    Delayed,
}
