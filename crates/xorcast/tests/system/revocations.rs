//! A revoked token, and a phone token that it has issued, is refused by every kind of server.

use std::time::Duration;

use anyhow::Result;
use tokio::time::timeout;
use xorcast_api::{ApiClient, TokenRequest, TokenScope};
use xorcast_config::ServerRole;
use xorcast_harness::{ClusterOptions, LocalCluster, wait_until};
use xorcast_net::{ConnectError, Connector, Rejection, Scope, Token, TokenError};
use xorcast_proto::{PhoneId, VenueParameters};

use crate::{XORCAST, acquire_cluster_permit};

const TIMEOUT: Duration = Duration::from_secs(30);
const ROLES: [ServerRole; 3] = [ServerRole::Coordinator, ServerRole::Origin, ServerRole::Radio];

async fn issue_token(cluster: &LocalCluster, issuer: &Token, scope: TokenScope, lifetime_s: u64) -> Result<Token> {
    let phone_id = (scope == TokenScope::Phone).then_some(PhoneId(1));
    let api = ApiClient::for_cluster(&cluster.setup.config, issuer)?;
    Ok(api.issue_token(&TokenRequest { scope, lifetime_s, phone_id, seat: None }).await?.token.as_str().into())
}

/// Returns `false` if the server answers that the token is revoked.
async fn is_accepted(cluster: &LocalCluster, role: ServerRole, token: &Token) -> Result<bool> {
    let config = &cluster.setup.config;
    let address = match role {
        ServerRole::Coordinator => &config.coordinators[0].phone_address,
        ServerRole::Origin => &config.origins[0].fetch_address,
        ServerRole::Radio => &config.radios[0].address,
    };
    match Connector::for_phone(config, role, token.clone())?.connect(address, 1 << 20).await {
        Err(ConnectError::Rejected(Rejection::Token(TokenError::Revoked))) => Ok(false),
        result => Ok(result.map(|_| true)?),
    }
}

async fn revoke_token(cluster: &LocalCluster, token: &Token, options: &[&str]) -> Result<()> {
    let mut command = tokio::process::Command::new(XORCAST);
    command.args(["token", "revoke", &token.read_unverified_claims()?.id.to_string()]).args(options);
    let output = command.arg("--config").arg(cluster.get_config_path()).output().await?;
    anyhow::ensure!(output.status.success(), "{output:?}");
    Ok(())
}

#[tokio::test]
async fn every_server_refuses_the_phone_tokens_of_a_revoked_issuer() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = LocalCluster::start(ClusterOptions::new(XORCAST, VenueParameters::reference(50))).await?;
    let [leaked_operator, operator] = [Scope::Operator; 2].map(|scope| cluster.setup.issue_token(scope));
    let leaked_issuer = issue_token(&cluster, &leaked_operator, TokenScope::PhoneIssuer, 3600).await?;
    let replaced_issuer = issue_token(&cluster, &operator, TokenScope::PhoneIssuer, 3600).await?;
    let leaked_phone = issue_token(&cluster, &leaked_issuer, TokenScope::Phone, 3600).await?;
    let kept_phone = issue_token(&cluster, &replaced_issuer, TokenScope::Phone, 3600).await?;
    let config = &cluster.setup.config;
    let radio_connector = Connector::for_radio(config, leaked_operator.clone())?;
    let (mut radio_reader, _radio_writer) = radio_connector.connect(&config.radios[0].address, 1 << 20).await?;

    revoke_token(&cluster, &leaked_operator, &[]).await?;
    for role in ROLES {
        let is_refused = || async { Ok(!is_accepted(&cluster, role, &leaked_phone).await?) };
        wait_until(&format!("the refusal by the {role:?}"), TIMEOUT, is_refused).await?;
    }
    assert!(timeout(TIMEOUT, radio_reader.receive::<u8>()).await?.is_err());

    // The later revocation shows that a server has learned of the earlier one.
    let later_phone = issue_token(&cluster, &operator, TokenScope::Phone, 3600).await?;
    revoke_token(&cluster, &replaced_issuer, &["--keep-phone-tokens"]).await?;
    revoke_token(&cluster, &later_phone, &[]).await?;
    for role in ROLES {
        wait_until("the refusal", TIMEOUT, || async { Ok(!is_accepted(&cluster, role, &later_phone).await?) }).await?;
        assert!(is_accepted(&cluster, role, &kept_phone).await?, "{role:?}");
    }
    assert!(issue_token(&cluster, &replaced_issuer, TokenScope::Phone, 3600).await.is_err());
    Ok(())
}
