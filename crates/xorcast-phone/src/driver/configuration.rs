//! Follows the cluster's configuration, and keeps the latest one and a renewed token for the next start.
//!
//! [`Credentials`] has the one effective configuration. A part of the phone reads it when it needs a value, or watches
//! it, and the state machine gets it through [`Credentials::configure_delivery`], at the start as after each change.

use std::path::Path;
use std::sync::Arc;

use xorcast_config::{ClusterConfig, ConfigError, ServerRole};
use xorcast_net::{ConfigFile, Connector, Dialer, ProxySettings, Rejection, Token, TokenError, replace_file};
use xorcast_phone_core::{Output, Phone as Delivery};
use xorcast_proto::{ConfigUpdate, Timestamp};

use super::Driver;
use crate::files::{WRITE_RETRY_INTERVAL, run_blocking};
use crate::{CredentialError, PhoneOptions};

const RENEWED_TOKEN_FILE: &str = "renewed-token";
/// Has one advertised address per line.
const FALLBACK_ADDRESSES_FILE: &str = "fallback-addresses";

/// What the phone needs to connect to any server.
pub(super) struct Credentials {
    pub cluster: ClusterConfig,
    pub token: Token,
    pub replica_connector: Connector,
}

impl Credentials {
    pub fn new(cluster: ClusterConfig, token: Token, dialer: &Dialer) -> Result<Arc<Self>, ConfigError> {
        let replica_connector =
            Connector::for_phone(&cluster, ServerRole::Coordinator, token.clone())?.with_dialer(dialer.clone());
        dialer.update_config(&cluster);
        dialer.prefetch_names();
        Ok(Arc::new(Self { cluster, token, replica_connector }))
    }

    pub fn configure_delivery(&self, delivery: &mut Delivery, now: Timestamp, outputs: &mut Vec<Output>) {
        let ClusterConfig { venue, origins, trust, .. } = &self.cluster;
        delivery.set_venue(venue, origins.len(), trust.origin_key);
        delivery.enable_channels(now, venue.channel_mbit_s > 0.0, outputs);
    }
}

/// Blocks. Returns a dialer with the addresses of the app's configuration, and those that have worked before.
pub(super) fn load_dialer(options: &PhoneOptions) -> Dialer {
    let dialer = Dialer::new(&options.cluster);
    let text = std::fs::read_to_string(options.data_directory.join(FALLBACK_ADDRESSES_FILE)).unwrap_or_default();
    dialer.set_fallbacks(text.lines().filter_map(|line| line.parse().ok()).collect());
    dialer.set_proxy_settings(Some(ProxySettings::from_environment()));
    dialer
}

/// Replaces the app's configuration and token with the stored ones, if those are later.
pub(super) fn load_latest_credentials(mut options: PhoneOptions) -> PhoneOptions {
    options.cluster = options.cluster.load_latest(&options.data_directory);
    if options.follows_typical_quota {
        options.quota_bytes = options.cluster.venue.typical_quota_bytes;
    }
    let renewed_token = Token::load(&options.data_directory.join(RENEWED_TOKEN_FILE)).ok();
    options.token = select_token(&options.cluster, &options.token, renewed_token);
    options
}

/// Returns `renewed_token` if it has the ID of `token` and ranks higher: first by a key that the cluster trusts, then by
/// the cluster's newest key. The phone's clock can have any offset, so only a replica can tell whether one has expired.
fn select_token(cluster: &ClusterConfig, token: &Token, renewed_token: Option<Token>) -> Token {
    let keys = [cluster.trust.token_key, cluster.trust.token_key.without_previous_key()];
    let rank_token = |token: &Token| keys.map(|key| token.verify(&key, Timestamp(0)).is_ok());
    let get_id = |token: &Token| token.read_unverified_claims().map(|claims| claims.id);
    let is_better = |renewed: &Token| get_id(renewed) == get_id(token) && rank_token(renewed) > rank_token(token);
    renewed_token.filter(is_better).unwrap_or_else(|| token.clone())
}

/// Returns whether `rejection` of `rejected_token` holds for `token` too. An expiry holds unless `token` expires later.
pub(super) fn is_rejection_applicable(rejection: Rejection, rejected_token: &Token, token: &Token) -> bool {
    let get_expiry = |token: &Token| token.read_unverified_claims().ok().map(|claims| claims.expires_at);
    token == rejected_token
        || rejection == Rejection::Token(TokenError::Expired) && get_expiry(token) <= get_expiry(rejected_token)
}

/// The addresses that work are stored before a configuration that may lack them.
fn save_credentials(
    credentials: &Credentials,
    dialer: &Dialer,
    directory: &Path,
    is_token_renewed: bool,
) -> Result<(), ConfigError> {
    let text = String::from_iter(dialer.list_fallbacks().iter().map(|address| format!("{address}\n")));
    replace_file(&directory.join(FALLBACK_ADDRESSES_FILE), &text, 0o600)?;
    if is_token_renewed {
        replace_file(&directory.join(RENEWED_TOKEN_FILE), credentials.token.as_str(), 0o600)?;
    }
    credentials.cluster.save_latest(directory)
}

impl Driver {
    pub(super) fn get_credentials(&self) -> Arc<Credentials> {
        self.credentials.borrow().clone()
    }

    /// Connections that are open stay so, and failed ones are repeated at once.
    pub fn set_proxy_settings(&self, settings: Option<ProxySettings>) {
        self.dialer.set_proxy_settings(settings);
        self.connection_retries.send_replace(());
    }

    /// The update is in effect before the connection's next message is read.
    pub(super) fn handle_config_update(&self, update: ConfigUpdate) -> Result<(), ConfigError> {
        let renewed_token = update.renewed_token.as_deref().map(Token::from);
        let offered = ClusterConfig::parse_for_phone(&update.config)?;
        self.replace_credentials(
            |current| Ok(if current.is_superseded_by(&offered) { offered } else { current.clone() }),
            |cluster, token| select_token(cluster, token, renewed_token),
        )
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
        self.app_token.lock().clone_from(&token);
        self.replace_credentials(
            |current| Ok(if current.is_superseded_by(&cluster) { cluster } else { current.clone() }),
            |cluster, current| select_token(cluster, &token, Some(current.clone())),
        )?;
        self.delivery.lock().revoking_replicas.clear();
        self.update_status(|status| status.rejection = None);
        self.network_changes.send_replace(());
        Ok(())
    }

    /// Replaces `rejected_token` with the app's token, unless `rejection` holds for both. While a rotation is in
    /// progress, the app's token can outlast its renewal, or the renewal's key.
    pub(super) fn discard_rejected_renewal(&self, rejected_token: &Token, rejection: Rejection) {
        let choose_token = |cluster: &ClusterConfig, current: &Token| {
            let app_token = self.app_token.lock().clone();
            let is_trusted = app_token.verify(&cluster.trust.token_key, Timestamp(0)).is_ok();
            let is_usable = is_trusted && !is_rejection_applicable(rejection, rejected_token, &app_token);
            if is_usable && current == rejected_token { app_token } else { current.clone() }
        };
        self.replace_credentials(|current| Ok(current.clone()), choose_token)
            .expect("the configuration has a connector, so it is valid");
    }

    /// `choose_config` gets the phone's configuration. `choose_token` gets its result, and the phone's token.
    fn replace_credentials(
        &self,
        choose_config: impl FnOnce(&ClusterConfig) -> Result<ClusterConfig, ConfigError>,
        choose_token: impl FnOnce(&ClusterConfig, &Token) -> Token,
    ) -> Result<(), ConfigError> {
        // The lock orders the updates of several replicas.
        self.update_delivery(|delivery, now, outputs| {
            let current = self.get_credentials();
            let cluster = choose_config(&current.cluster)?;
            let token = choose_token(&cluster, &current.token);
            if cluster != current.cluster || token != current.token {
                let credentials = Credentials::new(cluster, token, &self.dialer)?;
                credentials.configure_delivery(delivery, now, outputs);
                self.credentials.send_replace(credentials);
            }
            Ok::<_, ConfigError>(())
        })?;
        self.update_quota(|quota| {
            if quota.follows_typical_quota {
                quota.total_bytes = self.get_credentials().cluster.venue.typical_quota_bytes;
            }
        });
        Ok(())
    }

    pub(super) async fn run_credential_writer(self: Arc<Self>, options: PhoneOptions) {
        let (mut updates, mut saved) = (self.credentials.subscribe(), (options.cluster, options.token));
        let (mut recreations, mut is_token_unsaved, mut has_failed) =
            (self.storage.recreations.subscribe(), false, false);
        loop {
            let is_recreated = tokio::select! {
                _ = updates.wait_for(|latest| latest.cluster != saved.0 || latest.token != saved.1) => false,
                _ = recreations.changed() => true,
                () = self.dialer.wait_for_new_fallback() => false,
                () = tokio::time::sleep(WRITE_RETRY_INTERVAL), if has_failed => false,
            };
            let (credentials, dialer, directory) =
                (self.get_credentials(), self.dialer.clone(), options.data_directory.clone());
            is_token_unsaved |= is_recreated || credentials.token != saved.1;
            saved = (credentials.cluster.clone(), credentials.token.clone());
            let storage = self.storage.clone();
            let result = run_blocking(move || {
                // `Phone::stop` waits for this reference, so that no write follows a wipe.
                let _storage = storage;
                save_credentials(&credentials, &dialer, &directory, is_token_unsaved)
            })
            .await;
            if let (Err(error), false) = (&result, has_failed) {
                tracing::warn!(%error, "cannot store the cluster's configuration");
            }
            has_failed = result.is_err();
            is_token_unsaved &= has_failed;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use xorcast_cluster::{ClusterSetup, Topology};
    use xorcast_coding::SigningKey;
    use xorcast_net::{Claims, Scope};
    use xorcast_proto::{PhoneId, VenueParameters};

    use super::*;

    /// The cluster trusts keys 1 and 2, and has retired key 0.
    fn is_renewal_selected(token_key: usize, renewal_key: usize, change_claims: impl Fn(&mut Claims)) -> bool {
        let venue = VenueParameters::reference(50);
        let topology = Topology::allocate_loopback(1, 1, venue.cell_count).unwrap();
        let mut cluster = ClusterSetup::generate(venue, topology).unwrap().config;
        let keys = [(); 3].map(|()| SigningKey::generate());
        cluster.trust.token_key = keys[2].verifying_key().with_previous_key(keys[1].verifying_key());
        let mut claims = Claims::new(Scope::Phone(PhoneId(1)), Duration::from_hours(1));
        let token = Token::issue(claims, &keys[token_key]);
        change_claims(&mut claims);
        select_token(&cluster, &token, Some(Token::issue(claims, &keys[renewal_key]))) != token
    }

    #[test]
    fn renewal_under_the_previous_key_replaces_a_token_under_a_retired_one() {
        assert!(is_renewal_selected(0, 1, |_| {}));
        assert!(is_renewal_selected(1, 2, |_| {}));
        assert!(!is_renewal_selected(1, 0, |_| {}));
        assert!(!is_renewal_selected(2, 1, |_| {}));
        assert!(!is_renewal_selected(0, 2, |claims| claims.id += 1));
    }
}
