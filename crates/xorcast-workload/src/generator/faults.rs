//! Named faults and the events that they expand to.

use std::cmp::Reverse;
use std::ops::Range;
use std::str::FromStr;

use clap::ValueEnum;
use xorcast_proto::CellId;

use super::{Generator, round_time};
use crate::EventKind::{
    BusLoss, BusPause, BusRate, BusResume, CoordinatorCrash, CoordinatorHeal, CoordinatorPartition, CoordinatorPause,
    CoordinatorRecover, Move, OriginCrash, OriginRecover, PhoneCrash, PhoneRestart,
};
use crate::PartitionDirection::{Both, Inbound, Outbound};
use crate::ReplicaTarget::{Follower, Index, Leader};

const DEFAULT_DURATION_S: f64 = 25.0;
const DEFAULT_MASS_MOVE_S: f64 = 20.0;
const ROLLING_RESTART_INTERVAL_S: f64 = 9.0;
const ROLLING_RESTART_DOWNTIME_S: f64 = 3.0;

/// Its text form is `KIND[@START_S[+DURATION_S]]`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Fault {
    pub kind: FaultKind,
    /// Defaults to 40% of the burst.
    pub start_s: Option<f64>,
    pub duration_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FaultKind {
    LeaderCrash,
    LeaderPause,
    LeaderPartition,
    LeaderPartitionInbound,
    LeaderPartitionOutbound,
    /// A crash, then a restart with an empty disk.
    LeaderWipe,
    FollowerCrash,
    FollowerPause,
    FollowerPartition,
    FollowerPartitionInbound,
    FollowerPartitionOutbound,
    /// Every replica crashes in turn, 9 s apart, for 3 s.
    RollingRestart,
    /// Of two origins, the first crashes.
    OriginCrash,
    /// A tenth of the sharers crash, spread over 10 s.
    SenderCrash,
    /// The tolerated share of the sharers opts out within 1 s.
    MassOptOut,
    /// The tolerated share of the sharers crashes within 1 s.
    MassCrash,
    /// Phones move to a few cells, at an even rate over the duration, and stay there.
    MassMove,
    /// About half of the phones with an open request are suspended.
    PhonePause,
    /// The tolerated number of cells lose their radio.
    CellOutage,
    /// Like `CellOutage`, in the cells that requested the most bytes within the last deadline.
    BusiestCellOutage,
    /// The radios of the tolerated number of cells stop answering.
    CellPause,
    /// The tolerated number of cells fall to a quarter of their rate.
    CellSlowdown,
    /// The tolerated number of cells lose half of their frames.
    CellInterference,
    /// Every phone in the tolerated number of cells opts out within 1 s.
    CellOptOut,
    /// Two replicas crash.
    QuorumLoss,
    TotalOptOut,
    /// Every sharer crashes.
    TotalCrash,
    /// Every cell loses its radio.
    TotalOutage,
}

impl FaultKind {
    /// The default envelope covers one of these at a time, together with one of [`Self::PEER_FAULTS`] or a mass move.
    pub const SERVER_FAULTS: &[Self] = &[
        Self::LeaderCrash,
        Self::LeaderPause,
        Self::LeaderPartition,
        Self::LeaderPartitionInbound,
        Self::LeaderPartitionOutbound,
        Self::LeaderWipe,
        Self::FollowerCrash,
        Self::FollowerPause,
        Self::FollowerPartition,
        Self::FollowerPartitionInbound,
        Self::FollowerPartitionOutbound,
        Self::OriginCrash,
    ];
    pub const PEER_FAULTS: &[Self] = &[
        Self::SenderCrash,
        Self::MassOptOut,
        Self::MassCrash,
        Self::CellOutage,
        Self::CellSlowdown,
        Self::CellInterference,
        Self::CellOptOut,
    ];
    /// Faults beyond the default envelope.
    pub const EXCESSIVE_FAULTS: &[Self] = &[Self::QuorumLoss, Self::TotalOptOut, Self::TotalCrash, Self::TotalOutage];

    pub(super) fn is_cell_fault(self) -> bool {
        matches!(
            self,
            Self::CellOutage
                | Self::BusiestCellOutage
                | Self::CellPause
                | Self::CellSlowdown
                | Self::CellInterference
                | Self::CellOptOut
        )
    }

    /// Returns every kind's name, separated by commas.
    pub fn list_names() -> String {
        let values = Self::value_variants().iter().filter_map(Self::to_possible_value);
        values.map(|value| value.get_name().to_owned()).collect::<Vec<_>>().join(", ")
    }
}

impl Fault {
    pub(super) fn get_period(&self, burst_s: f64) -> Range<f64> {
        let start_s = self.start_s.unwrap_or(0.4 * burst_s);
        start_s..start_s + self.duration_s
    }
}

impl From<FaultKind> for Fault {
    fn from(kind: FaultKind) -> Self {
        Self {
            kind,
            start_s: None,
            duration_s: if kind == FaultKind::MassMove { DEFAULT_MASS_MOVE_S } else { DEFAULT_DURATION_S },
        }
    }
}

impl FromStr for Fault {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (name, times) = text.split_once('@').unwrap_or((text, ""));
        let kind = FaultKind::from_str(name, true)
            .map_err(|_| format!("unknown fault {name:?}; expected one of {}", FaultKind::list_names()))?;
        let parse_time = |text: &str| match text.parse() {
            _ if text.is_empty() => Ok(None),
            Ok(time_s @ 0.0..=86_400.0) => Ok(Some(time_s)),
            _ => Err(format!("the time {text:?} is not a number from 0 to 86400")),
        };
        let (start, duration) = times.split_once('+').unwrap_or((times, ""));
        let duration_s = parse_time(duration)?.unwrap_or(Self::from(kind).duration_s);
        Ok(Self { kind, start_s: parse_time(start)?, duration_s })
    }
}

impl Generator<'_> {
    pub(super) fn add_fault(&mut self, fault: Fault) {
        let period = fault.get_period(self.options.burst_s);
        let start_s = period.start;
        let scenario = self.workload.scenario.clone();
        let mut cells: Vec<_> = (0..scenario.cell_count).map(CellId).collect();
        if fault.kind.is_cell_fault() && fault.kind != FaultKind::BusiestCellOutage {
            self.rng.shuffle(&mut cells);
            cells.truncate(scenario.count_tolerated_outages() as usize);
        }
        let recover = CoordinatorRecover { is_wiped: false };
        let partition = |target, direction| (CoordinatorPartition { target, direction }, CoordinatorHeal);
        let (start_event, end_event) = match fault.kind {
            FaultKind::LeaderCrash => (CoordinatorCrash { target: Leader }, recover),
            FaultKind::LeaderPause => (CoordinatorPause { target: Leader }, recover),
            FaultKind::LeaderPartition => partition(Leader, Both),
            FaultKind::LeaderPartitionInbound => partition(Leader, Inbound),
            FaultKind::LeaderPartitionOutbound => partition(Leader, Outbound),
            FaultKind::LeaderWipe => (CoordinatorCrash { target: Leader }, CoordinatorRecover { is_wiped: true }),
            FaultKind::FollowerCrash => (CoordinatorCrash { target: Follower }, recover),
            FaultKind::FollowerPause => (CoordinatorPause { target: Follower }, recover),
            FaultKind::FollowerPartition => partition(Follower, Both),
            FaultKind::FollowerPartitionInbound => partition(Follower, Inbound),
            FaultKind::FollowerPartitionOutbound => partition(Follower, Outbound),
            FaultKind::OriginCrash => (OriginCrash { origin: 0 }, OriginRecover),
            FaultKind::QuorumLoss => {
                self.add_event(start_s, CoordinatorCrash { target: Index(0) });
                (CoordinatorCrash { target: Index(1) }, recover)
            }
            FaultKind::RollingRestart => {
                for index in 0..scenario.coordinator_count {
                    let crash_s = start_s + f64::from(index) * ROLLING_RESTART_INTERVAL_S;
                    self.add_event(crash_s, CoordinatorCrash { target: Index(index) });
                    self.add_event(crash_s + ROLLING_RESTART_DOWNTIME_S, recover);
                }
                return;
            }
            // The stages `add_moves`, `add_phone_pauses` and `add_busiest_cell_outages` add these.
            FaultKind::MassMove | FaultKind::PhonePause | FaultKind::BusiestCellOutage => return,
            FaultKind::SenderCrash => return self.crash_sharers(0.1, period, 10.0, 0.0),
            FaultKind::MassCrash => {
                return self.crash_sharers(scenario.tolerated_sharer_loss, period, 1.0, scenario.deadline_s);
            }
            FaultKind::TotalCrash => return self.crash_sharers(1.0, period, 1.0, scenario.deadline_s),
            FaultKind::MassOptOut => return self.force_opt_outs(scenario.tolerated_sharer_loss, &cells, period),
            FaultKind::CellOptOut | FaultKind::TotalOptOut => return self.force_opt_outs(1.0, &cells, period),
            FaultKind::CellOutage | FaultKind::TotalOutage => return self.reduce_bus_rate(0.0, &cells, period),
            FaultKind::CellPause => {
                for cell in cells.into_iter().map(Some) {
                    self.add_event(period.start, BusPause { cell });
                    self.add_event(period.end, BusResume { cell });
                }
                return;
            }
            FaultKind::CellInterference => {
                for cell in cells.into_iter().map(Some) {
                    self.add_event(period.start, BusLoss { cell, loss: 0.5 });
                    self.add_event(period.end, BusLoss { cell, loss: scenario.bus_loss });
                }
                return;
            }
            FaultKind::CellSlowdown => return self.reduce_bus_rate(0.25, &cells, period),
        };
        self.add_event(period.start, start_event);
        self.add_event(period.end, end_event);
    }

    pub(super) fn add_busiest_cell_outages(&mut self) {
        let options = self.options;
        self.sort_events();
        for fault in options.faults.iter().filter(|fault| fault.kind == FaultKind::BusiestCellOutage) {
            let period = fault.get_period(options.burst_s);
            let (mut phone_cells, mut requested_bytes) = (
                self.workload.phones.iter().map(|phone| phone.cell).collect::<Vec<_>>(),
                vec![0; options.cell_count as usize],
            );
            let past_events = self.workload.events.iter().filter(|event| event.time_s <= period.start);
            for event in past_events {
                if let Move { phone, cell, .. } = event.kind {
                    phone_cells[phone] = Some(cell);
                }
            }
            for (time_s, phone, clip) in self.workload.list_requests() {
                let is_recent = (period.start - options.deadline_s..=period.start).contains(&time_s);
                if let Some(cell) = phone_cells[phone].filter(|_| is_recent) {
                    requested_bytes[cell.0 as usize] += self.workload.clips[clip].size_bytes;
                }
            }
            let mut cells: Vec<_> = (0..options.cell_count).map(CellId).collect();
            cells.sort_by_key(|cell| Reverse(requested_bytes[cell.0 as usize]));
            cells.truncate(self.workload.scenario.count_tolerated_outages() as usize);
            self.reduce_bus_rate(0.0, &cells, period);
        }
    }

    /// Shifts `period` by up to `max_delay_s`.
    fn delay_period(&mut self, period: &Range<f64>, max_delay_s: f64) -> Range<f64> {
        let delay_s = self.rng.f64() * max_delay_s;
        round_time(period.start + delay_s)..round_time(period.end + delay_s)
    }

    /// A phone makes no request in the `idle_s` before its crash. Other phones make those, so the load stays the same.
    fn crash_sharers(&mut self, share: f64, period: Range<f64>, spread_s: f64, idle_s: f64) {
        for index in 0..self.attendees.len() {
            let downtime = self.delay_period(&period, spread_s);
            let attendee = &mut self.attendees[index];
            let has_overlap =
                attendee.downtimes.iter().any(|other| other.start <= downtime.end && downtime.start <= other.end);
            if self.rng.f64() < share && attendee.is_sharing_at(downtime.start) && !has_overlap {
                let phone = attendee.phone;
                attendee.idle_periods.push(downtime.start - idle_s..downtime.start);
                attendee.downtimes.push(downtime.clone());
                self.add_event(downtime.start, PhoneCrash { phone });
                self.add_event(downtime.end, PhoneRestart { phone });
            }
        }
    }

    fn force_opt_outs(&mut self, share: f64, cells: &[CellId], period: Range<f64>) {
        for index in 0..self.attendees.len() {
            let period = self.delay_period(&period, 1.0);
            if self.rng.f64() < share && cells.contains(&self.attendees[index].cell.get_value(period.start)) {
                self.attendees[index].forced_opt_outs.push(period);
            }
        }
    }

    fn reduce_bus_rate(&mut self, factor: f64, cells: &[CellId], period: Range<f64>) {
        let mbit_s = self.options.bus_mbit_s;
        for &cell in cells {
            self.add_event(period.start, BusRate { cell: Some(cell), mbit_s: mbit_s * factor });
            self.add_event(period.end, BusRate { cell: Some(cell), mbit_s });
        }
    }
}
