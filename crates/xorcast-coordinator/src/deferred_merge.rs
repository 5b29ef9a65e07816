//! Completes, once the cluster is idle, the merge of an origin's configuration that began during a match.
//!
//! The replicas store nothing about it: each origin keeps the settings that it has had to replace, and reports them.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::io;
use std::time::Duration;

use xorcast_net::{ClusterConfig, NodeSample};

use crate::context::Context;
use crate::origin_memory::{commit_lost_changes, fetch_origin_memory, list_unmerged_origins, parse_configs};
use crate::restore::allows_unsafe_merge;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub async fn run_deferred_merges(context: &Context) -> Infallible {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        context.wait_until_ready().await;
        if let Err(error) = merge_deferred_settings(context).await {
            tracing::debug!(%error, "cannot merge the deferred settings");
        }
    }
}

/// Does nothing while an origin that has returned is down again, because it can remember the last settings.
pub async fn merge_deferred_settings(context: &Context) -> io::Result<()> {
    let reports = list_deferral_reports(context, &context.get_latest_config());
    if !allows_unsafe_merge(&context.venue.read_state())
        || reports.iter().any(|(_, has_deferred)| has_deferred.is_none())
        || reports.iter().all(|&(_, has_deferred)| has_deferred == Some(false))
    {
        return Ok(());
    }
    let mut configs = Vec::new();
    for (origin_index, _) in reports {
        let memory = fetch_origin_memory(context, origin_index).await?;
        configs.extend(parse_configs(&memory)?.into_iter().map(|config| (origin_index, config)));
    }
    // Earlier settings must not take effect even briefly, because their addresses would stop a server.
    configs.sort_by_key(|(_, config)| Reverse(config.get_settings_revision()));
    for (origin_index, config) in configs {
        commit_lost_changes(context, origin_index.into(), &config).await?;
    }
    Ok(())
}

/// Returns whether `current` is the result of a merge that can have deferred settings.
pub fn may_have_deferred_settings(context: &Context, current: &ClusterConfig) -> bool {
    current.settings_revision.is_some()
        && list_deferral_reports(context, current).iter().any(|&(_, has_deferred)| has_deferred != Some(false))
}

/// Lists each origin whose memory has been merged, with whether it has later settings than `current`, or with `None` if
/// it does not answer. The list is empty unless the settings of `current` are from before a restore.
fn list_deferral_reports(context: &Context, current: &ClusterConfig) -> Vec<(u8, Option<bool>)> {
    let min_revision = context.venue.read_state().get_min_config_revision();
    if current.get_settings_revision() >= min_revision {
        return Vec::new();
    }
    let has_deferred = |sample: &NodeSample| {
        !sample.report.unapplied_changes.is_empty()
            || (current.get_settings_revision() + 1..min_revision).contains(&sample.config.get_settings_revision())
    };
    let (unmerged_origins, survey) = (list_unmerged_origins(context), context.origin_survey.lock());
    let get_sample = |index: u8| survey.0.get(usize::from(index))?.as_ref().ok();
    (0..current.origins.len() as u8)
        .filter(|index| !unmerged_origins.contains(index))
        .map(|index| (index, get_sample(index).map(has_deferred)))
        .collect()
}
