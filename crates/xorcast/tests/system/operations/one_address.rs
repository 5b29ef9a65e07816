//! Phones that reach the cluster only through nginx or an HTTP proxy. Requires iproute2, nginx and tinyproxy.

use super::run_cluster_script;
use crate::phone::network_change::isolation::run_in_namespaces;

/// The servers listen on the loopback of the test's namespace. A phone has its own, with a route to 192.0.2.0/24 only.
const FUNCTIONS: &str = r#"
    PATH=$PATH:/usr/sbin
    ip netns add device
    ip link add venue0 up type veth peer name wlan0 netns device
    ip address add 192.0.2.1/24 dev venue0
    ip address add 198.51.100.1/32 dev lo
    ip netns exec device sh -ec 'ip link set lo up; ip link set wlan0 up; ip address add 192.0.2.2/24 dev wlan0'
    start_nginx() {
        echo "load_module /usr/lib/nginx/modules/ngx_stream_module.so; daemon off; master_process off; pid nginx.pid;
            error_log stderr; events {} $(cat)" > nginx.conf
        nginx -p . -c nginx.conf -e stderr & nginx_pid=$!
    }
    start_phone() {
        : > phone.events
        ip netns exec device env "${@:2}" xorcast phone --config $1 --token-file phone.token --data-directory phone \
            < /dev/null > phone.events & phone_pid=$!
    }
    wait_for_event() { wait_until "grep '$1' phone.events"; }
    wait_for_servers() { wait_for_event '"replica_count":3,"has_radio":true'; }
    watch_clip() {
        ip netns exec device curl -fsS --retry 20 "$(grep -om1 'http://[^"]*' phone.events)/clips/$1" | cmp - $1.bin
    }
    start_cluster
    xorcast radio &
    start_nginx < <(xorcast config nginx --listen 443)
"#;

async fn run_isolated_script(script: &str) {
    let permit = crate::acquire_cluster_permit().await;
    if !run_in_namespaces() {
        // This is the child process, whose only permit the script may need.
        drop(permit);
        run_cluster_script(&format!("{FUNCTIONS}\n{script}")).await;
    }
}

#[tokio::test]
async fn phone_works_through_one_port_and_outlasts_wrong_configurations() {
    run_isolated_script(
        r#"
        expect_error 'expected `direct`, HOST:PORT' xorcast config advertise --public https://192.0.2.1
        xorcast config advertise --venue direct,192.0.2.77:443 --public 192.0.2.1:443
        cp cluster.toml app.toml
        start_phone app.toml; wait_for_servers
        wait_for_event '"stored_bytes":[1-9].*"is_complete":true'
        xorcast phase live
        publish_clip save; watch_clip save

        # During the match, a second address replaces the app's. Then a mistyped one replaces that.
        stop_process $nginx_pid; start_nginx < <(xorcast config nginx --listen 443,8443)
        xorcast config advertise --public 192.0.2.1:8443
        wait_until 'grep 8443 phone/latest-cluster.toml'
        stop_process $nginx_pid; start_nginx < <(xorcast config nginx --listen 8443)
        wait_until 'grep 8443 phone/fallback-addresses'
        xorcast config advertise --public 192.0.2.1:8444
        wait_until 'grep 8444 phone/latest-cluster.toml'
        stop_process $phone_pid; start_phone app.toml; wait_for_servers
        publish_clip foul; watch_clip foul

        stop_process $nginx_pid
        start_nginx < <(xorcast config nginx --listen 8443 | sed 's/replica-0.\* xorcast-replica-0/replica-0.* xorcast-replica-1/')
        wait_until 'grep "wrong listener.*dialed=replica-0" replica-1.log'
        "#,
    )
    .await;
}

#[tokio::test]
async fn phone_works_through_an_http_proxy() {
    run_isolated_script(
        r#"
        printf 'Port 3128\nListen 192.0.2.1\nConnectPort 443\nBasicAuth fan secret\nLogLevel Error\n' > tinyproxy.conf
        tinyproxy -d -c tinyproxy.conf &
        xorcast config advertise --venue direct --public 198.51.100.1:443
        wait_until 'ss -ltn | grep 192.0.2.1:3128'
        start_phone cluster.toml HTTPS_PROXY=http://fan:wrong@192.0.2.1:3128 2> phone.log
        wait_until 'grep "HTTP proxy 192.0.2.1:3128, for 198.51.100.1:443" phone.log'
        stop_process $phone_pid
        start_phone cluster.toml HTTPS_PROXY=http://fan:secret@192.0.2.1:3128; wait_for_servers
        wait_for_event '"stored_bytes":[1-9].*"is_complete":true'
        xorcast phase live
        publish_clip save; watch_clip save
        "#,
    )
    .await;
}

/// See journal/bugs/proxy-hides-dead-replica.md. The kernels acknowledge every packet, as nginx does for a dead host.
#[tokio::test]
async fn phone_finds_a_silent_replica_behind_nginx_and_returns_to_it() {
    run_isolated_script(
        r#"
        wait_for_replica_count() { wait_until "grep replica_count phone.events | tail -1 | grep 'replica_count.:$1'"; }
        xorcast config advertise --venue 192.0.2.1:443
        start_phone cluster.toml; wait_for_servers
        kill -STOP ${replica_pids[1]}
        wait_for_replica_count 2
        kill -CONT ${replica_pids[1]}
        wait_for_replica_count 3
        "#,
    )
    .await;
}
