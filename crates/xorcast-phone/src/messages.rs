//! The lines of the console. The gateway's `/streams/{id}` and `/plays/{id}` write the events of a request too.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use xorcast_net::Token;
use xorcast_proto::{Holding, RefusalReason, Rendition, RequestSerial, Role, SourceBytes, Timestamp};

use crate::Confirmation;

/// Names a request in commands and events. The client chooses it.
pub type RequestTag = u64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "command", rename_all = "snake_case", deny_unknown_fields)]
pub enum Command {
    /// Answered by an optional `Accepted`, and then by one of `Refused`, `Completed`, `Cancelled` and `Failed`.
    Request {
        tag: RequestTag,
        clip_id: String,
        /// Accepts the low rendition instead of a refusal.
        #[serde(default)]
        allows_low_rendition: bool,
        /// Enables `Readable` events.
        #[serde(default)]
        is_streaming: bool,
    },
    /// See [`crate::Phone::play_clip`]. Answered like a `Request` with `is_streaming`, and by `Booking` events.
    Play {
        tag: RequestTag,
        clip_id: String,
        #[serde(default)]
        allows_low_rendition: bool,
    },
    /// See [`crate::Phone::play_offline_clip`]. Answered like a `Play`, or by `NotPlayableOffline`.
    PlayOffline {
        tag: RequestTag,
        clip_id: String,
        #[serde(default)]
        allows_low_rendition: bool,
    },
    /// See [`crate::ClipStream::pause`]. Has no effect unless the play is accepted and open.
    Pause { tag: RequestTag },
    /// See [`crate::ClipStream::resume`]. An accepted and open play answers with `Booking`.
    Resume { tag: RequestTag, position_ms: u64 },
    /// Has no effect on a request that has ended.
    Cancel { tag: RequestTag },
    /// See [`crate::ClipStream::seek_to`]. Has no effect unless the request is accepted and open.
    Seek { tag: RequestTag, position_ms: u64 },
    /// See [`crate::Phone::prefetch_clip`].
    Prefetch { clip_id: String },
    /// See [`crate::Phone::update_credentials`]. `cluster_config` is the text of `cluster.toml`.
    UpdateCredentials { cluster_config: String, token: Token },
    /// Answered by `ConsentChanged`.
    SetConsent { is_sharing: bool },
    /// See [`crate::Phone::set_suspended`].
    SetSuspended { is_suspended: bool },
    /// See [`crate::Phone::set_channel`].
    SetChannel { channel: Option<xorcast_proto::ChannelId> },
    /// Allows or forbids storing pieces, and changes `--fill-fraction`. It lasts until the phone restarts.
    SetFill { is_allowed: bool, fill_fraction: f64 },
    /// Fault injection: the phone transmits wrong payloads until it restarts. Requires `--enable-fault-injection`.
    CorruptPayloads,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// The first event. A clip's URL is `{gateway_url}/clips/{percent-encoded clip ID}`.
    Ready {
        gateway_url: String,
    },
    /// The number of connected replicas, or the radio's state, has changed.
    Connectivity {
        replica_count: usize,
        has_radio: bool,
    },
    /// At most twice a second, and at each change of `is_complete`. A fill is complete when the phone has stored its
    /// fill fraction of the assignment with `revision`, and a coordinator majority has recorded all of it.
    FillProgress {
        revision: u64,
        stored_bytes: u64,
        target_bytes: u64,
        is_complete: bool,
    },
    /// See [`crate::PlacementRecord`]. Only a supervised process writes this.
    PlacementRecorded {
        role: Role,
        sequence: u64,
        is_full: bool,
        holdings: Vec<Holding>,
        is_confirmed: bool,
    },
    /// The gateway serves each byte at `url` as soon as it is verified.
    Accepted {
        tag: RequestTag,
        serial: RequestSerial,
        version: u32,
        size_bytes: u64,
        rendition: Rendition,
        url: String,
        /// Only for an offline play, whose version may not be the current one.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        confirmation: Option<Confirmation>,
    },
    /// The first `stream_bytes` bytes in playback order are verified. `ranges` are the file's newly readable bytes.
    Readable {
        tag: RequestTag,
        stream_bytes: u64,
        ranges: Vec<Range<u64>>,
        /// For a play, the sources of its verified bytes.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        sources: Option<SourceBytes>,
    },
    Refused {
        tag: RequestTag,
        reason: RefusalReason,
        /// Absent if a retry would be refused too.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        retry_after_ms: Option<u64>,
    },
    /// The booking of an accepted play, after a change or a `Resume`. The play stays open in every state.
    Booking {
        tag: RequestTag,
        #[serde(flatten)]
        state: Booking,
        sources: SourceBytes,
    },
    /// The gateway serves the verified clip at `url`.
    Completed {
        tag: RequestTag,
        version: u32,
        rendition: Rendition,
        sources: SourceBytes,
        url: String,
    },
    Cancelled {
        tag: RequestTag,
        /// For an accepted play, the sources of its verified bytes.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        sources: Option<SourceBytes>,
    },
    Failed {
        tag: RequestTag,
        message: String,
    },
    /// Ends an offline play, before or after its acceptance.
    NotPlayableOffline {
        tag: RequestTag,
        /// See [`crate::OfflineRefusal::as_str`].
        reason: String,
        message: String,
    },
    /// The change is in effect and on disk.
    ConsentChanged {
        is_sharing: bool,
        /// When the library had the change, in microseconds of Unix time.
        applied_at_us: Timestamp,
    },
    /// A command was invalid, or a background operation failed. The phone keeps running.
    Error {
        message: String,
    },
}

/// See [`xorcast_phone_core::BookingState`]. An admission without a decision has no event.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum Booking {
    Booked,
    Released,
    Refused {
        reason: RefusalReason,
        /// Absent if a retry would be refused too.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        retry_after_ms: Option<u64>,
    },
}

pub(crate) fn encode_line(message: &impl Serialize) -> Vec<u8> {
    let mut line = serde_json::to_vec(message).expect("console messages have no fallible serializer");
    line.push(b'\n');
    line
}
