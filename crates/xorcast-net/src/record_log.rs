//! An append-only file of lines, in which a node records its own activity for the promise checker.
//!
//! A background thread does the writing. A crash loses the lines of the last [`FLUSH_INTERVAL`].

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::Duration;

const FLUSH_INTERVAL: Duration = Duration::from_millis(50);
/// With this many unwritten bytes, `append` blocks.
const MAX_BUFFER_BYTES: usize = 64 << 20;

/// Dropping the log writes the remaining lines.
pub struct RecordLog {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    drained: Condvar,
}

#[derive(Default)]
struct State {
    buffer: Vec<u8>,
    is_closed: bool,
}

impl Shared {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the state panics")
    }
}

impl RecordLog {
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut file = open_at_line_end(path)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot open {}: {error}", path.display())))?;
        let shared = Arc::new(Shared::default());
        let (thread_shared, path) = (shared.clone(), path.to_owned());
        let write_lines = move || {
            let mut state = State::default();
            while !state.is_closed {
                std::thread::park_timeout(FLUSH_INTERVAL);
                std::mem::swap(&mut state, &mut thread_shared.lock_state());
                thread_shared.drained.notify_all();
                if let Err(error) = file.write_all(&state.buffer) {
                    tracing::error!(%error, path = %path.display(), "cannot append records");
                }
                state.buffer.clear();
            }
        };
        Ok(Self { shared, thread: Some(std::thread::Builder::new().name("record-log".into()).spawn(write_lines)?) })
    }

    /// Appends `line` and a newline.
    pub fn append(&self, line: std::fmt::Arguments<'_>) {
        let state = self.shared.lock_state();
        let state = self.shared.drained.wait_while(state, |state| state.buffer.len() > MAX_BUFFER_BYTES);
        writeln!(state.expect("no holder of the state panics").buffer, "{line}").expect("a Vec accepts every write");
    }
}

impl Drop for RecordLog {
    fn drop(&mut self) {
        self.shared.lock_state().is_closed = true;
        if let Some(thread) = self.thread.take() {
            thread.thread().unpark();
            // A panic of the thread has been printed already.
            let _ = thread.join();
        }
    }
}

/// Opens `path` for appending, and removes the incomplete last line that a crash can leave.
fn open_at_line_end(path: &Path) -> io::Result<File> {
    let file = OpenOptions::new().create(true).read(true).append(true).open(path)?;
    let file_bytes = file.metadata()?.len();
    let (mut length, mut last_byte) = (file_bytes, [0]);
    while length > 0 && file.read_exact_at(&mut last_byte, length - 1).map(|()| last_byte != *b"\n")? {
        length -= 1;
    }
    if length < file_bytes {
        file.set_len(length)?;
    }
    Ok(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reopening_removes_an_incomplete_line() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "1,2\n3,").unwrap();
        RecordLog::open(file.path()).unwrap().append(format_args!("5,6"));
        assert_eq!(std::fs::read_to_string(&file).unwrap(), "1,2\n5,6\n");
    }
}
