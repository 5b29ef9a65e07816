//! Restores that lose a change of the configuration, of the keys or of a clip's renditions.

use super::restores::run_restore_script;
use super::run_cluster_script;

#[tokio::test]
async fn origins_that_remember_a_lost_cell_follow_the_next_revision() {
    run_restore_script(
        r#"
        publish_clip goal; xorcast backup venue.backup; xorcast config add-cell
        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        restore_cluster 0 venue.backup; confirm_restore placement
        xorcast config pull; xorcast config set origin_mbit_s=500
        for index in 0 1; do start_server origin-$index; done
        wait_for_servers
        xorcast config set origin_mbit_s=600 --timeout 60s
        "#,
    )
    .await;
}

#[tokio::test]
async fn only_the_update_that_repeats_a_lost_one_ends_its_problem() {
    run_restore_script(
        r#"
        publish_clip goal; xorcast backup venue.backup
        head -c 5000 goal.bin > low.bin; xorcast clip update goal --low-rendition low.bin
        wait_for_record 'encoding_hash.*encoding_hash'
        restore_cluster 0 venue.backup; wait_for_status 'undone the replacements of "goal"'
        xorcast token recover > secrets/operator.token
        xorcast clip update goal --title Goal; check_catalogs goal
        xorcast status | grep 'undone the replacements of "goal"'
        xorcast clip update goal --low-rendition low.bin
        for index in 0 1 2; do read_catalog $index; done
        if xorcast status | grep undone; then false; fi
        "#,
    )
    .await;
}

#[tokio::test]
async fn restore_that_has_lost_a_retirement_is_confirmed_only_after_its_repetition() {
    run_restore_script(
        r#"
        publish_clip goal; xorcast backup venue.backup
        xorcast keys rotate
        for server in ${servers[@]}; do stop_process ${pids[$server]}; install_files $server; start_server $server; wait_for_servers; done
        xorcast keys retire
        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        restore_cluster 0 venue.backup
        for index in 0 1; do start_server origin-$index; wait_until "call_api ${origin_urls[index]}/readyz"; done
        expect_error 'remembers a `xorcast keys retire`' confirm_restore live
        xorcast config pull --token-file recovery.token
        expect_error 'remembers a `xorcast keys retire`' xorcast config set origin_mbit_s=500 --token-file recovery.token
        xorcast keys retire --token-file recovery.token
        confirm_restore live; check_catalogs goal
        expect_error 'not issued by this cluster' xorcast clip list --token-file hosts/app/secrets/operator.token
        "#,
    )
    .await;
}

/// A directory at the file's path makes the write fail.
#[tokio::test]
async fn restore_keeps_a_configuration_that_the_origins_first_failed_to_store() {
    run_restore_script(
        r#"
        publish_clip goal; xorcast backup venue.backup
        paths=$(echo hosts/{origin-0/origin-0,origin-1/origin-1}/latest-cluster.toml)
        mkdir $paths; xorcast config set origin_mbit_s=12000; rmdir $paths
        for attempt in {1..100}; do ls $paths 2> /dev/null && break; sleep 0.2; done
        kill_replicas 0 1 2; rm -r hosts/coordinator-?/coordinator-?
        for index in 0 1; do
            stop_process ${pids[origin-$index]}; start_server origin-$index
            wait_until "call_api ${origin_urls[index]}/healthz"
        done
        restore_replica 0 venue.backup; start_replicas 0 1 2; confirm_restore placement
        xorcast config pull --config hosts/app/cluster.toml
        grep 'origin_mbit_s = 12000' hosts/app/cluster.toml
        "#,
    )
    .await;
}

#[tokio::test]
async fn restore_keeps_a_cell_that_the_restore_of_an_earlier_backup_has_lost() {
    let output = run_restore_script(
        r#"
        publish_clip goal; xorcast backup first.backup; xorcast config add-cell; xorcast backup second.backup
        xorcast config pull; expected=$(awk '/^cell_count/ { print $3 }' cluster.toml)
        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        restore_cluster 0 first.backup; confirm_restore placement
        xorcast config pull; xorcast config set origin_mbit_s=12000
        for index in 0 1; do
            start_server origin-$index
            wait_until "call_api ${origin_urls[index]}/v1/node | grep -c 'origin_mbit_s = 12000'"
        done
        restore_cluster 0 second.backup; confirm_restore placement; xorcast config pull
        echo "lost cells: $((expected - $(awk '/^cell_count/ { print $3 }' cluster.toml)))"
        "#,
    )
    .await;
    assert!(output.contains("lost cells: 0"), "known bug: a restore drops a cell of its backup: {output}");
}

#[tokio::test]
async fn returning_origins_show_a_lost_retirement_after_a_change_of_the_configuration() {
    let output = run_restore_script(
        r#"
        publish_clip goal; xorcast backup venue.backup
        xorcast keys rotate
        for server in ${servers[@]}; do stop_process ${pids[$server]}; install_files $server; start_server $server; wait_for_servers; done
        xorcast keys retire
        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        restore_cluster 0 venue.backup; confirm_restore placement
        xorcast config pull; xorcast config set origin_mbit_s=12000
        for index in 0 1; do start_server origin-$index; done
        wait_for_servers; result=erased
        for attempt in {1..15}; do
            if xorcast status | grep 'keys retire' || expect_error 'not issued by this cluster' xorcast clip list --token-file hosts/app/secrets/operator.token; then
                result=kept; break
            fi
            sleep 0.2
        done
        echo "retirement: $result"
        "#,
    )
    .await;
    let is_kept = output.contains("retirement: kept");
    assert!(is_kept, "known bug: a change of the configuration erases a lost retirement: {output}");
}

#[tokio::test]
async fn origins_that_return_with_a_later_revision_drop_no_cell_of_the_backup() {
    run_restore_script(
        r#"
        publish_clip goal; xorcast backup first.backup; xorcast config add-cell; xorcast backup second.backup
        xorcast config pull; expected=$(grep '^cell_count' cluster.toml)
        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        restore_cluster 0 first.backup; confirm_restore placement
        xorcast config pull; xorcast config set origin_mbit_s=12000
        start_server origin-0; wait_until "grep 'origin_mbit_s = 12000' hosts/origin-0/origin-0/latest-cluster.toml"
        wait_until "call_api ${origin_urls[0]}/readyz"; stop_process ${pids[origin-0]}
        restore_cluster 0 second.backup; confirm_restore placement
        for index in 0 1; do start_server origin-$index; done
        wait_until "xorcast config pull --config hosts/app/cluster.toml && grep 'origin_mbit_s = 12000' hosts/app/cluster.toml"
        grep -x "$expected" hosts/app/cluster.toml; wait_for_servers
        "#,
    )
    .await;
}

#[tokio::test]
async fn empty_cluster_keeps_the_cells_that_the_revision_of_a_used_origin_lacks() {
    run_restore_script(
        r#"
        publish_clip trial; wait_for_record trial; xorcast config set origin_mbit_s=12000
        sed -i 's/^revision = .*/revision = 0/; s/^cell_count = .*/cell_count = 7/' cluster.toml
        for server in ${servers[@]}; do stop_process ${pids[$server]}; install_files $server; done
        rm -r hosts/coordinator-?/coordinator-?; start_replicas 0 1 2
        for index in 0 1 2; do wait_for_replica $index; done
        for index in 0 1; do start_server origin-$index; done
        wait_until "xorcast config pull && grep '^revision = [1-9]' cluster.toml"
        grep -x 'cell_count = 7' cluster.toml; wait_for_servers
        "#,
    )
    .await;
}

/// See journal/bugs/restored-cell-reverts-configuration.md.
#[tokio::test]
async fn restore_that_adds_a_lost_cell_keeps_the_later_configuration_of_stopped_origins() {
    let output = run_restore_script(
        r#"
        stop_origins() { for index in 0 1; do stop_process ${pids[origin-$index]}; done; }
        start_origins() {
            for index in 0 1; do start_server origin-$index; done
            for index in 0 1; do wait_until "call_api ${origin_urls[index]}/readyz"; done
        }
        wait_for_stored_rate() {
            for index in 0 1; do wait_until "grep 'origin_mbit_s = $1' hosts/origin-$index/origin-$index/latest-cluster.toml"; done
        }
        publish_clip goal; xorcast backup first.backup; xorcast config add-cell; xorcast backup second.backup
        stop_origins; restore_cluster 0 first.backup; confirm_restore placement
        xorcast config pull; xorcast config set origin_mbit_s=12000
        start_origins; wait_for_stored_rate 12000; wait_for_servers
        for server in ${servers[@]}; do install_files $server; done
        xorcast config set origin_mbit_s=13000; wait_for_stored_rate 13000
        # Revisions after a restore start at its Unix time, so quick changes can be ahead of the clock.
        revision=$(awk '/^revision/ { print $3 }' cluster.toml); wait_until '(( $(date +%s) > revision ))'
        stop_origins; restore_cluster 0 second.backup; start_origins; confirm_restore placement
        wait_for_servers; result=reverted
        for attempt in {1..15}; do
            xorcast config pull --config hosts/app/cluster.toml
            if grep 'origin_mbit_s = 13000' hosts/app/cluster.toml; then result=kept; break; fi
            sleep 0.2
        done
        grep origin_mbit_s hosts/app/cluster.toml; echo "setting: $result"
        "#,
    )
    .await;
    let is_kept = output.contains("setting: kept");
    assert!(is_kept, "known bug: a restore that adds a lost cell reverts the origins' configuration: {output}");
}

/// Origin 0 remembers its move and two settings, and returns after a restore and a change of one of those settings.
#[cfg(target_os = "linux")]
async fn run_checks_after_superseded_changes(checks: &str) {
    let setup = r#"
        publish_clip goal; xorcast backup venue.backup
        move_server origin 0; xorcast config set bus_mbit_s=2000 origin_mbit_s=13000
        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        restore_cluster 0 venue.backup; confirm_restore placement
        xorcast config pull; xorcast config set origin_mbit_s=12000
        start_server origin-0; wait_until "! kill -0 ${pids[origin-0]} || xorcast status | grep -E 'Origins: +1 of 2'"
        xorcast config pull
        grep -x 'origin_mbit_s = 12000.0' cluster.toml
    "#;
    let final_checks = r#"
        wait_until "cmp cluster.toml hosts/origin-0/origin-0/latest-cluster.toml"
        kill -0 ${pids[origin-0]}
    "#;
    run_restore_script(&[setup, checks, final_checks].concat()).await;
}

/// See journal/bugs/change-after-restore-drops-lost-settings.md.
#[cfg(target_os = "linux")]
#[tokio::test]
#[should_panic(expected = "known bug: a change after a restore drops lost settings (status 1)")]
async fn change_after_a_restore_keeps_the_setting_that_a_stopped_origin_remembers() {
    run_checks_after_superseded_changes(
        r#"
        grep -x 'bus_mbit_s = 2000.0' cluster.toml || { echo "known bug: a change after a restore drops lost settings (status $?)"; false; }
        "#,
    )
    .await;
}

/// See journal/bugs/change-after-restore-drops-lost-settings.md.
#[cfg(target_os = "linux")]
#[tokio::test]
#[should_panic(expected = "known bug: a change after a restore drops a lost move (status 1)")]
async fn change_after_a_restore_keeps_the_move_that_a_stopped_origin_remembers() {
    run_checks_after_superseded_changes(
        r#"
        grep 'http_address = "127.0.0.2:' cluster.toml || { echo "known bug: a change after a restore drops a lost move (status $?)"; false; }
        "#,
    )
    .await;
}

#[tokio::test]
async fn lost_retirement_rejects_its_tokens_and_its_repetition_keeps_a_lost_cell() {
    run_restore_script(
        r#"
        publish_clip goal; xorcast backup venue.backup
        xorcast keys rotate
        for server in ${servers[@]}; do kill -KILL ${pids[$server]}; wait ${pids[$server]} || true; install_files $server; start_server $server; done
        wait_for_servers; xorcast keys retire; xorcast config add-cell
        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        restore_cluster 0 venue.backup; confirm_restore placement
        for index in 0 1; do start_server origin-$index; done
        wait_for_servers; xorcast config pull
        expect_error 'not issued by this cluster' xorcast clip list --token-file hosts/app/secrets/operator.token
        wait_for_status 'keys retire'; xorcast keys retire
        grep -x 'cell_count = 4' cluster.toml; check_catalogs goal
        if xorcast status | grep 'keys retire'; then false; fi
        "#,
    )
    .await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn restore_keeps_an_origin_that_the_restore_of_an_earlier_backup_has_lost() {
    run_restore_script(&format!(
        r#"{ADD_ORIGIN}
        xorcast backup first.backup
        for index in 0 1; do stop_process ${{pids[origin-$index]}}; done
        add_origin; xorcast backup second.backup
        restore_cluster 0 first.backup; confirm_restore placement
        xorcast config pull; xorcast config move origin 1 127.0.0.3; install_files coordinator-0
        restore_cluster 0 second.backup; confirm_restore placement; xorcast config pull
        grep 'http_address = "127.0.0.3:' cluster.toml; grep 'http_address = "127.0.0.2:' cluster.toml
        "#
    ))
    .await;
}

/// The new origin has the ports of origin 0 on another loopback address, and does not run.
#[cfg(target_os = "linux")]
const ADD_ORIGIN: &str = r#"
    add_origin() {
        local table=$(grep -m1 -A2 -Fx '[[origins]]' cluster.toml)
        echo "${table//127.0.0.1/127.0.0.2}" >> cluster.toml; xorcast config apply
    }
"#;

#[tokio::test]
async fn concurrent_commands_add_one_cell_each() {
    run_restore_script(
        r#"
        xorcast config add-cell & first_pid=$!
        xorcast config add-cell; wait $first_pid
        xorcast config pull; grep -x 'cell_count = 5' cluster.toml
        "#,
    )
    .await;
}

#[tokio::test]
async fn concurrent_commands_from_two_directories_add_one_cell_per_success() {
    run_cluster_script(
        r#"
        start_hosts
        # A stopped server delays each commit, so both commands read the same revision.
        stop_process ${pids[origin-1]}
        files=(cluster.toml hosts/app/cluster.toml)
        for index in 0 1; do xorcast config add-cell --config ${files[index]} & command_pids[index]=$!; done
        cell_count=3
        for pid in ${command_pids[@]}; do if wait $pid; then ((++cell_count)); fi; done
        ((cell_count > 3))
        xorcast config pull; grep -x "cell_count = $cell_count" cluster.toml
        [[ -z $(find . -name pending-cell-count) ]]
        "#,
    )
    .await;
}

#[tokio::test]
async fn empty_cluster_keeps_the_edits_of_a_file_whose_revision_is_reset() {
    run_restore_script(
        r#"
        publish_clip trial; wait_for_record trial; xorcast config set origin_mbit_s=12000
        sed -i 's/^revision = .*/revision = 0/; s/^bus_mbit_s = .*/bus_mbit_s = 700.0/' cluster.toml
        for server in ${servers[@]}; do stop_process ${pids[$server]}; install_files $server; done
        rm -r hosts/coordinator-?/coordinator-?; start_replicas 0 1 2
        for index in 0 1 2; do wait_for_replica $index; done
        for index in 0 1; do start_server origin-$index; done
        wait_until "xorcast config pull && grep '^revision = [1-9]' cluster.toml"
        grep -x 'bus_mbit_s = 700.0' cluster.toml
        "#,
    )
    .await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn phone_that_knows_a_lost_origin_follows_the_next_revision() {
    let script = r#"
        publish_clip goal; xorcast token issue phone --phone-id 1 > phone.token; xorcast backup venue.backup
        start_phone --config hosts/app/cluster.toml
        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        add_origin; wait_until 'grep 127.0.0.2 phone/latest-cluster.toml'
        restore_cluster 0 venue.backup
        for index in 0 1; do start_server origin-$index; done
        confirm_restore placement; wait_for_servers; xorcast config pull; xorcast keys rotate
        for attempt in {1..100}; do cmp cluster.toml phone/latest-cluster.toml && break; sleep 0.2; done
        cmp cluster.toml phone/latest-cluster.toml
        publish_clip save; watch_clip save --retry 20 --retry-all-errors
    "#;
    run_restore_script(&format!("{ADD_ORIGIN}{script}")).await;
}

#[tokio::test]
async fn origin_that_returns_during_a_match_lowers_no_cap() {
    run_restore_script(
        r#"
        publish_clip goal; xorcast backup venue.backup; expected=$(grep '^origin_mbit_s' cluster.toml)
        xorcast config set origin_mbit_s=3; xorcast config add-cell
        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        restore_cluster 0 venue.backup; confirm_restore live
        for index in 0 1; do start_server origin-$index; done
        wait_until "xorcast config pull && grep -x 'cell_count = 4' cluster.toml"
        grep -x "$expected" cluster.toml; wait_for_status 'remembers changes.*origin_mbit_s.* to 3'
        xorcast phase closed; xorcast config set origin_mbit_s=3
        wait_until "! xorcast status 2>&1 | grep 'remembers changes'"
        "#,
    )
    .await;
}

#[tokio::test]
async fn returning_origins_override_no_setting_that_a_command_has_confirmed() {
    run_restore_script(
        r#"
        publish_clip goal; xorcast config set origin_mbit_s=12000; xorcast backup venue.backup
        xorcast config set origin_mbit_s=13000; xorcast config add-cell
        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        restore_cluster 0 venue.backup; confirm_restore placement
        xorcast config pull; xorcast config set origin_mbit_s=12000 forecast_burst_s=80
        for index in 0 1; do start_server origin-$index; done
        wait_until "xorcast config pull && grep -x 'cell_count = 4' cluster.toml"
        grep -x 'origin_mbit_s = 12000.0' cluster.toml
        "#,
    )
    .await;
}

/// See journal/bugs/phones-keep-lost-revision.md.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn phone_drops_the_move_of_an_origin_that_a_restore_has_lost() {
    let output = run_restore_script(
        r#"
        publish_clip goal; xorcast backup venue.backup
        xorcast token issue phone --phone-id 1 > phone.token
        start_phone --config hosts/app/cluster.toml; wait_for_listing goal
        stop_process ${pids[origin-0]}; xorcast config move origin 0 127.0.0.2
        wait_until "grep -F 127.0.0.2 phone/latest-cluster.toml"; stop_process ${pids[origin-1]}
        restore_cluster 0 venue.backup; start_server origin-0; confirm_restore placement
        xorcast config pull; cp goal.bin save.bin; xorcast clip publish --allow-single-copy save.bin
        wait_for_listing goal save
        grep -F 127.0.0.2 phone/latest-cluster.toml || echo "move:" dropped
        "#,
    )
    .await;
    assert!(output.contains("move: dropped"), "known bug: a phone keeps a revision that a restore has lost: {output}");
}

/// See journal/bugs/phones-keep-lost-radio-address.md.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn phone_finds_a_radio_at_the_address_of_the_backup() {
    run_restore_script(
        r#"
        publish_clip goal; xorcast backup venue.backup
        xorcast token issue phone --phone-id 1 > phone.token
        start_phone --config hosts/app/cluster.toml; wait_for_listing goal
        stop_process ${pids[radio-0]}; xorcast config move radio 0 127.0.0.2
        wait_until "grep -F 127.0.0.2 phone/latest-cluster.toml"
        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        restore_cluster 0 venue.backup; start_server radio-0; confirm_restore placement
        xorcast token issue phone --phone-id 2 > new.token
        phone=new start_phone --config hosts/app/cluster.toml; wait_until "grep 'has_radio.:true' new.events"
        timeout 5 bash -c "until grep has_radio phone.events | tail -1 | grep 'has_radio.:true'; do sleep 0.2; done" ||
            { echo "a phone keeps the lost address of a radio (status $?)"; false; }
        "#,
    )
    .await;
}

/// journal/bugs/phones-keep-lost-radio-address.md. The second lost revision does not reopen the phone's radio.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn phone_finds_the_radio_of_the_backup_after_two_lost_revisions() {
    run_restore_script(
        r#"
        publish_clip goal; xorcast backup venue.backup
        xorcast token issue phone --phone-id 1 > phone.token
        start_phone --config hosts/app/cluster.toml; wait_until "grep 'has_radio.:true' phone.events"
        stop_process ${pids[radio-0]}; xorcast config move radio 0 127.0.0.2
        wait_until "grep -x 'revision = 1' phone/latest-cluster.toml"
        xorcast config set origin_mbit_s=20000; wait_until "grep -x 'revision = 2' phone/latest-cluster.toml"
        wait_until "grep has_radio phone.events | tail -1 | grep 'has_radio.:false'"
        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        restore_cluster 0 venue.backup; start_server radio-0; confirm_restore placement
        wait_until "grep has_radio phone.events | tail -1 | grep 'has_radio.:true'"
        "#,
    )
    .await;
}
