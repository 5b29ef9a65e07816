//! Rejects the clients that a load balancer has sent to the wrong listener.
//!
//! All servers of a role share one certificate, so a phone would take one replica for another.

use std::sync::{Arc, Once};

use rustls::ServerConfig;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use xorcast_config::PhoneListener;

/// Returns `config` without a certificate for the server names of other listeners than `listener`.
pub(crate) fn require_listener(config: Arc<ServerConfig>, listener: PhoneListener) -> Arc<ServerConfig> {
    let mut config = Arc::unwrap_or_clone(config);
    config.cert_resolver = Arc::new(ListenerCheck { inner: config.cert_resolver, listener, warning: Once::new() });
    Arc::new(config)
}

#[derive(Debug)]
struct ListenerCheck {
    inner: Arc<dyn ResolvesServerCert>,
    listener: PhoneListener,
    warning: Once,
}

impl ResolvesServerCert for ListenerCheck {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        match hello.server_name().and_then(PhoneListener::from_server_name) {
            Some(dialed) if dialed != self.listener => {
                self.warning.call_once(|| {
                    tracing::warn!(%dialed, reached = %self.listener, "a phone has reached the wrong listener; check the load balancer's routes");
                });
                None
            }
            _ => self.inner.resolve(hello),
        }
    }
}
