//! What replicas tell phones about the catalog.

use std::cell::Cell;
use std::time::Duration;

use anyhow::Result;
use xorcast_api::{ClipDetails, ClipTime, Overrides, Phase, Publication};
use xorcast_harness::wait_until;
use xorcast_net::get_timestamp;
use xorcast_proto::{
    CatalogMessage, CatalogRequest, CellId, CoordinatorMessage, ListingSummary, PhoneId, PhoneMessage, PhoneStatus,
    ReplicaIndex,
};

use crate::scripted_phone::{ScriptedPhone, create_stored_publication};
use crate::{CLIP_COUNT, TIMEOUT, start_cluster};

/// Returns the first result of `select` for the phone's further catalog messages.
async fn receive_summary(
    phone: &mut ScriptedPhone,
    select: impl Fn(CatalogMessage) -> Option<ListingSummary>,
) -> Result<ListingSummary> {
    loop {
        if let CoordinatorMessage::Catalog(message) = phone.receive_message().await?
            && let Some(summary) = select(*message)
        {
            return Ok(summary);
        }
    }
}

async fn query_committed_summary(phone: &mut ScriptedPhone) -> Result<ListingSummary> {
    let query_id = fastrand::u64(..);
    loop {
        phone.writer.send(&PhoneMessage::Catalog(CatalogRequest::CommittedSummary { query_id })).await?;
        let answer = receive_summary(phone, |message| match message {
            CatalogMessage::CommittedSummary { query_id: actual, summary, .. } if actual == query_id => Some(summary),
            _ => None,
        });
        // A replica does not answer after its commit timeout.
        if let Ok(summary) = tokio::time::timeout(Duration::from_secs(5), answer).await {
            return summary;
        }
    }
}

/// journal/bugs/cut-planner-hides-takedown.md
#[tokio::test]
async fn standby_announces_a_takedown_during_a_match() -> Result<()> {
    let cluster = start_cluster(3).await?;
    let mut phone = ScriptedPhone::connect(&cluster.setup, 1, PhoneId(1)).await?;
    cluster.operator.api.set_phase(Phase::Live).await?;
    let status = PhoneStatus {
        cell: CellId(0),
        has_radio: false,
        is_sharing: false,
        decode_mb_s: 300,
        offers: Vec::new(),
        downlink_bytes_per_second: None,
        round_trip_ms: None,
        channel: None,
        planner: Some(ReplicaIndex(0)),
    };
    phone.writer.send(&PhoneMessage::Status(status)).await?;
    // The first takedown can share its announcement with the start of the match.
    for clip_id in ["0", "1"] {
        let previous = query_committed_summary(&mut phone).await?;
        cluster.operator.api.take_down_clips(&[clip_id.to_owned()]).await?;
        let announcement = receive_summary(&mut phone, |message| match message {
            CatalogMessage::Summary(summary) | CatalogMessage::Buckets { summary, .. } => {
                Some(summary).filter(|summary| summary.revision > previous.revision)
            }
            _ => None,
        });
        assert_ne!(announcement.await?.digest, previous.digest);
    }
    Ok(())
}

/// journal/bugs/expired-clip-served-after-outage.md
#[tokio::test]
async fn committed_summary_omits_a_clip_from_its_expiry_on() -> Result<()> {
    let cluster = start_cluster(3).await?;
    let mut phone = ScriptedPhone::connect(&cluster.setup, 1, PhoneId(1)).await?;
    let expected_digest = query_committed_summary(&mut phone).await?.digest;
    let api = cluster.operator.api.clone().with_overrides(Overrides::ALL);
    // The leader checks the times every 250 ms, so one round could follow such a check by chance.
    for index in CLIP_COUNT..CLIP_COUNT + 3 {
        let publication = create_stored_publication(&cluster, index);
        let expires_at = Cell::new(get_timestamp());
        let publish_clip = async || {
            expires_at.set(get_timestamp() + Duration::from_secs(2));
            let details = ClipDetails { expires_at: Some(ClipTime(Some(expires_at.get()))), ..Default::default() };
            Ok(api.publish_clips(&[Publication { details, ..publication.clone() }]).await.is_ok())
        };
        wait_until("the publication", TIMEOUT, publish_clip).await?;
        tokio::time::sleep(expires_at.get() + Duration::from_millis(5) - get_timestamp()).await;
        assert_eq!(query_committed_summary(&mut phone).await?.digest, expected_digest, "clip {index}");
    }
    Ok(())
}
