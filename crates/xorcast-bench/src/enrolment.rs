//! The placement before the match, in which each phone enrols and reports its whole fill at once.

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt};
use xorcast_coding::Listing;
use xorcast_config::{ClusterConfig, ServerRole};
use xorcast_net::{Connector, MessageReader, MessageWriter};
use xorcast_proto::{CatalogMessage, CatalogRequest, CoordinatorMessage, PhoneMessage};
use xorcast_sim::{ExternalContext, FilledPhone};
use xorcast_workload::Workload;

const CONCURRENT_PHONE_COUNT: usize = 2000;
const MAX_MESSAGE_BYTES: usize = 16 << 20;
const PHONE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(60);

async fn connect_phone(config: &ClusterConfig, index: usize, token: &str) -> Result<(MessageReader, MessageWriter)> {
    let config = ClusterConfig { emulate_control_rtt: false, ..config.clone() };
    let address = &config.coordinators[index % config.coordinators.len()].phone_address;
    Ok(Connector::for_phone(&config, ServerRole::Coordinator, token.into())?
        .connect(address, MAX_MESSAGE_BYTES)
        .await?)
}

/// Returns the phones in the workload's order. `tokens` has that order too.
pub async fn enrol_phones(
    context: &'static ExternalContext<'static>,
    workload: &'static Workload,
    config: &'static ClusterConfig,
    tokens: impl Iterator<Item = String>,
) -> Result<Vec<FilledPhone>> {
    let enrol_phone = async move |index: usize, token: String| {
        let (mut reader, mut writer) = connect_phone(config, index, &token).await?;
        let xorcast_workload::Phone { ticket_cell, storage_bytes: quota_bytes, .. } = workload.phones[index];
        writer.send(&PhoneMessage::Enrol { ticket_cell, quota_bytes, options: Default::default() }).await?;
        let (phone, report) = loop {
            if let CoordinatorMessage::Assignment(assignment) = reader.receive().await? {
                break context.fill_phone(index, *assignment);
            }
        };
        writer.send(&report).await?;
        while !matches!(reader.receive().await?, CoordinatorMessage::PlacementRecorded { .. }) {}
        anyhow::Ok(phone)
    };
    let spawn_task = |(index, token)| async move {
        let result = tokio::spawn(tokio::time::timeout(PHONE_TIMEOUT, enrol_phone(index, token))).await?;
        result.map_err(Into::into).flatten().with_context(|| format!("cannot enrol the phone with index {index}"))
    };
    futures_util::stream::iter(tokens.enumerate()).map(spawn_task).buffered(CONCURRENT_PHONE_COUNT).try_collect().await
}

pub async fn fetch_listing(config: &ClusterConfig, token: &str) -> Result<Listing> {
    let (mut reader, mut writer) = connect_phone(config, 0, token).await?;
    let mut listing = Listing::default();
    loop {
        let CoordinatorMessage::Catalog(message) = reader.receive().await? else { continue };
        if let CatalogMessage::Buckets { summary, buckets } = *message {
            listing.replace_buckets(buckets);
            if listing.compute_digest() == summary.digest {
                return Ok(listing);
            }
        }
        writer.send(&PhoneMessage::Catalog(CatalogRequest::Buckets(listing.get_bucket_digests().to_vec()))).await?;
    }
}
