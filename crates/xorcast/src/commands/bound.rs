//! `xorcast bound`.

use std::path::PathBuf;

use xorcast_analysis::compute_upper_bound;
use xorcast_proto::Scheme;
use xorcast_workload::{DEFAULT_SCALE, Workload};

#[derive(clap::Args)]
pub struct Arguments {
    /// The workload directory.
    workload: PathBuf,
    /// The scheme whose placement and kinds of transmission are used.
    #[arg(long, default_value_t)]
    scheme: Scheme,
    /// Override a key of scenario.toml; repeatable.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// Divide clip sizes, quotas and rates by this number.
    #[arg(long, value_name = "N", default_value_t = DEFAULT_SCALE)]
    scale: u64,
}

pub fn run(Arguments { workload, scheme, overrides, scale }: Arguments) -> anyhow::Result<()> {
    let bound = compute_upper_bound(&Workload::load(&workload, &overrides, scale)?, scheme)?;
    println!(
        "No schedule on the {scheme} placement serves more than {:.1}% of the {} requests ({} receiver sets).",
        (bound.served_share * 1000.0).ceil() / 10.0,
        bound.request_count,
        bound.group_count
    );
    Ok(())
}
