//! The phone's state machines, without I/O.
//!
//! [`Phone`] handles delivery. Its driver passes each input with the current time, performs the [`Output`]s in order,
//! and calls [`Phone::handle_timeout`] at [`Phone::next_timeout`], which any input can change.

mod assembly;
mod audit;
mod codeword;
mod correction;
mod decode_rate;
mod download;
mod fetcher;
mod interface;
mod job;
mod link_meter;
mod liveness;
mod liveness_monitor;
mod lost_clip;
mod offered_clip;
mod phone;
pub mod placement;
mod planner_clock;
mod playback_clock;
mod playheads;
mod prefetches;
mod rate_sample;
mod router;
mod seek;
mod segment_deadlines;
mod segment_download;
mod segment_task;
mod storage;
mod surplus_repair;
mod symbol_check;
mod symbol_store;
mod withholding;

pub use assembly::{ClipAssembler, SegmentPieces, has_clip_hash};
pub use decode_rate::measure_decode_rate;
pub use interface::*;
pub use job::{Job, JobResult, JobWorkspace};
pub use liveness_monitor::{LIVENESS_ECHO_ID, LIVENESS_POLL_INTERVAL, LivenessMonitor, ProbeAction, ProbePolicy};
pub use phone::{LONG_PAUSE, Phone, SegmentRemainder};
pub use router::{RoutedMessage, SessionMessage, route_message};
pub use storage::*;
