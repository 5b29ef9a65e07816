//! A client that stalls is disconnected, and a slow one is served. The clock is simulated.

use std::time::Duration;

use axum::Router;
use axum::serve::Listener;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::time::{Instant, sleep, timeout};
use xorcast_net::{HTTP_BODY_TIMEOUT, HTTP_HEADER_TIMEOUT, serve_http};

const HEADERS: &str = "PUT / HTTP/1.1\r\nhost: a\r\ncontent-length: 10\r\n\r\n";

struct SingleConnection(Option<DuplexStream>);

impl Listener for SingleConnection {
    type Io = DuplexStream;
    type Addr = ();

    async fn accept(&mut self) -> (DuplexStream, ()) {
        match self.0.take() {
            Some(stream) => (stream, ()),
            None => std::future::pending().await,
        }
    }

    fn local_addr(&self) -> std::io::Result<()> {
        Ok(())
    }
}

fn connect_to_echo_server() -> DuplexStream {
    let (client, server) = tokio::io::duplex(1024);
    let router = Router::new().fallback(async |body: String| body);
    tokio::spawn(serve_http(SingleConnection(Some(server)), router, drop, std::future::pending()));
    client
}

async fn read_until_closed(mut client: DuplexStream) -> String {
    let mut response = String::new();
    timeout(Duration::from_secs(600), client.read_to_string(&mut response)).await.unwrap().unwrap();
    response
}

#[tokio::test(start_paused = true)]
async fn stalled_request_is_closed() {
    let partial_body = format!("{HEADERS}123");
    for (text, expected) in
        [("", HTTP_HEADER_TIMEOUT), (&HEADERS[..20], HTTP_HEADER_TIMEOUT), (&partial_body, HTTP_BODY_TIMEOUT)]
    {
        let (mut client, start_time) = (connect_to_echo_server(), Instant::now());
        client.write_all(text.as_bytes()).await.unwrap();
        assert!(!read_until_closed(client).await.contains("200 OK"));
        assert_eq!(start_time.elapsed().as_secs(), expected.as_secs(), "{text:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn slow_body_is_accepted() {
    let mut client = connect_to_echo_server();
    client.write_all(HEADERS.as_bytes()).await.unwrap();
    for digit in b'0'..=b'9' {
        sleep(HTTP_BODY_TIMEOUT - Duration::from_secs(1)).await;
        client.write_u8(digit).await.unwrap();
    }
    assert!(read_until_closed(client).await.ends_with("0123456789"));
}
