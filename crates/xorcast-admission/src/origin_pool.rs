//! The venue's origin budget, which the replicated state owns.
//!
//! A booking commits together with its admission, so no takeover can spend the budget twice. It draws on two pools:
//! the cap less the outage reserve, for pieces that are needed without any fault; and the whole cap, for what the cells
//! would need after the tolerated sharer loss.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use xorcast_proto::{CellId, Timestamp};

/// One admission's claims on the origin.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OriginBooking {
    pub booked_at: Timestamp,
    /// The request occupies the first pool for this long, and must have done so by `latest_end`.
    pub duration: Duration,
    pub latest_end: Timestamp,
    pub cell: CellId,
    /// Replaces the cell's earlier reservation.
    pub reservation: Reservation,
    /// Limit on the sum of all cells' reservations; `None` if the request adds nothing to its cell's.
    pub total_share_limit: Option<f32>,
}

/// The share of the cap that a cell's accepted requests would need after the tolerated sharer loss.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reservation {
    pub share: f32,
    pub expires_at: Timestamp,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OriginPool {
    booked_until: Timestamp,
    reservations: BTreeMap<CellId, Reservation>,
}

impl OriginPool {
    /// Enters `booking` if both pools can meet it, and returns whether they can.
    pub fn try_book(&mut self, booking: OriginBooking) -> bool {
        self.reservations.retain(|_, reservation| reservation.expires_at > booking.booked_at);
        let others = self.reservations.iter().filter(|&(&cell, _)| cell != booking.cell);
        let total_share = others.map(|(_, other)| other.share).sum::<f32>() + booking.reservation.share;
        let end = self.booked_until.max(booking.booked_at) + booking.duration;
        let is_met = (booking.duration.is_zero() || end <= booking.latest_end)
            && booking.total_share_limit.is_none_or(|limit| total_share <= limit);
        if is_met {
            self.booked_until = end;
            self.reservations.insert(booking.cell, booking.reservation);
        }
        is_met
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_booking(start_s: u64, duration_s: u64, cell: u32, share: f32) -> OriginBooking {
        let end = Timestamp((start_s + 17) * 1_000_000);
        OriginBooking {
            booked_at: Timestamp(start_s * 1_000_000),
            duration: Duration::from_secs(duration_s),
            latest_end: end,
            cell: CellId(cell),
            reservation: Reservation { share, expires_at: end },
            total_share_limit: Some(1.0),
        }
    }

    #[test]
    fn pool_refuses_what_would_end_late_and_frees_up_with_time() {
        let mut pool = OriginPool::default();
        let results = [100, 100, 100, 103, 104, 200].map(|start_s| pool.try_book(create_booking(start_s, 7, 0, 0.0)));
        assert_eq!(results, [true, true, false, false, true, true]);
    }

    #[test]
    fn reservations_of_all_cells_share_the_cap_until_they_are_replaced_or_expire() {
        let mut pool = OriginPool::default();
        let bookings = [(0, 0, 0.6), (0, 1, 0.6), (1, 0, 0.3), (1, 1, 0.6), (2, 2, 0.5), (19, 2, 1.0)];
        let results = bookings.map(|(start_s, cell, share)| pool.try_book(create_booking(start_s, 0, cell, share)));
        assert_eq!(results, [true, false, true, true, false, true]);
    }
}
