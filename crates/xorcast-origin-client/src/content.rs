//! The bytes of a clip to upload.

use std::path::{Path, PathBuf};

use bytes::Bytes;
use reqwest::header::CONTENT_LENGTH;
use reqwest::{Body, RequestBuilder};
use tokio_util::io::ReaderStream;
use xorcast_coding::hash_bytes;
use xorcast_proto::Hash;

use crate::PublishError;

const CHUNK_BYTES: usize = 256 << 10;

#[derive(Clone, Debug)]
pub enum ClipContent {
    File(PathBuf),
    Bytes(Bytes),
}

impl From<Bytes> for ClipContent {
    fn from(bytes: Bytes) -> Self {
        Self::Bytes(bytes)
    }
}

impl ClipContent {
    pub fn get_size(&self) -> Result<u64, PublishError> {
        match self {
            Self::Bytes(bytes) => Ok(bytes.len() as u64),
            Self::File(path) => Ok(path.metadata().map_err(wrap_read_error(path))?.len()),
        }
    }

    /// Returns the clip hash.
    pub async fn compute_hash(&self) -> Result<Hash, PublishError> {
        let hash_content = |content| match content {
            Self::Bytes(bytes) => Ok(hash_bytes(&bytes)),
            Self::File(path) => std::fs::File::open(&path)
                .and_then(|file| Ok(blake3::Hasher::new().update_reader(file)?.finalize().into()))
                .map_err(wrap_read_error(&path)),
        };
        let content = self.clone();
        tokio::task::spawn_blocking(move || hash_content(content)).await.expect("hashing does not panic")
    }

    pub(crate) async fn attach_body(&self, request: RequestBuilder) -> Result<RequestBuilder, PublishError> {
        let body = match self {
            Self::Bytes(bytes) => bytes.clone().into(),
            Self::File(path) => {
                let file = tokio::fs::File::open(path).await.map_err(wrap_read_error(path))?;
                Body::wrap_stream(ReaderStream::with_capacity(file, CHUNK_BYTES))
            }
        };
        Ok(request.header(CONTENT_LENGTH, self.get_size()?).body(body))
    }
}

fn wrap_read_error(path: &Path) -> impl Fn(std::io::Error) -> PublishError {
    move |cause| PublishError::Read { path: path.to_owned(), cause }
}
