//! The simulator charges no CPU time, so short pauses stand for a machine that withholds it.

use xorcast_sim::{SimulationOptions, simulate_without_files};
use xorcast_workload::*;

/// For 30 s, the replicas run for only the last 0.1 s of every `period_s`.
fn check_deadlines_during_starvation(period_s: u8) {
    let options = GeneratorOptions { demand: 4.0, ..GeneratorOptions::from_preset(Preset::Demo) };
    let mut workload = generate_workload(&options).unwrap();
    for second in (10..40).step_by(period_s.into()) {
        let time_s = f64::from(second);
        let pauses = (0..3).map(|index| EventKind::CoordinatorPause { target: ReplicaTarget::Index(index) });
        workload.events.extend(pauses.map(|kind| Event { time_s, kind }));
        workload.events.push(Event {
            time_s: time_s + (f64::from(period_s) - 0.1),
            kind: EventKind::CoordinatorRecover { is_wiped: false },
        });
    }
    workload.events.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    let workload = workload.apply_scale(DEFAULT_SCALE).unwrap();
    let report = simulate_without_files(&workload, &SimulationOptions::default()).unwrap();
    let failed_verdicts: Vec<_> = report.verdicts.iter().filter(|verdict| !verdict.violations.is_empty()).collect();
    assert!(failed_verdicts.iter().all(|verdict| verdict.promise == Promise::Deadline), "{report}");
    assert!(failed_verdicts.is_empty(), "known bug: accepted requests are late\n{report}");
}

#[test]
fn sudden_starvation_of_every_replica_makes_no_request_late() {
    check_deadlines_during_starvation(1);
}

#[test]
#[should_panic(expected = "known bug: accepted requests are late")]
fn starvation_with_stalls_of_several_seconds_makes_no_request_late() {
    check_deadlines_during_starvation(3);
}
