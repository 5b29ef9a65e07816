//! Every clip version of the workload, encoded once and shared by the origins and all caches.

use std::sync::{Arc, OnceLock};

use xorcast_coding::SigningKey;
use xorcast_control::Publication;
use xorcast_origin_core::{ClipPieces, MemoryClip};
use xorcast_proto::{ContentId, Geometry, Layout, Rendition};
use xorcast_workload::{EventKind, Workload};

pub(crate) struct Version {
    /// Index into the workload's clips.
    pub clip: usize,
    /// Negative infinity for a version that is published before placement.
    pub publish_time_s: f64,
    pub publication: Publication,
    pub pieces: Arc<MemoryClip>,
    layout: OnceLock<Layout>,
}

pub(crate) struct Library {
    /// In order of publishing, which is the order in which the coordinator assigns content IDs from 0.
    pub versions: Vec<Version>,
}

impl Library {
    /// Each version has as many pieces of `payload_geometry` as its nominal size has of `nominal_geometry`.
    /// So has each of its segments.
    pub fn new(workload: &Workload, nominal_geometry: Geometry, payload_geometry: Geometry, key: &SigningKey) -> Self {
        let first_times = workload.clips.iter().map(|clip| clip.published_at_s.unwrap_or(f64::NEG_INFINITY));
        let mut schedule: Vec<_> = first_times.enumerate().collect();
        schedule.extend(workload.events.iter().filter_map(|event| match event.kind {
            EventKind::Republish { clip } => Some((clip, event.time_s)),
            _ => None,
        }));
        schedule.sort_by(|left, right| left.1.total_cmp(&right.1));
        let mut version_counts = vec![0; workload.clips.len()];
        let build_version = |(index, publish_time_s): (usize, f64)| {
            let clip = &workload.clips[index];
            let byte_count = clip.size_bytes.div_ceil(nominal_geometry.piece_bytes()) * payload_geometry.piece_bytes();
            version_counts[index] += 1;
            let content =
                workload.generate_content(index, version_counts[index], Rendition::Original, byte_count as usize);
            let mut playback = workload.build_playback(index, Rendition::Original, nominal_geometry);
            playback.iter_mut().for_each(|playback| playback.extents[0].end = byte_count);
            let pieces =
                MemoryClip::new(content, payload_geometry, playback).expect("a scaled workload has valid clip sizes");
            let publication = Publication {
                details: Default::default(),
                clip_id: clip.id.clone(),
                manifest: key.sign(pieces.get_manifest().clone()),
                forecast_weight: Some(clip.forecast_weight),
            };
            Version { clip: index, publish_time_s, publication, pieces: Arc::new(pieces), layout: OnceLock::new() }
        };
        Self { versions: schedule.into_iter().map(build_version).collect() }
    }

    pub fn get_version(&self, content: ContentId) -> &Version {
        &self.versions[content.0 as usize]
    }

    /// Call before a cache stores pieces of `layout`.
    pub fn register_layout(&self, layout: Layout) {
        let registered = self.get_version(layout.content).layout.get_or_init(|| layout);
        assert_eq!(*registered, layout, "a layout changed after a phone had stored pieces of it");
    }

    pub fn get_placed_version(&self, content: ContentId) -> Option<(&Layout, &MemoryClip)> {
        let version = self.get_version(content);
        Some((version.layout.get()?, &version.pieces))
    }
}
