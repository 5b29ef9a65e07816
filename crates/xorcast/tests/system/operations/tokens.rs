//! Tokens, keys and readiness under faults.

use super::{CLOCK_FUNCTIONS, run_cluster_script};

#[tokio::test]
async fn revocation_names_an_unknown_id() {
    let script = r#"
        start_cluster
        issue_id() { xorcast token issue "$@" --json | grep -Po '"token_id": \K[0-9]+'; }
        xorcast token revoke $(issue_id phone --phone-id 2) | grep '^Revoked token'
        xorcast token revoke $(issue_id editor) | grep '^Revoked token'
        for attempt in 1 2; do xorcast token revoke 12345 | grep 'no known token has this ID'; done
    "#;
    run_cluster_script(script).await;
}

#[tokio::test]
async fn leader_raises_the_command_level() {
    let script = r#"
        for index in 0 1; do start_origin $index; done
        for index in 0 1 2; do start_replica $index --log info; done
        wait_until 'grep "raising the command level" replica-?.log'
    "#;
    run_cluster_script(script).await;
}

/// journal/bugs/follower-without-tcp-is-ready.md
///
/// While the file `blocked` exists, a preloaded library drops the TCP data on a replica's connections to the others.
#[tokio::test]
async fn follower_that_loses_only_tcp_is_not_ready() {
    let script = r#"
        cat > block.c << 'END'
#include <errno.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int has_port(int socket, const char *variable, int (*get_address)(int, struct sockaddr *, socklen_t *)) {
    struct sockaddr_in address = {0};
    socklen_t length = sizeof address;
    char text[8];
    get_address(socket, (struct sockaddr *)&address, &length);
    sprintf(text, ":%d\"", ntohs(address.sin_port));
    return strstr(getenv(variable), text) != NULL;
}
static int is_blocked(int socket) {
    int type = 0;
    socklen_t length = sizeof type;
    getsockopt(socket, SOL_SOCKET, SO_TYPE, &type, &length);
    return type == SOCK_STREAM && access("blocked", F_OK) == 0 &&
        (has_port(socket, "PEER_ADDRESSES", getsockname) || has_port(socket, "ADDRESSES", getpeername));
}
ssize_t recv(int socket, void *buffer, size_t size, int flags) {
    return is_blocked(socket) ? (errno = EAGAIN, -1) : syscall(SYS_recvfrom, socket, buffer, size, flags, NULL, NULL);
}
ssize_t writev(int socket, const struct iovec *parts, int count) {
    return is_blocked(socket) ? parts[0].iov_len : syscall(SYS_writev, socket, parts, count);
}
ssize_t send(int socket, const void *buffer, size_t size, int flags) {
    return is_blocked(socket) ? size : syscall(SYS_sendto, socket, buffer, size, flags, NULL, 0);
}
END
        cc -shared -fPIC -o block.so block.c
        start_cluster
        stop_process ${replica_pids[2]}
        LD_PRELOAD=$PWD/block.so PEER_ADDRESSES=$(grep ^peer_address cluster.toml) ADDRESSES=$(grep _address cluster.toml) \
            start_replica 2
        wait_for_status '^2 .*follower'
        wait_until "call_api ${replica_urls[2]}/readyz"
        # Heartbeats change to datagrams shortly after a start.
        sleep 3; touch blocked
        timeout 30 bash -c "until curl -sS --cacert ca.pem ${replica_urls[2]}/readyz | grep 'not being committed'; do sleep 0.1; done"
        call_api ${replica_urls[0]}/readyz
        rm blocked
        wait_until "call_api ${replica_urls[2]}/readyz"
    "#;
    run_cluster_script(script).await;
}

/// journal/bugs/phone-keeps-discarded-renewal.md
#[tokio::test]
async fn phone_returns_to_its_token_when_the_key_of_its_renewal_is_discarded() {
    let script = r#"
        start_hosts
        publish_clip goal
        xorcast token issue phone --phone-id 1 > phone.token
        start_phone --config hosts/app/cluster.toml --no-radio --quota-bytes 0
        restart_server() { stop_process ${pids[$1]}; start_server $1; wait_for_servers; }
        xorcast keys rotate
        install_files coordinator-0; restart_server coordinator-0
        wait_until '[[ -e phone/renewed-token ]]'
        for directory in . hosts/coordinator-0; do rm -r $directory/secrets; cp -r hosts/app/secrets $directory; done
        restart_server coordinator-0
        xorcast keys rotate --discard-new-keys
        for server in ${servers[@]}; do install_files $server; restart_server $server; done
        xorcast phase live
        watch_clip goal --retry 20 --retry-all-errors --retry-delay 1
    "#;
    run_cluster_script(script).await;
}

/// journal/bugs/dashboard-command-follows-no-change.md
#[tokio::test]
async fn dashboard_command_follows_a_key_rotation() {
    let script = r#"
        start_hosts
        xorcast dashboard > dashboard.txt &
        wait_until 'grep http dashboard.txt'
        xorcast keys rotate
        for server in ${servers[@]}; do stop_process ${pids[$server]}; install_files $server; start_server $server; wait_for_servers; done
        for url in ${origin_urls[@]}; do wait_until "call_api $url/readyz"; done
        xorcast keys retire
        curl -fsS --max-time 10 --retry 3 -o /dev/null $(grep -o 'http://[^ ]*' dashboard.txt)
    "#;
    run_cluster_script(script).await;
}

/// journal/bugs/clock-tie-expires-tokens.md
#[tokio::test]
async fn tied_clock_does_not_expire_a_token_that_is_valid_by_the_other() {
    let script = r#"
        start_cluster
        kill -KILL ${replica_pids[@]} ${origin_pids[@]}; wait ${replica_pids[@]} ${origin_pids[@]} || true
        run_with_offset replica-0 630000000 start_replica 0
        start_replica 1
        wait_until "curl -fsS --cacert ca.pem ${replica_urls[0]}/readyz"
        start_phone --no-radio --quota-bytes 0
        wait_until "grep -E 'xpired|replica_count.:[1-9]' phone.events"
        if grep xpired phone.events; then false; fi
        call_api ${replica_urls[0]}/v1/replica-status
    "#;
    run_cluster_script(&format!("{CLOCK_FUNCTIONS}{script}")).await;
}
