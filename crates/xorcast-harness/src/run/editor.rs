//! Publishes the workload's clips, and records each version with the publisher's own hash.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt};
use xorcast_api::Publication;
use xorcast_coding::{format_hash, hash_bytes};
use xorcast_proto::Rendition;
use xorcast_workload::{EventKind, VersionRecord, Workload};

use super::clock::MatchClock;
use crate::operator::POLL_INTERVAL;
use crate::{ClipContent, Operator};

const CONCURRENT_UPLOADS: usize = 8;
const CLIPS_PER_COMMIT: usize = 100;
const RETRY_TIMEOUT_S: f64 = 300.0;

#[derive(Clone)]
pub struct Editor {
    pub workload: Arc<Workload>,
    pub operator: Operator,
}

impl Editor {
    /// Publishes the clips that precede placement. Calls `report_progress` with the number of uploaded clips.
    pub async fn publish_library(&self, report_progress: impl Fn(usize)) -> Result<Vec<VersionRecord>> {
        let uploads = futures_util::stream::iter(list_library_clips(&self.workload));
        let mut uploads = uploads.map(|clip| self.upload_version(clip, 1)).buffered(CONCURRENT_UPLOADS);
        let (mut publications, mut records) = (Vec::new(), Vec::new());
        while let Some((publication, record)) = uploads.try_next().await? {
            publications.push(publication);
            records.push(record);
            report_progress(records.len());
        }
        for batch in publications.chunks(CLIPS_PER_COMMIT) {
            self.operator.api.publish_clips(batch).await?;
        }
        Ok(records)
    }

    /// Publishes the other clips, and replays the `republish` events, at their times.
    pub async fn replay_publications(self, clock: MatchClock) -> Result<Vec<VersionRecord>> {
        let mut schedules: BTreeMap<usize, Vec<f64>> = BTreeMap::new();
        for (index, clip) in self.workload.clips.iter().enumerate() {
            schedules.extend(clip.published_at_s.map(|time_s| (index, vec![time_s])));
        }
        for event in &self.workload.events {
            if let EventKind::Republish { clip } = event.kind {
                schedules.entry(clip).or_default().push(event.time_s);
            }
        }
        let clips = schedules.into_iter().map(|(clip, times_s)| self.publish_versions(clock, clip, times_s));
        Ok(try_join_all(clips).await?.concat())
    }

    async fn publish_versions(
        &self,
        clock: MatchClock,
        clip: usize,
        mut times_s: Vec<f64>,
    ) -> Result<Vec<VersionRecord>> {
        times_s.sort_by(f64::total_cmp);
        let first_version = if self.workload.clips[clip].published_at_s.is_some() { 1 } else { 2 };
        let mut records = Vec::new();
        for (version, time_s) in (first_version..).zip(times_s) {
            clock.sleep_until(time_s).await;
            // The workload can have crashed the quorum or every origin.
            let record = loop {
                match self.publish_version(clip, version).await {
                    Err(_) if clock.get_time_s() < time_s + RETRY_TIMEOUT_S => tokio::time::sleep(POLL_INTERVAL).await,
                    result => break result?,
                }
            };
            records.push(VersionRecord { published_at_s: Some(clock.get_time_s()), ..record });
        }
        Ok(records)
    }

    async fn publish_version(&self, clip: usize, version: u32) -> Result<VersionRecord> {
        let (publication, record) = self.upload_version(clip, version).await?;
        self.operator.api.publish_clips(&[publication]).await?;
        Ok(record)
    }

    async fn upload_version(&self, clip: usize, version: u32) -> Result<(Publication, VersionRecord)> {
        let workload = self.workload.clone();
        let xorcast_workload::Clip { id: clip_id, size_bytes, forecast_weight, .. } = workload.clips[clip].clone();
        let (hash, content) = tokio::task::spawn_blocking(move || {
            let content = workload.generate_content(clip, version, Rendition::Original, size_bytes as usize);
            (format_hash(&hash_bytes(&content)), content.into())
        })
        .await?;
        let record = VersionRecord {
            clip_id: clip_id.clone(),
            version,
            size_bytes,
            hash,
            published_at_s: None,
            rendition: Rendition::Original,
        };
        Ok((self.operator.upload_clip(ClipContent { clip_id, content, forecast_weight }).await?, record))
    }
}

/// Returns the indexes of the clips that are published before placement.
pub fn list_library_clips(workload: &Workload) -> Vec<usize> {
    (0..workload.clips.len()).filter(|&clip| workload.clips[clip].published_at_s.is_none()).collect()
}
