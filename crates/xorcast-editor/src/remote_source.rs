//! Copies a URL, standard input or a request's body into a temporary file, so that the checks of a local file apply.

use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::pin::pin;

use flate2::read::MultiGzDecoder;
use futures_util::{Stream, TryStreamExt, stream};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use xorcast_coding::validate_clip_size;
use xorcast_proto::{Geometry, MediaType};

use crate::EditorError;
use crate::checked_clip::is_hls_video;
use crate::file_filter::guess_kind;
use crate::http_download::{ContentCoding, convert_error, request_file};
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
        let file_name = if matches!(&*file_name, "" | "." | "..") { "download" } else { &file_name };
        let playlist_error = io::Error::other("an HLS video has several files; publish a local copy of its directory");
        if MediaType::from_path(Path::new(file_name)) == MediaType::HlsPlaylist {
            return Err(playlist_error);
        }
        let (response, coding) = request_file(url).await?;
        let size_bytes = response.content_length().unwrap_or(0);
        let mut path = self.save_stream(file_name, size_bytes, response.bytes_stream().map_err(convert_error)).await?;
        if coding == ContentCoding::Gzip {
            let decoder = MultiGzDecoder::new(std::fs::File::open(&path)?);
            // The open file keeps the encoded copy until it is decoded.
            self.copies.pop();
            let chunks = stream::try_unfold(decoder, async |mut decoder| {
                let mut chunk = Vec::new();
                Ok(((&mut decoder).take(READ_BYTES as u64).read_to_end(&mut chunk)? > 0).then_some((chunk, decoder)))
            });
            path = self.save_stream(file_name, 0, chunks).await?;
        }
        if is_hls_video(&path) { Err(playlist_error) } else { Ok(path) }
    }

    /// Returns whether `path` is a copy whose name is no media file's, and so can be that of a script such as
    /// `download.php`, which serves many files.
    pub fn has_generic_name(&self, path: &Path) -> bool {
        self.copies.iter().any(|copy| path.starts_with(copy.directory.path()))
            && path.extension().and_then(|extension| guess_kind(extension.to_str()?)).is_none()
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

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    /// Answers one request with `head`, which is a status line's end and headers, and `body`.
    async fn download_response(head: &str, body: &[u8]) -> Result<Vec<u8>, String> {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut source = PathBuf::from(format!("http://{}/a.ts?signature=secret", listener.local_addr().unwrap()));
        let response = [format!("HTTP/1.1 {head}\r\nContent-Length: {}\r\n\r\n", body.len()).as_bytes(), body].concat();
        tokio::spawn(answer_request(listener, response));
        let mut copies = LocalCopies::new(Geometry { symbol_bytes: 64, stripe_count: 1 });
        copies.fetch_source(&mut source).await.map_err(|error| error.to_string())?;
        Ok(std::fs::read(source).unwrap())
    }

    /// Returns the request.
    async fn answer_request(listener: tokio::net::TcpListener, response: Vec<u8>) -> String {
        let (mut connection, _) = listener.accept().await.unwrap();
        let mut request = Vec::new();
        while !request.ends_with(b"\r\n\r\n") {
            request.push(connection.read_u8().await.unwrap());
        }
        _ = connection.write_all(&response).await;
        String::from_utf8(request).unwrap()
    }

    fn compress_bytes(bytes: &[u8]) -> Vec<u8> {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
        encoder.write_all(bytes).unwrap();
        encoder.finish().unwrap()
    }

    #[tokio::test]
    async fn copy_is_the_file_or_an_error() {
        let gzip_head = "200 OK\r\nContent-Encoding: gzip";
        let compressed = compress_bytes(b"goal");
        for (head, body) in [
            ("200 OK", &b"goal"[..]),
            ("206 Partial Content\r\nContent-Range: bytes 0-3/4", b"goal"),
            (gzip_head, &compressed),
        ] {
            assert_eq!(download_response(head, body).await.unwrap(), b"goal", "{head}");
        }
        for (head, body, cause) in [
            ("202 Accepted", &b"{}"[..], "202 Accepted"),
            ("302 Found", b"Found", "302 Found"),
            ("206 Partial Content", b"go", "206"),
            ("206 Partial Content\r\nContent-Range: bytes 0-1/4", b"go", "only a part"),
            ("200 OK\r\nContent-Range: bytes 2-3/4", b"al", "only a part"),
            ("200 OK\r\nContent-Encoding: br", b"goal", "Content-Encoding br"),
            (gzip_head, &compressed[..compressed.len() - 1], "end of file"),
            (gzip_head, &compress_bytes(&vec![0; 3 << 20]), "limit"),
            ("200 OK", b"#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n0.ts\n", "HLS"),
        ] {
            let error = download_response(head, body).await.unwrap_err();
            assert!(error.contains(cause) && !error.contains("secret"), "{error}");
        }
    }

    #[tokio::test]
    async fn target_of_a_redirect_does_not_get_the_query() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let head = format!("302 Found\r\nLocation: http://{}/b.ts", listener.local_addr().unwrap());
        let request =
            tokio::spawn(answer_request(listener, b"HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\ngoal".into()));
        assert_eq!(download_response(&head, b"").await.unwrap(), b"goal");
        assert!(!request.await.unwrap().contains("secret"));
    }
}
