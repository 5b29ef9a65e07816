//! Identifiers.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
        #[serde(transparent)]
        #[cbor(transparent)]
        pub struct $name(#[n(0)] pub $integer);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_id! {
    /// A phone, as its token names it.
    PhoneId(u64)
}
define_id! {
    /// A radio cell, numbered from 0.
    CellId(u32)
}
define_id! {
    /// A Wi-Fi channel: the access points whose phones share one goodput. Any number that is unique in the venue.
    ChannelId(u64)
}
define_id! {
    /// A phone's index within its ticket's cell. It determines the pieces that the phone stores.
    Role(u32)
}
define_id! {
    /// One version of one clip. The coordinator assigns it at publishing and never reuses it.
    ContentId(u32)
}
define_id! {
    /// A coordinator replica's index in the cluster configuration. It is not the Raft node ID.
    ReplicaIndex(u8)
}
define_id! {
    /// Distinguishes one phone's requests. It increases, across restarts of the phone too.
    RequestSerial(u64)
}
define_id! {
    /// Distinguishes one phone's grants, across planners too.
    GrantSerial(u64)
}
define_id! {
    /// Names a planning round in orders, frames and reports. It wraps, so only equality is meaningful.
    RoundTag(u16)
}

/// Index of a Reed-Solomon piece. Indexes below the source piece count `k` are the clip's own bytes.
pub type PieceIndex = u16;

/// Index of a symbol within its piece. Symbol `i` of every piece forms stripe `i`, one codeword.
pub type StripeIndex = u16;

/// A request, unique in the venue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct RequestId {
    #[n(0)]
    pub phone: PhoneId,
    #[n(1)]
    pub serial: RequestSerial,
}

/// One replica's term as the planner of a cell. Phones obey the highest epoch of their cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Epoch {
    #[n(0)]
    pub counter: u64,
    #[n(1)]
    pub replica: ReplicaIndex,
}

impl Epoch {
    /// Counters follow the replicas' clocks. One that is this far ahead is invented, or from a clock that was wrong.
    const MAX_LEAD: std::time::Duration = std::time::Duration::from_secs(3600);

    /// Counting milliseconds keeps epochs increasing when all replicas restart, without a write to the log.
    pub fn get_min_counter(replica_time: crate::Timestamp) -> u64 {
        replica_time.0 / 1000
    }

    pub fn is_plausible_at(self, replica_time: crate::Timestamp) -> bool {
        self.counter <= Self::get_min_counter(replica_time + Self::MAX_LEAD)
    }
}
