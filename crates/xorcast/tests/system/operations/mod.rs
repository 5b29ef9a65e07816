//! Changes of the configuration and of the keys in a running cluster, wrong clocks, and servers that disagree.

mod access;
#[cfg(target_os = "linux")]
mod added_replicas;
mod archives;
mod attendance;
#[cfg(target_os = "linux")]
mod blocked_replica;
#[cfg(target_os = "linux")]
mod cdn;
#[cfg(target_os = "linux")]
mod generated_files;
mod histories;
#[cfg(target_os = "linux")]
mod interrupted_syncs;
#[cfg(target_os = "linux")]
mod lost_changes;
#[cfg(target_os = "linux")]
mod moves;
#[cfg(target_os = "linux")]
mod offline_plays;
#[cfg(target_os = "linux")]
mod one_address;
#[cfg(target_os = "linux")]
mod outdated_file;
mod peering;
mod phone_configuration;
mod privacy;
mod publishing;
mod rehearsal;
mod renewal;
mod repeated_commands;
#[cfg(target_os = "linux")]
mod restore_sequences;
mod restores;
#[cfg(target_os = "linux")]
mod rights;
mod rolling_upgrade;
mod safe_changes;
mod server_bodies;
#[cfg(target_os = "linux")]
mod stalled_disk;
#[cfg(target_os = "linux")]
mod tokens;
mod trust_changes;
mod under_load;

use crate::shell::{assign_free_ports, run_script};

const FUNCTIONS: &str = r#"
    start_replica() { xorcast coordinator --index $1 "${@:2}" 2>> replica-$1.log & replica_pids[$1]=$!; }
    start_origin() { xorcast origin --index $1 "${@:2}" 2>> origin-$1.log & origin_pids[$1]=$!; }
    stop_process() { kill $1; wait $1; }
    wait_until() { until eval "$1"; do sleep 0.2; done; }
    wait_for_status() { wait_until "xorcast status 2>&1 | grep -E '$1'"; }
    wait_for_replica() { wait_for_status "^$1 .*(follower|leader)"; }
    call_api() { curl -fsS --cacert ca.pem -H "Authorization: Bearer $(cat secrets/operator.token)" "$@"; }
    expect_error() { if "${@:2}" 2> error.txt; then false; fi; grep -F -- "$1" error.txt; }
    phone=phone
    start_phone() {
        : > $phone.events
        xorcast phone --token-file $phone.token --data-directory $phone --consent true "$@" < /dev/null > $phone.events &
        phone_pid=$!
        wait_until "grep -q gateway_url $phone.events"
    }
    publish_clip() { head -c 20000 /dev/urandom > $1.bin; xorcast clip publish $1.bin "${@:2}"; }
    watch_clip() { curl -fsS "${@:2}" "$(grep -om1 'http://[^"]*' $phone.events)/clips/$1" | cmp - $1.bin; }
    play_offline_clip() {
        : > play.events
        curl -fsSN "$(grep -om1 'http://[^"]*' $phone.events)/offline-plays/$1" > play.events & play_pid=$!
        wait_until "grep -q completed play.events || ! kill -0 $play_pid"
        curl -fsS "$(grep -om1 'http://[^"]*' play.events)" | cmp - $1.bin
        kill $play_pid
    }
    start_cluster() {
        for index in 0 1 2; do start_replica $index; done
        for index in 0 1; do start_origin $index; done
        for index in 0 1 2; do wait_for_replica $index; done
        wait_for_status 'Origins: +2 of 2'
        publish_clip goal
        xorcast token issue phone --phone-id 1 > phone.token
    }

    # As in a venue, each of these servers has its own copy of the files, which no command updates.
    declare -A pids
    servers=(coordinator-{0,1,2} origin-{0,1} radio-0)
    install_files() { mkdir -p hosts/$1; cp -r cluster.toml secrets hosts/$1; }
    start_server() { xorcast ${1%-*} --index ${1#*-} --config hosts/$1/cluster.toml 2>> $1.log & pids[$1]=$!; }
    wait_for_servers() {
        for index in 0 1 2; do wait_for_replica $index; done
        wait_for_status 'Origins: +2 of 2'
    }
    start_hosts() {
        install_files app
        for server in ${servers[@]}; do install_files $server; start_server $server; done
        wait_for_servers
    }
    restore_replicas() {
        kill -KILL ${pids[coordinator-0]} ${pids[coordinator-1]} ${pids[coordinator-2]}
        for index in 0 1 2; do wait ${pids[coordinator-$index]} || true; rm -r hosts/coordinator-$index/coordinator-$index; done
        xorcast restore "$@" --config hosts/coordinator-0/cluster.toml --data-directory hosts/coordinator-0/coordinator-0
        for index in 0 1 2; do start_server coordinator-$index; done
        xorcast token recover > recovery.token
    }
"#;

/// A job can exit between the listing and its signal, such as a download from a phone that was stopped first.
const STOP_JOBS: &str = "jobs -pr | xargs -r kill || true; wait";

/// Runs `script` in the directory of a new cluster with 3 replicas and 2 origins, none of which is running.
async fn run_cluster_script(script: &str) -> String {
    let (_permit, directory) = (crate::acquire_cluster_permit().await, tempfile::tempdir().unwrap());
    run_script(directory.path(), "xorcast init --cells 3 --phones-per-cell 2 --typical-clip-bytes 20000");
    // The outage reserve would let the origin finish requests that a command has made late on the radio.
    run_script(directory.path(), "sed -i 's/^tolerated_cell_outages = .*/tolerated_cell_outages = 0/' cluster.toml");
    let config = assign_free_ports(directory.path());
    let format_urls = |role| {
        config.list_http_addresses(role).iter().map(|address| address.format_url("")).collect::<Vec<_>>().join(" ")
    };
    let [replica_urls, origin_urls] =
        [xorcast_config::ServerRole::Coordinator, xorcast_config::ServerRole::Origin].map(format_urls);
    let variables = format!("replica_urls=({replica_urls}); origin_urls=({origin_urls})");
    run_script(directory.path(), &format!("{variables}\n{FUNCTIONS}\n{script}\n{STOP_JOBS}"))
}

#[tokio::test]
async fn status_names_why_a_server_is_not_ready() {
    run_cluster_script(
        r#"
        start_origin 0
        wait_until "curl -fsS --cacert ca.pem ${origin_urls[0]}/healthz"
        expect_error 'origin 0 to become ready (the origin cannot read the match phase' xorcast status --wait 1s
        "#,
    )
    .await;
}

/// Linux answers on every address of 127.0.0.0/8, so a server can move and keep its reserved ports.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn servers_and_phones_follow_changes_and_remember_them() {
    run_cluster_script(
        r#"
        cp cluster.toml first.toml
        start_cluster
        xorcast radio &
        start_phone --config first.toml

        expect_error 'expected a value from' xorcast config set bus_loss=2
        expect_error 'unknown field `bus_rate`' xorcast config set bus_rate=2
        expect_error 'expected at least 3' xorcast config set cell_count=2
        expect_error 'geometry cannot change' xorcast config set stripe_count=2
        xorcast phase live
        expect_error 'set the phase to closed' xorcast config set deadline_s=30
        expect_error 'cannot lower `venue.bus_mbit_s` or change `venue.scheme` in the phase live' \
            xorcast config set scheme=origin bus_mbit_s=0.5
        expect_error 'cannot change `venue.cell_count`' xorcast config add-cell
        xorcast phase placement

        xorcast config add-cell | grep -x 'The configuration is at revision 1.'
        wait_until '[[ $(xorcast status | grep -Ec "^(replica|origin) . +[0-9.]+ +1$") == 5 ]]'
        printf 'seat,cell\nA-1,3\n' > seats.csv
        xorcast seats import seats.csv
        call_api -X PUT --data-binary @first.toml ${replica_urls[0]}/v1/config 2>&1 | grep 409

        # Every server moves, so the phone's file names none of them any more.
        for index in 0 1 2; do
            xorcast config move replica $index 127.0.0.2
            wait ${replica_pids[index]}
            expect_error 'has moved to 127.0.0.2' xorcast coordinator --index $index --config first.toml
            start_replica $index --data-directory moved-$index
            wait_for_replica $index
        done
        for index in 0 1; do
            xorcast config move origin $index 127.0.0.2
            wait ${origin_pids[index]}
            start_origin $index
            wait_for_status "^origin $index +[0-9.]+ +$((5 + index))"
        done
        publish_clip save
        watch_clip save --retry 20

        stop_process $phone_pid
        start_phone --config first.toml --ticket-cell 3
        publish_clip foul
        watch_clip foul --retry 20
        "#,
    )
    .await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn edited_file_adds_an_origin_and_a_stopped_replica_catches_up() {
    run_cluster_script(
        r#"
        start_cluster
        cp cluster.toml first.toml
        start_phone --config first.toml --no-radio --quota-bytes 0
        stop_process ${replica_pids[2]}

        grep -m1 -A2 -F '[[origins]]' first.toml | sed s/127.0.0.1/127.0.0.2/ >> cluster.toml
        sed -i 's/^deadline_s = .*/deadline_s = 25.0/' cluster.toml
        expect_error '`venue.deadline_s` is 25.0, but 20.0 in the cluster' xorcast config add-cell
        xorcast config apply > result.txt
        grep 'Start origin 2 on 127.0.0.2' result.txt
        grep 'replica 2 is down' result.txt
        expect_error 'the file has revision 0, and the cluster 1' xorcast config apply --config first.toml

        start_replica 2 --config first.toml
        wait_for_status '^replica 2 +[0-9.]+ +1$'
        xorcast keys reissue
        start_origin 2
        wait_for_status 'Origins: +3 of 3'
        wait_until "call_api ${origin_urls[0]/127.0.0.1/127.0.0.2}/readyz"
        for index in 0 1; do stop_process ${origin_pids[index]}; done
        watch_clip goal --retry 20

        xorcast config pull --config first.toml
        cmp first.toml cluster.toml
        "#,
    )
    .await;
}

/// After every step, a phone with the clip and one without a cache request it once. Their apps update no file.
#[tokio::test]
async fn keys_rotate_without_a_refusal_or_a_second_download() {
    run_cluster_script(
        r#"
        mkdir first; cp -r cluster.toml secrets first
        start_cluster
        xorcast token issue phone --phone-id 2 > uncached.token
        phone=uncached start_phone --config first/cluster.toml --no-radio --quota-bytes 0
        start_phone --config first/cluster.toml --no-radio
        wait_until "xorcast readiness | grep '2 of 2 phones complete.*recorded\.$'"
        wait_until "grep -q 'stored_bytes.:[1-9].*is_complete.:true' phone.events"
        cp phone/pieces first/pieces
        stat -c %y phone/pieces > first/time
        watch_clip goal --retry 20
        xorcast backup first.backup
        check_service() { watch_clip goal; phone=uncached watch_clip goal; }

        xorcast keys retire | grep 'no key was retired'
        xorcast keys rotate
        xorcast phase live
        check_service
        expect_error 'a rotation is in progress' xorcast keys rotate
        for index in 0 1 2; do
            expect_error "replica $index still uses the previous keys" xorcast keys retire
            stop_process ${replica_pids[index]}; check_service
            wait_for_status "Problem: Replica $index is down"
            start_replica $index; wait_for_replica $index; sleep 2; check_service
        done
        for index in 0 1; do
            expect_error "origin $index still uses the previous keys" xorcast keys retire
            stop_process ${origin_pids[index]}
            start_origin $index; wait_until "call_api ${origin_urls[index]}/readyz"; check_service
        done
        expect_error 'in the phase live' xorcast keys retire
        xorcast phase closed; xorcast keys retire; xorcast phase live
        check_service
        stat -c %y phone/pieces | cmp - first/time
        cmp phone/pieces first/pieces

        expect_error 'not issued by this cluster' xorcast status --token-file first/secrets/operator.token
        expect_error 'no majority' xorcast status --config first/cluster.toml
        expect_error 'a retired one' xorcast origin --secrets first/secrets/origin.toml
        expect_error 'another key than `trust.origin_key`' xorcast restore first.backup --data-directory restored

        # This origin and this phone were off during the rotation.
        stop_process ${origin_pids[1]}; start_origin 1 --config first/cluster.toml
        wait_for_status 'Problem: The keys of origin 1 have been retired'
        cp uncached.token offline.token; online_pid=$phone_pid
        phone=offline start_phone --config first/cluster.toml --no-radio
        wait_until 'grep "error.*the configuration is outdated" offline.events'
        phone=offline watch_clip goal --retry 2 2>&1 | grep -v 503 | grep 'returned error'
        stop_process $phone_pid; phone_pid=$online_pid
        xorcast status --config first/cluster.toml | grep 'the configuration is outdated'

        xorcast keys reissue
        stop_process ${replica_pids[0]}; start_replica 0; wait_until "call_api ${replica_urls[0]}/readyz"
        stop_process $phone_pid
        start_phone --config first/cluster.toml --no-radio
        watch_clip goal --retry 20
        publish_clip save --allow-single-copy
        watch_clip save --retry 20
        "#,
    )
    .await;
}

#[tokio::test]
async fn servers_and_backups_that_disagree_are_refused_with_the_difference() {
    run_cluster_script(
        r#"
        start_cluster
        xorcast backup venue.backup
        stop_process ${replica_pids[2]}; stop_process ${origin_pids[1]}
        for setting in 'cell_count = 4' 'deadline_s = 9.0' 'origin_mbit_s = 7.0' 'stripe_count = 7'; do
            sed "s/^${setting% = *} = .*/$setting/" cluster.toml > other.toml
            difference="${setting/ = /\` is }, but"
            expect_error "$difference" xorcast coordinator --index 2 --config other.toml
            expect_error "$difference" xorcast origin --index 1 --config other.toml --data-directory "other-${setting% = *}"
        done
        expect_error 'stripe_count: 7' xorcast restore venue.backup --config other.toml --data-directory restored
        xorcast init other
        expect_error '`trust.origin_key`' xorcast restore venue.backup --config other/cluster.toml --data-directory restored
        [[ ! -e restored ]]

        # Neither of two replicas is a majority, so both wait.
        stop_process ${replica_pids[1]}
        start_replica 2 --config other.toml
        wait_for_status 'Problem: .*stripe_count. is 1, but 7 in replica 2'
        expect_error 'no majority' xorcast status
        "#,
    )
    .await;
}

#[tokio::test]
async fn status_names_the_remedy_while_a_replica_waits_for_a_lost_one() {
    run_cluster_script(
        r#"
        start_cluster
        stop_process ${replica_pids[1]}; stop_process ${replica_pids[2]}; stop_process ${origin_pids[1]}
        rm -r coordinator-1/start-marker coordinator-2
        start_replica 1
        wait_for_status 'Remedy: +Start replica 2.* empty data directory'
        start_replica 2
        wait_for_replica 1
        xorcast clip list | grep goal
        "#,
    )
    .await;
}

/// A preloaded library adds the seconds in the file `$CLOCK_OFFSET_FILE` to the system clock of one process.
#[cfg(target_os = "linux")]
const CLOCK_FUNCTIONS: &str = r#"
        cat > offset.c << 'END'
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock_id, time);
    FILE *file = clock_id == CLOCK_REALTIME ? fopen(getenv("CLOCK_OFFSET_FILE"), "r") : NULL;
    long offset_s;
    if (file && fscanf(file, "%ld", &offset_s) == 1) time->tv_sec += offset_s;
    if (file) fclose(file);
    return result;
}
END
        cc -shared -fPIC -o offset.so offset.c
        run_with_offset() { echo $2 > $1.offset; LD_PRELOAD=$PWD/offset.so CLOCK_OFFSET_FILE=$1.offset "${@:3}"; }
"#;

#[cfg(target_os = "linux")]
#[tokio::test]
async fn wrong_clocks_are_named_and_corrected_ones_recover() {
    let script = r#"
        run_with_offset replica-0 -10 start_replica 0
        run_with_offset replica-1 0 start_replica 1
        start_replica 2
        run_with_offset origin 7200 start_origin 0
        start_origin 1; wait_for_replica 2; stop_process ${origin_pids[1]}
        wait_for_status '^0 .*has a wrong clock'
        wait_for_status 'Problem: The clock of replica 0 is (9.9|10.0|10.1) s behind'
        wait_for_status 'Problem: The clock of origin 0 is 7[12]...[0-9] s ahead'
        wait_until "call_api ${replica_urls[2]}/dashboard | grep -o 'clock of replica 0 is.*Correct the system clock of origin 0'"
        call_api ${replica_urls[0]}/readyz 2>&1 | grep 503

        # The phone is in 1970, and in a cell of replica 0.
        wait_for_status 'Origins: +1 of 2'
        publish_clip goal --allow-single-copy
        xorcast token issue phone --phone-id 1 > phone.token
        xorcast phase live
        run_with_offset phone $((100 - $(date +%s))) start_phone --no-radio --quota-bytes 0
        watch_clip goal --retry 20

        echo 0 | tee replica-0.offset > origin.offset
        wait_for_replica 0
        wait_until '! xorcast status | grep "Problem: The clock"'
        xorcast phase closed; wait_for_status '^0 +1 +1 '; xorcast phase live
        publish_clip save --allow-single-copy
        watch_clip save --retry 20

        # A replica ignores a step of its system clock that the others do not share.
        echo 3600 > replica-1.offset
        wait_for_status 'Problem: The clock of replica 1 is 3[56]...[0-9] s ahead'
        wait_for_replica 1
    "#;
    run_cluster_script(&format!("{CLOCK_FUNCTIONS}{script}")).await;
}

/// journal/bugs/wrong-clock-keeps-stale-origin-health.md
///
/// Only one replica serves origin 1 the policy. By the wrong clock, its token has expired.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn standby_origin_counts_as_running_with_one_replica_down_and_one_wrong_clock() {
    let script = r#"
        start_cluster
        stop_process ${origin_pids[1]}; stop_process ${replica_pids[2]}
        wait_for_status 'Origins: +1 of 2'
        run_with_offset replica-2 630000000 start_replica 2
        wait_for_status 'Problem: The clock of replica 2 is .* ahead'
        wait_until "curl -fsS --cacert ca.pem ${replica_urls[2]}/v1/node | grep 'connected_replicas.:.0,1'"
        stop_process ${replica_pids[1]}
        start_origin 1
        timeout 60 bash -c "until xorcast status 2>&1 | grep -E 'Origins: +2 of 2'; do sleep 0.2; done"
        call_api ${replica_urls[2]}/v1/replica-status
    "#;
    run_cluster_script(&format!("{CLOCK_FUNCTIONS}{script}")).await;
}

/// journal/bugs/clock-tie-stops-origins.md
#[cfg(target_os = "linux")]
#[tokio::test]
async fn origins_decide_between_the_clocks_of_two_restarted_replicas() {
    let script = r#"
        start_cluster
        kill -KILL ${replica_pids[@]}; wait ${replica_pids[@]} || true
        run_with_offset replica-0 630000000 start_replica 0
        start_replica 1
        until xorcast status 2>&1 | grep 'Problem: The clock of replica 0 is .* ahead'; do
            kill -0 ${origin_pids[0]}; sleep 0.2
        done
        start_phone --no-radio --quota-bytes 0
        watch_clip goal --retry 20
        if grep 'using their time' origin-?.log; then false; fi
    "#;
    run_cluster_script(&format!("{CLOCK_FUNCTIONS}{script}")).await;
}
