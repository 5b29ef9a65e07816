//! What the threads of a replica share, and the delivery of the state machines' outputs.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use parking_lot::Mutex;
use xorcast_cluster::{CoordinatorSecrets, RevocationCursor, RevocationLog, create_node_report};
use xorcast_config::ClusterConfig;
use xorcast_control::{CellInput, CellStatistics, Command, CommandError, CommandLevel, Output, ReplicaInput, Response};
use xorcast_net::{Claims, TokenCache, TokenError};
use xorcast_origin_core::ShareVoter;
use xorcast_proto::{CoordinatorMessage, PhoneId, Timestamp};
use xorcast_raft::{Application, RaftNode};
use xorcast_rollout::{ClockState, NodeReport};

use crate::command_level::CheckedProposer;
use crate::configs::Configs;
use crate::confirmation::confirm_placement;
use crate::health::Health;
use crate::input_lag::InputLag;
use crate::late_archive_table::LateArchives;
use crate::mailbox::Mailbox;
use crate::metrics::Metrics;
use crate::monitor::Monitor;
use crate::order_log::OrderLog;
use crate::origin_tokens::OriginTokens;
use crate::peer_link::PeerLink;
use crate::peers::Peers;
use crate::phone_table::PhoneTable;
use crate::surveys::Surveys;
use crate::venue::SharedVenue;

pub struct CellHandle {
    pub mailbox: Mailbox<CellInput>,
    pub statistics: Mutex<CellStatistics>,
}

/// A task that needs only some parts takes those as its parameters.
pub struct Context {
    pub started_at: Timestamp,
    pub configs: Configs,
    pub secrets: CoordinatorSecrets,
    pub health: Health,
    pub surveys: Surveys,
    pub peers: Peers,
    /// Indexed by replica.
    pub links: Vec<PeerLink>,
    pub venue: Arc<SharedVenue>,
    pub raft: RaftNode<SharedVenue>,
    pub proposer: CheckedProposer,
    pub phones: PhoneTable,
    pub verified_tokens: TokenCache,
    pub origin_tokens: OriginTokens,
    pub late_archives: LateArchives,
    pub revocation_log: Mutex<RevocationLog>,
    pub input_lag: InputLag,
    /// See [`xorcast_control::CellController::set_running_period`].
    pub running_period: Mutex<Range<Timestamp>>,
    pub cells: Vec<CellHandle>,
    pub replica_mailbox: Mailbox<ReplicaInput>,
    pub share_voter: Mutex<ShareVoter>,
    pub order_log: Option<OrderLog>,
    pub metrics: Metrics,
    pub monitor: Monitor,
}

impl Context {
    /// Returns a future that owns the context, so that a runtime can spawn `task`.
    pub fn bind_task<T, F: AsyncFnOnce(&Self) -> T>(self: &Arc<Self>, task: F) -> impl Future<Output = T> + use<T, F> {
        let context = self.clone();
        async move { task(&context).await }
    }

    pub fn build_node_report(&self) -> NodeReport {
        let is_clock_confirmed = *self.health.clock_state.borrow() == ClockState::Confirmed;
        let is_caught_up = self.health.view.borrow().is_ready;
        let is_ready = is_caught_up && self.health.is_available() && self.health.has_majority();
        // Until the replica has caught up, its state can be that of an earlier rollout.
        let is_admission_paused = is_ready && self.venue.read_state().is_paused_for_rollout();
        let config = self.configs.get_latest();
        let report = create_node_report(self.configs.revision.load(Ordering::Relaxed), &config, self.started_at);
        let report = NodeReport { needs_restart: self.configs.needs_restart(&config), ..report };
        let connected_replicas = self.health.view.borrow().reachable_peers.iter().map(|peer| peer.0.into()).collect();
        let is_origin_alive = match is_ready {
            true => self.venue.read_state().get_origin_health().iter().map(|origin| origin.is_alive).collect(),
            false => Vec::new(),
        };
        let agreeing_origin_count =
            self.surveys.origins.lock().list_samples().filter(|(_, sample)| !sample.excludes_clock_offset(0.0)).count();
        let is_restore_pending = self.raft.get_generation().restored_at.is_some_and(|restored_at| {
            let state = self.venue.read_state();
            !state.has_recorded_restore(restored_at) || state.get_unconfirmed_restore_time().is_some()
        });
        // This is read last, because a correction of the configuration precedes the confirmation.
        let is_config_superseded = self.venue.read_state().get_config().revision > config.revision;
        NodeReport {
            is_config_provisional: is_restore_pending || is_config_superseded || self.raft.get_generation().number == 0,
            command_level: xorcast_control::CommandLevel::SUPPORTED.into(),
            is_clock_confirmed,
            agreeing_origin_count,
            is_ready,
            is_admission_paused,
            connected_replicas,
            is_origin_alive,
            settled_write_revision: *self.venue.write_revision.borrow(),
            applied_log_index: self.raft.get_status().applied_log_index,
            log_write_s: self.raft.get_write_duration().as_secs_f64(),
            ..report
        }
    }

    pub fn check_revocation(&self, claims: &Claims) -> Result<(), TokenError> {
        let is_revoked = claims.is_revoked(|id| self.venue.read_state().get_revoked_token_ids().contains(id));
        if is_revoked { Err(TokenError::Revoked) } else { Ok(()) }
    }

    /// See [`RevocationLog::read_ids`].
    pub fn read_revocations(&self, cursor: Option<RevocationCursor>) -> (Vec<u64>, RevocationCursor) {
        let mut log = self.revocation_log.lock();
        log.follow_set(self.venue.read_state().get_revoked_token_ids());
        log.read_ids(cursor)
    }

    pub fn send_to_phone(&self, phone: PhoneId, message: &CoordinatorMessage) {
        self.metrics.sent_traffic.record_message(message, self.phones.send_message(phone, message));
    }

    /// Makes an enrolment depend on the token of its connection, so that a late one creates no record of an erased phone.
    /// Fails if that connection has closed. Other commands are returned unchanged.
    fn bind_enrolment(&self, command: Command) -> Result<Command, CommandError> {
        match command {
            Command::Enrol { phone, .. } if *self.venue.command_level.lock() >= CommandLevel::VERSION_0_6 => {
                let mut token_ids = None;
                self.phones.visit_connection(phone, |own| token_ids = Some((own.claims.id, own.claims.group_id)));
                let token_ids = token_ids.ok_or(CommandError::NotEnrolled(phone))?;
                Ok(Command::WithToken { token_ids, command: Box::new(command) })
            }
            _ => Ok(command),
        }
    }

    /// Delivers `output` without waiting.
    pub fn deliver_output(self: &Arc<Self>, output: Output) {
        match output {
            Output::Phone { phone, message: CoordinatorMessage::PlacementRecorded { sequence, .. } } => {
                let context = self.clone();
                tokio::spawn(async move {
                    let is_unconfirmed = !confirm_placement(&context.surveys, &context.venue, &context.raft).await;
                    context.send_to_phone(phone, &CoordinatorMessage::PlacementRecorded { sequence, is_unconfirmed });
                });
            }
            Output::Phone { phone, message } => self.send_to_phone(phone, &message),
            Output::Cell { cell, input } => self.cells[cell.0 as usize].mailbox.send_internal(input),
            Output::Replica(input) => self.replica_mailbox.send_internal(input),
            Output::Heartbeat { replica, heartbeat } => {
                self.links[usize::from(replica.0)].heartbeat.send_replace(Some(heartbeat));
            }
            Output::Propose { id, command } => {
                let command = match self.bind_enrolment(command) {
                    Ok(command) => command,
                    Err(error) => return self.deliver_output(id.into_output(Response::Rejected(error))),
                };
                // A deferrable command waits on purpose, which would hide the latency of admissions.
                let (context, start_time) = (self.clone(), (!SharedVenue::is_deferrable(&command)).then(Instant::now));
                self.proposer.submit_command(&command, move |response| {
                    if let Some(response) = response {
                        if let Some(start_time) = start_time {
                            context.metrics.commit_seconds.observe(start_time.elapsed().as_secs_f64());
                        }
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
                        let running = ClusterConfig { venue: context.configs.get_parameters(), ..(**latest).clone() };
                        latest.revision >= revision && !running.needs_restart(latest)
                    };
                    if let Ok(latest) = context.configs.latest.subscribe().wait_for(is_usable).await {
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
