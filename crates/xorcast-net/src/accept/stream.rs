//! A client's socket, which fails once its connection has been evicted, and writes only what its gate permits.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use rustix::net::RecvFlags;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::gate::truncate_slices;
use super::{ConnectionClass, ConnectionHandle};

/// `TCP_NOTSENT_LOWAT` of a connection with a [`super::WriteGate`]. It bounds the permitted data that has not left.
#[cfg(any(target_os = "linux", target_os = "android"))]
const MAX_UNSENT_GATED_BYTES: u32 = 16 << 10;

pub struct AcceptedStream {
    /// It is dropped first, so that the descriptor is free when the table learns of the closure.
    socket: TcpStream,
    registration: Registration,
    pub(super) has_written: bool,
    has_unsent_limit: bool,
}

struct Registration(ConnectionHandle);

impl Drop for Registration {
    fn drop(&mut self) {
        self.0.record_closure();
    }
}

impl From<TcpStream> for AcceptedStream {
    fn from(socket: TcpStream) -> Self {
        // A client that has waited in the backlog has sent its hello, and now waits for the server.
        let has_data = rustix::net::recv(&socket, &mut [0], RecvFlags::PEEK).is_ok();
        let class = if has_data { ConnectionClass::Queued } else { ConnectionClass::Silent };
        let now = Instant::now();
        let opened_at = now.checked_sub(get_backlog_time(&socket)).unwrap_or(now);
        let registration = Registration(ConnectionHandle::register_connection(class, opened_at));
        Self { socket, registration, has_written: false, has_unsent_limit: false }
    }
}

/// Returns how long a socket that has just been accepted, and so has sent nothing, has waited in the listen backlog.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no library has a safe call for TCP_INFO")]
fn get_backlog_time(socket: &TcpStream) -> Duration {
    use std::os::fd::AsRawFd;
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` consists of integers, and the kernel writes at most `length` bytes. An error leaves zeros.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length);
        info
    };
    Duration::from_millis(info.tcpi_last_data_sent.into())
}

#[cfg(not(target_os = "linux"))]
fn get_backlog_time(_socket: &TcpStream) -> Duration {
    Duration::ZERO
}

impl AcceptedStream {
    pub fn get_connection(&self) -> ConnectionHandle {
        self.registration.0.clone()
    }

    /// Makes the connection fail when its data has been unacknowledged for `timeout`. Only Linux supports that.
    pub fn set_user_timeout(&self, _timeout: Duration) {
        #[cfg(any(target_os = "linux", target_os = "android"))]
        drop(socket2::SockRef::from(&self.socket).set_tcp_user_timeout(Some(_timeout)));
    }

    /// The socket is not evicted any more.
    pub fn into_socket(self) -> TcpStream {
        self.socket
    }

    fn check_eviction(&self, is_writer: bool, context: &Context) -> io::Result<()> {
        if self.registration.0.poll_eviction(is_writer, context.waker()) {
            return Err(io::Error::new(io::ErrorKind::ConnectionAborted, "evicted to admit another connection"));
        }
        Ok(())
    }

    fn poll_gated_write(&mut self, context: &mut Context, slices: &[IoSlice]) -> Poll<io::Result<usize>> {
        let (mut gate, byte_count) =
            (self.registration.0.lock_write_gate(), slices.iter().map(|slice| slice.len()).sum());
        let Some(gate) = gate.as_mut().filter(|_| byte_count > 0) else {
            return Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        };
        if !std::mem::replace(&mut self.has_unsent_limit, true) {
            #[cfg(any(target_os = "linux", target_os = "android"))]
            drop(socket2::SockRef::from(&self.socket).set_tcp_notsent_lowat(MAX_UNSENT_GATED_BYTES));
        }
        ready!(self.socket.poll_write_ready(context))?;
        let slices = truncate_slices(slices, ready!(gate.poll_permit(context, byte_count))?);
        let written_bytes = ready!(Pin::new(&mut self.socket).poll_write_vectored(context, &slices))?;
        gate.record_write(written_bytes);
        Poll::Ready(Ok(written_bytes))
    }

    /// Waits for the client's first byte, or for the end of the stream.
    pub(super) async fn wait_until_readable(&self) -> io::Result<()> {
        std::future::poll_fn(|context| {
            self.check_eviction(false, context)?;
            self.socket.poll_read_ready(context)
        })
        .await
    }
}

impl AsyncRead for AcceptedStream {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.check_eviction(false, context)?;
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl AsyncWrite for AcceptedStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.check_eviction(true, context)?;
        if !std::mem::replace(&mut self.has_written, true) {
            self.registration.0.set_class(ConnectionClass::Anonymous);
        }
        self.poll_gated_write(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
