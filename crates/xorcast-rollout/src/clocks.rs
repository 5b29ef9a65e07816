//! Which replica's clock counts as right.

use std::cmp::Reverse;
use std::time::Duration;

use xorcast_proto::timing::MAX_CLOCK_OFFSET_S;

use crate::{NodeSample, Survey};

#[derive(Clone, Copy, Default, PartialEq)]
pub enum ClockState {
    /// No majority has answered yet.
    #[default]
    Unknown,
    /// The clock counts as right only because of the replica's index, so the first origin can overrule it.
    Tied {
        /// The lead over the earliest of the tied clocks.
        lead_s: f64,
    },
    Confirmed,
    Wrong {
        offset_s: f64,
    },
}

impl ClockState {
    /// Returns how far the clock can be ahead. A token has expired only if it has by a clock that is this much behind.
    pub fn get_possible_lead(self) -> Duration {
        match self {
            Self::Tied { lead_s } | Self::Wrong { offset_s: lead_s } => Duration::from_secs_f64(lead_s.max(0.0)),
            Self::Unknown | Self::Confirmed => Duration::ZERO,
        }
    }

    pub fn is_wrong(self) -> bool {
        matches!(self, Self::Wrong { .. })
    }
}

impl NodeSample {
    /// Returns whether the server's clock is certainly not `offset_s` ahead of this process's, within the limit.
    pub fn excludes_clock_offset(&self, offset_s: f64) -> bool {
        (self.clock_offset_s - offset_s).abs() > MAX_CLOCK_OFFSET_S + self.clock_error_s
    }

    fn has_other_clock(&self, other: &Self) -> bool {
        (other.clock_offset_s - self.clock_offset_s).abs()
            > MAX_CLOCK_OFFSET_S + other.clock_error_s + self.clock_error_s
    }
}

impl Survey {
    /// Returns a key that is lower for a clock with better evidence.
    fn rank_clock(&self, sample: &NodeSample) -> (usize, bool, Reverse<usize>) {
        let different_count = self.list_samples().filter(|(_, other)| sample.has_other_clock(other)).count();
        (different_count, !sample.report.is_clock_confirmed, Reverse(sample.report.agreeing_origin_count))
    }

    /// Returns the replica whose clock counts as right: the one that agrees with the most others. A tie goes to a
    /// confirmed clock, then to the one that agrees with the most origins, and then to the lowest index.
    /// Requires the samples of a majority.
    pub fn find_reference_clock(&self) -> Option<(usize, &NodeSample)> {
        let reference = self.list_samples().min_by_key(|&(index, sample)| (self.rank_clock(sample), index));
        reference.filter(|_| self.list_samples().count() > self.0.len() / 2)
    }

    /// Lists the different clocks that only their index ranks below `reference`, until that is confirmed or an origin
    /// agrees with it.
    pub fn list_tied_clocks(&self, reference: &NodeSample) -> impl Iterator<Item = &NodeSample> {
        let lacks_evidence = !reference.report.is_clock_confirmed && reference.report.agreeing_origin_count == 0;
        self.list_samples().map(|(_, sample)| sample).filter(move |sample| {
            lacks_evidence && reference.has_other_clock(sample) && self.rank_clock(sample) == self.rank_clock(reference)
        })
    }

    /// Returns the survey with the servers' system clocks instead of their timestamps.
    pub fn to_system_clocks(&self) -> Self {
        let mut survey = self.clone();
        survey.0.iter_mut().flatten().for_each(|sample| sample.clock_offset_s += sample.report.system_clock_offset_s);
        survey
    }

    /// Returns the state of the observer's clock, and the replica that is the reference. Requires the samples of a majority.
    pub fn find_clock_state(&self) -> Option<(ClockState, usize)> {
        let (reference_replica, reference) = self.find_reference_clock()?;
        let tied_lead_s = self.list_tied_clocks(reference).map(|other| -other.clock_offset_s).reduce(f64::max);
        let state = match tied_lead_s {
            _ if reference.excludes_clock_offset(0.0) => ClockState::Wrong { offset_s: -reference.clock_offset_s },
            Some(lead_s) => ClockState::Tied { lead_s },
            None => ClockState::Confirmed,
        };
        Some((state, reference_replica))
    }

    /// Returns whether the observer's system clock has been corrected by `step_s` to that of a majority.
    pub fn confirms_clock_step(&self, step_s: f64) -> bool {
        let system_clocks = self.to_system_clocks();
        let agreeing_samples = system_clocks.list_samples().filter(|(_, sample)| !sample.excludes_clock_offset(step_s));
        step_s.abs() > MAX_CLOCK_OFFSET_S && agreeing_samples.count() > self.0.len() / 2
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use xorcast_config::create_example_config;
    use xorcast_proto::Timestamp;

    use super::*;
    use crate::{NodeReport, SampleError};

    /// Each replica has a clock offset, and whether its clock is confirmed.
    fn find_reference(clocks: [Option<(f64, bool)>; 3]) -> Option<usize> {
        let config = Arc::new(create_example_config(3, 1));
        let create_sample = |(clock_offset_s, is_clock_confirmed)| {
            let report = NodeReport { is_clock_confirmed, ..NodeReport::new(0, &config, Timestamp(0), Timestamp(0)) };
            NodeSample { report, config: config.clone(), clock_offset_s, clock_error_s: 0.01 }
        };
        Survey(clocks.map(|clock| clock.map(create_sample).ok_or(SampleError::Unreachable)).into())
            .find_reference_clock()
            .map(|(index, _)| index)
    }

    #[test]
    fn reference_clock_is_that_of_the_majority_and_survives_a_failure() {
        assert_eq!(find_reference([Some((-10.0, true)), Some((0.0, false)), Some((0.05, false))]), Some(1));
        assert_eq!(find_reference([Some((-10.0, false)), Some((0.0, true)), None]), Some(1));
        assert_eq!(find_reference([Some((-10.0, false)), Some((0.0, false)), None]), Some(0));
        assert_eq!(find_reference([Some((-10.0, true)), None, None]), None);
    }
}
