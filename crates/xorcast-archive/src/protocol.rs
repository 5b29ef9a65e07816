//! The messages between archives and replicas. They are CBOR with named fields, so later releases can add fields.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Generation;
use crate::log_position::LogPosition;

/// A replica with nothing to send answers a [`PullRequest`] after this time.
pub const PULL_HOLD_TIME: Duration = Duration::from_secs(1);
/// A [`Transport`] fails a request after this time without a received byte.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// An archive receives this many bytes of entries for each byte of snapshots, whatever the size of the state.
const COMPACTION_RATIO: u64 = 2;

/// Carries requests to the replicas or to the origins, which it addresses by index.
pub trait Transport: Send + Sync + 'static {
    fn count_servers(&self) -> usize;

    fn send_request(&self, index: usize, request: Bytes) -> BoxFuture<'_, io::Result<Bytes>>;
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ArchiveStatus {
    pub generation: Generation,
    /// The archive rejects the entries of a leader in an earlier timeline.
    pub timeline: u64,
    /// The last entry. An archive is empty until it has caught up once, and its other fields then have no meaning.
    pub position: Option<LogPosition>,
    pub snapshot_index: Option<u64>,
    #[serde(default)]
    pub snapshot_bytes: u64,
    /// Of the entries that have arrived with the snapshot or after it.
    #[serde(default)]
    pub entry_bytes: u64,
}

impl ArchiveStatus {
    /// Returns whether the entries have grown enough to justify the transfer of a later snapshot.
    pub fn is_compaction_due(&self) -> bool {
        self.entry_bytes >= COMPACTION_RATIO * self.snapshot_bytes
    }

    /// Returns the position, if the archive has the log of `generation`.
    pub fn get_position_in(&self, generation: &Generation) -> Option<LogPosition> {
        self.position.filter(|_| self.generation.id == generation.id)
    }

    /// Returns whether the archive has a log that `generation` neither continues nor has replaced.
    pub fn conflicts_with(&self, generation: &Generation) -> bool {
        self.position.is_some() && self.generation.id != generation.id && !generation.replaces(&self.generation)
    }
}

/// From an archive to a replica. The response is an `Option<LogUpdate>`.
#[derive(Serialize, Deserialize)]
pub struct PullRequest {
    pub origin_index: u8,
    /// What the archive has synced.
    pub status: ArchiveStatus,
}

/// The leader's log from the position of a [`PullRequest`] on. An archive stores all of it or nothing.
#[derive(Serialize, Deserialize)]
pub struct LogUpdate {
    pub generation: Generation,
    pub timeline: u64,
    pub position: LogPosition,
    /// They follow the archive's position, or else `snapshot`.
    pub entries: Vec<(u64, Bytes)>,
    /// A snapshot that is later than the archive's, and its index. [`encode_update`] needs it to be the last field.
    pub snapshot: Option<(u64, Bytes)>,
}

/// Returns parts whose concatenation is the record of `update`. The snapshot is a part of its own, and is not copied.
pub fn encode_update(mut update: Option<LogUpdate>) -> Vec<Bytes> {
    /// In CBOR, it begins a byte string whose length follows in 8 bytes.
    const LONG_BYTE_STRING: u8 = 0x5b;
    let Some((_, snapshot)) = update.as_mut().and_then(|update| update.snapshot.as_mut()) else {
        return vec![encode_record(&update)];
    };
    let snapshot = std::mem::take(snapshot);
    // Its last byte is the empty byte string.
    let record = encode_record(&update);
    let header = [&[LONG_BYTE_STRING][..], &(snapshot.len() as u64).to_be_bytes()].concat();
    vec![record.slice(..record.len() - 1), header.into(), snapshot]
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ArchivedLog {
    pub status: ArchiveStatus,
    /// In the format of a backup.
    pub snapshot: Option<Bytes>,
    /// Consecutive entries with their indexes. They begin after the snapshot, or after the one before it.
    pub entries: Vec<(u64, Bytes)>,
}

/// From a replica or a command to an archive.
#[derive(Serialize, Deserialize)]
pub enum ArchiveRequest {
    GetStatus,
    /// The response is the synced status. An archive without the log of `generation_id` changes nothing.
    RaiseTimeline {
        generation_id: u64,
        timeline: u64,
    },
    ReadLog,
}

pub async fn fetch_status(origins: &dyn Transport, index: usize) -> io::Result<ArchiveStatus> {
    call_server(origins, index, &ArchiveRequest::GetStatus).await
}

pub async fn raise_timeline(
    origins: &dyn Transport,
    index: usize,
    generation_id: u64,
    timeline: u64,
) -> io::Result<ArchiveStatus> {
    call_server(origins, index, &ArchiveRequest::RaiseTimeline { generation_id, timeline }).await
}

pub async fn fetch_log(origins: &dyn Transport, index: usize) -> io::Result<ArchivedLog> {
    call_server(origins, index, &ArchiveRequest::ReadLog).await
}

pub(crate) async fn call_server<T: DeserializeOwned>(
    servers: &dyn Transport,
    index: usize,
    request: &impl Serialize,
) -> io::Result<T> {
    decode_record(&servers.send_request(index, encode_record(request)).await?)
}

pub fn encode_record(record: &impl Serialize) -> Bytes {
    minicbor_serde::to_vec(record).expect("records have no fallible serializer").into()
}

pub fn decode_record<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    minicbor_serde::from_slice(bytes).map_err(|cause| {
        io::Error::new(io::ErrorKind::InvalidData, format!("malformed record of {} bytes: {cause}", bytes.len()))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_of_an_update_decode_as_its_record_and_share_the_snapshot() {
        let (snapshot, entries) = (Bytes::from(vec![7; 70_000]), vec![(5, Bytes::from("entry"))]);
        let (generation, position) = (Generation::default(), LogPosition { term: 1, leader: 0, index: 5 });
        let update = LogUpdate {
            generation,
            timeline: 1,
            position,
            entries: entries.clone(),
            snapshot: Some((4, snapshot.clone())),
        };
        let parts = encode_update(Some(update));
        assert_eq!(parts.last().unwrap().as_ptr(), snapshot.as_ptr());
        let decoded = decode_record::<Option<LogUpdate>>(&parts.concat()).unwrap().unwrap();
        assert_eq!((decoded.position, decoded.entries, decoded.snapshot), (position, entries, Some((4, snapshot))));
    }
}
