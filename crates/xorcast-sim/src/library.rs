//! Every clip version of the workload, encoded once and shared by the origins and all caches.

use std::sync::{Arc, OnceLock};

use xorcast_coding::SigningKey;
use xorcast_origin_core::{ClipPieces, MemoryClip};
use xorcast_proto::{ContentId, Geometry, Layout, Manifest, Rendition, Signed};
use xorcast_workload::{EventKind, Workload};

/// One rendition of a clip version.
pub(crate) struct Version {
    /// Index into the workload's clips.
    pub clip: usize,
    /// Negative infinity for a version that is published before placement.
    pub publish_time_s: f64,
    pub rendition: Rendition,
    pub manifest: Signed<Manifest>,
    pub pieces: Arc<MemoryClip>,
    layout: OnceLock<Layout>,
}

pub(crate) struct Library {
    /// In order of publishing, which is the order in which the coordinator assigns content IDs from 0.
    /// A low rendition follows its original.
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
        let mut versions = Vec::new();
        for (clip, publish_time_s) in schedule {
            version_counts[clip] += 1;
            for &rendition in workload.list_renditions() {
                let size_bytes = workload.get_rendition_size(clip, rendition);
                let byte_count = match payload_geometry == nominal_geometry {
                    true => size_bytes,
                    false => size_bytes.div_ceil(nominal_geometry.piece_bytes()) * payload_geometry.piece_bytes(),
                };
                let content = workload.generate_content(clip, version_counts[clip], rendition, byte_count as usize);
                let mut playback = workload.build_playback(clip, rendition, nominal_geometry);
                playback.iter_mut().for_each(|playback| playback.extents[0].end = byte_count);
                let pieces = MemoryClip::new(content, payload_geometry, playback);
                let pieces = Arc::new(pieces.expect("a scaled workload has valid clip sizes"));
                let manifest = key.sign(pieces.get_manifest().clone());
                versions.push(Version { clip, publish_time_s, rendition, manifest, pieces, layout: OnceLock::new() });
            }
        }
        Self { versions }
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
