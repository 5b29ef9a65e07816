//! The cluster commits no keys with which its servers cannot run, and a rotation whose keys are lost can start again.

use super::run_cluster_script;

#[tokio::test]
async fn foreign_or_uninstalled_keys_are_refused() {
    run_cluster_script(
        r#"
        for index in 0 1 2; do start_replica $index; done
        for index in 0 1; do start_origin $index; done
        wait_for_servers
        put_config() { call_api --no-fail -w ' %{http_code}' -X PUT --data-binary @- ${replica_urls[0]}/v1/config; }
        xorcast init other
        { echo 'revision = 1'; sed '/^ca_certificate/,$d' cluster.toml; sed -n '/^ca_certificate/,$p' other/cluster.toml; } |
            put_config | grep 'xorcast keys.* 422'
        { echo 'revision = 1'; sed "s/^origin_key.*/$(grep ^origin_key other/cluster.toml)/" cluster.toml; } |
            put_config | grep 'xorcast keys.* 422'

        # Only replica 0, which gets the request, has the new keys.
        xorcast keys rotate
        stop_process ${replica_pids[0]}; start_replica 0; wait_until "call_api ${replica_urls[0]}/readyz"
        sed -E 's/^revision = 1/revision = 2/; s/^(coordinator_key = ".*),(.*)"/\1"\nretired_coordinator_keys = ["\2"]/;
            s/^(.*_key = ".*),.*"/\1"/; /^-----END/q' cluster.toml | cat - <(echo '"""') |
            put_config | grep 'replica 1 .* 409'
        wait_for_servers
        publish_clip goal
        "#,
    )
    .await;
}

#[tokio::test]
async fn rotation_whose_secrets_are_lost_starts_again() {
    run_cluster_script(
        r#"
        start_hosts
        publish_clip goal
        restart_server() { stop_process ${pids[$1]}; start_server $1; wait_for_servers; }
        xorcast keys rotate
        install_files origin-1; restart_server origin-1
        wait_until "call_api ${origin_urls[1]}/readyz"
        rm -r secrets; cp -r hosts/app/secrets secrets
        expect_error 'xorcast keys rotate --discard-new-keys' xorcast keys rotate
        expect_error 'origin 1 ' xorcast keys rotate --discard-new-keys

        cp -r secrets hosts/origin-1; restart_server origin-1
        xorcast keys rotate --discard-new-keys
        for server in ${servers[@]}; do install_files $server; restart_server $server; done
        for url in ${origin_urls[@]}; do wait_until "call_api $url/readyz"; done
        xorcast keys retire | grep 'no longer accepted'
        expect_error 'not issued by this cluster' xorcast status --token-file hosts/app/secrets/operator.token
        xorcast token issue phone --phone-id 1 > phone.token
        xorcast phase live
        start_phone
        watch_clip goal --retry 20
        "#,
    )
    .await;
}

/// In the replicas' files, origin 0 has an address at which nothing listens. Its reports still reach them.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn origin_that_replicas_cannot_reach_keeps_its_token() {
    run_cluster_script(
        r#"
        start_hosts
        xorcast token issue operator > former.token
        xorcast token issue origin --token-file former.token > origin.token
        stop_process ${pids[origin-0]}
        sed -i "s/^token = .*/token = \"$(cat origin.token)\"/" hosts/origin-0/secrets/origin.toml
        sed -i "s/${origin_urls[0]#https://}/127.0.0.2:${origin_urls[0]##*:}/" hosts/origin-0/cluster.toml
        wait_for_status 'Origins: +1 of 2'
        start_server origin-0
        wait_for_status 'Origins: +2 of 2'

        expect_error 'while origin 0 uses it' xorcast token revoke --file origin.token
        xorcast token revoke --file former.token | grep -A2 '^Still valid' | grep origin
        xorcast status --token-file origin.token
        "#,
    )
    .await;
}

#[tokio::test]
async fn origin_gets_no_request_that_would_outlast_its_token() {
    run_cluster_script(
        r#"
        sed -i 's/^deadline_s = .*/deadline_s = 10.0/' cluster.toml
        start_cluster
        xorcast phase live
        start_phone --no-radio --quota-bytes 0
        stop_process ${origin_pids[0]}; stop_process ${origin_pids[1]}
        set_token() { sed -i "s/^token = .*/token = \"$(xorcast token issue origin "$@")\"/" secrets/origin.toml; }

        set_token --lifetime 30s
        expect_error "the origins' token has expired, or is about to" timeout 20 xorcast origin --index 0
        set_token --lifetime 1d; start_origin 0
        wait_for_status 'Problem: The token of origin 0 expires in 24.0 hours'
        watch_clip goal --retry 20
        publish_clip save --allow-single-copy

        stop_process ${origin_pids[0]}; set_token --lifetime 50s; start_origin 0
        wait_for_status 'Problem: The token of origin 0 expires in .* s, so it gets no new requests'
        wait_for_status 'Origins: +0 of 2'
        watch_clip save 2>&1 | grep 'error: 503'

        stop_process ${origin_pids[0]}; set_token; start_origin 0
        watch_clip save --retry 20
        wait_until '! xorcast status | grep "The token"'
        "#,
    )
    .await;
}

#[tokio::test]
async fn keys_are_not_retired_while_an_origin_has_a_token_of_the_previous_key() {
    run_cluster_script(
        r#"
        start_hosts
        install_server() { stop_process ${pids[$1]}; install_files $1; start_server $1; wait_for_servers; }
        set_token() { sed -i "s/^token = .*/token = \"$(xorcast token issue origin)\"/" secrets/origin.toml; }
        xorcast keys rotate
        set_token
        for server in ${servers[@]}; do install_server $server; done
        for url in ${origin_urls[@]}; do wait_until "call_api $url/readyz"; done
        expect_error 'origin 0 runs with a token whose key' xorcast keys retire

        set_token
        for origin in 0 1; do install_server origin-$origin; wait_until "call_api ${origin_urls[origin]}/readyz"; done
        xorcast keys retire | grep 'no longer accepted'
        publish_clip goal
        "#,
    )
    .await;
}

/// In its own file, origin 0 has replicas' addresses at which nothing listens.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn keys_are_not_retired_while_an_origin_that_reaches_no_replica_has_a_token_of_the_previous_key() {
    run_cluster_script(
        r#"
        start_hosts
        xorcast keys rotate
        for server in ${servers[@]}; do install_files $server; done
        sed -i "s/^token = .*/token = \"$(xorcast token issue origin)\"/" hosts/origin-0/secrets/origin.toml
        sed -i '/^api_address/s/127.0.0.1/127.0.0.2/' hosts/origin-0/cluster.toml
        for server in ${servers[@]}; do kill -KILL ${pids[$server]}; wait ${pids[$server]} || true; start_server $server; done
        for url in ${replica_urls[@]} ${origin_urls[1]}; do wait_until "call_api $url/readyz"; done
        wait_until "call_api ${origin_urls[0]}/healthz"
        expect_error 'origin 0 runs with a token whose key' xorcast keys retire
        "#,
    )
    .await;
}

#[tokio::test]
async fn attempts_of_one_token_request_are_listed_once_and_revoked_together() {
    run_cluster_script(
        r#"
        start_hosts
        for index in 0 1; do
            call_api --retry 20 -H 'Idempotency-Key: 1' -H 'Content-Type: application/json' -d '{"scope":"editor","lifetime_s":600}' \
                ${replica_urls[index]}/v1/tokens | grep -Po '"token":"\K[^"]+' > $index.token
            xorcast clip list --token-file $index.token
        done
        [[ $(xorcast token list | grep -c editor) == 1 ]]
        xorcast token revoke --file 1.token
        for index in 0 1; do expect_error 'has been revoked' xorcast clip list --token-file $index.token; done
        "#,
    )
    .await;
}

#[tokio::test]
async fn files_with_crlf_and_a_byte_order_mark_are_read_like_the_originals() {
    run_cluster_script(
        r#"
        start_cluster
        for file in cluster.toml secrets/* phone.token; do
            text=$(< $file); printf '\xef\xbb\xbf%s\r\n' "${text//$'\n'/$'\r\n'}" > $file
        done
        stop_process ${replica_pids[0]}; start_replica 0
        stop_process ${origin_pids[0]}; start_origin 0
        xorcast clip list
        wait_for_servers
        start_phone --no-radio
        watch_clip goal --retry 20
        xorcast config apply
        xorcast keys reissue
        "#,
    )
    .await;
}

/// In the radio's own file it has another address, so nothing answers at the one that the others know.
#[cfg(target_os = "linux")]
const UNREACHABLE_RADIO_SCRIPT: &str = r#"
        servers=(coordinator-{0,1,2} origin-{0,1})
        start_hosts
        install_files radio-0
        xorcast keys rotate
        sed '/^address/s/127.0.0.[14]/127.0.0.2/' cluster.toml > hosts/radio-0/cluster.toml
        start_server radio-0
        for server in ${servers[@]}; do stop_process ${pids[$server]}; install_files $server; start_server $server; done
        for url in ${replica_urls[@]} ${origin_urls[@]}; do wait_until "call_api $url/readyz"; done
        expect_error 'radio 0 runs with keys' xorcast keys retire

        stop_process ${pids[radio-0]}; cp -r secrets hosts/radio-0; start_server radio-0
        # A report without a valid signature does not count.
        while sleep 0.2; do
            call_api --interface 127.0.0.3 "${replica_urls[@]/%//v1/revocations?radio_index=0&certificate=&signature=}" || true
        done > /dev/null 2>&1 &
        xorcast keys retire | grep 'no longer accepted'
"#;

#[cfg(target_os = "linux")]
#[tokio::test]
async fn keys_are_not_retired_while_an_unreachable_radio_has_the_previous_ones() {
    run_cluster_script(UNREACHABLE_RADIO_SCRIPT).await;
}

/// journal/bugs/retirement-misses-unreachable-radio.md
#[cfg(target_os = "linux")]
#[tokio::test]
async fn keys_are_not_retired_while_an_unreachable_radio_reports_from_another_address() {
    let script = format!("sed -i '/^address/s/127.0.0.1/127.0.0.4/' cluster.toml{UNREACHABLE_RADIO_SCRIPT}");
    run_cluster_script(&script).await;
}
