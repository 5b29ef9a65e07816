//! Positional reads and writes of a file, or of memory when the disk is full.
//!
//! Files are not memory-mapped: truncation or a disk error would then end the process with SIGBUS.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Mutex};

use tokio::sync::OwnedSemaphorePermit;

use crate::file_handle::FileHandle;
use crate::lock_mutex;

enum Storage {
    File(FileHandle),
    Heap { data: Mutex<Vec<u8>>, _permit: OwnedSemaphorePermit },
}

/// The bytes of a storage from an offset on. Clones share the storage.
#[derive(Clone)]
pub struct Region {
    storage: Arc<Storage>,
    offset: u64,
}

/// Equal ranges of consecutive pieces: `row_bytes` at `offset`, at `offset + stride`, and so on.
#[derive(Clone, Copy)]
pub struct Rows {
    pub offset: u64,
    pub stride: u64,
    pub row_bytes: usize,
}

impl Rows {
    /// Returns the length of one read or write, given that of all rows.
    fn get_run_bytes(self, total_bytes: usize) -> usize {
        if self.stride == self.row_bytes as u64 { total_bytes } else { self.row_bytes }
    }

    fn iterate_offsets(self) -> impl Iterator<Item = u64> {
        (self.offset..).step_by(self.stride as usize)
    }
}

impl Region {
    pub fn from_file(file: File) -> Self {
        Self { storage: Arc::new(Storage::File(file.into())), offset: 0 }
    }

    pub fn allocate_heap(byte_count: usize, permit: OwnedSemaphorePermit) -> Self {
        Self { storage: Arc::new(Storage::Heap { data: vec![0; byte_count].into(), _permit: permit }), offset: 0 }
    }

    pub fn skip_bytes(&self, byte_count: u64) -> Self {
        Self { storage: self.storage.clone(), offset: self.offset + byte_count }
    }

    /// Makes sure that writes to the first `byte_count` bytes find disk space, if the file system can.
    pub fn reserve_bytes(&self, byte_count: u64) -> io::Result<()> {
        let Storage::File(file) = &*self.storage else { return Ok(()) };
        match rustix::fs::fallocate(file.open_file()?, rustix::fs::FallocateFlags::empty(), self.offset, byte_count) {
            Ok(()) | Err(rustix::io::Errno::OPNOTSUPP) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns whether the bytes are in a file.
    pub fn is_file(&self) -> bool {
        matches!(*self.storage, Storage::File(_))
    }

    /// Makes the earlier writes to the whole file durable.
    pub fn sync_data(&self) -> io::Result<()> {
        self.open_file()?.map_or(Ok(()), |file| file.sync_data())
    }

    pub fn read_bytes(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        let offset = self.offset + offset;
        match &*self.storage {
            Storage::File(file) => file.open_file()?.read_exact_at(output, offset),
            Storage::Heap { data, .. } => {
                output.copy_from_slice(&lock_mutex(data)[offset as usize..][..output.len()]);
                Ok(())
            }
        }
    }

    pub fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let offset = self.offset + offset;
        match &*self.storage {
            Storage::File(file) => file.open_file()?.write_all_at(bytes, offset),
            Storage::Heap { data, .. } => {
                lock_mutex(data)[offset as usize..][..bytes.len()].copy_from_slice(bytes);
                Ok(())
            }
        }
    }

    /// See [`FileHandle::close_file`].
    pub fn close_file(&self, stored_path: &Path, temporary_directory: &Path) -> io::Result<()> {
        let Storage::File(file) = &*self.storage else { return Ok(()) };
        file.close_file(stored_path, temporary_directory)
    }

    /// While the result exists, reads and writes share one descriptor.
    fn open_file(&self) -> io::Result<Option<Arc<File>>> {
        let Storage::File(file) = &*self.storage else { return Ok(None) };
        file.open_file().map(Some)
    }

    pub fn read_rows(&self, rows: Rows, output: &mut [u8]) -> io::Result<()> {
        let _file = self.open_file()?;
        let runs = output.chunks_mut(rows.get_run_bytes(output.len()));
        rows.iterate_offsets().zip(runs).try_for_each(|(offset, run)| self.read_bytes(offset, run))
    }

    pub fn write_rows(&self, rows: Rows, bytes: &[u8]) -> io::Result<()> {
        let _file = self.open_file()?;
        let runs = bytes.chunks(rows.get_run_bytes(bytes.len()));
        rows.iterate_offsets().zip(runs).try_for_each(|(offset, run)| self.write_bytes(offset, run))
    }
}
