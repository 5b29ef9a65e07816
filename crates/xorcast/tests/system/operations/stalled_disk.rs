//! A replica whose disk stalls counts as failed.

use super::{FUNCTIONS, run_cluster_script};
use crate::shell::{assign_free_ports, run_script};

/// A preloaded library blocks a replica's flushes while its file `$STALL_FILE` exists.
async fn run_script_with_stallable_disks(script: &str) {
    let setup = r#"
        cat > stall.c << 'END'
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
    while (access(getenv("STALL_FILE"), F_OK) == 0) usleep(10000);
    return syscall(SYS_fdatasync, file);
}
END
        cc -shared -fPIC -o stall.so stall.c
        for index in 0 1 2; do LD_PRELOAD=$PWD/stall.so STALL_FILE=stall-$index start_replica $index; done
        for index in 0 1; do start_origin $index; done
        for index in 0 1 2; do wait_for_replica $index; done
        wait_for_status 'Origins: +2 of 2'
        "#;
    run_cluster_script(&format!("{setup}{script}")).await;
}

#[tokio::test]
async fn replica_with_a_stalled_disk_gives_up_its_cells_until_it_recovers() {
    run_script_with_stallable_disks(
        r#"
        for role in follower leader; do publish_clip $role; done
        xorcast phase live
        for role in follower leader; do
            index=$(xorcast status | awk "/$role\$/"' { print $1; exit }')
            touch stall-$index
            timeout 30 bash -c "until xorcast status | grep 'Problem: Replica $index has fallen behind'; do
                xorcast peering on; done"
            wait_until "call_api ${replica_urls[index]}/readyz 2>&1 | grep 503"
            wait_for_status "^$index +0 "
            phone=$role
            xorcast token issue phone --phone-id $((++phone_id)) > $phone.token
            start_phone --ticket-cell $index --quota-bytes 0 --no-radio
            watch_clip $role --retry 20
            rm stall-$index
            wait_until "call_api ${replica_urls[index]}/readyz"
            xorcast phase closed
            wait_for_status "^$index +1 .*(follower|leader)"
            xorcast phase live
        done
        "#,
    )
    .await;
}

#[tokio::test]
async fn status_fails_while_two_stalled_disks_prevent_every_commit() {
    run_script_with_stallable_disks(
        r#"
        leader=$(xorcast status | awk '/leader$/ { print $1; exit }')
        touch stall-$(((leader + 1) % 3)) stall-$(((leader + 2) % 3))
        timeout 3 xorcast peering off || true
        timeout 30 bash -c "until xorcast status | grep 'Problem: Replica . has waited .* for a commit'; do sleep 0.2; done"
        if xorcast status; then exit 1; fi
        wait_until "call_api ${replica_urls[leader]}/readyz 2>&1 | grep 503"
        rm stall-?
        wait_until "xorcast status > status.txt && ! grep Problem status.txt"
        "#,
    )
    .await;
}

/// No follower answers this leader. The idle period exceeds the coordinator's `COMMIT_STALL_TIMEOUT` of 5 s.
/// No origin runs, because the cluster is not idle with one.
#[tokio::test]
async fn single_idle_replica_reports_no_commit_stall() {
    let (_permit, directory) = (crate::acquire_cluster_permit().await, tempfile::tempdir().unwrap());
    run_script(directory.path(), "xorcast init --cells 1 --coordinators 127.0.0.1 --origins 127.0.0.1");
    assign_free_ports(directory.path());
    let script = r#"
        start_replica 0; start_origin 0; wait_for_replica 0; stop_process ${origin_pids[0]}
        for poll_index in {1..9}; do
            sleep 1
            xorcast status > status.txt
            if grep 'for a commit' status.txt; then false; fi
        done
        kill $(jobs -pr); wait
    "#;
    run_script(directory.path(), &format!("{FUNCTIONS}\n{script}"));
}

/// A preloaded library blocks the flush of a server's configuration while the file `stall` exists.
#[tokio::test]
async fn servers_with_stalled_disks_hold_up_no_rollout() {
    run_cluster_script(
        r#"
        cat > stall.c << 'END'
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
    while (access("stall", F_OK) == 0) usleep(10000);
    return syscall(SYS_fsync, file);
}
END
        cc -shared -fPIC -o stall.so stall.c
        start_replica 0; start_replica 1; LD_PRELOAD=$PWD/stall.so start_replica 2
        start_origin 0; LD_PRELOAD=$PWD/stall.so start_origin 1
        wait_for_servers; publish_clip goal
        xorcast token issue phone --phone-id 1 > phone.token
        touch stall
        xorcast config set origin_mbit_s=12000 --timeout 60s
        xorcast phase live; start_phone --quota-bytes 0 --no-radio
        watch_clip goal --retry 20
        rm stall
        wait_until '[[ $(xorcast status | grep -Ec "^(replica|origin) . +[0-9.]+ +1$") == 5 ]]'
        "#,
    )
    .await;
}
