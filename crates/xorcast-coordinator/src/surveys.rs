//! The latest periodic samples of the servers.

use parking_lot::Mutex;
use tokio::sync::watch;
use xorcast_rollout::{ClusterSurvey, Survey};

#[derive(Default)]
pub struct Surveys {
    pub replicas: watch::Sender<Survey>,
    pub origins: Mutex<Survey>,
}

impl Surveys {
    pub fn get_cluster_survey(&self) -> ClusterSurvey {
        let replicas = self.replicas.borrow().clone();
        ClusterSurvey { replicas, origins: self.origins.lock().clone() }
    }
}
