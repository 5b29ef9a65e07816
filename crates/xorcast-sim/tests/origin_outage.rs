//! Admission while no origin runs.

use xorcast_sim::{SimulationOptions, simulate};
use xorcast_workload::*;

#[test]
fn requests_are_refused_or_completed_while_every_origin_is_down_and_served_afterwards() {
    // With these caches, many clips need the origin.
    let options = GeneratorOptions { storage_mb: 20.0, burst_s: 70.0, ..GeneratorOptions::from_preset(Preset::Demo) };
    let mut workload = generate_workload(&options).unwrap();
    // The cap is ample, so no refusal is due to overload.
    (workload.scenario.origin_count, workload.scenario.origin_mbit_s) = (2, 5000.0);
    let crashes = [0, 1].map(|origin| Event { time_s: 5.0, kind: EventKind::OriginCrash { origin } });
    workload.events.extend(crashes.into_iter().chain([Event { time_s: 50.0, kind: EventKind::OriginRecover }]));
    workload.events.sort_by(|first, second| first.time_s.total_cmp(&second.time_s));
    let (workload, directory) = (workload.apply_scale(DEFAULT_SCALE).unwrap(), tempfile::tempdir().unwrap());
    simulate(&workload, &SimulationOptions::default(), directory.path()).unwrap();

    let records: Vec<RequestRecord> = read_records(directory.path()).unwrap();
    let requests = Vec::from_iter(workload.list_requests().map(|(time_s, ..)| time_s).zip(&records));
    let select_requests =
        |times_s: std::ops::Range<f64>| requests.iter().filter(move |(time_s, _)| times_s.contains(time_s));
    for (time_s, record) in select_requests(6.2..50.0) {
        let is_on_time =
            record.outcome == Outcome::Completed && record.finished_at_s <= Some(time_s + workload.scenario.deadline_s);
        assert!(is_on_time || record.outcome == Outcome::Refused, "at {time_s} s: {record:?}");
    }
    let count_refusals =
        |times_s| select_requests(times_s).filter(|(_, record)| record.outcome == Outcome::Refused).count();
    assert!(count_refusals(6.2..50.0) > 0);
    assert_eq!(count_refusals(51.0..70.0), 0);
}

#[test]
fn timeouts_of_distant_phones_do_not_move_the_lease_from_a_healthy_holder() {
    let handover_counts = [300.0, 350.0, 600.0].map(|control_rtt_ms| {
        let preset = xorcast_workload::GeneratorOptions::from_preset(xorcast_workload::Preset::Demo);
        let options = xorcast_workload::GeneratorOptions { control_rtt_ms, unplaced_share: 1.0, demand: 2.0, ..preset };
        let mut workload = xorcast_workload::generate_workload(&options).unwrap();
        workload.scenario.origin_count = 2;
        let workload = workload.apply_scale(xorcast_workload::DEFAULT_SCALE).unwrap();
        let report = xorcast_sim::simulate_without_files(&workload, &Default::default()).unwrap();
        assert!(report.has_passed() && report.figures.served_share > 0.0, "{report}");
        report.statistics["lease_handover_count"].as_u64().unwrap()
    });
    assert_eq!(handover_counts, [0; 3]);
}
