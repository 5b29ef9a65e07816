//! `xorcast peering`

use std::time::{Duration, Instant};

use xorcast_api::{ApiClient, ApiError};
use xorcast_proto::ReplicaIndex;
use xorcast_proto::timing::{FRAME_LIFETIME, LEASE_DURATION, MAX_ORDER_DELAY};

use super::status::{fetch_reports, get_serving_status, get_status};
use crate::api_command::{ApiArguments, block_on};
use crate::wait_arguments::{WaitArguments, create_wait_reporter};

/// No frame of an order leaves later than this, even if its phone was suspended with the order in its socket. A frame
/// can wait for its lifetime in a pacer that is itself late by as much.
const ORDER_LIFETIME: Duration =
    LEASE_DURATION.saturating_add(MAX_ORDER_DELAY).saturating_add(FRAME_LIFETIME.saturating_mul(2));
const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(ignore_case = true)]
    setting: Setting,
    /// With `off`, return when the setting is committed, although phones can still transmit.
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    wait: WaitArguments,
    #[command(flatten)]
    api: ApiArguments,
}

#[derive(Clone, PartialEq, clap::ValueEnum)]
enum Setting {
    /// Phones serve each other.
    On,
    /// The origin serves as many new requests as its cap allows. Returns when phones have stopped transmitting.
    Off,
}

pub fn run(Arguments { setting, no_wait, wait, api }: Arguments) -> anyhow::Result<()> {
    let is_enabled = setting == Setting::On;
    api.call_api(async |client| client.set_peering(is_enabled).await)?;
    let obstacle = if is_enabled || no_wait {
        None
    } else {
        let (config, token) = api.load_latest_credentials()?;
        let client = ApiClient::for_cluster(&config, &token)?;
        block_on(wait_until_radio_is_idle(client, config.coordinators.len(), wait.get_timeout()))??
    };
    if let Some(obstacle) = obstacle {
        anyhow::bail!("peering was turned off, but phones can still transmit: the command has timed out {obstacle}");
    }
    let text = match (is_enabled, no_wait) {
        (true, _) => "Peering is on.",
        (false, true) => "Peering is off: the origin serves every new request.",
        (false, false) => "Peering is off: the origin serves every request.",
    };
    api.print_result(&serde_json::json!({ "is_peering_enabled": is_enabled }), |_| text.to_owned())
}

/// Returns what it was still waiting for after `timeout`.
async fn wait_until_radio_is_idle(
    client: ApiClient,
    replica_count: usize,
    timeout: Duration,
) -> Result<Option<&'static str>, ApiError> {
    let (started_at, report_wait) = (Instant::now(), create_wait_reporter());
    let mut monitor = RadioMonitor::new(started_at, replica_count);
    loop {
        let queried_at = Instant::now();
        let reports = fetch_reports(client.clone(), replica_count).await?;
        for status in reports.iter().filter_map(get_status) {
            monitor.record_orders(Instant::now(), status.replica, status.last_order_age_s);
        }
        let serving = Vec::from_iter(reports.iter().filter_map(get_serving_status));
        let is_disabled = !serving.is_empty() && serving.iter().all(|status| !status.is_peering_enabled);
        let request_age_s = serving.iter().filter_map(|status| status.oldest_request_age_s).reduce(f64::max);
        // A postponed request can outlast its record, and a play can cause no order for a long time.
        let is_planned = serving.iter().any(|status| status.may_order_frames);
        let request_age_s = if is_planned { Some(f64::INFINITY) } else { request_age_s };
        match monitor.find_obstacle(queried_at, is_disabled, request_age_s) {
            Some(obstacle) if started_at.elapsed() < timeout => report_wait(&format!("peering is off; {obstacle}")),
            obstacle => return Ok(obstacle),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

struct RadioMonitor {
    /// Since when every serving replica has had the setting.
    disabled_at: Option<Instant>,
    /// For each replica, when its known orders expire.
    order_expiries: Vec<Instant>,
}

impl RadioMonitor {
    /// A replica that never answers can have sent orders until `now`.
    fn new(now: Instant, replica_count: usize) -> Self {
        Self { disabled_at: None, order_expiries: vec![now + ORDER_LIFETIME; replica_count] }
    }

    fn record_orders(&mut self, now: Instant, replica: ReplicaIndex, last_order_age_s: f64) {
        let age = Duration::try_from_secs_f64(last_order_age_s).unwrap_or_default();
        if let Some(expiry) = self.order_expiries.get_mut(usize::from(replica.0)) {
            *expiry = (now + ORDER_LIFETIME).checked_sub(age).unwrap_or(now);
        }
    }

    /// `is_disabled` and `request_age_s`, the age of the oldest open request, are no older than `queried_at`.
    fn find_obstacle(
        &mut self,
        queried_at: Instant,
        is_disabled: bool,
        request_age_s: Option<f64>,
    ) -> Option<&'static str> {
        if !is_disabled {
            self.disabled_at = None;
            return Some("waiting for the replicas to have the setting");
        }
        let disabled_duration = queried_at - *self.disabled_at.get_or_insert(queried_at);
        if request_age_s >= Some(disabled_duration.as_secs_f64()) {
            return Some("waiting for the requests and plays that were accepted with peering");
        }
        self.order_expiries.iter().any(|&expiry| expiry > queried_at).then_some("waiting for the last orders to expire")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn radio_is_not_idle_while_a_late_pacer_can_send_the_last_frame() {
        let start = Instant::now();
        let mut monitor = RadioMonitor::new(start, 1);
        assert!(monitor.find_obstacle(start + Duration::from_millis(6900), true, None).is_some());
    }

    #[test]
    fn radio_is_idle_after_the_earlier_requests_and_the_orders_of_every_replica() {
        let start = Instant::now();
        let (mut monitor, get_time) = (RadioMonitor::new(start, 2), |time_s| start + Duration::from_secs(time_s));
        let check_obstacle = |obstacle: Option<&str>, word| assert!(obstacle.unwrap().contains(word), "{obstacle:?}");
        monitor.record_orders(start, ReplicaIndex(0), 100.0);
        check_obstacle(monitor.find_obstacle(start, false, None), "setting");
        // Replica 1 does not answer.
        check_obstacle(monitor.find_obstacle(get_time(1), true, None), "orders");
        // The phone of this request is suspended, so it has caused no order.
        check_obstacle(monitor.find_obstacle(get_time(10), true, Some(12.0)), "requests");
        monitor.record_orders(get_time(12), ReplicaIndex(0), 1.0);
        check_obstacle(monitor.find_obstacle(get_time(17), true, Some(3.0)), "orders");
        assert_eq!(monitor.find_obstacle(get_time(18), true, Some(4.0)), None);
    }
}
