//! Runs the delivery and placement state machines with real sockets, files and time.
//!
//! Each state machine is behind a mutex. The task that has an input locks it, passes the input and dispatches the
//! outputs, none of which waits for a peer. The lock order is directory, saves, settings file, quota, placement, delivery, status, cache.
//! No other lock is taken under that of the liveness.
//! Only the directory and the settings file are locked during a file access without a [`WaitLimit`], and only by blocking threads.
//! An idle phone wakes only to poll its clock, its route and its data directory, and to probe a connection during a match or
//! while the app uses the catalog.

mod configuration;
mod connections;
mod delivery;
mod directory;
mod disconnection;
mod expiry;
mod fill;
mod fill_chunks;
mod free_download;
mod offline;
mod placement;
mod probes;
mod proofs;
mod quota;
mod radio;
mod read_ahead;
mod rehearsal;
mod replica_selection;
mod replica_sender;
mod resumption;
mod saves;
mod scrubber;
mod timer;
mod token_grace;
mod transmissions;

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::JoinSet;
use xorcast_net::{generate_random_bytes, get_thread_cpu_time};
use xorcast_origin_client::FetchClient;
use xorcast_phone_core::{LivenessMonitor, PhoneConfig};
use xorcast_proto::{CellId, PhoneId, ReplicaIndex, Timestamp};

use self::configuration::{Credentials, load_dialer, load_latest_credentials};
use self::delivery::{DeliveryState, OutputQueues};
use self::fill::CacheWriter;
use self::placement::PlacementState;
use self::quota::Quota;
use self::read_ahead::{MAX_QUEUED_ORDERS, QueuedOrder};
use self::saves::SaveQueue;
use self::timer::Timer;
use crate::files::run_blocking;
use crate::gateway::Gateway;
use crate::storage::DiskStorage;
use crate::wait_limit::WaitLimit;
use crate::{Catalog, PhoneOptions, StartError, Status};

pub(crate) struct Driver {
    pub storage: Arc<DiskStorage>,
    pub gateway: Arc<Gateway>,
    pub catalog: Catalog,
    pub status: watch::Sender<Status>,
    /// The cell of the multicast radio.
    pub access_point_cell: watch::Sender<Option<CellId>>,
    /// Changes when a deletion of the data directory has withdrawn the consent.
    pub consent_resets: watch::Sender<()>,
    directory_lock: Mutex<()>,
    saves: Mutex<SaveQueue>,
    wait_limit: Arc<WaitLimit>,
    queued_orders: mpsc::Sender<QueuedOrder>,
    /// Notified when frames wait for their check, or the upload count must be written again.
    transmission_check_due: Notify,
    lease_renewed: Notify,
    /// The cell whose planner serves the phone.
    cell: watch::Sender<CellId>,
    /// The phase of the latest announcement. It is `true` before the first one.
    is_match_live: watch::Sender<bool>,
    /// Notified when the device has another network, so that every connection must be opened again.
    network_changes: watch::Sender<()>,
    /// Notified when a replica that the phone could not reach is needed, or has probably returned.
    connection_retries: watch::Sender<()>,
    /// Notified when the phone needs the replicas that have sent it `Disconnect`.
    connection_demands: watch::Sender<()>,
    /// The app has given notice of its suspension, so placement demands no connection.
    is_suspended: std::sync::atomic::AtomicBool,
    /// The selected replicas whose last attempt to connect has failed.
    unreachable_replicas: watch::Sender<BTreeSet<ReplicaIndex>>,
    /// The connected replicas that have reported the expiry of the token.
    grace_replicas: watch::Sender<BTreeSet<ReplicaIndex>>,
    /// Notified when the app runs again after a suspension.
    resumptions: watch::Sender<()>,
    /// Notified when a connection to a replica has died without a packet, as those to the origins then have.
    silent_failures: Notify,
    invitations: rehearsal::Invitations,
    clock_polled_at: Mutex<Timestamp>,
    liveness: Arc<Mutex<LivenessMonitor>>,
    dialer: xorcast_net::Dialer,
    credentials: watch::Sender<Arc<Credentials>>,
    /// The token that the app has last supplied. `credentials` can have its renewal.
    app_token: Mutex<xorcast_net::Token>,
    runtime: tokio::runtime::Handle,
    delivery: Mutex<DeliveryState>,
    delivery_timer: Timer,
    quota: Mutex<Quota>,
    placement: Mutex<PlacementState>,
    placement_timer: Timer,
    proofs: proofs::Proofs,
    offline_plays: offline::OfflinePlays,
}

impl Driver {
    pub async fn start(options: PhoneOptions, tasks: &mut JoinSet<()>) -> Result<Arc<Self>, StartError> {
        let app_token = Mutex::new(options.token.clone());
        let (dialer, options) = run_blocking(move || (load_dialer(&options), load_latest_credentials(options))).await;
        let phone = validate_options(&options)?;
        let PhoneOptions { cluster, token, data_directory, .. } = &options;
        let (path, piece_bytes) = (data_directory.clone(), cluster.venue.geometry.piece_bytes() as usize);
        let cluster_id = cluster.get_cluster_id();
        let (storage, settings) = run_blocking(move || {
            DiskStorage::open(&path, phone, piece_bytes, cluster_id)
                .map_err(|cause| StartError::DataDirectory { path, cause })
        })
        .await?;
        let (storage, geometry) = (Arc::new(storage), cluster.venue.geometry);
        let decode_mb_s =
            run_blocking(move || xorcast_phone_core::measure_decode_rate(geometry, get_thread_cpu_time)).await;
        let (gateway, listener) = Gateway::bind(options.gateway_port, geometry).map_err(StartError::Gateway)?;
        let weak_gateway = Arc::downgrade(&gateway);
        let release_clip = move || weak_gateway.upgrade().is_some_and(|gateway| gateway.release_retained_clip());
        storage.clip_releaser.get_or_init(|| Box::new(release_clip));

        let config = PhoneConfig {
            phone,
            ticket_cell: options.ticket_cell,
            geometry,
            nominal_symbol_bytes: geometry.symbol_bytes,
            deadline: cluster.venue.get_deadline(),
            control_rtt: cluster.venue.control_rtt(),
            tolerated_stall: std::time::Duration::from_secs_f64(cluster.venue.tolerated_stall_s),
            origin_count: cluster.origins.len(),
            origin_mbit_s: cluster.venue.origin_mbit_s,
            decode_mb_s,
            origin_key: Arc::new(cluster.trust.origin_key),
            secret: generate_random_bytes(),
        };
        let machine = xorcast_phone_core::Phone::new(config, storage.clone());
        let (radio, (origins, origin_queue)) = (None, mpsc::unbounded_channel());
        let [(urgent_jobs, urgent_queue), (offer_jobs, offer_queue)] = [(); 2].map(|()| mpsc::unbounded_channel());
        let (cache_operations, cache_queue) = mpsc::unbounded_channel();
        let (queued_orders, order_queue) = mpsc::channel(MAX_QUEUED_ORDERS);
        let credentials = Credentials::new(cluster.clone(), token.clone(), &dialer)?;
        let driver = Arc::new(Self {
            delivery: Mutex::new(DeliveryState::new(machine, OutputQueues { radio, origins, urgent_jobs, offer_jobs })),
            placement: Mutex::new(PlacementState::new(&options, storage.clone(), cache_operations)),
            catalog: Catalog::open(&options, &storage, gateway.get_registry()).await,
            quota: Mutex::new(Quota {
                total_bytes: options.quota_bytes,
                follows_typical_quota: options.follows_typical_quota,
                poster_bytes: 0,
                used_cache_bytes: storage.cache.count_quota_bytes(0, 0),
            }),
            delivery_timer: Timer::default(),
            placement_timer: Timer::default(),
            proofs: Default::default(),
            offline_plays: Default::default(),
            status: watch::Sender::default(),
            access_point_cell: watch::Sender::default(),
            consent_resets: watch::Sender::default(),
            directory_lock: Mutex::default(),
            saves: Mutex::default(),
            queued_orders,
            wait_limit: WaitLimit::new(tokio::runtime::Handle::current()),
            transmission_check_due: Notify::new(),
            lease_renewed: Notify::new(),
            is_match_live: watch::Sender::new(true),
            network_changes: watch::Sender::default(),
            connection_retries: watch::Sender::default(),
            connection_demands: watch::Sender::default(),
            is_suspended: false.into(),
            unreachable_replicas: watch::Sender::default(),
            grace_replicas: watch::Sender::default(),
            resumptions: watch::Sender::default(),
            silent_failures: Notify::new(),
            invitations: Default::default(),
            clock_polled_at: Mutex::new(xorcast_net::get_timestamp()),
            liveness: Arc::new(Mutex::new(LivenessMonitor::new(fastrand::f64()))),
            credentials: watch::Sender::new(credentials.clone()),
            app_token,
            dialer,
            runtime: tokio::runtime::Handle::current(),
            cell: watch::Sender::new(options.ticket_cell),
            storage,
            gateway,
        });
        driver.update_delivery(|delivery, now, outputs| credentials.configure_delivery(delivery, now, outputs));
        driver.apply_settings(|current| *current = settings);
        let quota_driver = driver.clone();
        let reserve_bytes = move |poster_bytes| quota_driver.update_quota(|quota| quota.poster_bytes = poster_bytes);
        driver.catalog.set_downlink_limit(driver.build_poster_limit());
        driver.update_quota(|quota| quota.reserve_unused_bytes(driver.catalog.count_reserved_bytes()));
        let phase_driver = driver.clone();
        let set_live = move |is_live| {
            phase_driver.is_match_live.send_replace(is_live);
            phase_driver.update_placement(|placement, _| placement.set_match_live(is_live));
        };
        tasks.spawn(driver.clone().run_catalog_probes());
        tasks.spawn(driver.catalog.clone().run_tasks(reserve_bytes, set_live));

        tasks.spawn(driver.clone().run_credential_writer(options.clone()));
        tasks.spawn(driver.clone().run_replica_links());
        tasks.spawn(driver.clone().run_rehearsals());
        tasks.spawn(driver.clone().run_route_monitor());
        tasks.spawn(
            driver.clone().run_fetches(
                FetchClient::new(cluster, token.clone())?.with_dialer(driver.dialer.clone()),
                origin_queue,
            ),
        );
        let radio = driver.open_radio(&options, phone).map_err(StartError::Radio)?;
        tasks.spawn(driver.clone().run_radio(radio, options.clone(), phone, credentials));
        tasks.spawn(CacheWriter::new(driver.clone(), options.clone()).run(cache_queue));
        tasks.spawn(driver.clone().run_transmission_checks());
        tasks.spawn(driver.clone().run_queued_orders(order_queue));
        tasks.spawn(driver.clone().run_polls());
        tasks.spawn(driver.clone().run_scrubber());
        tasks.spawn(driver.clone().run_offline_expiry());
        tasks.spawn(driver.clone().run_offline_plays());
        tasks.spawn(driver.clone().run_directory_monitor());
        tasks.spawn(driver.clone().run_consent_monitor());
        tasks.spawn(driver.clone().run_placement_timer());
        tasks.spawn(driver.clone().run_delivery_timer(cluster.get_emulated_rtt()));
        tasks.spawn(driver.clone().run_jobs(urgent_queue));
        tasks.spawn(driver.clone().run_jobs(offer_queue));
        tasks.spawn(driver.gateway.clone().serve(listener, driver.clone()));
        Ok(driver)
    }

    /// Wakes the status's watchers only if `update` changes it.
    fn update_status(&self, update: impl FnOnce(&mut Status)) {
        self.status.send_if_modified(|status| {
            let previous = status.clone();
            update(status);
            self.catalog.set_rejection(delivery::find_effective_rejection(status));
            *status != previous
        });
    }
}

fn validate_options(options: &PhoneOptions) -> Result<PhoneId, StartError> {
    let (ticket_cell, cell_count) = (options.ticket_cell, options.cluster.venue.cell_count);
    if ticket_cell.0 >= cell_count {
        return Err(StartError::InvalidTicketCell { ticket_cell, cell_count });
    }
    let origin_count = options.cluster.origins.len();
    if let Some(index) = options.fill_origin.filter(|&index| index >= origin_count) {
        return Err(StartError::InvalidFillOrigin { index, origin_count });
    }
    if !(0.0..=1.0).contains(&options.fill_fraction) {
        return Err(StartError::InvalidFillFraction(options.fill_fraction));
    }
    options.token.read_unverified_claims().and_then(|claims| claims.require_phone()).map_err(StartError::Token)
}
