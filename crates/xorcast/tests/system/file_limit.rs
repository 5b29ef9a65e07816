//! Servers whose file limit is far below the number of their clients' connections.

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use tempfile::TempDir;
use tokio::time::timeout;
use xorcast_config::{Address, ServerRole};
use xorcast_harness::{ClipContent, ClusterOptions, LocalCluster, PhoneOptions};
use xorcast_net::{Connector, Scope};
use xorcast_phone::console::ClientEvent;
use xorcast_proto::{OriginRequest, PhoneId, VenueParameters};

use crate::shell::run_script;
use crate::{XORCAST, acquire_cluster_permit};

const FILE_LIMIT: usize = 200;
const CONNECTIONS_PER_PORT: usize = 3 * FILE_LIMIT;
/// A server that waited for the idle connections' own timeouts would need at least 30 s.
const TIMEOUT: Duration = Duration::from_secs(25);

async fn start_limited_cluster() -> Result<(LocalCluster, TempDir)> {
    start_limited_replicas(1).await
}

async fn start_limited_replicas(coordinator_count: usize) -> Result<(LocalCluster, TempDir)> {
    let directory = tempfile::tempdir()?;
    let wrapper = format!("#!/bin/sh\necho $$ > $0-$1.pid\nulimit -n {FILE_LIMIT}\nexec {XORCAST} \"$@\"");
    run_script(directory.path(), &format!("echo '{wrapper}' > xorcast; chmod +x xorcast"));
    let venue = VenueParameters { cell_count: 1, tolerated_cell_outages: 0, ..VenueParameters::reference(50) };
    let options = ClusterOptions::new(directory.path().join("xorcast"), venue);
    let cluster = LocalCluster::start(ClusterOptions { coordinator_count, origin_count: 1, ..options }).await?;
    Ok((cluster, directory))
}

/// Publishes a clip, fills a phone, and has it request a clip that only the origin has.
async fn check_service(cluster: &LocalCluster) -> Result<()> {
    let create_clip = |clip_id: &str, byte| ClipContent {
        clip_id: clip_id.to_owned(),
        content: vec![byte; 200_000].into(),
        forecast_weight: 1.0,
    };
    cluster.operator.publish_clips([create_clip("preview", 1)]).await?;
    let mut phone = cluster.start_phone(PhoneOptions::new(PhoneId(1), 0)).await?;
    phone.wait_for_fill().await?;
    cluster.operator.start_match().await?;
    cluster.operator.publish_clips([create_clip("goal", 2)]).await?;
    let event = phone.request_clip("goal").await?;
    assert!(matches!(event, ClientEvent::Received(_)), "{event:?}");
    Ok(())
}

#[tokio::test]
async fn sockets_without_a_token_lock_out_nobody() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (cluster, _directory) = start_limited_cluster().await?;
    let config = &cluster.setup.config;
    let (replica, origin) = (&config.coordinators[0], &config.origins[0]);
    let addresses = [
        &replica.api_address,
        &replica.phone_address,
        &replica.peer_address,
        &origin.http_address,
        &origin.fetch_address,
    ];
    let mut sockets = Vec::new();
    for index in 0..CONNECTIONS_PER_PORT {
        for Address { host, port } in addresses {
            let mut socket = TcpStream::connect((host.as_str(), *port))?;
            // Every other socket sends the first byte of a TLS record.
            socket.write_all(&[0x16][..index % 2])?;
            sockets.push(socket);
        }
    }
    timeout(TIMEOUT, check_service(&cluster)).await?
}

/// See journal/bugs/late-hello-is-evicted.md.
#[tokio::test]
async fn backlog_of_silent_sockets_evicts_no_client_within_its_first_second() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (cluster, _directory) = start_limited_cluster().await?;
    let Address { host, port } = &cluster.setup.config.coordinators[0].phone_address;
    let started_at = std::time::Instant::now();
    let client = tokio::net::TcpStream::connect((host.as_str(), *port)).await?;
    let connect_socket = |_| TcpStream::connect((host.as_str(), *port));
    let _sockets = (0..CONNECTIONS_PER_PORT).map(connect_socket).collect::<Result<Vec<_>, _>>()?;
    timeout(TIMEOUT, client.readable()).await??;
    assert!(started_at.elapsed() > Duration::from_secs(1), "evicted after {:?}", started_at.elapsed());
    Ok(())
}

#[tokio::test]
async fn idle_fetch_connections_yield_to_an_accepted_request() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (cluster, _directory) = start_limited_cluster().await?;
    let config = &cluster.setup.config;
    let connector =
        Connector::for_phone(config, ServerRole::Origin, cluster.setup.issue_token(Scope::Phone(PhoneId(2))))?;
    let connect_phone = async |_| {
        let (reader, mut writer) = connector.connect(&config.origins[0].fetch_address, 1024).await?;
        writer.send(&OriginRequest::Cancel { id: 1 }).await?;
        anyhow::Ok((reader, writer))
    };
    let connections = stream::iter(0..CONNECTIONS_PER_PORT).map(connect_phone).buffer_unordered(FILE_LIMIT / 4);
    let _connections: Vec<_> = connections.try_collect().await?;
    timeout(TIMEOUT, check_service(&cluster)).await?
}

#[tokio::test]
async fn replica_serves_more_phones_than_it_has_files() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (cluster, _directory) = start_limited_cluster().await?;
    let config = &cluster.setup.config;
    let connect_phone = async |index| {
        let token = cluster.setup.issue_token(Scope::Phone(PhoneId(2 + index as u64)));
        let connector = Connector::for_phone(config, ServerRole::Coordinator, token)?;
        anyhow::Ok(connector.connect(&config.coordinators[0].phone_address, 1024).await?)
    };
    let connections = stream::iter(0..FILE_LIMIT).map(connect_phone).buffer_unordered(FILE_LIMIT / 10);
    let _connections: Vec<_> = connections.try_collect().await?;
    timeout(TIMEOUT, check_service(&cluster)).await?
}

#[tokio::test]
async fn standby_that_is_short_of_files_has_a_phone_only_while_it_shares() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (cluster, _directory) = start_limited_replicas(3).await?;
    cluster.operator.start_match().await?;
    let phone = xorcast_phone::Phone::start(cluster.build_app_options(PhoneId(1), 0)).await?;
    cluster.connect_radios().await?.set_phone_cells(&[(PhoneId(1), Some(xorcast_proto::CellId(0)))]).await?;
    let mut statuses = phone.watch_status();
    timeout(TIMEOUT, statuses.wait_for(|status| status.connected_replica_count == 3)).await??;
    // A replica has a target of 54 connections and a limit of 72. These are never silent, so it keeps them.
    let (config, mut connections) = (&cluster.setup.config, tokio::task::JoinSet::new());
    for index in 0..120 {
        let token = cluster.setup.issue_token(Scope::Phone(PhoneId(2 + index as u64)));
        let connector = Connector::for_phone(config, ServerRole::Coordinator, token)?;
        let (reader, mut writer) = connector.connect(&config.coordinators[1 + index % 2].phone_address, 1024).await?;
        connections.spawn(async move {
            let _reader = reader;
            while writer.send(&xorcast_proto::PhoneMessage::Echo { id: 1 }).await.is_ok() {
                tokio::time::sleep(Duration::from_millis(500)).await;
            }
        });
    }
    timeout(TIMEOUT, statuses.wait_for(|status| status.connected_replica_count < 3)).await??;
    phone.set_consent(true).await?;
    timeout(TIMEOUT, statuses.wait_for(|status| status.connected_replica_count == 3)).await??;
    Ok(())
}

/// A new modification time makes the origin open the file again, while its limit allows no new descriptor.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn origin_without_a_free_descriptor_records_no_damage() -> Result<()> {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};

    let _permit = acquire_cluster_permit().await;
    let (cluster, directory) = start_limited_cluster().await?;
    let clip = ClipContent { clip_id: "lineup".to_owned(), content: vec![3; 200_000].into(), forecast_weight: 1.0 };
    cluster.operator.publish_clips([clip]).await?;
    cluster.operator.wait_for_allocation().await?;
    let pid = Pid::from_raw(std::fs::read_to_string(directory.path().join("xorcast-origin.pid"))?.trim().parse()?);
    let limit = prlimit(pid, Resource::Nofile, Rlimit { current: Some(0), maximum: Some(FILE_LIMIT as u64) })?;

    let data_directory = cluster.get_data_directory(xorcast_harness::NodeId::Origin(0));
    run_script(&data_directory, "touch clips/*");
    let read_log = || std::fs::read_to_string(data_directory.with_extension("log"));
    let has_failed_open =
        || async { Ok(read_log()?.lines().any(|line| line.contains("/clips/") && line.contains("os error 24"))) };
    xorcast_harness::wait_until("an open at the file limit", TIMEOUT, has_failed_open).await?;
    prlimit(pid, Resource::Nofile, limit)?;
    timeout(TIMEOUT, check_service(&cluster)).await??;
    assert!(!read_log()?.contains("cannot read a clip"), "{}", read_log()?);
    Ok(())
}
