//! Several origins with backlogs, under crashes, pauses and partitions.

use xorcast_origin_core::*;
use xorcast_proto::Priority;

use crate::cluster::{Cluster, FIRST_ORIGIN};
use crate::fixture::*;

/// Under this cap, the origins send one at a time.
const TINY_CAP_BYTES_PER_SECOND: f64 = 50_000.0;

fn create_cluster(origin_count: u8, seed: u64, change_config: impl Fn(&mut OriginConfig)) -> Cluster {
    let mut configs = Vec::from_iter((0..origin_count).map(|index| create_config(index, origin_count)));
    configs.iter_mut().for_each(change_config);
    Cluster::with_configs(configs, seed)
}

#[test]
fn survivor_takes_the_whole_cap_and_returns_half() {
    let mut cluster = Cluster::new(2, 1);
    cluster.assert_whole_cap_is_used(800..2000);
    cluster.paused_nodes.extend([FIRST_ORIGIN, 0]);
    cluster.assert_whole_cap_is_used(2550..3550);
    cluster.paused_nodes.clear();
    cluster.assert_whole_cap_is_used(3700..5000);
    assert!(cluster.count_shares().iter().all(|count| (24..=40).contains(count)), "{:?}", cluster.count_shares());
}

#[test]
fn four_origins_with_links_of_a_third_of_the_cap_use_it_before_and_after_a_crash() {
    for crashed_index in 0..4 {
        let link_bytes_per_second = Some(CAP_BYTES_PER_SECOND as f64 / 3.0);
        let mut cluster =
            create_cluster(4, crashed_index, |config| config.link_bytes_per_second = link_bytes_per_second);
        cluster.assert_whole_cap_is_used(1000..4000);
        cluster.paused_nodes.insert(FIRST_ORIGIN + crashed_index as usize);
        cluster.assert_whole_cap_is_used(5000..8000);
    }
}

#[test]
fn origins_serve_without_any_replica() {
    let mut cluster = Cluster::new(2, 1);
    cluster.paused_nodes.extend(0..FIRST_ORIGIN);
    cluster.assert_whole_cap_is_used(800..3000);
}

#[test]
fn partition_between_origins_changes_nothing() {
    let mut cluster = Cluster::new(2, 1);
    cluster.run_until(1000);
    cluster.cut_origin_from(0, [FIRST_ORIGIN + 1]);
    cluster.assert_whole_cap_is_used(1000..4000);
}

#[test]
fn shares_follow_the_most_urgent_backlog_also_without_a_link_between_the_origins() {
    for cut_nodes in [vec![], vec![FIRST_ORIGIN + 1]] {
        let mut cluster = Cluster::new(2, 1);
        cluster.cut_origin_from(0, cut_nodes);
        cluster.backlogs = vec![Some(Priority::Spare), None];
        cluster.assert_whole_cap_is_used(1000..2000);
        cluster.backlogs[1] = Some(Priority::Rescue);
        cluster.run_until(2250);
        assert_eq!(cluster.count_shares(), [0, SHARE_COUNT]);
        cluster.assert_whole_cap_is_used(2250..4000);
    }
}

#[test]
fn phone_that_does_not_read_keeps_no_share_from_another_origin() {
    let mut cluster =
        create_cluster(2, 1, |config| config.connection_window_bytes = (config.origin_index == 0).then_some(50_000));
    cluster.backlogs = vec![Some(Priority::Rescue), Some(Priority::Spare)];
    cluster.assert_whole_cap_is_used(1200..4000);
    assert_eq!(cluster.count_shares(), [0, SHARE_COUNT]);
}

#[test]
fn origins_take_turns_under_a_tiny_cap() {
    let mut cluster = create_cluster(2, 1, |config| config.cap_bytes_per_second = TINY_CAP_BYTES_PER_SECOND);
    cluster.backlogs = vec![Some(Priority::Spare), None];
    cluster.assert_whole_cap_is_used(1000..5000);
    cluster.backlogs[1] = Some(Priority::Rescue);
    cluster.assert_whole_cap_is_used(5300..9300);
    assert_eq!(cluster.count_shares(), [0, SHARE_COUNT]);
}

#[test]
fn origin_with_a_superseded_cap_gets_shares_only_through_the_replicas() {
    for (cut_nodes, is_serving) in [(0..FIRST_ORIGIN, false), (0..0, true)] {
        let mut cluster = create_cluster(2, 1, |config| {
            config.config_revision = config.origin_index.into();
            config.cap_bytes_per_second /= f64::from(config.origin_index + 1);
        });
        cluster.cut_origin_from(0, cut_nodes);
        cluster.run_until(3000);
        let counts = cluster.count_shares();
        assert!((counts[0] > 0) == is_serving && counts[1] > 0, "{counts:?}");
    }
}

#[test]
fn random_faults_never_exceed_the_cap_and_service_recovers() {
    for seed in 0..200 {
        println!("seed {seed}");
        let mut cluster = Cluster::new(2 + (seed % 3) as u8, seed);
        cluster.run_random_faults(20_000);
        cluster.assert_whole_cap_is_used(21_000..23_000);
    }
}

#[test]
fn random_faults_never_exceed_the_cap_of_twelve_origins() {
    for seed in 0..5 {
        println!("seed {seed}");
        let mut cluster = Cluster::new(12, seed);
        cluster.run_random_faults(10_000);
        let utilization = cluster.measure_utilization(11_000..13_000);
        assert!(utilization > 0.9, "utilization is {utilization}");
        cluster.assert_cap_holds();
    }
}

#[test]
fn random_faults_never_exceed_a_tiny_cap() {
    for seed in 0..100 {
        println!("seed {seed}");
        let mut cluster = create_cluster(2 + (seed % 2) as u8, seed, |config| {
            config.cap_bytes_per_second = TINY_CAP_BYTES_PER_SECOND
        });
        cluster.run_random_faults(20_000);
        let utilization = cluster.measure_utilization(21_000..25_000);
        assert!(utilization > 0.9, "utilization is {utilization}");
        cluster.assert_cap_holds();
    }
}
