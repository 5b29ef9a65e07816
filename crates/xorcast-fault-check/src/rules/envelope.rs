//! Decides from the recorded faults whether a time limit applies.

use crate::record::{ABSENT, Fault, FaultKind, Interval, Key, PhoneId, Record, Target};

pub const DEADLINE_S: f64 = 20.0;
/// The envelope's time between the faults of two servers. A fault's effects count as over after it.
const FAULT_GAP_S: f64 = 9.0;
pub const TOLERATED_STALL_S: f64 = 1.5;
/// A deadline applies while the stalls of the whole machine take no more than this in total.
const MAX_MACHINE_STALL_S: f64 = 0.5;

/// Returns the servers' faults that are active in `interval`, or have ended less than `FAULT_GAP_S` before it.
fn list_server_faults(record: &Record, interval: Interval) -> Vec<&Fault> {
    let interval = Interval::new(interval.start_s - FAULT_GAP_S, interval.end_s);
    record
        .faults
        .iter()
        .filter(|fault| !matches!(fault.target, Target::Phone(_)) && fault.interval.overlaps(interval))
        .collect()
}

pub fn has_machine_stall(record: &Record, interval: Interval) -> bool {
    record.machine_stalls.iter().any(|stall| stall.overlaps(interval))
}

pub fn is_cluster_healthy(record: &Record, interval: Interval) -> bool {
    list_server_faults(record, interval).is_empty() && !has_machine_stall(record, interval)
}

fn list_phone_faults(record: &Record, phone: PhoneId, interval: Interval) -> impl Iterator<Item = &Fault> {
    record.faults.iter().filter(move |fault| fault.target == Target::Phone(phone) && fault.interval.overlaps(interval))
}

/// Also counts a suspension.
pub fn has_phone_fault(record: &Record, phone: PhoneId, interval: Interval) -> bool {
    list_phone_faults(record, phone, interval).next().is_some()
        || record
            .opt_outs
            .iter()
            .any(|opt_out| opt_out.phone == phone && !opt_out.is_explicit && opt_out.interval.overlaps(interval))
}

/// Returns whether the faults during `interval` are those that promise 2 tolerates for `phone`.
pub fn is_within_envelope(record: &Record, phone: PhoneId, interval: Interval) -> bool {
    let (radio_faults, server_faults): (Vec<_>, Vec<_>) =
        list_server_faults(record, interval).into_iter().partition(|fault| matches!(fault.target, Target::Radio(_)));
    let are_apart = |faults: &[&Fault]| {
        faults.windows(2).all(|pair| {
            pair[1].interval.start_s >= pair[0].interval.end_s + FAULT_GAP_S
                || pair.iter().all(|fault| fault.kind == FaultKind::Upgrade)
        })
    };
    let is_tolerated = |fault: &&Fault| fault.target != Target::Cluster && fault.kind != FaultKind::Slowdown;
    let get_stall_s = |fault: &Fault| match fault.kind {
        FaultKind::Pause => fault.interval.get_duration(),
        FaultKind::DamagedDisk | FaultKind::WrongPayloads => 0.0,
        _ => f64::INFINITY,
    };
    let is_revoked = record.writes.iter().any(|write| {
        write.key == Key::PhoneToken(phone) && write.value == ABSENT && write.interval.start_s < interval.end_s
    });
    record.phones.contains_key(&phone)
        && server_faults.iter().all(is_tolerated)
        && are_apart(&server_faults)
        && are_apart(&radio_faults)
        && list_phone_faults(record, phone, interval).map(get_stall_s).sum::<f64>() <= TOLERATED_STALL_S
        && record
            .machine_stalls
            .iter()
            .filter(|stall| stall.overlaps(interval))
            .map(|stall| stall.get_duration())
            .sum::<f64>()
            <= MAX_MACHINE_STALL_S
        && !is_revoked
}
