//! Which progress reports get a `ProgressAck`, and how seldom phones may ask for one (journal/progress-reports.md).

use std::time::Duration;

use xorcast_proto::timing::{MAX_ACK_INTERVAL, PIECE_SET_INTERVAL, PROGRESS_INTERVAL};
use xorcast_proto::{CoordinatorMessage, Progress, Timestamp};

use super::Planner;
use crate::request::RequestSlot;

/// Some phone of the cell asks for an acknowledgment at least this often, and so notices a failure of the planner.
const CELL_ACK_INTERVAL: Duration = Duration::from_millis(30);
/// In a cell with fewer requests, every report asks for an acknowledgment.
const MIN_BUSY_REQUEST_COUNT: usize = 16;
/// So it does while one request in this many is silent, or has had a stall of [`MIN_COSTLY_STALL`]. Only a missing report
/// shows a stall, and the bus serves the phone in vain until then. A planner that hears no phone also plans nothing.
const MAX_REQUESTS_PER_STALL: usize = 8;
const MIN_COSTLY_STALL: Duration = Duration::from_millis(500);

impl Planner {
    /// Returns the answer to `progress`, a report of request `slot`, if its phone needs one.
    pub(super) fn build_progress_ack(
        &self,
        now: Timestamp,
        slot: RequestSlot,
        progress: &Progress,
    ) -> Option<CoordinatorMessage> {
        let request = &self.cell.requests[slot];
        let ack_interval = match self.cell.queue.len() {
            ..MIN_BUSY_REQUEST_COUNT => Duration::ZERO,
            request_count => MAX_ACK_INTERVAL.min(CELL_ACK_INTERVAL * request_count as u32),
        };
        let is_supply_short =
            request.segments.iter().any(|segment| segment.is_supply_short && segment.reported_deficit > 0);
        // Many requests have ended since the phone's last acknowledgment.
        let is_interval_outdated = progress.get_interval() > Some(2 * ack_interval.max(PROGRESS_INTERVAL));
        let is_needed =
            !progress.is_ack_optional || is_interval_outdated || (is_supply_short && progress.pieces.is_none());
        // A phone that announces its intervals adds the periodic piece sets itself.
        let is_piece_set_due =
            progress.interval_ms.is_none() && now - request.reports.piece_set_reported_at > PIECE_SET_INTERVAL;
        is_needed.then(|| CoordinatorMessage::ProgressAck {
            epoch: self.epoch,
            serial: progress.serial,
            is_piece_set_requested: is_supply_short || is_piece_set_due,
            ack_interval: Some(if self.are_stalls_frequent(now) { Duration::ZERO } else { ack_interval }),
        })
    }

    fn are_stalls_frequent(&self, now: Timestamp) -> bool {
        let requests = self.cell.requests.iter().filter(|(_, request)| {
            request.reports.is_silent(now) || request.delivery.recovery_time >= MIN_COSTLY_STALL
        });
        MAX_REQUESTS_PER_STALL * requests.count() >= self.cell.queue.len()
    }
}
