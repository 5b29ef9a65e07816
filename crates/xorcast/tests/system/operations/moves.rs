//! Moves and rollouts with a single replica, and with servers that reach only some others.
//!
//! A server cannot reach another whose host its own cluster.toml gives as 127.0.0.9, where nothing listens.

use super::{FUNCTIONS, run_cluster_script};
use crate::shell::{assign_free_ports, run_script};

#[tokio::test]
async fn only_replica_and_only_origin_move_with_their_data() {
    let (_permit, directory) = (crate::acquire_cluster_permit().await, tempfile::tempdir().unwrap());
    run_script(directory.path(), "xorcast init --cells 1 --coordinators 127.0.0.1 --origins 127.0.0.1");
    assign_free_ports(directory.path());
    let script = r#"
        for server in app coordinator-0 origin-0; do install_files $server; done
        start_server coordinator-0; start_server origin-0
        wait_for_status '^origin 0 +[0-9.]+ +0$'
        wait_for_status 'Origins: +1 of 1'
        publish_clip goal
        xorcast token issue phone --phone-id 1 > phone.token
        start_phone --config hosts/app/cluster.toml --quota-bytes 0 --no-radio
        watch_clip goal --retry 20

        xorcast config move replica 0 127.0.0.2 | tee result.txt
        wait ${pids[coordinator-0]}
        expect_error 'Copy the data directory' timeout 20 xorcast coordinator --index 0 --data-directory empty
        grep 'Copy its data directory' result.txt
        install_files coordinator-0; start_server coordinator-0
        wait_for_status '^origin 0 +[0-9.]+ +1$'
        watch_clip goal --retry 20

        xorcast config move origin 0 127.0.0.2 | grep 'Copy its data directory'
        wait ${pids[origin-0]}
        install_files origin-0; start_server origin-0
        wait_for_status '^origin 0 +[0-9.]+ +2$'
        watch_clip goal --retry 20
        kill $(jobs -pr); wait
    "#;
    run_script(directory.path(), &format!("{FUNCTIONS}\n{script}"));
}

#[tokio::test]
async fn replica_through_which_the_others_have_their_majority_does_not_move() {
    run_cluster_script(
        r#"
        start_hosts
        publish_clip goal
        peer_addresses=($(grep -Po '^peer_address = "\K[^"]+' cluster.toml))
        stop_process ${pids[coordinator-2]}
        address=${peer_addresses[1]}
        sed -i "s/$address/${address/127.0.0.1/127.0.0.9}/" hosts/coordinator-2/cluster.toml
        start_server coordinator-2
        wait_for_replica 2
        xorcast phase live
        expect_error 'still waiting for' xorcast config move replica 0 127.0.0.2 --timeout 3s
        wait_for_status 'Problem: Replicas 1 and 2 exchange no heartbeats'

        stop_process ${pids[coordinator-2]}; install_files coordinator-2; start_server coordinator-2
        wait_for_replica 2
        xorcast config move replica 0 127.0.0.2
        wait ${pids[coordinator-0]}
        xorcast token issue phone --phone-id 1 > phone.token
        start_phone --quota-bytes 0
        watch_clip goal --retry 20
        "#,
    )
    .await;
}

#[tokio::test]
async fn origin_that_reaches_no_replica_does_not_keep_admission_paused() {
    run_cluster_script(
        r#"
        start_hosts
        publish_clip goal
        stop_process ${pids[origin-1]}
        sed -i '/^api_address/s/127.0.0.1/127.0.0.9/' hosts/origin-1/cluster.toml
        start_server origin-1
        wait_until "call_api ${origin_urls[1]}/healthz"
        wait_for_status 'Problem: Origin 1 is down'
        xorcast config set deadline_s=30 --timeout 40s > result.txt
        grep 'origin 1 is down' result.txt
        xorcast token issue phone --phone-id 1 > phone.token
        start_phone --quota-bytes 0
        watch_clip goal --retry 20
        "#,
    )
    .await;
}

#[tokio::test]
async fn radio_follows_a_change_after_every_replica_has_moved() {
    run_cluster_script(
        r#"
        start_hosts
        wait_until 'grep "the radio is listening" radio-0.log'
        for index in 0 1 2; do
            xorcast config move replica $index 127.0.0.2
            wait ${pids[coordinator-$index]}
            install_files coordinator-$index; start_server coordinator-$index
            wait_for_replica $index
        done
        xorcast config add-cell
        timeout 30 bash -c 'until (( $(grep -c "the radio is listening" radio-0.log) == 2 )); do sleep 0.2; done'
        "#,
    )
    .await;
}
