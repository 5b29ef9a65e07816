//! Name resolution that outlasts a slow or dead name server (journal/networks.md).
//!
//! Every use of a name starts a lookup, and waits briefly for it. The last known addresses then take its place. They
//! never expire, because a wrong address only fails the TLS handshake. A lookup outlives its caller's timeout.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;

/// A caller that has an earlier result waits until a lookup is this old.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);

pub(crate) static SYSTEM_RESOLVER: LazyLock<Resolver> =
    LazyLock::new(|| Resolver::new(|host| Ok((host, 0).to_socket_addrs()?.map(|address| address.ip()).collect())));

#[derive(Clone, Debug, thiserror::Error)]
#[error("cannot resolve the name {host}: {cause}")]
pub struct ResolveError {
    host: String,
    cause: String,
}

type LookUp = dyn Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync;

pub(crate) struct Resolver {
    look_up: Arc<LookUp>,
    /// The names are those of the configuration, so there are few.
    names: Mutex<HashMap<String, watch::Sender<NameState>>>,
}

#[derive(Default)]
struct NameState {
    /// The last successful result, or else the last error.
    result: Option<Result<Vec<IpAddr>, ResolveError>>,
    /// A lookup has succeeded since the last change of the network.
    is_current: bool,
    /// The start of the lookup that is in progress.
    lookup_started_at: Option<Instant>,
    /// The address of the last successful connection.
    preferred_address: Option<IpAddr>,
}

impl Resolver {
    fn new(look_up: impl Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync + 'static) -> Self {
        Self { look_up: Arc::new(look_up), names: Mutex::default() }
    }

    fn lock_names(&self) -> MutexGuard<'_, HashMap<String, watch::Sender<NameState>>> {
        self.names.lock().expect("no holder of the names panics")
    }

    /// Returns at least one address, in the order in which to try them.
    pub async fn resolve_host(&self, host: &str) -> Result<Vec<IpAddr>, ResolveError> {
        if let Ok(address) = host.parse() {
            return Ok(vec![address]);
        }
        let mut states = self.start_lookup(host).subscribe();
        let started_at = states.borrow().lookup_started_at;
        if let Some(started_at) = started_at {
            let lookup_end = states.wait_for(|state| state.lookup_started_at != Some(started_at));
            drop(tokio::time::timeout_at(started_at + REFRESH_TIMEOUT, lookup_end).await);
        }
        let state = states.wait_for(|state| state.result.is_some()).await.expect("the resolver keeps each sender");
        Ok(order_addresses(state.result.clone().expect("the result is present")?, state.preferred_address))
    }

    /// Starts a lookup unless one is in progress. It has its own thread, which no runtime waits for at its shutdown.
    fn start_lookup(&self, host: &str) -> watch::Sender<NameState> {
        let state = self.lock_names().entry(host.to_owned()).or_default().clone();
        let mark_started = |state: &mut NameState| {
            let is_idle = state.lookup_started_at.is_none();
            state.lookup_started_at.get_or_insert_with(Instant::now);
            is_idle
        };
        if state.send_if_modified(mark_started) {
            let (look_up, thread_state, name) = (self.look_up.clone(), state.clone(), host.to_owned());
            let run_lookup = move || record_result(&thread_state, &name, look_up(&name));
            if let Err(error) = crate::spawn_detached_thread("resolver", run_lookup) {
                record_result(&state, host, Err(error));
            }
        }
        state
    }

    /// Resolves `host` in the background, once per network, so that its addresses are known if the name servers fail later.
    pub fn prefetch_host(&self, host: &str) {
        let is_current = self.lock_names().get(host).is_some_and(|state| state.borrow().is_current);
        if !is_current && host.parse::<IpAddr>().is_err() {
            self.start_lookup(host);
        }
    }

    pub fn record_network_change(&self) {
        self.lock_names().values().for_each(|state| state.send_modify(|state| state.is_current = false));
    }

    pub fn record_connection(&self, host: &str, address: IpAddr) {
        if let Some(state) = self.lock_names().get(host) {
            state.send_modify(|state| state.preferred_address = Some(address));
        }
    }
}

fn record_result(state: &watch::Sender<NameState>, host: &str, result: io::Result<Vec<IpAddr>>) {
    let result = result.and_then(|addresses| match addresses.is_empty() {
        true => Err(io::Error::other("it has no address")),
        false => Ok(addresses),
    });
    let result = result.map_err(|cause| ResolveError { host: host.to_owned(), cause: cause.to_string() });
    state.send_modify(|state| {
        state.lookup_started_at = None;
        state.is_current |= result.is_ok();
        match (result, &state.result) {
            (Err(error), Some(Ok(_))) => tracing::debug!(%error, "using the last known addresses"),
            (result, _) => state.result = Some(result),
        }
    });
}

/// Puts `preferred_address` first, and then alternates between the families (RFC 8305).
fn order_addresses(mut addresses: Vec<IpAddr>, preferred_address: Option<IpAddr>) -> Vec<IpAddr> {
    addresses.sort_by_key(|&address| Some(address) != preferred_address);
    let mut family_counts = [0; 2];
    let rank_address = |address: IpAddr| {
        let count = &mut family_counts[usize::from(address.is_ipv6())];
        *count += 1;
        (*count, address)
    };
    let mut ranked_addresses = Vec::from_iter(addresses.into_iter().map(rank_address));
    ranked_addresses.sort_by_key(|&(rank, _)| rank);
    ranked_addresses.into_iter().map(|(_, address)| address).collect()
}

/// Gives an HTTP client the results of [`SYSTEM_RESOLVER`].
pub(crate) struct HttpResolver;

impl reqwest::dns::Resolve for HttpResolver {
    fn resolve(&self, name: reqwest::dns::Name) -> reqwest::dns::Resolving {
        Box::pin(async move {
            let addresses = SYSTEM_RESOLVER.resolve_host(name.as_str()).await?;
            Ok(Box::new(addresses.into_iter().map(|address| SocketAddr::new(address, 0))) as _)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::time::timeout;

    use super::*;

    const TEST_TIMEOUT: Duration = Duration::from_secs(10);

    fn parse_addresses(text: &str) -> Vec<IpAddr> {
        text.split(' ').map(|address| address.parse().unwrap()).collect()
    }

    /// Each lookup blocks until the test sends its result.
    fn create_resolver() -> (Resolver, mpsc::SyncSender<io::Result<Vec<IpAddr>>>) {
        let (sender, results) = mpsc::sync_channel(0);
        let results = Mutex::new(results);
        (Resolver::new(move |_| results.lock().unwrap().recv().map_err(io::Error::other)?), sender)
    }

    async fn finish_lookup(
        resolver: &Resolver,
        results: &mpsc::SyncSender<io::Result<Vec<IpAddr>>>,
        result: io::Result<Vec<IpAddr>>,
    ) {
        let mut states = resolver.lock_names()["name"].subscribe();
        results.send(result).unwrap();
        states.wait_for(|state| state.lookup_started_at.is_none()).await.unwrap();
    }

    #[tokio::test]
    async fn known_addresses_outlast_slow_and_failed_lookups_until_the_name_changes() {
        let (resolver, results) = create_resolver();
        let resolve_name = async || timeout(TEST_TIMEOUT, resolver.resolve_host("name")).await.unwrap().unwrap();
        assert!(timeout(2 * REFRESH_TIMEOUT, resolver.resolve_host("name")).await.is_err());
        let [first, second] = ["192.0.2.1", "192.0.2.2"].map(parse_addresses);
        let steps =
            [(Ok(first.clone()), &first), (Err(io::Error::other("timeout")), &first), (Ok(second.clone()), &second)];
        for (result, expected) in steps {
            finish_lookup(&resolver, &results, result).await;
            assert_eq!(&resolve_name().await, expected);
        }
    }

    #[tokio::test]
    async fn name_that_has_never_resolved_fails_with_its_cause_while_the_next_lookup_hangs() {
        let (resolver, results) = create_resolver();
        resolver.prefetch_host("name");
        finish_lookup(&resolver, &results, Err(io::Error::other("no answer"))).await;
        let error = timeout(TEST_TIMEOUT, resolver.resolve_host("name")).await.unwrap().unwrap_err();
        assert_eq!(error.to_string(), "cannot resolve the name name: no answer");
    }

    #[tokio::test]
    async fn name_is_prefetched_until_it_has_resolved_on_the_current_network() {
        let (resolver, results) = create_resolver();
        let starts_lookup = || {
            resolver.prefetch_host("name");
            resolver.lock_names()["name"].borrow().lookup_started_at.is_some()
        };
        for result in [Err(io::Error::other("no answer")), Ok(parse_addresses("192.0.2.1"))] {
            assert!(starts_lookup());
            finish_lookup(&resolver, &results, result).await;
        }
        assert!(!starts_lookup());
        resolver.record_network_change();
        assert!(starts_lookup());
    }

    #[test]
    fn families_alternate_after_the_preferred_address() {
        let addresses = parse_addresses("::1 ::2 192.0.2.1 192.0.2.2");
        assert_eq!(order_addresses(addresses.clone(), None), parse_addresses("::1 192.0.2.1 ::2 192.0.2.2"));
        assert_eq!(
            order_addresses(addresses.clone(), Some(addresses[3])),
            parse_addresses("192.0.2.2 ::1 ::2 192.0.2.1")
        );
    }
}
