//! The venue's origin budget, which the replicated state owns.
//!
//! The pool holds each cell's latest [`CellLoad`]. A booking commits together with its admission, so no takeover can
//! spend the budget twice. A load is the cell's total, not one request's addition, so a request that shares its pieces
//! with a refused one is tested for all of them, and work that no admission has booked also counts.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xorcast_proto::{CellId, Timestamp, VenueParameters};

use crate::HandoverEnvelope;

/// Limit on the reserve for [`OriginNeed::overflow_share`], so that a small origin can still serve unplaced clips.
const MAX_OVERFLOW_RESERVE: f32 = 0.5;
/// A load is reported when a term differs from the committed one by this share of the cell's equal part of its limit.
const REPORTED_DIFFERENCE: f32 = 0.1;

/// What one cell's accepted requests need from the origin. A share is a rate as a share of the cap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OriginNeed {
    /// Time for which the pieces that are needed without any further fault occupy the pool.
    pub pool_time_s: f32,
    /// The share that the cell would need after the tolerated sharer loss.
    pub sharer_loss_share: f32,
    /// The largest share that one request would need if its receiver became lossy or moved to a full cell.
    pub overflow_share: f32,
    /// The number of requests that the bus serves.
    pub bus_request_count: f32,
    /// The sum, over those requests, of the share that each would need in a cell without sharers.
    pub unicast_share: f32,
    /// The sum of the squares of those shares.
    pub unicast_square_sum: f32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CellLoad {
    pub cell: CellId,
    pub measured_at: Timestamp,
    pub need: OriginNeed,
    /// `need` counts until then.
    pub expires_at: Timestamp,
    /// The share of a typical clip that the cell's sharers can supply. Below 1, the cell is sparse.
    pub supply_share: f32,
}

/// One admission's claim on the origin.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OriginBooking {
    /// Includes the request.
    pub load: CellLoad,
    pub handover: HandoverEnvelope,
    /// Limit on the venue's `pool_time_s`; `None` if the request adds nothing to it.
    pub pool_time_limit_s: Option<f32>,
    /// Limit on the venue's `sharer_loss_share` and the handover reserve; `None` if the request adds nothing to the first.
    pub share_limit: Option<f32>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OriginPool {
    loads: BTreeMap<CellId, CellLoad>,
}

impl CellLoad {
    fn get_need(&self, now: Timestamp) -> OriginNeed {
        if now < self.expires_at { self.need } else { OriginNeed::default() }
    }
}

impl OriginPool {
    /// Enters `booking` if the origin can meet it, and returns whether it can.
    pub fn try_book(&mut self, booking: OriginBooking) -> bool {
        let OriginBooking { load, handover, pool_time_limit_s, share_limit } = booking;
        let get_load = |cell| if cell == load.cell { load } else { self.get_load(cell) };
        let loads = (0..handover.cell_count).map(CellId).map(get_load);
        let cells: Vec<_> = loads.map(|other| (other.supply_share, other.get_need(load.measured_at))).collect();
        let pool_time_s: f32 = cells.iter().map(|(_, need)| need.pool_time_s).sum();
        let handover_reserve = handover.estimate_reserve(&cells);
        let share = cells.iter().map(|(_, need)| need.sharer_loss_share).sum::<f32>() + handover_reserve;
        let overflow_reserve =
            cells.iter().map(|(_, need)| need.overflow_share).fold(0.0, f32::max).min(MAX_OVERFLOW_RESERVE);
        let is_met = pool_time_limit_s.is_none_or(|limit_s| pool_time_s <= limit_s)
            && (handover_reserve == 0.0 || share <= 1.0)
            && share_limit.is_none_or(|limit| share <= limit.min(1.0 - overflow_reserve));
        if is_met {
            self.record_load(load);
        }
        is_met
    }

    /// A cell that has never reported counts as empty.
    fn get_load(&self, cell: CellId) -> CellLoad {
        self.loads.get(&cell).copied().unwrap_or_default()
    }

    /// Replaces the cell's load, unless a later one has been recorded.
    pub fn record_load(&mut self, load: CellLoad) {
        let recorded = self.loads.entry(load.cell).or_default();
        if recorded.measured_at <= load.measured_at {
            *recorded = load;
        }
    }

    /// Returns whether `load` differs enough from the recorded one to be worth a commit.
    pub fn is_report_due(&self, load: &CellLoad, parameters: &VenueParameters) -> bool {
        let recorded = self.get_load(load.cell);
        let (old, new) = (recorded.get_need(load.measured_at), load.need);
        let differences = [
            (new.pool_time_s - old.pool_time_s) / parameters.deadline_s as f32,
            new.sharer_loss_share - old.sharer_loss_share,
            (new.unicast_share - old.unicast_share) * parameters.tolerated_moving_share as f32,
        ];
        differences.iter().any(|difference| difference.abs() * parameters.cell_count as f32 > REPORTED_DIFFERENCE)
            || (load.supply_share - recorded.supply_share).abs() > REPORTED_DIFFERENCE
            || (load.supply_share == 1.0 && recorded.supply_share < 1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_load(time_s: u64, cell: u32, need: OriginNeed) -> CellLoad {
        let [measured_at, expires_at] = [time_s, time_s + 17].map(|time_s| Timestamp(time_s * 1_000_000));
        CellLoad { cell: CellId(cell), measured_at, need, expires_at, supply_share: 1.0 }
    }

    /// Returns a pool of three idle cells that are not sparse.
    fn create_pool() -> OriginPool {
        let mut pool = OriginPool::default();
        (0..3).for_each(|cell| pool.record_load(create_load(0, cell, OriginNeed::default())));
        pool
    }

    fn try_book(pool: &mut OriginPool, time_s: u64, cell: u32, need: OriginNeed) -> bool {
        let (load, share_limit) = (create_load(time_s, cell, need), (need.sharer_loss_share > 0.0).then_some(1.0));
        let handover = HandoverEnvelope { cell_count: 3, moving_share: 0.2 };
        pool.try_book(OriginBooking { load, handover, pool_time_limit_s: Some(17.0), share_limit })
    }

    fn create_pool_need(pool_time_s: f32) -> OriginNeed {
        OriginNeed { pool_time_s, ..OriginNeed::default() }
    }

    #[test]
    fn pool_refuses_what_would_end_late_until_a_cell_reports_progress() {
        let mut pool = create_pool();
        assert_eq!([0, 1, 2].map(|cell| try_book(&mut pool, 100, cell, create_pool_need(7.0))), [true, true, false]);
        pool.record_load(create_load(105, 0, create_pool_need(2.0)));
        assert!(try_book(&mut pool, 105, 2, create_pool_need(7.0)));
    }

    #[test]
    fn unbooked_work_closes_the_pool_and_an_older_report_does_not_reopen_it() {
        let mut pool = create_pool();
        let load = create_load(5, 0, create_pool_need(30.0));
        assert!(pool.is_report_due(&load, &VenueParameters::reference(50)));
        pool.record_load(load);
        assert!(!pool.is_report_due(&load, &VenueParameters::reference(50)));
        pool.record_load(create_load(4, 0, OriginNeed::default()));
        assert!(!try_book(&mut pool, 6, 1, create_pool_need(1.0)));
    }

    #[test]
    fn reservations_of_all_cells_share_the_cap_until_they_are_replaced_or_expire() {
        let mut pool = create_pool();
        let bookings = [(0, 0, 0.6), (0, 1, 0.6), (1, 0, 0.3), (1, 1, 0.6), (2, 2, 0.5), (19, 2, 1.0)];
        let results = bookings.map(|(time_s, cell, sharer_loss_share)| {
            try_book(&mut pool, time_s, cell, OriginNeed { sharer_loss_share, ..OriginNeed::default() })
        });
        assert_eq!(results, [true, false, true, true, false, true]);
    }

    #[test]
    fn only_a_sparse_cell_makes_the_origin_reserve_capacity_for_movers() {
        let mut pool = create_pool();
        let need = OriginNeed {
            bus_request_count: 20.0,
            unicast_share: 10.0,
            unicast_square_sum: 5.0,
            ..OriginNeed::default()
        };
        assert!(try_book(&mut pool, 1, 0, need));
        pool.record_load(CellLoad { supply_share: 0.0, ..create_load(2, 2, OriginNeed::default()) });
        assert!(!try_book(&mut pool, 3, 0, need));
    }

    #[test]
    fn reserve_for_an_overflow_refuses_only_requests_that_need_the_origin() {
        let results = [(0.7, 0.2), (0.7, 0.4), (0.4, 9.0), (0.0, 9.0)].map(|(sharer_loss_share, overflow_share)| {
            try_book(
                &mut create_pool(),
                1,
                0,
                OriginNeed { sharer_loss_share, overflow_share, ..OriginNeed::default() },
            )
        });
        assert_eq!(results, [true, false, true, true]);
    }
}
