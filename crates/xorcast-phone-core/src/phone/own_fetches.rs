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
/// Each window, and the final fetch, takes a measured link for at most this long beyond two round trips.
const MAX_WINDOW_TIME: Duration = Duration::from_secs(1);
/// Limit on [`Download::fetch_jitter`].
pub(super) const MAX_FETCH_JITTER: Duration = Duration::from_millis(200);

impl Phone {
    pub(super) fn fetch_with_acceptance(&mut self, now: Timestamp, index: usize, outputs: &mut Vec<Output>) {
        let download = &self.downloads[index];
        if download.is_fetch_delayed {
            return;
        }
        let Some(earliest_request) = self.find_earliest_request(download.content) else { return };
        let (mut window, mut fetches) = (self.choose_fetch_window(now, download), Vec::new());
        let mut final_window = self.get_link_window().unwrap_or(u32::MAX);
        for (segment_index, segment) in download.segments.iter().enumerate() {
            let booking = self.find_segment_deadline(download.content, segment_index);
            let (request, delay) =
                booking.map_or((earliest_request, Duration::ZERO), |(request, deadline)| (request, deadline.delay));
            let mut add_fetch = |query| {
                let acceptance = *request.acceptance.clone();
                let authorization = match delay {
                    Duration::ZERO => FetchAuthorization::Acceptance(acceptance),
                    delay => FetchAuthorization::Delayed { acceptance, delay },
                };
                fetches.push(Fetch::new(Purpose::Own, authorization, query));
            };
            let is_for_check = |fetch: &Fetch| find_checked_segment(&download.map, &fetch.query) == Some(segment_index);
            if segment.check.is_some() && !self.fetcher.list_fetches(download.content).any(is_for_check) {
                download.build_hash_query(segment_index).map(&mut add_fetch);
            }
            let Some((_, deadline)) = booking else { continue };
            // Without a planner, a play takes no segment before its playback time.
            let is_needed = delay.is_zero() || request.deadline + delay <= now + self.config.deadline;
            let max_count = match deadline.is_final_fetch_due {
                _ if segment.is_replacing_symbols => u32::MAX,
                true => final_window,
                false => u32::from(is_needed) * window,
            };
            if max_count > 0 {
                let target_count = segment.get_origin_deficit().min(max_count);
                (window, final_window) =
                    (window.saturating_sub(target_count), final_window.saturating_sub(target_count));
                self.plan_symbol_query(download, segment_index, target_count).map(add_fetch);
            }
        }
        fetches.into_iter().for_each(|fetch| self.fetcher.start_fetch(now, fetch, outputs));
    }

    /// Nothing overtakes or recalls pieces that an origin has sent, so they must not occupy a slow link for long.
    fn get_link_window(&self) -> Option<u32> {
        let window_time = MAX_WINDOW_TIME + 2 * self.link_meter.get_round_trip().unwrap_or_default();
        self.count_link_pieces(window_time).map(|count| count.max(2))
    }

    /// Returns how many of its earliest missing pieces the download keeps on order because no planner replies.
    fn choose_fetch_window(&self, now: Timestamp, download: &Download) -> u32 {
        let silence = self.link.get_silence_duration(now);
        let link_window = self.get_link_window();
        if silence >= FALLBACK_TIMEOUT {
            return FALLBACK_WINDOW_PIECES.min(link_window.unwrap_or(u32::MAX));
        }
        if silence < PLANNER_TIMEOUT + download.fetch_jitter {
            return 0;
        }
        let segments = download.segments.iter().enumerate().filter(|&(index, _)| download.clock.is_overdue(now, index));
        let window = segments.map(|(_, segment)| segment.get_origin_deficit()).sum::<u32>().min(OVERDUE_WINDOW_PIECES);
        let window_bytes = u64::from(window) * self.config.geometry.piece_bytes();
        let is_supplied = self.config.can_origin_supply(window_bytes, MAX_OVERDUE_WINDOW_TIME);
        let unmeasured_window = if self.is_distant() { 2 } else { u32::MAX };
        if is_supplied { window.min(link_window.unwrap_or(unmeasured_window)) } else { 0 }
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
