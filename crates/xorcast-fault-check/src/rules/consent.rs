//! Promise 4: a phone without consent transmits nothing, and gets no order once its planner can know.

use super::envelope::{has_phone_fault, is_cluster_healthy};
use super::{Rule, Violations};
use crate::record::{Interval, Record};

const LEASE_S: f64 = 5.0;
/// The time for a signal to stop a process, or for a phone and a replica to handle a message.
const PROCESSING_TIME_S: f64 = 0.25;
/// An opt-out can wait this long in the queue of the phone's link.
const LINK_QUEUE_S: f64 = 0.3;

pub fn check_consent(record: &Record, violations: &mut Violations) {
    for opt_out in &record.opt_outs {
        let (phone, Interval { start_s, end_s }) = (opt_out.phone, opt_out.interval);
        let find_last = |times: Option<&Vec<f64>>| {
            times
                .into_iter()
                .flatten()
                .copied()
                .filter(|time_s| start_s < *time_s && *time_s < end_s)
                .max_by(f64::total_cmp)
        };
        let mut add_violation = |rule, time_s: f64, action: &str| {
            violations.add(rule, time_s, format!("phone {phone} {action} {:.3} s after {opt_out:?}", time_s - start_s));
        };
        if let Some(time_s) = find_last(record.transmissions.get(&phone)).filter(|_| opt_out.is_explicit) {
            add_violation(Rule::FrameWithoutConsent, time_s, "transmitted");
        }
        let Some(time_s) = find_last(record.orders.get(&phone)) else { continue };
        let round_trip_s = record.phones.get(&phone).map_or(0.0, |phone| phone.round_trip_s);
        let interval = Interval::new(start_s, time_s);
        if time_s > start_s + LEASE_S + PROCESSING_TIME_S {
            add_violation(Rule::OrderAfterLease, time_s, "got an order");
        } else if opt_out.is_explicit
            && time_s > start_s + round_trip_s + LINK_QUEUE_S + PROCESSING_TIME_S
            && is_cluster_healthy(record, interval)
            && !has_phone_fault(record, phone, interval)
        {
            add_violation(Rule::OrderAfterOptOut, time_s, "got an order");
        }
    }
}
