//! Format version 2, which release 0.2.0 stored. A method returns `None` if its command was rejected.

mod catalog;
mod replay;
mod totals;

pub use catalog::*;
pub use replay::*;
pub use totals::*;
