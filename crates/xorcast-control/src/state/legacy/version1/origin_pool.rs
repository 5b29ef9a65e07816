//! Decides whether an `Admit` opened its request. The order of the floating-point operations is part of the format.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Need {
    pool_time_s: f32,
    sharer_loss_share: f32,
    overflow_share: f32,
    bus_request_count: f32,
    unicast_share: f32,
    unicast_square_sum: f32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    cell: u32,
    measured_at: u64,
    need: Need,
    expires_at: u64,
    supply_share: f32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Booking {
    pub load: Load,
    cell_count: u32,
    moving_share: f32,
    pool_time_limit_s: Option<f32>,
    share_limit: Option<f32>,
}

impl Load {
    pub fn record_in(self, loads: &mut BTreeMap<u32, Load>) {
        if loads.get(&self.cell).is_none_or(|recorded| recorded.measured_at <= self.measured_at) {
            loads.insert(self.cell, self);
        }
    }
}

impl Booking {
    pub fn is_met(&self, loads: &BTreeMap<u32, Load>) -> bool {
        let get_load = |cell| {
            let load = if cell == self.load.cell { self.load } else { loads.get(&cell).copied().unwrap_or_default() };
            if self.load.measured_at < load.expires_at { load } else { Load { need: Need::default(), ..load } }
        };
        let cells: Vec<_> = (0..self.cell_count).map(get_load).collect();
        let needs = || cells.iter().map(|load| load.need);
        let handover_reserve = self.estimate_handover_reserve(&cells);
        let share = needs().map(|need| need.sharer_loss_share).sum::<f32>() + handover_reserve;
        let overflow_reserve = needs().map(|need| need.overflow_share).fold(0.0, f32::max).min(0.5);
        self.pool_time_limit_s.is_none_or(|limit_s| needs().map(|need| need.pool_time_s).sum::<f32>() <= limit_s)
            && (handover_reserve == 0.0 || share <= 1.0)
            && self.share_limit.is_none_or(|limit| share <= limit.min(1.0 - overflow_reserve))
    }

    fn estimate_handover_reserve(&self, cells: &[Load]) -> f32 {
        let probability = self.moving_share / self.cell_count as f32;
        let [mut max_mover_count, mut mover_count, mut mean, mut variance] = [0.0_f32; 4];
        for target in cells.iter().filter(|target| target.supply_share < 1.0) {
            max_mover_count += 8.0 * (1.0 - target.supply_share);
            for source in cells.iter().filter(|source| source.supply_share > target.supply_share) {
                let lost_share = 1.0 - target.supply_share / source.supply_share;
                mover_count += probability * lost_share * source.need.bus_request_count;
                mean += probability * lost_share * source.need.unicast_share;
                variance += probability * lost_share * lost_share * source.need.unicast_square_sum;
            }
        }
        let covered_share = if mover_count > max_mover_count { max_mover_count / mover_count } else { 1.0 };
        mean * covered_share + 2.0 * (variance * covered_share).sqrt()
    }
}
