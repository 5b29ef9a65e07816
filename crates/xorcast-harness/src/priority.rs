//! Scheduling priorities. The harness and the radios stand for fans and hardware, which never wait for a phone's CPU.

use std::path::Path;
use std::sync::OnceLock;

use rustix::process::{getpriority_process, nice};
use tokio::process::Command;

use crate::ProcessKind;

/// The harness's niceness is this much lower than its original one.
const NICENESS_DECREMENT: i32 = 10;

/// The niceness before the first [`raise_priority`]. In a test process, only some threads have raised theirs.
static ORIGINAL_NICENESS: OnceLock<i32> = OnceLock::new();

/// Raises the priority of the calling thread, of the threads that it creates afterwards, and of the radios. It has no
/// effect without the privilege.
pub fn raise_priority() {
    if let Ok(niceness) = getpriority_process(None) {
        _ = nice(ORIGINAL_NICENESS.get_or_init(|| niceness) - NICENESS_DECREMENT - niceness);
    }
}

/// Returns what the calling thread, or its child process, adds to its niceness to get the original one.
fn get_niceness_increment() -> i32 {
    ORIGINAL_NICENESS.get().zip(getpriority_process(None).ok()).map_or(0, |(original, current)| original - current)
}

/// Gives the calling thread the priority of the phones. Only Linux has a niceness for each thread.
pub(crate) fn restore_thread_priority() {
    if cfg!(target_os = "linux") {
        _ = nice(get_niceness_increment());
    }
}

pub(crate) fn create_command(kind: ProcessKind, executable: &Path) -> Command {
    let increment = get_niceness_increment();
    if increment == 0 || kind == ProcessKind::Radio {
        return Command::new(executable);
    }
    let mut command = Command::new("nice");
    command.arg("-n").arg(increment.to_string()).arg(executable);
    command
}
