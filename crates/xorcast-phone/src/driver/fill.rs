//! The only writer of the cache. It performs the downloads and evictions of the placement state machine in order.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::sync::{mpsc, watch};
use xorcast_coding::{digest_piece, digest_piece_list};
use xorcast_origin_client::FillClient;
use xorcast_phone_core::placement::{DownloadBatch, DownloadRange, ReceivedPieces};
use xorcast_proto::{ContentId, Hash, PieceIndex, PieceListRange};

use super::Driver;
use super::fill_chunks::{ChunkPart, split_batch};
use super::free_download::FreeDownload;
use crate::cache::PieceCache;
use crate::files::run_blocking;
use crate::{FillError, PhoneOptions};

/// A slow download commits at least this often, which bounds what a crash loses.
const COMMIT_INTERVAL: Duration = Duration::from_secs(60);
/// During a live match, the planner needs new clips soon.
const LIVE_COMMIT_INTERVAL: Duration = Duration::from_secs(5);
/// An idle connection to the origin stays open this long after pieces from the radio, for the clips that are ready too.
/// It is short, because all phones of the venue call the same origin.
const STORE_IDLE_TIMEOUT: Duration = Duration::from_millis(500);
/// After a failed eviction, the cache tries to release the unused slots at this interval.
const COMPACTION_RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// What a batch has done so far.
#[derive(Default)]
pub(super) struct BatchProgress {
    pub stored_count: u32,
    /// Pieces from the radio that do not match the origin's hashes. Nothing is stored after the first one.
    pub wrong_pieces: Vec<PieceIndex>,
}

/// The state machine has at most one download outstanding, and one eviction per assignment.
pub(super) enum CacheOperation {
    /// With `ReceivedPieces`, a replica or an origin supplies only the hashes.
    Fill(DownloadBatch, Option<ReceivedPieces>),
    Evict(Vec<(ContentId, u32)>),
}

pub(super) struct CacheWriter {
    driver: Arc<Driver>,
    options: PhoneOptions,
    /// Present during a fill. Dropping it closes its connection.
    client: Option<FillClient>,
    network_changes: watch::Receiver<()>,
}

impl Driver {
    /// The client leaves the link to the accepted requests.
    pub(super) fn create_fill_client(self: &Arc<Self>) -> Result<FillClient, xorcast_config::ConfigError> {
        let credentials = self.get_credentials();
        let client = FillClient::new(&credentials.cluster, &credentials.token)?;
        Ok(client.with_dialer(self.dialer.clone()).with_pause_condition(self.build_downlink_condition()))
    }

    /// Blocks. The copies of watched clips yield to a fill, unless other phones' requests can count on them.
    fn require_fill_space(&self, required_bytes: u64, is_live: bool) -> io::Result<()> {
        let check_space = || self.storage.cache.require_free_space(required_bytes);
        let lacks_space = || check_space().is_err_and(|error| error.kind() == io::ErrorKind::StorageFull);
        if lacks_space() && !(is_live && self.status.borrow().is_sharing) {
            self.update_delivery(|delivery, _, outputs| delivery.delete_copies_while(lacks_space, outputs));
        }
        check_space()
    }
}

impl CacheWriter {
    pub fn new(driver: Arc<Driver>, options: PhoneOptions) -> Self {
        Self { network_changes: driver.network_changes.subscribe(), driver, options, client: None }
    }

    pub async fn run(mut self, mut operations: mpsc::UnboundedReceiver<CacheOperation>) {
        loop {
            let operation = tokio::select! {
                biased;
                Ok(()) = self.network_changes.changed() => {
                    self.client = None;
                    // The backoff after a failure on the previous network can last minutes.
                    if matches!(self.driver.status.borrow().fill_error, Some(FillError::Origin(_))) {
                        self.driver.update_placement(|placement, now| placement.request_assignment(now));
                    }
                    continue;
                }
                operation = operations.recv() => operation,
                () = tokio::time::sleep(STORE_IDLE_TIMEOUT), if self.client.as_ref().is_some_and(FillClient::is_connected) => {
                    self.client.iter_mut().for_each(FillClient::close_connection);
                    continue;
                }
                () = tokio::time::sleep(COMPACTION_RETRY_INTERVAL), if self.driver.storage.cache.has_unused_slots() => {
                    _ = self.evict_pieces(Vec::new()).await;
                    self.reserve_quota(0, 0).await;
                    continue;
                }
            };
            let Some(operation) = operation else { return };
            let is_download = matches!(operation, CacheOperation::Fill(_, None));
            let result = match operation {
                CacheOperation::Fill(batch, received) => Box::pin(self.fill_batch(batch, received)).await,
                CacheOperation::Evict(prefix_lengths) => {
                    let result = self.evict_pieces(prefix_lengths).await;
                    self.driver.finish_eviction();
                    result
                }
            };
            self.reserve_quota(0, 0).await;
            self.driver.update_status(|status| status.fill_error = result.err());
            self.client.take_if(|_| is_download && operations.is_empty());
        }
    }

    /// Leaves the posters what the cache does not take with `piece_count` more pieces of `entry_count` versions.
    async fn reserve_quota(&self, piece_count: u32, entry_count: usize) {
        let used_bytes = self.driver.storage.cache.count_quota_bytes(piece_count, entry_count);
        self.driver.update_quota(|quota| quota.used_cache_bytes = used_bytes);
        self.driver.catalog.trim_posters().await;
    }

    async fn write_cache(
        &self,
        operation: impl FnOnce(&PieceCache) -> io::Result<()> + Send + 'static,
    ) -> Result<(), FillError> {
        let storage = self.driver.storage.clone();
        Ok(run_blocking(move || operation(&storage.cache)).await?)
    }

    async fn evict_pieces(&self, prefix_lengths: Vec<(ContentId, u32)>) -> Result<(), FillError> {
        for &(content, _) in prefix_lengths.iter().filter(|(_, length)| *length == 0) {
            self.driver.update_delivery(|delivery, _, outputs| delivery.remove_clip(content, outputs));
        }
        self.write_cache(move |cache| cache.evict_pieces(&prefix_lengths)).await?;
        match self.driver.storage.cache.list_holdings().is_empty() {
            true => self.replace_deleted_files().await,
            false => Ok(()),
        }
    }

    /// Fails while a deleted cache has pieces. The next assignment evicts them.
    async fn replace_deleted_files(&self) -> Result<(), FillError> {
        let driver = self.driver.clone();
        self.write_cache(move |cache| driver.restore_directory().and_then(|()| cache.replace_deleted_file())).await
    }

    async fn fill_batch(&mut self, batch: DownloadBatch, received: Option<ReceivedPieces>) -> Result<(), FillError> {
        let contents = batch.ranges.iter().map(|range| range.entry.layout.content);
        let previous_lengths: Vec<_> =
            contents.map(|content| (content, self.driver.storage.cache.get_prefix_length(content))).collect();
        let mut progress = BatchProgress::default();
        let mut result = self.store_ranges(&batch, received.as_ref(), &mut progress).await;
        if progress.stored_count > 0
            && let Err(error) = self.write_cache(PieceCache::commit).await
        {
            (progress.stored_count, result) = (0, Err(error));
            // The index in memory rolls back even if this commit fails too.
            _ = self.write_cache(move |cache| cache.evict_pieces(&previous_lengths)).await;
        }
        self.driver.finish_batch(received.is_some(), progress, result.is_err());
        result
    }

    fn create_client(&self) -> Result<FillClient, FillError> {
        let client = self.driver.create_fill_client().map_err(|error| FillError::Origin(error.to_string()))?;
        Ok(self.options.fill_origin.into_iter().fold(client, FillClient::with_first_origin))
    }

    /// Returns the digests of each chunk's pieces if they match a replica's proof, and otherwise none.
    async fn prove_chunks(
        &self,
        batch: &DownloadBatch,
        chunks: &[Vec<ChunkPart>],
        received: &ReceivedPieces,
    ) -> io::Result<Vec<Vec<Hash>>> {
        let (DownloadRange { entry, list_range }, mut digests) = (&batch.ranges[0], Vec::new());
        let range = PieceListRange { content: entry.layout.content, role: batch.role, positions: list_range.clone() };
        let Some(proof) = self.driver.fetch_proof(range).await else { return Ok(digests) };
        let piece_bytes = self.options.cluster.venue.geometry.piece_bytes() as usize;
        for chunk in chunks {
            digests.push(digest_chunk(chunk, &read_chunk(received.clone(), chunk, piece_bytes).await?, piece_bytes));
        }
        let is_proven = digest_piece_list(&entry.encoding_hash, &digests.concat()).digest == proof;
        Ok(if is_proven { digests } else { Vec::new() })
    }

    async fn store_ranges(
        &mut self,
        batch: &DownloadBatch,
        received: Option<&ReceivedPieces>,
        progress: &mut BatchProgress,
    ) -> Result<(), FillError> {
        self.replace_deleted_files().await?;
        // An eviction that failed or was interrupted leaves unused slots, which count against the quota.
        if self.driver.storage.cache.has_unused_slots() {
            self.evict_pieces(Vec::new()).await?;
        }
        self.reserve_quota(batch.count_pieces(), batch.ranges.len()).await;
        let mut client = self.client.take().map_or_else(|| self.create_client(), Ok)?;
        let (role, grant, min_free_bytes) = (batch.role, batch.fill_grant.as_deref(), self.options.min_free_bytes);
        let commit_at = Instant::now() + if grant.is_some() { LIVE_COMMIT_INTERVAL } else { COMMIT_INTERVAL };
        let piece_bytes = self.options.cluster.venue.geometry.piece_bytes() as usize;
        // A fill under a grant counts against the phone's budget at the origin.
        let uses_cdn = client.has_cdn() && grant.is_none() && received.is_none();
        let chunks = split_batch(batch, self.options.cluster.venue.geometry, uses_cdn);
        let proven_digests = match received {
            Some(received) => self.prove_chunks(batch, &chunks, received).await?,
            None => Vec::new(),
        };
        for (chunk_index, chunk) in chunks.into_iter().enumerate() {
            let parts: Vec<_> = chunk.iter().map(ChunkPart::as_fill_part).collect();
            let received_data = match received {
                Some(received) => Some(read_chunk(received.clone(), &chunk, piece_bytes).await?),
                None => None,
            };
            let download = loop {
                client.set_channel(self.driver.update_delivery(|delivery, _, _| delivery.get_channel()));
                let transfer = async {
                    if uses_cdn {
                        let hashes = batch.ranges.iter().map(|range| range.entry.encoding_hash);
                        let next_hashes = hashes.skip_while(|hash| *hash != chunk[0].entry.encoding_hash);
                        let objects = Vec::from_iter(chunk.iter().map(ChunkPart::as_object_part));
                        let download = FreeDownload::Fill { next_hashes: &Vec::from_iter(next_hashes) };
                        return self.driver.download_free_parts(&mut client, &objects, download).await;
                    }
                    let Some(data) = &received_data else { return client.download_parts(&parts, grant).await };
                    if proven_digests
                        .get(chunk_index)
                        .is_none_or(|digests| *digests != digest_chunk(&chunk, data, piece_bytes))
                    {
                        progress.wrong_pieces.extend(client.find_wrong_pieces(&parts, data, grant).await?);
                    }
                    Ok(data.clone())
                };
                tokio::select! {
                    download = transfer => break download,
                    () = self.driver.wait_for_due_retirement() => return Ok(()),
                    Ok(()) = self.network_changes.changed() => client = self.create_client()?,
                }
            };
            let mut data = download.map_err(|error| FillError::Origin(error.to_string()))?;
            if !progress.wrong_pieces.is_empty() {
                continue;
            }
            let (driver, is_live) = (self.driver.clone(), grant.is_some());
            // The parts before a failed write are in the index, so they count as stored.
            let (piece_count, result) = run_blocking(move || {
                let mut piece_count = 0;
                let mut store_parts = || -> io::Result<()> {
                    driver.require_fill_space(min_free_bytes.saturating_add(data.len() as u64), is_live)?;
                    for part @ ChunkPart { entry, first_position, .. } in &chunk {
                        let part_data = data.split_to(part.count_pieces() * piece_bytes);
                        driver.storage.cache.store_pieces(role, entry, *first_position, &part_data)?;
                        piece_count += part.count_pieces();
                    }
                    Ok(())
                };
                let result = store_parts();
                (piece_count, result)
            })
            .await;
            progress.stored_count += piece_count as u32;
            result?;
            if !self.driver.record_fill_progress((piece_count * piece_bytes) as u64) || Instant::now() >= commit_at {
                break;
            }
        }
        self.client = Some(client);
        Ok(())
    }
}

fn digest_chunk(chunk: &[ChunkPart], data: &[u8], piece_bytes: usize) -> Vec<Hash> {
    let pieces = chunk
        .iter()
        .flat_map(|part| part.as_fill_part().pieces.iter().map(|&piece| (&part.entry.encoding_hash, piece)));
    pieces.zip(data.chunks(piece_bytes)).map(|((hash, piece), bytes)| digest_piece(hash, piece, bytes)).collect()
}

/// The parts of `chunk` are consecutive pieces of one clip version.
async fn read_chunk(received: ReceivedPieces, chunk: &[ChunkPart], piece_bytes: usize) -> io::Result<Bytes> {
    let (position, piece_count) = (chunk[0].first_position, chunk.iter().map(ChunkPart::count_pieces).sum::<usize>());
    let mut data = vec![0; piece_count * piece_bytes];
    run_blocking(move || received.read_pieces(position, &mut data).map(|()| data.into())).await
}

#[cfg(test)]
mod tests {
    use xorcast_cluster::{ClusterSetup, Topology};
    use xorcast_net::Scope;
    use xorcast_phone_core::placement::{Placement, PlacementOutput};
    use xorcast_proto::*;
    use xorcast_radio::RadioEvent;

    use crate::{FillError, Phone, PhoneOptions};

    /// Assigns `piece_count` pieces of one clip during a match, and polls the phone for them.
    fn poll_for_assigned_pieces(placement: &mut Placement, now: Timestamp, piece_count: u32) {
        let (replica, content, mut outputs) = (ReplicaIndex(0), ContentId(0), Vec::new());
        placement.set_fill_allowed(true);
        placement.set_replica_connected(replica, true);
        placement.handle_radio_event(RadioEvent::Cell(Some(CellId(0))));
        placement.poll_outputs(now, &mut outputs);
        let Some(PlacementOutput::Send { message: PhoneMessage::Enrol { options, .. }, .. }) = outputs.pop() else {
            panic!("the phone has sent no enrolment");
        };
        let family = SubsetFamily::Balanced { role_count: 10 };
        let layout = Layout { content, source_piece_count: 8000, placed_piece_count: 10_000, family };
        let payload = FillGrant { phone: PhoneId(1), byte_count: u64::MAX, expires_at: Timestamp(u64::MAX) };
        let assignment = Assignment {
            kept_lengths: Vec::new(),
            retired_contents: Vec::new(),
            enrolment_serial: options.serial,
            role: Role(0),
            first_live_content: Some(content),
            revision: 1,
            report_sequence: 0,
            entries: vec![AssignmentEntry { layout, encoding_hash: [0; 32], piece_count, min_piece_count: 0 }],
            fill_grant: Some(Signed::new(payload, [[0; 32]; 2])),
        };
        placement.handle_message(now, replica, CoordinatorMessage::Assignment(Box::new(assignment)));
        placement.poll_outputs(now, &mut outputs);
        placement.handle_message(now, replica, CoordinatorMessage::Fill(FillCommand::Poll(content)));
    }

    #[tokio::test]
    async fn radio_fill_opens_no_buffer_in_the_disk_reserve() {
        for (min_free_bytes, is_collection_expected) in [(0, true), (u64::MAX, false)] {
            let (directory, venue) = (tempfile::tempdir().unwrap(), VenueParameters::reference(1));
            let piece_count = ((5 << 20) / venue.geometry.piece_bytes()) as u32;
            let topology = Topology::allocate_loopback(3, 1, venue.cell_count).unwrap();
            let setup = ClusterSetup::generate(venue, topology).unwrap();
            let token = setup.issue_token(Scope::Phone(PhoneId(1)));
            let options =
                PhoneOptions::new(setup.config.clone(), token, directory.path().to_owned(), CellId(0), 1 << 30);
            let phone = Phone::start(PhoneOptions { min_free_bytes, ..options }).await.unwrap();
            phone.driver.update_placement(|placement, now| {
                poll_for_assigned_pieces(placement, now, piece_count);
                assert_eq!(placement.is_collecting(), is_collection_expected, "min_free_bytes is {min_free_bytes}");
            });
            let fill_error = phone.get_status().fill_error;
            let is_disk_full = matches!(fill_error, Some(FillError::DiskFull(_)));
            assert_eq!(is_disk_full, !is_collection_expected, "fill_error is {fill_error:?}");
        }
    }
}
