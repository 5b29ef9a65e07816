//! The storage that a driver provides. The event loop and jobs use it concurrently.

use std::any::Any;
use std::fmt::Debug;
use std::io;
use std::ops::Range;
use std::sync::{Arc, PoisonError, RwLock};

use xorcast_proto::{ContentId, Hash, PieceIndex, Term};

/// A download takes this many times the size of its clip, for the clip and the symbol logs.
pub(crate) const DOWNLOAD_BUFFER_COUNT: u64 = 2;

/// Returns whether `error` means that a write has found no space.
pub fn is_out_of_space(error: &io::Error) -> bool {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PieceRead {
    /// The output holds the piece, and it matches its stored hash.
    Intact,
    /// The cache lacks the piece, or the read of an event loop has timed out.
    Absent,
    /// The piece is unreadable or does not match its stored hash.
    Damaged,
}

pub trait Storage: Send + Sync {
    /// Appends the cached pieces of `content`, in any order.
    fn list_pieces(&self, content: ContentId, pieces: &mut Vec<PieceIndex>);

    /// Reads and verifies one cached piece. `output` is one piece long.
    /// The phone calls this for each term of each frame that it needs, so `Absent` should cost no I/O.
    fn read_piece(&self, term: Term, output: &mut [u8]) -> PieceRead;

    /// Treats the cached pieces of `content` as damaged if they belong to another encoding than `encoding_hash`.
    /// Content IDs are unique only within one cluster.
    fn verify_encoding(&self, _content: ContentId, _encoding_hash: &Hash) {}

    /// Returns an empty temporary buffer, which is freed when dropped. It can grow beyond `expected_bytes`.
    fn create_buffer(&self, expected_bytes: u64) -> io::Result<Arc<dyn Buffer>>;

    /// Like [`Self::create_buffer`], for a download that replaces a damaged buffer. Its request has been accepted, so
    /// the bytes that the storage cannot take stay on the heap.
    fn create_replacement_buffer(&self, expected_bytes: u64) -> Arc<dyn Buffer> {
        self.create_buffer(expected_bytes).unwrap_or_else(|_| Arc::new(MemoryBuffer::default()))
    }

    /// Returns whether `buffer_count` buffers of `expected_bytes` each would exceed the free space.
    fn lacks_space(&self, buffer_count: u64, expected_bytes: u64) -> bool {
        self.create_buffer(buffer_count * expected_bytes).is_err_and(|error| error.kind() == io::ErrorKind::StorageFull)
    }

    /// Asks the driver to drop its reference to one completed clip that it need not keep. Returns whether it has.
    fn release_clip(&self) -> bool {
        false
    }
}

/// Bytes with positional access, such as an unlinked file. The phone reads only what it has written.
pub trait Buffer: Any + Debug + Send + Sync {
    /// Fills all of `output`. Any error except [`io::ErrorKind::TimedOut`] means that the stored bytes are damaged.
    fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()>;

    /// Like [`Self::read_at`], but can block and return damaged bytes. It is for a job that checks the result against
    /// a signed hash, and then replaces only the wrong symbols.
    fn read_unchecked_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        self.read_at(offset, output)
    }

    /// Writes all of `bytes`. `offset` can be beyond the end.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Like [`Self::write_at`], but can block, and can refer to `source` for the ascending `copies` instead of writing
    /// them. Neither those bytes of `source` nor the written ones may change afterwards.
    fn write_with_copies(
        &self,
        offset: u64,
        bytes: &[u8],
        _source: &Arc<dyn Buffer>,
        _copies: &[StoredCopy],
    ) -> io::Result<()> {
        self.write_at(offset, bytes)
    }
}

/// A range of the bytes to write that another buffer already has.
#[derive(Clone, Debug)]
pub struct StoredCopy {
    pub range: Range<usize>,
    pub source_offset: u64,
}

impl dyn Buffer {
    pub fn occupies_storage(&self) -> bool {
        !(self as &dyn Any).is::<MemoryBuffer>()
    }
}

/// A [`Buffer`] on the heap.
#[derive(Default)]
pub struct MemoryBuffer(RwLock<Vec<u8>>);

impl Debug for MemoryBuffer {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("MemoryBuffer").finish_non_exhaustive()
    }
}

impl Buffer for MemoryBuffer {
    fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        let bytes = self.0.read().unwrap_or_else(PoisonError::into_inner);
        io::Read::read_exact(&mut bytes.get(offset as usize..).unwrap_or_default(), output)
    }

    fn write_at(&self, offset: u64, source: &[u8]) -> io::Result<()> {
        let mut bytes = self.0.write().unwrap_or_else(PoisonError::into_inner);
        let mut cursor = io::Cursor::new(&mut *bytes);
        cursor.set_position(offset);
        io::Write::write_all(&mut cursor, source)
    }
}
