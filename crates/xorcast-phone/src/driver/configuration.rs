//! Follows the cluster's configuration, and keeps the latest one and a renewed token for the next start.

use std::path::Path;
use std::sync::Arc;

use xorcast_net::{ClusterConfig, ConfigError, Connector, ServerRole, Token, replace_file};
use xorcast_proto::{ConfigUpdate, Timestamp};

use super::Driver;
use crate::files::run_blocking;
use crate::{CredentialError, PhoneOptions};

const RENEWED_TOKEN_FILE: &str = "renewed-token";

/// What the phone needs to connect to any server.
pub(super) struct Credentials {
    pub cluster: ClusterConfig,
    pub token: Token,
    pub replica_connector: Connector,
}

impl Credentials {
    pub fn new(cluster: ClusterConfig, token: Token) -> Result<Arc<Self>, ConfigError> {
        let replica_connector = Connector::for_phone(&cluster, ServerRole::Coordinator, token.clone())?;
        Ok(Arc::new(Self { cluster, token, replica_connector }))
    }
}

/// Replaces the app's configuration and token with the stored ones, if those are later.
pub(super) fn load_latest_credentials(mut options: PhoneOptions) -> PhoneOptions {
    options.cluster = options.cluster.load_latest(&options.data_directory);
    let renewed_token = Token::load(&options.data_directory.join(RENEWED_TOKEN_FILE)).ok();
    options.token = select_token(&options.cluster, &options.token, renewed_token);
    options
}

/// Returns `renewed_token` if it is `token` under the cluster's current key, and `token` has an earlier key.
fn select_token(cluster: &ClusterConfig, token: &Token, renewed_token: Option<Token>) -> Token {
    let verify_token = |token: &Token| token.verify(&cluster.trust.token_key.without_previous_key(), Timestamp(0));
    let token_id = token.read_unverified_claims().map(|claims| claims.id);
    let is_renewal =
        |renewed: &Token| verify_token(token).is_err() && verify_token(renewed).map(|claims| claims.id) == token_id;
    renewed_token.filter(is_renewal).unwrap_or_else(|| token.clone())
}

fn save_credentials(credentials: &Credentials, directory: &Path, is_token_renewed: bool) -> Result<(), ConfigError> {
    if is_token_renewed {
        replace_file(&directory.join(RENEWED_TOKEN_FILE), credentials.token.as_str(), 0o600)?;
    }
    credentials.cluster.save_latest(directory)
}

impl Driver {
    pub(super) fn get_credentials(&self) -> Arc<Credentials> {
        self.credentials.borrow().clone()
    }

    /// The update is in effect before the connection's next message is read.
    pub(super) fn handle_config_update(&self, update: ConfigUpdate) -> Result<(), ConfigError> {
        let renewed_token = update.renewed_token.as_deref().map(Token::from);
        self.replace_credentials(ClusterConfig::parse(&update.config)?, |cluster, token| {
            select_token(cluster, token, renewed_token)
        })
    }

    /// Takes the app's `token`, and its `cluster` if that is later than the phone's, and connects with them at once.
    pub fn update_credentials(&self, cluster: ClusterConfig, token: Token) -> Result<(), CredentialError> {
        let current = self.get_credentials();
        let get_phone = |token: &Token| token.read_unverified_claims()?.require_phone();
        let (expected, actual) = (get_phone(&current.token)?, get_phone(&token)?);
        if actual != expected {
            return Err(CredentialError::OtherPhone { expected, actual });
        }
        if cluster.get_cluster_id() != current.cluster.get_cluster_id() {
            return Err(CredentialError::OtherCluster);
        }
        self.replace_credentials(cluster, |cluster, current| select_token(cluster, &token, Some(current.clone())))?;
        self.update_status(|status| status.rejection = None);
        self.network_changes.send_replace(());
        Ok(())
    }

    /// `choose_token` gets the later one of `offered` and the phone's configuration, and the phone's token.
    fn replace_credentials(
        &self,
        offered: ClusterConfig,
        choose_token: impl FnOnce(&ClusterConfig, &Token) -> Token,
    ) -> Result<(), ConfigError> {
        // The lock orders the updates of several replicas.
        self.update_delivery(|delivery, _, _| {
            let current = self.get_credentials();
            let cluster = if current.cluster.is_superseded_by(&offered) { offered } else { current.cluster.clone() };
            let token = choose_token(&cluster, &current.token);
            if cluster.revision > current.cluster.revision || token != current.token {
                let credentials = Credentials::new(cluster, token)?;
                let ClusterConfig { venue, origins, trust, .. } = &credentials.cluster;
                delivery.set_venue(venue, origins.len(), trust.origin_key);
                self.credentials.send_replace(credentials);
            }
            Ok(())
        })
    }

    pub(super) async fn run_credential_writer(self: Arc<Self>, options: PhoneOptions) {
        let (mut updates, mut saved) = (self.credentials.subscribe(), (options.cluster.revision, options.token));
        while let Ok(credentials) = updates
            .wait_for(|latest| latest.cluster.revision != saved.0 || latest.token != saved.1)
            .await
            .map(|latest| latest.clone())
        {
            let (directory, is_token_renewed) = (options.data_directory.clone(), credentials.token != saved.1);
            saved = (credentials.cluster.revision, credentials.token.clone());
            if let Err(error) = run_blocking(move || save_credentials(&credentials, &directory, is_token_renewed)).await
            {
                tracing::warn!(%error, "cannot store the cluster's configuration");
            }
        }
    }
}
