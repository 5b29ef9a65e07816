//! A command that is interrupted, or that fails, loses nothing and can be repeated.

use super::run_cluster_script;

/// The test sends the interrupted command's request itself, so that it commits after the repetition has started.
#[tokio::test]
async fn repeated_rotation_keeps_the_keys_that_a_delayed_request_commits() {
    run_cluster_script(
        r#"
        start_cluster
        stop_process ${origin_pids[1]}
        cp -r secrets first-secrets

        # The replica waits 5 s for the stopped origin before it commits.
        xorcast keys rotate & rotation_pid=$!
        wait_until '[[ -s pending-keys/secrets/editor.token ]]'
        kill -KILL $rotation_pid; wait $rotation_pid || true
        cp -r pending-keys first-attempt
        (echo 'revision = 1'; cat first-attempt/cluster.toml) > delayed.toml
        call_api -X PUT --data-binary @delayed.toml ${replica_urls[0]}/v1/config & delayed_pid=$!
        xorcast keys rotate
        wait $delayed_pid || true
        cmp secrets/authority.toml first-attempt/secrets/authority.toml
        cmp delayed.toml cluster.toml

        # This is the directory after an interruption between two secret files.
        cp -r first-attempt pending-keys
        cp first-secrets/{authority.toml,operator.token,editor.token} secrets
        start_origin 1
        for index in 0 1 2; do stop_process ${replica_pids[index]}; start_replica $index; wait_for_replica $index; done
        stop_process ${origin_pids[0]}; start_origin 0
        for url in ${origin_urls[@]}; do wait_until "call_api $url/readyz"; done
        xorcast keys retire
        xorcast keys reissue
        [[ ! -e pending-keys ]]
        wait_for_status 'Origins: +2 of 2'
        publish_clip save
        "#,
    )
    .await;
}

#[tokio::test]
async fn rotation_replaces_the_keys_of_an_abandoned_attempt() {
    run_cluster_script(
        r#"
        start_hosts
        # The command fails before its request, because it cannot write the copy of an outdated file.
        cp cluster.toml outdated.toml; xorcast config set origin_mbit_s=20000; cp outdated.toml cluster.toml
        mkdir cluster.toml.revision-0; expect_error revision-0 xorcast keys rotate; rmdir cluster.toml.revision-0
        cp -r pending-keys first-attempt; find pending-keys -exec touch -t 202001010000 {} +
        xorcast keys rotate
        if cmp secrets/authority.toml first-attempt/secrets/authority.toml; then false; fi
        [[ ! -e pending-keys ]]; xorcast clip list
        "#,
    )
    .await;
}

#[tokio::test]
async fn repeated_configuration_commands_apply_once_and_keep_edits() {
    run_cluster_script(
        r#"
        start_cluster
        expect_error 'revision 1 is committed' xorcast config add-cell --timeout 0s
        xorcast config add-cell | grep -x 'The configuration is at revision 1.'
        grep -x 'cell_count = 4' cluster.toml
        xorcast config add-cell
        grep -x 'cell_count = 5' cluster.toml

        sed -i '1a replicas_per_phone = 2' cluster.toml
        expect_error '`replicas_per_phone`' xorcast config set bus_mbit_s=2400
        expect_error '`replicas_per_phone`' xorcast keys rotate
        cp cluster.toml edited.toml
        xorcast config apply

        # An interruption after the commit leaves the edited file with its old revision.
        xorcast config apply --config edited.toml | grep -x 'The configuration is at revision 3.'
        cmp edited.toml cluster.toml
        "#,
    )
    .await;
}

/// The request takes about 5 s, and stays open while its phone is paused.
#[tokio::test]
async fn timeout_of_a_phase_change_says_that_the_match_is_closed() {
    run_cluster_script(
        r#"
        sed -i 's/^origin_mbit_s = .*/origin_mbit_s = 0.4/; s/^tolerated_moving_share = .*/tolerated_moving_share = 0.0/' cluster.toml
        start_cluster
        head -c 200000 /dev/urandom > goal.bin; xorcast clip publish goal.bin
        xorcast phase live
        start_phone --no-radio --quota-bytes 0
        watch_clip goal --retry 20 & request_pid=$!
        wait_for_status 'Open requests: +1'
        kill -STOP $phone_pid
        expect_error 'the phase is now closed, and not yet placement' xorcast phase placement --timeout 0s
        kill -CONT $phone_pid
        wait $request_pid
        xorcast phase placement
        "#,
    )
    .await;
}

#[tokio::test]
async fn running_phone_follows_each_change_of_replicas_per_phone() {
    run_cluster_script(
        r#"
        start_cluster
        start_phone --no-radio --quota-bytes 0
        wait_for_connections() { wait_until "grep connectivity phone.events | tail -1 | grep 'replica_count.:$1'"; }
        wait_for_connections 3
        sed -i '1i replicas_per_phone = 2' cluster.toml; xorcast config apply
        wait_for_connections 2
        sed -i '/^replicas_per_phone/d' cluster.toml; xorcast config apply
        wait_for_connections 3
        xorcast phase live
        watch_clip goal --retry 20
        "#,
    )
    .await;
}

/// The second rotation discards the key of the operator's token, and ends before it installs the next token.
#[tokio::test]
async fn rotation_that_discards_the_operators_key_can_be_repeated() {
    run_cluster_script(
        r#"
        start_hosts
        xorcast keys rotate
        expect_error 'revision 2 is committed' xorcast keys rotate --discard-new-keys --timeout 0s
        cp -r pending-keys first-attempt
        xorcast keys rotate --discard-new-keys | grep -x 'The configuration is at revision 2.'
        diff -r secrets first-attempt/secrets
        xorcast clip list
        "#,
    )
    .await;
}

#[tokio::test]
async fn refused_cell_addition_does_not_count_as_unfinished() {
    run_cluster_script(
        r#"
        start_cluster
        xorcast phase live
        stop_process ${replica_pids[2]}
        expect_error 'status 409' xorcast config add-cell
        xorcast phase closed
        start_replica 2; wait_for_replica 2
        xorcast config set cell_count=4
        xorcast config add-cell
        grep -x 'cell_count = 5' cluster.toml
        "#,
    )
    .await;
}

#[tokio::test]
async fn backup_can_be_restored_into_the_directory_of_a_refused_empty_start() {
    run_cluster_script(
        r#"
        start_cluster
        xorcast config add-cell
        xorcast backup venue.backup
        for index in 0 1 2; do stop_process ${replica_pids[index]}; done
        for index in 1 2; do start_replica $index --data-directory empty-$index; done
        expect_error 'xorcast restore' timeout 30 xorcast coordinator --index 0 --data-directory empty-0
        xorcast restore venue.backup --data-directory empty-0 --accept-data-loss
        start_replica 0 --data-directory empty-0; wait_for_replica 0
        xorcast token recover > recovery.token
        xorcast clip list --token-file recovery.token | grep goal
        "#,
    )
    .await;
}

#[tokio::test]
async fn replicas_whose_directories_are_all_absent_begin_no_empty_cluster() {
    run_cluster_script(
        r#"
        start_cluster
        xorcast config add-cell
        for index in 0 1 2; do stop_process ${replica_pids[index]}; done
        for index in 1 2; do start_replica $index --data-directory empty-$index; done
        expect_error 'no replica has state' timeout 30 xorcast coordinator --index 0 --data-directory empty-0
        for index in 1 2; do stop_process ${replica_pids[index]}; done
        for index in 0 1 2; do start_replica $index; done
        xorcast clip list | grep goal

        for index in 0 1 2; do stop_process ${replica_pids[index]}; done
        for index in 0 1; do stop_process ${origin_pids[index]}; done
        sed -i 's/^revision = .*/revision = 0/' cluster.toml
        for index in 0 1 2; do start_replica $index --data-directory empty-$index; done
        wait_for_status 'waiting for origin 1, because no replica has state'
        for index in 0 1; do mv origin-$index/archive archive-$index; start_origin $index; done
        wait_for_status '^Clips: +0$'
        "#,
    )
    .await;
}

/// See journal/bugs/discarded-state-keeps-origin-config.md.
#[tokio::test]
async fn origins_follow_the_first_change_after_all_state_is_discarded() {
    run_cluster_script(
        r#"
        start_hosts
        xorcast config set origin_mbit_s=80; xorcast config set origin_mbit_s=90
        check_origins() { for index in 0 1; do timeout 60 bash -c "until cmp cluster.toml hosts/origin-$index/origin-$index/latest-cluster.toml; do sleep 0.2; done"; done; }
        check_origins
        for server in ${servers[@]}; do stop_process ${pids[$server]}; done
        rm -r hosts/coordinator-?/coordinator-? hosts/origin-?/origin-?/archive
        sed -i 's/^revision = .*/revision = 0/' cluster.toml
        start_hosts; wait_for_status 'origin 1 has revision 2, and the cluster 0'
        xorcast config set origin_mbit_s=10 --timeout 60s; check_origins
        "#,
    )
    .await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn offline_phone_learns_of_its_replicas_moves_from_another_replica() {
    run_cluster_script(
        r#"
        sed -i '1i replicas_per_phone = 2' cluster.toml
        start_hosts
        for index in 0 1; do
            xorcast config move replica $index 127.0.0.2
            wait ${pids[coordinator-$index]}
            install_files coordinator-$index; start_server coordinator-$index
            wait_for_replica $index
        done
        xorcast token issue phone --phone-id 1 > phone.token
        start_phone --config hosts/app/cluster.toml --no-radio --quota-bytes 0
        timeout 30 bash -c 'until grep "replica_count.:2" phone.events; do sleep 0.2; done'
        "#,
    )
    .await;
}

/// See journal/bugs/segment-raises-publication-index.md.
#[tokio::test]
async fn segmented_clip_keeps_its_order_of_publication() {
    run_cluster_script(
        r#"
        start_cluster; publish_clip save; xorcast clip segment goal --duration 30
        start_phone --no-radio
        wait_until "curl -fsS $(grep -om1 'http://[^"]*' phone.events)/catalog | grep 'goal.*save' > listing.json"
        grep -Po 'publication_index.:\K\d+' listing.json | sort -nc
        "#,
    )
    .await;
}

#[tokio::test]
async fn change_keeps_the_edits_of_a_file_with_an_earlier_revision() {
    run_cluster_script(
        r#"
        start_hosts
        sed 's/^deadline_s = .*/deadline_s = 25.0/' cluster.toml | tee expected.toml > edited.toml
        xorcast config move radio 0 127.0.0.2
        xorcast config move radio 0 127.0.0.3 --config edited.toml 2> warning.txt
        cmp edited.toml.revision-0 expected.toml
        grep -F edited.toml.revision-0 warning.txt
        "#,
    )
    .await;
}

#[tokio::test]
async fn concurrent_commands_add_one_cell_each() {
    run_cluster_script(
        r#"
        start_hosts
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
