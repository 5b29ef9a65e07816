//! The origin's state machine: authorization, queues and the egress cap. It performs no I/O.
//!
//! A driver passes each request through [`verify_request`] to [`Origin::handle_request`], calls
//! [`Origin::handle_timeout`] at [`Origin::next_timeout`], and delivers the [`OriginOutput`] values.
//!
//! The cap belongs to the venue, so only the origin that holds the cap lease sends pieces (see [`LeaseVoter`]).
//! That is normally origin 0. The others answer `Unavailable`, and the phone tries the next origin. An origin to
//! which a phone then returns bids for the lease (see [`LeaseBid`]).

mod authorization;
mod bid;
mod lease;
mod limiter;
mod origin;
mod queue;
mod redirect;
mod selection;
mod source;
mod transfer;
mod voter_latency;

pub use authorization::{VerifiedFill, VerifiedRequest, verify_fill, verify_request};
pub use bid::LeaseBid;
pub use lease::{CAP_LEASE_DURATION, CAP_LEASE_RENEWAL_INTERVAL, CapSetting, LeaseRequest, LeaseVoter, Voter};
pub use origin::{CONNECTION_WINDOW_BYTES, Origin, OriginConfig, OriginOutput, PhoneContact};
pub use queue::{ConnectionId, MAX_FETCHES_PER_CONNECTION, MAX_QUEUED_FETCHES};
pub use source::{ClipPieces, DamagedPiece, MemoryClip, MemorySource, PieceSource};
