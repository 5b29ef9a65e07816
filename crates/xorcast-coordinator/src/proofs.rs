//! Tells phones the digest of the pieces that they have collected from the radio (journal/highlight-messages.md).
//!
//! The replica fetches the digests of a clip's placed pieces once, over an authenticated connection to an origin.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::Instant;
use xorcast_coding::{digest_piece_list, hash_encoding};
use xorcast_net::MessageSender;
use xorcast_origin_client::fetch_piece_digests;
use xorcast_placement::list_pieces;
use xorcast_planner::PlacementView;
use xorcast_proto::{CoordinatorMessage, Hash, Layout, PieceListRange};

use crate::api::build_origin_client;
use crate::context::Context;
use crate::phone_table::Transport;

/// Limit on the cached digests: 64 MB, or about 600 typical clips.
const MAX_DIGEST_COUNT: u64 = 1 << 21;
/// Bounds the work that phones can cause at the origins.
const MAX_CONCURRENT_FETCHES: usize = 4;
/// Limit on the requests that wait for a fetch. Further ones get no answer.
const MAX_WAITING_REQUESTS: usize = 1 << 16;
/// A fetch that has failed is repeated after this long.
const RETRY_DELAY: Duration = Duration::from_secs(2);

struct DigestTable {
    encoding_hash: Hash,
    layout: Layout,
    /// Indexed by piece. The error is the time of the failure.
    digests: OnceCell<Result<Vec<Hash>, Instant>>,
}

impl DigestTable {
    fn compute_proof(&self, PieceListRange { role, positions, .. }: &PieceListRange) -> Option<Hash> {
        let (digests, mut pieces) = (self.digests.get()?.as_ref().ok()?, Vec::new());
        list_pieces(&self.layout, *role, positions.end, &mut pieces);
        let pieces = pieces.get(positions.start as usize..positions.end as usize)?;
        let listed_digests = Vec::from_iter(pieces.iter().map(|&piece| digests[usize::from(piece)]));
        Some(digest_piece_list(&self.encoding_hash, &listed_digests).digest)
    }
}

pub struct ProofService {
    /// Most recently used first.
    tables: Mutex<VecDeque<Arc<DigestTable>>>,
    fetch_permits: Semaphore,
    request_permits: Arc<Semaphore>,
}

impl Default for ProofService {
    fn default() -> Self {
        Self {
            tables: Mutex::default(),
            fetch_permits: Semaphore::new(MAX_CONCURRENT_FETCHES),
            request_permits: Arc::new(Semaphore::new(MAX_WAITING_REQUESTS)),
        }
    }
}

impl ProofService {
    /// Never waits.
    pub fn answer_request(
        self: &Arc<Self>,
        context: &Arc<Context>,
        (range, is_urgent): (PieceListRange, bool),
        sender: &MessageSender,
    ) {
        let Ok(permit) = self.request_permits.clone().try_acquire_owned() else { return };
        let (service, context, sender) = (self.clone(), context.clone(), sender.clone());
        tokio::spawn(async move {
            let table = service.find_table(&context, &range);
            if let Some(table) = &table {
                table.digests.get_or_init(|| service.fetch_digests(&context, table)).await;
            }
            let message =
                CoordinatorMessage::Proof { digest: table.and_then(|table| table.compute_proof(&range)), range };
            context.metrics.sent_traffic.record_message(&message, Transport::Stream);
            _ = sender.defer_message(&message) && is_urgent && sender.flush();
            drop(permit);
        });
    }

    fn find_table(&self, context: &Context, range: &PieceListRange) -> Option<Arc<DigestTable>> {
        let (layout, manifest) = {
            let state = context.venue.read_state();
            (state.get_layout(range.content)?, state.get_version(range.content)?.manifest.clone())
        };
        // After a restore, another clip can have the content ID.
        let (encoding_hash, mut tables) = (hash_encoding(&manifest.payload), self.tables.lock());
        let index = tables.iter().position(|table| (table.layout, table.encoding_hash) == (layout, encoding_hash));
        let is_current =
            |table: &Arc<DigestTable>| !matches!(table.digests.get(), Some(Err(time)) if time.elapsed() >= RETRY_DELAY);
        let table = index.and_then(|index| tables.remove(index)).filter(is_current).unwrap_or_else(|| {
            let mut digest_count = u64::from(layout.placed_piece_count);
            tables.retain(|table| {
                digest_count += u64::from(table.layout.placed_piece_count);
                digest_count <= MAX_DIGEST_COUNT
            });
            Arc::new(DigestTable { encoding_hash, layout, digests: OnceCell::new() })
        });
        tables.push_front(table.clone());
        Some(table)
    }

    async fn fetch_digests(&self, context: &Context, table: &DigestTable) -> Result<Vec<Hash>, Instant> {
        let _permit = self.fetch_permits.acquire().await;
        let (client, addresses) = build_origin_client(context).map_err(|_| Instant::now())?;
        let health = context.venue.read_state().get_origin_health().to_vec();
        let mut origins = Vec::from_iter(addresses.into_iter().enumerate());
        origins.sort_by_key(|(index, _)| health.get(*index).is_some_and(|origin| !origin.is_alive));
        let addresses = Vec::from_iter(origins.into_iter().map(|(_, address)| address));
        let result =
            fetch_piece_digests(&client, &addresses, &table.encoding_hash, table.layout.placed_piece_count).await;
        result.map_err(|cause| {
            tracing::warn!(content = %table.layout.content, cause, "cannot get the digests of a clip's pieces");
            Instant::now()
        })
    }
}
