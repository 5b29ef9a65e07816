//! Keeps a finished run's cell loaded, without recording anything.

use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use xorcast_net::build_loopback_client;

use super::Run;

impl Run {
    /// Repeats the workload's requests through the gateways until it is dropped. Each goes to the next running phone,
    /// so that few are for a clip that the phone has kept.
    pub async fn repeat_requests(&self) {
        let urls: Vec<_> = self.phone_pool.map_observations(|phone| phone.gateway_url.clone()).flatten().collect();
        let (client, mut urls, mut downloads) = (build_loopback_client(), urls.iter().cycle(), JoinSet::new());
        loop {
            let started_at = Instant::now();
            for (time_s, _, clip_index) in self.workload.list_requests() {
                sleep_until(started_at + Duration::from_secs_f64(time_s.max(0.0))).await;
                let Some(url) = urls.next() else { return };
                let request = client.get(format!("{url}/clips/{}", self.workload.clips[clip_index].id));
                downloads.spawn(async move { request.send().await?.bytes().await.map(drop) });
                while downloads.try_join_next().is_some() {}
            }
            // Shifts the phones against the requests, and waits if there are none.
            urls.next();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}
