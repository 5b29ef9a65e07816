//! A fill and the radio follow a change of the phone's network, and a fill also the venue's typical quota.

use std::process::Stdio;

use tokio::io::{AsyncReadExt, copy, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use xorcast_cluster::reserve_loopback_address;
use xorcast_harness::wait_until;
use xorcast_net::ConfigFile;
use xorcast_phone::Phone;
use xorcast_phone::console::{Command, ConsoleClient, TOKEN_VARIABLE};

use super::*;

#[tokio::test]
async fn running_fill_abandons_its_connection_when_the_phone_reconnects() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(2).await?;
    let (mut options, listener) =
        (cluster.build_app_options(PHONE, 7_000_000), TcpListener::bind("127.0.0.1:0").await?);
    let target = std::mem::replace(&mut options.cluster.origins[0].http_address, listener.local_addr()?.into());
    let (stall_sender, stall) = tokio::sync::oneshot::channel();
    // The first connection goes silent after 1.5 MB, as one from a previous address does.
    tokio::spawn(async move {
        let accept_connection =
            async || (listener.accept().await.unwrap().0, TcpStream::connect(target.to_string()).await.unwrap());
        let (mut client, mut server) = accept_connection().await;
        let ((mut client_reader, mut client_writer), (server_reader, mut server_writer)) =
            (client.split(), server.split());
        let mut server_reader = server_reader.take(1_500_000);
        tokio::select! {
            _ = copy(&mut client_reader, &mut server_writer) => {}
            _ = copy(&mut server_reader, &mut client_writer) => stall_sender.send(()).unwrap(),
        }
        loop {
            let (mut client, mut server) = accept_connection().await;
            tokio::spawn(async move { copy_bidirectional(&mut client, &mut server).await });
        }
    });
    let phone = Phone::start(xorcast_phone::PhoneOptions { fill_origin: Some(0), ..options.clone() }).await?;
    phone.set_fill_allowed(true);
    tokio::time::timeout(TIMEOUT, stall).await??;
    // This reconnects in the same way as a change of the route.
    phone.update_credentials(options.cluster, options.token)?;
    wait_until("the fill", Duration::from_secs(20), || async { Ok(phone.get_status().fill.is_complete) }).await?;
    assert!(count_recorded_bytes(&cluster).await? >= 2 * CLIP_BYTES as u64);
    Ok(())
}

#[tokio::test]
async fn default_quota_follows_the_latest_configuration_also_after_a_restart() -> Result<()> {
    const QUOTA_BYTES: u64 = 2_000_000;
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(2).await?;
    let xorcast_phone::PhoneOptions { cluster: mut config, token, data_directory, .. } =
        cluster.build_app_options(PHONE, 0);
    let start_phone = || -> Result<_> {
        let mut command = tokio::process::Command::new(XORCAST);
        command.args(["phone", "--config"]).arg(cluster.get_config_path()).arg("--data-directory").arg(&data_directory);
        command.env(TOKEN_VARIABLE, token.as_str()).stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        let mut child = command.spawn()?;
        let (stdin, stdout) = child.stdin.take().zip(child.stdout.take()).context("no pipes")?;
        Ok((child, ConsoleClient::attach(stdin, stdout, drop)))
    };
    let wait_for_record = async |expected_bytes: std::ops::RangeInclusive<u64>| {
        let is_recorded = || async { Ok(expected_bytes.contains(&count_recorded_bytes(&cluster).await?)) };
        wait_until("the record", Duration::from_secs(20), is_recorded).await
    };
    let (mut child, console) = start_phone()?;
    wait_for_record(2 * CLIP_BYTES as u64..=u64::MAX).await?;
    (config.revision, config.venue.typical_quota_bytes) = (config.revision + 1, QUOTA_BYTES);
    console.send_command(Command::UpdateCredentials { cluster_config: config.to_toml(), token: token.clone() });
    wait_for_record(QUOTA_BYTES * 9 / 10..=QUOTA_BYTES).await?;
    child.kill().await?;

    (config.revision, config.venue.typical_quota_bytes) = (config.revision + 1, 2 * QUOTA_BYTES);
    config.save_latest(&data_directory)?;
    let _phone = start_phone()?;
    wait_for_record(2 * QUOTA_BYTES * 9 / 10..=2 * QUOTA_BYTES).await
}

#[tokio::test]
async fn radio_abandons_its_connection_when_the_phone_reconnects() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(0).await?;
    let (mut options, listener) = (cluster.build_app_options(PHONE, 0), TcpListener::bind("127.0.0.1:0").await?);
    let target = std::mem::replace(&mut options.cluster.radios[0].address, listener.local_addr()?.into());
    let (connection_sender, mut connections) = tokio::sync::watch::channel(0);
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let mut server = TcpStream::connect(target.to_string()).await.unwrap();
            connection_sender.send_modify(|count| *count += 1);
            tokio::spawn(async move { copy_bidirectional(&mut client, &mut server).await });
        }
    });
    let phone = Phone::start(options.clone()).await?;
    let has_radio = || async { Ok(phone.get_status().radio_cell.is_some()) };
    wait_until("the radio", TIMEOUT, has_radio).await?;
    connections.mark_unchanged();
    // This reconnects in the same way as a change of the route.
    phone.update_credentials(options.cluster, options.token)?;
    tokio::time::timeout(Duration::from_secs(20), connections.changed()).await??;
    wait_until("the radio", TIMEOUT, has_radio).await
}

#[tokio::test]
async fn phone_that_reaches_only_standbys_gets_a_clip_of_an_idle_match() {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(0).await.unwrap();
    let other_phone = Phone::start(cluster.build_app_options(PhoneId(PHONE.0 + 1), 7_000_000)).await.unwrap();
    wait_until("the connections", TIMEOUT, async || Ok(other_phone.get_status().connected_replica_count > 1))
        .await
        .unwrap();
    cluster.operator.start_match().await.unwrap();
    let mut options = cluster.build_app_options(PHONE, 7_000_000);
    options.cluster.coordinators[0].phone_address = reserve_loopback_address().unwrap();
    let phone = Phone::start(options).await.unwrap();
    [&other_phone, &phone].into_iter().for_each(|phone| phone.set_fill_allowed(true));
    cluster.operator.publish_clips([generate_clip("goal", 1)]).await.unwrap();
    let has_pieces = |phone: &Phone| Ok(phone.get_status().fill.stored_bytes > 0);
    wait_until("the other phone's fill", TIMEOUT, async || has_pieces(&other_phone)).await.unwrap();
    wait_until("the fill of the phone without a planner", Duration::from_secs(10), async || has_pieces(&phone))
        .await
        .unwrap();
}
