//! A cluster that grows from one replica to three, and then to five.

use super::{FUNCTIONS, STOP_JOBS};
use crate::shell::{assign_free_ports, run_script};

/// Linux answers on every address of 127.0.0.0/8, so each new replica takes the reserved ports of replica 0.
#[tokio::test]
async fn added_replicas_get_the_state_and_the_phones_and_outlast_the_first() {
    let (_permit, directory) = (crate::acquire_cluster_permit().await, tempfile::tempdir().unwrap());
    run_script(directory.path(), "xorcast init --coordinators 127.0.0.1 --cells 3 --typical-clip-bytes 20000");
    assign_free_ports(directory.path());
    let script = r#"
        for server in coordinator-0 origin-{0,1} app; do install_files $server; done
        for server in coordinator-0 origin-{0,1}; do start_server $server; done
        xorcast status --wait
        publish_clip goal; publish_clip foul; xorcast clip take-down foul
        xorcast token issue editor > leaked.token; xorcast token revoke --file leaked.token
        xorcast token issue phone --phone-id 1 > phone.token
        start_phone --config hosts/app/cluster.toml --no-radio
        wait_until "xorcast readiness | grep '1 of 1 phones complete.*100% of pieces recorded'"
        xorcast token issue backup > backup.token; xorcast backup single.backup --token-file backup.token
        expect_error 403 xorcast clip list --token-file backup.token
        stat -c %y phone/pieces > cache-time
        check_state() {
            xorcast clip list | grep goal; xorcast readiness | grep '1 of 1 phones complete'
            expect_error 'has been revoked' xorcast clip list --token-file leaked.token
            watch_clip goal --retry 30 --retry-delay 1
            stat -c %y phone/pieces | cmp - cache-time
        }
        start_new_replicas() { for index; do install_files coordinator-$index; start_server coordinator-$index; done; }

        xorcast phase live
        expect_error 'cannot add a replica in the phase live' xorcast config add-replicas 127.0.0.2 127.0.0.3
        xorcast phase closed
        expect_error 'would have 2 replicas' xorcast config add-replicas 127.0.0.2
        expect_error twice xorcast config add-replicas 127.0.0.2 127.0.0.2
        xorcast config add-replicas 127.0.0.2 127.0.0.3 | grep -x 'Start replica 2 on 127.0.0.3 with the new cluster.toml.'
        start_new_replicas 1
        wait_for_status 'Replica 0 cannot vote: waiting for replica 2, because all replicas must answer'
        start_new_replicas 2
        xorcast status --wait; wait_for_status '^[0-9.]+ +1 1 1$'

        xorcast config add-replicas 127.0.0.4 127.0.0.5
        start_new_replicas 3 4
        xorcast status --wait; wait_for_status '^[0-9.]+ +1 1 1 1 1$'
        for index in 0 1; do kill -KILL ${pids[coordinator-$index]}; done
        xorcast phase live; check_state

        for index in 2 3 4; do stop_process ${pids[coordinator-$index]}; done
        rm -r hosts/coordinator-*
        xorcast restore single.backup --accept-data-loss --data-directory restored
        mkdir hosts/coordinator-4; mv restored hosts/coordinator-4/coordinator-4
        start_new_replicas 0 1 2 3 4
        xorcast token recover > recovery.token; xorcast phase live --token-file recovery.token
        xorcast status --wait; check_state
    "#;
    run_script(directory.path(), &format!("{FUNCTIONS}\n{script}\n{STOP_JOBS}"));
}

/// Runs `script` after a cluster has grown to three replicas. The first host keeps the `cluster.toml` of one replica.
async fn run_grown_cluster_script(script: &str) -> tempfile::TempDir {
    let (_permit, directory) = (crate::acquire_cluster_permit().await, tempfile::tempdir().unwrap());
    run_script(
        directory.path(),
        "xorcast init --coordinators 127.0.0.1 --origins 127.0.0.1 --typical-clip-bytes 20000",
    );
    assign_free_ports(directory.path());
    let setup = r#"
        first_host='coordinator-0 origin-0'
        for server in $first_host; do install_files $server; done
        cp -r hosts empty-image
        start_first_host() { for server in $first_host; do start_server $server; done; }
        stop_first_host() { for server in $first_host; do stop_process ${pids[$server]}; done; }
        start_first_host; xorcast status --wait; stop_first_host; cp -r hosts old-image; start_first_host
        xorcast status --wait
        xorcast config add-replicas 127.0.0.2 127.0.0.3
        for index in 1 2; do install_files coordinator-$index; start_server coordinator-$index; done
        xorcast status --wait; publish_clip goal
    "#;
    run_script(directory.path(), &format!("{FUNCTIONS}\n{setup}\n{script}\n{STOP_JOBS}"));
    directory
}

/// See journal/bugs/empty-first-host-stops-grown-cluster.md.
#[tokio::test]
async fn first_host_on_an_empty_or_old_disk_rejoins_the_grown_cluster() {
    let script = r#"
        for image in empty-image old-image; do
            stop_first_host; rm -r hosts/{coordinator,origin}-0 coordinator-0.log; cp -r $image/* hosts
            start_first_host
            wait_until "grep -q 'configuration has changed' coordinator-0.log"
            # A conflict also ends the wait, so that the next line fails at once and not at the script's timeout.
            wait_until "xorcast status 2>&1 | grep -E '^0 .*(follower|leader)|conflicting histories'"
            if grep -E 'beginning (generation|a timeline)' coordinator-0.log; then false; fi
            xorcast clip list | grep goal
        done
    "#;
    run_grown_cluster_script(script).await;
}

/// See journal/bugs/empty-first-host-stops-grown-cluster.md. The first host may refuse to answer.
#[tokio::test]
#[should_panic(expected = "known bug: the first host of a grown cluster starts alone")]
async fn first_host_on_an_empty_disk_serves_no_empty_catalog_while_the_added_replicas_are_down() {
    let script = r#"
        stop_first_host; for index in 1 2; do stop_process ${pids[coordinator-$index]}; done
        rm -r hosts/{coordinator,origin}-0; cp -r empty-image/* hosts
        start_first_host
        old_options='--config empty-image/coordinator-0/cluster.toml'
        if xorcast status --wait 60s $old_options && xorcast clip list $old_options > output.txt; then
            mv output.txt clips.txt
        fi
    "#;
    let directory = run_grown_cluster_script(script).await;
    if let Ok(clips) = std::fs::read_to_string(directory.path().join("clips.txt")) {
        assert!(
            clips.contains("goal"),
            "known bug: the first host of a grown cluster starts alone, and lists {clips:?}"
        );
    }
}
