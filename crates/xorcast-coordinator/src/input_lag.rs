//! Measures how far the planners' threads are behind with the phones' connections.

use std::time::Duration;

use parking_lot::Mutex;
use xorcast_net::{get_timestamp, sleep_until};
use xorcast_proto::Timestamp;

use crate::health::Health;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

/// The time at which the measuring task is due; `None` while the replica plans no cell.
#[derive(Default)]
pub struct InputLag(Mutex<Option<Timestamp>>);

impl InputLag {
    pub fn get_lag(&self) -> Duration {
        self.0.lock().map_or(Duration::ZERO, |due_at| get_timestamp() - due_at)
    }
}

/// The runtime polls its sockets before its timers, so their tasks run before this one does.
pub async fn measure_input_lag(health: &Health, input_lag: &InputLag) {
    let mut views = health.view.subscribe();
    while views.wait_for(|view| !view.planned_cells.is_empty()).await.is_ok() {
        let due_at = get_timestamp().find_next_multiple(SAMPLE_INTERVAL);
        *input_lag.0.lock() = Some(due_at);
        sleep_until(due_at).await;
        *input_lag.0.lock() = None;
    }
}
