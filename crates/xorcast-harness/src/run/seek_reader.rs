//! Reads a clip from the position of a seek on, as a player does.

use std::ops::Range;

use anyhow::{Result, ensure};
use xorcast_net::build_loopback_client;

/// The gateway has returned bytes that the publisher did not.
pub struct WrongBytes(pub Range<usize>);

/// Reads `url` from `offset` to the end, compares each chunk with `content`, and reports the offset after it.
pub async fn read_to_end(
    url: &str,
    content: &[u8],
    mut offset: usize,
    mut report_offset: impl FnMut(usize),
) -> Result<Option<WrongBytes>> {
    let mut response = build_loopback_client().get(url).header("range", format!("bytes={offset}-")).send().await?;
    ensure!(response.status() == 206, "the status of a range request is {}", response.status());
    while let Some(chunk) = response.chunk().await? {
        let range = offset..offset + chunk.len();
        if content.get(range.clone()) != Some(&chunk) {
            return Ok(Some(WrongBytes(range)));
        }
        offset = range.end;
        report_offset(offset);
    }
    Ok(None)
}
