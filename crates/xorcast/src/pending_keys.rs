//! The directory that holds a rotation's new keys from before their commit until they are in the secret files.
//!
//! It is the only copy of keys that the cluster trusts or is about to trust. It appears and disappears by a rename, so
//! an interruption leaves it complete or absent.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use xorcast_cluster::{ClusterSetup, SecretFile};
use xorcast_config::{CONFIG_FILE, ClusterConfig, TrustAnchors};
use xorcast_net::{Token, replace_file};

/// Keys that a failed command has left for longer are not new: they can be in a copy of the directory, and their
/// tokens have lost that much of their lifetime.
const MAX_REUSE_AGE: Duration = Duration::from_mins(10);

pub struct PendingKeys<'a> {
    config_path: &'a Path,
    directory: PathBuf,
    /// The name of `directory` while it is written or removed.
    temporary_directory: PathBuf,
}

impl<'a> PendingKeys<'a> {
    pub fn new(config_path: &'a Path) -> Self {
        let [directory, temporary_directory] =
            ["pending-keys", "pending-keys.tmp"].map(|name| config_path.with_file_name(name));
        Self { config_path, directory, temporary_directory }
    }

    pub fn load_setup(&self) -> anyhow::Result<Option<ClusterSetup>> {
        let setup = self.directory.try_exists()?.then(|| ClusterSetup::load(&self.get_config_path())).transpose();
        setup.with_context(|| format!("repair {}, or move it away to give up its keys", self.directory.display()))
    }

    pub fn load_operator_token(&self) -> Option<Token> {
        Token::load(&SecretFile::OperatorToken.get_path(&self.get_config_path())).ok()
    }

    /// Returns whether the keys were generated within [`MAX_REUSE_AGE`]. Only [`Self::save_setup`] writes the authority.
    pub fn is_recent(&self) -> anyhow::Result<bool> {
        let generated_at = SecretFile::Authority.get_path(&self.get_config_path()).metadata()?.modified()?;
        Ok(generated_at.elapsed().is_ok_and(|age| age <= MAX_REUSE_AGE))
    }

    /// Replaces any earlier keys, and returns once the new ones would survive a power loss.
    pub fn save_setup(&self, setup: &ClusterSetup) -> anyhow::Result<()> {
        self.remove_directory()?;
        let config_path = setup.write_directory(&self.temporary_directory)?;
        sync_parent(&SecretFile::Coordinator.get_path(&config_path))?;
        sync_parent(&config_path)?;
        fs::rename(&self.temporary_directory, &self.directory)?;
        sync_parent(&self.directory)
    }

    /// Gives the certificates of `pending` the hosts of `committed`, and returns its trust anchors.
    pub fn follow_addresses(
        &self,
        mut pending: ClusterSetup,
        committed: &ClusterConfig,
    ) -> anyhow::Result<TrustAnchors> {
        pending.config = ClusterConfig { trust: pending.config.trust, ..committed.clone() };
        let authority = pending.authority.take().context("the pending keys have no authority")?;
        pending.reissue_certificates(&authority, &self.get_config_path())?;
        Ok(pending.config.trust)
    }

    /// Moves the keys into the secret files, if they are the newest generation of `trust`.
    pub fn install_if_trusted(&self, trust: &TrustAnchors) -> anyhow::Result<()> {
        let is_trusted =
            |pending: ClusterSetup| pending.config.trust.without_previous_keys() == trust.without_previous_keys();
        if !self.load_setup()?.is_some_and(is_trusted) {
            return Ok(());
        }
        for file in SecretFile::ALL {
            let path = file.get_path(self.config_path);
            fs::create_dir_all(path.with_file_name(""))?;
            replace_file(&path, &fs::read_to_string(file.get_path(&self.get_config_path()))?, 0o600)?;
        }
        sync_parent(self.config_path)?;
        self.remove_directory()
    }

    pub fn remove_directory(&self) -> anyhow::Result<()> {
        if self.temporary_directory.exists() {
            fs::remove_dir_all(&self.temporary_directory)?;
        }
        if self.directory.exists() {
            fs::rename(&self.directory, &self.temporary_directory)?;
            fs::remove_dir_all(&self.temporary_directory)?;
        }
        Ok(())
    }

    fn get_config_path(&self) -> PathBuf {
        self.directory.join(CONFIG_FILE)
    }
}

fn sync_parent(path: &Path) -> anyhow::Result<()> {
    Ok(File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()?)
}
