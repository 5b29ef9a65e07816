//! The placement before the match, in which each phone enrols and reports its whole fill at once.

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt};
use xorcast_coding::Listing;
use xorcast_config::{ClusterConfig, ServerRole};
use xorcast_net::{Connector, MessageReader, MessageWriter};
use xorcast_proto::{
    Assignment, AssignmentEntry, CatalogMessage, CatalogRequest, CellId, CoordinatorMessage, Holding, PhoneMessage,
};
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

/// `fill_cache` gets the phone's index and its assignment, and returns a result and the placement report.
async fn enrol_phones<T: Send + 'static>(
    config: &'static ClusterConfig,
    phones: impl Iterator<Item = (String, CellId, u64)>,
    fill_cache: impl Fn(usize, Assignment) -> (T, PhoneMessage) + Copy + Send + Sync + 'static,
) -> Result<Vec<T>> {
    let enrol_phone = move |index: usize, (token, ticket_cell, quota_bytes): (String, _, _)| async move {
        let (mut reader, mut writer) = connect_phone(config, index, &token).await?;
        writer.send(&PhoneMessage::Enrol { ticket_cell, quota_bytes, options: Default::default() }).await?;
        let (result, report) = loop {
            if let CoordinatorMessage::Assignment(assignment) = reader.receive().await? {
                break fill_cache(index, *assignment);
            }
        };
        writer.send(&report).await?;
        while !matches!(reader.receive().await?, CoordinatorMessage::PlacementRecorded { .. }) {}
        anyhow::Ok(result)
    };
    let spawn_task = |(index, phone)| async move {
        let result = tokio::spawn(tokio::time::timeout(PHONE_TIMEOUT, enrol_phone(index, phone))).await?;
        result.map_err(Into::into).flatten().with_context(|| format!("cannot enrol the phone with index {index}"))
    };
    futures_util::stream::iter(phones.enumerate()).map(spawn_task).buffered(CONCURRENT_PHONE_COUNT).try_collect().await
}

/// Returns the phones in the workload's order. `tokens` has that order too.
pub async fn enrol_workload_phones(
    context: &'static ExternalContext<'static>,
    workload: &Workload,
    config: &'static ClusterConfig,
    tokens: impl Iterator<Item = String>,
) -> Result<Vec<FilledPhone>> {
    let phones = tokens.zip(&workload.phones).map(|(token, phone)| (token, phone.ticket_cell, phone.storage_bytes));
    enrol_phones(config, phones, move |index, assignment| context.fill_phone(index, assignment)).await
}

/// These phones only enlarge the replicated state.
pub async fn enrol_other_phones(
    config: &'static ClusterConfig,
    cell: CellId,
    tokens: impl Iterator<Item = String>,
) -> Result<()> {
    let report_assignment = |_, assignment: Assignment| {
        let to_holding = |entry: AssignmentEntry| Holding {
            content: entry.layout.content,
            prefix_length: entry.piece_count,
            retracted: Vec::new(),
        };
        let holdings = assignment.entries.into_iter().map(to_holding).collect();
        ((), PhoneMessage::ReportPlacement { sequence: 1, is_full: true, holdings })
    };
    let phones = tokens.map(|token| (token, cell, config.venue.typical_quota_bytes));
    enrol_phones(config, phones, report_assignment).await.map(drop)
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
