//! Runs an origin or a radio, and starts it again within the process when a change of the configuration needs that.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use xorcast_cluster::{ClusterSampler, Surveyor, wait_for_restart_turn};
use xorcast_config::{ClusterConfig, ConfigError, ServerId, ServerRole};
use xorcast_net::{Claims, ConfigFile, step_clock, wait_for_shutdown_signal};
use xorcast_rollout::Survey;

use crate::api_command::block_on;

/// An origin waits this long for the replicas' time before it starts with its own.
const FIRST_SURVEY_TIMEOUT: Duration = Duration::from_millis(500);

pub type ConfigUpdates = watch::Receiver<Arc<ClusterConfig>>;

pub struct Server<'a> {
    pub role: ServerRole,
    pub index: usize,
    /// Keeps the latest configuration across restarts of the process.
    pub data_directory: &'a Path,
    /// The claims of an origin's token.
    pub claims: Option<Claims>,
}

enum Change {
    Config(Arc<ClusterConfig>),
    Clock { step_s: f64 },
}

enum Stop {
    Restart { config: Arc<ClusterConfig>, clock_step_s: f64 },
    Exit,
}

impl Server<'_> {
    pub fn load_config(&self, path: &Path) -> Result<ClusterConfig, ConfigError> {
        let file_config = ClusterConfig::load(path)?;
        let config = file_config.load_latest(self.data_directory);
        file_config.check_server_addresses(&config, self.role, self.index).map(|()| config)
    }

    /// Calls `serve` on another thread for each start. It applies each configuration that its receiver gets, and
    /// must return when that channel closes.
    pub fn run(
        &self,
        config: ClusterConfig,
        serve: impl Fn(ClusterConfig, ConfigUpdates) -> anyhow::Result<()> + Send + Sync + 'static,
    ) -> anyhow::Result<()> {
        let (serve, mut config) = (Arc::new(serve), Arc::new(config));
        block_on(async {
            let mut shutdown = std::pin::pin!(wait_for_shutdown_signal());
            let survey = self.fetch_first_survey(&config).await?;
            let mut clock_step_s = self.find_clock_step(&survey).unwrap_or(0.0);
            if let Some(next) = survey.find_later_config(&config).filter(|next| self.can_follow(&config, next, &survey))
            {
                self.adopt_config(&config, &next).await?;
                config = next;
            }
            loop {
                if clock_step_s != 0.0 {
                    tracing::warn!(clock_step_s, "the clock differs from the replicas'; using their time");
                    step_clock(clock_step_s);
                }
                let ((updates, update_receiver), serve, server_config) =
                    (watch::channel(config.clone()), serve.clone(), config.clone());
                let mut task = tokio::task::spawn_blocking(move || serve((*server_config).clone(), update_receiver));
                let stop = tokio::select! {
                    result = &mut task => return result?,
                    () = &mut shutdown => Ok(Stop::Exit),
                    stop = self.follow_cluster(&updates) => stop,
                };
                drop(updates);
                task.await??;
                let Stop::Restart { config: next, clock_step_s: next_step_s } = stop? else { return Ok(()) };
                (config, clock_step_s) = (next, next_step_s);
            }
        })?
    }

    fn needs_restart(&self, running: &ClusterConfig, next: &ClusterConfig) -> bool {
        running.needs_restart(next) || (self.role == ServerRole::Radio && next.radios != running.radios)
    }

    /// A move ends the process, so it waits while only provisional reports of the `replicas` have its revision.
    fn can_follow(&self, running: &ClusterConfig, next: &ClusterConfig, replicas: &Survey) -> bool {
        let samples = replicas.list_samples().filter(|(_, sample)| sample.config.revision == next.revision);
        let provisional_flags = Vec::from_iter(samples.map(|(_, sample)| sample.report.is_config_provisional));
        running.check_server_addresses(next, self.role, self.index).is_ok()
            || provisional_flags.is_empty()
            || provisional_flags.contains(&false)
    }

    /// An origin interprets the replicas' timestamps, so it takes their time if its own differs.
    fn find_clock_step(&self, survey: &Survey) -> Option<f64> {
        let (_, reference) = survey.find_reference_clock().filter(|_| self.role == ServerRole::Origin)?;
        let is_token_valid = |step_s: f64| {
            self.claims.is_none_or(|claims| {
                let expires_at = claims.expires_at - Duration::from_secs_f64(step_s.max(0.0));
                Claims { expires_at, ..claims }.outlasts_requests(&reference.config.venue)
            })
        };
        // The replicas break the tie in favor of this origin's clock once they have sampled it.
        let breaks_tie = survey.list_tied_clocks(reference).any(|sample| !sample.excludes_clock_offset(0.0));
        // An origin exits when its token has expired, so it could not undo that step.
        let risks_exit = !reference.report.is_clock_confirmed && !is_token_valid(reference.clock_offset_s);
        let is_premature = is_token_valid(0.0) && (breaks_tie || risks_exit);
        (reference.excludes_clock_offset(0.0) && !is_premature).then_some(reference.clock_offset_s)
    }

    /// An origin takes the replicas' time and latest configuration before it serves.
    async fn fetch_first_survey(&self, config: &ClusterConfig) -> Result<Survey, ConfigError> {
        if self.role != ServerRole::Origin {
            return Ok(Survey::default());
        }
        let mut surveyor = Surveyor::spawn(config, ServerRole::Coordinator)?;
        let first_survey = surveyor.surveys.wait_for(|survey| survey.find_reference_clock().is_some());
        drop(tokio::time::timeout(FIRST_SURVEY_TIMEOUT, first_survey).await);
        Ok(surveyor.surveys.borrow().clone())
    }

    /// Returns a later revision that another origin runs, while this origin reaches no ready replica.
    async fn wait_for_relayed_config(&self, config: &ClusterConfig) -> Result<Arc<ClusterConfig>, ConfigError> {
        let (mut origins, sampler) = (Surveyor::spawn(config, ServerRole::Origin)?, ClusterSampler::new(config)?);
        loop {
            _ = origins.surveys.changed().await;
            let Some(next) = origins.surveys.borrow().find_later_config(config) else { continue };
            let replicas = sampler.fetch_survey().await.replicas;
            if !replicas.has_ready_server() && self.can_follow(config, &next, &replicas) {
                return Ok(next);
            }
        }
    }

    /// Stores `next`, and fails if it has moved this server.
    async fn adopt_config(&self, config: &ClusterConfig, next: &ClusterConfig) -> Result<(), ConfigError> {
        tracing::info!(revision = next.revision, "the cluster configuration has changed");
        xorcast_cluster::save_latest_with_retries(next, self.data_directory).await;
        config.check_server_addresses(next, self.role, self.index)
    }

    async fn follow_cluster(&self, updates: &watch::Sender<Arc<ClusterConfig>>) -> Result<Stop, ConfigError> {
        let (server, mut target) = (ServerId { role: self.role, index: self.index }, updates.borrow().clone());
        loop {
            let running = &updates.borrow().clone();
            let change = tokio::select! {
                result = wait_for_restart_turn(server, &target), if target.revision > running.revision => {
                    return result.map(|()| Stop::Restart { config: target.clone(), clock_step_s: 0.0 });
                }
                change = self.wait_for_change(&target) => change?,
                next = self.wait_for_relayed_config(&target), if self.role == ServerRole::Origin => Change::Config(next?),
            };
            match change {
                Change::Clock { step_s } => return Ok(Stop::Restart { config: target, clock_step_s: step_s }),
                Change::Config(next) => target = next,
            }
            if let Err(reason) = self.adopt_config(running, &target).await {
                tracing::info!("{reason}");
                return Ok(Stop::Exit);
            } else if !self.needs_restart(running, &target) {
                updates.send_replace(target.clone());
            }
        }
    }

    async fn wait_for_change(&self, config: &ClusterConfig) -> Result<Change, ConfigError> {
        let mut surveyor = Surveyor::spawn(config, ServerRole::Coordinator)?;
        loop {
            _ = surveyor.surveys.changed().await;
            let survey = surveyor.surveys.borrow().clone();
            // A simulated radio may differ on purpose, as a real one does from its forecast.
            if self.role != ServerRole::Radio {
                survey.check_agreement(config)?;
            }
            if let Some(next) = survey.find_later_config(config).filter(|next| self.can_follow(config, next, &survey)) {
                return Ok(Change::Config(next));
            } else if let Some(step_s) = self.find_clock_step(&survey) {
                return Ok(Change::Clock { step_s });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use xorcast_cluster::{ClusterSetup, Topology};
    use xorcast_proto::{Timestamp, VenueParameters};
    use xorcast_rollout::{NodeReport, NodeSample, SampleError};

    use super::*;

    const TWENTY_YEARS_S: f64 = 6.3e8;

    /// Returns an origin's step while replica 2 is down. The others have a clock offset, whether that is confirmed, and
    /// an `agreeing_origin_count`.
    fn find_step(clocks: [(f64, bool, usize); 2]) -> Option<f64> {
        let topology = Topology::allocate_loopback(3, 1, 40).unwrap();
        let setup = ClusterSetup::generate(VenueParameters::reference(50), topology).unwrap();
        let (claims, config) = (setup.origin.token.read_unverified_claims().ok(), Arc::new(setup.config));
        let samples = clocks.map(|(clock_offset_s, is_clock_confirmed, agreeing_origin_count)| {
            let report = NodeReport {
                is_clock_confirmed,
                agreeing_origin_count,
                ..NodeReport::new(0, &config, Timestamp(0), Timestamp(0))
            };
            Ok(NodeSample { report, config: config.clone(), clock_offset_s, clock_error_s: 0.01 })
        });
        let origin = Server { role: ServerRole::Origin, index: 0, data_directory: Path::new(""), claims };
        origin.find_clock_step(&Survey(samples.into_iter().chain([Err(SampleError::Unreachable)]).collect()))
    }

    /// See journal/bugs/clock-tie-stops-origins.md.
    #[test]
    fn origin_keeps_a_clock_that_agrees_with_one_of_two_replicas() {
        for offset_s in [TWENTY_YEARS_S, 3600.0, -3600.0] {
            assert_eq!(find_step([(offset_s, false, 0), (0.0, false, 0)]), None);
            assert_eq!(find_step([(offset_s, false, 0), (0.0, false, 1)]), None);
        }
    }

    #[test]
    fn origin_takes_the_clock_that_wins_against_its_own() {
        assert_eq!(find_step([(3600.0, true, 0), (0.0, false, 2)]), Some(3600.0));
        assert_eq!(find_step([(3600.0, false, 1), (0.0, false, 1)]), Some(3600.0));
        assert_eq!(find_step([(3600.0, false, 0), (5.0, false, 0)]), Some(3600.0));
        assert_eq!(find_step([(3600.0, false, 0), (5.0, false, 1)]), Some(5.0));
    }

    #[test]
    fn origin_takes_a_clock_that_expires_its_token_only_if_that_is_confirmed() {
        assert_eq!(find_step([(TWENTY_YEARS_S, false, 0), (5.0, false, 0)]), None);
        assert_eq!(find_step([(TWENTY_YEARS_S, true, 0); 2]), Some(TWENTY_YEARS_S));
    }
}
