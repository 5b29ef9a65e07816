//! Compares this replica's configuration and clock with those of the other servers, and decides when it restarts.
//!
//! A restart happens within the process, after a handover (journal/configuration.md).

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use xorcast_cluster::save_latest_with_timeout;
use xorcast_cluster::{Surveyor, wait_for_restart_turn};
use xorcast_config::{ClusterConfig, ConfigError, ServerId, ServerRole};
use xorcast_control::{Command, ControlConfig, StoredConfig};
use xorcast_net::{get_timestamp, measure_system_clock_offset};
use xorcast_rollout::{ClockState, MIN_REDUNDANT_REPLICA_COUNT, NodeSample, ROLLOUT_POLL_INTERVAL};

use crate::admission_pause::control_admission;
use crate::command_level::raise_command_level;
use crate::context::Context;

/// A replica that has moved gets this long to hand over before the others disconnect it.
const HANDOVER_DELAY: Duration = Duration::from_millis(700);
/// Without a majority of others, only the replica that has moved can tell servers and phones its new addresses. It
/// stays for this long, which covers three of the servers' samples. Admission is paused meanwhile.
const ANNOUNCEMENT_DURATION: Duration = Duration::from_secs(3);

pub enum Stop {
    Restart {
        clock_step_s: f64,
    },
    /// A restart without a handover: the state can be of an abandoned or a conflicting history, or all replicas restart.
    Recover,
    Exit,
}

pub async fn supervise_replica(context: Arc<Context>, data_directory: PathBuf) -> Result<Stop, ConfigError> {
    tokio::select! {
        Err(error) = survey_servers(&context) => Err(error),
        Err(error) = control_admission(&context) => Err(error),
        never = raise_command_level(&context.health, &context.surveys, &context.peers, &context.raft, &context.proposer) => match never {},
        result = follow_configs(&context, data_directory) => result,
        result = apply_configs(&context) => result.map(|()| Stop::Restart { clock_step_s: 0.0 }),
        () = context.raft.restart_signal.notified() => Ok(Stop::Recover),
        clock_step_s = check_clock(&context) => Ok(Stop::Restart { clock_step_s }),
    }
}

async fn survey_servers(context: &Context) -> Result<Infallible, ConfigError> {
    let mut configs = context.configs.latest.subscribe();
    loop {
        let config = configs.borrow_and_update().clone();
        let mut replicas = Surveyor::spawn(&config, ServerRole::Coordinator)?;
        let mut origins = Surveyor::spawn(&config, ServerRole::Origin)?;
        loop {
            tokio::select! {
                _ = configs.changed() => break,
                _ = origins.surveys.changed() => *context.surveys.origins.lock() = origins.surveys.borrow().clone(),
                _ = replicas.surveys.changed() => {
                    let (mut survey, report) = (replicas.surveys.borrow().clone(), context.build_node_report());
                    survey.0[usize::from(context.peers.own_index.0)] =
                        Ok(NodeSample { report, config: config.clone(), clock_offset_s: 0.0, clock_error_s: 0.0 });
                    survey.check_agreement(&config)?;
                    context.surveys.replicas.send_replace(survey);
                }
            }
        }
    }
}

/// Adopts each later configuration, and returns when one has moved this replica or has added others.
/// The other replicas are a source too, because this one may be unable to get the log without their new addresses.
async fn follow_configs(context: &Context, data_directory: PathBuf) -> Result<Stop, ConfigError> {
    let (mut writes, mut surveys) = (context.venue.write_revision.subscribe(), context.surveys.replicas.subscribe());
    loop {
        tokio::select! {
            _ = writes.changed() => {}
            _ = surveys.changed() => {}
        }
        let current = context.configs.get_latest();
        let surveyed_config = surveys.borrow().find_later_config(&current);
        let surveyed_config = surveyed_config.or_else(|| context.peers.find_later_config(&current));
        let Some(next) = context.configs.find_later_committed()?.map(Arc::new).or(surveyed_config) else {
            propose_missing_config(context, &current);
            continue;
        };
        tracing::info!(revision = next.revision, "the cluster configuration has changed");
        save_latest_with_timeout(&next, &data_directory).await?;
        if let Err(reason) =
            current.check_server_addresses(&next, ServerRole::Coordinator, context.peers.own_index.0.into())
        {
            tracing::info!("{reason}");
            if next.coordinators.len() < MIN_REDUNDANT_REPLICA_COUNT {
                context.configs.latest.send_replace(next);
                tokio::time::sleep(ANNOUNCEMENT_DURATION).await;
            }
            return Ok(Stop::Exit);
        }
        if next.coordinators.len() > current.coordinators.len() {
            // Raft then waits for all replicas, so the operator's command must get its answer first.
            tokio::time::sleep(ANNOUNCEMENT_DURATION).await;
            return Ok(Stop::Recover);
        }
        if next.coordinators != current.coordinators {
            tokio::time::sleep(HANDOVER_DELAY).await;
        }
        *context.configs.adopted_at.lock() = get_timestamp();
        context.configs.latest.send_replace(next);
    }
}

/// After a restore, the replicated state can lack the configuration that the nodes have.
fn propose_missing_config(context: &Context, config: &ClusterConfig) {
    let is_missing = context.venue.read_state().get_config().revision < config.revision;
    if is_missing && context.health.view.borrow().is_ready && context.health.has_majority() {
        let config = StoredConfig { revision: config.revision, text: config.to_toml() };
        context.proposer.submit_command(&Command::SetConfig { config, needs_allocation: true }, drop);
    }
}

/// Applies each configuration that needs no restart. Returns when the replica can restart with any other.
async fn apply_configs(context: &Context) -> Result<(), ConfigError> {
    let server = ServerId { role: ServerRole::Coordinator, index: context.peers.own_index.0.into() };
    let mut configs = context.configs.latest.subscribe();
    loop {
        let target = configs.borrow_and_update().clone();
        let needs_restart = context.configs.needs_restart(&target);
        tokio::select! {
            result = wait_for_restart_turn(server, &target), if needs_restart => return result,
            never = apply_live_settings(context, &target), if !needs_restart => match never {},
            _ = configs.changed() => {}
        }
    }
}

async fn apply_live_settings(context: &Context, target: &ClusterConfig) -> Infallible {
    let current = context.configs.control.borrow().clone();
    while target.venue.origin_mbit_s != current.parameters.origin_mbit_s
        && !context.surveys.get_cluster_survey().do_origins_run(target)
    {
        tokio::time::sleep(ROLLOUT_POLL_INTERVAL).await;
    }
    if target.venue != current.parameters {
        let next = ControlConfig { parameters: target.venue.clone(), ..ControlConfig::clone(&current) };
        context.configs.control.send_replace(Arc::new(next));
    }
    context.configs.revision.store(target.revision, Ordering::Relaxed);
    std::future::pending().await
}

/// Publishes whether this replica's clock is right. Returns the step of the system clock once a majority confirms it.
async fn check_clock(context: &Context) -> f64 {
    let mut surveys = context.surveys.replicas.subscribe();
    loop {
        _ = surveys.changed().await;
        let (survey, step_s) = (surveys.borrow().clone(), measure_system_clock_offset());
        if survey.confirms_clock_step(step_s) {
            tracing::warn!(step_s, "the system clock has been corrected; restarting with it");
            return step_s;
        }
        let Some((state, reference_replica)) = survey.find_clock_state() else { continue };
        let was_wrong = context.health.clock_state.send_replace(state).is_wrong();
        if let ClockState::Wrong { offset_s } = state
            && !was_wrong
        {
            tracing::error!(
                offset_s,
                reference_replica,
                "the clock is wrong; the replica is not ready until it is corrected"
            );
        }
    }
}
