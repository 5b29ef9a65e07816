//! The venue's ledger of origin work, which the replicated state owns. It only adds and compares integers.
//!
//! A booking commits together with its admission, so no takeover can spend capacity twice. A load is the cell's total,
//! not one request's addition, so work that no admission has booked also counts. Rates are in bytes per second.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use xorcast_proto::{CellId, Timestamp};

use crate::Scenario;

/// A constant load, such as that of silent requests, is reported again this long before its record expires.
const RENEWAL_MARGIN: Duration = Duration::from_secs(2);

/// The lowest origin rate that meets all of one cell's deadlines in one scenario.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScenarioLoad {
    /// The part that every cell needs at the same time.
    pub summed_rate: u64,
    /// The further part that only the cells that the fault hits need.
    pub peak_rate: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellLoad {
    pub cell: CellId,
    pub measured_at: Timestamp,
    /// From then on, only `sharer_count` counts.
    pub expires_at: Timestamp,
    /// In the order of [`Scenario::ALL`].
    pub scenarios: [ScenarioLoad; Scenario::ALL.len()],
    /// What the cell's expected movers need from another cell's bus, and what its busiest phone would.
    pub moving_rate: u64,
    pub largest_request_rate: u64,
    /// The part of a bus's configured goodput that is not free for movers.
    pub occupied_bus_rate: u64,
    pub sharer_count: u32,
    /// The cell is in an outage, and so counts against `tolerated_cell_outages`.
    pub has_failed: bool,
}

/// One admission's claim on the origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Booking {
    /// Includes the request.
    pub load: CellLoad,
    /// For each scenario to which the request adds work, the limit on the sum of the cells' `summed_rate`.
    pub limits: [Option<u64>; Scenario::ALL.len()],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginLedger {
    loads: BTreeMap<CellId, CellLoad>,
}

impl OriginLedger {
    /// Enters `booking` if it is within its limits, and returns whether it is.
    pub fn try_book(&mut self, booking: Booking) -> bool {
        let is_allowed = self.is_within_limits(&booking);
        if is_allowed {
            self.record_load(booking.load);
        }
        is_allowed
    }

    /// Replaces the cell's load, unless a later one has been recorded.
    pub fn record_load(&mut self, load: CellLoad) {
        let recorded = self.loads.entry(load.cell).or_default();
        if recorded.measured_at <= load.measured_at {
            *recorded = load;
        }
    }

    pub fn has_load_after(&self, time: Timestamp) -> bool {
        self.loads.values().any(|load| load.measured_at > time)
    }

    /// Moves the loads that were measured after `latest_time` to `now`. Each keeps its lifetime.
    pub fn correct_times(&mut self, now: Timestamp, latest_time: Timestamp) {
        for load in self.loads.values_mut().filter(|load| load.measured_at > latest_time) {
            (load.measured_at, load.expires_at) = (now, now + (load.expires_at - load.measured_at));
        }
    }

    pub(crate) fn is_within_limits(&self, Booking { load, limits }: &Booking) -> bool {
        let others = self.loads.values().filter(|other| other.cell != load.cell && load.measured_at < other.expires_at);
        limits.iter().enumerate().all(|(index, limit)| {
            let rates = others.clone().chain([load]).map(|load| load.scenarios[index].summed_rate);
            limit.is_none_or(|limit| rates.fold(0, u64::saturating_add) <= limit)
        })
    }

    /// Returns whether the load of `cell` counts at `now`, and is about to expire.
    pub fn is_expiring(&self, cell: CellId, now: Timestamp) -> bool {
        self.loads.get(&cell).is_some_and(|load| now < load.expires_at && load.expires_at <= now + RENEWAL_MARGIN)
    }

    /// A cell that has never reported counts as idle and empty.
    pub fn get_load(&self, cell: CellId, now: Timestamp) -> CellLoad {
        get_current_load(cell, self.loads.get(&cell), now)
    }

    /// Returns [`Self::get_load`] of each of the first `cell_count` cells, in one pass.
    pub(crate) fn iterate_loads(&self, cell_count: u32, now: Timestamp) -> impl Iterator<Item = CellLoad> {
        let mut recorded = self.loads.iter().peekable();
        (0..cell_count).map(CellId).map(move |cell| {
            get_current_load(cell, recorded.next_if(|&(&other, _)| other == cell).map(|(_, load)| load), now)
        })
    }
}

fn get_current_load(cell: CellId, recorded: Option<&CellLoad>, now: Timestamp) -> CellLoad {
    match recorded {
        Some(load) if now < load.expires_at => *load,
        load => CellLoad { cell, sharer_count: load.map_or(0, |load| load.sharer_count), ..CellLoad::default() },
    }
}
