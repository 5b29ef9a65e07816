//! Drives one [`CellController`]. The planner threads share the cells by work stealing.
//!
//! A turn handles the queued inputs, then the due rounds, and admits new requests in a limited time. So a cell that is
//! short of CPU serves its accepted requests first. The simulator's `PlannerThread` takes the same steps.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use xorcast_control::{ADMISSION_TIME_SLICE, CellController, CellInput, MAX_ROUNDS_PER_TURN, Output};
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
/// Inputs that wait this long show a shortage of CPU, like a round that is as late.
const MAX_INPUT_WAIT: Duration = Duration::from_millis(100);

/// Fails only if the order log cannot be written.
pub async fn drive_cell(
    context: Arc<Context>,
    cell: CellId,
    inputs: MailboxReceiver<CellInput>,
) -> io::Result<Infallible> {
    context.health.wait_until_ready().await;
    let mut configs = context.configs.control.subscribe();
    let controller = CellController::new(configs.borrow_and_update().clone(), cell, get_timestamp());
    let mut driver = CellDriver { context: &context, controller, inputs, outputs: Vec::new(), uses_datagrams: false };
    let mut statistics_due_at = Some(get_timestamp());
    loop {
        let timeout = driver.controller.next_timeout();
        let first_input = tokio::select! {
            biased;
            Some((input, _)) = driver.inputs.recv() => Some(input),
            () = std::future::ready(()), if driver.controller.has_queued_request() => None,
            () = sleep_until(timeout.into_iter().chain(statistics_due_at).min()) => None,
        };
        if configs.has_changed().unwrap_or(false) {
            driver.controller.set_config(configs.borrow_and_update().clone());
        }
        let started_at = get_timestamp();
        let delay = started_at - timeout.unwrap_or(started_at);
        driver.controller.record_turn_delay(delay);
        driver.receive_inputs(first_input, delay);
        // An input can make a round due in the past; that is no sign of a CPU shortage.
        let due_at = timeout.filter(|&time| time <= get_timestamp()).unwrap_or(started_at);
        let mut is_lagging = false;
        for _ in 0..MAX_ROUNDS_PER_TURN {
            is_lagging = is_lagging || !driver.handle_timeout(due_at)?;
        }
        driver.admit_requests();
        let now = get_timestamp();
        context.metrics.cell_busy_seconds.inc_by(now.seconds_since(started_at));
        // A standby's statistics change only with its inputs.
        if now >= *statistics_due_at.get_or_insert(now + STATISTICS_INTERVAL) {
            statistics_due_at = None;
            *context.cells[cell.0 as usize].statistics.lock() = driver.controller.get_statistics();
        }
        let has_work = !driver.inputs.is_empty() || driver.controller.has_queued_request();
        if is_lagging && !has_work {
            tokio::time::sleep(INPUT_LAG_POLL_INTERVAL).await;
        } else if has_work || driver.controller.next_timeout().is_some_and(|time| time <= now) {
            tokio::task::yield_now().await;
        }
    }
}

struct CellDriver<'a> {
    context: &'a Arc<Context>,
    controller: CellController,
    inputs: MailboxReceiver<CellInput>,
    outputs: Vec<Output>,
    /// Most phones of the last round had a datagram path.
    uses_datagrams: bool,
}

impl CellDriver<'_> {
    /// Passes on `first_input` and those that the mailbox has now. They have waited for up to about `wait`.
    fn receive_inputs(&mut self, first_input: Option<CellInput>, wait: Duration) {
        let Self { context, controller, inputs, outputs, .. } = self;
        let queued_inputs = (0..inputs.len()).map_while(|_| Some(inputs.try_recv().ok()?.0));
        for mut input in first_input.into_iter().chain(queued_inputs) {
            input.add_wait(wait);
            controller.set_running_period(context.running_period.lock().clone());
            // A guard delays commits, so it covers only this call.
            controller.receive_input(get_timestamp(), &context.venue.read_state(), input, outputs);
        }
        outputs.drain(..).for_each(|output| context.deliver_output(output));
    }

    fn admit_requests(&mut self) {
        let Self { context, controller, outputs, .. } = self;
        let Some(slice_end) = controller.has_queued_request().then(|| get_thread_cpu_time() + ADMISSION_TIME_SLICE)
        else {
            return;
        };
        while controller.has_queued_request() && get_thread_cpu_time() < slice_end {
            controller.set_running_period(context.running_period.lock().clone());
            controller.admit_next_request(get_timestamp(), &context.venue.read_state(), outputs);
            outputs.drain(..).for_each(|output| context.deliver_output(output));
        }
    }

    /// Runs the controller's timeout if it is due, as it has been since `due_at`. Returns false if lag prevents that.
    fn handle_timeout(&mut self, due_at: Timestamp) -> io::Result<bool> {
        if self.controller.next_timeout().is_none_or(|time| time > get_timestamp()) {
            return Ok(true);
        }
        let context = self.context;
        let (read_at, input_lag) = (get_timestamp(), context.input_lag.get_lag());
        // A round is planned with every opt-out that has arrived.
        if self.controller.is_planning() {
            context.phones.read_queued_datagrams(|connection, message| forward_datagram(context, connection, message));
            self.receive_inputs(None, Duration::ZERO);
        }
        let (Self { controller, outputs, uses_datagrams, .. }, state) = (self, context.venue.read_state());
        controller.set_running_period(context.running_period.lock().clone());
        let now = get_timestamp();
        let input_lag = input_lag + (now - read_at);
        let is_permitted = input_lag <= if *uses_datagrams { MAX_DATAGRAM_LAG } else { MAX_STREAM_LAG };
        if is_permitted {
            let timer = RoundTimer::start(due_at, now);
            controller.handle_timeout(now, &state, outputs);
            if let Some(delay) = timer.record_round(&context.metrics, outputs) {
                context.metrics.reduced_effort_count.inc_by(controller.is_search_reduced().into());
                controller.record_round_delay(if input_lag > MAX_INPUT_WAIT { delay.max(input_lag) } else { delay });
                *uses_datagrams = filter_stream_orders(context, outputs, input_lag > MAX_STREAM_LAG);
            }
        } else {
            controller.record_round_delay(input_lag);
        }
        drop(state);
        if outputs.iter().any(is_order) {
            *context.metrics.last_order_at.lock() = std::time::Instant::now();
        }
        if let Some(order_log) = &context.order_log {
            let describe_error = |error| io::Error::other(format!("cannot write the order log: {error}"));
            order_log.append_orders(now, outputs).map_err(describe_error)?;
        }
        outputs.drain(..).for_each(|output| context.deliver_output(output));
        Ok(is_permitted)
    }
}

fn is_order(output: &Output) -> bool {
    matches!(output, Output::Phone { message, .. } if message.get_order().is_some())
}

/// With `is_dropped`, removes the orders to phones without a datagram path. Returns whether most orders' phones have one.
fn filter_stream_orders(context: &Context, outputs: &mut Vec<Output>, is_dropped: bool) -> bool {
    let mut datagram_excess = 0;
    outputs.retain(|output| {
        let Output::Phone { phone, message: CoordinatorMessage::Order(_) | CoordinatorMessage::DelayedOrder { .. } } =
            output
        else {
            return true;
        };
        let has_path = context.phones.has_datagram_path(*phone);
        datagram_excess += if has_path { 1 } else { -1 };
        has_path || !is_dropped
    });
    datagram_excess > 0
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
        let (order_count, ended_at) = (outputs.iter().filter(|output| is_order(output)).count(), get_timestamp());
        (order_count > 0).then(|| {
            metrics.order_count.inc_by(order_count as u64);
            metrics.round_cpu_seconds.observe((get_thread_cpu_time() - self.initial_cpu_time).as_secs_f64());
            metrics.round_planning_seconds.observe(ended_at.seconds_since(self.started_at));
            metrics.round_delay_seconds.observe(ended_at.seconds_since(self.due_at));
            ended_at - self.due_at
        })
    }
}
