//! Large writes and slow links.

use std::time::Duration;

use anyhow::Result;
use tokio::io::AsyncReadExt;
use tokio::process::Command;
use tokio::task::JoinSet;
use xorcast_api::ApiClient;
use xorcast_cluster::reserve_loopback_address;
use xorcast_harness::{LocalCluster, NodeId, ProcessKind, wait_until};
use xorcast_net::{AddressExt, ConfigFile, Scope, accept_connection, delay_stream};
use xorcast_proto::timing::COMMIT_TIMEOUT;

use crate::intercepting_proxy::InterceptingProxy;
use crate::{EXECUTABLE, TIMEOUT, connect_to_replica, find_leader, start_cluster};

/// Their seat map takes about 1.5 MB in the log, in a snapshot and in a response.
const SEAT_COUNT: usize = 60_000;
const MARKER: &str = "the seat that is counted";

async fn import_large_seat_map(api: &ApiClient) -> Result<()> {
    let rows: String = (0..SEAT_COUNT).map(|seat| format!("Block A Row 1 Seat {seat},0\n")).collect();
    api.import_seats(format!("seat,cell\n{rows}").as_bytes()).await?;
    Ok(())
}

#[tokio::test]
async fn large_write_at_a_follower_enters_the_log_once() -> Result<()> {
    let cluster = start_cluster(3).await?;
    let leader = find_leader(&cluster).await?;
    let rows: String = (0..400_000).map(|seat| format!("Block A Row 1 Seat {seat},0\n")).collect();
    let follower = connect_to_replica(&cluster, (leader + 1) % 3)?;
    follower.import_seats(format!("seat,cell\n{MARKER},0\n{rows}").as_bytes()).await?;
    check_single_copy(&cluster, leader).await
}

/// A client repeats a write after a commit timeout, for example on an overloaded host.
#[tokio::test]
async fn repeated_request_enters_the_log_once() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let mut proxy = InterceptingProxy::start(&cluster)?;
    let api = ApiClient::for_cluster(&proxy.config, &cluster.setup.issue_token(Scope::Operator))?;
    let rows: String = (0..SEAT_COUNT).map(|seat| format!("Block A Row 1 Seat {seat},0\n")).collect();
    let _client = JoinSet::from_iter([async move {
        drop(api.import_seats(format!("seat,cell\n{MARKER},0\n{rows}").as_bytes()).await)
    }]);
    let write = proxy.receive_write().await?;
    for _ in 0..4 {
        write.send_to_replica().await?;
    }
    check_single_copy(&cluster, 0).await
}

async fn check_single_copy(cluster: &LocalCluster, leader: usize) -> Result<()> {
    // A linearizable read follows every copy in the log. The database can keep the page's previous version.
    connect_to_replica(cluster, leader)?.list_clips().await?;
    let log = std::fs::read(cluster.get_data_directory(NodeId::Coordinator(leader)).join("log.redb"))?;
    let copy_count = log.windows(MARKER.len()).filter(|window| *window == MARKER.as_bytes()).count();
    assert!(copy_count <= 2, "{copy_count} copies");
    Ok(())
}

#[tokio::test]
async fn commands_succeed_at_a_round_trip_of_one_second() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let mut config = cluster.setup.config.clone();
    let target = std::mem::replace(&mut config.coordinators[0].api_address, reserve_loopback_address()?);
    let listener = config.coordinators[0].api_address.listen()?;
    tokio::spawn(async move {
        loop {
            let mut client = delay_stream(accept_connection(&listener).await.0, Duration::from_millis(500));
            let mut server = target.connect().await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut client, &mut server).await });
        }
    });
    let config_path = cluster.get_directory().join("slow.toml");
    config.save(&config_path)?;
    for arguments in [&["status"][..], &["phase", "live"]] {
        let output = Command::new(EXECUTABLE).args(arguments).arg("--config").arg(&config_path).output().await?;
        assert!(output.status.success(), "{output:?}");
    }
    Ok(())
}

#[tokio::test]
async fn follower_commits_in_time_at_a_round_trip_of_450_ms() {
    assert_timely_commits(Duration::from_millis(225)).await;
}

/// See journal/bugs/slower-replica-links-refuse-requests.md.
#[tokio::test]
#[should_panic(expected = "commits have exceeded")]
async fn follower_commits_in_time_at_a_round_trip_above_the_lease() {
    assert_timely_commits(Duration::from_millis(300)).await;
}

/// A commit needs about three round trips.
async fn assert_timely_commits(one_way_delay: Duration) {
    let cluster = start_cluster(3).await.unwrap();
    let follower = connect_to_replica(&cluster, (find_leader(&cluster).await.unwrap() + 1) % 3).unwrap();
    cluster.delay_replica_links(one_way_delay).unwrap();
    let mut late_count = 0;
    for _ in 0..12 {
        let result = tokio::time::timeout(COMMIT_TIMEOUT, follower.list_clips()).await;
        late_count += u32::from(!matches!(result, Ok(Ok(_))));
        assert!(late_count < 3, "{late_count} commits have exceeded {COMMIT_TIMEOUT:?}");
    }
}

#[tokio::test]
async fn status_names_a_link_between_replicas_with_a_round_trip_above_100_ms() -> Result<()> {
    let cluster = start_cluster(3).await?;
    cluster.delay_links_of_replica(2, Duration::from_millis(60))?;
    wait_until("the problem", TIMEOUT, || async {
        let problems = cluster.operator.api.get_replica_status(xorcast_proto::ReplicaIndex(0)).await?.problems;
        let has_problem = |ends: &str| problems.iter().any(|problem| problem.summary.contains(ends));
        Ok(has_problem("between replicas 0 and 2") && !has_problem("between replicas 0 and 1"))
    })
    .await
}

#[tokio::test]
async fn leader_with_slow_links_transfers_the_leadership() -> Result<()> {
    let cluster = start_cluster(3).await?;
    let leader = find_leader(&cluster).await?;
    cluster.delay_links_of_replica(leader, Duration::from_millis(100))?;
    wait_until("another leader", TIMEOUT, || async { Ok(find_leader(&cluster).await? != leader) }).await
}

#[tokio::test]
async fn replica_behind_a_slow_link_gets_a_large_entry_and_a_snapshot() -> Result<()> {
    let mut cluster = start_cluster(3).await?;
    let leader = find_leader(&cluster).await?;
    let follower = (leader + 1) % 3;
    let (leader_api, follower_api) = (connect_to_replica(&cluster, leader)?, connect_to_replica(&cluster, follower)?);
    cluster.limit_inbound_rate(follower, 250_000)?;
    import_large_seat_map(&leader_api).await?;
    // A linearizable read needs the entries that follow the large one.
    follower_api.list_clips().await?;

    // The log keeps only the last 100 entries before a snapshot.
    cluster.kill_node(NodeId::Coordinator(follower)).await;
    for _ in 0..100 {
        leader_api.list_clips().await?;
    }
    let snapshot_path = cluster.get_data_directory(NodeId::Coordinator(leader)).join("snapshot");
    wait_until("a snapshot", TIMEOUT, || async {
        import_large_seat_map(&leader_api).await?;
        Ok(snapshot_path.exists())
    })
    .await?;
    cluster.recover_nodes(ProcessKind::Coordinator, true).await?;
    follower_api.list_clips().await?;
    assert_eq!(follower_api.list_seats().await?.len(), SEAT_COUNT);
    Ok(())
}

#[tokio::test]
async fn reads_fail_over_in_the_middle_of_a_response() -> Result<()> {
    let cluster = start_cluster(3).await?;
    import_large_seat_map(&cluster.operator.api).await?;
    let mut config = cluster.setup.config.clone();
    let target = std::mem::replace(&mut config.coordinators[0].api_address, reserve_loopback_address()?);
    let listener = config.coordinators[0].api_address.listen()?;
    // Each connection to replica 0 ends after 100 kB of responses.
    tokio::spawn(async move {
        loop {
            let (mut client, mut server) = (accept_connection(&listener).await.0, target.connect().await.unwrap());
            tokio::spawn(async move {
                let ((mut client_reader, mut client_writer), (server_reader, mut server_writer)) =
                    (client.split(), server.split());
                let mut server_reader = server_reader.take(100_000);
                tokio::select! {
                    _ = tokio::io::copy(&mut client_reader, &mut server_writer) => {}
                    _ = tokio::io::copy(&mut server_reader, &mut client_writer) => {}
                }
            });
        }
    });
    // A new client starts at replica 0.
    let create_client = || ApiClient::for_cluster(&config, &cluster.setup.issue_token(Scope::Operator));
    assert_eq!(create_client()?.list_seats().await?.len(), SEAT_COUNT);
    assert!(create_client()?.download_backup().await?.len() > 1_000_000);
    Ok(())
}
