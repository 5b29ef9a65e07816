//! Either side of a handshake ends on any bytes of its peer, and a server admits no release below its minimum.
#![no_main]

use futures_util::FutureExt;
use tokio::io::{join, sink};
use xorcast_net::{TokenError, answer_hello, send_hello};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    _ = send_hello(&mut join(bytes, sink()), None, false).now_or_never().unwrap();
    let min_release = "0.5.0".parse().unwrap();
    let check_token = |token: Option<xorcast_net::Token>, _| token.ok_or(TokenError::Missing);
    if let Ok((_, peer)) = answer_hello(&mut join(bytes, sink()), min_release, check_token).now_or_never().unwrap() {
        assert!(peer.release >= min_release);
    }
});
