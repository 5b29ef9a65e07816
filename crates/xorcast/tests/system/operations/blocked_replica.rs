//! A replica's API port does not answer another replica, although their heartbeats arrive.

use super::run_cluster_script;

/// journal/bugs/readiness-queues-behind-blocked-replica.md
///
/// A preloaded library redirects replica 0's connections to replica 2's API to a listener that accepts none.
/// Each query waits 2 s for replica 2, so the last of 15 sequential ones would take 30 s.
#[tokio::test]
async fn readiness_queries_wait_concurrently_for_a_blocked_replica() {
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let script = r#"
        cat > redirect.c << 'END'
#include <netinet/in.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int connect(int socket, const struct sockaddr *address, socklen_t length) {
    if (address->sa_family != AF_INET) return syscall(SYS_connect, socket, address, length);
    struct sockaddr_in target = *(const struct sockaddr_in *)address;
    if (ntohs(target.sin_port) == atoi(getenv("BLOCKED_PORT"))) target.sin_port = htons(atoi(getenv("SILENT_PORT")));
    return syscall(SYS_connect, socket, &target, sizeof target);
}
END
        cc -shared -fPIC -o redirect.so redirect.c
        start_cluster
        stop_process ${replica_pids[0]}
        LD_PRELOAD=$PWD/redirect.so BLOCKED_PORT=${replica_urls[2]##*:} SILENT_PORT=$silent_port start_replica 0
        wait_until "call_api ${replica_urls[0]}/v1/node | grep 'connected_replicas.:.1,2'"
        wait_until "call_api ${replica_urls[0]}/v1/clips"
        for index in {1..15}; do call_api --max-time 20 ${replica_urls[0]}/v1/readiness & query_pids[index]=$!; done
        for pid in ${query_pids[@]}; do wait $pid; done
    "#;
    run_cluster_script(&format!("silent_port={}{script}", silent_listener.local_addr().unwrap().port())).await;
}
