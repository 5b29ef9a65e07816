//! Hashes of clips, pieces and symbols.

use sha2::{Digest, Sha256};
use xorcast_proto::{Hash, PieceIndex, PieceListDigest, SymbolHash, SymbolHashKey};

/// Returns the BLAKE3 hash of a clip or a stripe.
pub fn hash_bytes(bytes: &[u8]) -> Hash {
    blake3::hash(bytes).into()
}

/// Returns `hash` as lowercase hexadecimal text.
pub fn format_hash(hash: &Hash) -> String {
    hex::encode(hash)
}

/// Inverse of [`format_hash`].
pub fn parse_hash(text: &str) -> Option<Hash> {
    hex::FromHex::from_hex(text).ok()
}

/// Returns the SHA-256 of a piece and its identity, so a piece of another clip or index does not match.
pub fn digest_piece(encoding_hash: &Hash, piece: PieceIndex, bytes: &[u8]) -> [u8; 32] {
    Sha256::new().chain_update(bytes).chain_update(encoding_hash).chain_update(piece.to_le_bytes()).finalize().into()
}

/// Returns the truncated SHA-256 of `key` followed by `symbol`. Symbols have one length, so extension is impossible.
pub fn hash_symbol(key: &SymbolHashKey, symbol: &[u8]) -> SymbolHash {
    let digest = Sha256::new().chain_update(key).chain_update(symbol).finalize();
    std::array::from_fn(|index| digest[index])
}

/// Returns the statement that an origin signs for pieces with these [`digest_piece`] results.
pub fn digest_piece_list(encoding_hash: &Hash, piece_digests: &[[u8; 32]]) -> PieceListDigest {
    PieceListDigest { encoding_hash: *encoding_hash, digest: hash_bytes(piece_digests.as_flattened()) }
}
