//! Turns periodic samples of the replicas' and origins' counters into venue-wide totals and a time series.
//!
//! Counters restart with their process, and a process can miss samples, so the totals accumulate differences.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::{CellView, Crowd, Interval, RequestCounts, format_count, sum_crowds};

const MAX_INTERVAL_COUNT: usize = 150;

/// One replica's figures.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReplicaSample {
    /// Changes when the replica restarts.
    pub process_start_us: u64,
    /// Indexed by cell.
    pub cells: Vec<CellSample>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CellSample {
    pub counts: RequestCounts,
    /// Present while the replica plans the cell.
    pub planner: Option<PlannerSample>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PlannerSample {
    pub epoch_counter: u64,
    pub crowd: Crowd,
    pub open_request_count: u64,
    pub bus_mbit_s: f64,
}

#[derive(Default)]
pub struct History {
    cells: Vec<CellView>,
    intervals: VecDeque<Interval>,
    last_time_s: Option<f64>,
    /// The last sample of each process, with its time.
    replica_samples: BTreeMap<usize, (f64, ReplicaSample)>,
    origin_samples: BTreeMap<usize, (f64, u64)>,
}

impl History {
    pub fn new(cell_count: usize) -> Self {
        Self { cells: vec![CellView::default(); cell_count], ..Self::default() }
    }

    /// `None` stands for a process that did not answer. `origin_bytes` holds each origin's counter of capped egress.
    pub fn add_samples(&mut self, time_s: f64, replicas: &[Option<&ReplicaSample>], origin_bytes: &[Option<u64>]) {
        let last_time_s = self.last_time_s.replace(time_s);
        let mut interval = Interval { end_s: time_s, ..Interval::default() };
        for (index, sample) in replicas.iter().enumerate() {
            let Some(sample) = *sample else { continue };
            let previous = self.replica_samples.insert(index, (time_s, sample.clone()));
            let previous = previous.filter(|(_, previous)| previous.process_start_us == sample.process_start_us);
            for (cell_index, (cell, current)) in self.cells.iter_mut().zip(&sample.cells).enumerate() {
                let mut difference = current.counts.clone();
                if let Some((previous_time_s, previous)) = &previous {
                    difference.combine_counts(&previous.cells[cell_index].counts, u64::saturating_sub);
                    // A difference over several intervals would show as a peak that did not happen.
                    if Some(*previous_time_s) == last_time_s {
                        interval.counts.add_counts(&difference);
                    }
                }
                cell.counts.add_counts(&difference);
            }
        }
        self.update_gauges(replicas);
        interval.crowd = sum_crowds(&self.cells);
        interval.origin_bytes_per_second = self.measure_origin_rate(time_s, origin_bytes);
        self.intervals.extend(last_time_s.map(|start_s| Interval { duration_s: time_s - start_s, ..interval }));
        self.intervals.drain(..self.intervals.len().saturating_sub(MAX_INTERVAL_COUNT));
    }

    pub fn get_cells(&self) -> &[CellView] {
        &self.cells
    }

    /// Lists the intervals with times relative to the last sample.
    pub fn list_intervals(&self) -> Vec<Interval> {
        let now_s = self.last_time_s.unwrap_or(0.0);
        self.intervals.iter().map(|interval| Interval { end_s: interval.end_s - now_s, ..interval.clone() }).collect()
    }

    /// Takes each cell's gauges from the planner with the highest epoch.
    fn update_gauges(&mut self, replicas: &[Option<&ReplicaSample>]) {
        for (cell_index, cell) in self.cells.iter_mut().enumerate() {
            let planners = (replicas.iter().enumerate())
                .filter_map(|(replica, sample)| Some((replica, sample.as_ref()?.cells.get(cell_index)?.planner?)));
            let planner = planners.max_by_key(|(_, planner)| planner.epoch_counter);
            cell.crowd = planner.map_or(Crowd::default(), |(_, planner)| planner.crowd);
            cell.detail = Some(planner.map_or("no planner".to_owned(), |(replica, planner)| {
                let open_count = format_count(planner.open_request_count);
                format!(
                    "replica {replica} plans {open_count} requests; the bus carries {:.0} Mbit/s",
                    planner.bus_mbit_s
                )
            }));
        }
    }

    fn measure_origin_rate(&mut self, time_s: f64, origin_bytes: &[Option<u64>]) -> Option<f64> {
        let rates = origin_bytes.iter().enumerate().filter_map(|(index, &byte_count)| {
            let (previous_time_s, previous_count) = self.origin_samples.insert(index, (time_s, byte_count?))?;
            Some(byte_count?.checked_sub(previous_count)? as f64 / (time_s - previous_time_s))
        });
        rates.reduce(|sum, rate| sum + rate)
    }
}
