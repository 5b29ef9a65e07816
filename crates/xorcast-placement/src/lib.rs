//! Decides what each phone stores.
//!
//! - [`allocate_storage`] divides a typical phone's quota among the clips.
//! - [`Allocation::build_assignment`] turns that into one role's ordered entries for its own quota.
//! - [`list_pieces`] names the pieces of an entry.
//!
//! The last two use only integers, so every platform computes the same result. [`allocate_storage`] uses floating point:
//! one replica computes an allocation, and the others receive it.

mod allocation;
mod assignment;
mod cell_allocation;
mod clip_allocation;
mod complete;
mod coverage;
mod minimums;
mod model;
mod obsolete_layouts;
mod optimizer;
mod permutation;
mod piece_list;
mod renditions;
mod storage;

pub use allocation::*;
pub use assignment::*;
pub use cell_allocation::CellAllocation;
pub use clip_allocation::*;
pub use complete::*;
pub use coverage::*;
pub use minimums::{MAX_TOP_UP_EXPANSION, TOP_UP_DURATION_S};
pub use obsolete_layouts::list_obsolete_layouts;
pub use piece_list::list_pieces;
