//! Runs the real Raft layer and the real archives in virtual time, on simulated disks and links, under seeded faults.
//!
//! `XORCAST_SEEDS=0..10000 cargo test -p xorcast-raft seeded_faults` selects the seeds, and `RUST_LOG=debug` traces one.
//! A seed determines the faults. With `RUSTFLAGS="--cfg tokio_unstable"`, it also determines the order of the tasks.

mod cluster;
mod disk;
mod faults;
mod network;
mod scenario;
mod slowness;
mod startup;
mod traffic;

use std::ops::Range;

use rayon::prelude::*;

use crate::runtime::AsyncRuntime;

/// A deliberate violation of the recovery rule, which the simulated disks and links inject.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    /// A disk counts as current after a reboot.
    TrustsRebootedDisks,
    /// All but one replica start without reading the archives.
    IgnoresArchivedEntries,
    /// An archive keeps accepting the entries of earlier timelines.
    KeepsArchiveTimelines,
    /// An empty archive stands in for the absent replica.
    CountsEmptyArchives,
    /// A first start takes an origin that is down for one with an empty archive.
    SkipsAbsentOrigins,
}

fn run_seed(
    seed: u64,
    defect: Option<Defect>,
    grows: bool,
    routine_share: f64,
) -> Result<scenario::Statistics, String> {
    run_in_virtual_time(seed, scenario::run_scenario(seed, defect, grows, routine_share))
}

fn run_in_virtual_time<T: Send>(
    seed: u64,
    future: impl Future<Output = Result<T, String>> + Send,
) -> Result<T, String> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    #[cfg(tokio_unstable)]
    builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
    let runtime = builder.enable_time().start_paused(true).build().unwrap();
    fastrand::seed(seed);
    let result = runtime.block_on(AsyncRuntime::scope(seed, future));
    result.map_err(|error| format!("seed {seed}: {error}"))
}

fn enable_tracing() {
    if let Ok(filter) = std::env::var("RUST_LOG") {
        let filter: tracing_subscriber::filter::Targets = filter.parse().unwrap();
        let layer = tracing_subscriber::fmt::layer().with_ansi(false).without_time();
        use tracing_subscriber::prelude::*;
        tracing_subscriber::registry().with(layer).with(filter).init();
    }
}

fn select_seeds(default: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("XORCAST_SEEDS") else { return default };
    let (start, end) = text.split_once("..").expect("XORCAST_SEEDS has the form 0..100");
    start.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn seeded_faults_lose_no_confirmed_write_and_the_cluster_recovers() {
    check_seeds(0..60, false, &[0.0]);
}

#[test]
fn added_replicas_lose_no_confirmed_write_under_faults() {
    check_seeds(0..24, true, &[0.0]);
}

#[test]
fn mix_of_routine_and_urgent_writes_loses_no_confirmed_write_under_faults() {
    let totals = check_seeds(100..160, false, &[0.5, 0.9, 0.99]);
    assert!(totals["confirmed routine writes"] > 0, "{totals:?}");
}

/// The seeds use `routine_shares` in rotation. Returns the sums of their statistics.
fn check_seeds(default: Range<u64>, grows: bool, routine_shares: &[f64]) -> scenario::Statistics {
    enable_tracing();
    let check_seed = |seed| run_seed(seed, None, grows, routine_shares[seed as usize % routine_shares.len()]);
    let results: Vec<_> = select_seeds(default).into_par_iter().map(check_seed).collect();
    let mut totals = scenario::Statistics::new();
    for (name, count) in results.iter().flatten().flatten() {
        *totals.entry(name).or_default() += count;
    }
    println!("{totals:#?}");
    let errors = Vec::from_iter(results.iter().filter_map(|result| result.as_ref().err()).map(String::as_str));
    assert!(errors.is_empty(), "{} of {} seeds fail:\n{}", errors.len(), results.len(), errors.join("\n"));
    totals
}

#[test]
fn each_broken_recovery_rule_loses_a_confirmed_write() {
    use Defect::*;
    for defect in
        [TrustsRebootedDisks, IgnoresArchivedEntries, KeepsArchiveTimelines, CountsEmptyArchives, SkipsAbsentOrigins]
    {
        let has_loss = |&seed: &u64| {
            run_seed(seed, Some(defect), false, 0.0).is_err_and(|error| error.contains(cluster::LOSS_TEXT))
        };
        if std::env::var_os("XORCAST_SEEDS").is_some() {
            println!("{defect:?}: {} seeds show a loss", select_seeds(0..0).into_par_iter().filter(has_loss).count());
        }
        let find_loss = |batch: u64| (batch * 16..(batch + 1) * 16).into_par_iter().any(|seed| has_loss(&seed));
        assert!((0..200).any(find_loss), "no seed detects {defect:?}");
    }
}
