//! What the request handlers and the background tasks share.

use std::sync::Arc;

use xorcast_coding::SigningKey;
use xorcast_config::ClusterConfig;

use crate::access::AccessControl;
use crate::archive::ArchiveHost;
use crate::collector::GarbageCollector;
use crate::disk_monitor::DiskMonitor;
use crate::library::Library;
use crate::metrics::Metrics;
use crate::pacer::PacerHandle;
use crate::stored_catalog::StoredCatalog;
use crate::surveyor::Surveyor;

pub struct Context {
    /// The configuration at the start.
    pub config: Arc<ClusterConfig>,
    /// Has the current cap, and the current addresses of the other servers.
    pub latest_config: tokio::sync::watch::Sender<Arc<ClusterConfig>>,
    pub signing_key: SigningKey,
    pub access: Arc<AccessControl>,
    pub archive: Arc<ArchiveHost>,
    pub phone_contact: crate::phone_contact::PhoneContact,
    pub library: Arc<Library>,
    pub collector: GarbageCollector,
    pub surveyor: Surveyor,
    pub stored_catalog: StoredCatalog,
    pub disk_monitor: DiskMonitor,
    pub pacer: PacerHandle,
    /// Upper bound on the bytes that this origin sends to open a fetch connection.
    pub handshake_bytes: u64,
    pub metrics: Metrics,
}
