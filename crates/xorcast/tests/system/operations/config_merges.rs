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

/// See journal/bugs/live-merge-stops-moved-radio.md.
#[cfg(target_os = "linux")]
#[tokio::test]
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

/// See journal/bugs/restore-applies-omitted-setting.md.
#[tokio::test]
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

#[cfg(target_os = "linux")]
#[tokio::test]
async fn merge_after_the_match_applies_only_the_last_settings() {
    run_restore_script(
        r#"
        publish_clip goal; xorcast backup venue.backup; expected=$(grep '^origin_mbit_s' cluster.toml)
        xorcast config set origin_mbit_s=20000; stop_process ${pids[origin-1]}
        sed -i 's/^origin_mbit_s = .*/origin_mbit_s = 9000.0/; s/^address = "127.0.0.1/address = "127.0.0.2/' cluster.toml
        xorcast config apply; stop_process ${pids[origin-0]}; wait ${pids[radio-0]}
        restore_cluster 0 venue.backup; rm -r hosts/radio-0/radio-0; start_server radio-0; confirm_restore live
        start_server origin-1; wait_for_status 'Origin 1 remembers changes.* to 20000'
        start_server origin-0; wait_for_status 'Origin 0 remembers changes.*radio 0.* to 9000'
        xorcast config pull; grep -x "$expected" cluster.toml; kill -0 ${pids[radio-0]}
        xorcast phase closed
        for index in 0 1; do wait_until "grep -x 'origin_mbit_s = 9000.0' hosts/origin-$index/origin-$index/latest-cluster.toml"; done
        wait ${pids[radio-0]}
        if grep 'committed the configuration.*20000' coordinator-?.log; then false; fi
        "#,
    )
    .await;
}

#[tokio::test]
async fn unchanged_write_during_a_match_discards_the_deferred_settings() {
    run_restore_script(
        r#"
        publish_clip goal; xorcast backup venue.backup; expected=$(grep '^origin_mbit_s' cluster.toml)
        xorcast config set origin_mbit_s=3
        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        restore_cluster 0 venue.backup; confirm_restore live
        for index in 0 1; do start_server origin-$index; done
        wait_for_status 'remembers changes.*origin_mbit_s.* to 3'
        xorcast config pull; xorcast config set ${expected// /}; cp cluster.toml confirmed.toml
        wait_until "xorcast status > status.txt && ! grep 'remembers changes' status.txt"
        xorcast phase closed; xorcast config apply; xorcast config pull; cmp cluster.toml confirmed.toml
        "#,
    )
    .await;
}

/// The origin's lost cap is too low for the clip, and no other origin replaces it during a restart.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn origin_whose_addition_was_lost_serves_a_match_alone_with_the_cap_of_the_cluster() {
    run_restore_script(
        r#"
        publish_clip goal; xorcast token issue phone --phone-id 1 > phone.token; xorcast backup venue.backup
        table=$(grep -m1 -A2 -Fx '[[origins]]' cluster.toml); echo "${table//127.0.0.1/127.0.0.2}" >> cluster.toml
        xorcast config apply; xorcast keys reissue; install_files origin-2; start_server origin-2
        wait_until "call_api ${origin_urls[0]/127.0.0.1/127.0.0.2}/readyz"
        xorcast config set origin_mbit_s=0.001
        for index in 0 1 2; do stop_process ${pids[origin-$index]}; done
        restore_cluster 0 venue.backup; confirm_restore live; start_server origin-2
        wait_for_status 'Origins: +1 of 3'; wait_for_status 'Origin 2 remembers changes'
        start_phone --config hosts/app/cluster.toml --no-radio --quota-bytes 0; watch_clip goal --retry 20
        "#,
    )
    .await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn phone_plays_from_an_origin_after_the_loss_and_after_the_recovery_of_its_move() {
    run_restore_script(
        r#"
        publish_clip goal; publish_clip save; xorcast token issue phone --phone-id 1 > phone.token; xorcast backup venue.backup
        start_phone --config hosts/app/cluster.toml --no-radio --quota-bytes 0
        stop_process ${pids[origin-0]}; xorcast config move origin 0 127.0.0.2
        for directory in phone hosts/origin-1/origin-1; do wait_until "grep -F 127.0.0.2 $directory/latest-cluster.toml"; done
        stop_process ${pids[origin-1]}
        restore_cluster 0 venue.backup; start_server origin-0; confirm_restore placement
        watch_clip goal --retry 20
        start_server origin-1; wait ${pids[origin-0]}; install_files origin-0; start_server origin-0
        wait_until "call_api --connect-to ::127.0.0.2: ${origin_urls[0]}/readyz"; stop_process ${pids[origin-1]}
        watch_clip save --retry 20
        "#,
    )
    .await;
}

/// Origin 1 remembers `origin_mbit_s`, but not the later move of the radio.
#[cfg(target_os = "linux")]
async fn start_outdated_origin_beside_moved_radio(origin_mbit_s: u32) {
    let script = r#"
        publish_clip goal; xorcast backup venue.backup
        xorcast config set origin_mbit_s=$cap; stop_process ${pids[origin-1]}
        xorcast config move radio 0 127.0.0.2; stop_process ${pids[origin-0]}; wait ${pids[radio-0]}
        xorcast radio & radio_pid=$!
        restore_cluster 0 venue.backup; confirm_restore live; kill -0 $radio_pid; start_server origin-1
        wait_until "xorcast config pull && grep '^revision = [1-9]' cluster.toml"
        grep -E '^revision = 1$|127.0.0.2' cluster.toml || { echo "the merge supersedes the radio's move (status $?)"; false; }
        kill -0 $radio_pid
    "#;
    run_restore_script(&format!("cap={origin_mbit_s}{script}")).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn outdated_origin_with_a_higher_cap_stops_no_moved_radio() {
    start_outdated_origin_beside_moved_radio(20000).await;
}

/// See journal/bugs/outdated-origin-stops-moved-radio.md.
#[cfg(target_os = "linux")]
#[tokio::test]
#[should_panic(expected = "the merge supersedes the radio's move (status 1)")]
async fn outdated_origin_with_a_lower_cap_stops_no_moved_radio() {
    start_outdated_origin_beside_moved_radio(9000).await;
}

/// A radio behind a firewall accepts no connection of a replica either.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn merge_during_a_match_moves_no_radio_to_an_address_without_one() {
    run_restore_script(
        r#"
        publish_clip goal; xorcast backup venue.backup; xorcast config move radio 0 127.0.0.2
        for index in 0 1; do stop_process ${pids[origin-$index]}; done; wait ${pids[radio-0]}
        restore_cluster 0 venue.backup; confirm_restore live; start_server origin-0
        wait_until "xorcast config pull && grep '^revision = [1-9]' cluster.toml"
        if grep 127.0.0.2 cluster.toml; then false; fi
        "#,
    )
    .await;
}
