//! The revisions of the cluster configuration that a replica knows: initial, in effect, adopted and committed.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tokio::sync::watch;
use xorcast_config::{ClusterConfig, ConfigError};
use xorcast_control::ControlConfig;
use xorcast_net::get_timestamp;
use xorcast_proto::{Timestamp, VenueParameters};

use crate::venue::SharedVenue;

pub struct Configs {
    /// The configuration with which the replica started. Take addresses from `latest`.
    pub initial: ClusterConfig,
    pub latest: watch::Sender<Arc<ClusterConfig>>,
    pub adopted_at: Mutex<Timestamp>,
    /// What the state machines run with.
    pub control: watch::Sender<Arc<ControlConfig>>,
    /// The revision that is in effect.
    pub revision: AtomicU64,
    venue: Arc<SharedVenue>,
}

impl Configs {
    pub fn new(initial: ClusterConfig, control: ControlConfig, venue: Arc<SharedVenue>) -> Self {
        Self {
            latest: watch::Sender::new(Arc::new(initial.clone())),
            adopted_at: Mutex::new(get_timestamp()),
            control: watch::Sender::new(Arc::new(control)),
            revision: initial.revision.into(),
            initial,
            venue,
        }
    }

    pub fn get_latest(&self) -> Arc<ClusterConfig> {
        self.latest.borrow().clone()
    }

    /// Returns the committed configuration if the replica has not adopted it yet.
    pub fn find_later_committed(&self) -> Result<Option<ClusterConfig>, ConfigError> {
        let (revision, state) = (self.get_latest().revision, self.venue.read_state());
        let committed = state.get_config();
        (committed.revision > revision).then(|| ClusterConfig::parse_known_keys(&committed.text)).transpose()
    }

    pub fn get_committed(&self) -> Result<Arc<ClusterConfig>, ConfigError> {
        Ok(self.find_later_committed()?.map_or_else(|| self.get_latest(), Arc::new))
    }

    pub fn needs_restart(&self, latest: &ClusterConfig) -> bool {
        latest.revision != self.revision.load(Ordering::Relaxed)
            && ClusterConfig { venue: self.get_parameters(), ..ClusterConfig::clone(&self.initial) }
                .needs_restart(latest)
    }

    /// Returns the parameters that are in effect. Unlike those of `initial`, they follow changes that need no restart.
    pub fn get_parameters(&self) -> VenueParameters {
        self.control.borrow().parameters.clone()
    }
}
