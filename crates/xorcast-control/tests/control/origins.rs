//! The committed health of the origins.

use std::collections::BTreeSet;

use xorcast_api::OriginReport;
use xorcast_control::ReplicaInput;
use xorcast_planner::PlacementView;
use xorcast_proto::ContentId;

use crate::cluster::Cluster;

const CONTENT: ContentId = ContentId(3);
const ALL_REPLICAS: &[usize] = &[0, 1, 2];
const LEADER: usize = 2;

/// An origin's index, the replicas that it reaches, and what it lacks.
type Reporter<'a> = (u8, &'a [usize], &'a [ContentId]);

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.nodes.iter_mut().for_each(|node| node.replica.set_origin_count(2));
    run_origins(&mut cluster, 3000, &[(0, ALL_REPLICAS, &[]), (1, ALL_REPLICAS, &[])]);
    cluster
}

/// Returns the values that `has_origin` has taken for `CONTENT`, without repetitions.
fn run_origins(cluster: &mut Cluster, duration_ms: u64, reporters: &[Reporter]) -> Vec<bool> {
    let mut values = Vec::new();
    for time_ms in (0..duration_ms).step_by(10) {
        for &(origin_index, replicas, missing) in reporters.iter().filter(|_| time_ms % 200 == 0) {
            for &replica in replicas {
                let report = OriginReport {
                    origin_index,
                    missing_contents: missing.iter().copied().collect(),
                    channel_rates: Default::default(),
                };
                let (input, node) = (ReplicaInput::OriginReport(report), &mut cluster.nodes[replica]);
                node.replica.handle_input(cluster.now, &cluster.state, input, &mut Vec::new());
            }
        }
        cluster.advance_ms(10);
        values.push(cluster.state.has_origin(CONTENT));
    }
    values.dedup();
    values
}

fn list_liveness(cluster: &Cluster) -> Vec<bool> {
    cluster.state.list_origin_statuses().iter().map(|origin| origin.is_alive).collect()
}

#[test]
fn loss_of_the_last_origin_is_committed_within_a_second_and_so_is_its_return() {
    let mut cluster = start_cluster();
    assert_eq!(run_origins(&mut cluster, 1000, &[(1, ALL_REPLICAS, &[])]), [true]);
    assert_eq!(list_liveness(&cluster), [false, true]);
    assert_eq!(run_origins(&mut cluster, 1000, &[]), [true, false]);
    assert_eq!(run_origins(&mut cluster, 400, &[(0, ALL_REPLICAS, &[])]), [false, true]);
}

#[test]
fn clip_is_lost_only_while_every_live_origin_lacks_it() {
    let mut cluster = start_cluster();
    let (lacking, holding) = ((0, ALL_REPLICAS, &[CONTENT][..]), (1, ALL_REPLICAS, &[ContentId(4)][..]));
    assert_eq!(run_origins(&mut cluster, 1000, &[lacking, holding]), [true]);
    assert_eq!(run_origins(&mut cluster, 1000, &[lacking]), [true, false]);
    assert!(cluster.state.has_origin(ContentId(4)));
    assert_eq!(cluster.state.list_lost_clips(), BTreeSet::from(["clip-3"]));
    assert_eq!(run_origins(&mut cluster, 400, &[(0, ALL_REPLICAS, &[])]), [false, true]);
}

#[test]
fn origins_that_never_report_are_dead() {
    let mut cluster = Cluster::start();
    cluster.nodes.iter_mut().for_each(|node| node.replica.set_origin_count(2));
    assert_eq!(run_origins(&mut cluster, 2000, &[]), [true, false]);
}

#[test]
fn new_leader_detects_origins_that_failed_with_the_old_one() {
    let mut cluster = start_cluster();
    cluster.nodes[LEADER].is_paused = true;
    assert_eq!(run_origins(&mut cluster, 900, &[]), [true]);
    cluster.nodes[0].replica.set_leader(true);
    assert_eq!(run_origins(&mut cluster, 100, &[]), [true, false]);
}

#[test]
fn origin_that_reaches_only_the_followers_stays_alive() {
    let mut cluster = start_cluster();
    assert_eq!(run_origins(&mut cluster, 3000, &[(0, &[0, 1], &[])]), [true]);
    assert_eq!(list_liveness(&cluster), [true, false]);
}

#[test]
fn pause_or_isolation_of_the_leader_kills_no_origin() {
    for is_paused in [true, false] {
        let mut cluster = start_cluster();
        cluster.nodes[LEADER].is_paused = is_paused;
        cluster.cut_links.extend([(0, LEADER), (1, LEADER), (LEADER, 0), (LEADER, 1)]);
        assert_eq!(run_origins(&mut cluster, 3000, &[]), [true]);
        cluster.nodes[LEADER].is_paused = false;
        cluster.cut_links.clear();
        // The origins need time to reconnect.
        assert_eq!(run_origins(&mut cluster, 1000, &[]), [true]);
        assert_eq!(run_origins(&mut cluster, 2000, &[(0, ALL_REPLICAS, &[])]), [true]);
    }
}
