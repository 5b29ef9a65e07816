//! Servers that crash at a sync, and syncs that are slow.

use super::run_cluster_script;

/// A preloaded library kills its process at sync number `$FATAL_SYNC`, blocks every sync while `$STALL_FILE` exists,
/// and delays it by 1.5 s while the file `slow` exists.
const SETUP: &str = r#"
    cat > syncs.c << 'END'
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static _Atomic int sync_count;
int fsync(int file) {
    if (++sync_count == atoi(getenv("FATAL_SYNC"))) kill(getpid(), SIGKILL);
    while (access(getenv("STALL_FILE"), F_OK) == 0) usleep(10000);
    if (access("slow", F_OK) == 0) usleep(1500000);
    return syscall(SYS_fsync, file);
}
int fdatasync(int file) { return fsync(file); }
END
    cc -shared -fPIC -o syncs.so syncs.c
    export FATAL_SYNC=0 STALL_FILE=stall
"#;

/// See journal/bugs/interrupted-creation-ruins-database.md.
#[tokio::test]
async fn server_that_crashes_at_any_sync_of_its_first_start_opens_its_database_at_the_next() {
    let script = r#"
        for server in "coordinator ${replica_urls[0]}" "origin ${origin_urls[0]}"; do
            read role url <<< $server
            start_process() { xorcast $role --index 0 --data-directory $role-$sync_index 2>> $role.log & pid=$!; }
            wait_for_start() { until call_api $url/v1/node > node.json; do kill -0 $pid || return 1; sleep 0.05; done; }
            for (( sync_index = 1; ; sync_index++ )); do
                LD_PRELOAD=$PWD/syncs.so FATAL_SYNC=$sync_index start_process
                if wait_for_start; then break; fi
                wait $pid || [[ $? == 137 ]]
                start_process; wait_for_start
                if grep 'cannot open' node.json; then false; fi
                stop_process $pid
            done
            kill -KILL $pid || true; wait $pid || true
            (( sync_index > 4 ))
        done
    "#;
    run_cluster_script(&format!("{SETUP}{script}")).await;
}

#[tokio::test]
async fn archive_reports_no_entry_before_its_sync() {
    let script = r#"
        for index in 0 1 2; do start_replica $index; done
        for index in 0 1; do LD_PRELOAD=$PWD/syncs.so STALL_FILE=stall-$index start_origin $index; done
        wait_for_status 'Archive lag: +0 log entries at origin 0, 0 log entries at origin 1'
        touch stall-0
        for round in 1 2 3 4 5; do xorcast peering off; xorcast peering on; done
        wait_for_status 'Archive lag: +[1-9][0-9]+ log entries at origin 0, 0 log entries at origin 1'
        rm stall-0
        wait_for_status 'Archive lag: +0 log entries at origin 0'
    "#;
    run_cluster_script(&format!("{SETUP}{script}")).await;
}

#[tokio::test]
async fn status_names_slow_commits_until_the_disks_are_fast_again() {
    let script = r#"
        for index in 0 1 2; do LD_PRELOAD=$PWD/syncs.so start_replica $index; done
        for index in 0 1; do start_origin $index; done
        xorcast status --wait; touch slow
        commit_barrier() { call_api ${replica_urls[0]}/v1/clips || true; }
        wait_until "commit_barrier; xorcast status | grep -A1 'commits of replica 0 are slow' | grep -E 'sync of replica 0 took [0-9]{4,} ms'"
        rm slow
        wait_until "commit_barrier; xorcast status > status.txt && ! grep Problem status.txt"
    "#;
    run_cluster_script(&format!("{SETUP}{script}")).await;
}

/// See journal/bugs/wait-ignores-empty-archive.md.
#[tokio::test]
async fn status_waits_until_every_origin_has_archived_the_log() {
    let script = r#"
        start_cluster; stop_process ${origin_pids[1]}; rm -r origin-1/archive; touch origin-1/archive
        for index in 0 1 2; do stop_process ${replica_pids[index]}; done
        for index in 0 1 2; do start_replica $index; done
        start_origin 1
        while true; do
            if xorcast status --wait 1s 2> error.txt; then false; fi
            if grep "still waiting for origin 1 to archive the log" error.txt; then break; fi
        done
        rm origin-1/archive; xorcast status --wait
    "#;
    run_cluster_script(script).await;
}
