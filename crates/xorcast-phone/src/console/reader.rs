//! Reads a clip from the gateway as a player does, each byte once, and hashes it in file order.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use http_body_util::{BodyExt, Empty};
use hyper::{Request, StatusCode, Uri, header};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use xorcast_proto::Hash;

type Error = Box<dyn std::error::Error + Send + Sync>;

pub(super) struct ClipReader {
    url: String,
    size_bytes: u64,
    hasher: blake3::Hasher,
    /// Bytes that were read ahead of the hashed prefix, by their offsets.
    pending_chunks: BTreeMap<u64, Bytes>,
}

impl ClipReader {
    pub fn new(url: String, size_bytes: u64) -> Self {
        Self { url, size_bytes, hasher: blake3::Hasher::new(), pending_chunks: BTreeMap::new() }
    }

    /// No byte of `ranges` may have been read before.
    pub async fn read_ranges(&mut self, ranges: &[Range<u64>]) -> Result<(), Error> {
        let uri: Uri = self.url.parse()?;
        let authority = uri.authority().ok_or("the URL has no host")?.as_str();
        let stream = TokioIo::new(TcpStream::connect(authority).await?);
        let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await?;
        tokio::spawn(connection);
        for range in ranges {
            let request = Request::get(uri.path())
                .header(header::HOST, authority)
                .header(header::RANGE, format!("bytes={}-{}", range.start, range.end - 1));
            sender.ready().await?;
            let mut response = sender.send_request(request.body(Empty::<Bytes>::new())?).await?;
            if response.status() != StatusCode::PARTIAL_CONTENT {
                return Err(format!("the status is {}", response.status()).into());
            }
            let mut offset = range.start;
            while let Some(frame) = response.frame().await {
                let chunk = frame?.into_data().unwrap_or_default();
                let next_offset = offset + chunk.len() as u64;
                self.pending_chunks.insert(std::mem::replace(&mut offset, next_offset), chunk);
                while let Some(chunk) = self.pending_chunks.remove(&self.hasher.count()) {
                    self.hasher.update(&chunk);
                }
            }
        }
        Ok(())
    }

    /// Returns the length and the hash of the bytes up to the first one that has not been read.
    pub fn hash_prefix(&self) -> (u64, Hash) {
        (self.hasher.count(), self.hasher.finalize().into())
    }

    /// Reads the remaining bytes, and returns the clip's hash.
    pub async fn read_remainder(mut self) -> Result<Hash, Error> {
        let (mut ranges, mut start) = (Vec::new(), self.hasher.count());
        let chunks = self.pending_chunks.iter().map(|(&offset, chunk)| (offset, chunk.len() as u64));
        for (offset, byte_count) in chunks.chain([(self.size_bytes, 0)]) {
            ranges.extend((start < offset).then_some(start..offset));
            start = offset + byte_count;
        }
        self.read_ranges(&ranges).await?;
        Ok(self.hasher.finalize().into())
    }
}
