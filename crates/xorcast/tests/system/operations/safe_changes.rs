//! A change takes effect only when that is safe, and its command says what it is waiting for.

use super::run_cluster_script;

#[cfg(target_os = "linux")]
#[tokio::test]
async fn no_command_stops_a_server_that_another_cannot_replace() {
    run_cluster_script(
        r#"
        start_hosts
        publish_clip goal
        xorcast token issue phone --phone-id 1 > phone.token
        start_phone --config hosts/app/cluster.toml --quota-bytes 0
        stop_process ${pids[coordinator-2]}; stop_process ${pids[origin-1]}
        expect_error 'cannot move replica 0 while replica 2 is down' xorcast config move replica 0 127.0.0.2
        expect_error 'cannot move origin 0 while origin 1 is down' xorcast config move origin 0 127.0.0.2
        xorcast phase live
        expect_error 'in the phase live' xorcast config move replica 0 127.0.0.2
        expect_error 'in the phase live' xorcast config move origin 0 127.0.0.2
        expect_error 'in the phase live' xorcast keys rotate
        cmp secrets/origin.toml hosts/origin-0/secrets/origin.toml
        grep -Po '^token = "\K[^"]+' secrets/origin.toml > origin.token
        expect_error 'while origin 0 uses it' xorcast token revoke --file origin.token
        watch_clip goal --retry 20

        # Servers that are down can move. The last origin follows their addresses without a restart.
        xorcast config move origin 1 127.0.0.2
        xorcast config move replica 2 127.0.0.2
        for server in coordinator-2 origin-1; do rm -r hosts/$server; install_files $server; start_server $server; done
        wait_until '[[ $(xorcast status | grep -Ec "^(replica|origin) . +[0-9.]+ +2$") == 5 ]]'
        # Origin 0 gets shares only with the vote of the moved replica.
        publish_clip save
        stop_process ${pids[origin-1]}; stop_process ${pids[coordinator-1]}
        watch_clip save --retry 20
        [[ $(grep -c 'the origin is listening' origin-0.log) == 1 ]]
        "#,
    )
    .await;
}

/// The phone's request takes about 5 s, and stays open while the phone is paused.
#[tokio::test]
async fn changes_wait_for_open_requests_and_for_a_ready_origin() {
    run_cluster_script(
        r#"
        sed -i 's/^origin_mbit_s = .*/origin_mbit_s = 0.4/; s/^tolerated_moving_share = .*/tolerated_moving_share = 0.0/' cluster.toml
        start_hosts
        for name in goal save; do head -c 200000 /dev/urandom > $name.bin; xorcast clip publish $name.bin; done
        xorcast token issue phone --phone-id 1 > phone.token
        start_phone --config hosts/app/cluster.toml --quota-bytes 0 --no-radio
        open_request() {
            watch_clip $1 --retry 20 & request_pid=$!
            wait_for_status 'Open requests: +1'
            kill -STOP $phone_pid
        }

        open_request goal
        expect_error 'nothing has changed, because the cluster is still waiting for the open requests to finish (1 now)' \
            xorcast config set origin_mbit_s=0.3 --timeout 0s
        xorcast config set origin_mbit_s=0.3 2> progress.txt & command_pid=$!
        wait_until 'grep "waiting for the open requests" progress.txt'
        kill -CONT $phone_pid
        wait $request_pid; wait $command_pid

        xorcast phase live
        open_request save
        xorcast phase placement & command_pid=$!
        wait_for_status 'Phase: +closed'
        kill -CONT $phone_pid
        wait $request_pid; wait $command_pid
        xorcast status | grep 'Phase: *placement'

        # Origin 1 cannot store one clip, because a directory has the name of its file.
        stop_process ${pids[origin-1]}
        path=$(find hosts/origin-1/origin-1/clips -type f -regex '.*/[0-9a-f]+' | head -1)
        rm $path; mkdir -p $path/entry
        start_server origin-1
        wait_for_status 'Problem: Origin 1 lacks'
        expect_error 'still waiting for origin 1 to become ready' xorcast config move origin 0 127.0.0.2 --timeout 1s
        "#,
    )
    .await;
}

/// A manifest has a hash for each of 600 stripes, so those of 1,040 clips exceed the limit on a request's body.
#[tokio::test]
async fn keys_of_a_large_catalog_are_retired() {
    let (_permit, directory) = (crate::acquire_cluster_permit().await, tempfile::tempdir().unwrap());
    let init = "xorcast init --cells 1 --coordinators 127.0.0.1 --origins 127.0.0.1
        sed -i 's/^stripe_count = .*/stripe_count = 600/; s/^symbol_bytes = .*/symbol_bytes = 64/' cluster.toml";
    crate::shell::run_script(directory.path(), init);
    let config = crate::shell::assign_free_ports(directory.path());
    let script = r#"
        start_servers() { start_replica 0; start_origin 0; wait_for_status 'Origins: +1 of 1'; }
        start_servers
        head -c 1000 /dev/urandom > clip.bin
        for batch in {1..4}; do
            mkdir clips-$batch
            for index in {1..260}; do ln clip.bin clips-$batch/$batch-$index.bin; done
            xorcast clip publish clips-$batch > /dev/null
        done
        (( $(call_api $replica_url/v1/manifests | wc -c) > 64 << 20 ))
        xorcast keys rotate
        stop_process ${origin_pids[0]}; stop_process ${replica_pids[0]}
        start_servers
        xorcast keys retire
        xorcast backup venue.backup
        stop_process ${replica_pids[0]}
        xorcast restore venue.backup --data-directory restored --accept-data-loss
        kill $(jobs -pr); wait
    "#;
    let replica_url = config.coordinators[0].api_address.format_url("");
    crate::shell::run_script(directory.path(), &format!("replica_url={replica_url}\n{}\n{script}", super::FUNCTIONS));
}

/// The first phone's request stays open while that phone is paused.
#[tokio::test]
async fn change_that_waits_for_open_requests_refuses_new_ones() {
    run_cluster_script(
        r#"
        sed -i 's/^origin_mbit_s = .*/origin_mbit_s = 0.4/; s/^tolerated_moving_share = .*/tolerated_moving_share = 0.0/' cluster.toml
        start_cluster
        head -c 200000 /dev/urandom > save.bin; xorcast clip publish save.bin
        xorcast token issue phone --phone-id 2 > second.token
        phone=second start_phone --quota-bytes 0 --no-radio
        start_phone --quota-bytes 0 --no-radio
        watch_clip save --retry 20 & request_pid=$!
        wait_for_status 'Open requests: +1'; kill -STOP $phone_pid
        xorcast config set bus_loss=0.06 2> progress.txt & command_pid=$!
        wait_until 'grep "waiting for the open requests" progress.txt'
        phone=second expect_error 503 watch_clip goal
        kill -CONT $phone_pid; wait $request_pid; wait $command_pid
        phone=second watch_clip goal --retry 20
        "#,
    )
    .await;
}
