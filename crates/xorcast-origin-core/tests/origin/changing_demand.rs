//! Many origins under a fixed number of open grants, each of which is replaced by one at a random origin.

use std::collections::BTreeMap;
use std::time::Duration;

use xorcast_origin_core::*;
use xorcast_proto::{OriginResponse, Priority};

use crate::cluster::{Cluster, FIRST_ORIGIN, STEP};
use crate::fixture::*;

/// The open grants hold this much of the cap, like the planners' windows.
const BACKLOG_S: f64 = 0.4;
const WARMUP_MS: u64 = 2000;
const END_MS: u64 = 8000;

/// Returns the fraction of the cap that the origins send, and their share requests per origin and second.
fn measure_origins(origin_count: u8, grant_count: usize, cap_bytes_per_second: f64) -> (f64, f64) {
    measure_slow_origins(origin_count, grant_count, cap_bytes_per_second, 0)
}

/// Like [`measure_origins`]. Each message between the servers takes `delay_ms` longer.
fn measure_slow_origins(origin_count: u8, grant_count: usize, cap_bytes_per_second: f64, delay_ms: u64) -> (f64, f64) {
    let create_config = |index| OriginConfig { cap_bytes_per_second, ..create_config(index, origin_count) };
    let mut cluster = Cluster::with_configs((0..origin_count).map(create_config).collect(), 1);
    (cluster.backlogs, cluster.max_delay_ms) = (vec![None; origin_count.into()], 0);
    cluster.node_delays_ms.extend((0..origin_count).map(|index| (FIRST_ORIGIN + usize::from(index), delay_ms)));
    cluster.run_until(1000);
    let mean_piece_count = (cap_bytes_per_second * BACKLOG_S / 1000.0) as u16 / grant_count as u16;
    let (mut rng, mut missing_counts, mut phone) = (fastrand::Rng::with_seed(1), BTreeMap::new(), 0);
    while cluster.now < get_time(END_MS) {
        while missing_counts.len() < grant_count {
            let (origin, piece_count) = (rng.usize(..usize::from(origin_count)), rng.u16(1..2 * mean_piece_count));
            let priority = rng.choice([Priority::Rescue, Priority::Playback, Priority::Spare]).unwrap();
            let deadline = cluster.now + Duration::from_millis(rng.u64(3000..15_000));
            phone += 1;
            let grant = sign_grant(create_grant(phone, piece_count, priority, deadline));
            let (request, mut outputs) = (verify_fetch(phone, grant, query_pieces(0..piece_count)), Vec::new());
            cluster.origins[origin].handle_request(cluster.now, ConnectionId(phone), request, &mut outputs);
            cluster.deliver_outputs(FIRST_ORIGIN + origin, outputs);
            missing_counts.insert(phone, usize::from(piece_count));
        }
        cluster.run_until((cluster.now + STEP - START).as_millis() as u64);
        for (_, ConnectionId(phone), response) in std::mem::take(&mut cluster.responses) {
            let missing_count = missing_counts.get_mut(&phone).expect("the fetch is open");
            match response {
                OriginResponse::Symbols { data, .. } => *missing_count -= data.len() / 8,
                OriginResponse::Rejected { .. } => *missing_count = 0,
                _ => {}
            }
        }
        missing_counts.retain(|_, missing_count| *missing_count > 0);
    }
    cluster.assert_cap_holds();
    let charges = cluster.charges.iter().filter(|(time, _)| *time >= get_time(WARMUP_MS));
    let sent_bytes: u64 = charges.map(|(_, byte_count)| byte_count).sum();
    let utilization = sent_bytes as f64 * 1000.0 / (cap_bytes_per_second * (END_MS - WARMUP_MS) as f64);
    let request_rate = cluster.request_count as f64 * 1000.0 / (f64::from(origin_count) * END_MS as f64);
    println!("{origin_count} origins, {grant_count} grants: {utilization:.3} of the cap, {request_rate:.0} requests/s");
    (utilization, request_rate)
}

#[test]
fn origins_use_the_cap_under_the_grants_of_a_large_venue_with_few_extra_requests() {
    for origin_count in [2, 4, 12, 24] {
        let (utilization, request_rate) = measure_origins(origin_count, 300, 10e6);
        assert!(utilization > 0.95, "{origin_count} origins send {utilization} of the cap");
        let renewal_rate = f64::from(origin_count - 1) / SHARE_REQUEST_INTERVAL.as_secs_f64();
        assert!(request_rate < 1.5 * renewal_rate, "each of {origin_count} origins sends {request_rate} requests/s");
    }
}

/// Most origins are idle at any time, so the shares move with every grant.
#[test]
fn origins_use_most_of_the_cap_under_the_grants_of_a_small_venue() {
    for (origin_count, min_utilization) in [(2, 0.95), (4, 0.95), (12, 0.9), (24, 0.85)] {
        let (utilization, request_rate) = measure_origins(origin_count, 20, 2e6);
        assert!(utilization > min_utilization, "{origin_count} origins send {utilization} of the cap");
        assert!(request_rate < 1000.0, "each of {origin_count} origins sends {request_rate} requests/s");
    }
}

#[test]
fn many_origins_send_at_once_under_a_cap_of_20_pieces_per_second_and_origin() {
    let (utilization, _) = measure_origins(12, 10, 240e3);
    assert!(utilization > 0.8, "the origins send {utilization} of the cap");
}

/// Overloaded servers answer late, and further requests would add to their load.
#[test]
fn late_votes_do_not_multiply_the_requests_of_many_origins() {
    let renewal_rate = (11.0 + FIRST_ORIGIN as f64) / SHARE_REQUEST_INTERVAL.as_secs_f64();
    for (delay_ms, max_ratio, min_utilization) in [(10, 1.1, 0.9), (25, 1.1, 0.9), (80, 1.1, 0.9), (180, 2.1, 0.5)] {
        let (utilization, request_rate) = measure_slow_origins(12, 300, 10e6, delay_ms);
        assert!(request_rate < max_ratio * renewal_rate, "{request_rate} requests/s with a delay of {delay_ms} ms");
        assert!(utilization > min_utilization, "{utilization} of the cap with a delay of {delay_ms} ms");
    }
}
