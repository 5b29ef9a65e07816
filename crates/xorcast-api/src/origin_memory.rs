//! What an origin remembers of the replicated state, so that the replicas get it back after a restore from a backup.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xorcast_proto::{ContentId, Hash, Layout};

/// The path at which an origin serves its [`OriginMemory`].
pub const ORIGIN_MEMORY_PATH: &str = "/v1/memory";
/// The path at which a replica answers a [`CatalogRecordQuery`].
pub const CATALOG_RECORD_PATH: &str = "/v1/origin-catalog-record";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedFile {
    pub clip_id: String,
    #[serde(with = "hex")]
    pub encoding_hash: Hash,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedToken {
    pub token: crate::StaffToken,
    /// The public key that verifies the token.
    #[serde(with = "hex")]
    pub signer: [u8; 32],
}

/// An origin stores the latest record, and deletes none of its files.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogRecord {
    /// The write revision of the state.
    pub revision: u64,
    /// The ID of the state's Raft history, or a later term of it. A new history must exceed it.
    #[serde(default)]
    pub history_id: u64,
    /// The state's last write revision from before its upgrade to format version 4, or zero.
    #[serde(default)]
    pub upgrade_revision: u64,
    pub next_content: ContentId,
    /// Every rendition of every current version, with the changes that a restore has undone until the phase is set.
    pub current_files: Vec<RecordedFile>,
    /// The files that a restore has dropped from the catalog, until their clips are published again or taken down.
    pub retained_files: Vec<RecordedFile>,
    /// By clip ID, the revision of the last publication or takedown that the record accounts for.
    #[serde(default)]
    pub clip_revisions: BTreeMap<String, u64>,
    /// They link each token to its issuer, whose revocation must reach it.
    #[serde(default)]
    pub staff_tokens: Vec<RecordedToken>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrozenLayout {
    pub layout: Layout,
    /// The encoding hash of the layout's content.
    #[serde(with = "hex")]
    pub hash: Hash,
}

/// A [`FrozenLayout`], and how much of its content a phone with the typical quota stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedAllocation {
    pub layout: Layout,
    #[serde(with = "hex")]
    pub hash: Hash,
    #[serde(default)]
    pub millipiece_count: u32,
}

impl From<FrozenLayout> for RecordedAllocation {
    fn from(FrozenLayout { layout, hash }: FrozenLayout) -> Self {
        Self { layout, hash, millipiece_count: 0 }
    }
}

/// What an origin stores. The replicated log has its two parts in separate commands.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginRecord {
    #[serde(flatten)]
    pub catalog: CatalogRecord,
    /// Empty until a phone has enrolled.
    #[serde(default)]
    pub layouts: Vec<RecordedAllocation>,
}

impl OriginRecord {
    /// Orders the records. A layout follows its publication, so it can be the only change.
    pub fn get_position(&self) -> (u64, Option<ContentId>) {
        (self.catalog.revision, self.layouts.iter().map(|frozen| frozen.layout.content).max())
    }
}

/// The answer is a later [`OriginRecord`], or `null`. After a restore, the replica first reads the origin's memory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogRecordQuery {
    pub origin_index: u8,
    /// The origin's own, because a restored cluster can have an earlier one.
    pub http_address: String,
    /// That of the stored record.
    pub revision: u64,
    /// The highest content ID among its layouts.
    #[serde(default)]
    pub last_layout: Option<ContentId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginMemory {
    pub origin_index: u8,
    /// The origin's `cluster.toml`.
    pub config: String,
    /// `config` with the changes of the revisions that it has replaced at the origin, if it lacks any.
    #[serde(default)]
    pub superseded_config: Option<String>,
    pub revoked_token_ids: Vec<u64>,
    pub catalog: CatalogRecord,
    #[serde(default)]
    pub layouts: Vec<RecordedAllocation>,
}
