//! Entries of the replicated log, and their results.
//!
//! Every command is idempotent, so a proposer can repeat one whose outcome is unknown.
//! The log stores them by [`encode_stored`](crate::encode_stored), so a released name never changes.
//! After a release, a new variant or a field that changes the effect needs a new [`CommandLevel`](crate::CommandLevel).

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xorcast_admission::{ArrivalReport, Booking, CellLoad, Reservation};
use xorcast_api::{BatchPart, ClipUpdate, Forecast, Phase, Publication, Revocation, StaffToken};
use xorcast_coding::VerifyingKey;
use xorcast_placement::{Allocation, CellAllocation};
use xorcast_proto::{
    CellId, ClipError, ContentId, EnrolmentOptions, Holding, MAX_CLIP_COUNT, MAX_TOTAL_POSTER_BYTES, Manifest,
    MediaType, PhoneId, RefusalReason, Rendition, ReplicaIndex, RequestId, RequestStage, Role, Signed, Timestamp,
    format_unknown_clips,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    SetPhase(Phase),
    SetPeering(bool),
    /// Every replica has reported that it supports this level. A lower one changes nothing.
    RaiseCommandLevel(crate::CommandLevel),
    /// Gives all attempts of a token request the time of the first. The response is [`Response::TokenIssuedAt`].
    RecordTokenRequest {
        token_id: u64,
        now: Timestamp,
    },
    /// Like `RecordTokenRequest`, for a token of `phone`, which an erasure of that phone then revokes.
    RecordPhoneTokenRequest {
        token_id: u64,
        phone: PhoneId,
        now: Timestamp,
    },
    /// Applies `command` only if the token is not revoked.
    WithToken {
        token_ids: TokenIds,
        command: Box<Command>,
    },
    /// Ends [`xorcast_api::TokenRenewal::is_suspended`].
    ResumeTokenRenewal,
    /// Publishes all clips or none. A clip whose current version has the same hash keeps that version.
    /// The proposer has verified the manifests. The response is `Published`.
    Publish(Vec<Publication>),
    /// Changes all stored versions or none. The proposer has verified the manifests. The response is `Published`.
    UpdateClips(Vec<ClipUpdate>),
    /// Takes down all clips or none.
    TakeDown {
        clip_ids: Vec<String>,
    },
    /// Ends the embargoes that are over at `now`, and takes down the clips that have expired.
    ApplyClipTimes {
        now: Timestamp,
    },
    /// Changes all weights or none. A clip that has been taken down has its weight when it is published again.
    SetForecast(Vec<Forecast>),
    /// Replaces the weights of all cells, or none.
    SetCellForecasts(Vec<xorcast_api::CellForecast>),
    /// Replaces the seat-to-cell map.
    ImportSeats(Vec<(String, CellId)>),
    /// Like `ImportSeats`, with the Wi-Fi channels of the seats that have one.
    ImportSeatsWithChannels {
        seats: Vec<(String, CellId)>,
        channels: std::collections::BTreeMap<String, xorcast_proto::ChannelId>,
    },
    /// Revokes a token and the staff tokens that descend from it, but none of `kept_token_ids` or their descendants.
    /// The response is `Revoked`.
    RevokeToken {
        token_id: u64,
        kept_token_ids: Vec<u64>,
        /// Otherwise, the phone tokens that any of the revoked tokens has issued are revoked too.
        keeps_phone_tokens: bool,
    },
    /// Records a new staff token, with the public key that verifies it, unless its issuer has been revoked.
    RecordToken {
        token: StaffToken,
        signer: [u8; 32],
    },
    SetAllocation(Box<AllocationUpdate>),
    /// In `placement`, gives each of these current files a new content ID, and so a new layout. Phones replace their
    /// pieces of it.
    RenewContents(Vec<ContentId>),
    Enrol {
        phone: PhoneId,
        ticket_cell: CellId,
        quota_bytes: u64,
        options: EnrolmentOptions,
    },
    RecordPlacement {
        phone: PhoneId,
        sequence: u64,
        is_full: bool,
        #[serde(with = "crate::stored_encoding::packed_holdings")]
        holdings: Vec<Holding>,
    },
    /// Opens the request if `content` is a rendition of the clip's current version.
    Admit {
        request: RequestId,
        clip_id: String,
        content: Option<ContentId>,
        deadline: Timestamp,
        /// The request's claim on the origin ledger. The admission is refused if the ledger cannot meet it.
        booking: Option<Booking>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        play: Option<AdmittedPlay>,
        /// The request's claim on its Wi-Fi channel. The admission is refused if the channel cannot meet it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        channel_booking: Option<Box<xorcast_admission::ChannelBooking>>,
        /// The admission is refused if the clip's embargo ends or the clip expires by this time, and the log has not
        /// applied that yet. It is `None` below [`CommandLevel::VERSION_0_6`].
        #[serde(default, skip_serializing_if = "Option::is_none")]
        requested_at: Option<Timestamp>,
    },
    /// Closes requests that their phones have ended.
    CloseRequests(Vec<RequestId>),
    /// Closes the requests that no planner has closed, such as those of crashed phones.
    ExpireRequests {
        deadline_before: Timestamp,
    },
    /// Stops admission after a restore, and skips the identifiers that phones may have seen since.
    Restore {
        /// Identifies the restore. It is the time on the host of `xorcast restore`.
        restored_at: Timestamp,
        /// The proposer's time, which is later than every lost write.
        now: Timestamp,
    },
    /// Skips the revisions that the previous Raft timeline can have used, once for each `history_id`.
    BeginHistory {
        history_id: u64,
        /// The last timeline that can lack entries, or zero. If it is new, content IDs and version numbers are skipped too.
        lossy_history_id: u64,
        now: Timestamp,
    },
    /// Adds token IDs and group IDs whose revocation the log has lost. They include their descendants.
    AddRevocations(Vec<u64>),
    ConfirmRestore,
    /// Removes everything about a phone, and revokes its known tokens.
    ErasePhone(PhoneId),
    /// Removes the records of the phones that have been absent for too long. It has no effect within a day of the last.
    BeginDay {
        now: Timestamp,
    },
    /// Applies `command` only if no request is open.
    WhileIdle {
        command: Box<Command>,
        /// No request is then admitted until `ResumeAdmission`.
        pauses_admission: bool,
    },
    /// Has no effect unless `revision`, which every running server has, is that of the committed configuration.
    ResumeAdmission {
        revision: u64,
    },
    /// Updates a cell's load in the origin ledger between its admissions.
    RecordLoad(CellLoad),
    /// Updates claims in the channel ledger between admissions. It skips the requests that have ended.
    RecordChannels(xorcast_admission::ChannelReport),
    /// Skips the requests that have ended, or of which another planner has heard more recently.
    RecordReservations(Vec<(RequestId, Reservation)>),
    /// Adds a cell's requests to the history from which planners derive their prices.
    RecordArrivals(ArrivalReport),
    /// Applies `command` if `conditions` hold, unless an API write after `base_revision` has named one of its clips or
    /// settings.
    ApiWrite {
        base_revision: u64,
        conditions: Box<crate::WriteConditions>,
        command: Box<Command>,
    },
    /// Rejects every later attempt of an `ApiWrite`. Fails if an attempt has been applied.
    CancelWrite(WriteId),
    /// Replaces an earlier revision of the cluster configuration.
    SetConfig {
        config: StoredConfig,
        needs_allocation: bool,
    },
    /// Skips the manifests that are not the stored ones. The proposer has verified the signatures.
    ReplaceSignatures(Vec<(ContentId, Signed<Manifest>)>),
    /// Indexed by origin.
    SetOriginHealth(Vec<OriginHealth>),
    /// Adds the reports that `replica` has received to the statistics and the demand.
    RecordRequests {
        replica: ReplicaIndex,
        now: Timestamp,
        reports: Vec<AnonymousReport>,
    },
    /// Moves the loads and the deadlines that a clock wrote before it was corrected backwards.
    CorrectTimes {
        now: Timestamp,
        /// That of a request that is made at `now`.
        deadline: Timestamp,
    },
    /// Opens the requests that a planner serves after their first deadline, as if they were due at `now`.
    ReopenRequests {
        now: Timestamp,
        requests: Vec<(RequestId, ContentId)>,
    },
    /// Records that phones are connected at `now`, each with the ID and the group ID of its token.
    RecordAttendance {
        now: Timestamp,
        phones: Vec<(PhoneId, TokenIds)>,
    },
    /// Outside a match, admits no request that is due before this time, until a `WhileIdle` or a `SetPhase` succeeds.
    RefuseRequests {
        deadline_before: Timestamp,
    },
    /// Like `SetPhase`, but a return to `placement` ends no match if the phase has only been `closed` since.
    ChangePhase(Phase),
    /// Applies `command` only if exactly `match_number` matches have ended.
    InMatch {
        match_number: u64,
        command: Box<Command>,
    },
    /// Replaces the withdrawal of `phone`: new admissions ignore its pieces beyond `lengths`. A report that shortens the
    /// record that far ends it, and so does a full report. The answer to the phone has `serial`.
    WithdrawPieces {
        phone: PhoneId,
        serial: u64,
        lengths: Vec<(ContentId, u32)>,
    },
}

/// A token's ID and its group's ID. Revoking either revokes the token.
pub type TokenIds = (u64, Option<u64>);

/// The optimizer's result, with what it assumed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AllocationUpdate {
    pub(crate) allocation: Allocation,
    pub(crate) base_revision: u64,
    pub(crate) catalog_revision: u64,
    /// It was computed during a live match, with the learned demand.
    pub(crate) is_top_up: bool,
    /// The viewers from whom a top-up has learned that demand.
    #[serde(default)]
    pub(crate) viewer_count: u64,
    #[serde(default)]
    pub(crate) cells: crate::state::CellAllocations,
}

/// The default, revision 0, stands for the file with which every node starts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredConfig {
    pub revision: u64,
    /// The text of `cluster.toml`. The proposer has validated it.
    pub text: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginHealth {
    pub is_alive: bool,
    /// According to its latest report. A clip that is newer than the report has just been uploaded, and counts as held.
    pub missing_contents: BTreeSet<ContentId>,
    /// See [`xorcast_api::OriginReport::channel_rates`].
    #[serde(default, skip_serializing_if = "std::collections::BTreeMap::is_empty")]
    pub channel_rates: std::collections::BTreeMap<xorcast_proto::ChannelId, u64>,
}

/// A report with keyed hashes in place of the phone's ID. The key is in neither the log nor a backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnonymousReport {
    /// Equal for the repetitions of one report.
    pub report_tag: u64,
    /// Equal for one phone's reports about one clip in one match.
    pub viewer_tag: u64,
    /// `None` for an ID that has never been published.
    pub clip_id: Option<String>,
    pub cell: CellId,
    pub stage: RequestStage,
    /// On the replica's clock, and later than the request by the report's time in the network.
    pub requested_at: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    Done,
    /// In the order of the publications.
    Published(Vec<ClipVersion>),
    Enrolled(Role),
    TokenIssuedAt(Timestamp),
    Admitted,
    /// The admission named another version than this current one.
    VersionChanged(ClipVersion),
    Refused(RefusalReason),
    /// The command changed nothing.
    Rejected(CommandError),
    Revoked(Revocation),
    /// Replaces `Published` in the response to an `ApiWrite`. It describes the clips as the write has left them.
    Clips(Vec<xorcast_api::Clip>),
}

/// One rendition of a version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClipVersion {
    pub content: ContentId,
    /// Counted from 1 for each clip ID.
    pub version: u32,
    pub rendition: Rendition,
    pub media_type: MediaType,
    pub manifest: Arc<Signed<Manifest>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum CommandError {
    #[error("clip {clip_id:?}: {cause}")]
    InvalidClip { clip_id: String, cause: ClipError },
    #[error("{}", format_unknown_clips(.0))]
    UnknownClips(Vec<String>),
    #[error("the posters would have {0} bytes in total; the limit is {MAX_TOTAL_POSTER_BYTES}")]
    PostersTooLarge(usize),
    #[error("the catalog would have {0} clips; the limit is {MAX_CLIP_COUNT}")]
    CatalogFull(usize),
    #[error("the cells have {0} different forecasts; the limit is {limit}", limit = xorcast_api::MAX_CELL_FORECAST_COUNT)]
    TooManyCellForecasts(usize),
    #[error("clip {clip_id:?} has two different weights in cell {cell}")]
    ConflictingCellWeights { clip_id: String, cell: CellId },
    #[error("seat {seat:?} is in both cell {first_cell} and cell {second_cell}")]
    ConflictingSeat { seat: String, first_cell: CellId, second_cell: CellId },
    #[error("report {sequence} is older than the phone's recorded report {recorded_sequence}")]
    StaleReport { sequence: u64, recorded_sequence: u64 },
    #[error("phone {0} is not enrolled")]
    NotEnrolled(PhoneId),
    #[error("the state has changed since the allocation was computed from revision {base_revision}")]
    StaleAllocation { base_revision: u64 },
    #[error("this request can be older than another write to {0}, and has changed nothing; repeat it to apply it")]
    WriteConflict(String),
    #[error("the cluster's configuration is at revision {revision}, on which this change is not based")]
    StaleConfig { revision: u64 },
    #[error("not every replica has run a release with this command yet; upgrade and start them all")]
    OutdatedReplica,
    #[error("{0} requests are open")]
    OpenRequests(usize),
    #[error("the issuer's token has been revoked")]
    RevokedIssuer,
    #[error(
        "clip {clip_id:?} has been published, replaced or taken down meanwhile: its version is {actual}, not {expected}"
    )]
    UnexpectedVersion { clip_id: String, expected: u32, actual: u32 },
    #[error("an earlier attempt of this request has taken effect, but its response is no longer stored")]
    SupersededWrite,
    #[error("the match is live, and phones would lose their pieces; change the segments in another phase")]
    MatchIsLive,
    #[error(
        "part {0} of the batch is missing, or has been dropped for another batch or a change of the cluster; send all parts again"
    )]
    MissingPart(u32),
    #[error(
        "clip {clip_id:?} has been published, replaced or taken down meanwhile: it is not in the catalog since the takedown of version {version}"
    )]
    LaterTakedown { clip_id: String, version: u32 },
    #[error("the command was proposed after {0} matches, and another has ended since")]
    StaleMatch(u64),
    #[error(
        "clip {clip_id:?} has been published, replaced or taken down meanwhile: its content IDs differ from `expected_version`"
    )]
    UnexpectedContents { clip_id: String },
    #[error(
        "part {0} of the batch has another method or path than its last part; only forecasts can precede a publication"
    )]
    MixedBatch(u32),
    #[error("the client has cancelled this request, which has changed nothing")]
    CancelledWrite,
    #[error("an earlier attempt of this request has taken effect")]
    AppliedWrite,
}

/// What [`Command::Admit`] records of a play.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdmittedPlay {
    pub terms: xorcast_proto::PlayTerms,
    /// The play continues a download, so its content can have been replaced or taken down.
    pub is_resumed: bool,
}

/// Equal for all attempts of one request, and for no other request.
pub type WriteId = [u8; 16];

/// What must hold when a [`Command::ApiWrite`] commits. `None` requires nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WriteConditions {
    /// If a write with this ID has been applied, this one changes nothing and gets that one's response.
    pub write_id: Option<WriteId>,
    /// The token that must not have been revoked.
    pub token_id: Option<u64>,
    /// The configuration against whose keys and limits the request was checked.
    pub config_revision: Option<u64>,
    pub phase: Option<Phase>,
    /// The key must verify the manifests from this content ID on.
    pub manifest_key: Option<(ContentId, VerifyingKey)>,
    /// The command takes effect only together with the other parts of its batch.
    pub batch_part: Option<BatchPart>,
    /// The proposer's time. A write that ends a match ends it for the requests before this time.
    pub proposed_at: Timestamp,
    /// No editor has asked for the write, so it supersedes no delayed one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_generated: bool,
}

/// Empty if all cells have the same forecast and the same network.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct CellAllocations {
    /// For each cell, an index into `allocations`.
    pub(crate) indexes: Vec<usize>,
    pub(crate) allocations: Vec<CellAllocation>,
}

/// Which commands every replica can apply. The default is the level of a cluster that has never raised it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u32")]
pub struct CommandLevel(pub(crate) u32);

#[derive(Debug, thiserror::Error)]
#[error(
    "the cluster uses command level {0}, but this executable supports only level {supported}; run the later release",
    supported = CommandLevel::SUPPORTED.0
)]
pub struct UnsupportedLevel(pub(crate) u32);

impl TryFrom<u32> for CommandLevel {
    type Error = UnsupportedLevel;

    fn try_from(level: u32) -> Result<Self, UnsupportedLevel> {
        if level <= Self::SUPPORTED.0 { Ok(Self(level)) } else { Err(UnsupportedLevel(level)) }
    }
}

impl From<CommandLevel> for u32 {
    fn from(level: CommandLevel) -> Self {
        level.0
    }
}
