//! Divides the phone's link among the fetches of accepted requests, posters and fills, in that order.
//!
//! Nothing is limited unless a request is behind. Then fills pause, and posters get the measured rate less what the
//! fetches for deadlines need. So a fetch that waits at a busy origin costs the posters of a fast link nothing.

use std::time::Duration;

use xorcast_proto::{FetchQuery, Priority, Timestamp};

use super::{AcceptedRequest, Phone};
use crate::download::Download;
use crate::fetcher::{Fetch, Purpose};

/// Posters keep the share of the link that admission does not count on, so that a feed never stops.
const MIN_POSTER_SHARE: f64 = 0.2;
/// Until the first bytes of a fetch have measured the link, one poster starts in this interval.
const UNMEASURED_POSTER_INTERVAL: Duration = Duration::from_secs(1);
/// The planner keeps the pieces of about this long on order.
const GRANT_WINDOW_S: f64 = 1.0;

impl Phone {
    /// Returns whether a fill must leave the phone's link to an accepted request. That holds while the request
    /// waits for a reachable origin before its deadline, unless its mean rate would complete it in half of its time.
    /// A play is behind from the playback time of a segment that is not decoded.
    pub fn needs_downlink(&self, now: Timestamp) -> bool {
        let is_behind = |request: &AcceptedRequest, download: &Download| {
            if request.acceptance.payload.play.is_some() {
                let next = request.deadlines.find_next_deadline(download).map(|next| request.deadline + next.delay);
                return next.is_some_and(|deadline| now < deadline && deadline <= now + self.config.deadline);
            }
            let remaining_fraction = (request.deadline - now).div_duration_f64(self.config.deadline);
            now < request.deadline
                && self
                    .get_received_fraction(request.id)
                    .is_some_and(|fraction| fraction < 2.0 * (1.0 - remaining_fraction))
        };
        let is_fetching = |download: &&Download| {
            !download.are_origins_unreachable && self.fetcher.list_fetches(download.content).next().is_some()
        };
        self.downloads.iter().filter(is_fetching).any(|download| {
            let mut requests = self.accepted_requests.iter().filter(|request| request.content == download.content);
            requests.any(|request| is_behind(request, download))
        })
    }

    /// Returns whether a poster of `byte_count` bytes may be requested now, and if so counts it against the posters' rate.
    pub fn try_reserve_downlink(&mut self, now: Timestamp, byte_count: u64) -> bool {
        if !self.needs_downlink(now) {
            return true;
        }
        if now < self.next_poster_at {
            return false;
        }
        let duration = self.link_meter.get_bytes_per_second().map_or(UNMEASURED_POSTER_INTERVAL, |link_rate| {
            let (link_rate, fetch_rate) = (link_rate.max(1) as f64, self.count_due_bytes() as f64 / GRANT_WINDOW_S);
            let poster_rate = (link_rate - fetch_rate).max(MIN_POSTER_SHARE * link_rate);
            Duration::from_secs_f64(byte_count as f64 / poster_rate)
        });
        self.next_poster_at = now + duration.min(self.config.deadline);
        true
    }

    /// Returns the bytes that are on order for a deadline.
    fn count_due_bytes(&self) -> u64 {
        let count_symbols = |fetch: &Fetch| {
            let is_rescue = fetch.get_grant().is_some_and(|grant| grant.priority == Priority::Rescue);
            match &fetch.query {
                FetchQuery::Symbols { stripes, .. } if is_rescue || fetch.purpose == Purpose::Own => {
                    fetch.list_remaining_pieces().len() * stripes.len()
                }
                _ => 0,
            }
        };
        let fetches = self.downloads.iter().flat_map(|download| self.fetcher.list_fetches(download.content));
        fetches.map(count_symbols).sum::<usize>() as u64 * u64::from(self.config.nominal_symbol_bytes)
    }
}
