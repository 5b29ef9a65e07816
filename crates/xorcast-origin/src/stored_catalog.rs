//! The last phase and catalog, with which offline plays continue if the origin restarts while no replica runs.
//!
//! The origin then decides as it would have without the restart. No fill, survey or deletion reads this catalog.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use xorcast_api::{OriginClip, Phase};
use xorcast_net::get_timestamp;
use xorcast_proto::{ContentId, Timestamp};

use crate::access::{AccessControl, POLICY_LIFETIME};
use crate::lock_mutex;
use crate::state_file::StateFile;
use crate::surveyor::Catalog;

/// Within the data directory.
const FILE_NAME: &str = "last-catalog.json";
/// An unchanged catalog is stored again after this long, so that its age stays low.
const REFRESH_INTERVAL: Duration = Duration::from_secs(600);

#[derive(Serialize, Deserialize)]
struct Record {
    phase: Phase,
    requested_at: Timestamp,
    clips: Vec<OriginClip>,
}

pub struct StoredCatalog {
    file: StateFile,
    started_at: Instant,
    /// What the previous process has stored, until this one has read a catalog.
    previous: Mutex<Option<(Phase, Catalog)>>,
    /// The catalog that this process stores.
    latest: Mutex<Option<Catalog>>,
}

impl StoredCatalog {
    /// A missing or damaged file only ends the offline plays.
    pub fn load(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let record = std::fs::read(&path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        let previous = record.and_then(|Record { phase, requested_at, clips }| {
            let requested_at = Instant::now().checked_sub(get_timestamp() - requested_at)?;
            Some((phase, Catalog::new(clips, requested_at, ContentId(0))))
        });
        Self {
            file: StateFile::new(path),
            started_at: Instant::now(),
            latest: previous.as_ref().map(|(_, catalog)| catalog.clone()).into(),
            previous: previous.into(),
        }
    }

    /// Returns the previous process's phase and catalog, once the replicas have had the time to answer.
    pub fn get_previous(&self) -> Option<(Phase, Catalog)> {
        lock_mutex(&self.previous).clone().filter(|_| self.started_at.elapsed() >= POLICY_LIFETIME)
    }

    /// Never waits for the disk.
    pub fn record_catalog(&self, catalog: &Catalog) {
        *lock_mutex(&self.previous) = None;
        let mut latest = lock_mutex(&self.latest);
        let is_stored = latest
            .as_ref()
            .is_some_and(|stored| stored.clips == catalog.clips && stored.requested_at.elapsed() < REFRESH_INTERVAL);
        if !is_stored {
            *latest = Some(catalog.clone());
            self.file.mark_changed();
        }
    }

    /// Stores each change of the catalog or the phase. Without a phase, it stores the one that permits no offline download.
    pub async fn save_changes(&self, access: &AccessControl) -> Infallible {
        let follow_phase = async {
            loop {
                access.phase_signal.notified().await;
                if lock_mutex(&self.latest).is_some() {
                    self.file.mark_changed();
                }
            }
        };
        let format_record = || {
            let phase = access.get_last_phase().unwrap_or(Phase::Live);
            let catalog = lock_mutex(&self.latest).clone().expect("a catalog precedes each change");
            let requested_at = get_timestamp() - catalog.requested_at.elapsed();
            serde_json::to_string(&Record { phase, requested_at, clips: catalog.clips.to_vec() })
                .expect("a record is valid JSON")
        };
        tokio::select! {
            never = follow_phase => never,
            never = self.file.save_changes("the catalog", format_record) => never,
        }
    }
}
