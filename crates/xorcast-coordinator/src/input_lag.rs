//! Measures how far the threads of the phones' connections and of the planners are behind.

use std::time::Duration;

use parking_lot::Mutex;
use xorcast_net::{get_timestamp, sleep_until};
use xorcast_proto::Timestamp;

use crate::health::Health;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

/// The time at which each runtime's measuring task is due. It is empty while the replica plans no cell.
#[derive(Default)]
pub struct InputLag(Mutex<Vec<Timestamp>>);

impl InputLag {
    /// Returns the lag of the runtime that is furthest behind.
    pub fn get_lag(&self) -> Duration {
        self.0.lock().iter().min().map_or(Duration::ZERO, |&due_at| get_timestamp() - due_at)
    }
}

/// Measures the current runtime. That polls its sockets before its timers, so their tasks run before this one does.
pub async fn measure_input_lag(health: &Health, input_lag: &InputLag) {
    let mut views = health.view.subscribe();
    while views.wait_for(|view| !view.planned_cells.is_empty()).await.is_ok() {
        let due_at = get_timestamp().find_next_multiple(SAMPLE_INTERVAL);
        input_lag.0.lock().push(due_at);
        sleep_until(due_at).await;
        let mut due_times = input_lag.0.lock();
        let index = due_times.iter().position(|&time| time == due_at).expect("only this task removes its entry");
        due_times.swap_remove(index);
    }
}
