//! Operator commands while an overloaded venue has accepted requests. Each server has its own configuration file.

use super::run_cluster_script;

/// Each of 12 phones requests five clips at a time, which is more than the venue can deliver. A line of `outcomes` has the HTTP
/// status, curl's exit status, the duration and whether the bytes are right.
const START_LOAD: &str = r#"
    sed -i 's/^phones_per_cell = .*/phones_per_cell = 4/; s/^bus_mbit_s = .*/bus_mbit_s = 0.12/
        s/^origin_mbit_s = .*/origin_mbit_s = 0.5/; s/^typical_quota_bytes = .*/typical_quota_bytes = 200000/' cluster.toml
    start_hosts
    mkdir clips
    for index in {0..39}; do head -c 20000 /dev/urandom > clips/$index.bin; done
    xorcast clip publish clips > /dev/null
    for index in {1..12}; do
        xorcast token issue phone --phone-id $index > phone-$index.token
        phone=phone-$index start_phone --config hosts/app/cluster.toml --ticket-cell $((index % 3)) --quota-bytes 200000
    done
    wait_until "xorcast readiness | grep '12 of 12 phones complete.*recorded\.$'"
    xorcast phase live
    play_clips() {
        local url=$(grep -om1 'http://[^"]*' phone-$1.events) body=body-$1-$2 result
        for ((clip = $1 * 3 + $2; ; clip += 5)); do
            [[ ! -e stop ]] || return 0
            result=$(curl -s -m 60 -o $body -w '%{http_code} %{exitcode} %{time_total}' $url/clips/$((clip % 40))) || true
            if cmp -s $body clips/$((clip % 40)).bin; then echo $result right; else echo $result wrong; sleep 1; fi
        done >> outcomes
    }
    for index in {1..12}; do for player in {0..4}; do play_clips $index $player & player_pids+=($!); done; done
    # Waits until 12 further clips have played, and 5 or more requests are open.
    wait_for_load() {
        local expected=$(($(grep -c right outcomes) + 12))
        wait_until "(( \$(grep -c right outcomes) >= $expected ))"
        wait_for_status 'Open requests: +([5-9]|[1-9][0-9])'
    }
    # Every request has been refused, or has played the right bytes within the time limit in seconds.
    check_outcomes() {
        touch stop; wait ${player_pids[@]}
        awk -v limit=$1 '$1 == 200 && $2 == 0 && $3 <= limit && $4 == "right" { played++; longest = $3 > longest ? $3 : longest; next }
            $1 == 503 && $2 == 0 { refused++; next }
            { print "violation:", $0; failed = 1 }
            END { print played, "played, at most in", longest, "s;", refused + 0, "refused"; exit failed }' outcomes
    }
    wait_for_load
"#;

pub(super) async fn run_load_script(script: &str) {
    run_load_script_with_setup("", script).await;
}

/// `setup` runs before any server starts.
pub(super) async fn run_load_script_with_setup(setup: &str, script: &str) {
    let output = run_cluster_script(&format!("{setup}\n{START_LOAD}\n{script}")).await;
    println!("{}", output.lines().rfind(|line| line.ends_with(" refused")).unwrap());
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn configuration_changes_make_no_request_late() {
    run_load_script(
        r#"
        xorcast config set origin_mbit_s=0.6 bus_mbit_s=0.13
        for server in coordinator-0 origin-0; do
            wait_for_load
            expect_error 'in the phase live' xorcast config move ${server/-/ } 127.0.0.2
            stop_process ${pids[$server]}
            xorcast config move ${server/-/ } 127.0.0.2
            rm -r hosts/$server; install_files $server; start_server $server
            wait_for_servers
        done
        wait_for_load
        expect_error 'in the phase live' xorcast config set origin_mbit_s=0.05 bus_mbit_s=0.01
        xorcast phase placement
        wait_for_load
        expect_error 'waiting for the open requests' xorcast config set origin_mbit_s=0.05 bus_mbit_s=0.01 --timeout 1s
        check_outcomes 20
        "#,
    )
    .await;
}

#[tokio::test]
async fn key_rotation_makes_no_request_late() {
    run_load_script(
        r#"
        expect_error 'in the phase live' xorcast keys rotate
        xorcast phase placement; xorcast keys rotate; xorcast phase live
        for server in radio-0 origin-{0,1} coordinator-{2,1,0}; do
            wait_for_load
            install_files $server; stop_process ${pids[$server]}; start_server $server
            wait_for_servers
        done
        xorcast phase placement; xorcast keys retire; xorcast phase live
        wait_for_load
        check_outcomes 20
        "#,
    )
    .await;
}

/// The loss of all replicas is beyond the fault envelope, so a request can be late.
#[tokio::test]
async fn restore_drops_no_request() {
    run_load_script(
        r#"
        xorcast config set origin_mbit_s=0.6
        wait_for_load
        restore_replicas
        xorcast phase live --token-file recovery.token
        wait_for_load
        wait_until '[[ $(xorcast status | grep -Ec "^(replica|origin) . +[0-9.]+ +1$") == 5 ]]'
        check_outcomes 60
        "#,
    )
    .await;
}
