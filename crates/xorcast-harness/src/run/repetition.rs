//! Keeps a finished run's venue running, without recording anything.

use std::convert::Infallible;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use xorcast_net::build_loopback_client;
use xorcast_workload::Workload;

use super::Run;

impl Run {
    /// Logs each server that exits, until it is dropped. With `repeats_requests`, it also keeps the cell loaded.
    pub async fn keep_running(&mut self, repeats_requests: bool) -> Infallible {
        let urls: Vec<_> = self.phone_pool.map_observations(|phone| phone.gateway_url.clone()).flatten().collect();
        let load = async {
            if repeats_requests {
                repeat_requests(&self.workload, &urls).await;
            }
        };
        let log_exits = async {
            loop {
                let error = self.cluster.wait_for_exit().await;
                tracing::warn!("{error:#}");
            }
        };
        tokio::join!(load, log_exits).1
    }
}

/// Repeats the workload's requests through the gateways. Each goes to the next phone, so that few are for a clip that
/// the phone has kept.
async fn repeat_requests(workload: &Workload, gateway_urls: &[String]) {
    let (client, mut urls, mut downloads) = (build_loopback_client(), gateway_urls.iter().cycle(), JoinSet::new());
    loop {
        let started_at = Instant::now();
        for (time_s, _, clip_index) in workload.list_requests() {
            sleep_until(started_at + Duration::from_secs_f64(time_s.max(0.0))).await;
            let Some(url) = urls.next() else { return };
            let request = client.get(format!("{url}/clips/{}", workload.clips[clip_index].id));
            downloads.spawn(async move { request.send().await?.bytes().await.map(drop) });
            while downloads.try_join_next().is_some() {}
        }
        // Shifts the phones against the requests, and waits if there are none.
        urls.next();
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
