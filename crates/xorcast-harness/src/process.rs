//! Child processes and their work directory. Neither outlives this process, even if it gets SIGKILL.

use std::collections::BTreeMap;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, kill_process_group, waitpgid};
use tokio::process::{Child, Command};

use crate::usage::{ProcessKind, ThreadWaits, Usage, read_cpu_seconds};

/// Runs when its standard input closes, which happens only if the parent dies without dropping the [`Supervisor`].
const WATCHDOG_SCRIPT: &str = r#"read _; kill -s KILL -- "-$1"; sleep 1; rm -rf -- "$2""#;
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(5);

/// Owns one process group and one directory. Dropping it kills the group and removes the directory.
///
/// The group is not the terminal's foreground group, so Ctrl-C reaches only the parent.
pub(crate) struct Supervisor {
    directory: PathBuf,
    /// Keeps the group's ID allocated.
    group_leader: std::process::Child,
    watchdog: std::process::Child,
    ledger: Mutex<Ledger>,
}

#[derive(Default)]
struct Ledger {
    running: BTreeMap<u32, ProcessKind>,
    exited_cpu_s: BTreeMap<ProcessKind, f64>,
    thread_waits: BTreeMap<ProcessKind, ThreadWaits>,
}

impl Supervisor {
    /// Takes ownership of `directory`, which must exist.
    pub fn start(directory: PathBuf) -> Result<Arc<Self>> {
        let create_shell = |script| {
            let mut command = std::process::Command::new("sh");
            command.args(["-c", script, "xorcast-watchdog"]).process_group(0);
            command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
            command
        };
        let group_leader = create_shell("read _").spawn().context("cannot start sh")?;
        let watchdog = create_shell(WATCHDOG_SCRIPT).arg(group_leader.id().to_string()).arg(&directory).spawn()?;
        let ledger = Ledger { running: [(std::process::id(), ProcessKind::Harness)].into(), ..Ledger::default() };
        Ok(Arc::new(Self { directory, group_leader, watchdog, ledger: ledger.into() }))
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub async fn spawn_process(self: &Arc<Self>, kind: ProcessKind, mut command: Command) -> Result<Process> {
        command.process_group(self.group_leader.id() as i32).kill_on_drop(true);
        let supervisor = self.clone();
        // A mass restart would otherwise block the timers of the replay.
        let spawn = move || {
            let program = PathBuf::from(command.as_std().get_program());
            let child = command.spawn().with_context(|| format!("cannot start {} as a {kind}", program.display()))?;
            let id = child.id().context("the child has no process ID")?;
            supervisor.lock_ledger().running.insert(id, kind);
            Ok(Process { child, id, supervisor })
        };
        tokio::task::spawn_blocking(spawn).await?
    }

    /// Returns the CPU time so far, and the memory of the running processes.
    pub fn measure_usage(&self) -> BTreeMap<ProcessKind, Usage> {
        let Ledger { running, exited_cpu_s, thread_waits } = &mut *self.lock_ledger();
        let measure_kind = |kind: ProcessKind| {
            let ids = running.iter().filter(|(_, other)| **other == kind).map(|(id, _)| *id);
            (
                kind,
                Usage::measure_processes(
                    ids,
                    exited_cpu_s.get(&kind).copied().unwrap_or(0.0),
                    thread_waits.entry(kind).or_default(),
                ),
            )
        };
        ProcessKind::ALL.map(measure_kind).into()
    }

    /// Returns whether the signal was sent.
    pub fn kill_processes(&self) -> bool {
        kill_process_group(Pid::from_child(&self.group_leader), Signal::KILL).is_ok()
    }

    fn lock_ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock().expect("no holder of the ledger panics")
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        let group = Pid::from_child(&self.group_leader);
        if self.kill_processes() {
            while matches!(waitpgid(group, WaitOptions::empty()), Ok(_) | Err(Errno::INTR)) {}
        }
        let result = std::fs::remove_dir_all(&self.directory).and(self.watchdog.kill()).and(self.watchdog.wait());
        if let Err(error) = result {
            tracing::warn!(%error, directory = %self.directory.display(), "cleanup failed");
        }
    }
}

/// Dropping it sends SIGKILL.
pub(crate) struct Process {
    pub child: Child,
    id: u32,
    supervisor: Arc<Supervisor>,
}

impl Process {
    /// Does nothing if the process has exited.
    pub fn send_signal(&self, signal: Signal) {
        if let Some(pid) = self.child.id().and_then(|id| Pid::from_raw(id as i32))
            && let Err(error) = kill_process(pid, signal)
        {
            tracing::warn!(%error, self.id, "cannot send a signal");
        }
    }

    /// Sends `signal` and waits for the exit. Sends SIGKILL after a timeout.
    pub async fn terminate(mut self, signal: Signal) {
        self.record_exit();
        self.send_signal(signal);
        self.send_signal(Signal::CONT);
        if tokio::time::timeout(TERMINATION_TIMEOUT, self.child.wait()).await.is_err() {
            tracing::warn!(self.id, "the process did not exit within {TERMINATION_TIMEOUT:?} of {signal:?}");
        }
    }

    fn record_exit(&self) {
        let mut ledger = self.supervisor.lock_ledger();
        if let Some(kind) = ledger.running.remove(&self.id) {
            *ledger.exited_cpu_s.entry(kind).or_default() += read_cpu_seconds(self.id).unwrap_or(0.0);
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.record_exit();
    }
}
