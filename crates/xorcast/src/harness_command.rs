//! What `run` and `demo` share: options, progress output and interruption.

use std::io::IsTerminal;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tokio::sync::watch;
use xorcast_harness::{Progress, RunOptions, Stage};

/// Without a terminal, progress is printed as one line at this interval.
const PROGRESS_LINE_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct HarnessArguments {
    /// Caches and stores go in a subdirectory of this one, which is removed at the end.
    #[arg(long, value_name = "DIRECTORY", default_value_os_t = xorcast_harness::get_default_work_directory())]
    work_directory: PathBuf,
    /// The --log option of the started processes. Their logs are in the output directory.
    #[arg(long, value_name = "FILTER", value_parser = crate::logging::validate_filter)]
    node_log: Option<String>,
}

impl HarnessArguments {
    pub fn build_options(self, output_directory: Option<PathBuf>) -> Result<RunOptions> {
        let defaults = RunOptions::new(std::env::current_exe()?);
        Ok(RunOptions { output_directory, work_directory: self.work_directory, log_filter: self.node_log, ..defaults })
    }
}

/// Runs `future` and shows its `progress`. SIGINT or SIGTERM drops it, which removes its processes and files.
pub fn run_with_progress(progress: watch::Receiver<Progress>, future: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let shutdown = xorcast_net::wait_for_shutdown_signal();
        tokio::select! {
            biased;
            Some(never) = show_progress(progress) => match never {},
            result = future => result,
            () = shutdown => Err(anyhow!("interrupted")),
        }
    })
}

async fn show_progress(mut updates: watch::Receiver<Progress>) -> Option<std::convert::Infallible> {
    let style = ProgressStyle::with_template("{prefix:<11}{bar:40} {pos}/{len} {msg} ({elapsed})").ok()?;
    let (mut bar, mut last_progress, mut last_line_at) = (ProgressBar::hidden(), Progress::default(), Instant::now());
    loop {
        let progress =
            *updates.wait_for(|progress| *progress != last_progress && progress.total_count > 0).await.ok()?;
        let Progress { stage, completed_count, total_count } = progress;
        let (title, unit) = match stage {
            Stage::Startup | Stage::Publishing => ("Publishing", "clips"),
            Stage::Placement | Stage::Waiting => ("Placement", "phones filled"),
            Stage::Halftime => ("Halftime", "requests ended"),
        };
        if stage != last_progress.stage {
            let new_bar = ProgressBar::new(total_count as u64).with_finish(ProgressFinish::Abandon);
            bar = new_bar.with_style(style.clone()).with_prefix(title).with_message(unit);
        }
        bar.set_position(completed_count as u64);
        let is_complete = completed_count == total_count;
        if is_complete {
            bar.finish();
        }
        if !std::io::stderr().is_terminal() && (is_complete || last_line_at.elapsed() >= PROGRESS_LINE_INTERVAL) {
            eprintln!("{title:<11}{completed_count}/{total_count} {unit} ({} s)", bar.elapsed().as_secs());
            last_line_at = Instant::now();
        }
        last_progress = progress;
    }
}
