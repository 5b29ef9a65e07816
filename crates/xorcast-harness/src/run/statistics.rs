//! The `statistics` of report.json.

use std::collections::BTreeMap;
use std::time::Instant;

use serde::Serialize;
use xorcast_radio::CellStatistics;

use super::Stage;
use crate::{LocalCluster, ProcessKind, Usage};

#[derive(Serialize)]
pub struct Statistics {
    /// Relates the times in logs to those in records.
    pub time_zero_unix_s: i64,
    /// The longest time by which the replay of a phone's event was behind its schedule.
    pub max_replay_delay_s: f64,
    pub longest_stall_s: f64,
    pub cells: Vec<CellStatistics>,
    stages: BTreeMap<Stage, StageStatistics>,
    #[serde(skip)]
    stage_start: Instant,
}

#[derive(Serialize)]
struct StageStatistics {
    wall_s: f64,
    /// Of all processes except the harness.
    cpu_s: f64,
    /// CPU time within the stage, and memory at its end.
    processes: BTreeMap<ProcessKind, Usage>,
}

impl Default for Statistics {
    fn default() -> Self {
        let (cells, stages) = Default::default();
        Self {
            time_zero_unix_s: 0,
            max_replay_delay_s: 0.0,
            longest_stall_s: 0.0,
            cells,
            stages,
            stage_start: Instant::now(),
        }
    }
}

impl Statistics {
    pub fn end_stage(&mut self, stage: Stage, cluster: &LocalCluster) {
        let mut processes = cluster.measure_usage();
        for (kind, usage) in &mut processes {
            usage.cpu_s -= self.stages.values().map(|earlier| earlier.processes[kind].cpu_s).sum::<f64>();
            usage.cpu_wait_s -= self.stages.values().map(|earlier| earlier.processes[kind].cpu_wait_s).sum::<f64>();
        }
        let cpu_s = processes.values().map(|usage| usage.cpu_s).sum::<f64>() - processes[&ProcessKind::Harness].cpu_s;
        let wall_s = std::mem::replace(&mut self.stage_start, Instant::now()).elapsed().as_secs_f64();
        self.stages.insert(stage, StageStatistics { wall_s, cpu_s, processes });
    }
}
