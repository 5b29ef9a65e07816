//! What a phone reports about itself.

use xorcast_net::{ConnectionFault, Rejection};
use xorcast_phone_core::placement::FillProgress;
use xorcast_proto::CellId;

use crate::error::FillError;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    pub connected_replica_count: usize,
    /// Why a replica refused the latest connection attempt, such as an expired token.
    pub rejection: Option<Rejection>,
    /// While no replica is connected, why the latest attempt has failed, unless it was rejected.
    pub connection_fault: Option<ConnectionFault>,
    /// `None` without a radio link.
    pub radio_cell: Option<CellId>,
    pub has_consent: bool,
    /// The phone has consent and a radio link, is not suspended, and is within its [`crate::SharingLimits`].
    pub is_sharing: bool,
    pub fill: FillProgress,
    pub fill_error: Option<FillError>,
}
