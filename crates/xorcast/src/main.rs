//! The `xorcast` command.
//!
//! Each subcommand is a module of `commands` with a clap `Arguments` struct and
//! `fn run(Arguments) -> anyhow::Result<()>`. It starts the runtime that it needs; `main` starts none.

mod logging;

mod commands {
    pub mod init;
    pub mod radio;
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
    /// Create a cluster's configuration, keys and tokens.
    Init => init,
    /// Run the simulated broadcast bus.
    Radio => radio,
}

fn main() -> ExitCode {
    let command_line = CommandLine::parse();
    logging::install_subscriber(command_line.logging);
    xorcast_net::raise_file_limit();
    match run_command(command_line.command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
