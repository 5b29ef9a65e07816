//! A cell's schedule, which rounds and grants execute, and why an accepted request meets its deadline.
//!
//! The schedule is computed once per round from what has been measured. It divides each segment's remainder between the
//! bus and the origin, in three [`Class`]es. Two lists of the same demands define the first two: in the order of the
//! deadlines, and in the order of the times at which players need them.
//!
//! 1. **Admission** accepts a request only if, in every scenario of the fault envelope, plain multicast in deadline
//!    order and 80% of the origin finish all accepted requests before their delivery deadlines, with time to spare
//!    for takeovers ([`xorcast_admission`]). Its commit books that rate.
//! 2. **A round** may send anything while every prefix of the deadline list has slack. Otherwise it first sends what
//!    shortens the tight prefix, so XORs and playback never take the bus behind plain multicast
//!    ([`crate::obligation`]). While the origin has slack, they may take half of one takeover's time.
//! 3. **Grants** give the origin what the deadline list leaves to it, at the rate that finishes it, which is at most the
//!    booked one over the headroom. The origin serves them in deadline order, and preempts every other grant for them
//!    ([`crate::grants`]).
//! 4. **After a fault**, the measurements change, and 2 and 3 execute the schedule that 1 has tested for that scenario.
//!    Until then pacing keeps requests about as far along as the booking assumes ([`Demand::is_paced`]), cells rebook twice a second, and
//!    admission stops while a scenario is over its limit. This step is statistical: the headroom absorbs the drift,
//!    and after it the bus's time for takeovers does ([`OriginLoad::Overloaded`]).
//! 5. **The phone** fetches what it still lacks after its delivery deadline, or has no planner for, by itself. The
//!    schedule counts those pieces as undelivered, so they are the ones that 1 has booked.

use std::borrow::Cow;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use xorcast_admission::time_budget::{FAULT_GAP_S, get_usable_time_s};
use xorcast_admission::{Conditions, Demand, Envelope, FlowMaxima, Scenario, Work, compute_schedule};

use crate::bus_clock::{BusClock, ROUND_DURATION};
use crate::cell::Cell;
use crate::obligation::{Obligation, find_bus_obligation};
use crate::request::RequestSlot;
use crate::segments::Part;
use crate::weights::PACING_BACKLOG_SHARE;

/// With less time left than this, a requester fetches its shortfall itself instead of waiting for a broadcast,
/// and lost pieces are repeated rather than replaced by new ones from the origin.
pub const MIN_RELAY_TIME_S: f64 = 1.0;
/// From planning a grant until the report of its pieces, when the origin is busy.
pub const GRANT_TIME_S: f64 = 0.4;
/// The origin drops a preemptible grant that it has not started within this time.
pub const PREEMPTIBLE_LIFETIME: Duration = Duration::from_millis(1200);
/// Only work that is due later than this can wait for the outcome of a grant, and be planned again if it fails.
pub const OUTCOME_TIME_S: f64 = PREEMPTIBLE_LIFETIME.as_secs_f64() + GRANT_TIME_S;
/// Grants are signed and wake a phone, so few have fewer pieces than this.
pub const MIN_GRANT_PIECES: f64 = 8.0;
/// A grant that only measures a link. A phone needs two pieces after its first read.
pub const PROBE_PIECES: f64 = 3.0;
/// The pieces that a sharer loss would leave to the origin may exceed their even pace by this factor.
const MAX_PACE_LAG: f64 = 1.6;
/// A smaller difference of two piece counts is no work.
const ROUNDING_ERROR: f64 = 1e-6;
/// The segments that decide when playback starts. They are about 5% of a clip of 60 s.
const STARTUP_SEGMENT_COUNT: usize = 2;
/// Work is bound by its link from this share of what the link carries in time.
const LINK_BOUND_SHARE: f64 = 0.95;
/// A segment that is due sooner than this cannot count on XOR partners.
const PARTNER_TIME_S: f64 = 3.0;
/// A round serves at least this many transmissions of a tight playback time, because each obligation costs a ranking.
const MIN_PLAYBACK_COUNT: usize = 16;

/// What the venue's deadlines need from the origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OriginLoad {
    /// It could make up for a slower bus, even after the tolerated sharer loss.
    Slack,
    Booked,
    /// More than its cap, so it cannot give a bus its time reserve back.
    Overloaded,
}

/// In descending priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Booked, and never preempted.
    Deadline,
    /// A player would wait for it.
    Playback,
    /// It saves airtime, or time.
    Spare,
}

/// Pieces that the origin should send for one segment, including those of its open grants.
#[derive(Clone, Copy, Debug)]
pub struct OriginWork {
    pub part: Part,
    pub class: Class,
    pub piece_count: f64,
    /// Whether one phone fetches them for all requesters of the clip.
    pub is_relayed: bool,
    /// Whether no sharer holds them, so that the phone which fetches them becomes their source.
    pub is_shortfall: bool,
    /// Whether no other phone could fetch them, so that even an unmeasured link must carry them.
    pub is_link_required: bool,
    /// Whether the phone's link cannot carry more than this work in time, so that each moment of an idle link is lost.
    pub is_link_bound: bool,
    /// Whether it is booked work that the start of playback waits for. It is issued ahead of the cell's pace.
    pub is_starting_playback: bool,
    /// Time until the origin must have sent them.
    pub time_left_s: f64,
    /// The airtime that relayed pieces need after that.
    pub airtime_s: f64,
    /// The pieces of this and all earlier work of the class, counting a relayed piece once.
    total_count: f64,
}

impl OriginWork {
    /// Returns direct work for `demand` that adds nothing to the pace of its class.
    fn new(demand: &Demand, class: Class, piece_count: f64, time_left_s: f64) -> Self {
        Self {
            part: demand.into(),
            class,
            piece_count,
            is_relayed: false,
            is_shortfall: demand.shortfall > 0.0,
            is_link_required: false,
            is_link_bound: false,
            is_starting_playback: false,
            time_left_s,
            airtime_s: 0.0,
            total_count: 0.0,
        }
    }

    /// Returns the constant rate that finishes this and all earlier work of the class in time.
    pub fn get_needed_rate(&self) -> f64 {
        self.total_count / get_usable_time_s(self.time_left_s).max(GRANT_TIME_S)
    }
}

#[derive(Debug)]
pub struct CellSchedule {
    /// What is left of each segment, in the order of the deadlines.
    pub demands: Vec<Demand>,
    /// The airtime of plain multicast, as a share of the venue's deadline.
    pub backlog_share: f64,
    /// By class, and within it in the order of service.
    pub origin_work: Vec<OriginWork>,
    /// The requests for which the round has found no sender, although the schedule has counted on one.
    pub unserved_requests: Vec<RequestSlot>,
    /// The bus's part of `demands`, in the order of the deadlines and of the due times.
    bus_demands: [Vec<Demand>; 2],
    /// The next second's parts of the paced demands that lag. Admission has left them airtime before every deadline.
    overdue_steps: Vec<Demand>,
    /// For each of `bus_demands`.
    conditions: [Conditions; 2],
    round_duration: Duration,
}

impl CellSchedule {
    pub fn new(cell: &Cell, clock: &BusClock, demands: Vec<Demand>, origin_load: OriginLoad) -> Self {
        let (envelope, conditions) = (cell.envelope, clock.get_conditions(0.0));
        // The origin starts only when a fault, or playback, has used a part of the time for takeovers. An overloaded
        // origin is left to what no sharer holds, until the bus has used the time of all three takeovers. Only one with
        // slack restores the reserve for a stall of the radio.
        let gap_count = if origin_load == OriginLoad::Overloaded { 3.0 } else { 0.5 };
        let rescue_conditions = clock.get_conditions(gap_count * FAULT_GAP_S);
        let relax_demand = |demand: &Demand| match origin_load {
            OriginLoad::Slack => *demand,
            OriginLoad::Booked => demand.without_radio_reserve(),
            // It could not make up for an early request whose airtime goes to later ones with more receivers.
            OriginLoad::Overloaded => Demand { receiver_count: 1.0, ..demand.without_radio_reserve() },
        };
        let is_relaxed = |demand: &Demand| origin_load == OriginLoad::Overloaded || demand.radio_reserve_s > 0.0;
        let rescued = match origin_load != OriginLoad::Slack && demands.iter().any(is_relaxed) {
            true => Cow::from_iter(demands.iter().map(relax_demand)),
            false => Cow::from(&demands),
        };
        let works = compute_schedule(&envelope, rescue_conditions, Scenario::Nominal, &rescued);
        let transmission_count: f64 = works.iter().map(|work| work.transmission_count).sum();
        let backlog_share = transmission_count / conditions.bus_rate / cell.parameters.deadline_s;
        // What no link carries stays on the bus, late.
        let overflow_counts = works.iter().zip(&demands).map(count_deliverable_overflow);
        // After the delivery deadline, waiting for the outcome of ordered transmissions would use the stall reserve.
        let add_unconfirmed_pieces = |(demand, overflow_count): (&Demand, f64)| {
            let is_overdue = origin_load != OriginLoad::Overloaded && demand.without_radio_reserve().time_left_s <= 0.0;
            let added_count = f64::from(is_overdue) * demand.in_flight_count;
            (Demand { piece_count: demand.piece_count + added_count, ..*demand }, overflow_count + added_count)
        };
        let origin_demands = demands.iter().zip(overflow_counts.clone()).map(add_unconfirmed_pieces);
        let mut origin_work = list_origin_work(conditions, Class::Deadline, origin_demands);
        add_undeliverable_work(&mut origin_work, works.iter().zip(&demands));
        extend_link_bound_work(cell, &mut origin_work);
        // Larger work, or any at an origin without slack, would delay the cell's grants for earlier deadlines.
        let max_startup_count = f64::from(origin_load == OriginLoad::Slack) * envelope.origin_share_rate * GRANT_TIME_S;
        origin_work.iter_mut().for_each(|work| work.is_starting_playback &= work.piece_count <= max_startup_count);
        let (mut by_deadline, gain) = (demands.clone(), cell.get_playback_gain());
        for (demand, overflow_count) in by_deadline.iter_mut().zip(overflow_counts) {
            if demand.time_left_s > OUTCOME_TIME_S {
                demand.bus_piece_count = (demand.bus_piece_count - overflow_count).max(0.0);
            }
        }
        let mut by_due_time = sort_by_due_time(&by_deadline, gain);
        origin_work.extend(list_early_work(&envelope, clock, &by_due_time));
        if envelope.origin_share_rate > 0.0 {
            origin_work.extend(list_probes(&demands, backlog_share > PACING_BACKLOG_SHARE));
            origin_work.sort_by_key(|work| work.class);
        }
        let steps = by_deadline.iter().filter(|_| origin_load != OriginLoad::Slack).filter_map(|demand| {
            let peak_count = cell.requests[demand.request].segments[demand.segment].peak_exposed_count;
            find_pace_step(demand, peak_count, cell.parameters.deadline_s)
        });
        let (overdue_steps, steps): (Vec<_>, Vec<_>) = steps.partition(|step| step.is_paced && step.due_in_s == 0.0);
        if !steps.is_empty() {
            by_due_time = sort_by_due_time(by_deadline.iter().chain(&steps), gain);
        }
        if backlog_share > PACING_BACKLOG_SHARE && cell.tuning.uses_spare_origin {
            origin_work.extend(list_costly_work(cell, &demands));
        }
        let conditions = [if origin_load == OriginLoad::Slack { rescue_conditions } else { conditions }, conditions];
        // An obligation leaves the time for a round of the usual duration.
        let excess_s = (clock.round_duration - ROUND_DURATION).as_secs_f64();
        let conditions = conditions.map(|usual| Conditions { extra_time_s: usual.extra_time_s - excess_s, ..usual });
        let bus_demands = [by_deadline, by_due_time];
        Self {
            demands,
            backlog_share,
            origin_work,
            unserved_requests: Vec::new(),
            bus_demands,
            overdue_steps,
            conditions,
            round_duration: clock.round_duration,
        }
    }

    /// Returns the most pressing obligation, after limiting each segment to the transmissions that it can still use.
    /// No result of `count_usable` may exceed that of an earlier call.
    pub fn find_obligation(&mut self, count_usable: impl Fn(Part) -> usize) -> Option<Obligation> {
        if !self.overdue_steps.is_empty() {
            let (steps, mut flows) = (std::mem::take(&mut self.overdue_steps), FlowMaxima::default());
            let rate: f64 = steps.iter().map(|step| flows.raise_flow(step.flow, step.count_transmissions())).sum();
            let transmission_count = (MAX_PACE_LAG * rate * self.round_duration.as_secs_f64()).ceil() as usize;
            return Some(Obligation { transmission_count, targets: steps.into_iter().map(|step| (step, 0)).collect() });
        }
        let limit_demands = |demands: &mut [Demand]| {
            for demand in demands.iter_mut().filter(|demand| !demand.is_deferred) {
                let usable_count = count_usable(Part::from(&*demand)) as f64 * demand.delivery_ratio;
                demand.bus_piece_count = demand.bus_piece_count.min(usable_count);
            }
        };
        let find = |class: Class, demands: &[Demand]| find_bus_obligation(self.conditions[class as usize], demands);
        let [by_deadline, by_due_time] = &mut self.bus_demands;
        limit_demands(by_deadline);
        let Some(obligation) = find(Class::Deadline, by_deadline) else {
            // The demands only shrink during a round, so the deadlines keep their slack.
            by_deadline.clear();
            limit_demands(by_due_time);
            let obligation = find(Class::Playback, by_due_time)?;
            return Some(Obligation {
                transmission_count: obligation.transmission_count.max(MIN_PLAYBACK_COUNT),
                ..obligation
            });
        };
        let targets = sort_by_due_time(obligation.targets.iter().map(|(target, _)| target), 1.0);
        Some(obligation.restrict_targets(find(Class::Playback, &targets)))
    }

    /// Leaves the targets of `obligation`, which no sharer can serve, to the origin.
    pub fn remove_targets(&mut self, obligation: &Obligation) {
        let targets = self.bus_demands.iter_mut().flatten().filter(|demand| obligation.has_target(demand));
        targets.for_each(|demand| demand.bus_piece_count = 0.0);
        self.unserved_requests.extend(obligation.targets.iter().map(|(target, _)| target.request));
    }
}

/// Returns `demands` with their due times as their deadlines. The time after [`PARTNER_TIME_S`] counts `gain` times.
pub fn sort_by_due_time<'a>(demands: impl IntoIterator<Item = &'a Demand>, gain: f64) -> Vec<Demand> {
    let scale_time = |time_s: f64| time_s + (gain - 1.0) * (time_s - PARTNER_TIME_S).max(0.0);
    // A demand is too large to move in each step of a sort.
    let mut order = Vec::from_iter(demands.into_iter().map(|demand| (scale_time(demand.due_in_s), demand)));
    order.sort_by(|left, right| left.0.total_cmp(&right.0));
    let set_deadline = |(time_left_s, demand): (f64, &Demand)| Demand {
        time_left_s,
        is_paced: false,
        link_deficit: demand.link_deficit.max(demand.playback_link_deficit),
        ..*demand
    };
    order.into_iter().map(set_deadline).collect()
}

/// Returns the next second's part of `demand`, due when its need after a sharer loss would exceed the booked pace.
/// `peak_count` is the highest value of that need so far.
fn find_pace_step(demand: &Demand, peak_count: f64, deadline_s: f64) -> Option<Demand> {
    let paced_time_s = deadline_s * demand.shortfall_after_loss / (MAX_PACE_LAG * peak_count);
    let due_in_s = (demand.time_left_s - paced_time_s).max(0.0);
    let bus_piece_count = demand.bus_piece_count / demand.time_left_s.max(1.0);
    (demand.shortfall_after_loss >= demand.shortfall + 1.0 && due_in_s < demand.due_in_s).then_some(Demand {
        due_in_s,
        bus_piece_count,
        paired_count: 0.0,
        ..*demand
    })
}

/// An unmeasured link may carry the overflow, and its first grant tells.
fn count_deliverable_overflow((work, demand): (&Work, &Demand)) -> f64 {
    (work.overflow_count - f64::from(demand.is_link_measured) * work.undeliverable_count).max(0.0)
}

/// Lists a small grant for each request whose link is unknown, and which may need it. Its pieces are due last.
/// Only a shortfall makes it as urgent as a player's pieces.
fn list_probes(demands: &[Demand], is_bus_loaded: bool) -> impl Iterator<Item = OriginWork> {
    // Each request's last demand, and whether a sharer loss would leave it a shortfall, in the order of the first ones.
    let (mut requests, mut indexes) = (Vec::new(), FxHashMap::default());
    for demand in demands.iter().filter(|demand| !demand.is_link_measured) {
        let index = *indexes.entry(demand.request).or_insert(requests.len());
        requests.resize(requests.len().max(index + 1), (demand, false));
        requests[index] = (demand, requests[index].1 || demand.shortfall_after_loss > 0.0);
    }
    requests.retain(|(last, _)| last.is_reachable && last.link_deficit > 0.0);
    requests.into_iter().filter_map(move |(last, is_exposed)| {
        let is_needed = is_bus_loaded || is_exposed;
        let class = if last.shortfall > 0.0 { Class::Playback } else { Class::Spare };
        let work = OriginWork::new(last, class, PROBE_PIECES, OUTCOME_TIME_S);
        (is_needed && last.piece_count >= MIN_GRANT_PIECES).then_some(work)
    })
}

/// Lists what the bus has no time for, and what no sharer holds.
fn list_origin_work(
    conditions: Conditions,
    class: Class,
    overflowing_demands: impl Iterator<Item = (Demand, f64)>,
) -> Vec<OriginWork> {
    let (mut works, mut relayed_flows) = (Vec::new(), FlowMaxima::default());
    let (mut total_count, mut relayed_sum) = (0.0, 0.0);
    for (ref demand, overflow_count) in overflowing_demands {
        if overflow_count == 0.0 && demand.shortfall == 0.0 {
            continue;
        }
        let has_time = class != Class::Deadline || demand.time_left_s > MIN_RELAY_TIME_S || demand.link_deficit > 0.0;
        let (relayed_count, direct_count) = match has_time && demand.is_reachable {
            true if demand.is_shortfall_relayed => ((demand.shortfall - overflow_count).max(0.0), overflow_count),
            true if demand.count_relayed_pieces() >= (demand.shortfall / 2.0).clamp(ROUNDING_ERROR, 1.0) => {
                let relayed_count = demand.count_relayed_pieces();
                ((relayed_count - overflow_count).max(0.0), overflow_count + demand.shortfall - relayed_count)
            }
            _ => (0.0, (overflow_count + demand.shortfall).min(demand.piece_count.max(demand.shortfall))),
        };
        let added_count = relayed_flows.raise_flow(demand.flow, relayed_count / demand.delivery_ratio);
        relayed_sum += added_count;
        total_count += added_count + direct_count;
        let is_link_bound = class == Class::Deadline
            && demand.link_deficit > 0.0
            && direct_count >= LINK_BOUND_SHARE * (demand.piece_count - demand.link_deficit)
            && ((overflow_count > 0.0 && demand.is_link_measured) || !demand.is_reachable);
        for (piece_count, is_relayed) in [(relayed_count, true), (direct_count, false)] {
            let airtime_s = f64::from(is_relayed) * relayed_sum / conditions.bus_rate;
            let (part, is_shortfall, time_left_s) =
                (demand.into(), demand.shortfall > 0.0, demand.time_left_s - airtime_s);
            let work = OriginWork {
                part,
                class,
                piece_count,
                is_relayed,
                is_shortfall,
                is_link_required: !demand.is_reachable,
                is_link_bound,
                is_starting_playback: class == Class::Deadline
                    && demand.is_reachable
                    && overflow_count == 0.0
                    && demand.segment < STARTUP_SEGMENT_COUNT
                    && demand.due_in_s < OUTCOME_TIME_S.min(demand.time_left_s / 2.0),
                time_left_s,
                airtime_s,
                total_count,
            };
            works.extend((piece_count > ROUNDING_ERROR).then_some(work));
        }
    }
    works
}

/// Offers each measured link all that the bus has no time for. The link's window limits the grants, so it carries more
/// than the share that the schedule counts on. A link that this saturates is first offered its phone's earlier deadlines,
/// which would otherwise wait behind the later pieces if the bus fails. `schedule` and `works` are in deadline order.
fn add_undeliverable_work<'a>(
    works: &mut Vec<OriginWork>,
    schedule: impl Iterator<Item = (&'a Work, &'a Demand)> + Clone,
) {
    let saturating = schedule.clone().filter(|&pair| pair.0.overflow_count - count_deliverable_overflow(pair) >= 1.0);
    let saturated_times_s = FxHashMap::from_iter(saturating.map(|(_, demand)| (demand.phone, demand.time_left_s)));
    let (mut position, mut late_count) = (0, 0.0);
    for (work, demand) in schedule {
        let part = Part::from(demand);
        position += works[position..].iter().take_while(|other| other.part == part).count();
        let deliverable_count = count_deliverable_overflow((work, demand));
        // What no link carries stays on the bus, and takes the airtime that `schedule` has given to later demands.
        let is_displaced =
            late_count >= 1.0 && work.bus_slack < 0.0 && demand.is_link_measured && demand.link_deficit > 0.0;
        late_count += work.overflow_count - deliverable_count;
        let is_earlier = saturated_times_s.get(&demand.phone).is_some_and(|&time_s| demand.time_left_s < time_s);
        let offered_count = if is_displaced || is_earlier { demand.bus_piece_count } else { work.overflow_count };
        let added_count = offered_count - deliverable_count;
        if added_count < 1.0 || !demand.is_reachable {
            continue;
        }
        if !works[..position].last().is_some_and(|last| last.part == part && !last.is_relayed) {
            works.insert(position, OriginWork::new(demand, Class::Deadline, 0.0, demand.time_left_s));
            position += 1;
        }
        let direct = &mut works[position - 1];
        (direct.piece_count, direct.is_link_bound) = (direct.piece_count + added_count, true);
    }
}

/// Marks all direct work of a phone as link-bound if some is, so that its requests use the link in deadline order.
/// After the loss of a radio, so does that of a link that is unmeasured or needs half of its time, because a takeover
/// or a busy origin could take the remainder. Direct work with a tight deadline on its channel is link-bound too.
fn extend_link_bound_work(cell: &Cell, works: &mut [OriginWork]) {
    let is_bound = |work: &&OriginWork| {
        let request = &cell.requests[work.part.request];
        let is_tight = |rate| 2.0 * request.sum_remaining() > rate * work.time_left_s;
        work.is_link_bound
            || (work.is_link_required
                && cell.is_on_bus(request)
                && cell.get_link(request.phone).piece_rate.is_none_or(is_tight))
    };
    let get_phone = |work: &OriginWork| cell.requests[work.part.request].phone;
    let phones: FxHashSet<_> = works.iter().filter(is_bound).map(get_phone).collect();
    for work in works.iter_mut() {
        let is_bound = phones.contains(&get_phone(work)) || cell.is_channel_tight(get_phone(work), work.time_left_s);
        work.is_link_bound = is_bound && !work.is_relayed;
    }
}

/// Lists what players need from the origin, and then the rest of what no sharer holds.
fn list_early_work(envelope: &Envelope, clock: &BusClock, by_due_time: &[Demand]) -> impl Iterator<Item = OriginWork> {
    // A player needs no time for takeovers.
    let conditions = clock.get_conditions(FAULT_GAP_S);
    let works = compute_schedule(envelope, conditions, Scenario::Nominal, by_due_time);
    // The bus carries a shortfall once for all of its requesters, however late.
    let get_overflow = |(work, demand): (&Work, &Demand)| {
        if demand.shortfall > 0.0 { 0.0 } else { count_deliverable_overflow((work, demand)) }
    };
    let divide_demand = |(work, demand): (&Work, &Demand)| {
        if !clock.is_interrupted() || demand.due_in_s > OUTCOME_TIME_S {
            return (*demand, get_overflow((work, demand)));
        }
        // What is needed soon cannot wait for such a bus, and neither can the pieces that have been ordered for it.
        let piece_count = demand.piece_count + demand.in_flight_count;
        (Demand { piece_count, ..*demand }, (piece_count - demand.shortfall).max(0.0))
    };
    let mut works = list_origin_work(conditions, Class::Playback, works.iter().zip(by_due_time).map(divide_demand));
    // Work that the cell's part of the origin could still do later only saves time.
    let is_pressing =
        |work: &OriginWork| work.total_count > envelope.origin_share_rate * (work.time_left_s - MIN_RELAY_TIME_S);
    let pressing_count = works.iter().rposition(is_pressing).map_or(0, |index| index + 1);
    works[pressing_count..].iter_mut().for_each(|work| work.class = Class::Spare);
    works.into_iter().filter(|work| work.class == Class::Playback || work.is_shortfall)
}

/// Lists the segments whose pieces cost the most airtime first.
fn list_costly_work<'a>(cell: &Cell, demands: &'a [Demand]) -> impl Iterator<Item = OriginWork> {
    let evaluate_demand = |demand: &'a Demand| {
        let (request, piece_count) = (&cell.requests[demand.request], cell.count_exclusive_pieces(demand.into()));
        let value = demand.airtime_price / demand.delivery_ratio / (1.0 + cell.clips[request.clip].expected_overlap);
        (piece_count >= MIN_GRANT_PIECES).then_some((value, demand, piece_count))
    };
    let demands = demands.iter().filter(|demand| demand.shortfall == 0.0 && demand.due_in_s > 2.0 * OUTCOME_TIME_S);
    let mut works = Vec::with_capacity(demands.size_hint().1.unwrap_or(0));
    works.extend(demands.filter_map(evaluate_demand));
    works.sort_by(|left, right| right.0.total_cmp(&left.0));
    works.into_iter().map(|(_, demand, piece_count)| OriginWork::new(demand, Class::Spare, piece_count, f64::INFINITY))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// journal/bugs/late-long-plays.md
    #[test]
    fn saturated_link_is_offered_the_earlier_deadlines_of_its_phone_first() {
        let create_demand = |phone, segment| Demand {
            request: phone,
            phone,
            segment,
            time_left_s: 5.0 + segment as f64,
            bus_piece_count: 20.0,
            is_link_measured: true,
            is_reachable: true,
            ..Demand::default()
        };
        let demands = [create_demand(0, 0), create_demand(1, 0), create_demand(0, 1), create_demand(0, 2)];
        let (mut schedule, mut works) = ([Work::default(); 4], Vec::new());
        schedule[2] = Work { overflow_count: 15.0, undeliverable_count: 15.0, ..Work::default() };
        add_undeliverable_work(&mut works, schedule.iter().zip(&demands));
        let offers = Vec::from_iter(works.iter().map(|work| (work.part.request, work.part.segment, work.piece_count)));
        assert_eq!(offers, [(0, 0, 20.0), (0, 1, 15.0)]);
    }

    #[test]
    fn growing_need_after_a_sharer_loss_obliges_the_bus_to_its_request() {
        let covered = Demand { time_left_s: 6.0, due_in_s: 6.0, bus_piece_count: 600.0, ..Demand::default() };
        let exposed = Demand { shortfall_after_loss: 400.0, delivery_ratio: 1.0, is_paced: true, ..covered };
        let find_due_time_s = |demand, peak_count| find_pace_step(demand, peak_count, 20.0).map(|step| step.due_in_s);
        assert_eq!(find_due_time_s(&covered, 400.0), None);
        assert_eq!(find_due_time_s(&exposed, 2500.0), Some(4.0));
        assert_eq!(find_due_time_s(&exposed, 400.0), Some(0.0));

        let step = find_pace_step(&exposed, 400.0, 20.0).unwrap();
        let conditions = Conditions { bus_rate: 1000.0, moving_share: 0.0, leaving_rate: 0.0, extra_time_s: 0.0 };
        let mut schedule = CellSchedule {
            round_duration: ROUND_DURATION,
            demands: vec![covered, exposed],
            backlog_share: 0.0,
            origin_work: Vec::new(),
            unserved_requests: Vec::new(),
            bus_demands: Default::default(),
            overdue_steps: vec![step],
            conditions: [conditions; 2],
        };
        let obligation = schedule.find_obligation(|_| usize::MAX).unwrap();
        assert_eq!(obligation.targets, [(step, 0)]);
        assert!(obligation.transmission_count as f64 >= 600.0 / 6.0 * ROUND_DURATION.as_secs_f64(), "{obligation:?}");
    }
}
