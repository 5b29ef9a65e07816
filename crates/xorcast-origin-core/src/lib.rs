//! The origin's state machine: authorization, queues and the egress cap. It performs no I/O.
//!
//! A driver passes each request through [`verify_request`] to [`Origin::handle_request`], calls
//! [`Origin::handle_timeout`] at [`Origin::next_timeout`], and delivers the [`OriginOutput`] values.
//!
//! The cap belongs to the venue, so each origin sends under the shares of it that it holds (see [`ShareVoter`]). An origin
//! that can get no share answers `Unavailable`, and the phone tries the next one.

mod authorization;
mod channel_meter;
mod chunk_read;
mod clip_pieces;
mod config;
mod keys;
mod limiter;
mod link;
mod origin;
mod output;
mod queue;
mod read_ahead;
mod selection;
mod sendable;
mod shares;
mod source;
mod transfer;
mod wire_bytes;

pub use authorization::{VerifiedFill, VerifiedRequest, verify_fill, verify_request};
pub use chunk_read::ChunkRead;
pub use clip_pieces::{ClipPieces, DamagedPiece};
pub use config::OriginConfig;
pub use keys::ConnectionId;
pub use origin::{CONNECTION_WINDOW_BYTES, Origin};
pub use output::OriginOutput;
pub use queue::{MAX_FETCHES_PER_CONNECTION, MAX_QUEUED_FETCHES};
pub use shares::{
    MIN_SHARE_REQUEST_INTERVAL, SHARE_COUNT, SHARE_REQUEST_INTERVAL, ShareRequest, ShareVote, ShareVoter,
    VOTE_DURATION, Voter,
};
pub use source::{MemoryClip, MemorySource, PieceSource};
