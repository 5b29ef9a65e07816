//! Lets a server pace a connection at its socket, below the buffers of HTTP and TLS.

use std::io::{self, IoSlice};
use std::task::{Context, Poll};

/// Decides how many bytes a connection may write. The socket asks only while it can take more.
pub trait WriteGate: Send {
    /// Returns how many of the `byte_count` waiting bytes may be written now, at least one. An error ends the connection.
    fn poll_permit(&mut self, context: &mut Context, byte_count: usize) -> Poll<io::Result<usize>>;

    /// Reports how much of the last permit the socket has taken.
    fn record_write(&mut self, byte_count: usize);
}

impl std::fmt::Debug for dyn WriteGate {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("WriteGate")
    }
}

/// Returns the first `byte_count` bytes of `slices`.
pub(super) fn truncate_slices<'a>(slices: &'a [IoSlice], mut byte_count: usize) -> Vec<IoSlice<'a>> {
    let take_prefix = |slice: &'a IoSlice| {
        let length = byte_count.min(slice.len());
        byte_count -= length;
        IoSlice::new(&slice[..length])
    };
    slices.iter().map(take_prefix).collect()
}
