//! The origin ledger and the arrival history.

use super::*;

const SCENARIO_COUNT: usize = 5;
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScenarioLoad {
    pub summed_rate: u64,
    pub peak_rate: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellLoad {
    pub cell: CellId,
    pub measured_at: Timestamp,
    pub expires_at: Timestamp,
    pub scenarios: [ScenarioLoad; SCENARIO_COUNT],
    pub moving_rate: u64,
    pub largest_request_rate: u64,
    pub occupied_bus_rate: u64,
    pub sharer_count: u32,
    pub has_failed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Booking {
    pub load: CellLoad,
    pub limits: [Option<u64>; SCENARIO_COUNT],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginLedger {
    pub loads: BTreeMap<CellId, CellLoad>,
}

impl OriginLedger {
    pub fn try_book(&mut self, booking: Booking) -> bool {
        let is_allowed = self.is_within_limits(&booking);
        if is_allowed {
            self.record_load(booking.load);
        }
        is_allowed
    }

    pub fn record_load(&mut self, load: CellLoad) {
        let recorded = self.loads.entry(load.cell).or_default();
        if recorded.measured_at <= load.measured_at {
            *recorded = load;
        }
    }

    pub fn correct_times(&mut self, now: Timestamp, latest_time: Timestamp) {
        for load in self.loads.values_mut().filter(|load| load.measured_at > latest_time) {
            (load.measured_at, load.expires_at) = (now, now + (load.expires_at - load.measured_at));
        }
    }

    pub fn is_within_limits(&self, Booking { load, limits }: &Booking) -> bool {
        let others = self.loads.values().filter(|other| other.cell != load.cell && load.measured_at < other.expires_at);
        limits.iter().enumerate().all(|(index, limit)| {
            let rates = others.clone().chain([load]).map(|load| load.scenarios[index].summed_rate);
            limit.is_none_or(|limit| rates.fold(0, u64::saturating_add) <= limit)
        })
    }
}

const HISTORY_LENGTH: usize = 256;
const RECENT_COUNT_PER_CELL: u64 = 100;
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClassCounts {
    pub request_count: u64,
    pub work: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrivalCounts {
    pub classes: BTreeMap<u8, ClassCounts>,
    pub base_work: u64,
}

impl ArrivalCounts {
    pub fn count_requests(&self) -> u64 {
        self.classes.values().map(|class| class.request_count).fold(0, u64::saturating_add)
    }

    fn combine(&mut self, other: &Self, combine: fn(u64, u64) -> u64) {
        for (&index, other) in &other.classes {
            let own = self.classes.entry(index).or_default();
            *own = ClassCounts {
                request_count: combine(own.request_count, other.request_count),
                work: combine(own.work, other.work),
            };
        }
        self.base_work = combine(self.base_work, other.base_work);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrivalReport {
    pub cell: CellId,
    pub second: u64,
    pub totals: ArrivalCounts,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellArrivals {
    pub totals: ArrivalCounts,
    pub recent_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrivalHistory {
    pub cells: BTreeMap<CellId, CellArrivals>,
    pub recent: ArrivalCounts,
    pub is_rounding_up: bool,
    pub second_counts: VecDeque<u64>,
    pub last_second: u64,
}

impl ArrivalHistory {
    pub fn record_report(&mut self, &ArrivalReport { cell, second, ref totals }: &ArrivalReport) {
        let (cell, mut added) = (self.cells.entry(cell).or_default(), totals.clone());
        added.combine(&cell.totals, u64::saturating_sub);
        cell.totals.combine(totals, u64::max);
        cell.recent_count = cell.recent_count.saturating_add(added.count_requests());
        self.recent.combine(&added, u64::saturating_add);
        if self.recent.count_requests() > RECENT_COUNT_PER_CELL * (self.cells.len() as u64 + 2) {
            // Alternating the rounding keeps small counts unbiased.
            self.is_rounding_up = !self.is_rounding_up;
            self.recent.combine(
                &self.recent.clone(),
                if self.is_rounding_up { |count, _| count.div_ceil(2) } else { |count, _| count / 2 },
            );
            self.cells.values_mut().for_each(|cell| cell.recent_count /= 2);
        }
        // A much earlier second shows that a wrong clock has been corrected.
        if second.abs_diff(self.last_second) >= HISTORY_LENGTH as u64 {
            (self.second_counts, self.last_second) = (VecDeque::new(), second);
        }
        (self.last_second..second).for_each(|_| self.second_counts.push_front(0));
        self.last_second = self.last_second.max(second);
        self.second_counts.resize(HISTORY_LENGTH, 0);
        let count = &mut self.second_counts[(self.last_second - second) as usize];
        *count = count.saturating_add(added.count_requests());
    }
}
