//! Merges of an origin's configuration after a restore must stop no server, and revert no later setting.

use super::restores::run_restore_script;

#[tokio::test]
async fn restore_keeps_a_setting_that_follows_a_reset_of_the_revision() {
    run_restore_script(
        r#"
        sed -i '/^# Revision /d' cluster.toml; echo '# Revision 3 has the settings of revision 3' >> cluster.toml
        for server in ${servers[@]}; do stop_process ${pids[$server]}; install_files $server; done
        rm -r hosts/coordinator-?/coordinator-? hosts/origin-?/origin-?; start_replicas 0 1 2
        for index in 0 1 2; do wait_for_replica $index; done
        for index in 0 1; do start_server origin-$index; done
        wait_for_servers; publish_clip goal; xorcast config set origin_mbit_s=5000; xorcast backup venue.backup
        restore_cluster 0 venue.backup; confirm_restore placement; wait_for_servers
        xorcast config pull; grep -x 'origin_mbit_s = 5000.0' cluster.toml
        "#,
    )
    .await;
}

/// See journal/bug-live-merge-stops-moved-radio.md.
#[cfg(target_os = "linux")]
#[tokio::test]
#[should_panic(expected = "known bug: a merge undoes the move of a running radio (status 1)")]
async fn origin_that_returns_during_a_match_stops_no_moved_radio() {
    run_restore_script(
        r#"
        publish_clip goal; xorcast backup venue.backup; xorcast config move radio 0 127.0.0.2
        wait_until 'grep 127.0.0.2 hosts/origin-0/origin-0/latest-cluster.toml'
        xorcast radio & radio_pid=$!
        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        restore_cluster 0 venue.backup; confirm_restore live; kill -0 $radio_pid; start_server origin-0
        wait_until "xorcast config pull && grep '^revision = [1-9]' cluster.toml"
        grep 127.0.0.2 cluster.toml || { echo "known bug: a merge undoes the move of a running radio (status $?)"; false; }
        kill -0 $radio_pid
        "#,
    )
    .await;
}

/// See journal/bug-restore-applies-omitted-setting.md.
#[tokio::test]
#[should_panic(expected = "known bug: a restore applies an omitted setting (status 1)")]
async fn restore_keeps_a_cap_that_a_command_has_confirmed_without_a_change() {
    run_restore_script(
        r#"
        publish_clip goal; xorcast backup venue.backup; expected=$(grep '^origin_mbit_s' cluster.toml)
        xorcast config set origin_mbit_s=3
        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        restore_cluster 0 venue.backup; confirm_restore live
        for index in 0 1; do start_server origin-$index; done
        wait_for_status 'remembers changes.*origin_mbit_s.* to 3'
        xorcast phase closed; xorcast config pull; xorcast config set ${expected// /}; xorcast backup second.backup
        restore_cluster 0 second.backup; confirm_restore placement; wait_for_servers; xorcast config pull
        grep -x "$expected" cluster.toml || { echo "known bug: a restore applies an omitted setting (status $?)"; false; }
        "#,
    )
    .await;
}
