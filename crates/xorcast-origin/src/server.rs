//! Starts and stops an origin's tasks.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;
use xorcast_api::ArchiveTransport;
use xorcast_cluster::OriginSecrets;
use xorcast_config::{ClusterConfig, ConfigError, PhoneListener, ServerRole};
use xorcast_net::{Acceptor, AddressExt, HttpsListener, build_https_client, create_https_client_builder, serve_http};
use xorcast_origin_core::OriginConfig;

use crate::access::AccessControl;
use crate::archive::ArchiveHost;
use crate::cluster_links::ClusterLinks;
use crate::collector::GarbageCollector;
use crate::context::Context;
use crate::disk_monitor::DiskMonitor;
use crate::disk_probe::monitor_disk;
use crate::egress_log::EgressLog;
use crate::library::Library;
use crate::library_source::LibrarySource;
use crate::maintenance::{prepare_clips, repair_store};
use crate::metrics::Metrics;
use crate::pacer::Pacer;
use crate::store::Store;
use crate::store_error::StoreError;
use crate::stored_catalog::StoredCatalog;
use crate::survey::survey_store;
use crate::surveyor::Surveyor;
use crate::verification_mark::{read_mark, store_marks};
use crate::{fetch, http};

pub const DEFAULT_RETENTION: Duration = Duration::from_hours(24);
/// At shutdown, uploads and fills in progress get this long to finish.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// A copy from another origin fails after this long without a byte.
const PEER_READ_TIMEOUT: Duration = Duration::from_secs(15);
/// The server's TLS 1.3 handshake messages apart from its certificate, and its answer to the token.
const HANDSHAKE_OVERHEAD_BYTES: u64 = 400;

pub struct OriginOptions {
    pub config: ClusterConfig,
    pub secrets: OriginSecrets,
    /// Index in `config.origins`.
    pub origin_index: usize,
    pub data_directory: PathBuf,
    /// File that gets a row `UNIX_SECOND,BYTES` for each second with capped egress.
    pub egress_log: Option<PathBuf>,
    /// A clip is deleted after it has been absent from the catalog for this long.
    pub retention: Duration,
    /// What the origin's link carries. It limits its part of the cap, and the fills of the placement phase.
    pub link_mbit_s: Option<f64>,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("the origin index is {origin_index}; the configuration has {origin_count} origins, indexed from 0")]
    UnknownIndex { origin_index: usize, origin_count: u8 },
    #[error("the configuration has {0} origins; the limit is 255")]
    TooManyOrigins(usize),
    #[error("cannot open the egress log {}: {cause}", path.display())]
    EgressLog { path: PathBuf, cause: std::io::Error },
    #[error(transparent)]
    Listen(#[from] std::io::Error),
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    HttpClient(#[from] reqwest::Error),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// A running origin. Dropping it aborts its tasks.
pub struct OriginServer {
    latest_config: watch::Sender<Arc<ClusterConfig>>,
    tasks: JoinSet<()>,
    http_task: JoinSet<()>,
    http_shutdown: oneshot::Sender<()>,
}

impl OriginServer {
    /// Opens the store, listens, and spawns the tasks on the current runtime.
    pub fn start(options: OriginOptions) -> Result<Self, StartError> {
        let OriginOptions { config, secrets, origin_index, data_directory, egress_log, retention, link_mbit_s } =
            options;
        let origin_count =
            u8::try_from(config.origins.len()).map_err(|_| StartError::TooManyOrigins(config.origins.len()))?;
        let addresses =
            config.origins.get(origin_index).ok_or(StartError::UnknownIndex { origin_index, origin_count })?;
        let store = Store::open(&data_directory, config.venue.geometry)?;
        let open_log = |path: PathBuf| EgressLog::open(&path).map_err(|cause| StartError::EgressLog { path, cause });
        let egress_log = egress_log.map(open_log).transpose()?;
        let http_address = addresses.http_address.clone();
        let fetch_listener = addresses.fetch_address.listen()?;
        let acceptor = Acceptor::for_listener(&config, &secrets.tls, PhoneListener::Fetch(origin_index))?;
        let http_listener = HttpsListener::new(addresses.http_address.listen()?, &secrets.tls)?;
        let http_listener = http_listener.with_policy(fetch::HTTP_ACCEPT_POLICY);
        let coordinator_client = build_https_client(&config, ServerRole::Coordinator, Some(&secrets.token))?;
        let origin_client = create_https_client_builder(&config, ServerRole::Origin, Some(&secrets.token))?;
        let origin_client = origin_client.read_timeout(PEER_READ_TIMEOUT).build()?;

        let (config, metrics, mut tasks) = (Arc::new(config), Metrics::default(), JoinSet::new());
        let peers = (0..origin_count).zip(&config.origins).filter(|&(index, _)| usize::from(index) != origin_index);
        let peer_addresses: Vec<_> = peers.map(|(_, peer)| peer.http_address.clone()).collect();
        let library = Arc::new(Library::new(store, config.venue.geometry, origin_client.clone(), peer_addresses));
        let access = Arc::new(AccessControl::new(config.clone(), &data_directory));
        tasks.spawn(access.clone().save_revocations());
        let latest_config = watch::Sender::new(config.clone());
        let archive = Arc::new(ArchiveHost::open(&data_directory));
        let replicas = ArchiveTransport::to_replicas(latest_config.subscribe(), &secrets.token, http_address)?;
        tasks.spawn(archive.clone().follow_log(origin_index as u8, replicas));
        tasks.spawn(archive.clone().check_files());
        let pacer_config =
            OriginConfig::new(&config.venue, origin_index as u8, origin_count, config.coordinators.len() as u8);
        let pacer_config = OriginConfig {
            config_revision: config.revision,
            link_bytes_per_second: link_mbit_s.map(xorcast_proto::to_bytes_per_second),
            ..pacer_config
        };
        let source = LibrarySource::new(library.clone());
        let pacer = Pacer::new(pacer_config, source, access.clone(), egress_log, metrics.clone());
        let context = Arc::new(Context {
            handshake_bytes: HANDSHAKE_OVERHEAD_BYTES + secrets.tls.certificate.len() as u64 * 3 / 4,
            signing_key: secrets.signing_key,
            phone_contact: crate::phone_contact::PhoneContact::new(origin_index, origin_count.into()),
            disk_monitor: DiskMonitor::default(),
            collector: GarbageCollector::new(retention),
            pacer: pacer.handle.clone(),
            latest_config: latest_config.clone(),
            config,
            access,
            archive,
            surveyor: Surveyor::default(),
            stored_catalog: StoredCatalog::load(&data_directory),
            library,
            metrics,
        });
        tasks.spawn(pacer.run());
        let (origin_index, token) = (origin_index as u8, secrets.token.clone());
        let links = ClusterLinks { context: context.clone(), origin_index, token, coordinator_client, origin_client };
        tasks.spawn(links.follow_configs());
        tasks.spawn(survey_store(context.clone(), read_mark(&data_directory)));
        tasks.spawn(store_marks(context.clone(), data_directory.clone()));
        tasks.spawn(monitor_disk(context.clone()));
        tasks.spawn(repair_store(context.clone()));
        tasks.spawn(prepare_clips(context.clone()));
        tasks.spawn(fetch::serve_fetches(context.clone(), fetch_listener, acceptor));
        let ((http_shutdown, shutdown_signal), mut http_task) = (oneshot::channel(), JoinSet::new());
        let http_listener = http_listener.with_revisions(context.access.write_revision.subscribe());
        let router = http::build_router(context, &secrets.token);
        http_task.spawn(serve_http(http_listener, router, std::convert::identity, async { _ = shutdown_signal.await }));
        Ok(Self { latest_config, tasks, http_task, http_shutdown })
    }

    /// `config` must need no restart (see [`ClusterConfig::needs_restart`]), and must keep this origin's addresses.
    pub fn apply_config(&self, config: Arc<ClusterConfig>) {
        self.latest_config.send_replace(config);
    }

    /// Closes the phones' connections, so that they move to another origin at once, and drains HTTP requests.
    pub async fn shut_down(mut self) {
        drop(self.http_shutdown);
        self.tasks.shutdown().await;
        if tokio::time::timeout(DRAIN_TIMEOUT, self.http_task.join_next()).await.is_err() {
            tracing::warn!("HTTP requests were still open {DRAIN_TIMEOUT:?} after the shutdown began");
        }
    }
}
