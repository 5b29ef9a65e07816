//! What replicas learn from the origins before they serve, after most of their directories have been replaced.

use super::restores::run_restore_script;

#[tokio::test]
async fn earlier_directories_serve_nobody_until_one_origin_has_answered() {
    run_restore_script(
        r#"
        publish_clip foul; check_catalogs foul; kill_replicas 0 1 2
        for index in 0 1 2; do cp -r $(get_directory $index) earlier-$index; done
        start_replicas 0 1 2
        xorcast clip take-down foul; publish_clip goal; wait_for_record goal
        kill_replicas 0 1 2
        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        check_wait() {
            start_replicas 0 1 2
            wait_for_status 'until an origin has shown|No origin is running'
            for url in ${replica_urls[@]}; do expect_error 503 call_api $url/v1/clips; done
        }

        # Current copies at other paths have no commit counter, as on new hosts. They need no confirmation.
        for index in 0 1 2; do
            directory=$(get_directory $index)
            cp -r $directory copy-$index; rm -r $directory; ln -s $PWD/copy-$index $directory
        done
        check_wait
        start_server origin-0; check_catalogs goal
        stop_process ${pids[origin-0]}; kill_replicas 0 1 2

        for index in 0 1 2; do rm $(get_directory $index); mv earlier-$index $(get_directory $index); done
        check_wait
        kill_replicas 0 1 2; check_wait
        kill_replicas 0 1 2; rm hosts/coordinator-?/coordinator-?/start-marker; check_wait
        start_server origin-1
        wait_for_status 'undone the takedowns of "foul"'
        expect_error 'serves nobody until an operator confirms' xorcast clip list
        "#,
    )
    .await;
}

#[tokio::test]
async fn connected_phone_serves_no_clip_after_an_origin_has_shown_a_rollback() {
    run_restore_script(
        r#"
        publish_clip foul; xorcast token issue phone --phone-id 1 > phone.token; check_catalogs foul
        kill_replicas 0 1 2
        for index in 0 1 2; do cp -r $(get_directory $index) earlier-$index; done
        stop_process ${pids[origin-0]}; start_replicas 0 1 2
        xorcast clip take-down foul
        wait_until "grep -F 'current_files\":[]' hosts/origin-1/origin-1/catalog-record.json"
        kill_replicas 0 1 2; stop_process ${pids[origin-1]}
        roll_back_disk_images; start_server origin-0; start_replicas 0 1 2
        start_phone --config hosts/app/cluster.toml; wait_for_listing foul; watch_clip foul --retry 20
        start_server origin-1
        wait_for_status 'undone the takedowns of "foul"'
        expect_error 503 watch_clip foul; expect_error 503 watch_clip foul --head
        confirm_restore live; watch_clip foul --retry 20
        "#,
    )
    .await;
}

#[tokio::test]
async fn empty_directories_begin_no_cluster_while_an_origin_remembers_a_catalog() {
    run_restore_script(
        r#"
        publish_clip goal; check_catalogs goal; wait_for_record goal; kill_replicas 0 1 2
        for index in 0 1 2; do mv $(get_directory $index) unmounted-$index; done
        start_replicas 1 2
        expect_error 'remembers a catalog of this cluster' \
            timeout 30 xorcast coordinator --index 0 --config hosts/coordinator-0/cluster.toml
        for index in 0 1 2; do
            (( index == 0 )) || kill_replicas $index
            rm -r $(get_directory $index); mv unmounted-$index $(get_directory $index); start_replicas $index
        done
        check_catalogs goal
        "#,
    )
    .await;
}

/// Two directories return, so only the order of the histories' IDs protects the current one.
#[tokio::test]
async fn restore_follows_a_history_from_a_time_of_fast_clocks() {
    let script = r#"
        publish_clip lineup; xorcast backup venue.backup
        kill_replicas 0 1 2; rm hosts/coordinator-?/coordinator-?/start-marker
        run_with_offset replica 7200 start_replicas 0 1 2
        wait_for_servers; publish_clip abandoned; wait_for_record abandoned; check_catalogs abandoned lineup
        kill_replicas 0 1 2
        for index in 0 1 2; do mv $(get_directory $index) abandoned-$index; done
        for index in 0 1; do
            stop_process ${pids[origin-$index]}; start_server origin-$index
            wait_until "call_api ${origin_urls[index]}/healthz"
        done
        restore_replica 0 venue.backup; start_replicas 0 1 2; confirm_restore live
        publish_clip goal; check_catalogs goal lineup
        kill_replicas 0 1 2
        for index in 0 2; do rm -r $(get_directory $index); mv abandoned-$index $(get_directory $index); done
        start_replicas 0 1 2
        wait_for_status 'Problem: Replica . started on a data directory of another history'
        xorcast clip list | grep goal; check_catalogs goal lineup
    "#;
    run_restore_script(&format!("{}{script}", super::CLOCK_FUNCTIONS)).await;
}

/// Abandons a history whose clocks are `$offset_s` ahead, by a restore while no origin runs.
const RESTORE_WITHOUT_ORIGINS: &str = r#"
    publish_clip foul; publish_clip lineup; xorcast backup venue.backup
    kill_replicas 0 1 2; rm hosts/coordinator-?/coordinator-?/start-marker
    run_with_offset replica $offset_s start_replicas 0 1 2
    wait_for_servers; publish_clip abandoned; wait_for_record abandoned; check_catalogs abandoned foul lineup
    kill_replicas 0 1 2; end_time=$(( $(date +%s) + offset_s ))
    for index in 0 1 2; do mv $(get_directory $index) abandoned-$index; done
    for index in 0 1; do stop_process ${pids[origin-$index]}; done
    restore_replica 0 venue.backup; start_replicas 0 1 2; confirm_restore live
"#;

#[tokio::test]
async fn returning_origin_moves_a_restore_past_a_history_from_a_time_of_fast_clocks() {
    let script = r#"
        abandoned_id=$(list_field history_id hosts/origin-0/origin-0/catalog-record.json)
        xorcast clip take-down foul
        start_server origin-0; wait_for_status 'undone the publications of "abandoned"'; check_catalogs lineup
        # The next restore must exceed the new terms, which are at least a minute above the abandoned ID.
        wait_until '(( $(list_field history_id hosts/origin-0/origin-0/catalog-record.json) > abandoned_id + 60000 ))'
        kill_replicas 0 1 2
        for index in 0 2; do rm -r $(get_directory $index); mv abandoned-$index $(get_directory $index); done
        start_replicas 0 1 2
        wait_for_status 'Problem: Replica . started on a data directory of another history'
        if ls $(get_directory 1)/abandoned-*; then false; fi
        check_catalogs lineup
    "#;
    run_restore_script(&format!("{}offset_s=7200{RESTORE_WITHOUT_ORIGINS}{script}", super::CLOCK_FUNCTIONS)).await;
}

#[tokio::test]
async fn restore_without_origins_keeps_a_write_from_after_the_time_of_the_fast_clocks() {
    let script = r#"
        wait_until '(( $(date +%s) > end_time ))'; xorcast clip take-down foul; check_catalogs lineup
        kill_replicas 0 1 2; rm hosts/coordinator-?/coordinator-?/start-marker
        rm -r $(get_directory 2); mv abandoned-2 $(get_directory 2)
        start_replicas 0 1 2
        wait_until 'ls -d hosts/coordinator-?/coordinator-?/abandoned-*'; ls $(get_directory 2)/abandoned-*
        check_catalogs lineup
    "#;
    run_restore_script(&format!("{}offset_s=15{RESTORE_WITHOUT_ORIGINS}{script}", super::CLOCK_FUNCTIONS)).await;
}

/// A write that succeeded now could hide the loss from the origins, or reuse a configuration revision.
#[tokio::test]
async fn earlier_directories_accept_no_write_until_one_origin_has_answered() {
    run_restore_script(
        r#"
        publish_clip foul; publish_clip lineup; xorcast token issue editor > leaked.token; check_catalogs foul lineup
        kill_replicas 0 1 2
        for index in 0 1 2; do cp -r $(get_directory $index) earlier-$index; done
        start_replicas 0 1 2; wait_for_servers
        xorcast config set origin_mbit_s=500 | grep -x 'The configuration is at revision [0-9]*.' > lost.txt
        xorcast token revoke --file leaked.token; xorcast clip take-down foul; publish_clip goal; wait_for_record goal
        kill_replicas 0 1 2
        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        for index in 0 1 2; do rm -r $(get_directory $index); mv earlier-$index $(get_directory $index); done
        start_replicas 0 1 2; cp hosts/app/cluster.toml .
        wait_for_status 'until an origin has shown|No origin is running'
        timeout 5 xorcast clip take-down lineup & takedown_pid=$!
        if timeout 5 xorcast config set origin_mbit_s=600; then false; fi
        if wait $takedown_pid; then false; fi

        for index in 0 1; do start_server origin-$index; done
        wait_for_status 'undone the takedowns of "foul"\.'
        wait_for_status 'undone the publications of "goal"\.'
        wait_for_servers; confirm_restore placement; check_catalogs foul lineup
        expect_error 'has been revoked' xorcast clip list --token-file leaked.token
        xorcast config set origin_mbit_s=600 | grep -x 'The configuration is at revision [0-9]*.' > later.txt
        if cmp lost.txt later.txt; then false; fi
        "#,
    )
    .await;
}

#[tokio::test]
async fn recovery_token_moves_a_lost_origin_for_which_the_replicas_wait() {
    run_restore_script(
        r#"
        publish_clip goal; check_catalogs goal
        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        kill_replicas 1 2; rm -r $(get_directory 1) $(get_directory 2) hosts/origin-?/origin-?
        start_replicas 1 2; wait_for_status 'until an origin has shown'
        for url in ${replica_urls[@]}; do wait_until "call_api $url/v1/clips 2>&1 | grep 'error: 503'"; done
        xorcast token recover > recovery.token
        xorcast backup venue.backup --token-file recovery.token
        xorcast config move origin 0 127.0.0.2 --token-file recovery.token
        expect_error 'serves nobody until an operator confirms' xorcast clip list
        install_files origin-0; start_server origin-0
        confirm_restore placement; check_catalogs goal
        "#,
    )
    .await;
}
