//! The venue's recent requests: how many arrived in each second, in which cells, and what they cost.
//!
//! The replicated state owns the history, so a new planner prices like its predecessor. Applying a report only adds
//! and halves integers. Reports are cumulative, so a lost or repeated one changes no total.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use xorcast_proto::{CellId, Timestamp};

use crate::PeakClaim;
use crate::peak_claims::PeakClaims;

/// Costs are counted in classes of geometrically growing width. Stored reports depend on it.
const CLASSES_PER_DOUBLING: f64 = 12.0;
/// Lower costs share one class.
const MIN_CLASS_COST: f64 = 16.0;
/// Seconds whose counts are kept.
const HISTORY_LENGTH: usize = 256;
/// The recent counts are halved when they exceed this many requests for each reporting cell and two more.
const RECENT_COUNT_PER_CELL: u64 = 100;

/// Returns the position of `cost`, where class `i` spans the positions from `i` to `i + 1`.
fn get_class_position(cost: f64) -> f64 {
    CLASSES_PER_DOUBLING * (cost / MIN_CLASS_COST).log2()
}

/// The requests of one class of the cost that the price can save: that of the original, less that of a low rendition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct ClassCounts {
    request_count: u64,
    /// The work that the price can save.
    work: u64,
}

/// A request's *work* is the transmissions that it adds. Its *cost* leaves out what later requests will share.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrivalCounts {
    classes: BTreeMap<u8, ClassCounts>,
    /// The work of the low renditions, which no price saves.
    base_work: u64,
}

impl ArrivalCounts {
    pub fn add_request(&mut self, priced_cost: f64, priced_work: f64, base_work: f64) {
        let class = self.classes.entry(get_class_position(priced_cost) as u8).or_default();
        class.request_count += 1;
        class.work += priced_work as u64;
        self.base_work += base_work as u64;
    }

    pub(crate) fn count_requests(&self) -> u64 {
        self.classes.values().map(|class| class.request_count).fold(0, u64::saturating_add)
    }

    pub(crate) fn get_mean_work(&self) -> f64 {
        let work = self.classes.values().map(|class| class.work).fold(self.base_work, u64::saturating_add);
        work as f64 / self.count_requests().max(1) as f64
    }

    /// Returns whether some of the requests could have taken a low rendition.
    pub fn has_low_renditions(&self) -> bool {
        self.base_work > 0
    }

    /// Returns the share of the requests that cost less than `cost`.
    pub fn get_cost_quantile(&self, cost: f64) -> f64 {
        let cheaper = self.classes.range(..get_class_position(cost) as u8);
        cheaper.map(|(_, class)| class.request_count as f64).sum::<f64>() / self.count_requests().max(1) as f64
    }

    /// Returns the cost limit under which the requests would have made `mean_work` each; infinity if they made less.
    pub(crate) fn find_cost_limit(&self, mean_work: f64) -> f64 {
        let mut free_work = mean_work * self.count_requests() as f64 - self.base_work as f64;
        for (&index, class) in &self.classes {
            if class.work as f64 > free_work {
                let position = f64::from(index) + (free_work / class.work as f64).max(0.0);
                return MIN_CLASS_COST * (position / CLASSES_PER_DOUBLING).exp2();
            }
            free_work -= class.work as f64;
        }
        f64::INFINITY
    }

    /// Replaces each count with `combine` of it and of the same count of `other`, for the classes of `other`.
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

/// All requests of one cell, up to the end of `second`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrivalReport {
    pub cell: CellId,
    /// From [`get_second`].
    pub second: u64,
    pub totals: ArrivalCounts,
    /// The highest claim since the previous report.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peak_claim: Option<PeakClaim>,
}

pub fn get_second(time: Timestamp) -> u64 {
    time.0 / 1_000_000
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct CellArrivals {
    totals: ArrivalCounts,
    recent_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrivalHistory {
    cells: BTreeMap<CellId, CellArrivals>,
    recent: ArrivalCounts,
    is_rounding_up: bool,
    /// The venue's requests in `last_second` and in each earlier second.
    second_counts: VecDeque<u64>,
    last_second: u64,
    #[serde(default)]
    pub(crate) peak_claims: PeakClaims,
}

impl ArrivalHistory {
    pub fn record_report(&mut self, &ArrivalReport { cell, second, ref totals, peak_claim }: &ArrivalReport) {
        let (cell, mut added) = (self.cells.entry(cell).or_default(), totals.clone());
        added.combine(&cell.totals, u64::saturating_sub);
        if let Some(claim) = peak_claim.filter(|_| added.count_requests() > 0) {
            self.peak_claims.record_claim(second, claim);
        }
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

    /// Returns the totals from which a new planner of `cell` continues.
    pub fn get_totals(&self, cell: CellId) -> ArrivalCounts {
        self.cells.get(&cell).map(|cell| cell.totals.clone()).unwrap_or_default()
    }

    /// Returns the counts of about the last [`RECENT_COUNT_PER_CELL`] requests of each cell.
    pub fn get_recent(&self) -> &ArrivalCounts {
        &self.recent
    }

    pub(crate) fn count_recent(&self, cell: CellId) -> u64 {
        self.cells.get(&cell).map_or(0, |cell| cell.recent_count)
    }

    /// Returns the venue's requests in `second` and in each earlier one, latest first.
    pub(crate) fn list_counts(&self, second: u64) -> Vec<f64> {
        let get_count = |age: u64| {
            let index = (self.last_second + age).checked_sub(second)?;
            self.second_counts.get(index as usize).copied()
        };
        (0..HISTORY_LENGTH as u64).map(|age| get_count(age).unwrap_or(0) as f64).collect()
    }
}
