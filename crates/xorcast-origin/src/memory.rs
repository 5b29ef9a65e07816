//! Keeps the latest [`OriginRecord`] on disk.
//!
//! A restored cluster sends a new record only after it has read this one, and the new one lists the files that the
//! restore has dropped. So those files are referenced throughout, and the garbage collector keeps them.

use std::path::Path;
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};
use xorcast_api::{ApiClient, CatalogRecordQuery, ORIGIN_REPORT_INTERVAL, OriginRecord};
use xorcast_net::ClusterConfig;
use xorcast_proto::Hash;

use crate::state_file::StateFile;
use crate::{lock_mutex, run_blocking};

const RECORD_FILE: &str = "catalog-record.json";

#[derive(Serialize, Deserialize)]
struct StoredRecord<R> {
    cluster_id: String,
    record: R,
}

pub struct CatalogMemory {
    /// See [`xorcast_api::OriginMemory::superseded_config`].
    pub superseded_config: Option<String>,
    /// See [`xorcast_net::NodeReport::unapplied_changes`].
    pub unapplied_changes: Vec<String>,
    cluster_id: String,
    file: StateFile,
    record: Mutex<Arc<OriginRecord>>,
}

impl CatalogMemory {
    /// A missing or damaged file, or that of another cluster, counts as the record of an empty catalog.
    pub fn open(data_directory: &Path, config: &ClusterConfig) -> Self {
        let cluster_id = config.get_cluster_id();
        let merged = config.load_stored_changes(data_directory);
        let superseded_config = merged.as_ref().map(ClusterConfig::to_toml);
        let list_changes = |merged| config.list_changes(&ClusterConfig { trust: config.trust.clone(), ..merged });
        let path = data_directory.join(RECORD_FILE);
        let stored = serde_json::from_slice::<StoredRecord<_>>(&std::fs::read(&path).unwrap_or_default()).ok();
        let record = stored.filter(|stored| stored.cluster_id == cluster_id).map(|stored| stored.record);
        Self {
            superseded_config,
            unapplied_changes: merged.map(list_changes).unwrap_or_default(),
            cluster_id,
            file: StateFile::new(path),
            record: Mutex::new(Arc::new(record.unwrap_or_default())),
        }
    }

    pub fn get_record(&self) -> Arc<OriginRecord> {
        lock_mutex(&self.record).clone()
    }

    pub fn list_referenced_hashes(&self) -> Vec<Hash> {
        let record = &self.get_record().catalog;
        record.current_files.iter().chain(&record.retained_files).map(|file| file.encoding_hash).collect()
    }

    /// Polls one replica forever. `api` has only that replica's address.
    pub async fn follow_replica(self: Arc<Self>, origin_index: u8, http_address: String, api: ApiClient) {
        let mut is_acknowledging = false;
        loop {
            let (http_address, (revision, last_layout)) = (http_address.clone(), self.get_record().get_position());
            match api
                .query_catalog_record(&CatalogRecordQuery { origin_index, http_address, revision, last_layout })
                .await
            {
                Ok(Some(record)) if self.replace_record(record.clone()) => {
                    let memory = self.clone();
                    run_blocking(move || memory.save_record()).await;
                }
                Ok(_) => {}
                Err(error) => tracing::debug!(%error, "cannot read the catalog record"),
            }
            if self.file.take_retry() {
                let memory = self.clone();
                run_blocking(move || memory.save_record()).await;
            }
            // The replica delays the response to a write until a query has its revision, so one follows at once.
            is_acknowledging = !is_acknowledging && self.get_record().catalog.revision > revision;
            if !is_acknowledging {
                tokio::time::sleep(ORIGIN_REPORT_INTERVAL).await;
            }
        }
    }

    /// Returns whether `record` is later than the present one.
    fn replace_record(&self, mut record: OriginRecord) -> bool {
        let mut current = lock_mutex(&self.record);
        // A restored cluster has no phones at first, and can be restored again.
        if record.layouts.is_empty() {
            record.layouts.clone_from(&current.layouts);
        }
        (record.get_position() > current.get_position()).then(|| *current = Arc::new(record)).is_some()
    }

    fn save_record(&self) {
        self.file.save_text("the catalog record", || {
            let (cluster_id, record) = (self.cluster_id.clone(), self.get_record());
            serde_json::to_string(&StoredRecord { cluster_id, record: &*record })
                .expect("a record is representable in JSON")
        });
    }
}
