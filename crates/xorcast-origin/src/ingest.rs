//! Receives a published file, from an editor or another origin, without holding it in memory.

use std::error::Error;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use xorcast_proto::Hash;

use crate::region::Region;
use crate::run_blocking;
use crate::store_error::StoreError;

const READ_TIMEOUT: Duration = Duration::from_secs(30);
const WRITE_BYTES: usize = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub enum ReceiveError {
    #[error("no data arrived for {READ_TIMEOUT:?}")]
    Timeout,
    #[error("the transfer broke off: {0}")]
    Transport(String),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Writes `chunks` to `output`, and returns their hash. HTTP makes their total length the one that `output` has.
pub async fn receive_content(
    mut chunks: impl Stream<Item = Result<Bytes, impl Error>> + Unpin,
    mut output: Region,
) -> Result<Hash, ReceiveError> {
    let (mut hasher, mut buffer) = (Box::new(blake3::Hasher::new()), Vec::new());
    loop {
        let chunk = tokio::time::timeout(READ_TIMEOUT, chunks.try_next()).await.map_err(|_| ReceiveError::Timeout)?;
        let chunk = chunk.map_err(|error| ReceiveError::Transport(error.to_string()))?;
        buffer.extend_from_slice(chunk.as_deref().unwrap_or_default());
        if chunk.is_none() || buffer.len() >= WRITE_BYTES {
            let write = run_blocking(move || {
                hasher.update(&buffer);
                output.write_bytes(0, &buffer).map(|()| (output.skip_bytes(buffer.len() as u64), hasher, buffer))
            });
            (output, hasher, buffer) = write.await.map_err(StoreError::Scratch)?;
            buffer.clear();
        }
        if chunk.is_none() {
            return Ok(hasher.finalize().into());
        }
    }
}
