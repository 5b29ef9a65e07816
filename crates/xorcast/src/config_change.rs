//! Commits a change of the cluster configuration, and waits until the servers run it.

use std::path::Path;

use anyhow::Context;
use xorcast_api::ApiClient;
use xorcast_net::{CA_FILE, ClusterConfig, ServerRole, build_https_client, replace_file, wait_for_server};

use crate::api_command::ApiArguments;

pub struct ConfigChange<'a> {
    api: &'a ApiArguments,
    pub client: ApiClient,
    /// The content of the operator's file.
    pub local: ClusterConfig,
    pub committed: ClusterConfig,
}

impl<'a> ConfigChange<'a> {
    pub async fn begin(api: &'a ApiArguments) -> anyhow::Result<Self> {
        let (local, token) = api.load_credentials()?;
        let client = ApiClient::for_cluster(&local, &token)?;
        let committed = ClusterConfig::parse(&client.get_config().await?).context("the cluster's configuration")?;
        Ok(Self { api, client, local, committed })
    }

    /// Fails if the operator's file has edits, which a commit would overwrite.
    pub fn check_unedited(&self) -> anyhow::Result<()> {
        let differences = self.local.describe_differences(&self.committed, "the cluster");
        match differences.filter(|_| self.local.revision == self.committed.revision) {
            Some(differences) => anyhow::bail!(
                "{} has edits: {differences}; commit them with `xorcast config apply`, or discard them with `xorcast config pull`",
                self.api.config.display()
            ),
            None => Ok(()),
        }
    }

    /// Commits `config` as the next revision unless it changes nothing, and updates the operator's files.
    /// Returns the committed configuration and the text for the operator.
    pub async fn commit(&self, mut config: ClusterConfig) -> anyhow::Result<(ClusterConfig, String)> {
        config.revision = self.committed.revision;
        if config != self.committed {
            config.revision += 1;
            self.committed.validate_successor(&config)?;
            xorcast_net::validate_config(&config)?;
            self.client.set_config(config.to_toml()).await?;
        }
        save_public_files(&config, &self.api.config)?;
        let mut lines = vec![format!("The configuration is at revision {}.", config.revision)];
        for (role, name) in [(ServerRole::Coordinator, "replica"), (ServerRole::Origin, "origin")] {
            let client = build_https_client(&config, role, None)?;
            for (index, address) in config.list_http_addresses(role).into_iter().enumerate() {
                if config.list_addresses(role, index) != self.committed.list_addresses(role, index) {
                    lines.push(format!(
                        "Start {name} {index} on {} with the new {}.",
                        address.host,
                        self.api.config.display()
                    ));
                } else if !wait_for_server(&client, address, config.revision).await {
                    lines.push(format!("Warning: {name} {index} is down or not ready; it follows when it can."));
                }
            }
        }
        Ok((config, lines.join("\n")))
    }

    pub fn print_result(&self, config: &ClusterConfig, text: String) -> anyhow::Result<()> {
        self.api.print_result(&serde_json::json!({ "revision": config.revision, "message": text }), |_| text)
    }
}

pub fn save_public_files(config: &ClusterConfig, config_path: &Path) -> anyhow::Result<()> {
    replace_file(&config_path.with_file_name(CA_FILE), &config.trust.ca_certificate, 0o644)?;
    Ok(config.save(config_path)?)
}
