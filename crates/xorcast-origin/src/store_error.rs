//! Why the store cannot be opened, or a clip cannot be read or written.

use std::io;
use std::path::{Path, PathBuf};

use rustix::io::Errno;
use xorcast_coding::format_hash;
use xorcast_proto::{Hash, StripeIndex};

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("cannot access {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("{} has format {actual:?}; this program and venue require {expected:?}", path.display())]
    Format { path: PathBuf, expected: String, actual: String },
    #[error("{} is not empty and is not an origin's data directory", .0.display())]
    NotAStore(PathBuf),
    #[error("another process has {} open", .0.display())]
    Locked(PathBuf),
    #[error("the origin does not have clip {}", format_hash(.0))]
    Missing(Hash),
    #[error("the stored copy of clip {} is damaged: {}", format_hash(.0), .1)]
    Damaged(Hash, Damage),
    #[error("cannot use a temporary file: {0}")]
    Scratch(io::Error),
}

#[derive(Debug, thiserror::Error)]
pub enum Damage {
    #[error("a read fails: {0}")]
    Read(#[from] io::Error),
    #[error("its header is invalid")]
    Header,
    #[error("it has {actual} bytes; expected {expected}")]
    Length { expected: u64, actual: u64 },
    #[error("stripe {0} does not match its hash")]
    Stripe(StripeIndex),
    #[error("a piece fails its checksum")]
    Checksum,
}

impl StoreError {
    pub(crate) fn from_io(path: &Path) -> impl Fn(io::Error) -> Self {
        move |cause| Self::Io { path: path.to_owned(), cause }
    }

    /// Returns whether the process or the system has no free file descriptor, which says nothing about the file.
    pub(crate) fn is_file_limit(&self) -> bool {
        let (Self::Io { cause, .. } | Self::Damaged(_, Damage::Read(cause))) = self else { return false };
        matches!(Errno::from_io_error(cause), Some(Errno::MFILE | Errno::NFILE))
    }
}
