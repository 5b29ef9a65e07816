//! Decides which part of a phone handles each message of a replica, in the library and in the simulator alike.

use std::ops::Deref;
use std::time::Duration;

use xorcast_proto::{
    CatalogMessage, ConfigUpdate, CoordinatorMessage, DatagramKey, Hash, PieceListRange, RehearsalInvitation,
    ReplicaIndex,
};

use crate::Phone;

pub enum RoutedMessage {
    /// For [`Phone::handle_coordinator_message`].
    Delivery(CoordinatorMessage),
    /// For [`crate::placement::Placement::handle_message`].
    Placement(CoordinatorMessage),
    Session(SessionMessage),
    /// See [`Phone::is_stale_fill_command`].
    Stale,
}

/// The variants of [`CoordinatorMessage`] that no state machine handles.
pub enum SessionMessage {
    Disconnect { reconnect_after: Duration },
    Proof { range: PieceListRange, digest: Option<Hash> },
    Rehearse(Box<RehearsalInvitation>),
    EchoReply { id: u64 },
    Catalog(Box<CatalogMessage>),
    DatagramKey(DatagramKey),
    ConfigChanged(Box<ConfigUpdate>),
    TokenExpired,
}

/// Calls `get_phone` only for a message to the placement, so that an order takes no lock here.
pub fn route_message<P: Deref<Target = Phone>>(
    replica: ReplicaIndex,
    message: CoordinatorMessage,
    get_phone: impl FnOnce() -> P,
) -> RoutedMessage {
    use CoordinatorMessage::{
        AllocationChanged, Assignment, AssignmentChanged, ContentsRetired, EvictionPermitted, Fill, PlacementRecorded,
        PlacementRejected, WithdrawalRecorded,
    };
    RoutedMessage::Session(match message {
        CoordinatorMessage::Disconnect { reconnect_after } => SessionMessage::Disconnect { reconnect_after },
        CoordinatorMessage::Proof { range, digest } => SessionMessage::Proof { range, digest },
        CoordinatorMessage::Rehearse(invitation) => SessionMessage::Rehearse(invitation),
        CoordinatorMessage::EchoReply { id } => SessionMessage::EchoReply { id },
        CoordinatorMessage::Catalog(message) => SessionMessage::Catalog(message),
        CoordinatorMessage::DatagramKey(key) => SessionMessage::DatagramKey(key),
        CoordinatorMessage::ConfigChanged(update) => SessionMessage::ConfigChanged(update),
        CoordinatorMessage::TokenExpired => SessionMessage::TokenExpired,
        Assignment(_)
        | AssignmentChanged { .. }
        | ContentsRetired(_)
        | Fill(_)
        | AllocationChanged { .. }
        | PlacementRecorded { .. }
        | PlacementRejected { .. }
        | WithdrawalRecorded { .. }
        | EvictionPermitted { .. } => {
            let is_stale = get_phone().is_stale_fill_command(replica, &message);
            return if is_stale { RoutedMessage::Stale } else { RoutedMessage::Placement(message) };
        }
        message => return RoutedMessage::Delivery(message),
    })
}
