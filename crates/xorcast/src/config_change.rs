//! Commits a change of the cluster configuration, and waits until the servers run it.

use std::fs::{File, TryLockError};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Context;
use xorcast_api::ApiClient;
use xorcast_cluster::{CA_FILE, ClusterSampler};
use xorcast_config::{ClusterConfig, ServerId, ServerRole};
use xorcast_net::{ConfigFile, Token, replace_file};
use xorcast_rollout::{ClusterSurvey, Dependency, RESTART_TIMEOUT, ROLLOUT_POLL_INTERVAL};

use crate::api_command::ApiArguments;
use crate::wait_arguments::{WaitArguments, create_wait_reporter};

/// An origin that reaches no replica takes a revision from another origin within this time, if it reaches one.
const RELAY_TIMEOUT: Duration = RESTART_TIMEOUT.saturating_mul(2);

pub struct ConfigChange<'a> {
    api: &'a ApiArguments,
    timeout: Duration,
    pub client: ApiClient,
    /// The content of the operator's file.
    pub local: ClusterConfig,
    pub committed: ClusterConfig,
    /// The change is an increment, so another command's commit of the same configuration does not complete it.
    pub is_exclusive: bool,
}

impl<'a> ConfigChange<'a> {
    pub async fn load_committed(api: &'a ApiArguments, wait: &WaitArguments) -> anyhow::Result<Self> {
        Self::load_with_token(api, wait, &api.load_credentials()?.1).await
    }

    /// Like [`Self::load_committed`], with `token` instead of the one that `api` names.
    pub async fn load_with_token(api: &'a ApiArguments, wait: &WaitArguments, token: &Token) -> anyhow::Result<Self> {
        let local = ClusterConfig::load(&api.config)?;
        let client = wait.configure_client(ApiClient::for_cluster(&local, token)?);
        let committed = parse_committed_config(&client.get_config().await?, &local).await?;
        Ok(Self { api, timeout: wait.get_timeout(), client, local, committed, is_exclusive: false })
    }

    /// Fails if the operator's file has edits, which a commit would overwrite.
    pub fn check_unedited(&self) -> anyhow::Result<()> {
        let changes = self.committed.list_changes(&self.local);
        let differences = (self.local.describe_differences(&self.committed, "the cluster"))
            .or_else(|| (!changes.is_empty()).then(|| changes.join(", ")));
        match differences.filter(|_| self.local.revision >= self.committed.revision) {
            Some(differences) => anyhow::bail!(
                "{} has edits: {differences}; commit them with `xorcast config apply`, or discard them with `xorcast config pull`",
                self.api.config.display()
            ),
            None => Ok(()),
        }
    }

    /// The edits of a file with an earlier revision cannot be told from the cluster's changes since then.
    fn back_up_outdated_file(&self, next: &ClusterConfig) -> anyhow::Result<()> {
        if self.local.revision < self.committed.revision && !self.local.list_changes(next).is_empty() {
            back_up_config_file(&self.api.config, self.local.revision)?;
        }
        Ok(())
    }

    /// Commits `config` as the next revision unless it changes nothing, and updates the operator's files.
    /// Returns the committed configuration and the text for the operator.
    pub async fn commit_config(&self, mut config: ClusterConfig) -> anyhow::Result<(ClusterConfig, String)> {
        config.revision = self.committed.revision;
        let sampler = ClusterSampler::new(&config)?;
        let first_survey = sampler.fetch_survey().await;
        if config != self.committed {
            config.revision += 1;
            self.committed.validate_successor(&config)?;
            xorcast_config::validate_config(&config)?;
        }
        self.back_up_outdated_file(&config)?;
        // An unchanged configuration is sent too, because an interrupted command's change can still be on its way.
        config.revision = match self.is_exclusive {
            true => self.client.set_config_exclusively(config.to_toml()).await?,
            false => self.client.set_config(config.to_toml()).await?,
        };
        save_public_files(&config, &self.api.config)?;
        let is_new =
            |ServerId { role, index }| config.list_addresses(role, index) != self.committed.list_addresses(role, index);
        // After a move or added replicas, the other servers can be waiting for one that the operator has yet to start.
        let is_move = first_survey.list_servers().any(|(server, _)| is_new(server))
            && self.committed.describe_differences(&config, "").is_none()
            || config.coordinators.len() > self.committed.coordinators.len();
        let survey = match is_move {
            true => first_survey,
            false => self.wait_for_rollout(&sampler, &config, &first_survey).await?,
        };
        let mut lines = vec![format!("The configuration is at revision {}.", config.revision)];
        let radios = (0..config.radios.len()).map(|index| ServerId { role: ServerRole::Radio, index });
        for server in survey.list_servers().map(|(server, _)| server).chain(radios) {
            if is_new(server) {
                let host = &config.list_addresses(server.role, server.index)[0].host;
                lines.push(format!("Start {server} on {host} with the new {}.", self.api.config.display()));
                if server.role != ServerRole::Radio && config.list_http_addresses(server.role).len() == 1 {
                    lines.push("Copy its data directory there first, once it has exited: it is the only copy.".into());
                }
            } else if !is_move && survey.list_skipped_origins(&config).any(|origin| origin == server) {
                lines.push(format!(
                    "Warning: {server} is down for the replicas, but still runs with its earlier settings and keys; \
                     stop it, or restore its connections."
                ));
            } else if server.role != ServerRole::Radio
                && (survey.get_report(server).is_none() || survey.is_silent_origin(server))
            {
                lines.push(format!("Warning: {server} is down; it follows when it starts."));
            }
        }
        Ok((config, lines.join("\n")))
    }

    /// Waits until every running server has `config`, and those that were ready in `first_survey` are ready again.
    async fn wait_for_rollout(
        &self,
        sampler: &ClusterSampler,
        config: &ClusterConfig,
        first_survey: &ClusterSurvey,
    ) -> anyhow::Result<ClusterSurvey> {
        let (start_time, report_wait) = (Instant::now(), create_wait_reporter());
        let ready_servers = first_survey.list_running_servers().filter(|(_, report)| report.is_ready);
        let mut answer_times: Vec<_> = ready_servers.map(|(server, _)| (server, start_time)).collect();
        let mut finish_time = None;
        loop {
            let survey = sampler.fetch_survey().await;
            let mut unready_server = None;
            for (server, answer_time) in &mut answer_times {
                let report = survey.get_report(*server);
                *answer_time = report.map_or(*answer_time, |_| Instant::now());
                if report.map_or(answer_time.elapsed() < RESTART_TIMEOUT, |report| !report.is_ready) {
                    unready_server = Some(*server);
                }
            }
            let has_timed_out = start_time.elapsed() >= self.timeout;
            let message = match (survey.find_next_restart(config), unready_server) {
                (Some((server, Some(dependency))), _) => format!("{server} is waiting for {dependency}"),
                (Some((server, None)), _) => format!("waiting for {}", Dependency::Restart(server)),
                (None, Some(server)) => format!("waiting for {}", Dependency::Readiness(server)),
                (None, None) if survey.is_admission_paused() => "waiting for admission to resume".to_owned(),
                (None, None) => {
                    let is_relay_overdue = finish_time.get_or_insert_with(Instant::now).elapsed() >= RELAY_TIMEOUT;
                    let skipped_origin = survey.list_skipped_origins(config).next();
                    match skipped_origin.filter(|_| !is_relay_overdue && !has_timed_out) {
                        Some(origin) => format!("waiting for {}", Dependency::Restart(origin)),
                        None => return Ok(survey),
                    }
                }
            };
            anyhow::ensure!(
                !has_timed_out,
                "revision {} is committed, and takes effect when that is safe: {message}",
                config.revision
            );
            report_wait(&message);
            tokio::time::sleep(ROLLOUT_POLL_INTERVAL).await;
        }
    }

    pub fn print_result(&self, config: &ClusterConfig, text: String) -> anyhow::Result<()> {
        self.api.print_result(&serde_json::json!({ "revision": config.revision, "message": text }), |_| text)
    }
}

/// A later release can have further keys. They have their defaults, and so may be dropped, while a server of this one runs.
async fn parse_committed_config(text: &str, local: &ClusterConfig) -> anyhow::Result<ClusterConfig> {
    let result = ClusterConfig::parse(text);
    if result.is_err() {
        let survey = ClusterSampler::new(local)?.fetch_survey().await;
        if survey.list_running_servers().any(|(_, report)| report.version == env!("CARGO_PKG_VERSION")) {
            return Ok(ClusterConfig::parse_known_keys(text)?);
        }
    }
    result.context("cannot read the cluster's configuration; use the executable of the servers' release")
}

/// Copies the file of the outdated `revision`, which is about to be replaced.
pub fn back_up_config_file(config_path: &Path, revision: u64) -> anyhow::Result<()> {
    let path = config_path.with_added_extension(format!("revision-{revision}"));
    replace_file(&path, &std::fs::read_to_string(config_path)?, 0o644)?;
    eprintln!("warning: the file is outdated, so no edit in it is applied; {} is a copy", path.display());
    Ok(())
}

pub fn save_public_files(config: &ClusterConfig, config_path: &Path) -> anyhow::Result<()> {
    replace_file(&config_path.with_file_name(CA_FILE), &config.trust.ca_certificate, 0o644)?;
    Ok(config.save(config_path)?)
}

/// Two commands in one directory would replace each other's secret or pending files. The lock ends with the returned file.
pub fn lock_directory(config_path: &Path) -> anyhow::Result<File> {
    let path = std::path::absolute(config_path)?.with_file_name("");
    let directory = File::open(&path).with_context(|| format!("cannot access {}", path.display()))?;
    if let Err(TryLockError::WouldBlock) = directory.try_lock() {
        eprintln!("waiting for another `xorcast keys` command or `xorcast config add-cell` in {}", path.display());
        directory.lock()?;
    }
    Ok(directory)
}
