//! Messages on a byte stream. Each is a 32-bit little-endian length followed by its CBOR encoding.
//!
//! Readers skip the messages whose kind this release does not know.

use std::io;
use std::sync::{Arc, Mutex};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use xorcast_proto::PeerProtocol;
use xorcast_proto::cbor::{DecodeCbor, EncodeCbor, decode_cbor, encode_cbor, minicbor};
use xorcast_proto::wire::DecodeError;

/// Bytes that framing adds to each message.
pub const LENGTH_PREFIX_BYTES: usize = 4;
const MIN_READ_BYTES: usize = 512;
const MAX_READ_BYTES: usize = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub enum ReceiveError {
    #[error("the peer closed the connection")]
    Closed,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("a message of {byte_count} bytes exceeds the limit of {max_message_bytes}")]
    TooLarge { byte_count: usize, max_message_bytes: usize },
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

impl ReceiveError {
    fn from_read_error(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::UnexpectedEof { Self::Closed } else { Self::Io(error) }
    }
}

/// Splits `stream` into its message halves. The reader refuses messages above `max_message_bytes`.
pub fn split_stream<S>(stream: S, max_message_bytes: usize) -> (MessageReader, MessageWriter)
where
    S: AsyncRead + AsyncWrite + Send + Sync + 'static,
{
    let (reader, writer) = tokio::io::split(stream);
    (MessageReader::new(reader, max_message_bytes), MessageWriter::new(writer))
}

/// Reads one message and no byte after it, so that `stream` can change its protocol. Not cancel safe.
pub async fn read_message<T: DecodeCbor>(
    stream: &mut (impl AsyncRead + Unpin),
    max_message_bytes: usize,
) -> Result<T, ReceiveError> {
    loop {
        if let Some(message) = decode_cbor(&read_frame(stream, max_message_bytes).await?)? {
            return Ok(message);
        }
    }
}

pub(crate) async fn read_frame(
    stream: &mut (impl AsyncRead + Unpin),
    max_message_bytes: usize,
) -> Result<Vec<u8>, ReceiveError> {
    let byte_count = stream.read_u32_le().await.map_err(ReceiveError::from_read_error)? as usize;
    if byte_count > max_message_bytes {
        return Err(ReceiveError::TooLarge { byte_count, max_message_bytes });
    }
    let mut payload = vec![0; byte_count];
    stream.read_exact(&mut payload).await.map_err(ReceiveError::from_read_error)?;
    Ok(payload)
}

/// Writes and flushes one message. Not cancel safe.
pub async fn write_message<T: EncodeCbor>(stream: &mut (impl AsyncWrite + Unpin), message: &T) -> io::Result<()> {
    write_frames(stream, &[encode_cbor(message)]).await
}

pub(crate) async fn write_frames(stream: &mut (impl AsyncWrite + Unpin), payloads: &[Vec<u8>]) -> io::Result<()> {
    let mut frames = BytesMut::new();
    payloads.iter().for_each(|payload| _ = append_frame(&mut frames, payload));
    stream.write_all(&frames).await?;
    stream.flush().await
}

pub struct MessageReader {
    stream: Box<dyn AsyncRead + Send + Sync + Unpin>,
    buffer: BytesMut,
    pub(crate) max_message_bytes: usize,
    pub(crate) peer_protocol: PeerProtocol,
    pub(crate) path: Option<Box<crate::ConnectionPath>>,
}

impl MessageReader {
    pub fn new(stream: impl AsyncRead + Send + Sync + Unpin + 'static, max_message_bytes: usize) -> Self {
        Self {
            stream: Box::new(stream),
            buffer: BytesMut::new(),
            max_message_bytes,
            peer_protocol: PeerProtocol::default(),
            path: None,
        }
    }

    /// Returns what the peer has announced in the handshake.
    pub fn get_peer_protocol(&self) -> &PeerProtocol {
        &self.peer_protocol
    }

    /// Returns how a [`crate::Connector`] has reached the server.
    pub fn get_path(&self) -> Option<&crate::ConnectionPath> {
        self.path.as_deref()
    }

    /// Returns the next message. Cancel safe. After an error, the caller closes the connection.
    pub async fn receive<T: DecodeCbor>(&mut self) -> Result<T, ReceiveError> {
        loop {
            if let Some(message) = self.take_buffered()? {
                return Ok(message);
            }
            self.read_bytes().await?;
        }
    }

    /// Waits for more bytes of the stream, and buffers them for [`Self::take_buffered`]. Cancel safe.
    pub async fn read_bytes(&mut self) -> Result<(), ReceiveError> {
        let missing_bytes = self.get_frame_bytes()?.saturating_sub(self.buffer.len());
        self.buffer.reserve(missing_bytes.clamp(MIN_READ_BYTES, MAX_READ_BYTES));
        match self.stream.read_buf(&mut self.buffer).await.map_err(ReceiveError::from_read_error)? {
            0 => Err(ReceiveError::Closed),
            _ => Ok(()),
        }
    }

    /// Returns the next message if it has been read from the stream already.
    pub fn take_buffered<T: DecodeCbor>(&mut self) -> Result<Option<T>, ReceiveError> {
        loop {
            let frame_bytes = self.get_frame_bytes()?;
            let Some(payload) = self.buffer.get(LENGTH_PREFIX_BYTES..frame_bytes) else { return Ok(None) };
            let message = decode_cbor(payload)?;
            self.buffer.advance(frame_bytes);
            if frame_bytes > MIN_READ_BYTES && self.buffer.len() < MIN_READ_BYTES {
                // An idle connection must not keep the memory of its largest message.
                self.buffer = BytesMut::from(&self.buffer[..]);
            }
            if message.is_some() {
                return Ok(message);
            }
        }
    }

    /// Returns the length of the next frame with its prefix, or of the prefix alone while that is incomplete.
    fn get_frame_bytes(&self) -> Result<usize, ReceiveError> {
        let byte_count = self.buffer.first_chunk().map_or(0, |prefix| u32::from_le_bytes(*prefix) as usize);
        if byte_count > self.max_message_bytes {
            return Err(ReceiveError::TooLarge { byte_count, max_message_bytes: self.max_message_bytes });
        }
        Ok(LENGTH_PREFIX_BYTES + byte_count)
    }
}

pub struct MessageWriter {
    stream: Box<dyn AsyncWrite + Send + Sync + Unpin>,
    buffer: BytesMut,
}

impl MessageWriter {
    pub fn new(stream: impl AsyncWrite + Send + Sync + Unpin + 'static) -> Self {
        Self { stream: Box::new(stream), buffer: BytesMut::new() }
    }

    /// Buffers `message` until [`Self::flush`], and returns its framed length.
    pub fn enqueue<T: EncodeCbor>(&mut self, message: &T) -> usize {
        let start = self.buffer.len();
        self.buffer.reserve(MIN_READ_BYTES);
        self.buffer.extend_from_slice(&[0; LENGTH_PREFIX_BYTES]);
        minicbor::encode(message, BufferWriter(&mut self.buffer)).expect("message types have no fallible encoder");
        let (prefix, payload) = self.buffer[start..].split_at_mut(LENGTH_PREFIX_BYTES);
        prefix.copy_from_slice(&encode_length(payload));
        LENGTH_PREFIX_BYTES + payload.len()
    }

    pub fn count_buffered_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Writes the buffered messages. Cancel safe.
    pub async fn flush(&mut self) -> io::Result<()> {
        self.stream.write_all_buf(&mut self.buffer).await?;
        self.buffer = BytesMut::new();
        self.stream.flush().await
    }

    pub async fn send<T: EncodeCbor>(&mut self, message: &T) -> io::Result<()> {
        self.enqueue(message);
        self.flush().await
    }

    /// Moves the writer to a task that batches queued messages into single writes.
    ///
    /// The task ends after the last clone of the sender is dropped, after a write error, or when more than
    /// `max_queue_bytes` are waiting because the peer does not read.
    pub fn spawn_sender(mut self, max_queue_bytes: usize) -> MessageSender {
        let queue = Arc::new(Mutex::new(BytesMut::new()));
        let (wakeup, mut wakeups) = mpsc::channel(1);
        let task_queue = queue.clone();
        let task = tokio::spawn(async move {
            while wakeups.recv().await.is_some() {
                self.buffer = std::mem::take(&mut *task_queue.lock().expect("no holder of the queue panics"));
                self.flush().await?;
            }
            self.stream.shutdown().await
        });
        MessageSender { queue, wakeup, task: task.abort_handle(), max_queue_bytes }
    }
}

/// Sends messages without waiting. The task that owns the reader selects on [`Self::wait_until_closed`].
#[derive(Clone, Debug)]
pub struct MessageSender {
    queue: Arc<Mutex<BytesMut>>,
    wakeup: mpsc::Sender<()>,
    task: AbortHandle,
    max_queue_bytes: usize,
}

impl MessageSender {
    /// Queues `message`. Returns `false` if the sender is closed; a full queue closes it.
    pub fn send<T: EncodeCbor>(&self, message: &T) -> bool {
        self.defer_message(message) && self.flush()
    }

    /// Like [`Self::send`], but `message` waits for the next call of that or of [`Self::flush`], and shares its packet.
    pub fn defer_message<T: EncodeCbor>(&self, message: &T) -> bool {
        let payload = encode_cbor(message);
        let mut queue = self.queue.lock().expect("no holder of the queue panics");
        if queue.len() > self.max_queue_bytes {
            self.close();
            return false;
        }
        append_frame(&mut queue, &payload);
        true
    }

    /// Writes the deferred messages. Returns `false` if the sender is closed.
    pub fn flush(&self) -> bool {
        !matches!(self.wakeup.try_send(()), Err(mpsc::error::TrySendError::Closed(())))
    }

    /// Discards the queued messages and ends the writing task.
    pub fn close(&self) {
        self.task.abort();
    }

    pub async fn wait_until_closed(&self) {
        self.wakeup.closed().await;
    }
}

/// Encodes a message in place, which saves a copy of each piece.
struct BufferWriter<'a>(&'a mut BytesMut);

impl minicbor::encode::Write for BufferWriter<'_> {
    type Error = std::convert::Infallible;

    fn write_all(&mut self, bytes: &[u8]) -> Result<(), Self::Error> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }
}

fn encode_length(payload: &[u8]) -> [u8; LENGTH_PREFIX_BYTES] {
    u32::try_from(payload.len()).expect("messages are smaller than 4 GiB").to_le_bytes()
}

fn append_frame(buffer: &mut BytesMut, payload: &[u8]) -> usize {
    let frame_bytes = LENGTH_PREFIX_BYTES + payload.len();
    buffer.reserve(frame_bytes);
    buffer.extend_from_slice(&encode_length(payload));
    buffer.extend_from_slice(payload);
    frame_bytes
}
