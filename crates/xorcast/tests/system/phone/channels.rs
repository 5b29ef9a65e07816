//! A venue with Wi-Fi channels and no radio process.

use xorcast_api::{TokenRequest, TokenScope};
use xorcast_harness::wait_until;
use xorcast_phone::{Phone, PhoneOptions, RefusalReason, RequestError};
use xorcast_proto::{CellId, ChannelId};

use super::*;

async fn start_app(options: PhoneOptions) -> Result<Phone> {
    let phone = Phone::start(options).await?;
    let mut status = phone.watch_status();
    tokio::time::timeout(TIMEOUT, status.wait_for(|status| status.connected_replica_count > 0)).await??;
    Ok(phone)
}

#[tokio::test]
async fn full_channel_refuses_the_phones_of_every_cell_until_one_roams() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    // A channel needs 240 s for a clip, so it has room for one, which stays open throughout the test.
    let venue = VenueParameters {
        cell_count: 2,
        bus_mbit_s: 0.0,
        channel_mbit_s: 0.1,
        deadline_s: 320.0,
        ..VenueParameters::reference(50)
    };
    let cluster = LocalCluster::start(ClusterOptions::new(XORCAST, venue)).await?;
    let api = &cluster.operator.api;
    assert!(cluster.setup.config.radios.is_empty());
    cluster.operator.publish_clips([generate_clip("goal", 0)]).await?;
    let error = api.import_seats(b"seat,cell,chanel\nA,0,7\n").await.map(drop).unwrap_err();
    assert!(error.to_string().contains("rename it to channel"), "{error}");
    api.import_seats(b"seat,cell,channel\nA,0,7\nB,1,7\nC,1,\n").await?;
    let mut filled_phone = cluster.start_phone(xorcast_harness::PhoneOptions::new(PhoneId(3), 10_000_000)).await?;
    let has_cache_hits = async || Ok(api.get_readiness().await?.cells[0].cache_hit_share == Some(1.0));
    filled_phone.wait_for_fill().await?;
    wait_until("the cache hits of cell 0", TIMEOUT, has_cache_hits).await?;
    cluster.operator.start_match().await?;
    let mut phones = Vec::new();
    for (seat, id) in [("A", PhoneId(1)), ("B", PhoneId(2))] {
        let request =
            TokenRequest { scope: TokenScope::Phone, lifetime_s: 3600, phone_id: Some(id), seat: Some(seat.into()) };
        let issued = api.issue_token(&request).await?;
        let (ticket_cell, ticket_channel) = (issued.ticket_cell.unwrap_or(CellId(0)), issued.ticket_channel);
        phones.push(start_app(PhoneOptions { ticket_cell, ticket_channel, ..cluster.build_app_options(id, 0) }).await?);
    }
    let wait_for_channels = async |expected: &[(u64, usize, u64)]| {
        let describe = |status: xorcast_api::ChannelStatus| {
            (status.channel.0, status.open_request_count, status.refused_count.min(1))
        };
        let has_state = async || Ok(Vec::from_iter(api.list_channels().await?.into_iter().map(describe)) == expected);
        wait_until(&format!("the channels {expected:?}"), TIMEOUT, has_state).await
    };

    let first = phones[0].request_clip("goal").wait_for_stream().await?;
    wait_for_channels(&[(7, 1, 0)]).await?;
    let refusal = phones[1].request_clip("goal").wait_for_stream().await.err();
    assert!(matches!(refusal, Some(RequestError::Refused { reason: RefusalReason::Overloaded, .. })), "{refusal:?}");
    phones[0].set_channel(Some(ChannelId(8)));
    wait_for_channels(&[(7, 0, 1), (8, 1, 0)]).await?;
    let second = phones[1].request_clip("goal").wait_for_stream().await?;
    wait_for_channels(&[(7, 1, 1), (8, 1, 0)]).await?;
    drop((first, second));
    wait_for_channels(&[(7, 0, 1), (8, 0, 0)]).await
}
