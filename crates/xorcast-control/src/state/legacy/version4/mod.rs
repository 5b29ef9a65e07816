//! Format version 4, which release 0.4.0 stored: a copy of that release's types, and of the code that its commands reach.
//!
//! The modules share one namespace. `convert` relies on the names of fields and variants.

mod admission;
mod allocation;
mod api_types;
mod api_writes;
mod attendance;
mod catalog;
mod command;
mod demand;
mod operations;
mod phones;
mod replay;
mod reports;
mod requests;
mod restoration;
mod staged_parts;
mod totals;
mod upgrade;
mod validation;
mod values;
mod write_revisions;

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Add, Range, Sub};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use xorcast_coding::VerifyingKey;
use xorcast_proto::wire::encode_message;

pub use self::upgrade::upgrade_state;
pub use self::{
    admission::*, allocation::*, api_types::*, api_writes::*, attendance::*, catalog::*, command::*, demand::*,
    operations::*, phones::*, replay::*, reports::*, requests::*, restoration::*, staged_parts::*, totals::*,
    validation::*, values::*, write_revisions::*,
};
