//! Revoked IDs in the order in which a process has learned of them, so that a poll transfers only the new ones.

use std::collections::{BTreeSet, HashSet};
use std::fmt;
use std::str::FromStr;

use reqwest::RequestBuilder;
use reqwest::header::{HeaderMap, HeaderValue};
use xorcast_net::generate_random_bytes;

/// On a request, the [`RevocationCursor`] of the previous response. Release 0.5.0 sends none, and lists every ID.
pub const REVOCATION_CURSOR_HEADER: &str = "xorcast-revocation-cursor";

/// The end of a [`RevocationLog`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RevocationCursor {
    pub log_id: u64,
    id_count: usize,
}

impl RevocationCursor {
    pub fn from_headers(headers: &HeaderMap) -> Option<Self> {
        headers.get(REVOCATION_CURSOR_HEADER)?.to_str().ok()?.parse().ok()
    }

    pub fn to_headers(self) -> HeaderMap {
        let value = HeaderValue::try_from(self.to_string()).expect("a cursor has only digits and a hyphen");
        HeaderMap::from_iter([(reqwest::header::HeaderName::from_static(REVOCATION_CURSOR_HEADER), value)])
    }
}

impl fmt::Display for RevocationCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.log_id, self.id_count)
    }
}

impl FromStr for RevocationCursor {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (log_id, id_count) = text.split_once('-').unwrap_or_default();
        Ok(Self { log_id: log_id.parse()?, id_count: id_count.parse()? })
    }
}

/// It only grows. A restarted process has a log with another ID.
pub struct RevocationLog {
    log_id: u64,
    ordered_ids: Vec<u64>,
    known_ids: HashSet<u64>,
}

impl Default for RevocationLog {
    fn default() -> Self {
        Self { log_id: u64::from_le_bytes(generate_random_bytes()), ordered_ids: Vec::new(), known_ids: HashSet::new() }
    }
}

impl RevocationLog {
    pub fn contains(&self, id: &u64) -> bool {
        self.known_ids.contains(id)
    }

    pub fn get_ids(&self) -> &[u64] {
        &self.ordered_ids
    }

    /// Returns whether one of `ids` is new.
    pub fn add_ids(&mut self, ids: impl IntoIterator<Item = u64>) -> bool {
        let previous_count = self.ordered_ids.len();
        for id in ids {
            if self.known_ids.insert(id) {
                self.ordered_ids.push(id);
            }
        }
        self.ordered_ids.len() > previous_count
    }

    /// Adds the new IDs of a set that only grows.
    pub fn follow_set(&mut self, ids: &BTreeSet<u64>) {
        if ids.len() != self.ordered_ids.len() {
            self.add_ids(ids.iter().copied());
        }
    }

    /// Returns the IDs after `cursor`, or all if it is not of this log, with the next cursor.
    pub fn read_ids(&self, cursor: Option<RevocationCursor>) -> (Vec<u64>, RevocationCursor) {
        let cursor = cursor.filter(|cursor| cursor.log_id == self.log_id);
        let new_ids = cursor.and_then(|cursor| self.ordered_ids.get(cursor.id_count..)).unwrap_or(&self.ordered_ids);
        (new_ids.to_vec(), RevocationCursor { log_id: self.log_id, id_count: self.ordered_ids.len() })
    }
}

/// Sends `request` for a list of revoked IDs, returns those after `cursor`, and advances that.
pub async fn fetch_new_revocations(
    request: RequestBuilder,
    cursor: &mut Option<RevocationCursor>,
) -> reqwest::Result<Vec<u64>> {
    let headers = cursor.map(RevocationCursor::to_headers).unwrap_or_default();
    let response = request.headers(headers).send().await?.error_for_status()?;
    let next_cursor = RevocationCursor::from_headers(response.headers());
    let ids = response.json().await?;
    *cursor = next_cursor;
    Ok(ids)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cursor_skips_the_known_ids_only_of_its_own_log() {
        let mut log = RevocationLog::default();
        log.follow_set(&[5, 7].into());
        let (ids, cursor) = log.read_ids(None);
        let cursor = RevocationCursor::from_headers(&cursor.to_headers());
        assert_eq!((ids, log.read_ids(cursor).0), (vec![5, 7], vec![]));
        log.follow_set(&[3, 5, 7].into());
        assert_eq!(log.read_ids(cursor).0, [3]);

        let mut restarted = RevocationLog::default();
        restarted.follow_set(&[3, 5, 7].into());
        assert_eq!(restarted.read_ids(cursor).0, [3, 5, 7]);
    }
}
