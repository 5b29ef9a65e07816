//! Log output to standard error.

use std::io::IsTerminal;

use tracing_subscriber::filter::{ParseError, Targets};
use tracing_subscriber::prelude::*;

#[derive(clap::Args)]
#[command(next_help_heading = "Logging")]
#[group(id = "logging")]
pub struct Arguments {
    /// Log level, optionally by module: `debug`, or `warn,xorcast_origin=debug`.
    #[arg(long, global = true, value_name = "FILTER", default_value = "info,openraft=error")]
    log: Targets,
    /// Write each log record as one line of JSON.
    #[arg(long, global = true)]
    log_json: bool,
}

/// Returns `text` if it is a valid value of `--log`.
pub fn validate_filter(text: &str) -> Result<String, ParseError> {
    text.parse::<Targets>().map(|_| text.to_owned())
}

pub fn install_subscriber(arguments: Arguments) {
    let layer = tracing_subscriber::fmt::layer().with_writer(std::io::stderr).log_internal_errors(false);
    let registry = tracing_subscriber::registry().with(arguments.log);
    if arguments.log_json {
        registry.with(layer.json()).init();
    } else {
        registry.with(layer.with_ansi(std::io::stderr().is_terminal())).init();
    }
}
