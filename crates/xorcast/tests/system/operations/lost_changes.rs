//! Recoveries that meet keys, addresses or cells which servers and phones already use, or that lack every origin.

use super::restores::run_restore_script;

/// No replica's file has the retirement.
#[tokio::test]
async fn restore_keeps_a_retirement_of_keys() {
    run_restore_script(
        r#"
        publish_clip goal; xorcast keys rotate
        for server in ${servers[@]}; do kill -KILL ${pids[$server]}; wait ${pids[$server]} || true; install_files $server; start_server $server; done
        wait_for_servers; xorcast keys retire; xorcast config add-cell
        wait_for_archives; stop_origins 0 1; destroy_replicas
        expect_error 'is not empty' xorcast restore $archive_options --data-directory hosts
        restore_replica 0 $archive_options; start_replicas 0 1 2; confirm_restore placement
        expect_error 'not issued by this cluster' xorcast clip list --token-file hosts/app/secrets/operator.token
        xorcast config pull; grep -x 'cell_count = 4' cluster.toml; check_catalogs goal
        "#,
    )
    .await;
}

/// journal/bugs/phones-keep-lost-revision.md and journal/bugs/phones-keep-lost-radio-address.md
#[tokio::test]
async fn phone_and_origins_drop_the_moves_and_the_cell_that_a_restore_has_lost() {
    run_restore_script(
        r#"
        wait_for_radio() { wait_until "grep has_radio phone.events | tail -1 | grep 'has_radio.:$1'"; }
        publish_clip goal; xorcast token issue phone --phone-id 1 > phone.token; xorcast backup venue.backup
        start_phone --config hosts/app/cluster.toml --quota-bytes 0; wait_for_radio true
        xorcast config add-cell
        stop_process ${pids[radio-0]}; xorcast config move radio 0 127.0.0.2
        stop_origins 0; xorcast config move origin 0 127.0.0.3
        for directory in phone hosts/origin-1/origin-1; do wait_until "grep -F 127.0.0.3 $directory/latest-cluster.toml"; done
        wait_for_radio false; stop_origins 1

        restore_cluster 0 venue.backup --accept-data-loss; start_server radio-0; start_server origin-0
        confirm_restore placement; xorcast config pull
        wait_until 'cmp cluster.toml phone/latest-cluster.toml'
        if grep -E '127.0.0.[23]|^cell_count = 4' cluster.toml; then false; fi
        wait_for_radio true; watch_clip goal --retry 20

        start_server origin-1; wait_for_servers
        xorcast config set origin_mbit_s=600 --timeout 60s
        for directory in phone hosts/origin-1/origin-1; do wait_until "cmp cluster.toml $directory/latest-cluster.toml"; done
        "#,
    )
    .await;
}

/// Replica 0 has the only copy of the state.
#[tokio::test]
async fn cluster_recovers_from_the_loss_of_two_replicas_and_of_all_origins() {
    run_restore_script(
        r#"
        publish_clip goal; check_catalogs goal; stop_origins 0 1
        kill_replicas 1 2; rm -r $(get_directory 1) $(get_directory 2) hosts/origin-?/origin-?
        start_replicas 1 2; wait_for_status 'Remedy: +Start origin 0.* empty data directory'
        for url in ${replica_urls[@]}; do wait_until "call_api $url/v1/clips 2>&1 | grep 'error: 503'"; done
        for index in 0 1; do start_server origin-$index; done
        check_catalogs goal
        "#,
    )
    .await;
}

/// Leaves the replicas with a cluster.toml from before `keys retire`, and a backup from before the rotation.
const LOSE_RETIREMENT: &str = r#"
    xorcast backup empty.backup; publish_clip goal; xorcast backup venue.backup; xorcast keys rotate
    for server in ${servers[@]}; do kill -KILL ${pids[$server]}; wait ${pids[$server]} || true; install_files $server; start_server $server; done
    wait_for_servers
    check_retirement() {
        expect_error 'not issued by this cluster' xorcast clip list --token-file hosts/app/secrets/operator.token
    }
"#;

/// journal/bugs/restore-without-origins-revives-credentials.md
#[tokio::test]
async fn restore_that_has_lost_a_retirement_is_confirmed_only_after_its_repetition() {
    let script = r#"
        xorcast keys retire; wait_for_archives; stop_origins 0 1
        restore_cluster 0 venue.backup --accept-data-loss
        for index in 0 1; do start_server origin-$index; wait_until "call_api ${origin_urls[index]}/readyz"; done
        confirm_restore live; check_retirement; check_catalogs goal
        wait_for_servers; xorcast config pull; xorcast keys retire | grep 'No rotation is in progress'
        xorcast token issue phone --phone-id 1 > phone.token; start_phone; watch_clip goal --retry 20
    "#;
    run_restore_script(&[LOSE_RETIREMENT, script].concat()).await;
}

/// The discarded history begins with a backup without the clip, so only the operator's command can sign it again.
#[tokio::test]
async fn returning_origins_repeat_a_lost_retirement_after_a_change_of_the_configuration() {
    let script = r#"
        restore_cluster 0 empty.backup --accept-data-loss; confirm_restore placement; wait_for_archives
        stop_origins 1; cp hosts/origin-1/origin-1/archive/log.redb earlier.redb; start_server origin-1; wait_for_servers
        xorcast config pull; xorcast keys retire; wait_for_archives; stop_origins 0 1
        restore_cluster 0 venue.backup --archive 1=earlier.redb --accept-data-loss; confirm_restore placement
        xorcast config pull; xorcast config set origin_mbit_s=12000
        for index in 0 1; do start_server origin-$index; done
        wait_for_status 'keys retire'; check_retirement; wait_for_servers
        xorcast config pull; xorcast keys retire; wait_for_servers
        grep -x 'origin_mbit_s = 12000.0' cluster.toml; check_catalogs goal
        wait_until "xorcast status > status.txt && ! grep 'keys retire' status.txt"
    "#;
    run_restore_script(&[LOSE_RETIREMENT, script].concat()).await;
}

#[tokio::test]
async fn returning_origin_shows_the_tokens_of_an_issuer_that_is_revoked_since_the_restore() {
    run_restore_script(
        r#"
        xorcast token issue operator > issuer.token; xorcast backup venue.backup
        xorcast token issue editor --token-file issuer.token > leaked.token
        xorcast token issue viewer > kept.token; wait_for_archives; stop_origins 0 1
        restore_cluster 0 venue.backup --accept-data-loss; confirm_restore live
        xorcast token revoke --file issuer.token
        start_server origin-1; wait_for_status 'Archive lag: .* 0 log entries at origin 1'
        expect_error 'has been revoked' xorcast clip list --token-file leaked.token
        xorcast clip list --token-file kept.token; xorcast token list | grep -i viewer
        "#,
    )
    .await;
}

/// journal/bugs/outdated-file-replaces-moved-origins.md. The replica's own file has the origins' earlier addresses.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn restore_gets_the_revocations_and_the_configuration_from_origins_that_have_moved() {
    run_restore_script(
        r#"
        publish_clip goal; xorcast token issue operator > leaked.token; xorcast backup venue.backup
        move_server origin 0; move_server origin 1
        xorcast token revoke --file leaked.token
        xorcast config set origin_mbit_s=500
        restore_cluster 0 venue.backup --accept-data-loss; confirm_restore live
        expect_error 'has been revoked' xorcast clip take-down goal --token-file leaked.token
        wait_until "call_api ${replica_urls[1]}/v1/config > committed.toml"
        grep -x 'origin_mbit_s = 500.0' committed.toml
        publish_clip save; check_catalogs goal save
        "#,
    )
    .await;
}

const LOSE_TOKENS: &str = r#"
    xorcast token issue operator > issuer.token; wait_until "grep 'raising the command level' coordinator-?.log"
    xorcast backup venue.backup
    for name in child caller; do xorcast token issue operator --token-file issuer.token > $name.token; done
    wait_for_archives; stop_origins 0 1
    restore_cluster 0 venue.backup --accept-data-loss; confirm_restore placement
    return_origins() { for index in 0 1; do start_server origin-$index; done; wait_for_archives; }
"#;

#[tokio::test]
async fn revocation_after_a_restore_covers_the_tokens_of_returning_origins_except_its_caller() {
    let script = r#"
        xorcast token revoke --file issuer.token --token-file caller.token
        xorcast clip list --token-file child.token; return_origins
        expect_error revoked xorcast clip list --token-file child.token
        xorcast clip list --token-file caller.token
    "#;
    run_restore_script(&[LOSE_TOKENS, script].concat()).await;
}

#[tokio::test]
async fn revocation_after_a_restore_covers_a_lost_token_that_revokes_another() {
    let script = r#"
        xorcast token revoke --file issuer.token; xorcast token revoke 9 --token-file child.token; return_origins
        expect_error revoked xorcast clip list --token-file child.token
    "#;
    run_restore_script(&[LOSE_TOKENS, script].concat()).await;
}
