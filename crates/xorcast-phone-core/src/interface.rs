//! The configuration and the outputs of [`crate::Phone`].

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use xorcast_coding::{ManifestError, VerifyingKey};
use xorcast_proto::{
    CellId, ContentId, Geometry, Hash, Manifest, MediaType, OriginRequest, PhoneId, PhoneMessage, RefusalReason,
    Rendition, ReplicaIndex, RequestSerial, Signed, SourceBytes, Term, to_bytes_per_second,
};
use xorcast_radio_core::RadioCommand;

use crate::{Buffer, Job};

/// An origin's index in the cluster configuration.
pub type OriginIndex = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    /// The whole clip is due at the deadline.
    Download,
    /// The byte at playback time t is due t after the deadline.
    Play,
    /// A download that enters neither the coordinator's statistics nor the demand.
    Rehearsal,
}

/// The app's call for the current version of a clip.
#[derive(Clone, Debug)]
pub struct RequestCall {
    pub kind: RequestKind,
    pub clip_id: String,
    /// Whether the phone gets the low rendition if the original does not fit.
    pub allows_low_rendition: bool,
}

#[derive(Clone, Debug)]
pub struct PhoneConfig {
    pub phone: PhoneId,
    pub ticket_cell: CellId,
    /// The geometry of the payloads that this phone handles.
    pub geometry: Geometry,
    /// The bytes for which a symbol stands in rates. Only in a simulator does it differ from that of `geometry`.
    pub nominal_symbol_bytes: u32,
    /// The time from a request to its deadline.
    pub deadline: Duration,
    /// The part of `deadline` that is reserved for stalls of the phone or its radio.
    pub tolerated_stall: Duration,
    /// The venue's round trip between a phone and a server.
    pub control_rtt: Duration,
    pub origin_count: usize,
    /// The cap of all origins together.
    pub origin_mbit_s: f64,
    /// The decoding rate in MB/s until the phone's jobs have measured it, from [`crate::measure_decode_rate`].
    pub decode_mb_s: u32,
    /// Verifies manifests.
    pub origin_key: Arc<VerifyingKey>,
    /// Random bytes that no peer knows. Symbol hash keys and jitter are derived from them.
    pub secret: [u8; 32],
}

impl PhoneConfig {
    pub(crate) fn to_nominal_bytes(&self, byte_count: u64) -> u64 {
        byte_count * u64::from(self.nominal_symbol_bytes) / u64::from(self.geometry.symbol_bytes)
    }

    /// Returns whether the cap of all origins carries `byte_count` bytes of symbols within `duration`.
    pub(crate) fn can_origin_supply(&self, byte_count: u64, duration: Duration) -> bool {
        self.to_nominal_bytes(byte_count) as f64 <= to_bytes_per_second(self.origin_mbit_s) * duration.as_secs_f64()
    }
}

/// The conditions under which the phone transmits. The default does not consent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SharingPolicy {
    pub has_consent: bool,
    /// The phone does not transmit while its battery is below this level and not charging.
    pub min_battery_percent: u8,
    /// Limit on [`crate::Phone::get_uploaded_bytes`].
    pub upload_budget_bytes: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Battery {
    pub percent: u8,
    pub is_charging: bool,
}

#[derive(Debug)]
pub enum Output {
    /// The replica is connected, as far as the phone has been told.
    SendToReplica {
        replica: ReplicaIndex,
        message: PhoneMessage,
    },
    /// The driver connects on demand, and reports a failure with [`crate::Phone::handle_origin_disconnected`].
    SendToOrigin {
        origin: OriginIndex,
        request: OriginRequest,
    },
    Radio(RadioCommand),
    /// The driver runs the job off its event loop, and passes the result to [`crate::Phone::handle_job_result`].
    RunJob(Job),
    Request {
        serial: RequestSerial,
        event: RequestEvent,
    },
    /// A read of this cached piece returned [`crate::PieceRead::Damaged`]. Placement must retract it.
    PieceDamaged(Term),
}

/// Unless the app cancels it, a request ends with exactly one of `Refused`, `Completed` and `Failed`.
#[derive(Clone, Debug)]
pub enum RequestEvent {
    Accepted(AcceptedClip),
    /// The first `stream_bytes` bytes of the stream are in [`AcceptedClip::buffer`] and match the signed manifest. The
    /// phone never writes to them again. [`Manifest::list_file_ranges`] locates them. Each event has a longer prefix.
    Readable {
        stream_bytes: u64,
    },
    /// After a seek, these ascending parts of the stream are readable too. Each event covers the previous one.
    /// Decoding can write the same bytes to them again.
    ReadableRanges {
        stream_ranges: Vec<Range<u64>>,
    },
    /// The booking of an accepted play has changed. It is [`BookingState::Booked`] at the acceptance.
    Booking(BookingState),
    Refused {
        reason: RefusalReason,
        retry_after: Duration,
    },
    Completed(CompletedClip),
    /// Can also replace `Accepted`. No failure of a peer, a replica, an origin or the network causes it.
    Failed(DownloadError),
}

/// Whether the missing bytes of an accepted play have deadlines. Its readable bytes stay readable in every state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum BookingState {
    #[default]
    Booked,
    /// The player is paused, or has every byte from its position on.
    Released,
    /// The player has resumed or jumped, and the admission of the same version has no decision yet.
    Pending,
    /// That admission has been refused. The next resumption or jump repeats it, as does a read after `retry_after`.
    Refused { reason: RefusalReason, retry_after: Duration },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClipVersion {
    pub content: ContentId,
    pub version: u32,
    pub clip_hash: Hash,
    pub size_bytes: u64,
    pub media_type: MediaType,
}

#[derive(Clone, Debug)]
pub struct AcceptedClip {
    pub clip: ClipVersion,
    pub rendition: Rendition,
    pub manifest: Arc<Signed<Manifest>>,
    /// Holds the bytes at their offsets in the file. Only those that an event has made readable may be read.
    pub buffer: Arc<dyn Buffer>,
}

#[derive(Clone, Debug)]
pub struct CompletedClip {
    pub clip: ClipVersion,
    /// Its first `clip.size_bytes` bytes match `clip.clip_hash`. The phone no longer writes to it.
    /// It is [`AcceptedClip::buffer`], unless faulty storage has altered that one.
    pub buffer: Arc<dyn Buffer>,
    /// Of the requests of one download, all but the first count its bytes as `cache`, so none counts twice.
    pub source_bytes: SourceBytes,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum DownloadError {
    #[error("the clip's manifest is invalid: {0}")]
    InvalidManifest(#[from] ManifestError),
    #[error("the clip's manifest has {actual:?}; this phone is configured for {expected:?}")]
    GeometryMismatch { expected: Geometry, actual: Geometry },
    #[error("the phone cannot store the clip: {0}")]
    Storage(Arc<io::Error>),
    #[error("verified symbols did not give the published hash in {attempt_count} attempts; the storage is faulty")]
    RepeatedHashMismatch { attempt_count: u32 },
    #[error("no origin has this version of the clip any more, and no peer sends it")]
    ClipLost,
    #[error(
        "the key that accepted the request has been retired, and the cluster has no record of it; request the clip again"
    )]
    AcceptanceLost,
}

impl From<io::Error> for DownloadError {
    fn from(error: io::Error) -> Self {
        Self::Storage(Arc::new(error))
    }
}
