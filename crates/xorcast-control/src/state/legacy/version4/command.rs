//! The commands and their results.

use super::*;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    SetPhase(Phase),
    SetPeering(bool),
    Publish(Vec<Publication>),
    UpdateClips(Vec<ClipUpdate>),
    TakeDown {
        clip_ids: Vec<String>,
    },
    SetForecast(Vec<Forecast>),
    ImportSeats(Vec<(String, CellId)>),
    RevokeToken {
        token_id: u64,
        kept_token_ids: Vec<u64>,
        keeps_phone_tokens: bool,
    },
    RecordToken {
        token: StaffToken,
        signer: [u8; 32],
    },
    SetAllocation(Box<AllocationUpdate>),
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
        holdings: Vec<Holding>,
    },
    Admit {
        request: RequestId,
        clip_id: String,
        content: Option<ContentId>,
        deadline: Timestamp,
        booking: Option<Booking>,
    },
    CloseRequests(Vec<RequestId>),
    ExpireRequests {
        deadline_before: Timestamp,
    },
    Restore {
        restored_at: Timestamp,
        now: Timestamp,
    },
    BeginHistory {
        history_id: u64,
        now: Timestamp,
    },
    MergeOriginMemory {
        now: Timestamp,
        origin_index: u8,
        revoked_token_ids: Vec<u64>,
        catalog: CatalogRecord,
    },
    ConfirmRestore,
    WhileIdle {
        command: Box<Command>,
        pauses_admission: bool,
    },
    ResumeAdmission {
        revision: u64,
    },
    RecordLoad(CellLoad),
    RecordArrivals(ArrivalReport),
    ApiWrite {
        base_revision: u64,
        conditions: Box<WriteConditions>,
        command: Box<Command>,
    },
    SetConfig {
        config: StoredConfig,
        needs_allocation: bool,
    },
    ReplaceSignatures(Vec<(ContentId, Signed<Manifest>)>),
    SetOriginHealth(Vec<OriginHealth>),
    RecordRequests {
        replica: ReplicaIndex,
        now: Timestamp,
        reports: Vec<AnonymousReport>,
    },
    CorrectTimes {
        now: Timestamp,
        deadline: Timestamp,
    },
    ReopenRequests {
        now: Timestamp,
        requests: Vec<(RequestId, ContentId)>,
    },
    RecordAttendance {
        now: Timestamp,
        phones: Vec<(PhoneId, TokenIds)>,
    },
    RefuseRequests {
        deadline_before: Timestamp,
    },
    MergeConfig {
        base_revision: u64,
        config: StoredConfig,
    },
    MergeTokens(Vec<RecordedToken>),
    RecordCaller {
        token_id: u64,
        caller_id: u64,
    },
    AdoptLayoutsWithoutAmounts(Vec<FrozenLayout>),
    ChangePhase(Phase),
    AdoptLayouts(Vec<RecordedAllocation>),
    InMatch {
        match_number: u64,
        command: Box<Command>,
    },
}

pub type TokenIds = (u64, Option<u64>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AllocationUpdate {
    pub allocation: Allocation,
    pub base_revision: u64,
    pub catalog_revision: u64,
    pub is_top_up: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredConfig {
    pub revision: u64,
    pub text: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginHealth {
    pub is_alive: bool,
    pub missing_contents: BTreeSet<ContentId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnonymousReport {
    pub report_tag: u64,
    pub viewer_tag: u64,
    pub clip_id: Option<String>,
    pub cell: CellId,
    pub stage: RequestStage,
    pub requested_at: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    Done,
    Published(Vec<ClipVersion>),
    Enrolled(Role),
    Admitted,
    VersionChanged(ClipVersion),
    Refused(RefusalReason),
    Rejected(CommandError),
    Revoked(Revocation),
    Clips(Vec<Clip>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClipVersion {
    pub content: ContentId,
    pub version: u32,
    pub rendition: Rendition,
    pub media_type: MediaType,
    pub manifest: Arc<Signed<Manifest>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CommandError {
    InvalidClip { clip_id: String, cause: ClipError },
    UnknownClips(Vec<String>),
    PostersTooLarge(usize),
    CatalogFull(usize),
    ConflictingSeat { seat: String, first_cell: CellId, second_cell: CellId },
    StaleReport { sequence: u64, recorded_sequence: u64 },
    NotEnrolled(PhoneId),
    StaleAllocation { base_revision: u64 },
    WriteConflict(String),
    StaleConfig { revision: u64 },
    OpenRequests(usize),
    RevokedIssuer,
    UnexpectedVersion { clip_id: String, expected: u32, actual: u32 },
    SupersededWrite,
    MatchIsLive,
    MissingPart(u32),
    LaterTakedown { clip_id: String, version: u32 },
    StaleMatch(u64),
    UnexpectedContents { clip_id: String },
}
