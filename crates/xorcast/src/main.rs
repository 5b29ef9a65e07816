//! The `xorcast` command.
//!
//! Each subcommand is a module of `commands` with a clap `Arguments` struct and
//! `fn run(Arguments) -> anyhow::Result<()>`. It starts the runtime that it needs; `main` starts none.

mod allocator;
mod api_command;
mod config_change;
mod harness_command;
mod logging;
mod nginx_config;
mod pending_keys;
mod replay_command;
mod server_command;
mod stress;
mod wait_arguments;

mod commands {
    pub mod backup;
    pub mod bound;
    pub mod check;
    pub mod clip;
    pub mod config;
    pub mod coordinator;
    pub mod dashboard;
    pub mod demand;
    pub mod demo;
    pub mod erase;
    pub mod init;
    pub mod keys;
    pub mod merge;
    pub mod origin;
    pub mod peering;
    pub mod phase;
    pub mod phone;
    pub mod plan;
    pub mod radio;
    pub mod readiness;
    pub mod rehearse;
    pub mod restore;
    pub mod run;
    pub mod seats;
    pub mod simulate;
    pub mod status;
    pub mod token;
    pub mod workload;
}

use std::process::ExitCode;

use clap::Parser;

/// Coded peer-to-peer video delivery for crowded venues.
#[derive(Parser)]
#[command(version)]
struct CommandLine {
    #[command(flatten)]
    logging: logging::Arguments,
    #[command(subcommand)]
    command: Command,
}

/// Declares the enum variant and the dispatch of each subcommand.
macro_rules! define_subcommands {
    ($($(#[$attribute:meta])* $variant:ident => $module:ident,)*) => {
        #[derive(clap::Subcommand)]
        enum Command {
            $($(#[$attribute])* $variant(Box<commands::$module::Arguments>),)*
        }

        fn run_command(command: Command) -> anyhow::Result<()> {
            match command {
                $(Command::$variant(arguments) => commands::$module::run(*arguments),)*
            }
        }
    };
}

define_subcommands! {
    /// Run a small venue from placement to halftime, and check the promises.
    Demo => demo,
    /// Replay a workload on real processes, in real time.
    Run => run,
    /// Join the results of a run on several hosts.
    Merge => merge,
    /// Create a cluster's configuration, keys and tokens.
    Init => init,
    /// Run an origin: store clips, and serve them under the egress cap.
    Origin => origin,
    /// Publish, list, replace and take down clips, and change their forecast.
    Clip => clip,
    /// Run one replica of the coordinator.
    Coordinator => coordinator,
    /// Run one phone: its cache, its radio and its loopback HTTP gateway.
    Phone => phone,
    /// Run the simulated broadcast bus.
    Radio => radio,
    /// Generate workloads, or simulate random fault schedules.
    Workload => workload,
    /// Replay a workload in virtual time.
    Simulate => simulate,
    /// Check a result directory against the five promises.
    Check => check,
    /// Tabulate and plot the served share against bus rate, cell size, storage and refusals.
    Plan => plan,
    /// Compute an upper bound on the served share of a workload.
    Bound => bound,
    /// Show the phase, the counts and the state of each replica.
    Status => status,
    /// Show the placement's progress, and which clips each cell could rebuild.
    Readiness => readiness,
    /// Make consenting phones request clips before a match, and show what is served.
    Rehearse => rehearse,
    /// List how many phones requested each clip, and export the next forecast.
    Demand => demand,
    /// Serve the live dashboard to a browser on this machine.
    Dashboard => dashboard,
    /// Move the match to a phase.
    Phase => phase,
    /// Switch transmissions between phones on or off.
    Peering => peering,
    /// Import or list the seat-to-cell map.
    Seats => seats,
    /// Issue or revoke a token.
    Token => token,
    /// Erase the cluster's record of a fan's phone, and revoke its token.
    Erase => erase,
    /// Change a venue parameter, add a cell or move a server in a running cluster.
    Config => config,
    /// Reissue the servers' certificates, or rotate the authority and the signing keys.
    Keys => keys,
    /// Save the coordinator's replicated state to a file.
    Backup => backup,
    /// Create a replica's data directory from the origins' log archives, or from a backup.
    Restore => restore,
}

fn main() -> ExitCode {
    xorcast_validation::install_abort_hook();
    let command_line = CommandLine::parse();
    logging::install_subscriber(command_line.logging);
    xorcast_net::raise_file_limit();
    match run_command(command_line.command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            error.downcast_ref().map_or(ExitCode::FAILURE, stress::StressError::get_exit_code)
        }
    }
}
