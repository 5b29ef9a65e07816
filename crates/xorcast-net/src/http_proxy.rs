//! Tunnels through an HTTP proxy.

use crate::AddressExt;

use std::io;

use hyper::Uri;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tower::{ServiceExt, service_fn};
use xorcast_config::Address;

/// Decides which addresses have a proxy.
pub struct ProxySettings(Matcher);

/// It omits the URL, which can contain a password.
#[derive(Debug, thiserror::Error)]
#[error("invalid URL of the HTTP proxy; expected http://[USER:PASSWORD@]HOST:PORT")]
pub struct InvalidProxy;

impl ProxySettings {
    /// Reads `HTTPS_PROXY`, `ALL_PROXY` and `NO_PROXY`.
    pub fn from_environment() -> Self {
        Self(Matcher::from_env())
    }

    /// Uses the proxy at `url` for every address.
    pub fn from_url(url: &str) -> Result<Self, InvalidProxy> {
        let settings = Self(Matcher::builder().all(url).build_lossy());
        settings.find_proxy(&Address::new("xorcast.internal", 443)).map(|_| settings).ok_or(InvalidProxy)
    }

    /// A proxy's loopback is another host's, so a loopback `target` has none.
    pub(crate) fn find_proxy(&self, target: &Address) -> Option<HttpProxy> {
        let intercept = self.0.intercept(&target.format_url("/").parse().ok()?)?;
        let uri = intercept.uri();
        let address = format!("{}:{}", uri.host()?, uri.port_u16().unwrap_or(80)).parse().ok()?;
        (uri.scheme_str() == Some("http") && !target.is_loopback()).then_some(HttpProxy { address, intercept })
    }
}

pub(crate) struct HttpProxy {
    pub address: Address,
    intercept: Intercept,
}

impl HttpProxy {
    /// Returns a stream to `target`, whose name the proxy resolves.
    pub async fn open_tunnel(&self, target: &Address) -> io::Result<TcpStream> {
        let address = self.address.clone();
        let connector = service_fn(move |_: Uri| {
            let address = address.clone();
            async move { address.connect().await.map(TokioIo::new) }
        });
        let tunnel = Tunnel::new(self.intercept.uri().clone(), connector);
        let tunnel = self.intercept.basic_auth().cloned().into_iter().fold(tunnel, Tunnel::with_auth);
        let result = tunnel.oneshot(target.format_url("/").parse::<Uri>().map_err(io::Error::other)?).await;
        let convert_error = |error| io::Error::other(format!("HTTP proxy {}, for {target}: {error}", self.address));
        result.map(TokioIo::into_inner).map_err(convert_error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_http_url_is_a_proxy_and_never_for_loopback() {
        let settings = ProxySettings::from_url("http://fan:secret@[2001:db8::1]:3128").unwrap();
        let proxy = settings.find_proxy(&Address::new("video.test", 443)).unwrap();
        assert_eq!(proxy.address, Address::new("2001:db8::1", 3128));
        assert!(settings.find_proxy(&Address::new("127.0.0.1", 443)).is_none());
        for url in ["", "socks5://proxy.test:1080", "https://proxy.test", "http://"] {
            assert!(ProxySettings::from_url(url).is_err(), "{url}");
        }
    }
}
