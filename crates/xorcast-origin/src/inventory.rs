//! What is known about the files of the store.

use std::collections::hash_map::Entry;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use xorcast_proto::Hash;

use crate::lock_mutex;
use crate::store::FileStamp;
use crate::store_error::StoreError;

#[derive(Default)]
pub struct Inventory {
    /// Notified after each change that can make a clip missing or intact.
    pub change_signal: Notify,
    /// Clips that were found damaged and have not been verified or replaced since.
    damaged: Mutex<FxHashMap<Hash, Instant>>,
    /// Each file's stamp before its latest verification, whatever the result.
    verified_stamps: Mutex<FxHashMap<Hash, FileStamp>>,
}

impl Inventory {
    pub fn record_damage(&self, encoding_hash: Hash, error: &StoreError) {
        if let Entry::Vacant(entry) = lock_mutex(&self.damaged).entry(encoding_hash) {
            entry.insert(Instant::now());
            tracing::error!(%error, "cannot read a clip");
            self.change_signal.notify_one();
        }
    }

    pub fn clear_damage(&self, encoding_hash: &Hash) {
        lock_mutex(&self.damaged).remove(encoding_hash);
        self.change_signal.notify_one();
    }

    pub fn is_damaged(&self, encoding_hash: &Hash) -> bool {
        lock_mutex(&self.damaged).contains_key(encoding_hash)
    }

    /// Returns the time since the damage was found.
    pub fn get_damage_age(&self, encoding_hash: &Hash) -> Option<Duration> {
        lock_mutex(&self.damaged).get(encoding_hash).map(Instant::elapsed)
    }

    pub fn record_verification(&self, encoding_hash: Hash, stamp: FileStamp) {
        lock_mutex(&self.verified_stamps).insert(encoding_hash, stamp);
    }

    pub fn is_verified(&self, encoding_hash: &Hash, stamp: FileStamp) -> bool {
        lock_mutex(&self.verified_stamps).get(encoding_hash) == Some(&stamp)
    }

    pub fn remove_clip(&self, encoding_hash: &Hash) {
        lock_mutex(&self.damaged).remove(encoding_hash);
        lock_mutex(&self.verified_stamps).remove(encoding_hash);
    }
}
