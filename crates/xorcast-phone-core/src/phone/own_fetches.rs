//! Decides what a download fetches from the origin with its acceptance, earliest segment first.

use std::time::Duration;

use xorcast_proto::timing::{FALLBACK_TIMEOUT, PLANNER_TIMEOUT};
use xorcast_proto::{FetchAuthorization, FetchQuery, Timestamp};

use super::Phone;
use crate::Output;
use crate::download::{Download, find_checked_segment};
use crate::fetcher::{Fetch, Purpose};

/// Without a planner, a phone has at most this many pieces on order, so little is wasted when a planner returns.
const FALLBACK_WINDOW_PIECES: u32 = 256;
/// Before that fallback, a phone has at most this many pieces of an overdue segment on order: about 1.2 s of playback.
const OVERDUE_WINDOW_PIECES: u32 = 48;
/// An origin whose whole cap does not carry that window within this time is left to the requests' deadlines.
const MAX_OVERDUE_WINDOW_TIME: Duration = Duration::from_millis(250);
/// Limit on [`Download::fetch_jitter`].
pub(super) const MAX_FETCH_JITTER: Duration = Duration::from_millis(200);

impl Phone {
    pub(super) fn fetch_with_acceptance(&mut self, now: Timestamp, index: usize, outputs: &mut Vec<Output>) {
        let download = &self.downloads[index];
        if download.is_fetch_delayed {
            return;
        }
        let request = self.get_earliest_request(download.content);
        let mut window = if request.is_final_fetch_due { u32::MAX } else { self.choose_fetch_window(now, download) };
        let mut queries = Vec::new();
        for (segment_index, segment) in download.segments.iter().enumerate() {
            let is_for_check = |fetch: &Fetch| find_checked_segment(&download.map, &fetch.query) == Some(segment_index);
            if segment.check.is_some() && !self.fetcher.list_fetches(download.content).any(is_for_check) {
                queries.extend(download.build_hash_query(segment_index));
            }
            if window > 0 || segment.is_replacing_symbols {
                let deficit = segment.get_origin_deficit();
                let target_count = if segment.is_replacing_symbols { deficit } else { deficit.min(window) };
                window = window.saturating_sub(target_count);
                queries.extend(self.plan_symbol_query(download, segment_index, target_count));
            }
        }
        let acceptance = &request.acceptance;
        let build_fetch = |query| Fetch::new(Purpose::Own, FetchAuthorization::Acceptance(*acceptance.clone()), query);
        let fetches: Vec<_> = queries.into_iter().map(build_fetch).collect();
        fetches.into_iter().for_each(|fetch| self.fetcher.start_fetch(now, fetch, outputs));
    }

    /// Returns how many of its earliest missing pieces the download keeps on order because no planner replies.
    fn choose_fetch_window(&self, now: Timestamp, download: &Download) -> u32 {
        let silence = self.link.get_silence_duration(now);
        if silence >= FALLBACK_TIMEOUT {
            return FALLBACK_WINDOW_PIECES;
        }
        if silence < PLANNER_TIMEOUT + download.fetch_jitter {
            return 0;
        }
        let segments = download.segments.iter().enumerate().filter(|&(index, _)| download.clock.is_overdue(now, index));
        let window = segments.map(|(_, segment)| segment.get_origin_deficit()).sum::<u32>().min(OVERDUE_WINDOW_PIECES);
        let window_bytes = u64::from(window) * self.config.geometry.piece_bytes();
        if self.config.can_origin_supply(window_bytes, MAX_OVERDUE_WINDOW_TIME) { window } else { 0 }
    }

    /// Returns the query after which `target_count` useful pieces of `segment` are on order, if one is due.
    fn plan_symbol_query(&self, download: &Download, segment: usize, target_count: u32) -> Option<FetchQuery> {
        if target_count == 0 {
            return None;
        }
        let (pending, useful_count) = self.list_pending_rescue_pieces(download, segment);
        let missing_count = target_count.saturating_sub(useful_count);
        // A window is refilled in halves, not after every chunk.
        let is_due =
            target_count == download.segments[segment].get_origin_deficit() || 2 * missing_count >= target_count;
        download.build_symbol_query(segment, if is_due { missing_count } else { 0 }, &pending)
    }
}
