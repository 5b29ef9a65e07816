//! Phones that fill through nginx with the shipped configuration. Requires nginx and openssl.

use super::run_cluster_script;
use crate::phone::network_change::isolation::run_in_namespaces;

const NGINX_CONFIG: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/nginx/xorcast-fill.conf");

const SETUP: &str = r#"
    PATH=$PATH:/usr/sbin
    count_origin_bytes() {
        for url in ${origin_urls[@]}; do call_api $url/metrics; done |
            awk -v name=xorcast_origin_$1_fill_bytes_total '$1 == name { sum += $2 } END { print sum }'
    }
    # The first phone of each cell has the same role.
    fill_phone() {
        phone=phone-$1
        rm -rf $phone
        xorcast token issue phone --phone-id $1 > $phone.token
        start_phone --ticket-cell $1
        wait_until "grep '\"stored_bytes\":[1-9].*\"is_complete\":true' $phone.events"
        stop_process $phone_pid
    }
    get_status() { curl -sS --cacert fill.pem -o /dev/null -w '%{http_code}' "$@"; }

    start_cluster
    openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout fill.key -out fill.pem -subj /CN=cache \
        -addext subjectAltName=DNS:localhost -addext basicConstraints=CA:FALSE
    servers=$(printf 'server %s; ' ${origin_urls[@]#https://})
    cat > nginx.conf <<EOF
        daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
        http {
            log_format cache '\$upstream_cache_status \$uri \$http_xorcast_fill_authorization'; access_log access.log cache;
            $(printf '%s_temp_path temporary; ' client_body proxy fastcgi uwsgi scgi)
            $(sed "s|server origin-0.*|$servers|; s|/etc/xorcast/||; s|/var/cache/nginx/||" $nginx_config)
        }
EOF
    nginx -p . -c nginx.conf -e stderr & nginx_pid=$!
    wait_until '[[ $(get_status https://localhost/) == 404 ]]'
    expect_error 'expected https://HOST' xorcast config cdn http://localhost
    expect_error 'a private key' xorcast config cdn https://localhost --ca-certificate fill.key
    xorcast config cdn https://localhost --ca-certificate fill.pem
"#;

const SCRIPT: &str = r#"
    fill_phone 0
    missed_bytes=$(count_origin_bytes cdn)
    fill_phone 1
    (( missed_bytes > 0 && $(count_origin_bytes cdn) == missed_bytes && $(count_origin_bytes free) == 0 ))
    cmp phone-{0,1}/pieces

    read -r _ path authorization < <(grep ^HIT access.log)
    get_object() { get_status -H "Xorcast-Fill-Authorization: $1" https://localhost$path; }
    [[ $(get_object $authorization) == 200 && $(get_object 9$authorization) == 403 && $(get_object '') == 403 ]]

    for file in $(find xorcast-objects -type f); do
        dd if=/dev/urandom of=$file bs=1 count=16 seek=$(( $(stat -c %s $file) - 16 )) conv=notrunc status=none
    done
    fill_phone 2
    (( $(count_origin_bytes free) > 0 ))
    cmp phone-{0,2}/pieces

    publish_clip foul
    xorcast phase closed
    direct_bytes=$(count_origin_bytes free) missed_bytes=$(count_origin_bytes cdn)
    start_phone --ticket-cell 2
    play_offline_clip foul
    (( $(count_origin_bytes cdn) > missed_bytes && $(count_origin_bytes free) == direct_bytes ))
    stop_process $phone_pid
    xorcast phase placement

    xorcast clip take-down goal
    wait_until '[[ $(get_object $authorization) == 403 ]]'
    # nginx has just kept a connection to an origin. It must give that up before a phone gives up the cache.
    curl -sS --cacert fill.pem -o /dev/null -H "Xorcast-Fill-Authorization: 8$authorization" https://localhost$path
    kill -STOP ${origin_pids[@]}
    [[ $(get_status --max-time 29 -H "Xorcast-Fill-Authorization: 7$authorization" https://localhost$path) == 500 ]]
    kill -CONT ${origin_pids[@]}
    stop_process $nginx_pid
    publish_clip save
    fill_phone 0
"#;

/// Each download would take about a minute through the cache, but no object reaches its timeout.
const KICKOFF_SCRIPT: &str = r#"
    stop_process $nginx_pid
    sed -i 's/http {/http { limit_rate 100k;/' nginx.conf
    nginx -p . -c nginx.conf -e stderr & nginx_pid=$!
    wait_until '[[ $(get_status https://localhost/) == 404 ]]'
    head -c 8000000 /dev/urandom > foul.bin
    xorcast clip publish foul.bin
    count_objects() { grep -c fill-objects access.log || true; }

    start_phone
    wait_until '(( $(count_objects) > 1 ))'
    xorcast phase live
    wait_until "grep -E '\"stored_bytes\":[0-9]{7}.*\"is_complete\":true' $phone.events"
    (( $(count_origin_bytes cdn) < 4000000 ))
    stop_process $phone_pid

    xorcast phase closed
    rm -r $phone
    : > access.log
    start_phone --quota-bytes 0
    start_play() {
        curl -sSN "$(grep -om1 'http://[^"]*' $phone.events)/offline-plays/foul" > play.events & play_pid=$!
        wait_until "grep -q accepted play.events || ! kill -0 $play_pid"
        grep -q accepted play.events
    }
    wait_until start_play
    wait_until '(( $(count_objects) > 1 ))'
    xorcast phase live
    wait_until 'grep -E "completed|not_playable_offline" play.events'
    grep -F 'status 403' play.events
"#;

#[tokio::test]
async fn phones_fill_through_nginx_and_from_the_origin_when_it_lies_or_stops() {
    run_cdn_script(SCRIPT).await;
}

/// See journal/bugs/cdn-download-outlasts-kickoff.md.
#[tokio::test]
async fn kickoff_ends_a_fill_and_an_offline_play_through_nginx() {
    run_cdn_script(KICKOFF_SCRIPT).await;
}

async fn run_cdn_script(script: &str) {
    let permit = crate::acquire_cluster_permit().await;
    if !run_in_namespaces() {
        // The script takes its own permit in this process, which can have only one.
        drop(permit);
        run_cluster_script(&format!("nginx_config='{NGINX_CONFIG}'\n{SETUP}\n{script}")).await;
    }
}
