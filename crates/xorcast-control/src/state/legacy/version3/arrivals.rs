//! The venue's recent requests.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

const HISTORY_LENGTH: usize = 256;
const RECENT_COUNT_PER_CELL: u64 = 100;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct ArrivalCounts {
    /// Each class has a request count and the work.
    classes: BTreeMap<u8, (u64, u64)>,
    base_work: u64,
}

#[derive(Deserialize)]
pub struct ArrivalReport {
    cell: u32,
    second: u64,
    totals: ArrivalCounts,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ArrivalHistory {
    /// Each cell has its totals and its recent count.
    cells: BTreeMap<u32, (ArrivalCounts, u64)>,
    recent: ArrivalCounts,
    is_rounding_up: bool,
    second_counts: VecDeque<u64>,
    last_second: u64,
}

impl ArrivalCounts {
    fn count_requests(&self) -> u64 {
        self.classes.values().map(|class| class.0).fold(0, u64::saturating_add)
    }

    fn combine_counts(&mut self, other: &Self, combine: impl Fn(u64, u64) -> u64) {
        for (&index, other) in &other.classes {
            let own = self.classes.entry(index).or_default();
            *own = (combine(own.0, other.0), combine(own.1, other.1));
        }
        self.base_work = combine(self.base_work, other.base_work);
    }
}

impl ArrivalHistory {
    pub fn record_report(&mut self, ArrivalReport { cell, second, totals }: ArrivalReport) {
        let ((cell_totals, recent_count), mut added) = (self.cells.entry(cell).or_default(), totals.clone());
        added.combine_counts(cell_totals, u64::saturating_sub);
        cell_totals.combine_counts(&totals, u64::max);
        *recent_count = recent_count.saturating_add(added.count_requests());
        self.recent.combine_counts(&added, u64::saturating_add);
        if self.recent.count_requests() > RECENT_COUNT_PER_CELL * (self.cells.len() as u64 + 2) {
            self.is_rounding_up = !self.is_rounding_up;
            let halve_count = |count: u64, _| if self.is_rounding_up { count.div_ceil(2) } else { count / 2 };
            self.recent.combine_counts(&self.recent.clone(), halve_count);
            self.cells.values_mut().for_each(|(_, recent_count)| *recent_count /= 2);
        }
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
