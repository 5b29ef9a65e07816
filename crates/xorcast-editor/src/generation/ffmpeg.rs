//! Runs ffmpeg and ffprobe on one file, with limits on their time, memory and priority.

use std::fs::File;
use std::io;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, prlimit, setpriority_process};
use tokio::process::Command;

use crate::temporary_file::TemporaryFile;

/// An origin's delivery takes precedence.
const NICENESS: i32 = 10;
/// If memory runs out, the kernel ends the child, and not the origin.
const OOM_SCORE_ADJUSTMENT: &str = "1000";
/// Each decoder thread holds frames. With 4, a 10-bit 8K video needs 1.6 GB.
const DECODER_THREAD_COUNT: usize = 4;
const MAX_MEMORY_BYTES: u64 = 4 << 30;
/// A program gets this long, and [`TIMEOUT_PER_DURATION`] times the clip's duration.
const MIN_TIMEOUT: Duration = Duration::from_mins(1);
const TIMEOUT_PER_DURATION: u32 = 10;

/// Returns whether a directory of `$PATH` has ffmpeg.
pub(super) fn is_installed() -> bool {
    let search_path = std::env::var_os("PATH").unwrap_or_default();
    std::env::split_paths(&search_path).any(|directory| directory.join("ffmpeg").is_file())
}

pub(super) struct Input<'a> {
    pub(super) path: &'a Path,
    /// It is forced, so that no content can make ffmpeg open other files.
    pub(super) demuxer: &'static str,
    pub(super) duration: Duration,
}

impl Input<'_> {
    /// Returns the output file. Spaces separate the `output_options`.
    pub(super) async fn run_ffmpeg(&self, output_options: &str) -> io::Result<TemporaryFile> {
        let input_options = format!("-nostdin -y -threads {DECODER_THREAD_COUNT}");
        self.run_program("ffmpeg", &input_options, &format!("{output_options} /proc/self/fd/1")).await
    }

    /// Returns the `entries` as JSON.
    pub(super) async fn run_ffprobe(&self, entries: &str) -> io::Result<Vec<u8>> {
        let output_file = self.run_program("ffprobe", "-of json", &format!("-show_entries {entries}")).await?;
        std::fs::read(output_file.get_path())
    }

    /// A temporary file has no path in the child, which therefore opens its standard input and output as seekable files.
    async fn run_program(&self, name: &str, input_options: &str, output_options: &str) -> io::Result<TemporaryFile> {
        let output_file = TemporaryFile::new()?;
        let options = format!("-v error {input_options} -f {} -i /proc/self/fd/0 {output_options}", self.demuxer);
        let mut command = Command::new(name);
        command.args(options.split(' ')).stderr(Stdio::piped()).kill_on_drop(true);
        command.stdin(File::open(self.path)?).stdout(File::create(output_file.get_path())?);
        let child = command.spawn().map_err(|error| io::Error::other(format!("cannot start {name}: {error}")))?;
        if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
            limit_process(pid);
        }
        let timeout = MIN_TIMEOUT + self.duration * TIMEOUT_PER_DURATION;
        let output = tokio::time::timeout(timeout, child.wait_with_output()).await??;
        if !output.status.success() {
            let messages = String::from_utf8_lossy(&output.stderr);
            let cause = messages.lines().last().map_or_else(|| output.status.to_string(), str::to_owned);
            return Err(io::Error::other(format!("{name}: {cause}")));
        }
        Ok(output_file)
    }
}

/// A call fails if the process has ended, or has inherited a stricter limit.
fn limit_process(pid: Pid) {
    _ = setpriority_process(Some(pid), NICENESS);
    _ = prlimit(Some(pid), Resource::Data, Rlimit { current: Some(MAX_MEMORY_BYTES), maximum: Some(MAX_MEMORY_BYTES) });
    _ = std::fs::write(format!("/proc/{}/oom_score_adj", pid.as_raw_nonzero()), OOM_SCORE_ADJUSTMENT);
}
