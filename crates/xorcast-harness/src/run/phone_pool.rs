//! The replays of all phones of this host.

use std::sync::Arc;

use anyhow::Result;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use xorcast_workload::Workload;

use super::clock::MatchClock;
use super::host_assignment::HostAssignment;
use super::link::Channels;
use super::link_proxy::LinkProxy;
use super::observations::{Observations, SharedObservations};
use super::phone_replay::{PhoneReplay, ReplayContext};
use crate::PhoneLauncher;

const CONCURRENT_FILLS_PER_CORE: usize = 16;

/// Dropping it kills the phones.
#[derive(Default)]
pub struct PhonePool {
    observations: Vec<SharedObservations>,
    tasks: JoinSet<Result<()>>,
    clock: watch::Sender<Option<MatchClock>>,
    is_live: watch::Sender<bool>,
    tolerates_exits: bool,
    pub channels: Arc<Channels>,
}

impl PhonePool {
    /// With `tolerates_exits`, a phone that exits during placement counts as crashed, and does not end the run.
    pub fn new(tolerates_exits: bool) -> Self {
        Self { tolerates_exits, ..Self::default() }
    }

    /// Starts the phones, which enrol and fill their caches.
    pub fn start_phones(&mut self, workload: Arc<Workload>, launcher: Arc<PhoneLauncher>, assignment: &HostAssignment) {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let fill_permits = Semaphore::new(CONCURRENT_FILLS_PER_CORE * core_count);
        let (host, clock) = (assignment.host.clone(), self.clock.subscribe());
        self.channels = Arc::new(Channels::for_workload(&workload));
        let context = Arc::new(ReplayContext {
            channels: self.channels.clone(),
            host,
            start_time_s: workload.get_start_time_s(),
            workload,
            launcher,
            fill_permits,
            clock,
            link_proxy: LinkProxy::new(self.is_live.subscribe()).into(),
            tolerates_exits: self.tolerates_exits,
        });
        for (&phone_index, event_indexes) in &assignment.phones {
            let observations = SharedObservations::default();
            self.tasks
                .spawn(PhoneReplay::new(context.clone(), phone_index, observations.clone()).run(event_indexes.clone()));
            self.observations.push(observations);
        }
    }

    pub fn start_replay(&self, clock: MatchClock) {
        self.is_live.send_replace(true);
        self.clock.send_replace(Some(clock));
    }

    pub fn map_observations<T>(&self, read: impl Fn(&mut Observations) -> T) -> impl Iterator<Item = T> {
        self.observations.iter().map(move |observations| read(&mut observations.lock()))
    }

    pub fn count_phones(&self, is_counted: impl Fn(&mut Observations) -> bool) -> usize {
        self.map_observations(is_counted).map(usize::from).sum()
    }

    /// Returns an error if a phone could not be started, or has exited during placement.
    pub fn check_phones(&mut self) -> Result<()> {
        self.tasks.try_join_next().unwrap_or(Ok(Ok(())))?
    }

    pub async fn kill_phones(&mut self) {
        self.tasks.shutdown().await;
    }
}
