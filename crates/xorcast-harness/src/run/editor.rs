//! Publishes the workload's clips, and records each version with the publisher's own hash.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt};
use xorcast_api::{CellForecast, ClipDetails, LowRendition, Publication};
use xorcast_coding::{format_hash, hash_bytes};
use xorcast_proto::{Geometry, Manifest, Rendition, Signed};
use xorcast_workload::{EventKind, VersionRecord, Workload};

use super::clock::MatchClock;
use crate::Operator;
use crate::operator::POLL_INTERVAL;

const CONCURRENT_UPLOADS: usize = 8;
const CLIPS_PER_COMMIT: usize = 100;
const RETRY_TIMEOUT_S: f64 = 300.0;

#[derive(Clone)]
pub struct Editor {
    pub workload: Arc<Workload>,
    pub operator: Operator,
    pub geometry: Geometry,
}

impl Editor {
    /// Publishes the clips that precede placement. Calls `report_progress` with the number of uploaded clips.
    pub async fn publish_library(&self, report_progress: impl Fn(usize)) -> Result<Vec<VersionRecord>> {
        let uploads = futures_util::stream::iter(list_library_clips(&self.workload));
        let mut uploads = uploads.map(|clip| self.upload_version(clip, 1)).buffered(CONCURRENT_UPLOADS);
        let (mut publications, mut records) = (Vec::new(), Vec::new());
        while let Some((publication, renditions)) = uploads.try_next().await? {
            publications.push(publication);
            records.extend(renditions);
            report_progress(publications.len());
        }
        for batch in publications.chunks(CLIPS_PER_COMMIT) {
            self.operator.api.publish_clips(batch).await?;
        }
        let forecasts = self.workload.cell_forecasts.iter().cloned();
        let forecasts =
            forecasts.map(|(cell, clip_id, forecast_weight)| CellForecast { cell, clip_id, forecast_weight });
        self.operator.api.set_cell_forecasts(&Vec::from_iter(forecasts)).await?;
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

    pub async fn publish_versions(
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
            let renditions = loop {
                match self.publish_version(clip, version).await {
                    Err(_) if clock.get_time_s() < time_s + RETRY_TIMEOUT_S => tokio::time::sleep(POLL_INTERVAL).await,
                    result => break result?,
                }
            };
            let published_at_s = Some(clock.get_time_s());
            records.extend(renditions.into_iter().map(|record| VersionRecord { published_at_s, ..record }));
        }
        Ok(records)
    }

    async fn publish_version(&self, clip: usize, version: u32) -> Result<Vec<VersionRecord>> {
        let (publication, records) = self.upload_version(clip, version).await?;
        self.operator.api.publish_clips(&[publication]).await?;
        Ok(records)
    }

    /// Returns a record for each rendition.
    async fn upload_version(&self, clip: usize, version: u32) -> Result<(Publication, Vec<VersionRecord>)> {
        let uploads =
            self.workload.list_renditions().iter().map(|&rendition| self.upload_file(clip, version, rendition));
        let (mut manifests, records): (Vec<_>, Vec<_>) = try_join_all(uploads).await?.into_iter().unzip();
        let manifest = manifests.remove(0);
        let low_rendition = manifests.pop().map(|manifest| LowRendition { manifest, media_type: Default::default() });
        let xorcast_workload::Clip { id: clip_id, forecast_weight, .. } = self.workload.clips[clip].clone();
        let details = ClipDetails { low_rendition, ..ClipDetails::default() };
        Ok((
            Publication {
                clip_id,
                manifest,
                forecast_weight: Some(forecast_weight),
                details,
                expected_version: Default::default(),
            },
            records,
        ))
    }

    async fn upload_file(
        &self,
        clip: usize,
        version: u32,
        rendition: Rendition,
    ) -> Result<(Signed<Manifest>, VersionRecord)> {
        let (workload, clip_id) = (self.workload.clone(), self.workload.clips[clip].id.clone());
        let (size_bytes, playback) =
            (workload.get_rendition_size(clip, rendition), workload.build_playback(clip, rendition, self.geometry));
        let (hash, content) = tokio::task::spawn_blocking(move || {
            let content = workload.generate_content(clip, version, rendition, size_bytes as usize);
            (format_hash(&hash_bytes(&content)), content.into())
        })
        .await?;
        let manifest = self.operator.upload_file(&clip_id, content, playback).await?;
        Ok((manifest, VersionRecord { clip_id, version, size_bytes, hash, published_at_s: None, rendition }))
    }
}

/// Returns the indexes of the clips that are published before placement.
pub fn list_library_clips(workload: &Workload) -> Vec<usize> {
    (0..workload.clips.len()).filter(|&clip| workload.clips[clip].published_at_s.is_none()).collect()
}
