//! Gets the digests of a clip's placed pieces, from which a replica derives the phones' proofs.

use std::time::Duration;

use xorcast_coding::format_hash;
use xorcast_config::Address;
use xorcast_proto::Hash;

use crate::protocol::send_request;

/// Followed by the encoding hash and a piece count. The response is the digest of each piece below that count.
pub const PIECE_DIGESTS_PATH: &str = "/v1/piece-digests";
/// An origin may first have to encode the clip.
const DIGESTS_TIMEOUT: Duration = Duration::from_secs(10);

/// Asks `addresses` in order, and returns the first answer or else the last error.
pub async fn fetch_piece_digests(
    http_client: &reqwest::Client,
    addresses: &[Address],
    encoding_hash: &Hash,
    piece_count: u32,
) -> Result<Vec<Hash>, String> {
    let path = format!("{PIECE_DIGESTS_PATH}/{}/{piece_count}", format_hash(encoding_hash));
    let ask_origin = async |address: &Address| {
        let response = send_request(http_client.get(address.format_url(&path)).timeout(DIGESTS_TIMEOUT)).await?;
        let body = response.bytes().await.map_err(|error| error.to_string())?;
        match body.as_chunks() {
            (digests, []) if digests.len() == piece_count as usize => Ok(digests.to_vec()),
            _ => Err(format!("the response has {} bytes; expected {piece_count} digests", body.len())),
        }
    };
    let mut result = Err("the configuration has no origin".to_owned());
    for address in addresses {
        result = ask_origin(address).await.map_err(|cause| format!("{address}: {cause}"));
        if result.is_ok() {
            break;
        }
    }
    result
}
