//! Reaches a server through whichever advertised address works on the device's network (journal/one-address.md).
//!
//! Attempts start in order and overlap. The first TLS handshake that completes wins, because on another network a
//! venue's private address can belong to any host. Addresses that have worked remain as the last resort, so a wrong
//! configuration cannot cut off the connection over which its correction arrives.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};
use xorcast_config::{Address, AdvertisedAddress, ClusterConfig, PhoneListener};

use crate::address::ATTEMPT_DELAY;
use crate::http_proxy::HttpProxy;
use crate::{AddressExt, ProxySettings, is_other_authority};

/// Replaces [`ATTEMPT_DELAY`] once an attempt has its TCP connection, since a second handshake loads the same server.
const TLS_ATTEMPT_DELAY: Duration = Duration::from_secs(2);
/// With several attempts, a TCP connection gets this long, so that an address that drops packets delays no retry.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
/// A winner comes first for this long. It can have won by a lost packet, and be the slower path.
const PREFERENCE_DURATION: Duration = Duration::from_mins(5);
const MAX_FALLBACK_COUNT: usize = 4;

/// Cheap to clone; the clones share their state. The default dials every address directly.
#[derive(Clone, Default)]
pub struct Dialer {
    state: Arc<Mutex<DialerState>>,
    fallback_added: Arc<Notify>,
}

#[derive(Default)]
struct DialerState {
    listeners: Vec<(PhoneListener, Address)>,
    advertised: Vec<AdvertisedAddress>,
    /// Addresses that have worked, most recently used first.
    fallbacks: Vec<AdvertisedAddress>,
    /// Those of the dialer's first configuration, which is the app's.
    initial_addresses: Vec<AdvertisedAddress>,
    proxy_settings: Option<ProxySettings>,
    /// The latest winner, and when it won first.
    preference: Option<(AttemptKey, Instant)>,
}

/// An advertised address, and whether it is dialed through the proxy.
type AttemptKey = (AdvertisedAddress, bool);

struct Attempt {
    advertised: AdvertisedAddress,
    address: Address,
    server_name: Option<ServerName<'static>>,
    proxy: Option<HttpProxy>,
}

/// How a connection has reached its server.
#[derive(Clone, Debug)]
pub struct ConnectionPath {
    /// `None` behind a shared address or a proxy, which route no datagrams.
    pub datagram_address: Option<Address>,
    /// The start of the attempt that has succeeded.
    pub started_at: Instant,
}

impl Dialer {
    pub fn new(config: &ClusterConfig) -> Self {
        let dialer = Self::default();
        dialer.lock_state().initial_addresses = config.advertised.list_addresses().cloned().collect();
        dialer.update_config(config);
        dialer
    }

    fn lock_state(&self) -> MutexGuard<'_, DialerState> {
        self.state.lock().expect("no holder of the dialer's state panics")
    }

    /// Applies to new connections.
    pub fn update_config(&self, config: &ClusterConfig) {
        let (advertised, mut state) = (config.advertised.list_addresses().cloned().collect(), self.lock_state());
        state.listeners = config.list_phone_listeners().map(|(listener, own)| (listener, own.clone())).collect();
        if state.advertised != advertised {
            (state.advertised, state.preference) = (advertised, None);
        }
    }

    /// Each address is tried through the proxy after all have been tried without it.
    pub fn set_proxy_settings(&self, settings: Option<ProxySettings>) {
        self.lock_state().proxy_settings = settings;
        self.reset_preference();
    }

    /// Makes the next connection try the addresses in their configured order, as on a new network.
    pub fn reset_preference(&self) {
        crate::resolver::SYSTEM_RESOLVER.record_network_change();
        self.lock_state().preference = None;
    }

    /// Lists the addresses that have worked, for [`Self::set_fallbacks`] after a restart.
    pub fn list_fallbacks(&self) -> Vec<AdvertisedAddress> {
        self.lock_state().fallbacks.clone()
    }

    /// Waits until an address other than `direct` has worked that [`Self::list_fallbacks`] lacked. Cancel safe.
    pub async fn wait_for_new_fallback(&self) {
        self.fallback_added.notified().await
    }

    pub fn set_fallbacks(&self, addresses: Vec<AdvertisedAddress>) {
        self.lock_state().fallbacks = addresses;
    }

    /// Starts to resolve the names that a phone needs only later: those of the origins, and of other cells' servers.
    pub fn prefetch_names(&self) {
        let state = self.lock_state();
        for (listener, listen_address) in &state.listeners {
            let addresses = state.advertised.iter().map(|advertised| advertised.get_address(*listener, listen_address));
            addresses.for_each(|address| address.prefetch_name());
        }
    }

    /// Returns the host whose route shows a change of the device's network: the one that most networks reach.
    pub fn get_probe_address(&self, listen_address: &Address) -> Address {
        let state = self.lock_state();
        let address = state.find_listener(listen_address).zip(state.advertised.last());
        let address = address.map(|(listener, advertised)| advertised.get_address(listener, listen_address));
        address.unwrap_or_else(|| listen_address.clone())
    }

    /// Connects to the server that listens on `listen_address`. `run_tls_handshake` gets the server name of its
    /// listener, or `None` if it is none of the configuration's [`PhoneListener`]s. The caller sets the timeout.
    pub async fn connect<S, F: Future<Output = io::Result<S>>>(
        &self,
        listen_address: &Address,
        run_tls_handshake: impl Fn(TcpStream, Option<ServerName<'static>>) -> F,
    ) -> io::Result<(S, ConnectionPath)> {
        let attempts = self.lock_state().list_attempts(listen_address);
        let connect_timeout = if attempts.len() > 1 { CONNECT_TIMEOUT } else { Duration::MAX };
        let (run_tls_handshake, tcp_connected) = (&run_tls_handshake, &Notify::new());
        let mut pending = attempts.into_iter().enumerate().map(|(index, attempt)| async move {
            let (started_at, result) = (Instant::now(), timeout(connect_timeout, attempt.open_stream()).await);
            let stream = result.unwrap_or_else(|error| Err(error.into())).map_err(|error| (false, index, error))?;
            tcp_connected.notify_one();
            let result = run_tls_handshake(stream, attempt.server_name.clone()).await;
            result.map(|stream| (stream, attempt, started_at)).map_err(|error| (true, index, error))
        });
        let (mut running, mut failures, mut next_start_at) = (FuturesUnordered::new(), Vec::new(), Instant::now());
        while pending.len() > 0 || !running.is_empty() {
            if next_start_at <= Instant::now() {
                running.extend(pending.next());
                next_start_at = Instant::now() + ATTEMPT_DELAY;
            }
            tokio::select! {
                            Some(result) = running.next() => match result {
                                Ok((stream, attempt, started_at)) => {
            if self.lock_state().record_success(&attempt) { self.fallback_added.notify_one(); }
                                    let is_shared = matches!(attempt.advertised, AdvertisedAddress::Shared(_));
                                    let datagram_address = (!is_shared && attempt.proxy.is_none()).then_some(attempt.address);
                                    return Ok((stream, ConnectionPath { datagram_address, started_at }));
                                }
                                Err(failure) => {
                                    failures.push(failure);
                                    next_start_at = Instant::now();
                                }
                            },
                            () = tcp_connected.notified() => next_start_at = Instant::now() + TLS_ATTEMPT_DELAY,
                            () = sleep_until(next_start_at), if pending.len() > 0 => {}
                        }
        }
        // The attempt that came furthest explains the failure best, and then the last one.
        let failure =
            failures.into_iter().max_by_key(|(has_tcp, index, error)| (is_other_authority(error), *has_tcp, *index));
        Err(failure.expect("there is at least one attempt").2)
    }
}

impl DialerState {
    fn find_listener(&self, listen_address: &Address) -> Option<PhoneListener> {
        self.listeners.iter().find(|(_, address)| address == listen_address).map(|&(listener, _)| listener)
    }

    fn get_preference(&self) -> Option<&AttemptKey> {
        self.preference.as_ref().filter(|(_, since)| since.elapsed() < PREFERENCE_DURATION).map(|(key, _)| key)
    }

    fn list_attempts(&self, listen_address: &Address) -> Vec<Attempt> {
        let Some(listener) = self.find_listener(listen_address) else {
            let proxy = self.proxy_settings.as_ref().and_then(|settings| settings.find_proxy(listen_address));
            let (advertised, proxies) = (AdvertisedAddress::Direct, [None].into_iter().chain(proxy.map(Some)));
            let build_attempt = |proxy| Attempt {
                advertised: advertised.clone(),
                address: listen_address.clone(),
                server_name: None,
                proxy,
            };
            return proxies.map(build_attempt).collect();
        };
        let mut attempts: Vec<Attempt> = Vec::new();
        for advertised in self.advertised.iter().chain(&self.fallbacks).chain(&self.initial_addresses) {
            if attempts.iter().all(|attempt| attempt.advertised != *advertised) {
                let address = advertised.get_address(listener, listen_address);
                let proxy = self.proxy_settings.as_ref().and_then(|settings| settings.find_proxy(&address));
                attempts.extend([None].into_iter().chain(proxy.map(Some)).map(|proxy| Attempt {
                    advertised: advertised.clone(),
                    address: address.clone(),
                    server_name: Some(advertised.get_server_name(listener)),
                    proxy,
                }));
            }
        }
        attempts.sort_by_key(|attempt| {
            let is_preferred = self.get_preference() == Some(&attempt.get_key());
            (!is_preferred, !self.advertised.contains(&attempt.advertised), attempt.proxy.is_some())
        });
        attempts
    }

    /// Returns whether the address is a new fallback other than `direct`.
    fn record_success(&mut self, attempt: &Attempt) -> bool {
        if attempt.server_name.is_none() {
            return false;
        }
        let is_new = attempt.advertised != AdvertisedAddress::Direct && !self.fallbacks.contains(&attempt.advertised);
        if self.get_preference() != Some(&attempt.get_key()) {
            self.preference = Some((attempt.get_key(), Instant::now()));
        }
        self.fallbacks.retain(|address| *address != attempt.advertised);
        self.fallbacks.insert(0, attempt.advertised.clone());
        self.fallbacks.truncate(MAX_FALLBACK_COUNT);
        is_new
    }
}

impl Attempt {
    fn get_key(&self) -> AttemptKey {
        (self.advertised.clone(), self.proxy.is_some())
    }

    async fn open_stream(&self) -> io::Result<TcpStream> {
        match &self.proxy {
            Some(proxy) => Box::pin(proxy.open_tunnel(&self.address)).await,
            None => self.address.connect().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use xorcast_config::create_example_config;

    fn advertise(config: &mut ClusterConfig, addresses: &[&str]) {
        config.advertised.venue = addresses.iter().map(|address| address.parse().unwrap()).collect();
    }

    #[tokio::test(start_paused = true)]
    async fn winner_comes_first_for_a_while_and_outlasts_its_removal() {
        let mut config = create_example_config(1, 1);
        advertise(&mut config, &["app.test:1"]);
        let (dialer, listen_address) = (Dialer::new(&config), config.coordinators[0].phone_address.clone());
        let describe_attempts = || {
            let attempts = dialer.lock_state().list_attempts(&listen_address);
            let describe =
                |attempt: &Attempt| attempt.address.host.replace(".test", attempt.proxy.as_ref().map_or("", |_| "+"));
            Vec::from_iter(attempts.iter().map(describe)).join(" ")
        };
        advertise(&mut config, &["venue.test:1", "public.test:1"]);
        dialer.update_config(&config);
        assert_eq!(describe_attempts(), "venue public app");
        let winner = dialer.lock_state().list_attempts(&listen_address).remove(1);
        dialer.lock_state().record_success(&winner);
        assert_eq!(describe_attempts(), "public venue app");
        tokio::time::advance(PREFERENCE_DURATION).await;
        assert_eq!(describe_attempts(), "venue public app");

        advertise(&mut config, &["typo.test:1"]);
        dialer.update_config(&config);
        dialer.set_proxy_settings(ProxySettings::from_url("http://proxy.test:3128").ok());
        assert_eq!(describe_attempts(), "typo typo+ public app public+ app+");
    }
}
