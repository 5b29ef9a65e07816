//! A server or a phone: its host, its files and its process.

use std::fs::OpenOptions;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

use crate::network::Host;
use crate::record::Target;

const TERMINATION_TIMEOUT: Duration = Duration::from_secs(60);
pub const DATA_DIRECTORY: &str = "data";
const IMAGE_DIRECTORY: &str = "image";
/// Stands for the host's `tmpfs`, which a reboot empties.
const RUNTIME_DIRECTORY: &str = "runtime";

pub struct Node {
    pub target: Target,
    pub host: Host,
    /// The working directory of the process.
    pub directory: PathBuf,
    pub executable: Mutex<PathBuf>,
    child: Mutex<Option<Child>>,
}

/// Returns a command without this process's environment, whose `HTTPS_PROXY` the product would use.
pub fn create_command(executable: &Path, directory: &Path) -> Command {
    let mut command = Command::new(executable);
    command.env_clear().env("TMPDIR", directory).current_dir(directory).stdin(Stdio::null()).kill_on_drop(true);
    command
}

impl Node {
    pub fn create(target: Target, host: Host, directory: PathBuf, executable: PathBuf) -> Result<Self> {
        std::fs::create_dir_all(directory.join("secrets"))?;
        Ok(Self { target, host, directory, executable: executable.into(), child: Mutex::default() })
    }

    /// Starts the process on the node's host, and returns its pipes.
    pub async fn start_process(&self, arguments: &[String]) -> Result<(ChildStdin, ChildStdout)> {
        let runtime_directory = self.directory.join(RUNTIME_DIRECTORY);
        std::fs::create_dir_all(&runtime_directory)?;
        let log = OpenOptions::new().create(true).append(true).open(self.directory.join("log"))?;
        let mut command = create_command(&self.executable.lock().unwrap(), &self.directory);
        command.args(arguments).args(["--data-directory", DATA_DIRECTORY]);
        command.env("XORCAST_RUNTIME_DIRECTORY", runtime_directory);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log);
        let child = self.host.runtime.spawn(async move { command.spawn() }).await?;
        let mut child = child.with_context(|| format!("cannot start {:?}", self.target))?;
        let pipes = child.stdin.take().zip(child.stdout.take()).context("the process has no pipes")?;
        *self.child.lock().unwrap() = Some(child);
        Ok(pipes)
    }

    pub fn is_running(&self) -> bool {
        self.child.lock().unwrap().is_some()
    }

    /// Returns a description once, if the process has exited by itself.
    pub fn take_exit(&self) -> Option<String> {
        let mut child = self.child.lock().unwrap();
        let status = child.as_mut()?.try_wait().ok()??;
        *child = None;
        let log = std::fs::read_to_string(self.directory.join("log")).unwrap_or_default();
        Some(format!("{:?} exited ({status}): {}", self.target, log.lines().last().unwrap_or_default()))
    }

    pub fn send_signal(&self, signal: Signal) {
        self.child.lock().unwrap().iter().for_each(|child| signal_child(child, signal));
    }

    /// Sends `signal`, and waits for the exit.
    pub async fn end_process(&self, signal: Signal) -> Result<()> {
        let Some(mut child) = self.child.lock().unwrap().take() else { return Ok(()) };
        signal_child(&child, signal);
        let result = tokio::time::timeout(TERMINATION_TIMEOUT, child.wait()).await;
        child.kill().await?;
        ensure!(
            result.is_ok() || signal == Signal::SIGKILL,
            "{:?} did not exit within {TERMINATION_TIMEOUT:?} of {signal}",
            self.target
        );
        Ok(())
    }

    /// Copies the data directory. The process must be paused or dead.
    pub async fn save_image(&self) -> Result<()> {
        self.run_script(&format!("rm -rf {IMAGE_DIRECTORY}; cp -a {DATA_DIRECTORY} {IMAGE_DIRECTORY}")).await
    }

    pub async fn restore_image(&self) -> Result<()> {
        self.run_script(&format!("rm -rf {DATA_DIRECTORY}; cp -a {IMAGE_DIRECTORY} {DATA_DIRECTORY}")).await
    }

    pub async fn erase_disk(&self) -> Result<()> {
        self.run_script(&format!("rm -rf {DATA_DIRECTORY}")).await
    }

    pub async fn reboot_host(&self) -> Result<()> {
        self.run_script(&format!("rm -rf {RUNTIME_DIRECTORY}")).await
    }

    async fn run_script(&self, script: &str) -> Result<()> {
        let status = Command::new("sh").args(["-ec", script]).current_dir(&self.directory).status().await?;
        ensure!(status.success(), "`{script}` failed in {}", self.directory.display());
        Ok(())
    }
}

fn signal_child(child: &Child, signal: Signal) {
    if let Some(id) = child.id() {
        // It fails only for a process that has exited, which `take_exit` reports.
        kill(Pid::from_raw(id as i32), signal).ok();
    }
}
