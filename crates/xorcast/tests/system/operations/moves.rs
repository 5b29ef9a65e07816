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
        # Origin 0 would relay the new revision, which has the replicas' addresses.
        sed -i '0,/^http_address = "127.0.0.1/s//http_address = "127.0.0.9/' hosts/origin-1/cluster.toml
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

#[tokio::test]
async fn radio_follows_revocations_and_restarts_after_every_replica_has_moved() {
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
        xorcast token issue phone --phone-id 1 > phone.token
        start_phone
        radio_port=$(grep -A3 -F '[[radios]]' cluster.toml | grep -Po 'address = .*:\K[0-9]+')
        is_radio_connected() { grep -E "^ *[0-9]+: [0-9A-F]+:$(printf %04X $radio_port) [0-9A-F:]+ 01 " /proc/net/tcp; }
        wait_until is_radio_connected
        # A running phone would close the connection itself.
        kill -STOP $phone_pid
        xorcast token revoke --file phone.token
        for count in {1..50}; do is_radio_connected || break; sleep 0.2; done
        if is_radio_connected; then false; fi
        kill -KILL $phone_pid; wait $phone_pid || true

        stop_process ${pids[radio-0]}; start_server radio-0
        xorcast config add-cell
        timeout 30 bash -c 'until (( $(grep -c "the radio is listening" radio-0.log) == 3 )); do sleep 0.2; done'
        "#,
    )
    .await;
}

/// A preloaded library fails one process's connections to `$BLOCKED_PORT`, whatever its configuration says.
#[tokio::test]
async fn change_outside_a_match_takes_effect_although_an_origin_cannot_reach_the_other() {
    run_cluster_script(
        r#"
        cat > block.c << 'END'
#include <errno.h>
#include <netinet/in.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int connect(int socket, const struct sockaddr *address, socklen_t length) {
    if (address->sa_family != AF_INET || ntohs(((struct sockaddr_in *)address)->sin_port) != atoi(getenv("BLOCKED_PORT")))
        return syscall(SYS_connect, socket, address, length);
    errno = EHOSTUNREACH;
    return -1;
}
END
        cc -shared -fPIC -o block.so block.c
        start_hosts
        stop_process ${pids[origin-0]}
        LD_PRELOAD=$PWD/block.so BLOCKED_PORT=${origin_urls[1]##*:} start_server origin-0
        wait_until "call_api ${origin_urls[0]}/readyz"; wait_for_servers
        xorcast phase closed
        xorcast config set origin_mbit_s=1000000 --timeout 60s
        wait_until "call_api ${origin_urls[0]}/metrics | grep -E '^xorcast_origin_cap_bytes_per_second 125000000000'"
        xorcast config set origin_mbit_s=500 --timeout 60s
        "#,
    )
    .await;
}

#[tokio::test]
async fn origin_that_reaches_no_replica_takes_a_change_from_the_other_origin() {
    run_cluster_script(
        r#"
        start_hosts
        stop_process ${pids[origin-0]}
        sed -i '/^api_address/s/127.0.0.1/127.0.0.9/' hosts/origin-0/cluster.toml
        start_server origin-0
        wait_until "call_api ${origin_urls[0]}/healthz"
        wait_for_status 'Problem: Origin 0 is down'
        xorcast config set origin_mbit_s=8 --timeout 40s
        call_api --retry 5 --retry-all-errors ${origin_urls[0]}/metrics | grep -x 'xorcast_origin_cap_bytes_per_second 1000000'
        publish_clip goal --allow-single-copy
        xorcast token issue phone --phone-id 1 > phone.token
        start_phone --quota-bytes 0 --no-radio
        watch_clip goal --retry 20
        "#,
    )
    .await;
}

/// curl sends the requests of an origin. Releases up to 0.3.0 send no version.
#[tokio::test]
async fn origin_of_another_protocol_is_not_alive_and_gets_no_vote() {
    let script = r#"
        start_hosts
        stop_process ${pids[origin-0]}
        wait_for_status 'Origins: +1 of 2'
        token=$(xorcast token issue origin)
        post_json() {
            curl -fsS --cacert ca.pem -H "Authorization: Bearer $token" -H "Xorcast-Protocol-Version: $version" \
                -H 'Content-Type: application/json' -d "$2" $1
        }
        send_report() { post_json ${replica_urls[0]}/v1/origin-reports '{"origin_index":0,"missing_contents":[]}'; }
        request_vote() { post_json $1/v1/origin-shares '{"origin_index":0}'; }
        for version in '' $((own_version + 1)); do
            for count in {1..10}; do
                send_report
                for url in ${replica_urls[0]} ${origin_urls[1]}; do request_vote $url | grep -x null; done
                xorcast status | grep -E 'Origins: +1 of 2'
                sleep 0.1
            done
        done
        version=$own_version
        request_vote ${origin_urls[1]} | grep granted_shares
        wait_until "send_report; xorcast status | grep -E 'Origins: +2 of 2'"
        stop_process ${pids[origin-1]}
        wait_until "request_vote ${replica_urls[0]} | grep granted_shares"
        version= request_vote ${replica_urls[0]} | grep -x null
    "#;
    run_cluster_script(&format!("own_version={}{script}", xorcast_proto::PROTOCOL_VERSION)).await;
}

/// The phone has a wrong address of origin `$unreached`.
const START_WITH_UNREACHED_ORIGIN: &str = r#"
    start_hosts
    publish_clip goal
    address=$(grep -Po '^fetch_address = "\K[^"]+' cluster.toml | sed -n $((unreached + 1))p)
    sed -i "s/$address/${address/127.0.0.1/127.0.0.9}/" hosts/app/cluster.toml
    for url in ${origin_urls[@]}; do wait_until "call_api $url/readyz"; done
    xorcast token issue phone --phone-id 1 > phone.token
    start_phone --config hosts/app/cluster.toml --quota-bytes 0 --no-radio
    xorcast phase live
"#;

/// Origin 1 is the first origin of phone 1.
#[tokio::test]
async fn cap_rises_during_a_match_although_phones_reach_only_one_origin() {
    let script = r#"
        # A failover soon after an origin's start does not count against it.
        sleep 6
        watch_clip goal --retry 20
        wait_for_status 'failed over from origin 1'
        xorcast config set origin_mbit_s=$(awk '/^origin_mbit_s/ { print 2 * $3 }' cluster.toml) --timeout 45s
        publish_clip save
        watch_clip save --retry 20
    "#;
    run_cluster_script(&["unreached=1", START_WITH_UNREACHED_ORIGIN, script].concat()).await;
}

/// The phone `partitioned` has ID 1, and reaches only replica 1.
const START_WITH_PARTITIONED_PHONE: &str = r#"
    start_hosts
    start_named_phone() {
        phone=$1; xorcast token issue phone --phone-id $2 > $phone.token
        start_phone --quota-bytes 0 --no-radio "${@:3}"
    }
    write_config_without() {
        awk "/^phone_address/ && index(\"$1\", replica++) { sub(/127.0.0.1/, \"127.0.0.9\") } 1" cluster.toml > $2
    }
    wait_for_connections() {
        for index in 0 1 2; do
            wait_until "call_api ${replica_urls[index]}/metrics | grep -x 'xorcast_connected_phones $1'"; shift
        done
    }
    xorcast phase live
    write_config_without 0,2 partitioned.toml
    start_named_phone partitioned 1 --config partitioned.toml
    partitioned_pid=$phone_pid
"#;

/// journal/bugs/move-ignores-paused-phones.md, journal/bugs/move-trusts-untried-origin.md
#[tokio::test]
async fn running_server_does_not_move_during_a_match() {
    let script = r#"
        wait_for_connections 0 1 0
        start_named_phone connected 2
        kill -STOP $partitioned_pid
        for server in 'replica 1' 'origin 0'; do
            expect_error "cannot move $server, which is running, in the phase live" xorcast config move $server 127.0.0.2
        done
        kill -CONT $partitioned_pid
        publish_clip goal; phone=partitioned watch_clip goal --retry 20
        xorcast phase closed
        xorcast config move replica 1 127.0.0.2
        wait ${pids[coordinator-1]}
    "#;
    run_cluster_script(&[START_WITH_PARTITIONED_PHONE, script].concat()).await;
}

/// Starts a second phone, whose request stays open because it reaches no origin.
const OPEN_STALLED_REQUEST: &str = r#"
    watch_clip goal --retry 20
    phone=stalled; xorcast token issue phone --phone-id 2 > $phone.token
    sed 's/^fetch_address = "127.0.0.1/fetch_address = "127.0.0.9/' cluster.toml > $phone.toml
    start_phone --config $phone.toml --quota-bytes 0 --no-radio
    wait_until "call_api ${replica_urls[0]}/metrics | grep '^xorcast_open_requests 0'"
    watch_clip goal --retry 20 &
    wait_until "call_api ${replica_urls[0]}/metrics | grep '^xorcast_open_requests 1'"
"#;

#[tokio::test]
async fn phone_without_the_standby_origin_does_not_block_the_move_of_a_stopped_replica() {
    let script = "stop_process ${pids[coordinator-2]}; xorcast config move replica 2 127.0.0.2 --timeout 4s";
    run_cluster_script(&["unreached=1", START_WITH_UNREACHED_ORIGIN, OPEN_STALLED_REQUEST, script].concat()).await;
}

#[tokio::test]
async fn rates_rise_without_a_restart_while_a_request_is_open() {
    let script = r#"
        xorcast config set origin_mbit_s=20000 bus_mbit_s=3200 --timeout 10s
        call_api ${origin_urls[0]}/metrics | grep -x 'xorcast_origin_cap_bytes_per_second 2500000000'
        [[ $(cat origin-?.log radio-0.log | grep -c 'is listening') == 3 ]]
        [[ $(cat coordinator-?.log | grep -c 'has caught up and is ready') == 3 ]]
    "#;
    run_cluster_script(&["unreached=1", START_WITH_UNREACHED_ORIGIN, OPEN_STALLED_REQUEST, script].concat()).await;
}

#[tokio::test]
async fn editor_whose_file_lacks_an_origin_still_needs_two_copies() {
    run_cluster_script(
        r#"
        start_hosts
        awk '/^\[/ { is_omitted = /origins/ && ++origin_count == 2 } !is_omitted' cluster.toml > editor.toml
        publish_clip goal --config editor.toml
        ls hosts/origin-1/origin-1/clips | grep .
        stop_process ${pids[origin-1]}
        expect_error '1 of the 2 required origins' publish_clip save --config editor.toml
        publish_clip save --config editor.toml --allow-single-copy
        "#,
    )
    .await;
}

#[tokio::test]
async fn only_replica_of_a_phone_moves_outside_a_match_only_without_open_requests() {
    let script = r#"
        publish_clip goal
        sed 's/^fetch_address = "127.0.0.1/fetch_address = "127.0.0.9/' cluster.toml > stalled.toml
        start_named_phone stalled 2 --config stalled.toml
        wait_for_connections 1 2 1
        watch_clip goal --retry 20 &
        wait_until "call_api ${replica_urls[0]}/metrics | grep '^xorcast_open_requests 1'"
        xorcast phase closed
        expect_error 'waiting for the open requests' xorcast config move replica 1 127.0.0.2 --timeout 4s
    "#;
    let set_deadline = "sed -i 's/^deadline_s = .*/deadline_s = 90/' cluster.toml";
    run_cluster_script(&[set_deadline, START_WITH_PARTITIONED_PHONE, script].concat()).await;
}
