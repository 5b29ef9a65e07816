//! A client's measurement of the seeks of one request.

use crate::check::INITIAL_BUFFER_S;
use crate::{RequestRecord, SeekRecord};

#[derive(Clone, Copy, Debug)]
struct Seek {
    time_s: f64,
    /// The new position, as a share of the clip.
    share: f64,
    playable_at_s: f64,
    /// The playback that is readable from the position on. Infinite once nothing more is needed.
    buffered_s: f64,
}

impl Seek {
    fn extend_buffer(&mut self, time_s: f64, buffered_s: f64) {
        let playable_s = if self.buffered_s >= INITIAL_BUFFER_S { self.buffered_s } else { 0.0 };
        self.playable_at_s = self.playable_at_s.max(time_s - playable_s);
        self.buffered_s = self.buffered_s.max(buffered_s);
    }
}

/// A seek is measured until the next one, or until its request ends.
#[derive(Clone, Debug, Default)]
pub struct SeekLog(Vec<Seek>);

impl SeekLog {
    pub fn start_seek(&mut self, time_s: f64, share: f64) {
        self.0.last_mut().into_iter().for_each(|seek| seek.extend_buffer(time_s, f64::INFINITY));
        self.0.push(Seek { time_s, share, playable_at_s: time_s, buffered_s: 0.0 });
    }

    /// Returns the position of the last seek, as a share of the clip.
    pub fn get_share(&self) -> Option<f64> {
        self.0.last().map(|seek| seek.share)
    }

    /// Records that the client has read from the position of the last seek up to `end_share` of the clip.
    pub fn record_progress(&mut self, time_s: f64, end_share: f64, duration_s: f64) {
        let Some(seek) = self.0.last_mut() else { return };
        seek.extend_buffer(time_s, if end_share < 1.0 { (end_share - seek.share) * duration_s } else { f64::INFINITY });
    }

    /// Returns no rows unless `request` was accepted, and none for a seek that another replaced before the acceptance.
    pub fn list_records(&self, request_index: usize, request: &RequestRecord) -> impl Iterator<Item = SeekRecord> {
        let is_accepted = request.decided_at_s.is_some() && request.outcome != crate::Outcome::Refused;
        let early_count = self.0.iter().filter(|seek| Some(seek.time_s) < request.decided_at_s).count();
        self.0.iter().copied().skip(early_count.saturating_sub(1)).filter(move |_| is_accepted).map(move |mut seek| {
            if let Some(time_s) = request.finished_at_s {
                seek.extend_buffer(time_s, f64::INFINITY);
                // The next seek can be later than the end of the request.
                seek.playable_at_s = seek.playable_at_s.min(time_s.max(seek.time_s));
            }
            SeekRecord { request_index, time_s: seek.time_s, playable_at_s: seek.playable_at_s }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seek_that_is_replaced_before_the_acceptance_has_no_row() {
        let mut log = SeekLog::default();
        [0.1, 0.2, 0.5].into_iter().for_each(|time_s| log.start_seek(time_s, 0.5));
        let outcome = crate::Outcome::Completed;
        let request =
            RequestRecord { outcome, decided_at_s: Some(0.3), finished_at_s: Some(0.6), ..Default::default() };
        let rows: Vec<_> = log.list_records(0, &request).map(|row| (row.time_s, row.playable_at_s)).collect();
        assert_eq!(rows, [(0.2, 0.5), (0.5, 0.6)]);
    }
}
