//! Verification of a part of a stripe against the stripe's hash.
//!
//! BLAKE3 is a Merkle tree, so a manifest's stripe hash also commits to each aligned *block* of the stripe. The hashes of
//! all blocks merge to the stripe hash, and each block is then verified alone. Manifests and stores need no further hash.

use blake3::hazmat::{HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};
use xorcast_proto::Hash;

/// Limit on the blocks of a stripe. Their hashes take 4 kB.
const MAX_BLOCK_COUNT: usize = 128;

/// Returns the length of each block of a stripe of `stripe_bytes`. The last block can be shorter.
pub fn get_block_bytes(stripe_bytes: usize) -> usize {
    stripe_bytes.div_ceil(MAX_BLOCK_COUNT).next_power_of_two().max(blake3::CHUNK_LEN)
}

/// Returns the hash of the non-empty block that starts at `offset` in its stripe.
pub fn hash_block(offset: usize, block: &[u8]) -> Hash {
    blake3::Hasher::new().set_input_offset(offset as u64).update(block).finalize_non_root()
}

/// Returns the [`hash_block`] result of each block of `stripe`.
pub fn hash_blocks(stripe: &[u8]) -> Vec<Hash> {
    let block_bytes = get_block_bytes(stripe.len());
    stripe.chunks(block_bytes).enumerate().map(|(index, block)| hash_block(index * block_bytes, block)).collect()
}

/// Returns whether `block_hashes` are those of the stripe with `stripe_hash`. A stripe of one block has none that pass.
pub fn verify_block_hashes(block_hashes: &[Hash], stripe_bytes: usize, stripe_hash: &Hash) -> bool {
    if block_hashes.len() < 2 || block_hashes.len() != stripe_bytes.div_ceil(get_block_bytes(stripe_bytes)) {
        return false;
    }
    let (left, right) = hash_children(block_hashes);
    merge_subtrees_root(&left, &right, Mode::Hash) == *stripe_hash
}

/// Returns the two subtrees of at least two blocks. The left one is the largest complete tree.
fn hash_children(block_hashes: &[Hash]) -> (Hash, Hash) {
    let hash_subtree = |hashes: &[Hash]| match hashes {
        [hash] => *hash,
        _ => {
            let (left, right) = hash_children(hashes);
            merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    };
    let (left, right) = block_hashes.split_at(block_hashes.len().next_power_of_two() / 2);
    (hash_subtree(left), hash_subtree(right))
}
