//! What the clients have sent and received, and the injected faults. It is the only input of the rules.
//!
//! Times are Unix seconds of this machine's clock, which all processes share.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

pub type PhoneId = u64;

/// The end of an interval that has not ended. JSON has no infinity.
pub const NEVER: f64 = f64::MAX;
/// The value of a key whose clip, token or phone record does not exist.
pub const ABSENT: &str = "absent";
pub const PRESENT: &str = "present";
/// A timer that is this late counts as a stall of the machine.
pub const MIN_MACHINE_STALL_S: f64 = 0.1;

pub fn get_time() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().expect("the clock is after 1970").as_secs_f64()
}

pub async fn sleep_seconds(duration_s: f64) {
    tokio::time::sleep(Duration::from_secs_f64(duration_s.max(0.0))).await;
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Interval {
    pub start_s: f64,
    pub end_s: f64,
}

impl Interval {
    pub fn new(start_s: f64, end_s: f64) -> Self {
        Self { start_s, end_s }
    }

    pub fn end_now(start_s: f64) -> Self {
        Self { start_s, end_s: get_time() }
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.start_s <= other.end_s && other.start_s <= self.end_s
    }

    pub fn get_duration(self) -> f64 {
        self.end_s - self.start_s
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Record {
    /// The time in which the crowd makes requests.
    pub load: Interval,
    pub origin_mbit_s: f64,
    pub bus_mbit_s: f64,
    /// The goodput of each Wi-Fi channel.
    #[serde(default)]
    pub channel_mbit_s: f64,
    pub max_offline_age_s: Option<f64>,
    pub phones: BTreeMap<PhoneId, Phone>,
    pub files: Vec<File>,
    /// Embargoed clips: from `available_from` to `expires_at`.
    pub rights: BTreeMap<String, Interval>,
    /// The writes of one key are sequential, and listed in their order.
    pub writes: Vec<Write>,
    pub reads: Vec<Read>,
    pub versions: Vec<Version>,
    pub requests: Vec<Request>,
    pub listings: Vec<Listing>,
    pub acknowledgments: Vec<Placement>,
    pub placement_reads: Vec<Placement>,
    /// The intervals in which a phone has had no consent, or has been suspended or dead.
    pub opt_outs: Vec<OptOut>,
    /// The times of the orders to each phone, from the replicas' order logs.
    pub orders: BTreeMap<PhoneId, Vec<f64>>,
    /// The times at which frames left each phone, from the radios' command logs.
    pub transmissions: BTreeMap<PhoneId, Vec<f64>>,
    /// The capped egress of all origins in each second.
    pub origin_bytes: BTreeMap<u64, u64>,
    /// The bytes of each cell's frames in each second.
    pub bus_bytes: BTreeMap<u64, BTreeMap<u64, u64>>,
    /// The bytes that each phone's link has delivered in each second. No rule reads them, but they explain a late request.
    #[serde(default)]
    pub link_bytes: BTreeMap<PhoneId, BTreeMap<u64, u64>>,
    pub faults: Vec<Fault>,
    /// The intervals in which this program's timers were late, for lack of CPU.
    pub machine_stalls: Vec<Interval>,
    /// The processes that have exited without a signal.
    pub exits: Vec<Failure>,
    /// The steps of a runbook, or of the recovery after the last fault, that have failed.
    pub failed_steps: Vec<Failure>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Phone {
    pub cell: usize,
    pub link_mbit_s: f64,
    pub round_trip_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Rendition {
    Original,
    Low,
}

/// A file that an editor has tried to publish.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct File {
    pub clip_id: String,
    pub content_seed: u64,
    pub size_bytes: u64,
    pub duration_s: f64,
    pub rendition: Rendition,
    /// The BLAKE3 hash of the version's original.
    pub original_hash: String,
}

impl File {
    /// Returns pseudo-random bytes after a header that is no media type's signature.
    pub fn generate_content(&self) -> Vec<u8> {
        const HEADER: &[u8] = b"\x01test clip\0";
        let mut content = vec![0; self.size_bytes as usize];
        blake3::Hasher::new().update(&self.content_seed.to_le_bytes()).finalize_xof().fill(&mut content);
        content[..HEADER.len()].copy_from_slice(HEADER);
        content
    }
}

pub fn hash_bytes(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_string()
}

/// A part of the replicated state that has one value at a time.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Key {
    /// The value is the original's hash.
    Clip(String),
    Weight(String),
    StaffToken(String),
    PhoneToken(PhoneId),
    PhoneRecord(PhoneId),
    OriginCap,
    Seat,
    Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Confirmed,
    /// In effect, but a power failure or a lost disk can undo it.
    Unconfirmed,
    /// It can take effect at any time before the next write of its key does.
    Unknown,
    Rejected,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    pub key: Key,
    pub value: String,
    pub interval: Interval,
    pub outcome: Outcome,
    /// The interface and its response, for the reader of a violation.
    pub description: String,
}

/// A response that the manual calls linearizable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub key: Key,
    pub value: String,
    pub interval: Interval,
    pub source: String,
}

/// A statement of a server or a gateway that a version's original has `hash`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Version {
    pub clip_id: String,
    pub version: u32,
    pub hash: String,
    pub time_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestKind {
    Download,
    Play,
    /// `GET /clips/{id}`. Its events are derived from the response.
    Gateway,
    OfflinePlay,
}

/// A line of the phone's console.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    Ready {
        gateway_url: String,
    },
    FillProgress {
        is_complete: bool,
    },
    PlacementRecorded {
        sequence: u64,
        holdings: Vec<Holding>,
        is_confirmed: bool,
    },
    ConsentChanged {
        is_sharing: bool,
        applied_at_us: u64,
    },
    Accepted {
        version: u32,
        size_bytes: u64,
        rendition: Rendition,
        url: String,
        confirmation: Option<Confirmation>,
    },
    NotPlayableOffline {
        reason: String,
    },
    Readable {
        ranges: Vec<Range<u64>>,
    },
    Booking {
        state: String,
    },
    Refused {
        reason: String,
        retry_after_ms: Option<u64>,
    },
    Completed {
        version: u32,
        rendition: Rendition,
        url: String,
        sources: Option<BTreeMap<String, u64>>,
    },
    Cancelled,
    Failed {
        message: String,
    },
    #[serde(other)]
    Other,
}

impl Event {
    pub fn is_final(&self) -> bool {
        matches!(
            self,
            Self::Refused { .. }
                | Self::Completed { .. }
                | Self::Cancelled
                | Self::Failed { .. }
                | Self::NotPlayableOffline { .. }
        )
    }
}

/// When a majority has last confirmed the catalog of an offline play.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Confirmation {
    pub confirmed_at_unix_s: f64,
    pub age_s: f64,
}

/// What a fan does to an open request.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Control {
    Cancel,
    Pause,
    Resume { position_s: f64 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub phone: PhoneId,
    pub clip_id: String,
    pub kind: RequestKind,
    pub allows_low_rendition: bool,
    /// A phone does not roam while it has a request.
    #[serde(default)]
    pub channel: Option<usize>,
    pub sent_s: f64,
    pub events: Vec<(f64, Event)>,
    pub controls: Vec<(f64, Control)>,
    pub bodies: Vec<Body>,
    /// When this program has killed the phone while the request was open.
    pub interrupted_s: Option<f64>,
}

/// A response of the gateway, for the bytes of a request from `offset` to the end.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Body {
    pub interval: Interval,
    pub offset: u64,
    pub received_bytes: u64,
    /// The time and the end offset of each chunk.
    #[serde(default)]
    pub chunks: Vec<(f64, u64)>,
    pub hash: String,
    /// An HTTP status other than 200 and 206, or why the body has ended early.
    pub error: Option<String>,
}

/// The clip IDs of a phone's `/catalog`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub phone: PhoneId,
    pub time_s: f64,
    pub clip_ids: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub content: u64,
    pub prefix_length: u32,
    pub retracted: Vec<u32>,
}

/// A confirmed report of a phone, or its record at the coordinator. A missing record has no `sequence`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Placement {
    pub phone: PhoneId,
    pub interval: Interval,
    pub sequence: Option<u64>,
    pub holdings: Vec<Holding>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OptOut {
    pub phone: PhoneId,
    pub interval: Interval,
    /// Whether the phone has confirmed the withdrawal of its consent. Otherwise its process has been stopped.
    pub is_explicit: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    Replica(usize),
    Origin(usize),
    Radio(usize),
    Phone(PhoneId),
    Cluster,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Kill,
    Pause,
    Partition,
    /// Delay and packet loss, or a process that runs only part of the time.
    Slowdown,
    EmptyDisk,
    OldDisk,
    DamagedDisk,
    WrongPayloads,
    Upgrade,
    PowerFailure,
    Restore,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub target: Target,
    pub kind: FaultKind,
    pub interval: Interval,
    pub description: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    pub time_s: f64,
    pub description: String,
}
