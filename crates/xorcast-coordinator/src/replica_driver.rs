//! Drives the [`Replica`] state machine. Heartbeats and timeouts take precedence over the inputs from phones.

use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use xorcast_control::{Heartbeat, Replica, ReplicaInput};
use xorcast_net::{get_process_cpu_time, get_timestamp, sleep_until};
use xorcast_rollout::ClockState;

use crate::commit_stall::monitor_commit_stall;
use crate::context::Context;
use crate::cpu_starvation::StarvationDetector;
use crate::health::ReplicaView;
use crate::history::record_history;
use crate::leadership::rebalance_leadership;
use crate::log_lag::monitor_log_lag;
use crate::mailbox::MailboxReceiver;
use crate::state_checks::check_geometry;

/// The thread polls its sockets after at most this much time on queued inputs.
const INPUT_TIME_SLICE: Duration = Duration::from_millis(2);
/// The planners' threads are overloaded if they lag by this much. With a longer lag, they hang or have been suspended.
const OVERLOAD_LAGS: Range<Duration> = Duration::from_millis(100)..Duration::from_millis(600);
/// After a longer gap between its heartbeats, the process counts as having been suspended.
const MAX_HEARTBEAT_GAP: Duration = Duration::from_millis(500);
/// A replica that cannot compare its clock within this time becomes ready without the comparison.
const CLOCK_CHECK_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn drive_replica(
    context: Arc<Context>,
    mut inputs: MailboxReceiver<ReplicaInput>,
    mut heartbeats: mpsc::Receiver<Heartbeat>,
) -> io::Result<Infallible> {
    if context.proposer.commit_barrier().await.is_none() {
        // Raft has failed, and its task reports the cause.
        std::future::pending::<()>().await;
    }
    let mut clock_states = context.health.clock_state.subscribe();
    let is_decided = |state: &ClockState| !matches!(state, ClockState::Unknown | ClockState::Tied { .. });
    drop(tokio::time::timeout(CLOCK_CHECK_TIMEOUT, clock_states.wait_for(is_decided)).await);
    record_history(&context).await;
    check_geometry(&context.venue.read_state(), &context.configs.initial).map_err(io::Error::other)?;
    tracing::info!(log_index = context.raft.get_status().applied_log_index, "the replica has caught up and is ready");
    while heartbeats.try_recv().is_ok() {}
    tokio::spawn(context.bind_task(async |context| {
        rebalance_leadership(&context.health, &context.peers, &context.links, &context.raft).await
    }));
    tokio::spawn(context.bind_task(async |context| {
        monitor_log_lag(&context.health, &context.surveys, &context.peers, &context.raft).await
    }));
    tokio::spawn(context.bind_task(async |context| monitor_commit_stall(&context.health, &context.raft).await));

    let mut replica = Replica::new(context.configs.control.borrow().clone(), get_timestamp());
    let mut starvation = StarvationDetector::new(get_timestamp(), get_process_cpu_time());
    let (mut next_input, mut outputs) = (None, Vec::new());
    loop {
        tokio::select! {
            biased;
            Some(heartbeat) = heartbeats.recv() => replica.handle_heartbeat(get_timestamp(), heartbeat, &mut outputs),
            () = sleep_until(replica.next_timeout()) => {}
            Some((input, _)) = inputs.recv() => next_input = Some(input),
        }
        if next_input.is_some() {
            let (now, state) = (get_timestamp(), context.venue.read_state());
            let queued =
                std::iter::from_fn(|| (get_timestamp() - now < INPUT_TIME_SLICE).then(|| inputs.try_recv().ok())?);
            for input in next_input.take().into_iter().chain(queued.map(|(input, _)| input)) {
                replica.handle_input(now, &state, input, &mut outputs);
            }
        }
        if get_timestamp() >= replica.next_timeout() {
            replica.set_leader(context.raft.get_status().leader == Some(context.peers.own_index));
            replica.set_config(context.configs.control.borrow().clone());
            replica.set_origin_count(context.configs.initial.origins.len() as u8);
            replica.set_available(context.health.is_available());
            let clock_state = *context.health.clock_state.borrow();
            replica.set_clock_lead((clock_state != ClockState::Unknown).then(|| clock_state.get_possible_lead()));
            let lag = context.input_lag.get_lag();
            if OVERLOAD_LAGS.contains(&lag) {
                replica.record_overload(get_timestamp());
            }
            if starvation.record_sample(get_timestamp(), get_process_cpu_time(), lag >= OVERLOAD_LAGS.start) {
                replica.record_starvation(get_timestamp());
            }
            replica.handle_timeout(get_timestamp(), &context.venue.read_state(), &mut outputs);
            publish_view(&context, &replica);
            let (now, period) = (get_timestamp(), &mut *context.running_period.lock());
            *period = if period.contains(&now) { period.start } else { now }..now + MAX_HEARTBEAT_GAP;
        }
        outputs.drain(..).for_each(|output| context.deliver_output(output));
        tokio::task::yield_now().await;
    }
}

fn publish_view(context: &Context, replica: &Replica) {
    let now = get_timestamp();
    let view = ReplicaView {
        is_ready: context.health.is_available(),
        is_overloaded: replica.is_overloaded(now),
        reachable_peers: context.peers.list_others().filter(|&peer| replica.is_reachable(now, peer)).collect(),
        planned_cells: replica.list_planned_cells(),
    };
    if *context.health.view.borrow() != view {
        let reachable_peers: Vec<_> = view.reachable_peers.iter().map(|peer| peer.0).collect();
        let planned_cells: Vec<_> = view.planned_cells.iter().map(|cell| cell.0).collect();
        tracing::info!(
            ?reachable_peers,
            ?planned_cells,
            is_overloaded = view.is_overloaded,
            "the replica's view changed"
        );
        context.health.view.send_replace(view);
    }
}
