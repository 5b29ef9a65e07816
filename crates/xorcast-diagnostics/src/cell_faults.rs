//! The cause of a cell's current fault.

use xorcast_api::{Phase, Status};
use xorcast_control::RadioState;

use crate::observations::PlannerSample;

/// A radio is lossy if less than this share of its frames arrives.
const MIN_DELIVERY_RATIO: f64 = 0.5;
/// A replica is overloaded if it sheds at least this share of the originals.
const MIN_SHED_SHARE: f64 = 0.5;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum CellFault {
    NoPlanner,
    NoRadio,
    SilentRadio,
    NoSharers,
    LossyRadio,
    OverloadedPlanner,
}

/// Returns what is wrong with a cell now. Before a match, phones are not in the venue and need no radio.
pub fn find_cell_fault(status: &Status, has_radio: bool, planner: Option<&PlannerSample>) -> Option<CellFault> {
    find_planner_fault(has_radio && status.phase == Phase::Live && status.is_peering_enabled, planner)
}

fn find_planner_fault(is_radio_needed: bool, planner: Option<&PlannerSample>) -> Option<CellFault> {
    let Some(planner) = planner else { return Some(CellFault::NoPlanner) };
    let radio_fault = match planner.radio {
        RadioState::Disconnected => Some(CellFault::NoRadio),
        RadioState::Silent => Some(CellFault::SilentRadio),
        RadioState::Working if planner.phones.phone_count == 0 => None,
        RadioState::Working if planner.phones.sharer_count == 0 => Some(CellFault::NoSharers),
        RadioState::Working => (planner.loss_share > 1.0 - MIN_DELIVERY_RATIO).then_some(CellFault::LossyRadio),
    };
    radio_fault
        .filter(|_| is_radio_needed)
        .or((planner.shed_share >= MIN_SHED_SHARE).then_some(CellFault::OverloadedPlanner))
}

impl CellFault {
    pub fn get_label(self) -> &'static str {
        match self {
            Self::NoPlanner => "no planner",
            Self::NoRadio => "no radio",
            Self::SilentRadio => "radio silent",
            Self::NoSharers => "no sharers",
            Self::LossyRadio => "radio loses frames",
            Self::OverloadedPlanner => "replica overloaded",
        }
    }

    pub fn get_cause(self) -> &'static str {
        match self {
            Self::NoPlanner => "No reachable replica plans the cell",
            Self::NoRadio => "No phone has a radio link",
            Self::SilentRadio => "Ordered transmissions do not leave the phones' radios",
            Self::NoSharers => "No phone shares: each lacks consent, battery or upload budget, or is suspended",
            Self::LossyRadio => "Over half of the frames do not arrive",
            Self::OverloadedPlanner => "The replica lacks CPU time or network, and admits fewer originals",
        }
    }
}

#[cfg(test)]
mod tests {
    use xorcast_dashboard::PhoneCounts;

    use super::*;

    #[test]
    fn fault_names_its_cause_and_radio_faults_need_a_radio() {
        let phones = PhoneCounts { phone_count: 9, sharer_count: 5 };
        let healthy = PlannerSample { phones, ..PlannerSample::default() };
        let lacks_sharers = PlannerSample { phones: PhoneCounts { sharer_count: 0, ..phones }, ..healthy };
        for (planner, expected) in [
            (healthy, None),
            (PlannerSample::default(), None),
            (PlannerSample { radio: RadioState::Disconnected, ..lacks_sharers }, Some(CellFault::NoRadio)),
            (lacks_sharers, Some(CellFault::NoSharers)),
            (PlannerSample { loss_share: 0.6, ..healthy }, Some(CellFault::LossyRadio)),
        ] {
            assert_eq!(find_planner_fault(true, Some(&planner)), expected);
            assert_eq!(find_planner_fault(false, Some(&planner)), None);
        }
        let overloaded = PlannerSample { shed_share: 0.8, ..healthy };
        assert_eq!(find_planner_fault(false, Some(&overloaded)), Some(CellFault::OverloadedPlanner));
    }
}
