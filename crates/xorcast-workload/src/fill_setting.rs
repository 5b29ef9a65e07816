//! What a workload lets a phone store while the match is live.

use xorcast_proto::Scheme;

use crate::Workload;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FillSetting {
    pub is_allowed: bool,
    pub fill_fraction: f64,
}

impl Workload {
    /// Only a sharing phone stores pieces from the bus, and an unfinished fill continues only during the warm-up.
    pub fn get_fill_setting(&self, phone_index: usize, scheme: Scheme, is_sharing: bool, time_s: f64) -> FillSetting {
        let is_warm_up = (-self.scenario.warm_up_s..0.0).contains(&time_s);
        let lacks_radio = scheme == Scheme::Origin
            || self.scenario.bus_mbit_s == 0.0
            || self.scenario.cells_without_radio.contains(&self.phones[phone_index].ticket_cell);
        FillSetting {
            is_allowed: is_sharing || lacks_radio,
            fill_fraction: if is_warm_up { 1.0 } else { self.phones[phone_index].fill_fraction },
        }
    }

    /// Lists the start and the end of the warm-up, if there is one.
    pub fn list_warm_up_changes(&self) -> impl Iterator<Item = f64> + use<> {
        let warm_up_s = self.scenario.warm_up_s;
        [-warm_up_s, 0.0].into_iter().filter(move |_| warm_up_s > 0.0)
    }
}
