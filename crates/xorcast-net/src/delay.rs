//! Emulated link latency, for tests on loopback.

use std::io;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::Instant;

const MIN_CHUNK_BYTES: usize = 2048;
const MAX_CHUNK_BYTES: usize = 256 << 10;
/// Chunks in flight in one direction. At the limit, the link applies backpressure.
const MAX_QUEUED_CHUNKS: usize = 256;

/// Returns a stream that relays to and from `stream` with `one_way_delay` in each direction.
pub fn delay_stream(mut stream: TcpStream, one_way_delay: Duration) -> DuplexStream {
    let (outer, inner) = tokio::io::duplex(MAX_CHUNK_BYTES);
    tokio::spawn(async move {
        let (network_reader, network_writer) = stream.split();
        let (inner_reader, inner_writer) = tokio::io::split(inner);
        // No protocol here uses a half-closed connection, so the end of either direction closes both.
        tokio::select! {
            _ = relay_bytes(network_reader, inner_writer, one_way_delay) => {}
            _ = relay_bytes(inner_reader, network_writer, one_way_delay) => {}
        }
    });
    outer
}

async fn relay_bytes(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    delay: Duration,
) -> io::Result<()> {
    let (sender, mut receiver) = mpsc::channel::<(Instant, Vec<u8>)>(MAX_QUEUED_CHUNKS);
    let read_chunks = async move {
        let mut chunk = Vec::with_capacity(MIN_CHUNK_BYTES);
        while let Ok(byte_count @ 1..) = reader.read_buf(&mut chunk).await {
            sender.send((Instant::now() + delay, chunk)).await.map_err(io::Error::other)?;
            chunk = Vec::with_capacity((4 * byte_count).clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES));
        }
        Ok(())
    };
    let write_chunks = async {
        while let Some((due_at, chunk)) = receiver.recv().await {
            tokio::time::sleep_until(due_at).await;
            writer.write_all(&chunk).await?;
        }
        Ok(())
    };
    tokio::try_join!(read_chunks, write_chunks).map(|_| ())
}
