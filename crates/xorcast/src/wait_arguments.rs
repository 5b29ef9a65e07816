//! How a command waits until its change is safe, and says what it is waiting for.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use xorcast_api::{ApiClient, DEFAULT_WAIT_TIMEOUT};

/// A reason is printed once it has lasted this long, and further ones at most at this interval.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct WaitArguments {
    /// Fail after waiting this long for the change to be safe, or to take effect.
    #[arg(long, global = true, value_name = "DURATION", default_value_t = DEFAULT_WAIT_TIMEOUT.into())]
    timeout: humantime::Duration,
}

impl WaitArguments {
    pub fn get_timeout(&self) -> Duration {
        *self.timeout
    }

    pub fn configure_client(&self, client: ApiClient) -> ApiClient {
        client.with_wait_timeout(self.get_timeout(), create_wait_reporter())
    }
}

/// Returns a function that prints each new reason for waiting to standard error.
pub fn create_wait_reporter() -> impl Fn(&str) + Send + Sync {
    let last_report = Mutex::new((Instant::now(), String::new()));
    move |message| {
        let mut last_report = last_report.lock().expect("no holder of the lock panics");
        if last_report.0.elapsed() >= REPORT_INTERVAL && last_report.1 != message {
            eprintln!("{message}");
            *last_report = (Instant::now(), message.to_owned());
        }
    }
}
