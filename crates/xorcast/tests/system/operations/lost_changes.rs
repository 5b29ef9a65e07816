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
