//! Copies a URL, standard input or a request's body into a temporary file, so that the checks of a local file apply.

use std::io;
use std::path::{Path, PathBuf};
use std::pin::pin;

use futures_util::{Stream, TryStreamExt, stream};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use xorcast_coding::validate_clip_size;
use xorcast_proto::Geometry;

use crate::EditorError;
use crate::temporary_file::TemporaryFile;

/// The path that stands for standard input.
pub const STANDARD_INPUT: &str = "-";
const READ_BYTES: usize = 1 << 20;

/// Dropping it deletes the copies.
pub struct LocalCopies {
    geometry: Geometry,
    copies: Vec<LocalCopy>,
}

struct LocalCopy {
    /// Has only a symbolic link that gives `_file` its name.
    directory: TempDir,
    _file: TemporaryFile,
}

impl LocalCopies {
    /// `geometry` limits the size of a copy to that of a clip.
    pub fn new(geometry: Geometry) -> Self {
        Self { geometry, copies: Vec::new() }
    }

    /// Replaces `source` with the path of a copy, if it is [`STANDARD_INPUT`] or a URL. The copy has the URL's file name.
    pub async fn fetch_source(&mut self, source: &mut PathBuf) -> Result<(), EditorError> {
        let url = source.to_str().filter(|text| text.contains("://") && !source.exists());
        if let Some(url) = url.and_then(|text| reqwest::Url::parse(text).ok()) {
            // The query and the user name can be secrets.
            let port = url.port().map(|port| format!(":{port}")).unwrap_or_default();
            let name = format!("{}://{}{port}{}", url.scheme(), url.host_str().unwrap_or_default(), url.path());
            *source = self.download_url(url).await.map_err(|cause| EditorError::Source { name, cause })?;
        } else if source == Path::new(STANDARD_INPUT) {
            let chunks = stream::try_unfold(tokio::io::stdin(), async |mut input| {
                let mut chunk = Vec::with_capacity(READ_BYTES);
                Ok((input.read_buf(&mut chunk).await? > 0).then_some((chunk, input)))
            });
            let result = self.save_stream("standard input", 0, chunks).await;
            *source = result.map_err(|cause| EditorError::Source { name: "standard input".to_owned(), cause })?;
        }
        Ok(())
    }

    async fn download_url(&mut self, url: reqwest::Url) -> io::Result<PathBuf> {
        if !matches!(url.scheme(), "http" | "https") {
            return Err(io::Error::other("expected an http or https URL; for object storage, use a presigned one"));
        }
        let file_name = percent_encoding::percent_decode_str(url.path().rsplit('/').next().unwrap_or_default());
        let file_name = file_name.decode_utf8_lossy().replace(['/', '\0'], "_");
        if xorcast_proto::MediaType::from_path(Path::new(&file_name)) == xorcast_proto::MediaType::HlsPlaylist {
            return Err(io::Error::other("an HLS video has several files; publish a local copy of its directory"));
        }
        let convert_error = |error: reqwest::Error| {
            let error = error.without_url();
            let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
            io::Error::other(Vec::from_iter(causes.map(ToString::to_string)).join(": "))
        };
        let client = xorcast_net::build_public_client().map_err(convert_error)?;
        let response =
            client.get(url).send().await.and_then(reqwest::Response::error_for_status).map_err(convert_error)?;
        // A share link or a sign-in page answers with status 200.
        let content_type = response.headers().get(reqwest::header::CONTENT_TYPE);
        if content_type.is_some_and(|value| value.as_bytes().to_ascii_lowercase().starts_with(b"text/html")) {
            return Err(io::Error::other("the response is a web page; expected a link to the file itself"));
        }
        let file_name = if matches!(&*file_name, "" | "." | "..") { "download" } else { &file_name };
        let size_bytes = response.content_length().unwrap_or(0);
        self.save_stream(file_name, size_bytes, response.bytes_stream().map_err(convert_error)).await
    }

    /// Returns the path of a new file named `file_name`. Fails with [`io::ErrorKind::FileTooLarge`] as soon as `chunks`
    /// or their `announced_bytes` exceed a clip's limit.
    pub async fn save_stream(
        &mut self,
        file_name: &str,
        announced_bytes: u64,
        chunks: impl Stream<Item = io::Result<impl AsRef<[u8]>>>,
    ) -> io::Result<PathBuf> {
        let check_size = |size_bytes: u64| {
            let result = validate_clip_size(self.geometry, size_bytes.max(1));
            result.map_err(|cause| io::Error::new(io::ErrorKind::FileTooLarge, cause))
        };
        check_size(announced_bytes)?;
        let copy = TemporaryFile::new()?;
        let mut chunks = pin!(chunks);
        let mut size_bytes = 0;
        let mut file = tokio::io::BufWriter::with_capacity(READ_BYTES, tokio::fs::File::create(copy.get_path()).await?);
        while let Some(chunk) = chunks.try_next().await? {
            size_bytes += chunk.as_ref().len() as u64;
            check_size(size_bytes)?;
            file.write_all(chunk.as_ref()).await?;
        }
        file.flush().await?;
        let directory = TempDir::with_prefix("xorcast-")?;
        let path = directory.path().join(file_name);
        std::os::unix::fs::symlink(copy.get_path(), &path)?;
        self.copies.push(LocalCopy { directory, _file: copy });
        Ok(path)
    }

    /// Returns `message` without the temporary directories, which mean nothing to the editor.
    pub fn remove_directory_names(&self, message: &str) -> String {
        let remove_name =
            |text: String, copy: &LocalCopy| text.replace(&format!("{}/", copy.directory.path().display()), "");
        self.copies.iter().fold(message.to_owned(), remove_name)
    }
}
