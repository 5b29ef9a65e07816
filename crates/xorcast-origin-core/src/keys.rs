//! What identifies a connection, a transfer and its position in the service order.

use xorcast_proto::{ChannelId, FetchId, Priority, Timestamp};

/// Stands for the channels of all phones that fill without stating one. They could all be on the same.
pub(crate) const UNKNOWN_CHANNEL: ChannelId = ChannelId(u64::MAX);

/// Names one connection of a phone, or one fill response. The driver chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

pub(crate) type FetchKey = (ConnectionId, FetchId);

/// Priority, [`Transfer::get_deadline`], [`Transfer::get_tiebreaker`], then arrival sequence.
pub(crate) type Rank = (Priority, Timestamp, u64, u64);
