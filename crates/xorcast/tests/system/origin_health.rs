//! What the coordinator knows about failed origins, on real processes.

use std::time::Duration;

use anyhow::Result;
use xorcast_api::BatchPart;
use xorcast_harness::{ClipContent, ClusterOptions, LocalCluster, NodeId, PhoneOptions, wait_until};
use xorcast_phone::console::{ClientEvent, Event};
use xorcast_proto::{PhoneId, RefusalReason, VenueParameters};

use crate::{XORCAST, acquire_cluster_permit};

const TIMEOUT: Duration = Duration::from_secs(30);

/// Waits until the status has one problem about origins for each of `expected_texts`, which its summary contains.
async fn wait_for_problems(cluster: &LocalCluster, expected_texts: &[&str]) -> Result<()> {
    wait_until(&format!("the problems {expected_texts:?}"), TIMEOUT, || async {
        let mut problems = cluster.operator.api.get_status().await?.problems;
        problems.retain(|problem| problem.summary.to_lowercase().contains("origin"));
        let is_match = problems.iter().zip(expected_texts).all(|(problem, text)| problem.summary.contains(text));
        Ok(is_match && problems.len() == expected_texts.len())
    })
    .await
}

#[tokio::test]
async fn request_that_no_origin_can_complete_is_refused_and_the_status_names_the_cause() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let venue = VenueParameters { cell_count: 1, tolerated_cell_outages: 0, ..VenueParameters::reference(50) };
    let mut cluster =
        LocalCluster::start(ClusterOptions { origin_count: 2, ..ClusterOptions::new(XORCAST, venue) }).await?;
    let clip = ClipContent { clip_id: "goal".to_owned(), content: vec![7; 200_000].into(), forecast_weight: 1.0 };
    cluster.operator.publish_clips([clip.clone()]).await?;
    let mut phone = cluster.start_phone(PhoneOptions::new(PhoneId(1), 0)).await?;
    phone.wait_for_fill().await?;
    cluster.operator.start_match().await?;
    let is_refusal =
        |event| matches!(event, ClientEvent::Phone(Event::Refused { reason: RefusalReason::Unavailable, .. }));

    cluster.kill_node(NodeId::Origin(0)).await;
    wait_for_problems(&cluster, &["Origin 0 is down"]).await?;
    for entry in std::fs::read_dir(cluster.get_data_directory(NodeId::Origin(1)).join("clips"))? {
        std::fs::write(entry?.path(), "")?;
    }
    wait_for_problems(
        &cluster,
        &["No running origin has an intact copy of \"goal\"", "Origin 0 is down", "Origin 1 lacks"],
    )
    .await?;
    assert!(is_refusal(phone.request_clip("goal").await?));

    cluster.pause_node(NodeId::Origin(1));
    wait_for_problems(&cluster, &["No origin is running", "Origin 0 is down", "Origin 1 is down"]).await?;
    assert!(is_refusal(phone.request_clip("goal").await?));

    cluster.recover_node(NodeId::Origin(0)).await?;
    cluster.recover_node(NodeId::Origin(1)).await?;
    wait_for_problems(&cluster, &[]).await?;
    assert!(matches!(phone.request_clip("goal").await?, ClientEvent::Received(_)));
    Ok(())
}

#[tokio::test]
async fn status_names_an_origin_that_cannot_store_clips() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut cluster = LocalCluster::start(ClusterOptions::new(XORCAST, VenueParameters::reference(50))).await?;
    let (origin, directory) = (NodeId::Origin(0), cluster.get_data_directory(NodeId::Origin(0)));
    cluster.pause_node(origin);
    std::fs::rename(&directory, directory.with_extension("moved"))?;
    std::fs::write(&directory, "")?;
    cluster.recover_node(origin).await?;
    wait_for_problems(&cluster, &["Origin 0 cannot store clips", "Origin 0 cannot archive the log"]).await?;
    std::fs::remove_file(&directory)?;
    wait_for_problems(&cluster, &[]).await
}

#[tokio::test]
async fn manifest_whose_file_no_origin_has_is_not_published() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let options = ClusterOptions { origin_count: 2, ..ClusterOptions::new(XORCAST, VenueParameters::reference(50)) };
    let mut cluster = LocalCluster::start(options).await?;
    let clip = ClipContent { clip_id: "goal".to_owned(), content: vec![7; 200_000].into(), forecast_weight: 1.0 };
    let (api, publications) = (cluster.operator.api.clone(), [cluster.operator.upload_clip(clip.clone()).await?]);
    let origins = [0, 1].map(NodeId::Origin);
    for origin in origins {
        cluster.kill_node(origin).await;
    }
    cluster.recover_nodes(xorcast_harness::ProcessKind::Origin, true).await?;
    // An origin that does not answer yet can have the file, so each attempt has its own clip ID.
    let attempt_count = std::cell::Cell::new(0);
    wait_until("a refusal", TIMEOUT, || async {
        let clip_id = attempt_count.replace(attempt_count.get() + 1).to_string();
        let result = api.publish_clips(&[xorcast_api::Publication { clip_id, ..publications[0].clone() }]).await;
        Ok(result.is_err_and(|error| error.to_string().contains("no origin has the file")))
    })
    .await?;
    assert!(api.publish_clips(&publications).await.is_err());

    cluster.kill_node(origins[0]).await;
    cluster.operator.upload_clip(clip).await?;
    api.publish_clips(&publications).await?;
    Ok(())
}

#[tokio::test]
async fn batch_is_not_published_if_no_origin_has_the_file_of_a_staged_part() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let options = ClusterOptions { origin_count: 1, ..ClusterOptions::new(XORCAST, VenueParameters::reference(50)) };
    let cluster = LocalCluster::start(options).await?;
    let upload_clip = |clip_id: &str, byte: u8| {
        let clip = ClipContent { clip_id: clip_id.into(), content: vec![byte; 200_000].into(), forecast_weight: 1.0 };
        cluster.operator.upload_clip(clip)
    };
    let (api, first) = (&cluster.operator.api, [upload_clip("goal", 7).await?]);
    api.publish_part(BatchPart { batch_id: 1, part_index: 0, is_last: false }, &first).await?;
    for entry in std::fs::read_dir(cluster.get_data_directory(NodeId::Origin(0)).join("clips"))? {
        std::fs::remove_file(entry?.path())?;
    }
    let (last_part, last) = (BatchPart { batch_id: 1, part_index: 1, is_last: true }, [upload_clip("save", 8).await?]);
    let error = api.publish_part(last_part, &last).await.unwrap_err();
    assert!(error.to_string().contains("\"goal\": no origin has the file"), "{error}");
    assert!(api.list_clips().await?.is_empty());

    upload_clip("goal", 7).await?;
    assert_eq!(api.publish_part(last_part, &last).await?.len(), 2);
    Ok(())
}

#[tokio::test]
async fn api_confirms_a_publication_only_with_two_copies_unless_one_is_allowed() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let options = ClusterOptions { origin_count: 2, ..ClusterOptions::new(XORCAST, VenueParameters::reference(50)) };
    let mut cluster = LocalCluster::start(options).await?;
    let (mut config, token) = (cluster.setup.config.clone(), cluster.setup.issue_token(xorcast_net::Scope::Editor));
    let api = xorcast_api::ApiClient::for_cluster(&config, &token)?;
    config.origins.truncate(1);
    let publisher = xorcast_origin_client::Publisher::new(&config, &token)?;
    let upload_to_first_origin = async |byte: u8| {
        let manifest =
            publisher.upload_clip(&xorcast_origin_client::ClipContent::Bytes(vec![byte; 200_000].into()), None).await?;
        let (clip_id, details) = (byte.to_string(), Default::default());
        anyhow::Ok([xorcast_api::Publication {
            clip_id,
            manifest,
            details,
            forecast_weight: None,
            expected_version: Default::default(),
        }])
    };
    let clip = api.publish_clips(&upload_to_first_origin(1).await?).await?.remove(0);
    let directory = cluster.get_data_directory(NodeId::Origin(1)).join("clips");
    assert!(directory.join(xorcast_coding::format_hash(&clip.encoding_hash)).exists());

    cluster.kill_node(NodeId::Origin(1)).await;
    let publications = upload_to_first_origin(2).await?;
    let error = api.clone().with_retry_timeout(Duration::ZERO).publish_clips(&publications).await.unwrap_err();
    assert!(error.to_string().contains("1 of the 2 required origins"), "{error}");
    assert_eq!(api.list_clips().await?.len(), 1);
    api.allow_single_copy().publish_clips(&publications).await?;
    Ok(())
}

#[tokio::test]
async fn origin_stores_the_revocations_once_it_can_write_again() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = LocalCluster::start(ClusterOptions::new(XORCAST, VenueParameters::reference(50))).await?;
    let directory = cluster.get_data_directory(NodeId::Origin(0));
    let token_id = cluster.setup.issue_token(xorcast_net::Scope::Editor).read_unverified_claims()?.id;
    let path = directory.join("revoked-tokens");
    // The origin can write the file meanwhile.
    while std::fs::create_dir(&path).is_err() {
        std::fs::remove_file(&path)?;
    }
    cluster.operator.api.revoke_token(token_id).await?;
    let clip = ClipContent { clip_id: "goal".to_owned(), content: vec![7; 1000].into(), forecast_weight: 1.0 };
    cluster.operator.publish_clips([clip]).await?;
    std::fs::remove_dir(&path)?;
    let is_stored = || async { Ok(std::fs::read_to_string(&path)?.contains(&token_id.to_string())) };
    wait_until(&path.to_string_lossy(), TIMEOUT, is_stored).await?;
    Ok(())
}
