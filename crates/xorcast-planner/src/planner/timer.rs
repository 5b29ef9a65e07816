//! The round timer: it computes the schedule, and issues its grants and one round of orders.

use std::time::Duration;

use xorcast_admission::Demand;
use xorcast_admission::time_budget::FAULT_GAP_S;
use xorcast_proto::timing::PROGRESS_INTERVAL;
use xorcast_proto::{CoordinatorMessage, Order, Priority, RoundTag, Timestamp};

use super::Planner;
use crate::PlannerOutput;
use crate::bus_clock::{ROUND_DURATION, SAMPLES_PER_ROUND, get_round_duration};
use crate::flow::defer_stalled_flows;
use crate::request::Stage;
use crate::round::{RoundPlan, RoundPlanner};
use crate::schedule::{CellSchedule, OriginLoad};
use crate::weights::{PACING_BACKLOG_SHARE, Weights};

/// A request whose phone has not reported for this long leaves the schedule. The phone resumes it if it returns.
const ABANDON_TIMEOUT: Duration = Duration::from_secs(6);
/// Extra pieces against a burst of losses: at a deadline, and for a player while airtime is free.
const DEADLINE_MARGIN: f64 = 3.0;
const IDLE_MARGIN: f64 = 12.0;
/// Sets of requests that the search tests for one arrival at full effort.
const MAX_TESTED_SETS: f64 = 15_000.0;

impl Planner {
    /// Plans the next round if it is due.
    pub fn handle_timeout(&mut self, now: Timestamp, outputs: &mut Vec<PlannerOutput>) {
        self.run_round(now, true, outputs);
    }

    /// Like [`Self::handle_timeout`], but orders no transmission, because opt-outs may be unread.
    pub fn handle_paused_timeout(&mut self, now: Timestamp, outputs: &mut Vec<PlannerOutput>) {
        self.run_round(now, false, outputs);
    }

    fn run_round(&mut self, now: Timestamp, may_order: bool, outputs: &mut Vec<PlannerOutput>) {
        if now < self.next_round_at {
            return;
        }
        self.clock.round_duration = get_round_duration(self.cell.search_effort);
        self.remove_silent_requests(now, |request| now - request.reports.reported_at > ABANDON_TIMEOUT);
        let is_peering = self.cell.is_peering();
        // The origin has not finished these either. Their phones resume them, with new allowances and behind the others.
        self.remove_requests(|request| {
            (is_peering || request.has_peering) && request.allowances.airtime <= 0 && request.get_next_deadline() <= now
        });
        let (control_rtt, samples) = (self.cell.parameters.control_rtt(), self.clock.collect_samples(now));
        self.prober.probe_senders(now, control_rtt, samples, &mut self.cell.phones, outputs);
        self.cell.update_estimates(now);
        self.inherited_pieces.apply_reports(now, &mut self.cell, &mut self.issuer.open.relays);
        let mut demands = self.cell.list_demands(&self.clock, now, |_| true);
        for demand in &demands {
            let segment = &mut self.cell.requests[demand.request].segments[demand.segment];
            segment.is_supply_short = demand.is_supply_short;
            segment.peak_exposed_count = segment.peak_exposed_count.max(demand.shortfall_after_loss);
        }
        let origin_load = self.admission.get_origin_load();
        if self.cell.count_plays() == 0 {
            self.cell.plays.discard_backlog();
        } else {
            self.cell.plays.record_backlog(now, self.clock.get_transmission_rate(), &demands);
            // Otherwise the origin has no room for a segment that has waited.
            if origin_load == OriginLoad::Slack {
                self.cell.limit_read_ahead(self.clock.get_transmission_rate(), &mut demands);
            }
        }
        // Otherwise the origin makes up for the airtime that stalls cost, and no player waits for another phone.
        if origin_load == OriginLoad::Overloaded {
            defer_stalled_flows(&self.cell, self.clock.get_transmission_rate(), &mut demands);
        }
        let mut schedule = CellSchedule::new(&self.cell, &self.clock, demands, origin_load);
        self.backlog_share = schedule.backlog_share;
        self.issue_grants(now, &schedule, outputs);
        if may_order && now >= self.clock.get_next_round_time() {
            self.search_groups();
            let unplanned_counts = self.list_unplanned_counts(now, &schedule.demands);
            let weights = Weights::new(&self.cell, &schedule.demands, &unplanned_counts, schedule.backlog_share);
            let round_planner =
                RoundPlanner::new(&mut self.cell, &mut self.pool, &mut self.matcher, &self.clock, weights);
            let plan = round_planner.plan_round(&mut schedule);
            if plan.airtime_s < self.clock.round_duration.as_secs_f64() {
                self.cell.plays.discard_backlog();
            }
            self.issue_orders(now, plan, outputs);
            // The only holder of their pieces may have left since the last refresh.
            for slot in schedule.unserved_requests {
                self.cell.clips[self.cell.requests[slot].clip].invalidate_availability();
            }
        }
        let (min_gap, max_gap) = (self.clock.round_duration / 2, self.clock.round_duration + ROUND_DURATION);
        self.next_round_at = self.clock.get_next_round_time().clamp(now + min_gap, now + max_gap);
    }

    /// Returns when to call [`Self::handle_timeout`]; `None` while no request is active.
    pub fn next_timeout(&self) -> Option<Timestamp> {
        (!self.cell.queue.is_empty()).then_some(self.next_round_at)
    }

    fn issue_grants(&mut self, now: Timestamp, schedule: &CellSchedule, outputs: &mut Vec<PlannerOutput>) {
        let first_output = outputs.len();
        self.cell.refused_share = self.admission.pricing.get_refused_share(now);
        self.issuer.issue_grants(now, &mut self.cell, schedule, outputs);
        for output in &outputs[first_output..] {
            if let PlannerOutput::Grant { grant, .. } = output {
                let counter = match grant.priority {
                    Priority::Rescue => &mut self.counters.rescue_piece_count,
                    Priority::Playback | Priority::Spare | Priority::Fill => &mut self.counters.spare_piece_count,
                };
                *counter += u64::from(grant.piece_count);
            }
        }
    }

    /// Searches the groups of newly active requests. After a takeover, the work is spread over several rounds.
    fn search_groups(&mut self) {
        let test_limit = 1 + (MAX_TESTED_SETS * self.cell.search_effort) as usize;
        let mut test_count = 0;
        for position in 0..self.cell.queue.len() {
            let slot = self.cell.queue[position];
            let request = &self.cell.requests[slot];
            let is_due = request.stage == Stage::Activated && request.sum_remaining() > 0.0;
            if is_due && test_count < test_limit.max(500) && self.cell.is_coding() && self.cell.is_on_bus(request) {
                test_count += self.pool.add_request(&self.cell, &mut self.matcher, slot, test_limit);
                self.cell.requests[slot].stage = Stage::Searched;
            }
        }
    }

    /// Returns the pieces that the bus should still deliver for each of `demands`.
    fn list_unplanned_counts(&self, now: Timestamp, demands: &[Demand]) -> Vec<f64> {
        let count_unplanned = |demand: &Demand| {
            let request = &self.cell.requests[demand.request];
            if !request.is_reporting(now) || !self.cell.is_on_bus(request) {
                return 0.0;
            }
            // Shortly before a segment is needed, a few extra pieces are cheaper than another round trip.
            let margin = if demand.time_left_s < FAULT_GAP_S || demand.due_in_s < PROGRESS_INTERVAL.as_secs_f64() {
                let is_airtime_free = self.backlog_share < PACING_BACKLOG_SHARE;
                let burst_count = if is_airtime_free {
                    IDLE_MARGIN
                } else if demand.time_left_s < FAULT_GAP_S {
                    DEADLINE_MARGIN
                } else {
                    1.0
                };
                // The least complete of several stripes has lost about two standard deviations more than the mean.
                let lost_count = (demand.piece_count + demand.in_flight_count) * (1.0 - demand.delivery_ratio);
                if self.cell.parameters.geometry.stripe_count > 1 { 2.0 * lost_count.sqrt() + 1.0 } else { burst_count }
            } else {
                0.0
            };
            request.estimate_remaining_with_margin(demand.segment, margin)
                - self.issuer.open.count_exclusive_pieces(now, &self.cell, demand)
        };
        demands.iter().map(count_unplanned).collect()
    }

    fn issue_orders(&mut self, now: Timestamp, plan: RoundPlan, outputs: &mut Vec<PlannerOutput>) {
        let order_count = plan.orders.len();
        if order_count == 0 {
            return;
        }
        let round = RoundTag(self.clock.next_index() as u16);
        let mut sampled = arrayvec::ArrayVec::new();
        let mut transmission_count = 0;
        for (index, (sender, transmissions)) in plan.orders.into_iter().enumerate() {
            let phone = self.cell.phones[sender].id;
            let is_result_requested = index + SAMPLES_PER_ROUND >= order_count;
            sampled.extend(is_result_requested.then_some(phone));
            transmission_count += transmissions.len();
            transmissions
                .iter()
                .for_each(|transmission| self.counters.transmission_counts[transmission.terms.len() - 1] += 1);
            let order = Order {
                cell: self.cell_id,
                epoch: self.epoch,
                round,
                is_result_requested,
                transmissions,
                ..Order::default()
            };
            outputs.push(PlannerOutput::Send { phone, message: CoordinatorMessage::Order(order) });
        }
        self.clock.record_round(now, plan.airtime_s, order_count as f64 / transmission_count as f64, sampled);
        self.estimated_at = now;
    }
}
