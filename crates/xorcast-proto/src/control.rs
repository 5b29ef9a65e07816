//! Messages between a phone and the coordinator replicas.
//!
//! A phone keeps one authenticated, ordered connection to every replica, so a takeover needs no handshake.
//! With `replicas_per_phone`, "every replica" means that many of its cell's [`crate::list_successors`].
//! "The planner" is the replica that announced the highest epoch for the phone's current cell.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

use crate::report::RefusalReason;
use crate::{
    Acceptance, AssignmentEntry, CatalogMessage, CatalogRequest, CellId, ContentId, Epoch, FillGrant, Grant,
    GrantSerial, Holding, Manifest, MediaType, PerSegment, PhoneId, PieceIndex, PieceSet, RequestReport, RequestSerial,
    Role, RoundTag, Signed, TYPICAL_SOURCE_PIECES, Terms, Timestamp,
};

/// A phone has at most this many open requests, within [`fits_phone_size_limit`]; further ones are refused.
pub const MAX_OPEN_REQUESTS_PER_PHONE: usize = 64;
/// A phone offers at most this many completed clips, within [`fits_phone_size_limit`].
pub const MAX_OFFERS_PER_PHONE: usize = 64;
/// A [`PhoneStatus`] also lists the clips that the phone has withdrawn and will soon delete.
pub const MAX_OFFERS_PER_STATUS: usize = 2 * MAX_OFFERS_PER_PHONE;
/// A phone keeps the newest this many pieces that it fetched for clips that it has not requested.
pub const RELAY_BUFFER_PIECES: usize = 256;

/// Returns whether one phone may download, or keep, clips with these `source_piece_counts` at the same time.
/// The limit is the size of 8.5 typical clips, and a larger clip counts as a typical one.
pub fn fits_phone_size_limit(source_piece_counts: impl IntoIterator<Item = u32>) -> bool {
    let counts = source_piece_counts.into_iter().map(|count| u64::from(count).min(TYPICAL_SOURCE_PIECES));
    counts.sum::<u64>() <= TYPICAL_SOURCE_PIECES * 17 / 2
}

#[derive(Clone, Debug, PartialEq, Encode, Decode, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum PhoneMessage {
    /// To any one replica, repeated at another until `Assignment` answers. Idempotent; also changes the quota.
    #[n(0)]
    Enrol {
        #[n(0)]
        ticket_cell: CellId,
        #[n(1)]
        quota_bytes: u64,
        #[n(2)]
        options: EnrolmentOptions,
    },
    /// To any one replica, repeated at another until `PlacementRecorded` answers. A phone has one report in flight.
    /// Each holding replaces the record of its clip version. `sequence` increases, across restarts too, and the
    /// replicated state rejects a report that is older than the phone's last.
    /// With `is_full`, the holdings replace all of the phone's records.
    #[n(1)]
    ReportPlacement {
        #[n(0)]
        sequence: u64,
        #[n(1)]
        is_full: bool,
        #[n(2)]
        holdings: Vec<Holding>,
    },
    /// To any one replica: the phone will shorten its prefixes to `lengths`. It replaces the previous withdrawal.
    /// Repeated until `WithdrawalRecorded` answers, and then with the `age` of that answer until `EvictionPermitted`.
    #[n(30)]
    WithdrawPieces {
        #[n(0)]
        serial: u64,
        #[n(1)]
        lengths: Vec<(ContentId, u32)>,
        #[n(2)]
        age: Option<Duration>,
    },
    /// To every replica on connecting and on each change; to the sender of `Probe` or `Announce`.
    #[n(2)]
    Status(#[n(0)] PhoneStatus),
    /// Answers a lease request while the phone shares. The lease runs from `requested_at`, the time in that request.
    /// `has_placement_budget` is false once placement may use no more of the phone's upload budget.
    #[n(3)]
    RenewLease {
        #[n(0)]
        requested_at: Timestamp,
        #[n(1)]
        has_placement_budget: bool,
    },
    /// To the planner; repeated to a new planner while undecided. `age` is the time since the fan's request.
    /// With `intact_pieces`, the phone has discarded an `Accepted` that assumed too small a deficit.
    /// With `allows_low_rendition`, the planner accepts the low rendition if the original does not fit.
    #[n(4)]
    Request {
        #[n(0)]
        serial: RequestSerial,
        #[n(1)]
        clip_id: String,
        #[n(2)]
        allows_low_rendition: bool,
        #[n(3)]
        age: Duration,
        #[n(4)]
        intact_pieces: Option<Box<IntactPieces>>,
        #[n(5)]
        play: Option<Box<crate::PlayRequest>>,
    },
    /// To a new planner, after `Status`, for each accepted request. Also to the planner after a suspension of the phone.
    /// `time_left` is the time until the last segment's deadline on the phone's clock.
    #[n(5)]
    Resume {
        #[n(0)]
        acceptance: Box<Signed<Acceptance>>,
        #[n(1)]
        progress: Progress,
        #[n(2)]
        was_suspended: bool,
        #[n(3)]
        time_left: Duration,
    },
    /// To the planner, periodically for each accepted request until `Close`.
    #[n(6)]
    Progress(#[n(0)] Progress),
    /// To the planner: the request is complete, cancelled, or unknown to the phone.
    #[n(7)]
    Close {
        #[n(0)]
        serial: RequestSerial,
    },
    /// To the issuer of an order that has `is_result_requested`.
    #[n(8)]
    OrderResult {
        #[n(0)]
        round: RoundTag,
        #[n(1)]
        outcome: OrderOutcome,
    },
    /// To the planner, when the fetch of a grant ends. The phone holds the first `fetched_count` of its pieces.
    /// A `Progress` for each affected request follows at once, or has the result in [`Progress::fetch_result`].
    #[n(9)]
    FetchResult {
        #[n(0)]
        grant: GrantSerial,
        #[n(1)]
        fetched_count: u32,
    },
    /// To the planner: frames of these senders gave symbols that do not match the origin's hashes.
    #[n(10)]
    ReportSenders {
        #[n(0)]
        serial: RequestSerial,
        #[n(1)]
        senders: Vec<PhoneId>,
    },
    /// To the other replicas, repeatedly, while a request waits and the planner (if any) does not reply.
    #[n(11)]
    PlannerUnresponsive {
        #[n(0)]
        cell: CellId,
        #[n(1)]
        epoch: Option<Epoch>,
    },
    /// To a replica that used an epoch lower than `epoch`.
    #[n(12)]
    Superseded {
        #[n(0)]
        cell: CellId,
        #[n(1)]
        epoch: Epoch,
    },
    /// To any one replica, repeated at another until `RequestsRecorded` answers. It holds the oldest unrecorded
    /// reports, and `sequence` is the number of the last one. No two runs of the app use the same numbers.
    /// `min_sent_at` is the phone's lower bound on the replicas' time at this transmission, or 0.
    #[n(13)]
    ReportRequests {
        #[n(0)]
        sequence: u64,
        #[cbor(n(1), with = "crate::cbor::known_elements")]
        reports: Vec<RequestReport>,
        #[n(2)]
        min_sent_at: Timestamp,
    },
    /// Placement over the radio.
    #[n(14)]
    Fill(#[n(0)] crate::FillReport),
    /// To any one replica, repeated at another until `Catalog` answers.
    #[n(15)]
    Catalog(#[n(0)] CatalogRequest),
    /// To the planner: the fan may soon request this clip. It is neither a request nor demand.
    #[n(16)]
    Prefetch {
        #[n(0)]
        clip_id: String,
    },
    /// To the planner when the phone stops sharing, and to the issuer of each later order. Unlike the `Status` that
    /// follows it, it does not wait behind the connection's other messages or retransmissions.
    #[n(17)]
    EndLease,
    /// Like `Enrol`, from a phone that has ended its fill. A live match's answer then has [`Assignment::kept_lengths`].
    #[n(18)]
    RefreshAssignment {
        #[n(0)]
        ticket_cell: CellId,
        #[n(1)]
        quota_bytes: u64,
        #[n(2)]
        options: EnrolmentOptions,
    },
    /// To a new planner, after the `Resume` messages: the sharer can send these pieces, which it has fetched under grants.
    #[n(19)]
    FetchedPieces {
        #[n(0)]
        content: ContentId,
        #[n(1)]
        pieces: PieceSet,
    },
    /// To every replica after a suspension of the phone, to test the connection.
    #[n(40)]
    Echo {
        #[n(0)]
        id: u64,
    },
    /// To every replica: the app is about to be suspended, so its requests keep their capacity if the connection closes.
    #[n(41)]
    SetSuspended {
        #[n(0)]
        is_suspended: bool,
    },
    /// To any one replica, for pieces from the radio. Without `is_urgent`, `Proof` waits for the replica's next message.
    #[n(50)]
    RequestProof {
        #[n(0)]
        range: crate::PieceListRange,
        #[n(1)]
        is_urgent: bool,
    },
    #[n(70)]
    Rehearsal(#[n(0)] crate::RehearsalReport),
}

#[derive(Clone, Debug, PartialEq, Encode, Decode, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum CoordinatorMessage {
    /// The phone's whole assignment. The phone evicts what is not in it when it needs the space.
    #[n(0)]
    Assignment(#[n(0)] Box<Assignment>),
    /// Sent on connecting and on each change. A phone whose assignment is older sends `Enrol` again.
    #[n(1)]
    AllocationChanged {
        #[n(0)]
        revision: u64,
    },
    /// A majority has recorded the report.
    #[n(2)]
    PlacementRecorded {
        #[n(0)]
        sequence: u64,
        /// Neither an origin's archive nor every replica had it in time. If it is lost, the allocation's revision changes,
        /// and the phone reports again.
        #[cbor(n(1), default)]
        is_unconfirmed: bool,
    },
    /// The report is older than the phone's last recorded one, or the phone is not enrolled. If that report is still
    /// in flight, the phone enrols again and sends a full report with a sequence above `report_sequence`.
    #[n(3)]
    PlacementRejected {
        #[n(0)]
        sequence: u64,
    },
    /// Asks for `Status`.
    #[n(4)]
    Probe,
    /// The sender plans `cell`. Sent to all of the cell's phones at a takeover, and to each phone that arrives.
    /// Unless the epoch is superseded, the phone answers with `Status`, `RenewLease`, `Resume` and `Request` messages.
    #[n(5)]
    Announce {
        #[n(0)]
        cell: CellId,
        #[n(1)]
        epoch: Epoch,
        #[n(2)]
        sent_at: Timestamp,
    },
    #[n(6)]
    Accepted(#[n(0)] Box<Accepted>),
    #[n(7)]
    Refused {
        #[n(0)]
        serial: RequestSerial,
        #[n(1)]
        reason: RefusalReason,
        #[n(2)]
        retry_after: Duration,
    },
    /// Answers a `Progress`. With `is_piece_set_requested`, the next `Progress` includes `pieces`.
    /// With an `ack_interval` above 0, the phone may omit reports, and ask for an acknowledgment only that often.
    /// That applies until the next `Announce` or epoch, and `is_piece_set_requested` until the next acknowledgment.
    #[n(8)]
    ProgressAck {
        #[n(0)]
        epoch: Epoch,
        #[n(1)]
        serial: RequestSerial,
        #[n(2)]
        is_piece_set_requested: bool,
        #[n(3)]
        ack_interval: Option<Duration>,
    },
    #[n(9)]
    Order(#[n(0)] Order),
    /// Tells the phone to fetch `pieces` from an origin. They join its download of that clip version if it has one,
    /// and otherwise (only while it consents) its relay buffer. Later orders can name them.
    #[n(10)]
    Fetch {
        #[n(0)]
        grant: Box<Signed<Grant>>,
        #[n(1)]
        pieces: Vec<PieceIndex>,
    },
    /// Another receiver has reported these senders. The phone checks their symbols against the origin's hashes
    /// now, while the bus has time to replace the wrong ones.
    #[n(11)]
    SuspectSenders {
        #[n(0)]
        senders: Vec<PhoneId>,
    },
    /// Answers a `Resume` that would make other requests late. The acceptance replaces one with an earlier deadline.
    #[n(12)]
    Rescheduled(#[n(0)] Box<Signed<Acceptance>>),
    /// A majority has recorded the request reports up to `sequence`.
    #[n(13)]
    RequestsRecorded {
        #[n(0)]
        sequence: u64,
    },
    /// Placement over the radio.
    #[n(14)]
    Fill(#[n(0)] crate::FillCommand),
    #[n(15)]
    Catalog(#[n(0)] Box<CatalogMessage>),
    /// Sent on connecting and on each change, once the cluster has committed a configuration.
    #[n(16)]
    ConfigChanged(#[n(0)] Box<ConfigUpdate>),
    /// Asks for `RenewLease`, while the cell needs senders. With `is_retry`, earlier messages have had no answer.
    #[n(17)]
    RequestLease {
        #[n(0)]
        sent_at: Timestamp,
        #[n(1)]
        is_retry: bool,
    },
    /// Sent on connecting.
    #[n(18)]
    DatagramKey(#[n(0)] DatagramKey),
    /// Answers `Prefetch` for each rendition, unless the clip is unknown, the match is closed or the phone has exceeded its rate.
    #[n(19)]
    Prefetch(#[n(0)] Box<crate::PrefetchGrant>),
    /// `replica` may have lost the phone's connection. The phone sends it `Status`, which ends a lost connection.
    #[n(20)]
    CheckConnection {
        #[n(0)]
        replica: crate::ReplicaIndex,
    },
    /// Applies until the next `Announce` or epoch.
    #[n(21)]
    SetProgressPace(#[n(0)] ProgressPace),
    /// Answers a `Resume` whose acceptance has a retired key, if the cluster has no record of the request. It then fails.
    #[n(22)]
    RenewalRejected(#[n(0)] Box<Signed<Acceptance>>),
    /// An order that the phone checks and executes after `delay`, which is at most [`crate::timing::MAX_ORDER_DELAY`].
    #[n(23)]
    DelayedOrder {
        #[n(0)]
        order: Order,
        #[n(1)]
        delay: Duration,
    },
    /// Answers a `ReportRequests` whose time in the network can decide the match of a request. The phone repeats it
    /// with a `min_sent_at` that it derives from `sent_at`.
    #[n(26)]
    RepeatReports {
        #[n(0)]
        sent_at: Timestamp,
    },
    /// Sent on connecting and on each change, while requests defer the next allocation.
    #[n(27)]
    ContentsRetired(#[n(0)] Box<RetirementNotice>),
    /// Precedes the refusal of a new request on a connection that stays open only for the phone's accepted requests.
    #[n(71)]
    TokenExpired,
    /// Answers `Echo` at once.
    #[n(40)]
    EchoReply {
        #[n(0)]
        id: u64,
    },
    /// A majority has recorded the withdrawal, so new admissions ignore its pieces.
    #[n(30)]
    WithdrawalRecorded {
        #[n(0)]
        serial: u64,
    },
    /// No accepted request counts on the pieces of the withdrawal.
    #[n(31)]
    EvictionPermitted {
        #[n(0)]
        serial: u64,
    },
    /// No accepted request counts on the phone's withdrawn offers of `contents`.
    #[n(32)]
    ReleaseCopies {
        #[n(0)]
        contents: Vec<ContentId>,
    },
    /// The replica closes an unused connection. The phone opens another one when it needs the replica, when it resumes
    /// from a suspension, or after about `reconnect_after`.
    #[n(50)]
    Disconnect {
        #[n(0)]
        reconnect_after: Duration,
    },
    /// Answers `RequestProof` with the [`crate::PieceListDigest::digest`] of those pieces, if the replica can get it.
    #[n(51)]
    Proof {
        #[n(0)]
        range: crate::PieceListRange,
        #[cbor(n(1), with = "minicbor::bytes")]
        digest: Option<crate::Hash>,
    },
    /// Replaces the planner's `AllocationChanged` during a match. It has what a `RefreshAssignment` with `quota_bytes`
    /// would get. A phone that would not send that, or that awaits another answer, treats it as `AllocationChanged`.
    #[n(52)]
    AssignmentChanged {
        #[n(0)]
        assignment: Box<Assignment>,
        #[n(1)]
        quota_bytes: u64,
        /// It also polls the new versions. A busy cell's does not, because a polled phone withdraws pieces to make room.
        #[n(2)]
        is_poll: bool,
    },
    #[n(70)]
    Rehearse(#[n(0)] Box<crate::RehearsalInvitation>),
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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, strum::FromRepr)]
pub enum ProgressPace {
    /// Never.
    #[default]
    Normal,
    /// While no player needs an incomplete segment soon.
    Relaxed,
    /// Always, because the planner is overloaded.
    Minimal,
}

crate::impl_value_enum!(ProgressPace, Normal);

/// Protects the datagrams that accompany one connection.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct DatagramKey {
    #[n(0)]
    pub channel_id: u64,
    #[cbor(n(1), with = "minicbor::bytes")]
    pub secret: [u8; 16],
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ConfigUpdate {
    /// The text of `cluster.toml`.
    #[n(0)]
    pub config: String,
    /// During a rotation, the phone's token under the new key.
    #[n(1)]
    pub renewed_token: Option<String>,
}

/// The cached pieces of one clip version that the phone has just read and verified.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct IntactPieces {
    #[n(0)]
    pub content: ContentId,
    #[n(1)]
    pub pieces: PieceSet,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Assignment {
    #[n(0)]
    pub role: Role,
    #[n(1)]
    pub revision: u64,
    /// The `sequence` of the phone's last recorded report, or 0.
    #[n(2)]
    pub report_sequence: u64,
    /// In download order.
    #[cbor(n(3), with = "crate::cbor::known_elements")]
    pub entries: Vec<AssignmentEntry>,
    /// In the answer to `RefreshAssignment`, the piece counts of the versions before `first_live_content`, instead of
    /// their entries. They are a tenth of the size, and tell the phone what it can evict or lacks, but not how to download.
    #[n(4)]
    pub kept_lengths: Vec<KeptLength>,
    /// The clip versions that were replaced or taken down and have left the allocation. The phone deletes its copies.
    #[n(5)]
    pub retired_contents: Vec<Range<ContentId>>,
    /// Present during a live match.
    #[n(6)]
    pub fill_grant: Option<Signed<FillGrant>>,
    /// Present during a live match. This and all later versions were published after its start.
    #[n(7)]
    pub first_live_content: Option<ContentId>,
    /// The [`EnrolmentOptions::serial`] of the request that this answers.
    #[n(8)]
    pub enrolment_serial: u64,
}

/// The counts of an [`AssignmentEntry`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct KeptLength {
    #[n(0)]
    pub content: ContentId,
    #[n(1)]
    pub piece_count: u32,
    #[n(2)]
    pub min_piece_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct RetirementNotice {
    /// See [`Assignment::retired_contents`].
    #[n(0)]
    pub retired_contents: Vec<Range<ContentId>>,
    /// The allocation's revision. An assignment with a later one supersedes the notice.
    #[n(1)]
    pub revision: u64,
    /// The phone deletes its completed copies at once, and starts to evict its pieces at a random time within this one.
    #[n(2)]
    pub max_delay: Duration,
}

/// What keeps an enrolment from costing the phone its cache.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct EnrolmentOptions {
    /// Increases with each request, so that the phone can ignore the answer to an earlier one.
    #[n(0)]
    pub serial: u64,
    /// The role of the pieces that the phone stores. The phone keeps it, also if a restore has lost its enrolment.
    #[n(1)]
    pub cached_role: Option<Role>,
    /// The phone cannot recognize an outdated assignment, so the replica answers only after a commit.
    #[n(2)]
    pub needs_commit: bool,
}

impl Assignment {
    /// Replaces the entries before `first_live_content` by `kept_lengths`.
    pub fn omit_old_entries(&mut self) {
        let is_old = |entry: &mut AssignmentEntry| Some(entry.layout.content) < self.first_live_content;
        let old_entries = self.entries.extract_if(.., is_old);
        self.kept_lengths.extend(old_entries.map(
            |AssignmentEntry { layout, piece_count, min_piece_count, .. }| KeptLength {
                content: layout.content,
                piece_count,
                min_piece_count,
            },
        ));
        self.entries.shrink_to_fit();
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct PhoneStatus {
    /// The radio's cell, or the ticket's cell for a phone without a radio.
    #[n(0)]
    pub cell: CellId,
    #[n(1)]
    pub has_radio: bool,
    #[n(2)]
    pub is_sharing: bool,
    /// The measured rate at which the phone decodes and verifies a clip, in MB/s.
    #[n(3)]
    pub decode_mb_s: u32,
    #[n(4)]
    pub offers: Vec<ClipOffer>,
    /// The measured rate from the origins. `None` if the phone has fetched nothing recently.
    #[n(5)]
    pub downlink_bytes_per_second: Option<u64>,
    /// The measured round trip to the replicas.
    #[n(6)]
    pub round_trip_ms: Option<u32>,
    /// The Wi-Fi channel. `None` if the phone is on none, or cannot tell.
    #[n(7)]
    pub channel: Option<crate::ChannelId>,
    /// The phone's planner, if it is connected. During a match, only that replica announces allocations to the phone.
    #[n(8)]
    pub planner: Option<crate::ReplicaIndex>,
}

/// A completed clip of which the phone can send every piece with an index below `piece_count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct ClipOffer {
    #[n(0)]
    pub content: ContentId,
    #[n(1)]
    pub piece_count: u32,
    /// The phone deletes the clip after `ReleaseCopies`, so new admissions ignore it.
    #[n(2)]
    pub is_withdrawn: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Accepted {
    #[n(0)]
    pub acceptance: Signed<Acceptance>,
    #[cbor(n(1), with = "crate::cbor::arc")]
    pub manifest: Arc<Signed<Manifest>>,
    #[n(2)]
    pub media_type: MediaType,
    /// After completion, the phone encodes this many pieces (at least the source pieces) and sends a [`ClipOffer`].
    #[n(3)]
    pub offer_piece_count: u32,
    /// The admission has reserved capacity for this many pieces. A phone that lacks more repeats its `Request`.
    #[n(4)]
    pub admitted_deficit: u32,
}

crate::impl_value_enum!(RefusalReason, Unavailable);

/// Limit on [`Progress::overlapping_rounds`]. Orders reach the radio one round early, so few overlap.
pub const MAX_OVERLAPPING_ROUNDS: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Progress {
    #[n(0)]
    pub serial: RequestSerial,
    #[cbor(n(1), with = "crate::cbor::array_vec")]
    pub segments: PerSegment<SegmentProgress>,
    /// Frames with a term of this clip version, decodable or not, since the acceptance or the last `Resume`.
    #[n(2)]
    pub frame_count: u32,
    /// Among those frames, the round that most recently appeared for the first time, and its frame count.
    #[n(3)]
    pub latest_round: Option<(RoundTag, u32)>,
    /// The pieces of which the phone has more than half of the symbols. Always present in `Resume`.
    /// While no origin is usable, it holds the pieces of the least complete stripe instead.
    #[n(4)]
    pub pieces: Option<PieceSet>,
    /// A lower bound on how long the phone has stalled, less the request's postponements, in milliseconds.
    #[n(5)]
    pub stalled_ms: u32,
    /// Senders take turns, so rounds can overlap. These appeared before `latest_round`, and may not have ended.
    #[n(6)]
    pub overlapping_rounds: Option<Vec<(RoundTag, u32)>>,
    /// The next report follows within this many milliseconds. This field and the next ones need an `ack_interval`.
    #[n(7)]
    pub interval_ms: Option<u16>,
    /// The planner answers only if it has something to change.
    #[cbor(n(8), default, skip_if = "std::ops::Not::not")]
    pub is_ack_optional: bool,
    /// The fields of a `FetchResult` that precedes this report.
    #[n(9)]
    pub fetch_result: Option<Box<(GrantSerial, u32)>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct SegmentProgress {
    /// Symbols that the least complete stripe lacks, including the surplus for a repair. 0 while the phone decodes.
    #[n(0)]
    pub deficit: u32,
    /// Pieces that have arrived for grants whose `FetchResult` has not been sent. `deficit` reflects them.
    #[n(1)]
    pub open_fetch_piece_count: u32,
}

impl Progress {
    pub fn get_interval(&self) -> Option<Duration> {
        self.interval_ms.map(|interval_ms| Duration::from_millis(interval_ms.into()))
    }

    pub fn sum_deficits(&self) -> u32 {
        self.segments.iter().fold(0, |sum, segment| sum.saturating_add(segment.deficit))
    }
}

/// An offer to transmit. The phone checks it against its own consent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Order {
    #[n(0)]
    pub cell: CellId,
    #[n(1)]
    pub epoch: Epoch,
    #[n(2)]
    pub round: RoundTag,
    /// The planner samples a few orders of each round to measure the bus and to detect crashed senders.
    #[n(3)]
    pub is_result_requested: bool,
    /// The order serves no request, so the phone spends only the first half of its upload budget on it.
    #[n(4)]
    pub is_placement: bool,
    /// The planner's time. The order expires [`crate::timing::LEASE_DURATION`] later.
    #[n(5)]
    pub sent_at: Timestamp,
    /// If present, the order is also a `RequestLease` of this time.
    #[n(6)]
    pub lease_requested_at: Option<Timestamp>,
    #[cbor(n(7), with = "crate::cbor::compact")]
    pub transmissions: Vec<Transmission>,
}

/// The XOR of whole pieces, sent as one frame per stripe. Its encoding is compact, so it cannot get new fields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transmission {
    pub terms: Terms,
    /// A link-layer destination, used only by the `unicast` scheme.
    pub addressee: Option<PhoneId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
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

crate::impl_value_enum!(OrderOutcome, Declined);
