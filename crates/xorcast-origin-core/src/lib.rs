//! The origin's state machine: authorization, queues and the egress cap. It performs no I/O.
//!
//! A driver passes each request through [`verify_request`] to [`Origin::handle_request`], calls
//! [`Origin::handle_timeout`] at [`Origin::next_timeout`], and delivers the [`OriginOutput`] values.
//!
//! The cap belongs to the venue, so each origin sends under the shares of it that it holds (see [`ShareVoter`]). An origin
//! that can get no share answers `Unavailable`, and the phone tries the next one.

mod authorization;
mod channel_meter;
mod limiter;
mod link;
mod origin;
mod queue;
mod read_ahead;
mod selection;
mod sendable;
mod shares;
mod source;
mod transfer;

pub use authorization::{VerifiedFill, VerifiedRequest, verify_fill, verify_request};
pub use origin::{CONNECTION_WINDOW_BYTES, Origin, OriginConfig, OriginOutput};
pub use queue::{ConnectionId, MAX_FETCHES_PER_CONNECTION, MAX_QUEUED_FETCHES};
pub use read_ahead::ChunkRead;
pub use shares::{
    MIN_SHARE_REQUEST_INTERVAL, SHARE_COUNT, SHARE_REQUEST_INTERVAL, ShareRequest, ShareVote, ShareVoter,
    VOTE_DURATION, Voter,
};
pub use source::{ClipPieces, DamagedPiece, MemoryClip, MemorySource, PieceSource};
