//! The events of a match.

use xorcast_proto::{CellId, ChannelId};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Event {
    /// Seconds from the start of halftime; can be negative.
    pub time_s: f64,
    pub kind: EventKind,
}

/// `phone` and `clip` are indexes into the workload's `phones` and `clips`. A `cell` of `None` is every cell.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum EventKind {
    Request {
        phone: usize,
        clip: usize,
    },
    /// Like `Request`, but each byte is due only by its playback time.
    Play {
        phone: usize,
        clip: usize,
    },
    Cancel {
        phone: usize,
        clip: usize,
    },
    /// The player of the phone's latest request for the clip jumps to this share of it.
    Seek {
        phone: usize,
        clip: usize,
        share: f64,
    },
    /// The app expects a request for the clip.
    Prefetch {
        phone: usize,
        clip: usize,
    },
    OptOut {
        phone: usize,
    },
    OptIn {
        phone: usize,
    },
    /// `cell` can be the phone's current one. Without `channel`, the phone keeps its channel.
    Move {
        phone: usize,
        cell: CellId,
        channel: Option<ChannelId>,
    },
    PhoneCrash {
        phone: usize,
    },
    PhoneRestart {
        phone: usize,
    },
    /// Suspends the phone's process until it resumes or crashes.
    PhonePause {
        phone: usize,
    },
    PhoneResume {
        phone: usize,
    },
    PhoneCorrupt {
        phone: usize,
        share: f64,
    },
    PhoneMalicious {
        phone: usize,
    },
    PhoneLoss {
        phone: usize,
        loss: f64,
    },
    /// Sets the rate of a link that has `link_mbit_s`, to at most that.
    LinkRate {
        phone: usize,
        mbit_s: f64,
    },
    Republish {
        clip: usize,
    },
    BusLoss {
        cell: Option<CellId>,
        loss: f64,
    },
    BusRate {
        cell: Option<CellId>,
        mbit_s: f64,
    },
    /// The cell's radio stops answering: it sends no frame, reports no dropped one, and attaches no arriving phone.
    BusPause {
        cell: Option<CellId>,
    },
    BusResume {
        cell: Option<CellId>,
    },
    /// Other traffic leaves this goodput on `channel`, or on every channel if it is `None`.
    ChannelRate {
        channel: Option<ChannelId>,
        mbit_s: f64,
    },
    CoordinatorCrash {
        target: ReplicaTarget,
    },
    CoordinatorPause {
        target: ReplicaTarget,
    },
    /// Restarts every crashed replica and resumes every paused one.
    CoordinatorRecover {
        is_wiped: bool,
    },
    /// Cuts the replica off from the other replicas and from the phones.
    CoordinatorPartition {
        target: ReplicaTarget,
        direction: PartitionDirection,
    },
    /// Ends every partition.
    CoordinatorHeal,
    OriginCrash {
        origin: u8,
    },
    /// Restarts every crashed origin.
    OriginRecover,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicaTarget {
    Index(u8),
    /// The Raft leader at the time of the event.
    Leader,
    /// The running replica with the lowest index that is not the leader.
    Follower,
}

/// The traffic of a replica that a partition blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PartitionDirection {
    Both,
    Inbound,
    Outbound,
}

impl EventKind {
    /// Returns the phone and the clip of a `Request` or a `Play`.
    pub fn get_request(self) -> Option<(usize, usize)> {
        match self {
            Self::Request { phone, clip } | Self::Play { phone, clip } => Some((phone, clip)),
            _ => None,
        }
    }

    pub fn is_play(self) -> bool {
        matches!(self, Self::Play { .. })
    }

    /// Returns the index of the phone that the event acts on.
    pub fn get_phone(self) -> Option<usize> {
        match self {
            Self::Request { phone, .. }
            | Self::Play { phone, .. }
            | Self::Cancel { phone, .. }
            | Self::Seek { phone, .. }
            | Self::Prefetch { phone, .. }
            | Self::OptOut { phone }
            | Self::OptIn { phone }
            | Self::Move { phone, .. }
            | Self::PhoneCrash { phone }
            | Self::PhoneRestart { phone }
            | Self::PhonePause { phone }
            | Self::PhoneResume { phone }
            | Self::PhoneCorrupt { phone, .. }
            | Self::PhoneMalicious { phone }
            | Self::PhoneLoss { phone, .. }
            | Self::LinkRate { phone, .. } => Some(phone),
            _ => None,
        }
    }
}
