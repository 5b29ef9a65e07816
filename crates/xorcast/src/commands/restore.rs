//! `xorcast restore`

use std::path::PathBuf;

use anyhow::{Context, ensure};
use xorcast_cluster::{CoordinatorSecrets, SecretFile};
use xorcast_config::{CONFIG_FILE, ClusterConfig};
use xorcast_coordinator::{Completeness, RestoreOptions, RestorePlan};
use xorcast_net::ConfigFile;

use crate::api_command::block_on;
use crate::config_change::{back_up_config_file, save_public_files};

#[derive(clap::Args)]
pub struct Arguments {
    /// A file that `xorcast backup` wrote. Without it, the longest log of the origins and of --replica is restored.
    file: Option<PathBuf>,
    /// One replica's data directory. It must be empty or absent, or have only the partial file of an interrupted restore.
    #[arg(long, value_name = "DIRECTORY", required_unless_present = "dry_run")]
    data_directory: Option<PathBuf>,
    /// Read the archive of the stopped origin INDEX from PATH: its data directory, or a file that `xorcast status` names.
    /// Repeatable.
    #[arg(long = "archive", value_name = "INDEX=PATH", value_parser = parse_archive)]
    archives: Vec<(usize, PathBuf)>,
    /// Also read the data directory that a stopped replica has left, which can have writes that no archive has. Repeatable.
    #[arg(long = "replica", value_name = "DIRECTORY")]
    replica_directories: Vec<PathBuf>,
    /// If the archives conflict, keep the writes of origin INDEX instead of the most recent history.
    #[arg(long, value_name = "INDEX", conflicts_with = "file")]
    prefer_origin: Option<usize>,
    /// Restore although an archive cannot be read, or has writes that the restore discards.
    #[arg(long)]
    accept_data_loss: bool,
    /// Print what would be restored and lost, and write nothing.
    #[arg(long)]
    dry_run: bool,
    /// The cluster configuration. It is replaced if the restored cluster has a later revision.
    #[arg(long, value_name = "FILE", default_value = CONFIG_FILE)]
    config: PathBuf,
    /// The coordinators' secrets, with which the origins are asked [default: secrets/coordinator.toml beside the configuration]
    #[arg(long, value_name = "FILE")]
    secrets: Option<PathBuf>,
}

fn parse_archive(text: &str) -> Result<(usize, PathBuf), String> {
    let (index, path) = text.split_once('=').ok_or("expected INDEX=PATH, such as 0=/var/lib/xorcast-origin-0")?;
    let index: u8 = index.parse().map_err(|_| format!("the origin index is {index:?}; expected 0 to 255"))?;
    let path = PathBuf::from(path);
    Ok((index.into(), if path.is_dir() { xorcast_origin::get_archive_path(&path) } else { path }))
}

/// Only `plan.losses` need --accept-data-loss. No restore without a replica's directory can exclude the others.
fn print_losses(plan: &RestorePlan) {
    const REMEDY: &str = "only a replica's data directory can have it; name one with --replica";
    let mut losses = plan.losses.clone();
    if plan.completeness == Completeness::Unknown {
        losses.push(format!("any write since the origins stopped, if the replicas ran on; {REMEDY}"));
    }
    match &losses[..] {
        [] => println!("No archived write is lost."),
        losses => println!("The restore loses:\n- {}", losses.join("\n- ")),
    }
    if let Completeness::Until { time, has_unarchived_writes } = plan.completeness {
        if has_unarchived_writes {
            println!(
                "The restore loses the latest writes, of which an origin has heard, but which no archive has yet. If the \
                 replicas confirmed one, {REMEDY}."
            );
        }
        let time = super::token::format_time(time.0 / 1_000_000);
        println!(
            "An origin last heard from a majority of the replicas at {time}. If they took a write after that, {REMEDY}."
        );
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments {
        file,
        data_directory,
        archives: archive_paths,
        replica_directories,
        prefer_origin,
        accept_data_loss,
        dry_run,
        config: config_path,
        secrets,
    } = arguments;
    let config = ClusterConfig::load(&config_path)?;
    let secrets_path = secrets.unwrap_or_else(|| SecretFile::Coordinator.get_path(&config_path));
    let secrets = CoordinatorSecrets::load(&secrets_path, &config)?;
    let read_backup = |path: &PathBuf| std::fs::read(path).with_context(|| format!("cannot read {}", path.display()));
    let backup = file.as_ref().map(read_backup).transpose()?;
    let options = RestoreOptions {
        config: config.clone(),
        secrets,
        backup,
        archive_paths,
        replica_directories,
        preferred_origin: prefer_origin,
    };
    let source = file.as_ref().map_or("the cluster".into(), |path| path.display().to_string());
    let plan = block_on(RestorePlan::create(options))?.with_context(|| format!("cannot restore {source}"))?;

    plan.summary.iter().for_each(|line| println!("{line}"));
    print_losses(&plan);
    let Some(data_directory) = data_directory.filter(|_| !dry_run) else { return Ok(()) };
    plan.check_target(&data_directory)?;
    ensure!(
        plan.losses.is_empty() || accept_data_loss,
        "nothing has been restored, because that would lose writes. Use the current cluster.toml, and start every origin \
         or name its data directory with --archive{}, or pass --accept-data-loss",
        if file.is_some() { ", and name no backup" } else { "" }
    );
    let (revision, has_new_config) = (plan.config.revision, plan.config != config);
    if has_new_config {
        if !config.list_changes(&plan.config).is_empty() {
            back_up_config_file(&config_path, config.revision)?;
        }
        save_public_files(&plan.config, &config_path)?;
        println!("Wrote revision {revision} to {}.", config_path.display());
    }
    plan.write_directory(&data_directory).with_context(|| format!("cannot restore {source}"))?;
    println!("Restored to {}.", data_directory.display());
    println!(
        "Copy {} to every other replica, and start all; the others need empty data directories.",
        config_path.display()
    );
    println!("The cluster then serves nobody until you confirm the restore; `xorcast status` shows how.");
    Ok(())
}
