//! What the harness does as the venue's operator and editor.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::Instant;
use xorcast_api::{ApiClient, Clip, Phase, Publication};
use xorcast_cluster::ClusterSetup;
use xorcast_net::Scope;
use xorcast_origin_client::Publisher;
use xorcast_proto::{Manifest, Playback, ReplicaIndex, Signed};

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Origins poll the phase, and have the new one within this time.
pub(crate) const PHASE_PROPAGATION_DELAY: Duration = Duration::from_secs(1);
const ALLOCATION_TIMEOUT: Duration = Duration::from_secs(60);

/// Polls `is_done` until it returns `true`. The timeout error names `description` and the last error of `is_done`.
pub async fn wait_until<F: Future<Output = Result<bool>>>(
    description: &str,
    timeout: Duration,
    mut is_done: impl FnMut() -> F,
) -> Result<()> {
    let deadline = Instant::now() + timeout;
    loop {
        match is_done().await {
            Ok(true) => return Ok(()),
            _ if Instant::now() < deadline => tokio::time::sleep(POLL_INTERVAL).await,
            Ok(false) => bail!("timed out after {timeout:.0?} waiting for {description}"),
            Err(error) => bail!("timed out after {timeout:.0?} waiting for {description}: {error:#}"),
        }
    }
}

/// A clip version to publish.
#[derive(Clone, Debug)]
pub struct ClipContent {
    pub clip_id: String,
    pub content: Bytes,
    pub forecast_weight: f64,
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Operator {
    pub api: ApiClient,
    publisher: Publisher,
    replica_count: usize,
}

impl Operator {
    pub fn new(setup: &ClusterSetup) -> Result<Self> {
        let (config, token) = (&setup.config, setup.issue_token(Scope::Operator));
        // Workloads publish during their origin faults.
        let api = ApiClient::for_cluster(config, &token)?.allow_single_copy();
        let publisher = Publisher::new(config, &token)?.allow_single_copy();
        Ok(Self { api, publisher, replica_count: config.coordinators.len() })
    }

    /// Stores a file at the origins. The caller commits a publication with the returned manifest.
    pub async fn upload_file(
        &self,
        clip_id: &str,
        content: Bytes,
        playback: Option<Playback>,
    ) -> Result<Signed<Manifest>> {
        self.publisher
            .upload_clip(&content.into(), playback.as_ref())
            .await
            .with_context(|| format!("cannot upload {clip_id:?}"))
    }

    /// Stores the clip as one segment. The caller commits the returned publication.
    pub async fn upload_clip(&self, clip: ClipContent) -> Result<Publication> {
        let ClipContent { clip_id, content, forecast_weight } = clip;
        let manifest = self.upload_file(&clip_id, content, None).await?;
        Ok(Publication {
            clip_id,
            manifest,
            forecast_weight: Some(forecast_weight),
            details: Default::default(),
            expected_version: Default::default(),
        })
    }

    /// Publishes `clips` in one commit, and waits until the allocation includes them.
    pub async fn publish_clips(&self, clips: impl IntoIterator<Item = ClipContent>) -> Result<Vec<Clip>> {
        let mut publications = Vec::new();
        for clip in clips {
            publications.push(self.upload_clip(clip).await?);
        }
        let clips = self.api.publish_clips(&publications).await?;
        self.wait_for_allocation().await?;
        Ok(clips)
    }

    pub async fn wait_for_allocation(&self) -> Result<()> {
        let is_current = || async { Ok(self.api.get_placement_progress().await?.is_allocation_current) };
        wait_until("the allocation", ALLOCATION_TIMEOUT, is_current).await
    }

    /// Sets the phase to live, and waits until the origins enforce it.
    pub async fn start_match(&self) -> Result<()> {
        self.api.set_phase(Phase::Live).await?;
        tokio::time::sleep(PHASE_PROPAGATION_DELAY).await;
        Ok(())
    }

    /// Returns the leader of the highest term known to the first majority that answers, or to all that answer.
    pub async fn find_leader(&self) -> Option<usize> {
        let get_status = |index| self.api.get_replica_status(ReplicaIndex(index as u8));
        let responses: FuturesUnordered<_> = (0..self.replica_count).map(get_status).collect();
        let statuses = responses.filter_map(|response| std::future::ready(response.ok()));
        let statuses: Vec<_> = statuses.take(self.replica_count / 2 + 1).collect().await;
        let (_, leader) = statuses.iter().filter_map(|status| Some((status.term, status.leader?))).max()?;
        Some(leader.0.into())
    }
}
