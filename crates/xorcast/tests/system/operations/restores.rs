//! Restores of a backup that discard later writes, which phones and origins have seen.

use super::histories::run_history_script;

const FUNCTIONS: &str = r#"
    destroy_replicas() { kill_replicas 0 1 2; rm -r hosts/coordinator-?/coordinator-?; }
    restore_cluster() { destroy_replicas; restore_replica "$@"; start_replicas 0 1 2; }
    wait_for_archives() { wait_for_status 'Archive lag: +0 log entries at origin 0, 0 log entries at origin 1'; }
    archive_options='--archive 0=hosts/origin-0/origin-0 --archive 1=hosts/origin-1/origin-1'
    move_server() {
        xorcast config move ${1/coordinator/replica} $2 ${3:-127.0.0.2}
        [[ $1 != coordinator ]] || replica_hosts[$2]=${3:-127.0.0.2}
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
            (( round == 0 )) || { restore_cluster $round venue.backup --accept-data-loss; confirm_restore placement; }
            mkdir clips-$round
            for name in lineup preview-{1..9}; do head -c 2000 /dev/urandom > clips-$round/$name.bin; done
            xorcast clip publish clips-$round --allow-shorter --json > published-$round.json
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
            restore_cluster 0 venue.backup --accept-data-loss; confirm_restore live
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

#[tokio::test]
async fn origins_accept_only_the_recovery_token_as_an_editor_until_the_confirmation() {
    run_restore_script(
        r#"
        publish_clip goal; check_catalogs goal; xorcast backup venue.backup
        file_url=${origin_urls[0]}/v1/clips/$(list_field encoding_hash catalog-0.json)
        call_api $file_url | cmp - goal.bin
        restore_cluster 0 venue.backup --accept-data-loss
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

#[cfg(target_os = "linux")]
#[tokio::test]
async fn restore_on_a_host_with_a_fast_clock_can_be_confirmed_and_the_next_one_must_be() {
    let script = r#"
        publish_clip goal; xorcast backup first.backup
        destroy_replicas
        run_with_offset host 7200 restore_replica 0 first.backup --accept-data-loss
        start_replicas 0 1 2
        wait_for_status 'serves nobody until an operator confirms'
        confirm_restore live; xorcast backup second.backup
        restore_cluster 1 second.backup --accept-data-loss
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
        destroy_replicas
        restore_replica 1 venue.backup --accept-data-loss
        start_replicas 0 2; run_with_offset replica 7200 start_replicas 1
        wait_for_replica 0; wait_for_replica 2
        confirm_restore live
        call_api ${replica_urls[0]}/v1/placement | grep -Po '"allocation_revision":\K[0-9]+' > revision.txt
        (( $(cat revision.txt) < $(date +%s) + 3600 ))
    "#;
    run_restore_script(&format!("{}{script}", super::CLOCK_FUNCTIONS)).await;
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
async fn connected_phone_serves_no_clip_after_an_archive_has_shown_a_rollback() {
    run_restore_script(
        r#"
        publish_clip foul; xorcast token issue phone --phone-id 1 > phone.token; check_catalogs foul
        kill_replicas 0 1 2
        for index in 0 1 2; do cp -r $(get_directory $index) earlier-$index; done
        stop_origins 0; start_replicas 0 1 2
        xorcast clip take-down foul; wait_for_status 'Archive lag: .* 0 log entries at origin 1'
        kill_replicas 0 1 2; stop_origins 1
        roll_back_disk_images; start_server origin-0; start_replicas 0 1 2
        start_phone --config hosts/app/cluster.toml; wait_for_listing foul; watch_clip foul --retry 20
        start_server origin-1
        wait_for_status 'Remedy: .*xorcast restore'
        expect_error 503 watch_clip foul; expect_error 503 watch_clip foul --head
        "#,
    )
    .await;
}

/// journal/bugs/revocation-list-is-sent-whole.md. The list has more bytes than the body of one request may have.
#[tokio::test]
async fn returning_origin_gives_back_a_long_list_of_revocations_and_polls_omit_the_known_ones() {
    run_restore_script(
        r#"
        xorcast backup venue.backup; stop_origins 0 1
        seq 1000000000000001 1000000000130000 > hosts/origin-0/origin-0/revoked-tokens
        restore_cluster 0 venue.backup --accept-data-loss; confirm_restore live; start_server origin-0
        wait_until "call_api ${replica_urls[0]}/v1/revocations | tr , '\n' | grep -c ^ | grep -x 130000"
        for url in ${replica_urls[0]}/v1/revocations ${origin_urls[0]}/v1/revoked-tokens; do
            call_api $url -D headers.txt -o /dev/null
            [[ $(call_api $url -H "$(grep -i xorcast-revocation-cursor headers.txt | tr -d '\r')") == '[]' ]]
        done
        call_api ${replica_urls[0]}/v1/origin-policy > policy.json
        url=${replica_urls[0]}/v1/origin-policy?revocation_cursor=$(list_field revocation_cursor policy.json)
        call_api -X DELETE "${replica_urls[0]}/v1/tokens/7?keep_phone_tokens=true"
        call_api $url | grep -F '"revoked_token_ids":[7]'
        "#,
    )
    .await;
}

#[tokio::test]
async fn every_phone_stores_a_lost_clip_that_is_published_again() {
    run_restore_script(
        r#"
        wait_for_pieces() {
            check_catalogs goal; content=$(list_field content catalog-0.json)
            for id in 1 2 3 4; do
                wait_until "call_api ${replica_urls[0]}/v1/phones/$id | grep -E 'content.:$content,[^}]*prefix_length.:[1-9]'"
            done
        }
        for id in 1 2 3 4; do
            xorcast token issue phone --phone-id $id > phone-$id.token
            phone=phone-$id start_phone --config hosts/app/cluster.toml
        done
        xorcast backup venue.backup; publish_clip goal; wait_for_pieces
        restore_cluster 0 venue.backup --accept-data-loss; confirm_restore placement
        xorcast clip publish goal.bin; wait_for_pieces
        "#,
    )
    .await;
}

/// journal/bugs/restore-accepts-foreign-backup.md
#[tokio::test]
async fn backup_without_clips_is_restored_only_in_its_cluster_and_also_on_a_new_file_system() {
    run_restore_script(
        r#"
        xorcast backup venue.backup; destroy_replicas
        mkdir other; (cd other; xorcast init)
        expect_error 'belongs to a cluster with another' \
            xorcast restore venue.backup --config other/cluster.toml --data-directory restored --accept-data-loss
        mkdir -p $(get_directory 0)/lost+found
        restore_replica 0 venue.backup --accept-data-loss; start_replicas 0 1 2; confirm_restore live
        "#,
    )
    .await;
}
