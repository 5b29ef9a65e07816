//! The CPU time of one cell's controller on a replica that is short of it (journal/overload.md).
//!
//! The cells of a replica take turns on its threads. A turn takes effect at its start, and the next one waits until
//! the cell's share of the cores has paid for it. The costs are measured means, so that a simulation is repeatable.

use std::time::Duration;

use xorcast_control::{ADMISSION_TIME_SLICE, CellController, CellInput, MAX_ROUNDS_PER_TURN, Output, VenueState};
use xorcast_proto::Timestamp;

/// An input or an output, with its system call.
const MESSAGE_COST: Duration = Duration::from_micros(30);
const TIMEOUT_COST: Duration = Duration::from_micros(60);
/// What a round adds to that for each open request, and for each transmission.
const ROUND_COST_PER_REQUEST: Duration = Duration::from_micros(15);
const TRANSMISSION_COST: Duration = Duration::from_micros(5);
/// One test of one rendition.
const ADMISSION_COST: Duration = Duration::from_micros(3000);

pub(crate) struct PlannerThread {
    core_share: f64,
    inputs: Vec<CellInput>,
    /// The start of the last turn, plus its cost divided by `core_share`.
    free_at: Timestamp,
    /// The end of the replica's last pause.
    pub running_since: Timestamp,
}

impl PlannerThread {
    pub fn new(core_share: f64, now: Timestamp) -> Self {
        Self { core_share, inputs: Vec::new(), free_at: now, running_since: now }
    }

    pub fn push_input(&mut self, input: CellInput) {
        self.inputs.push(input);
    }

    pub fn get_next_turn(&self, controller: &CellController) -> Option<Timestamp> {
        let has_work = !self.inputs.is_empty() || controller.has_queued_request();
        let due_at = if has_work { Some(self.free_at) } else { controller.next_timeout() };
        due_at.map(|time| time.max(self.free_at))
    }

    /// Runs the steps of the real driver's turn.
    pub fn run_turn(
        &mut self,
        now: Timestamp,
        controller: &mut CellController,
        state: &VenueState,
        outputs: &mut Vec<Output>,
    ) {
        controller.set_running_period(self.running_since..Timestamp(u64::MAX));
        let delay = now - controller.next_timeout().unwrap_or(now);
        controller.record_turn_delay(delay);
        let mut cost = MESSAGE_COST * self.inputs.len() as u32;
        for mut input in self.inputs.drain(..) {
            input.add_wait(delay);
            controller.receive_input(now, state, input, outputs);
        }
        for _ in 0..MAX_ROUNDS_PER_TURN {
            if controller.next_timeout().is_some_and(|time| time <= now) {
                cost += run_timeout(now, controller, state, outputs, delay + cost);
            }
        }
        let slice_end = cost + ADMISSION_TIME_SLICE;
        while cost < slice_end && controller.has_queued_request() {
            let test_count = controller.count_admission_tests();
            controller.admit_next_request(now, state, outputs);
            cost += ADMISSION_COST * (controller.count_admission_tests() - test_count) as u32;
        }
        self.free_at = now + (cost + MESSAGE_COST * outputs.len() as u32).div_f64(self.core_share);
    }
}

/// Returns the cost of a timeout that is `delay` late.
fn run_timeout(
    now: Timestamp,
    controller: &mut CellController,
    state: &VenueState,
    outputs: &mut Vec<Output>,
    delay: Duration,
) -> Duration {
    let (first_index, test_count) = (outputs.len(), controller.count_admission_tests());
    controller.handle_timeout(now, state, outputs);
    let count_transmissions = |output: &Output| match output {
        Output::Phone { message, .. } => message.get_order().map_or(0, |order| order.transmissions.len() as u32),
        _ => 0,
    };
    let transmission_count: u32 = outputs[first_index..].iter().map(count_transmissions).sum();
    let mut cost = TIMEOUT_COST + ADMISSION_COST * (controller.count_admission_tests() - test_count) as u32;
    if transmission_count > 0 {
        let request_count = controller.get_statistics().planner.map_or(0, |(_, planner)| planner.open_request_count);
        cost += ROUND_COST_PER_REQUEST * request_count as u32 + TRANSMISSION_COST * transmission_count;
        controller.record_round_delay(delay + cost);
    }
    cost
}
