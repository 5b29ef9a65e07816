//! `xorcast keys`

use std::path::Path;

use anyhow::{Context, bail, ensure};
use xorcast_api::{ApiError, TokenRenewal};
use xorcast_cluster::{ClusterSetup, CoordinatorSecrets, SecretFile, find_untrusted_server};
use xorcast_config::ClusterConfig;
use xorcast_proto::ContentId;

use crate::api_command::{ApiArguments, block_on};
use crate::config_change::{ConfigChange, lock_directory};
use crate::pending_keys::PendingKeys;
use crate::wait_arguments::{WaitArguments, create_wait_reporter};

const INSTALL_STEP: &str =
    "Copy the configuration and its role's secrets to each server, and restart the servers one at a time.";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    api: ApiArguments,
    #[command(flatten)]
    wait: WaitArguments,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write new server certificates, for the present hosts, into the secret files.
    Reissue,
    /// Write a new authority, certificates and signing keys into the secret files. The cluster trusts both generations.
    Rotate {
        /// Start a rotation again whose secret files are lost. No running server may have them.
        #[arg(long)]
        discard_new_keys: bool,
    },
    /// Stop trusting the previous generation, once every server has the new one.
    Retire {
        /// Also retire the keys if phones then need new tokens, because a revocation has suspended their renewal.
        #[arg(long)]
        invalidate_old_tokens: bool,
    },
    /// Let rotations renew the phone tokens from before release 0.4.0, although a possible issuer has been revoked.
    RenewOldTokens,
}

pub fn run(Arguments { api, wait, action }: Arguments) -> anyhow::Result<()> {
    if matches!(action, Action::RenewOldTokens) {
        let renewal = api.call_api(async |client| client.resume_token_renewal().await)?;
        return api.print_result(&renewal, |TokenRenewal { phone_count, .. }| {
            format!("A rotation renews the tokens from before release 0.4.0, which {phone_count} phones have.")
        });
    }
    let _lock = lock_directory(&api.config)?;
    block_on(async {
        let change = load_change(&api, &wait).await?;
        change.check_unedited()?;
        if matches!(action, Action::Rotate { .. }) {
            discard_abandoned_keys(&change, &api.config).await?;
        } else {
            PendingKeys::new(&api.config).install_if_trusted(&change.committed.trust)?;
        }
        let (config, text) = match action {
            Action::Reissue => reissue_certificates(&change, &api.config)?,
            Action::Rotate { discard_new_keys } => rotate_keys(&change, &api.config, discard_new_keys).await?,
            Action::Retire { invalidate_old_tokens } => {
                if change.committed.trust.is_rotating() && !invalidate_old_tokens {
                    check_renewal(change.client.get_token_renewal().await?)?;
                }
                retire_keys(&change, &api.config).await?
            }
            Action::RenewOldTokens => unreachable!("it changes no key"),
        };
        change.print_result(&config, text)
    })?
}

/// An interrupted rotation can have discarded the key of the operator's token, whose successor is still pending.
async fn load_change<'a>(api: &'a ApiArguments, wait: &WaitArguments) -> anyhow::Result<ConfigChange<'a>> {
    match ConfigChange::load_committed(api, wait).await {
        Err(error) if matches!(error.downcast_ref(), Some(ApiError::Rejected { status: 401, .. })) => {
            let Some(token) = PendingKeys::new(&api.config).load_operator_token() else { return Err(error) };
            ConfigChange::load_with_token(api, wait, &token).await.or(Err(error))
        }
        result => result,
    }
}

fn load_current_secrets(change: &ConfigChange, config_path: &Path) -> anyhow::Result<ClusterSetup> {
    let setup = ClusterSetup { config: change.committed.clone(), ..ClusterSetup::load(config_path)? };
    let is_current = setup.origin.signing_key.verifying_key() == setup.config.trust.origin_key.without_previous_key();
    ensure!(is_current, "the secret files are not those of the last `xorcast keys rotate`");
    Ok(setup)
}

fn reissue_certificates(change: &ConfigChange, config_path: &Path) -> anyhow::Result<(ClusterConfig, String)> {
    let mut setup = load_current_secrets(change, config_path)?;
    let authority = setup.authority.take().with_context(|| {
        let path = SecretFile::Authority.get_path(config_path);
        format!("{} does not exist; `xorcast keys rotate` creates a new authority", path.display())
    })?;
    ensure!(
        setup.config.trust.ca_certificate.starts_with(&authority.certificate),
        "the authority in the secret files is not the cluster's"
    );
    setup.reissue_certificates(&authority, config_path)?;
    Ok((setup.config, format!("Wrote new certificates. {INSTALL_STEP}")))
}

/// Removes pending keys that are too old for reuse, once no request can commit them.
async fn discard_abandoned_keys(change: &ConfigChange<'_>, config_path: &Path) -> anyhow::Result<()> {
    let pending_keys = PendingKeys::new(config_path);
    if let Some(pending) = pending_keys.load_setup()?
        && pending.config.trust != change.committed.trust
        && change.committed.trust.can_rotate_to(&pending.config.trust)
        && !pending_keys.is_recent()?
    {
        // An unchanged write supersedes a delayed request with these keys, and fails if that has committed.
        change.client.set_config(change.committed.to_toml()).await?;
        pending_keys.remove_directory()?;
    }
    Ok(())
}

async fn rotate_keys(
    change: &ConfigChange<'_>,
    config_path: &Path,
    discards_new_keys: bool,
) -> anyhow::Result<(ClusterConfig, String)> {
    let (committed, pending_keys) = (&change.committed, PendingKeys::new(config_path));
    let trust = match pending_keys.load_setup()? {
        Some(pending) if pending.config.trust == committed.trust => pending.config.trust,
        _ if committed.trust.is_rotating() && !discards_new_keys => bail!(
            "a rotation is in progress; finish it with `xorcast keys retire`, or, if its secret files are lost, start \
             it again with `xorcast keys rotate --discard-new-keys`"
        ),
        // The request of an interrupted command can still commit these keys.
        Some(pending) if committed.trust.can_rotate_to(&pending.config.trust) => {
            pending_keys.follow_addresses(pending, committed)?
        }
        _ => {
            let mut setup = ClusterSetup::generate_successor(committed)?;
            // A rotation also replaces secret files that have been lost.
            let previous = CoordinatorSecrets::load(&SecretFile::Coordinator.get_path(config_path), committed);
            setup.coordinator.report_key = previous.ok().map(|secrets| secrets.get_report_key().clone());
            pending_keys.save_setup(&setup)?;
            setup.config.trust
        }
    };
    let (config, text) = change.commit_config(ClusterConfig { trust, ..committed.clone() }).await?;
    pending_keys.install_if_trusted(&config.trust)?;
    Ok((config, format!("{text}\nWrote new keys and tokens. {INSTALL_STEP}\nThen run `xorcast keys retire`.")))
}

fn check_renewal(TokenRenewal { is_suspended, phone_count }: TokenRenewal) -> anyhow::Result<()> {
    ensure!(
        !is_suspended || phone_count == 0,
        "{phone_count} phones have tokens from before release 0.4.0, which are not renewed because a token that can have \
         issued them has been revoked. If no such token has leaked, run `xorcast keys renew-old-tokens`. Otherwise add \
         --invalidate-old-tokens; those phones then need new tokens"
    );
    Ok(())
}

async fn retire_keys(change: &ConfigChange<'_>, config_path: &Path) -> anyhow::Result<(ClusterConfig, String)> {
    let setup = load_current_secrets(change, config_path)?;
    let config = ClusterConfig { trust: setup.config.trust.without_previous_keys(), ..setup.config.clone() };
    if let Some(server) = find_untrusted_server(&config, &config.trust).await {
        bail!("{server} still uses the previous keys. {INSTALL_STEP}");
    }
    let outcome = if setup.config.trust.is_rotating() {
        replace_signatures(change, &setup).await?;
        "The previous keys, and the tokens that they signed, are no longer accepted."
    } else {
        "No rotation is in progress, so no key was retired. `xorcast keys rotate` starts one."
    };
    let (config, text) = change.commit_config(config).await?;
    Ok((config, format!("{text}\n{outcome}")))
}

/// Signs the stored manifests with the origins' current key, one page at a time.
async fn replace_signatures(change: &ConfigChange<'_>, setup: &ClusterSetup) -> anyhow::Result<()> {
    let (origin_key, mut first_content) = (setup.config.trust.origin_key, ContentId(0));
    let (report_wait, mut manifest_count) = (create_wait_reporter(), 0);
    loop {
        report_wait(&format!("waiting for the stored manifests to get new signatures ({manifest_count} done)"));
        let mut manifests = change.client.list_manifests(first_content).await?;
        let Some((last_content, _)) = manifests.last() else { return Ok(()) };
        first_content = ContentId(last_content.0 + 1);
        manifest_count += manifests.len();
        manifests.retain(|(_, signed)| origin_key.without_previous_key().verify(signed).is_err());
        for (_, signed) in &mut manifests {
            *signed = setup.origin.signing_key.sign(origin_key.verify(signed)?.clone());
        }
        change.client.replace_signatures(&manifests).await?;
    }
}
