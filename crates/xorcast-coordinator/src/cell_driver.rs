//! Drives one [`CellController`]. The planner threads share the cells by work stealing.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use xorcast_control::{CellController, CellInput, Output};
use xorcast_net::{get_thread_cpu_time, get_timestamp, sleep_until};
use xorcast_proto::{CellId, CoordinatorMessage, Timestamp};

use crate::context::Context;
use crate::mailbox::MailboxReceiver;
use crate::metrics::Metrics;
use crate::phone_server::forward_datagram;

const STATISTICS_INTERVAL: Duration = Duration::from_millis(250);
/// While the phone threads lag by more than this, an opt-out could be unread on a connection. Only phones that use
/// datagrams get orders, and no round is planned unless most do.
const MAX_STREAM_LAG: Duration = Duration::from_millis(150);
/// With more lag than this, no round is planned, because the UDP socket may have overflowed.
const MAX_DATAGRAM_LAG: Duration = Duration::from_millis(700);
const INPUT_LAG_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A cell handles inputs for this long before it yields its thread.
const TIME_SLICE: Duration = Duration::from_millis(5);

/// Fails only if the order log cannot be written.
pub async fn drive_cell(
    context: Arc<Context>,
    cell: CellId,
    mut inputs: MailboxReceiver<CellInput>,
) -> io::Result<Infallible> {
    context.wait_until_ready().await;
    let mut controller = CellController::new(context.control_config.clone(), cell, get_timestamp());
    let (mut batch, mut outputs) = (Vec::new(), Vec::new());
    let mut uses_datagrams = false;
    let mut statistics_due_at = Some(get_timestamp());
    loop {
        let wakeup_time = controller.next_timeout().into_iter().chain(statistics_due_at).min();
        tokio::select! {
            biased;
            () = std::future::ready(()), if !batch.is_empty() => {}
            input = inputs.recv() => batch.extend(input),
            () = sleep_until(wakeup_time) => {}
        }
        // A takeover or a burst of admissions can take a second. The other cells and the connections run meanwhile.
        let input_time = get_timestamp();
        batch.extend(std::iter::from_fn(|| inputs.try_recv().ok()));
        let mut slice_end = input_time + TIME_SLICE;
        for (input, _) in batch.drain(..) {
            if get_timestamp() >= slice_end {
                outputs.drain(..).for_each(|output| context.deliver_output(output));
                tokio::task::yield_now().await;
                slice_end = get_timestamp() + TIME_SLICE;
            }
            // A commit that waits for one cell's guard blocks all other cells, so the guard covers only this call.
            let state = context.venue.read_state();
            controller.set_running_period(context.running_period.lock().clone());
            controller.handle_input(get_timestamp(), &state, input, &mut outputs);
        }
        let (now, is_lagging) = {
            let state = context.venue.read_state();
            // A round is planned with every opt-out that has arrived. Other new inputs wait in `batch`.
            let (read_at, input_lag) = (get_timestamp(), context.input_lag.get_lag());
            controller.set_running_period(context.running_period.lock().clone());
            let is_due = controller.next_timeout().is_some_and(|time| time <= read_at);
            if is_due && controller.is_planning() {
                context
                    .phones
                    .read_queued_datagrams(|connection, message| forward_datagram(&context, connection, message));
                batch.extend(std::iter::from_fn(|| inputs.try_recv().ok()));
                for (input, _) in batch.extract_if(.., |(input, _)| is_unordered(input)) {
                    controller.handle_input(get_timestamp(), &state, input, &mut outputs);
                }
            }
            let now = get_timestamp();
            let input_lag = input_lag + (now - read_at);
            let is_lagging = input_lag > if uses_datagrams { MAX_DATAGRAM_LAG } else { MAX_STREAM_LAG };
            if let Some(due_at) = controller.next_timeout().filter(|_| is_due && !is_lagging) {
                // An input can make a round due in the past; that is no sign of a CPU shortage.
                let timer =
                    RoundTimer::start(due_at.max(wakeup_time.map_or(input_time, |time| time.min(input_time))), now);
                controller.handle_timeout(now, &state, &mut outputs);
                if let Some(delay) = timer.record_round(&context.metrics, &outputs) {
                    context.metrics.reduced_effort_count.inc_by(controller.is_search_reduced().into());
                    let is_stream_lagging = input_lag > MAX_STREAM_LAG;
                    controller.record_round_delay(if is_stream_lagging { delay.max(input_lag) } else { delay });
                    uses_datagrams = filter_stream_orders(&context, &mut outputs, is_stream_lagging);
                }
            }
            if is_lagging {
                controller.record_round_delay(input_lag);
            }
            context.metrics.cell_busy_seconds.inc_by(get_timestamp().seconds_since(input_time));
            (now, is_lagging)
        };
        if let Some(order_log) = &context.order_log {
            let describe_error = |error| io::Error::other(format!("cannot write the order log: {error}"));
            order_log.append_orders(now, &outputs).map_err(describe_error)?;
        }
        outputs.drain(..).for_each(|output| context.deliver_output(output));
        // A standby's statistics change only with its inputs.
        if now >= *statistics_due_at.get_or_insert(now + STATISTICS_INTERVAL) {
            statistics_due_at = None;
            *context.cells[cell.0 as usize].statistics.lock() = controller.get_statistics();
        }
        if is_lagging {
            tokio::time::sleep(INPUT_LAG_POLL_INTERVAL).await;
        } else if !batch.is_empty()
            || !inputs.is_empty()
            || controller.next_timeout().is_some_and(|due_at| due_at <= get_timestamp())
        {
            tokio::task::yield_now().await;
        }
    }
}

/// With `is_dropped`, removes the orders to phones without a datagram path. Returns whether most orders' phones have one.
fn filter_stream_orders(context: &Context, outputs: &mut Vec<Output>, is_dropped: bool) -> bool {
    let mut datagram_excess = 0;
    outputs.retain(|output| {
        let Output::Phone { phone, message: CoordinatorMessage::Order(_) } = output else { return true };
        let has_path = context.phones.has_datagram_path(*phone);
        datagram_excess += if has_path { 1 } else { -1 };
        has_path || !is_dropped
    });
    datagram_excess > 0
}

/// Returns whether `input` may overtake earlier ones. `EndLease` is among those.
fn is_unordered(input: &CellInput) -> bool {
    matches!(input, CellInput::Message { message, .. } if message.tolerates_loss())
}

struct RoundTimer {
    due_at: Timestamp,
    started_at: Timestamp,
    initial_cpu_time: Duration,
}

impl RoundTimer {
    fn start(due_at: Timestamp, now: Timestamp) -> Self {
        Self { due_at, started_at: now, initial_cpu_time: get_thread_cpu_time() }
    }

    /// If `outputs` has orders, records the round that has just ended and returns the time since it was due.
    fn record_round(self, metrics: &Metrics, outputs: &[Output]) -> Option<Duration> {
        let is_order = |output: &&Output| matches!(output, Output::Phone { message: CoordinatorMessage::Order(_), .. });
        let (order_count, ended_at) = (outputs.iter().filter(is_order).count(), get_timestamp());
        (order_count > 0).then(|| {
            metrics.order_count.inc_by(order_count as u64);
            metrics.round_cpu_seconds.observe((get_thread_cpu_time() - self.initial_cpu_time).as_secs_f64());
            metrics.round_planning_seconds.observe(ended_at.seconds_since(self.started_at));
            metrics.round_delay_seconds.observe(ended_at.seconds_since(self.due_at));
            ended_at - self.due_at
        })
    }
}
