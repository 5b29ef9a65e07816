//! What the threads of a replica share, and the delivery of the state machines' outputs.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::watch;
use xorcast_control::{CellInput, CellStatistics, ControlConfig, Output, ReplicaInput};
use xorcast_net::{
    Claims, ClusterConfig, ClusterSurvey, ConfigError, CoordinatorSecrets, NodeReport, Survey, TokenCache, TokenError,
};
use xorcast_origin_core::ShareVoter;
use xorcast_proto::{CellId, CoordinatorMessage, PhoneId, ReplicaIndex, Timestamp, VenueParameters};
use xorcast_raft::RaftNode;

use crate::command_level::CheckedProposer;
use crate::confirmation::acknowledge_placement;
use crate::input_lag::InputLag;
use crate::mailbox::Mailbox;
use crate::metrics::Metrics;
use crate::monitor::Monitor;
use crate::order_log::OrderLog;
use crate::origin_tokens::OriginTokens;
use crate::peer_link::PeerLink;
use crate::peers::Peers;
use crate::phone_table::PhoneTable;
use crate::venue::SharedVenue;

/// What the `replica` thread publishes.
#[derive(Clone, Default, PartialEq)]
pub struct ReplicaView {
    /// The replica has caught up with the replicated state, is not shutting down, and has no wrong clock.
    pub is_ready: bool,
    /// The planners have recently been slow, so bulk work waits.
    pub is_overloaded: bool,
    pub reachable_peers: Vec<ReplicaIndex>,
    pub planned_cells: Vec<CellId>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum ClockState {
    /// No majority has answered yet.
    #[default]
    Unknown,
    /// The clock counts as right only because of the replica's index, so the first origin can overrule it.
    Tied {
        /// The lead over the earliest of the tied clocks.
        lead_s: f64,
    },
    Confirmed,
    Wrong {
        offset_s: f64,
    },
}

impl ClockState {
    /// Returns how far the clock can be ahead. A token has expired only if it has by a clock that is this much behind.
    pub fn get_possible_lead(self) -> std::time::Duration {
        match self {
            Self::Tied { lead_s } | Self::Wrong { offset_s: lead_s } => {
                std::time::Duration::from_secs_f64(lead_s.max(0.0))
            }
            Self::Unknown | Self::Confirmed => std::time::Duration::ZERO,
        }
    }

    pub fn is_wrong(self) -> bool {
        matches!(self, Self::Wrong { .. })
    }
}

pub struct CellHandle {
    pub mailbox: Mailbox<CellInput>,
    pub statistics: Mutex<CellStatistics>,
}

pub struct Context {
    /// The configuration with which the replica started. Take addresses from `latest_config`.
    pub config: ClusterConfig,
    pub started_at: Timestamp,
    pub latest_config: watch::Sender<Arc<ClusterConfig>>,
    pub config_adopted_at: Mutex<Timestamp>,
    pub replica_survey: watch::Sender<Survey>,
    pub origin_survey: Mutex<Survey>,
    pub origin_tokens: OriginTokens,
    pub clock_state: watch::Sender<ClockState>,
    pub secrets: CoordinatorSecrets,
    pub control_config: watch::Sender<Arc<ControlConfig>>,
    /// The revision of the configuration that is in effect.
    pub config_revision: AtomicU64,
    pub peers: Peers,
    pub venue: Arc<SharedVenue>,
    pub raft: RaftNode<SharedVenue>,
    pub proposer: CheckedProposer,
    pub phones: PhoneTable,
    pub verified_tokens: TokenCache,
    pub input_lag: InputLag,
    /// See [`xorcast_control::CellController::set_running_period`].
    pub running_period: Mutex<Range<Timestamp>>,
    pub cells: Vec<CellHandle>,
    pub replica_mailbox: Mailbox<ReplicaInput>,
    pub replica_view: watch::Sender<ReplicaView>,
    pub is_shutting_down: watch::Sender<bool>,
    /// See [`crate::log_lag`].
    pub is_lagging: AtomicBool,
    /// See [`crate::commit_stall`].
    pub is_commit_stalled: AtomicBool,
    /// Indexed by replica.
    pub links: Vec<PeerLink>,
    pub share_voter: Mutex<ShareVoter>,
    pub order_log: Option<OrderLog>,
    pub metrics: Metrics,
    pub monitor: Monitor,
}

impl Context {
    pub async fn wait_until_ready(&self) {
        drop(self.replica_view.subscribe().wait_for(|view| view.is_ready).await);
    }

    /// Returns whether this replica and its reachable peers are a majority.
    pub fn has_majority(&self) -> bool {
        self.replica_view.borrow().reachable_peers.len() >= self.peers.count_replicas() / 2
    }

    /// Returns whether the replica may plan cells and answer requests.
    pub fn is_available(&self) -> bool {
        !*self.is_shutting_down.borrow() && !self.clock_state.borrow().is_wrong() && !self.is_lagging()
    }

    pub fn is_lagging(&self) -> bool {
        self.is_lagging.load(Ordering::Relaxed)
    }

    pub fn get_latest_config(&self) -> Arc<ClusterConfig> {
        self.latest_config.borrow().clone()
    }

    /// Returns the committed configuration if the replica has not adopted it yet.
    pub fn find_later_committed_config(&self) -> Result<Option<ClusterConfig>, ConfigError> {
        let (revision, state) = (self.get_latest_config().revision, self.venue.read_state());
        let committed = state.get_config();
        (committed.revision > revision).then(|| ClusterConfig::parse_known_keys(&committed.text)).transpose()
    }

    pub fn get_committed_config(&self) -> Result<Arc<ClusterConfig>, ConfigError> {
        Ok(self.find_later_committed_config()?.map_or_else(|| self.get_latest_config(), Arc::new))
    }

    /// Returns the latest periodic samples.
    pub fn get_survey(&self) -> ClusterSurvey {
        let replicas = self.replica_survey.borrow().clone();
        ClusterSurvey { replicas, origins: self.origin_survey.lock().clone() }
    }

    pub fn needs_restart(&self, latest: &ClusterConfig) -> bool {
        ClusterConfig { venue: self.get_parameters(), ..ClusterConfig::clone(&self.config) }.needs_restart(latest)
    }

    /// Returns the parameters that are in effect. Unlike those of `config`, they follow changes that need no restart.
    pub fn get_parameters(&self) -> VenueParameters {
        self.control_config.borrow().parameters.clone()
    }

    pub fn build_node_report(&self) -> NodeReport {
        let is_clock_confirmed = *self.clock_state.borrow() == ClockState::Confirmed;
        let is_caught_up = self.replica_view.borrow().is_ready;
        let is_ready = is_caught_up && self.is_available() && self.has_majority();
        // Until the replica has caught up, its state can be that of an earlier rollout.
        let is_admission_paused = is_ready && self.venue.read_state().is_paused_for_rollout();
        let config = self.get_latest_config();
        let report = NodeReport::new(self.config_revision.load(Ordering::Relaxed), &config, self.started_at);
        let report = NodeReport { needs_restart: self.needs_restart(&config), ..report };
        let connected_replicas = self.replica_view.borrow().reachable_peers.iter().map(|peer| peer.0.into()).collect();
        let is_origin_alive = match is_ready {
            true => self.venue.read_state().get_origin_health().iter().map(|origin| origin.is_alive).collect(),
            false => Vec::new(),
        };
        let agreeing_origin_count =
            self.origin_survey.lock().list_samples().filter(|(_, sample)| !sample.excludes_clock_offset(0.0)).count();
        NodeReport {
            command_level: xorcast_control::CommandLevel::SUPPORTED.into(),
            is_clock_confirmed,
            agreeing_origin_count,
            is_ready,
            is_admission_paused,
            connected_replicas,
            is_origin_alive,
            applied_log_index: self.raft.get_status().applied_log_index,
            log_write_s: self.raft.get_write_duration().as_secs_f64(),
            ..report
        }
    }

    pub fn check_revocation(&self, claims: &Claims) -> Result<(), TokenError> {
        let is_revoked = claims.is_revoked(|id| self.venue.read_state().get_revoked_token_ids().contains(id));
        if is_revoked { Err(TokenError::Revoked) } else { Ok(()) }
    }

    pub fn send_to_phone(&self, phone: PhoneId, message: &CoordinatorMessage) {
        self.metrics.sent_traffic.record_message(message, self.phones.send_message(phone, message));
    }

    /// Delivers `output` without waiting.
    pub fn deliver_output(self: &Arc<Self>, output: Output) {
        match output {
            Output::Phone { phone, message: CoordinatorMessage::PlacementRecorded { sequence, .. } } => {
                acknowledge_placement(self.clone(), phone, sequence);
            }
            Output::Phone { phone, message } => self.send_to_phone(phone, &message),
            Output::Cell { cell, input } => self.cells[cell.0 as usize].mailbox.send_internal(input),
            Output::Replica(input) => self.replica_mailbox.send_internal(input),
            Output::Heartbeat { replica, heartbeat } => {
                self.links[usize::from(replica.0)].heartbeat.send_replace(Some(heartbeat));
            }
            Output::Propose { id, command } => {
                let (context, start_time) = (self.clone(), Instant::now());
                self.proposer.submit_command(&command, move |response| {
                    if let Some(response) = response {
                        context.metrics.commit_seconds.observe(start_time.elapsed().as_secs_f64());
                        context.deliver_output(id.into_output(response));
                    }
                });
            }
            Output::Optimize(mut job) => {
                let context = self.clone();
                tokio::spawn(async move {
                    // The job needs the committed parameters. If those need a restart, it ends the wait.
                    let revision = context.venue.read_state().get_config().revision;
                    let is_usable = |latest: &Arc<ClusterConfig>| {
                        let running = ClusterConfig { venue: context.get_parameters(), ..(**latest).clone() };
                        latest.revision >= revision && !running.needs_restart(latest)
                    };
                    if let Ok(latest) = context.latest_config.subscribe().wait_for(is_usable).await {
                        job.set_parameters(&latest.venue);
                    }
                    tokio::task::spawn_blocking(move || context.deliver_output(job.run()));
                });
            }
        }
    }

    /// Delivers the outputs of a phone's session, and waits while a queue is full.
    pub async fn deliver_session_outputs(self: &Arc<Self>, outputs: &mut Vec<Output>) {
        for output in outputs.drain(..) {
            match output {
                Output::Cell { cell, input } => self.cells[cell.0 as usize].mailbox.send_from_phone(input).await,
                Output::Replica(input) => self.replica_mailbox.send_from_phone(input).await,
                output => self.deliver_output(output),
            }
        }
    }
}
