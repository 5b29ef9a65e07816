//! The samples of the servers' reports, and what they show about configurations.

use std::sync::Arc;

use xorcast_config::{ClusterConfig, ConfigError, ServerId, ServerRole};

use crate::NodeReport;

#[derive(Clone, Debug)]
pub struct NodeSample {
    pub report: NodeReport,
    pub config: Arc<ClusterConfig>,
    /// The server's timestamp minus this process's.
    pub clock_offset_s: f64,
    /// Upper bound on the error of `clock_offset_s`: half the round trip.
    pub clock_error_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SampleError {
    Unreachable,
    /// The server answers with something other than this release's report.
    Incompatible,
    /// The server's certificate is from an authority that has been retired, or is of another cluster.
    Untrusted,
}

/// The latest sample of each server of one role.
#[derive(Clone, Debug, Default)]
pub struct Survey(pub Vec<Result<NodeSample, SampleError>>);

impl Survey {
    pub fn list_samples(&self) -> impl Iterator<Item = (usize, &NodeSample)> + Clone {
        self.0.iter().enumerate().filter_map(|(index, sample)| Some((index, sample.as_ref().ok()?)))
    }

    pub fn has_ready_server(&self) -> bool {
        self.list_samples().any(|(_, sample)| sample.report.is_ready)
    }

    pub fn find_later_config(&self, config: &ClusterConfig) -> Option<Arc<ClusterConfig>> {
        let configs = self.list_samples().map(|(_, sample)| &sample.config);
        configs.filter(|other| config.is_superseded_by(other)).max_by_key(|other| other.revision).cloned()
    }

    /// Describes each server that has other settings under the revision of `config`. `role` is that of the survey.
    pub fn list_disagreements(&self, config: &ClusterConfig, role: ServerRole) -> Vec<String> {
        let samples = self.list_samples().filter(|(_, sample)| sample.config.revision == config.revision);
        samples
            .filter_map(|(index, sample)| {
                config.describe_differences(&sample.config, &ServerId { role, index }.to_string())
            })
            .collect()
    }

    /// Fails if a majority of the replicas disagree with `config`.
    pub fn check_agreement(&self, config: &ClusterConfig) -> Result<(), ConfigError> {
        let mut disagreements = self.list_disagreements(config, ServerRole::Coordinator);
        match disagreements.len() > self.0.len() / 2 {
            true => Err(ConfigError::Disagreement(disagreements.swap_remove(0))),
            false => Ok(()),
        }
    }
}

/// The latest samples of all replicas and origins.
#[derive(Clone, Debug, Default)]
pub struct ClusterSurvey {
    pub replicas: Survey,
    pub origins: Survey,
}

impl ClusterSurvey {
    /// Lists the servers in the order in which they restart: the origins, which provide capacity, and then the
    /// replicas, which spend it. The report is `None` if the server is down.
    pub fn list_servers(&self) -> impl Iterator<Item = (ServerId, Option<&NodeReport>)> + Clone {
        [(ServerRole::Origin, &self.origins), (ServerRole::Coordinator, &self.replicas)].into_iter().flat_map(
            |(role, survey)| {
                let reports = survey.0.iter().map(|sample| sample.as_ref().ok().map(|sample| &sample.report));
                reports.enumerate().map(move |(index, report)| (ServerId { role, index }, report))
            },
        )
    }

    pub fn list_running_servers(&self) -> impl Iterator<Item = (ServerId, &NodeReport)> + Clone {
        self.list_servers().filter_map(|(server, report)| Some((server, report?)))
    }

    pub fn get_report(&self, server: ServerId) -> Option<&NodeReport> {
        self.list_running_servers().find(|&(other, _)| other == server).map(|(_, report)| report)
    }
}
