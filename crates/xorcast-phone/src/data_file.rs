//! A file that a state machine accesses.

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::os::unix::fs::FileExt;

pub(crate) struct DataFile {
    file: File,
    /// The file system has no device, so no access can stall.
    pub is_in_memory: bool,
    /// Fault injection: every access stalls while this is locked for writing.
    #[cfg(test)]
    stall_lock: std::sync::Arc<parking_lot::RwLock<()>>,
    #[cfg(test)]
    pub slow_device: parking_lot::Mutex<SlowDevice>,
}

/// Fault injection: the first read of each range takes `read_latency`.
#[cfg(test)]
#[derive(Default)]
pub(crate) struct SlowDevice {
    pub read_latency: std::time::Duration,
    cached_ranges: Vec<std::ops::Range<u64>>,
}

#[cfg(test)]
impl SlowDevice {
    fn get_latency(&self, offset: u64) -> std::time::Duration {
        self.read_latency * u32::from(!self.cached_ranges.iter().any(|range| range.contains(&offset)))
    }
}

impl DataFile {
    pub fn new(file: File) -> Self {
        Self {
            is_in_memory: !cfg!(test) && platform::is_in_memory(&file),
            file: platform::disable_access_times(file),
            #[cfg(test)]
            stall_lock: Default::default(),
            #[cfg(test)]
            slow_device: Default::default(),
        }
    }

    /// Stalls every access until the result sends or is dropped. After 20 s, the stall ends and a send fails.
    #[cfg(test)]
    pub fn stall_accesses(&self) -> std::sync::mpsc::Sender<()> {
        let [(start_sender, stall_start), (end_sender, stall_end)] = [(); 2].map(|()| std::sync::mpsc::channel());
        let stall_lock = self.stall_lock.clone();
        std::thread::spawn(move || {
            let _guard = stall_lock.write();
            start_sender.send(()).unwrap();
            _ = stall_end.recv_timeout(std::time::Duration::from_secs(20));
            drop(stall_end);
        });
        stall_start.recv().unwrap();
        end_sender
    }

    /// Any operation on the result can block.
    pub fn get_file(&self) -> &File {
        #[cfg(test)]
        drop(self.stall_lock.read());
        &self.file
    }

    /// Can block.
    pub fn read_bytes(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        #[cfg(test)]
        {
            let latency = self.slow_device.lock().get_latency(offset);
            if !latency.is_zero() {
                std::thread::sleep(latency);
                self.slow_device.lock().cached_ranges.push(offset..offset + output.len() as u64);
            }
        }
        self.get_file().read_exact_at(output, offset)
    }

    /// Returns whether it has filled `outputs` from the page cache. It never waits for a device.
    pub fn read_cached_bytes(&self, offset: u64, outputs: &mut [IoSliceMut<'_>]) -> bool {
        #[cfg(test)]
        if self.stall_lock.is_locked_exclusive() || !self.slow_device.lock().get_latency(offset).is_zero() {
            return false;
        }
        let byte_count = outputs.iter().map(|output| output.len()).sum();
        let result = match self.is_in_memory {
            true => rustix::io::preadv(&self.file, outputs, offset),
            false => platform::read_without_waiting(&self.file, outputs, offset),
        };
        result == Ok(byte_count)
    }
}

#[cfg(target_os = "linux")]
mod platform {
    use rustix::fs::{FsWord, OFlags, fcntl_setfl, fstatfs};
    use rustix::io::{ReadWriteFlags, Result, preadv2};

    use super::{File, IoSliceMut};

    const TMPFS_MAGIC: FsWord = 0x0102_1994;

    pub fn is_in_memory(file: &File) -> bool {
        fstatfs(file).is_ok_and(|statistics| statistics.f_type == TMPFS_MAGIC)
    }

    /// The update of the access time can make a cached read wait for the file system's journal.
    pub fn disable_access_times(file: File) -> File {
        _ = fcntl_setfl(&file, OFlags::NOATIME);
        file
    }

    pub fn read_without_waiting(file: &File, outputs: &mut [IoSliceMut<'_>], offset: u64) -> Result<usize> {
        preadv2(file, outputs, offset, ReadWriteFlags::NOWAIT)
    }
}

#[cfg(not(target_os = "linux"))]
mod platform {
    use rustix::io::{Errno, Result};

    use super::{File, IoSliceMut};

    pub fn is_in_memory(_file: &File) -> bool {
        false
    }

    pub fn disable_access_times(file: File) -> File {
        file
    }

    pub fn read_without_waiting(_file: &File, _outputs: &mut [IoSliceMut<'_>], _offset: u64) -> Result<usize> {
        Err(Errno::OPNOTSUPP)
    }
}
