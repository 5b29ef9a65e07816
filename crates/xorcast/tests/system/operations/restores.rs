//! What phones and origins remember of the writes that a restore has lost.

use super::histories::run_history_script;

const FUNCTIONS: &str = r#"
    restore_cluster() {
        kill_replicas 0 1 2; rm -r hosts/coordinator-?/coordinator-?
        restore_replica $1 $2; start_replicas 0 1 2
    }
    move_server() {
        xorcast config move ${1/coordinator/replica} $2 ${3:-127.0.0.2}
        [[ $1 == origin ]] || replica_hosts[$2]=${3:-127.0.0.2}
        wait ${pids[$1-$2]}; install_files $1-$2; start_server $1-$2; wait_for_servers
    }
    # As after a reboot on earlier disk images, the inodes are unchanged, and no commit counter has the directories' paths.
    roll_back_disk_images() {
        for index in 0 1 2; do
            local directory=$(get_directory $index)
            for path in earlier-$index/*; do cat $path > $directory/${path#*/}; done
            for path in $directory/*; do [[ -e earlier-$index/${path##*/} ]] || rm $path; done
            rm $directory/start-marker; mv $directory image-$index; ln -s $PWD/image-$index $directory
        done
    }
    wait_for_record() { wait_until "grep -l '$1' hosts/origin-?/origin-?/catalog-record.json | wc -l | grep -x 2"; }
    wait_for_listing() {
        local url=$(grep -om1 'http://[^"]*' phone.events)/catalog
        wait_until "curl -fsS $url > listing.json && [[ \$(list_field clip_id listing.json) == '$*' ]]"
    }
"#;

pub(super) async fn run_restore_script(script: &str) -> String {
    run_history_script(&format!("{FUNCTIONS}{script}")).await
}

#[tokio::test]
async fn repeated_restore_reuses_no_identifier_and_phones_follow_the_catalog() {
    run_restore_script(
        r#"
        publish_clip interview; publish_clip lineup; xorcast backup venue.backup
        xorcast token issue phone --phone-id 1 > phone.token
        start_phone --config hosts/app/cluster.toml
        for round in 0 1 2; do
            (( round == 0 )) || { restore_cluster $round venue.backup; confirm_restore placement; }
            mkdir clips-$round
            for name in lineup preview-{1..9}; do head -c 2000 /dev/urandom > clips-$round/$name.bin; done
            xorcast clip publish clips-$round --json > published-$round.json
            wait_for_listing interview lineup preview-{1..9}
            xorcast clip take-down interview preview-{2..9}
            wait_for_listing lineup preview-1
        done
        [[ $(grep -h '"content"' published-?.json | sort -u | wc -l) == 30 ]]
        for round in 0 1 2; do grep '"version"' published-$round.json | sort -u; done | sort | uniq -d | diff - /dev/null
        cp clips-2/lineup.bin .; watch_clip lineup --retry 20
        "#,
    )
    .await;
}

/// Only replica 0 has the files of a rotation. The others know its authority from their data directories.
const BACK_UP_DURING_ROTATION: &str = r#"
    publish_clip goal; xorcast keys rotate; xorcast backup venue.backup
    kill_replicas 0; install_files coordinator-0; start_replicas 0
"#;

/// journal/bugs/restore-during-rotation.md
#[tokio::test]
async fn restore_during_a_partly_installed_rotation_forms_a_cluster() {
    let script = "restore_cluster 0 venue.backup; wait_for_servers; confirm_restore live; check_catalogs goal";
    run_restore_script(&[BACK_UP_DURING_ROTATION, script].concat()).await;
}

/// journal/bugs/restore-during-rotation.md. It fails only after the manual's remedy has worked.
#[tokio::test]
#[should_panic(expected = "known bug: replica 1 lacks the new authority (status 124)")]
async fn restore_during_a_partly_installed_rotation_forms_a_cluster_without_the_origins() {
    let script = r#"
        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        restore_cluster 0 venue.backup
        status=0
        timeout 3 bash -c "until xorcast status | grep -E '^1 .*(follower|leader)'; do sleep 0.2; done" || status=$?
        kill_replicas 1 2
        for index in 1 2; do cp cluster.toml hosts/coordinator-$index; done
        start_replicas 1 2; confirm_restore live; check_catalogs goal
        (( status == 0 )) || { echo "known bug: replica 1 lacks the new authority (status $status)"; false; }
    "#;
    run_restore_script(&[BACK_UP_DURING_ROTATION, script].concat()).await;
}

/// Only the phone with the highest role returns, so the lowest free role is another.
#[tokio::test]
async fn phone_that_enrolled_after_the_backup_keeps_and_reports_its_pieces() {
    run_restore_script(
        r#"
        publish_clip goal
        wait_until "call_api ${replica_urls[0]}/v1/placement | grep 'is_allocation_current.:true'"
        xorcast backup venue.backup
        read_record() { wait_until "call_api ${replica_urls[0]}/v1/phones/$1 > record.json && grep prefix_length record.json"; }
        for id in 1 2; do
            xorcast token issue phone --phone-id $id > phone-$id.token
            phone=phone-$id start_phone --config hosts/app/cluster.toml
            wait_until "grep 'is_complete.:true' phone-$id.events"
            (( id == 2 )) || stop_process $phone_pid
        done
        read_record 2; expected=$(list_field '(role|content|prefix_length)' record.json)
        modified_at=$(stat -c %y phone-2/pieces)
        for has_restart in false true; do
            if $has_restart; then stop_process $phone_pid; fi
            restore_cluster 0 venue.backup; confirm_restore live
            if $has_restart; then phone=phone-2 start_phone --config hosts/app/cluster.toml; fi
            read_record 2
            diff <(list_field '(role|content|prefix_length)' record.json) <(echo $expected)
            diff <(stat -c %y phone-2/pieces) <(echo $modified_at)
        done
        phone=phone-2 watch_clip goal --retry 20
        "#,
    )
    .await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn restore_gets_the_revocations_and_the_configuration_from_origins_that_have_moved() {
    run_restore_script(
        r#"
        publish_clip goal; xorcast token issue operator > leaked.token; xorcast backup venue.backup
        move_server origin 0; move_server origin 1
        xorcast token revoke --file leaked.token
        xorcast config set origin_mbit_s=500
        restore_cluster 0 venue.backup; confirm_restore live
        expect_error 'has been revoked' xorcast clip take-down goal --token-file leaked.token
        wait_until "call_api ${replica_urls[1]}/v1/config > committed.toml"
        grep -x 'origin_mbit_s = 500.0' committed.toml
        publish_clip save; check_catalogs goal save
        "#,
    )
    .await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn restore_on_a_replica_that_has_moved_forms_a_cluster_without_the_origins() {
    run_restore_script(
        r#"
        publish_clip goal; move_server coordinator 0; xorcast backup venue.backup
        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        restore_cluster 0 venue.backup
        wait_for_status 'Problem: The revocations and the catalog that origin 1 remembers have not been read'
        confirm_restore live; check_catalogs goal
        "#,
    )
    .await;
}

#[tokio::test]
async fn status_names_the_clips_that_a_restore_changes_and_origins_keep_the_later_files() {
    run_restore_script(
        r#"
        for name in foul lineup interview; do publish_clip $name; done
        xorcast backup venue.backup
        xorcast clip take-down foul
        for name in lineup goal save; do publish_clip $name; done
        wait_for_record save
        for index in 0 1; do stop_process ${pids[origin-$index]}; start_server origin-$index; done
        restore_cluster 0 venue.backup
        wait_for_status 'undone the takedowns of "foul"\.'
        wait_for_status 'undone the replacements of "lineup"\.'
        wait_for_status 'undone the publications of "goal", "save"\.'
        xorcast token recover > recovery.token
        xorcast clip take-down foul --token-file recovery.token
        wait_until '! xorcast status | grep "undone the takedowns"'
        confirm_restore live; check_catalogs interview lineup
        if xorcast status | grep undone; then false; fi

        wait_for_record 'retained_files":\[[^]]*goal[^]]*lineup[^]]*save'
        xorcast clip publish goal.bin lineup.bin
        wait_for_record 'retained_files":\[{"clip_id":"save"'
        xorcast clip take-down save
        wait_for_record 'retained_files":\[\]'
        check_catalogs goal interview lineup
        "#,
    )
    .await;
}

#[tokio::test]
async fn return_of_all_earlier_directories_counts_as_a_restore() {
    run_restore_script(
        r#"
        publish_clip foul; xorcast token issue operator > leaked.token; check_catalogs foul
        kill_replicas 0 1 2
        for index in 0 1 2; do cp -r $(get_directory $index) earlier-$index; done
        start_replicas 0 1 2
        xorcast token revoke --file leaked.token; xorcast clip take-down foul; publish_clip goal
        wait_for_record goal
        kill_replicas 0 1 2
        for index in 0 1 2; do rm -r $(get_directory $index); mv earlier-$index $(get_directory $index); done
        start_replicas 0 1 2
        wait_for_status 'undone the takedowns of "foul"'
        expect_error 'serves nobody until an operator confirms' xorcast clip list
        confirm_restore live; check_catalogs foul
        expect_error 'has been revoked' xorcast peering off --token-file leaked.token
        "#,
    )
    .await;
}

#[tokio::test]
async fn origins_accept_only_the_recovery_token_as_an_editor_until_the_confirmation() {
    run_restore_script(
        r#"
        publish_clip goal; wait_for_record goal; xorcast backup venue.backup
        file_url=${origin_urls[0]}/v1/clips/$(list_field encoding_hash hosts/origin-0/origin-0/catalog-record.json)
        call_api $file_url | cmp - goal.bin
        restore_cluster 0 venue.backup
        wait_until "call_api ${origin_urls[0]}/readyz | grep closed"
        expect_error 403 call_api $file_url --output download.bin
        expect_error 403 call_api $file_url --upload-file goal.bin
        xorcast token recover > recovery.token
        cp goal.bin save.bin; xorcast clip publish save.bin --token-file recovery.token
        confirm_restore live
        call_api $file_url | cmp - goal.bin
        "#,
    )
    .await;
}

#[tokio::test]
async fn discarded_attempts_do_not_change_what_a_later_restore_names() {
    run_restore_script(
        r#"
        publish_clip lineup; publish_clip foul; xorcast backup monday.backup
        publish_clip goal; xorcast backup tuesday.backup
        xorcast clip take-down foul; publish_clip save; wait_for_record save
        check_last_restore() {
            restore_cluster 0 tuesday.backup
            wait_for_status 'undone the'
            xorcast status | grep -o 'undone the .*' | sort -u > problems.txt
            grep -F 'takedowns of "foul".' problems.txt; grep -F 'publications of "save".' problems.txt
            [[ $(wc -l < problems.txt) == 2 ]]
        }
        restore_cluster 0 monday.backup
        wait_for_record 'retained_files":\[[^]]*goal'
        check_last_restore

        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        kill_replicas 0 1 2; rm -r hosts/coordinator-?/coordinator-?; start_replicas 0 1 2
        wait_for_replica 0; for index in 0 1; do start_server origin-$index; done
        wait_for_record 'retained_files":\[[^]]*lineup'
        check_last_restore
        "#,
    )
    .await;
}

#[tokio::test]
async fn later_writes_do_not_hide_a_loss_from_origins_that_return() {
    run_restore_script(
        r#"
        xorcast token issue phone --phone-id 1 > phone.token
        publish_clip foul; publish_clip lineup; xorcast token issue editor > leaked.token; check_catalogs foul lineup
        kill_replicas 0 1 2
        for index in 0 1 2; do cp -r $(get_directory $index) earlier-$index; done
        start_replicas 0 1 2
        xorcast token revoke --file leaked.token; xorcast clip take-down foul; publish_clip goal
        wait_for_record goal
        wait_until "grep -l . hosts/origin-?/origin-?/revoked-tokens"
        kill_replicas 0 1 2
        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        roll_back_disk_images
        start_replicas 0 1 2
        xorcast clip take-down lineup
        for count in {1..5}; do xorcast peering on; done
        for index in 0 1; do start_server origin-$index; done
        wait_for_status 'undone the takedowns of "foul"\.'
        wait_for_status 'undone the publications of "goal"\.'
        start_phone --config hosts/app/cluster.toml; sleep 2
        if curl -fsS "$(grep -om1 'http://[^"]*' phone.events)/catalog" | grep foul; then false; fi
        confirm_restore live; check_catalogs foul; wait_for_listing foul
        expect_error 'has been revoked' xorcast clip list --token-file leaked.token

        # A power failure of all replicas loses nothing, and needs no confirmation.
        kill_replicas 0 1 2; rm hosts/coordinator-?/coordinator-?/start-marker; start_replicas 0 1 2
        publish_clip save; wait_for_record save; check_catalogs foul save
        "#,
    )
    .await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn restore_on_a_host_with_a_fast_clock_can_be_confirmed_and_the_next_one_must_be() {
    let script = r#"
        publish_clip goal; xorcast backup first.backup
        kill_replicas 0 1 2; rm -r hosts/coordinator-?/coordinator-?
        run_with_offset host 7200 restore_replica 0 first.backup
        start_replicas 0 1 2
        wait_for_status 'serves nobody until an operator confirms'
        confirm_restore live; xorcast backup second.backup
        restore_cluster 1 second.backup
        expect_error 'serves nobody until an operator confirms' xorcast clip list
        confirm_restore live; check_catalogs goal
    "#;
    run_restore_script(&format!("{}{script}", super::CLOCK_FUNCTIONS)).await;
}

/// The replica with the backup has the longest log, so it usually wins the first election.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn restore_on_a_replica_with_a_fast_clock_forms_a_majority_with_the_right_time() {
    let script = r#"
        publish_clip goal; xorcast backup venue.backup
        kill_replicas 0 1 2; rm -r hosts/coordinator-?/coordinator-?
        restore_replica 1 venue.backup
        start_replicas 0 2; run_with_offset replica 7200 start_replicas 1
        wait_for_replica 0; wait_for_replica 2
        confirm_restore live
        call_api ${replica_urls[0]}/v1/placement | grep -Po '"allocation_revision":\K[0-9]+' > revision.txt
        (( $(cat revision.txt) < $(date +%s) + 3600 ))
        call_api ${replica_urls[0]}/v1/status | grep -Po '"term":\K[0-9]+' > term.txt
        (( $(cat term.txt) / 1000 < $(date +%s) + 3600 ))
    "#;
    run_restore_script(&format!("{}{script}", super::CLOCK_FUNCTIONS)).await;
}

#[tokio::test]
async fn phones_keep_their_catalog_while_a_rollback_of_all_replicas_is_unconfirmed() {
    run_restore_script(
        r#"
        publish_clip foul; xorcast token issue phone --phone-id 1 > phone.token
        kill_replicas 0 1 2
        for index in 0 1 2; do cp -r $(get_directory $index) earlier-$index; done
        start_replicas 0 1 2
        xorcast clip take-down foul; publish_clip goal; wait_for_record goal
        start_phone --config hosts/app/cluster.toml; wait_for_listing goal
        kill_replicas 0 1 2
        for index in 0 1 2; do rm -r $(get_directory $index); mv earlier-$index $(get_directory $index); done
        start_replicas 0 1 2
        wait_for_status 'undone the takedowns of "foul"'; wait_for_servers
        sleep 3
        curl -fsS "$(grep -om1 'http://[^"]*' phone.events)/catalog" > listing.json
        [[ $(list_field clip_id listing.json) == goal ]]
        confirm_restore live; wait_for_listing foul
        "#,
    )
    .await;
}

#[tokio::test]
async fn origin_remembers_a_takedown_and_a_revocation_when_the_command_returns() {
    run_restore_script(
        r#"
        read_memories() { for url in ${origin_urls[@]}; do call_api $url/v1/memory; echo; done > memories.json; }
        for index in {1..4}; do publish_clip foul-$index; done
        wait_for_record foul-4
        for index in {1..4}; do
            xorcast clip take-down foul-$index
            read_memories; grep -v "clip_id.:.foul-$index" memories.json
            xorcast token issue editor > leaked.token 2> issued.txt
            xorcast token revoke --file leaked.token
            read_memories; grep -o 'revoked_token_ids[^]]*' memories.json | grep -w $(cut -d ' ' -f 2 issued.txt)
        done
        "#,
    )
    .await;
}

#[tokio::test]
async fn change_after_an_unnoticed_rollback_reuses_no_configuration_revision() {
    run_restore_script(
        r#"
        publish_clip goal
        kill_replicas 0 1 2
        for index in 0 1 2; do cp -r $(get_directory $index) earlier-$index; done
        start_replicas 0 1 2; wait_for_servers
        xorcast config set origin_mbit_s=500 | grep -x 'The configuration is at revision [0-9]*.' > lost.txt
        kill_replicas 0 1 2
        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        roll_back_disk_images
        start_replicas 0 1 2
        cp hosts/app/cluster.toml .
        xorcast config set origin_mbit_s=600 | grep -x 'The configuration is at revision [0-9]*.' > later.txt
        if cmp lost.txt later.txt; then false; fi
        for index in 0 1; do start_server origin-$index; done
        wait_for_status 'serves nobody until an operator confirms'; wait_for_servers
        confirm_restore live; publish_clip save
        "#,
    )
    .await;
}

#[tokio::test]
async fn origin_remembers_a_publication_when_the_command_returns() {
    run_restore_script(
        r#"
        for index in {1..8}; do
            publish_clip goal-$index
            for url in ${origin_urls[@]}; do call_api $url/v1/memory; done > memories.json
            grep goal-$index memories.json
        done
        "#,
    )
    .await;
}

/// The origins poll for revocations and for records independently, so either can arrive first.
#[tokio::test]
async fn origin_can_show_the_loss_of_a_revocation_when_the_command_returns() {
    run_restore_script(
        r#"
        read_revision() {
            for url in ${origin_urls[@]}; do call_api $url/v1/memory; done | grep -Po '"revision":\K[0-9]+' | sort -n | tail -1
        }
        for index in {1..16}; do
            xorcast token issue editor > leaked.token
            publish_clip goal-$index; wait_for_record "goal-$index\""
            revision=$(read_revision)
            sleep 0.$(( RANDOM % 2 ))$(( RANDOM % 10 ))
            xorcast token revoke --file leaked.token
            (( $(read_revision) > revision ))
        done
        "#,
    )
    .await;
}

#[tokio::test]
async fn running_phone_reports_again_after_a_rollback_that_loses_only_its_record() {
    run_restore_script(
        r#"
        publish_clip goal; xorcast token issue phone --phone-id 1 > phone.token
        wait_until "call_api ${replica_urls[0]}/v1/placement | grep 'is_allocation_current.:true'"
        check_catalogs goal; kill_replicas 0 1 2
        for index in 0 1 2; do cp -r $(get_directory $index) earlier-$index; done
        start_replicas 0 1 2
        start_phone --config hosts/app/cluster.toml
        wait_until "grep 'is_complete.:true' phone.events"
        kill_replicas 0 1 2
        for index in 0 1 2; do rm -r $(get_directory $index); mv earlier-$index $(get_directory $index); done
        start_replicas 0 1 2
        wait_until "call_api ${replica_urls[0]}/v1/phones/1 | grep prefix_length"
        "#,
    )
    .await;
}

#[tokio::test]
#[should_panic(expected = "known bug: a rolled-back cluster serves while its origins are down")]
async fn rolled_back_cluster_lists_no_taken_down_clip_while_its_origins_are_down() {
    let output = run_restore_script(
        r#"
        publish_clip foul; check_catalogs foul; kill_replicas 0 1 2
        for index in 0 1 2; do cp -r $(get_directory $index) earlier-$index; done
        start_replicas 0 1 2
        xorcast clip take-down foul; publish_clip goal; wait_for_record goal
        kill_replicas 0 1 2
        for index in 0 1; do stop_process ${pids[origin-$index]}; done
        roll_back_disk_images
        start_replicas 0 1 2; read_catalog 0
        echo "listed: $(list_field clip_id catalog-0.json)"
        "#,
    )
    .await;
    assert!(!output.contains("listed: foul"), "known bug: a rolled-back cluster serves while its origins are down");
}

/// journal/bugs/restore-undoes-unnamed-writes.md
#[tokio::test]
#[should_panic(expected = "known bug: status omits a lost title")]
async fn status_names_a_clip_whose_title_a_restore_has_lost() {
    let output = run_restore_script(
        r#"
        publish_clip foul; publish_clip lineup; xorcast backup venue.backup
        xorcast clip update lineup --title 'Corrected line-up'; xorcast clip take-down foul; publish_clip goal
        wait_for_record goal
        restore_cluster 0 venue.backup
        wait_until "xorcast status 2>&1 | tee status.txt | grep 'undone the takedowns'"
        grep 'posters, titles, the forecast, seats and `peering`' status.txt
        echo "line_count: $(grep -c lineup status.txt)"
        "#,
    )
    .await;
    assert!(!output.contains("line_count: 0"), "known bug: status omits a lost title");
}
