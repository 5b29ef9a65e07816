//! What the driver of the origin has to do.

use xorcast_proto::OriginResponse;

use crate::{ConnectionId, ShareRequest, Voter};

/// Over any one second, the `charged_bytes` of all origins' outputs sum to at most the cap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OriginOutput {
    Send {
        connection: ConnectionId,
        response: OriginResponse,
        charged_bytes: u64,
    },
    /// The driver may send the next `byte_count` bytes of the fill or write. The placement phase charges nothing for a write.
    SendFill {
        connection: ConnectionId,
        byte_count: u64,
        charged_bytes: u64,
    },
    /// For the voter's [`Origin::handle_share_request`] or [`crate::ShareVoter::handle_request`].
    RequestShares {
        voter: Voter,
        request: ShareRequest,
    },
}

impl OriginOutput {
    pub fn charged_bytes(&self) -> u64 {
        match self {
            Self::Send { charged_bytes, .. } | Self::SendFill { charged_bytes, .. } => *charged_bytes,
            Self::RequestShares { .. } => 0,
        }
    }
}
