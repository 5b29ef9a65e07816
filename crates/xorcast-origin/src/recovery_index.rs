//! The index at the end of a clip's recovery file, with which a restarted origin encodes and hashes nothing again.
//!
//! It is the length of the body (4 bytes, little-endian), the body's BLAKE3 hash, and the body. It is written after
//! the pieces that it lists have been synced. A torn, foreign or missing index counts as empty.

use std::io;

use serde::{Deserialize, Serialize};
use xorcast_coding::hash_bytes;
use xorcast_proto::Hash;

use crate::region::Region;

/// Changes with the body's fields, or with the division of a codeword into blocks.
const INDEX_VERSION: u32 = 1;
const HEADER_BYTES: usize = 4 + size_of::<Hash>();
/// 65,536 pieces have 2.5 MB of checksums and digests.
const MAX_BODY_BYTES: u32 = 4 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub struct BlockRecord {
    pub block: usize,
    pub checksums: Vec<u32>,
    pub digests: Option<Vec<Hash>>,
}

/// `records` has one list per segment.
pub fn write_index(region: &Region, encoding_hash: &Hash, records: &[Vec<BlockRecord>]) -> io::Result<()> {
    let body = xorcast_proto::wire::encode_message(&(INDEX_VERSION, encoding_hash, records));
    region.write_bytes(0, &[&(body.len() as u32).to_le_bytes()[..], &hash_bytes(&body), &body].concat())
}

pub fn read_index(region: &Region, encoding_hash: &Hash) -> Option<Vec<Vec<BlockRecord>>> {
    let mut header = [0; HEADER_BYTES];
    region.read_bytes(0, &mut header).ok()?;
    let (&length, body_hash) = header.split_first_chunk()?;
    let mut body = vec![0; u32::from_le_bytes(length).min(MAX_BODY_BYTES) as usize];
    region.read_bytes(HEADER_BYTES as u64, &mut body).ok().filter(|()| hash_bytes(&body) == body_hash)?;
    let (version, stored_hash, records): (u32, Hash, _) = postcard::from_bytes(&body).ok()?;
    ((version, &stored_hash) == (INDEX_VERSION, encoding_hash)).then_some(records)
}
