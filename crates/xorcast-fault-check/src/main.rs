//! A black-box test of the promises under faults. journal/promise-list.md maps each promise to its rule.
//!
//! [`run`] records what a crowd and a staff send and receive, and [`rules`] checks that record.

mod api;
mod app;
mod fan;
mod faults;
mod network;
mod node;
mod options;
mod record;
mod report;
mod rules;
mod run;
mod staff;
mod venue;

use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result};
use clap::Parser;

use crate::options::Options;

const ISOLATION_VARIABLE: &str = "XORCAST_FAULT_CHECK_IS_ISOLATED";

fn main() -> ExitCode {
    match run_check(Options::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

/// Returns whether the promises hold.
fn run_check(mut options: Options) -> Result<bool> {
    if let Some(path) = &options.check_record {
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        return Ok(report::print_report(&serde_json::from_slice(&bytes)?, options.safety_only));
    }
    if std::env::var_os(ISOLATION_VARIABLE).is_none() {
        return Err(restart_in_namespaces()?).context("cannot run unshare");
    }
    #[expect(deprecated, reason = "the servers use the same provider")]
    rustls::crypto::ring::default_provider().install_default().expect("no other provider is installed");
    for path in [Some(&mut options.executable), options.previous_executable.as_mut()].into_iter().flatten() {
        *path = path.canonicalize().with_context(|| format!("cannot find {}", path.display()))?;
    }
    let directory = std::path::absolute(options.get_output_directory())?;
    std::fs::create_dir_all(directory.parent().unwrap_or(&directory))?;
    std::fs::create_dir(&directory)
        .with_context(|| format!("cannot create the new directory {}", directory.display()))?;
    println!("Seed {}, scenario {:?}, in {}", options.seed, options.get_scenario(), directory.display());
    let record = run::record_run(options.clone(), &directory)?;
    std::fs::write(directory.join("record.json"), serde_json::to_vec(&record)?)?;
    let is_success = report::print_report(&record, options.safety_only);
    if is_success && !options.keep_output {
        std::fs::remove_dir_all(&directory)?;
    }
    Ok(is_success)
}

/// Replaces this process, so that it is the first of a PID namespace: every node then ends with it, also after
/// SIGKILL. Returns only after a failure.
fn restart_in_namespaces() -> Result<std::io::Error> {
    let mut command = Command::new("unshare");
    command.args((!nix::unistd::geteuid().is_root()).then_some("--map-root-user"));
    command.args(["--net", "--pid", "--kill-child", "--mount-proc"]);
    Ok(command.arg(std::env::current_exe()?).args(std::env::args_os().skip(1)).env(ISOLATION_VARIABLE, "1").exec())
}
