//! Large writes and slow links.

use std::time::Duration;

use anyhow::Result;
use tokio::process::Command;
use xorcast_harness::NodeId;
use xorcast_net::{accept_connection, delay_stream, reserve_loopback_address};

use crate::{EXECUTABLE, connect_to_replica, find_leader, start_cluster};

#[tokio::test]
async fn large_write_at_a_follower_enters_the_log_once() -> Result<()> {
    const MARKER: &str = "the seat that is counted";
    let cluster = start_cluster(3).await?;
    let leader = find_leader(&cluster).await?;
    let rows: String = (0..400_000).map(|seat| format!("Block A Row 1 Seat {seat},0\n")).collect();
    let follower = connect_to_replica(&cluster, (leader + 1) % 3)?;
    follower.import_seats(format!("seat,cell\n{MARKER},0\n{rows}").as_bytes()).await?;

    // A linearizable read follows every copy in the log. The database can keep the page's previous version.
    connect_to_replica(&cluster, leader)?.list_clips().await?;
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
