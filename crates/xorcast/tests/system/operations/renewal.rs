//! Accepted requests outlast the keys that have authorized them.

use super::run_cluster_script;

/// Both phones are suspended from their acceptance until after a rotation, a retirement and a replacement of the clip.
#[tokio::test]
async fn suspended_request_completes_with_new_credentials_unless_those_are_revoked() {
    run_cluster_script(
        r#"
        sed -i 's/^origin_mbit_s = .*/origin_mbit_s = 0.1/; s/^tolerated_cell_outages = .*/tolerated_cell_outages = 0/' cluster.toml
        sed -i 's/^deadline_s = .*/deadline_s = 10.0/' cluster.toml
        start_cluster
        xorcast phase live
        declare -A inputs
        for index in 1 2; do
            xorcast token issue phone --phone-id $index > phone-$index.token
            mkfifo phone-$index.input; exec {input}<> phone-$index.input; inputs[$index]=$input
            xorcast phone --token-file phone-$index.token --data-directory phone-$index --no-radio --quota-bytes 0 \
                < phone-$index.input > phone-$index.events & pids[$index]=$!
            wait_until "grep -q 'replica_count.:3' phone-$index.events"
            echo '{"command": "request", "tag": 1, "clip_id": "goal"}' >&$input
            until grep -q accepted phone-$index.events; do sleep 0.02; done
            kill -STOP ${pids[$index]}
        done
        mv goal.bin accepted.bin; publish_clip goal

        xorcast phase closed; xorcast keys rotate
        for index in 0 1 2; do stop_process ${replica_pids[index]}; start_replica $index; wait_for_replica $index; done
        for index in 0 1; do
            stop_process ${origin_pids[index]}; start_origin $index; wait_until "call_api ${origin_urls[index]}/readyz"
        done
        xorcast keys retire; xorcast phase live
        for index in 1 2; do xorcast token issue phone --phone-id $index > phone-$index.token; done
        xorcast token revoke --file phone-2.token
        update_credentials() {
            local config=$(sed 's/\\/\\\\/g; s/"/\\"/g; s/$/\\n/' cluster.toml | tr -d '\n')
            echo '{"command": "update_credentials", "cluster_config": "'"$config"'", "token": "'$(cat $2)'"}' >&${inputs[$1]}
        }
        for index in 1 2; do
            kill -CONT ${pids[$index]}
            wait_until "grep 'a replica refused the connection' phone-$index.events"
        done
        update_credentials 1 phone-2.token
        wait_until "grep 'expected one for phone 1' phone-1.events"
        if grep -E 'completed|failed' phone-?.events; then false; fi

        for index in 1 2; do update_credentials $index phone-$index.token; done
        wait_until "grep completed phone-1.events"
        curl -fsS "$(grep completed phone-1.events | grep -o 'http://[^"]*')" | cmp - accepted.bin
        wait_until "grep 'failed.*revoked' phone-2.events"
        "#,
    )
    .await;
}

/// The second phone is stopped before the retirement, so it starts again with both generations in its configuration.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn phones_with_fast_clocks_keep_their_renewed_tokens() {
    let script = r#"
        start_hosts
        publish_clip goal
        xorcast token issue phone --phone-id 1 --lifetime 365d > phone.token
        xorcast token issue phone --phone-id 2 --lifetime 365d > restarted.token
        start_fast_phone() { run_with_offset $phone $((31 * 86400)) start_phone --config hosts/app/cluster.toml --no-radio --quota-bytes 0; }
        start_fast_phone; phone=restarted start_fast_phone
        xorcast keys rotate
        for server in ${servers[@]}; do stop_process ${pids[$server]}; install_files $server; start_server $server; wait_for_servers; done
        timeout 30 bash -c 'until [[ -e phone/renewed-token && -e restarted/renewed-token ]]; do sleep 0.2; done'
        stop_process $phone_pid
        for url in ${origin_urls[@]}; do wait_until "call_api $url/readyz"; done
        xorcast keys retire; xorcast phase live
        phone=restarted start_fast_phone
        for phone in phone restarted; do watch_clip goal --retry 20; done
    "#;
    run_cluster_script(&format!("{}{script}", super::CLOCK_FUNCTIONS)).await;
}
