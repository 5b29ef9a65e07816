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
