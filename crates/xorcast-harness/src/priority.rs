//! Scheduling priorities. The harness and the radios stand for fans and hardware, which never wait for a phone's CPU.

use std::path::Path;
use std::sync::atomic::{AtomicI32, Ordering};

use rustix::process::{getpriority_process, nice};
use tokio::process::Command;

use crate::ProcessKind;

/// The harness's niceness is this much lower than its original one.
const NICENESS_DECREMENT: i32 = 10;

/// What a child process adds to its inherited niceness to get the original one.
static NICENESS_INCREMENT: AtomicI32 = AtomicI32::new(0);

/// Raises the priority of the calling thread, of the threads that it creates afterwards, and of the radios. It has no
/// effect without the privilege.
pub fn raise_priority() {
    if let (Ok(original), Ok(raised)) = (getpriority_process(None), nice(-NICENESS_DECREMENT)) {
        NICENESS_INCREMENT.fetch_add(original - raised, Ordering::Relaxed);
    }
}

/// Gives the calling thread the priority of the phones. Only Linux has a niceness for each thread.
pub(crate) fn restore_thread_priority() {
    if cfg!(target_os = "linux") {
        _ = nice(NICENESS_INCREMENT.load(Ordering::Relaxed));
    }
}

pub(crate) fn create_command(kind: ProcessKind, executable: &Path) -> Command {
    let increment = NICENESS_INCREMENT.load(Ordering::Relaxed);
    if increment == 0 || kind == ProcessKind::Radio {
        return Command::new(executable);
    }
    let mut command = Command::new("nice");
    command.arg("-n").arg(increment.to_string()).arg(executable);
    command
}
