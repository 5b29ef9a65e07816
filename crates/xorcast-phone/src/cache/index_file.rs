//! The cache's index on disk: one record of [`crate::files`], in two copies.
//!
//! The copies are overwritten in place, one after the other. One is therefore always intact, and an eviction works on
//! a full disk.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use serde::{Deserialize, Serialize};
use xorcast_proto::{Layout, Role};

use super::index::{Fingerprint, Index, Slot, StoredClip};
use crate::files::{RecordFormat, open_data_file};

const INDEX_FILES: [&str; 2] = ["index", "index.copy"];
/// The version also covers the `pieces` file, and the function from roles to piece lists.
const FORMAT: RecordFormat = RecordFormat { name: "cache", magic: *b"XCPC", version: 1 };

#[derive(Serialize, Deserialize)]
struct IndexRecord {
    piece_bytes: usize,
    role: Role,
    clips: Vec<ClipRecord>,
}

#[derive(Serialize, Deserialize)]
struct ClipRecord {
    layout: Layout,
    fingerprint: Fingerprint,
    /// The first slot and the length of each run of consecutive slots, in list order.
    extents: Vec<(Slot, u32)>,
}

pub(super) fn encode_index(piece_bytes: usize, index: &Index) -> Vec<u8> {
    let build_record = |clip: &StoredClip| {
        let runs = clip.slots.chunk_by(|slot, next_slot| slot + 1 == *next_slot);
        let extents = runs.map(|run| (run[0], run.len() as u32)).collect();
        ClipRecord { layout: clip.layout, fingerprint: clip.fingerprint, extents }
    };
    FORMAT.encode_record(&IndexRecord {
        piece_bytes,
        role: index.role,
        clips: index.clips.values().map(build_record).collect(),
    })
}

pub(super) fn save_index(directory: &Path, index_bytes: &[u8]) -> io::Result<()> {
    let mut names = INDEX_FILES;
    // After an interrupted write, the only intact copy must be overwritten last.
    if matches!(FORMAT.load_record::<IndexRecord>(&directory.join(names[1])), Ok(None)) {
        names.reverse();
    }
    for name in names {
        let mut file = open_data_file(&directory.join(name))?;
        file.write_all(index_bytes)?;
        file.set_len(index_bytes.len() as u64)?;
        file.sync_data()?;
    }
    File::open(directory)?.sync_all()
}

/// The cache then opens empty.
pub(crate) fn clear_index(directory: &Path) -> io::Result<()> {
    save_index(directory, &[])
}

/// Returns the piece size and the index, or `None` if both copies are missing or damaged.
pub(super) fn load_index(directory: &Path) -> io::Result<Option<(usize, Index)>> {
    let record = INDEX_FILES.iter().find_map(|name| FORMAT.load_record(&directory.join(name)).transpose());
    let Some(IndexRecord { piece_bytes, role, clips }) = record.transpose()? else {
        return Ok(None);
    };
    let mut index = Index::default();
    for ClipRecord { layout, fingerprint, extents } in clips {
        let slots = extents.into_iter().flat_map(|(first, length)| first..first.saturating_add(length)).collect();
        index.insert_clip(role, StoredClip::new(role, layout, fingerprint, slots));
    }
    index.committed_slot_count = index.slot_count;
    Ok(Some((piece_bytes, index)))
}
