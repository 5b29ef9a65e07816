//! Tells from a workload's events whether a request met faults beyond the envelope of docs/guarantees.md.
//!
//! The result explains a late request and excuses none. Where the envelope gives no number, the limit is generous, so
//! that a doubtful case counts as inside.

use std::collections::VecDeque;

use xorcast_proto::CellId;

use super::TIME_RESOLUTION_S;
use crate::timeline::Timeline;
use crate::{Event, EventKind, Scenario, Workload};

/// The least time between the starts of two server faults, less the rounding of event times.
const MIN_SERVER_FAULT_INTERVAL_S: f64 = 9.0 - 0.002;
const MAX_RECEIVER_LOSS: f64 = 0.4;
/// Lossy or malicious phones are "a few" up to this count, and up to this share of the venue.
const FEW_PHONES: (usize, f64) = (5, 0.1);
/// The period over which the two following shares of the phones move.
const WALK_PERIOD_S: f64 = 20.0;
/// Movement up to this share is no fault.
const ORDINARY_MOVING_SHARE: f64 = 0.2;
const WALKING_SHARE: f64 = 0.6;
/// Moves within this time happen "at once".
const SUDDEN_MOVE_PERIOD_S: f64 = 1.0;

/// An exceeded limit.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
enum Excess {
    #[error("{0} servers have failed at once; the limit is 1")]
    FailedServers(usize),
    #[error("the only origin has failed")]
    FailedOrigin,
    #[error("two server faults are {0:.1} s apart; the limit is 9 s")]
    ServerFaultInterval(f64),
    #[error("a receiver loses {0} of its frames; the limit is {MAX_RECEIVER_LOSS}")]
    ReceiverLoss(f64),
    #[error("{0} phones are {1}; the limit is a few")]
    DefectivePhones(usize, &'static str),
    #[error("the radio or the sharers have failed in {0} of the cells; tolerated_cell_outages is {1}")]
    FailedCells(usize, usize),
    #[error("{count} phones move within {period_s} s; the limit is {limit}")]
    Moves { count: usize, period_s: f64, limit: usize },
    #[error("{0} coincides with {1}; the limit is one of them")]
    SimultaneousFaults(&'static str, &'static str),
    #[error("cell {cell} has {count} sharers among {phone_count} phones; tolerated_sharer_loss leaves {limit}")]
    Sharers { cell: CellId, count: usize, phone_count: usize, limit: usize },
}

#[derive(Clone, Copy)]
struct PhoneState {
    cell: Option<CellId>,
    is_sharing: bool,
    is_crashed: bool,
    is_paused: bool,
    is_malicious: bool,
    loss: Option<f64>,
}

#[derive(Clone, Copy, Default)]
struct CellState {
    phone_count: usize,
    sharer_count: usize,
    /// The sharers that are not suspended.
    running_sharer_count: usize,
    has_radio: bool,
    /// The bus's shortfall from `bus_mbit_s`, unless it only stalls.
    missing_mbit_s: f64,
    /// The bus's loss above `bus_loss`.
    excess_loss: f64,
    /// The radio is paused for longer than a stall.
    is_paused: bool,
}

impl CellState {
    fn count_phones(&self, share: f64) -> usize {
        (share * self.phone_count as f64) as usize
    }

    fn is_degraded(&self) -> bool {
        self.missing_mbit_s > 0.0 || self.excess_loss > 0.0 || self.is_paused
    }

    fn has_failed(&self, min_sharer_share: f64) -> bool {
        self.is_degraded() || self.sharer_count < self.count_phones(min_sharer_share)
    }
}

/// The venue after some of the workload's events.
struct VenueState<'a> {
    scenario: &'a Scenario,
    phones: Vec<PhoneState>,
    cells: Vec<CellState>,
    /// The times of the moves in the last [`WALK_PERIOD_S`].
    move_times: VecDeque<f64>,
    malicious_count: usize,
    /// The loss of each receiver that exceeds the bus's.
    receiver_losses: Vec<f64>,
    stopped_replica_count: usize,
    partitioned_replica_count: usize,
    crashed_origin_count: usize,
    last_server_fault_s: f64,
}

impl<'a> VenueState<'a> {
    fn new(workload: &'a Workload) -> Self {
        let build_state = |&crate::Phone { cell, is_sharing, .. }| PhoneState {
            cell,
            is_sharing,
            is_crashed: false,
            is_paused: false,
            is_malicious: false,
            loss: None,
        };
        let parameters = workload.scenario.build_parameters();
        let build_cell = |cell| CellState { has_radio: parameters.has_radio_in(CellId(cell)), ..CellState::default() };
        let mut venue = Self {
            scenario: &workload.scenario,
            phones: workload.phones.iter().map(build_state).collect(),
            cells: (0..workload.scenario.cell_count).map(build_cell).collect(),
            move_times: VecDeque::new(),
            malicious_count: 0,
            receiver_losses: Vec::new(),
            stopped_replica_count: 0,
            partitioned_replica_count: 0,
            crashed_origin_count: 0,
            last_server_fault_s: f64::NEG_INFINITY,
        };
        (0..venue.phones.len()).for_each(|phone| venue.count_phone(phone, 1));
        venue
    }

    /// Adds `phone` to its cell's counts if `change` is 1, and removes it if `change` is -1.
    fn count_phone(&mut self, phone: usize, change: isize) {
        let PhoneState { cell: Some(cell), is_sharing, is_crashed, is_paused, .. } = self.phones[phone] else { return };
        let cell = &mut self.cells[cell.0 as usize];
        cell.phone_count = cell.phone_count.strict_add_signed(change);
        let change = change * isize::from(is_sharing && !is_crashed);
        cell.sharer_count = cell.sharer_count.strict_add_signed(change);
        cell.running_sharer_count = cell.running_sharer_count.strict_add_signed(change * isize::from(!is_paused));
    }

    /// Returns the limit that the event itself exceeds, whatever the state after it.
    fn apply_event(&mut self, Event { time_s, kind }: Event, later_events: &[Event]) -> Option<Excess> {
        use EventKind::*;
        self.move_times.drain(..self.move_times.partition_point(|&move_s| move_s <= time_s - WALK_PERIOD_S));
        if let Some(phone) = kind.get_phone() {
            self.count_phone(phone, -1);
            self.apply_phone_event(phone, time_s, kind);
            self.count_phone(phone, 1);
        }
        let cell_count = self.cells.len();
        let get_indexes = |cell: Option<CellId>| cell.map_or(0..cell_count, |id| id.0 as usize..id.0 as usize + 1);
        let stall_end_s = time_s + self.scenario.tolerated_stall_s + TIME_RESOLUTION_S;
        let mut stall_events = later_events.iter().take_while(|event| event.time_s <= stall_end_s);
        match kind {
            BusPause { cell } | BusResume { cell } => {
                let is_paused =
                    kind == BusPause { cell } && !stall_events.any(|event| event.kind == BusResume { cell });
                self.cells[get_indexes(cell)].iter_mut().for_each(|cell| cell.is_paused = is_paused);
            }
            BusLoss { cell, loss } => self.cells[get_indexes(cell)]
                .iter_mut()
                .for_each(|cell| cell.excess_loss = (loss - self.scenario.bus_loss).max(0.0)),
            BusRate { cell, mbit_s } => {
                let is_full_rate = |mbit_s| mbit_s >= self.scenario.bus_mbit_s;
                let is_stall = stall_events.any(
                    |event| matches!(event.kind, BusRate { cell: other, mbit_s } if other == cell && is_full_rate(mbit_s)),
                );
                let missing_mbit_s = if is_stall { 0.0 } else { (self.scenario.bus_mbit_s - mbit_s).max(0.0) };
                self.cells[get_indexes(cell)].iter_mut().for_each(|cell| cell.missing_mbit_s = missing_mbit_s);
            }
            CoordinatorCrash { .. } | CoordinatorPause { .. } => self.stopped_replica_count += 1,
            CoordinatorPartition { .. } => self.partitioned_replica_count += 1,
            OriginCrash { .. } => self.crashed_origin_count += 1,
            CoordinatorRecover { .. } => self.stopped_replica_count = 0,
            CoordinatorHeal => self.partitioned_replica_count = 0,
            OriginRecover => self.crashed_origin_count = 0,
            _ => {}
        }
        if !matches!(kind, CoordinatorCrash { .. } | CoordinatorPause { .. } | CoordinatorPartition { .. }) {
            return None;
        }
        let interval_s = time_s - std::mem::replace(&mut self.last_server_fault_s, time_s);
        (interval_s < MIN_SERVER_FAULT_INTERVAL_S).then_some(Excess::ServerFaultInterval(interval_s))
    }

    fn apply_phone_event(&mut self, phone: usize, time_s: f64, kind: EventKind) {
        use EventKind::*;
        let state = &mut self.phones[phone];
        match kind {
            OptOut { .. } | OptIn { .. } => state.is_sharing = matches!(kind, OptIn { .. }),
            PhoneCrash { .. } | PhoneRestart { .. } => {
                (state.is_crashed, state.is_paused) = (matches!(kind, PhoneCrash { .. }), false)
            }
            PhonePause { .. } | PhoneResume { .. } => state.is_paused = matches!(kind, PhonePause { .. }),
            Move { cell, .. } => {
                self.move_times.extend(state.cell.replace(cell).filter(|&previous| previous != cell).map(|_| time_s))
            }
            PhoneMalicious { .. } => {
                self.malicious_count += usize::from(!std::mem::replace(&mut state.is_malicious, true))
            }
            PhoneLoss { loss, .. } => {
                state.loss = Some(loss).filter(|&loss| loss > self.scenario.bus_loss);
                self.receiver_losses = self.phones.iter().filter_map(|phone| phone.loss).collect();
            }
            _ => {}
        }
    }

    /// Returns the share of a cell's phones that transmit after `fraction` of the tolerated sharer loss.
    fn get_sharer_share(&self, fraction: f64) -> f64 {
        (1.0 - self.scenario.forecast_refusal_share) * (1.0 - fraction * self.scenario.tolerated_sharer_loss)
    }

    fn count_phones(&self, share: f64) -> usize {
        (share * self.phones.len() as f64).ceil() as usize
    }

    fn find_server_excess(&self) -> Option<Excess> {
        match self.stopped_replica_count + self.partitioned_replica_count + self.crashed_origin_count {
            _ if self.crashed_origin_count > 0 && self.scenario.origin_count == 1 => Some(Excess::FailedOrigin),
            count @ 2.. => Some(Excess::FailedServers(count)),
            _ => None,
        }
    }

    fn find_defect_excess(&self) -> Option<Excess> {
        let max_loss = self.receiver_losses.iter().copied().fold(0.0, f64::max);
        let counts = [(self.receiver_losses.len(), "lossy"), (self.malicious_count, "malicious")];
        let excess = counts.into_iter().find(|&(count, _)| count > FEW_PHONES.0.max(self.count_phones(FEW_PHONES.1)));
        let excess = excess.map(|(count, defect)| Excess::DefectivePhones(count, defect));
        excess.or((max_loss > MAX_RECEIVER_LOSS).then_some(Excess::ReceiverLoss(max_loss)))
    }

    fn find_move_excess(&self, time_s: f64) -> Option<Excess> {
        let share_per_second = (WALKING_SHARE + ORDINARY_MOVING_SHARE) / WALK_PERIOD_S;
        [SUDDEN_MOVE_PERIOD_S, WALK_PERIOD_S].into_iter().find_map(|period_s| {
            let count = self.move_times.len() - self.move_times.partition_point(|&move_s| move_s <= time_s - period_s);
            let limit = self.count_phones(self.scenario.tolerated_moving_share + share_per_second * period_s);
            (count > limit).then_some(Excess::Moves { count, period_s, limit })
        })
    }

    /// Tests the faults of which the envelope has one at a time. A cell below `min_sharer_share` counts as failed.
    fn find_peer_excess(&self, min_sharer_share: f64) -> Option<Excess> {
        let radio_cells = self.cells.iter().filter(|cell| cell.has_radio);
        let working_cells = radio_cells.clone().filter(|cell| !cell.has_failed(min_sharer_share));
        let failed_count = radio_cells.count() - working_cells.clone().count();
        let tolerated_count = self.scenario.count_tolerated_outages() as usize;
        if failed_count > tolerated_count {
            return Some(Excess::FailedCells(failed_count, tolerated_count));
        }
        let sharer_count: usize = working_cells.clone().map(|cell| cell.sharer_count).sum();
        let normal_count: usize = working_cells.map(|cell| cell.count_phones(self.get_sharer_share(2.0 / 3.0))).sum();
        let moving_share = ORDINARY_MOVING_SHARE.max(self.scenario.tolerated_moving_share);
        let faults = [
            (sharer_count < normal_count, "a sharer loss"),
            (failed_count > 0, "a cell outage"),
            (self.move_times.len() > self.count_phones(moving_share), "a walk"),
        ];
        let mut names = faults.into_iter().filter_map(|(is_active, name)| is_active.then_some(name));
        Some(Excess::SimultaneousFaults(names.next()?, names.next()?))
    }

    /// Returns what concerns every request. A cell that is a little short of sharers concerns only its own.
    fn find_venue_excess(&self, time_s: f64) -> Option<Excess> {
        self.find_server_excess()
            .or_else(|| self.find_defect_excess().filter(|_| self.cells.iter().any(|cell| cell.has_radio)))
            .or_else(|| self.find_move_excess(time_s))
            .or_else(|| self.find_peer_excess(self.get_sharer_share(1.0) / 2.0))
    }

    /// Returns the excess if `cell` has too few sharers, and cannot count as a tolerated outage.
    fn find_sharer_excess(&self, cell: CellId) -> Option<Excess> {
        let (state, min_share) = (self.cells[cell.0 as usize], self.get_sharer_share(1.0));
        let (count, limit) = (state.sharer_count, state.count_phones(min_share));
        let is_excess = state.has_radio && count < limit && self.find_peer_excess(min_share).is_some();
        is_excess.then_some(Excess::Sharers { cell, count, phone_count: state.phone_count, limit })
    }
}

/// The limits that a workload exceeds, by time.
pub(super) struct ExcessHistory {
    venue: Timeline<Option<(f64, Excess)>>,
    /// The opt-outs and crashes that leave each cell with too few sharers.
    sharer_losses: Vec<Vec<(f64, Excess)>>,
    /// Whether each cell has a sharer that is running.
    has_sharers: Vec<Timeline<bool>>,
}

impl ExcessHistory {
    pub fn new(workload: &Workload) -> Self {
        let mut state = VenueState::new(workload);
        let (mut venue, mut sharer_losses) = (Timeline::new(None), vec![Vec::new(); state.cells.len()]);
        let mut has_sharers =
            Vec::from_iter(state.cells.iter().map(|cell| Timeline::new(cell.running_sharer_count > 0)));
        for (index, &event) in workload.events.iter().enumerate() {
            let (time_s, later_events) = (event.time_s, &workload.events[index + 1..]);
            venue.push(time_s, state.apply_event(event, later_events).map(|excess| (time_s, excess)));
            if later_events.first().is_none_or(|next| next.time_s > time_s) {
                venue.push(time_s, state.find_venue_excess(time_s).map(|excess| (time_s, excess)));
                for (timeline, cell) in has_sharers.iter_mut().zip(&state.cells) {
                    if timeline.get_value(time_s) != (cell.running_sharer_count > 0) {
                        timeline.push(time_s, cell.running_sharer_count > 0);
                    }
                }
            }
            if let EventKind::OptOut { phone } | EventKind::PhoneCrash { phone } = event.kind
                && let Some(cell) = state.phones[phone].cell
            {
                sharer_losses[cell.0 as usize].extend(state.find_sharer_excess(cell).map(|excess| (time_s, excess)));
            }
        }
        Self { venue, sharer_losses, has_sharers }
    }

    /// Returns each cell's `bus_rates`, with 0 while it has no running sharer.
    pub fn apply_sharer_losses(&self, bus_rates: &[Timeline<f64>]) -> Vec<Timeline<f64>> {
        let outage = Timeline::new(0.0);
        let cells = self.has_sharers.iter().zip(bus_rates);
        cells.map(|(cell, rates)| cell.select_values(|has_sharers| if has_sharers { rates } else { &outage })).collect()
    }

    /// Describes a limit that is exceeded between `start_s` and `end_s` for a request whose phone is in `cells`.
    pub fn describe_excess(&self, start_s: f64, end_s: f64, cells: &Timeline<CellId>) -> Option<String> {
        let losses = cells.list_values(start_s, end_s).flat_map(|cell| &self.sharer_losses[cell.0 as usize]);
        let losses = losses.copied().filter(|(time_s, _)| (start_s..=end_s).contains(time_s));
        let worst_loss = losses.min_by_key(|(_, excess)| match *excess {
            Excess::Sharers { count, .. } => count,
            _ => usize::MAX,
        });
        let (time_s, excess) = worst_loss.or_else(|| self.venue.list_values(start_s, end_s).flatten().next())?;
        Some(format!("at {time_s:.1} s, {excess}"))
    }
}
