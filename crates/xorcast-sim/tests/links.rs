//! The model of a phone's link, and service on unequal links.

use xorcast_proto::Scheme;
use xorcast_sim::{SimulationOptions, simulate};
use xorcast_workload::*;

/// Returns the record of the only request of a venue, at 5 s, for a clip of 10 MB that only the origin sends.
fn simulate_origin_request(link_mbit_s: Option<f64>, link_rtt_ms: Option<f64>) -> RequestRecord {
    let demo = GeneratorOptions::from_preset(Preset::Demo);
    let options =
        GeneratorOptions { cell_size: 5, min_clip_mb: 10.0, max_clip_mb: 10.0, storage_mb: 0.0, demand: 0.0, ..demo };
    let mut workload = generate_workload(&GeneratorOptions { origin_mbit_s: Some(400.0), ..options }).unwrap();
    (workload.phones[0].link_mbit_s, workload.phones[0].link_rtt_ms) = (link_mbit_s, link_rtt_ms);
    workload.events = vec![Event { time_s: 5.0, kind: EventKind::Request { phone: 0, clip: 0 } }];
    let (options, directory) =
        (SimulationOptions { scheme: Scheme::Origin, ..Default::default() }, tempfile::tempdir().unwrap());
    let report = simulate(&workload.apply_scale(DEFAULT_SCALE).unwrap(), &options, directory.path()).unwrap();
    assert!(report.has_passed() && report.figures.served_count == 1, "{report}");
    read_records(directory.path()).unwrap().remove(0)
}

#[test]
fn link_limits_the_rate_and_delays_the_decision() {
    let get_times_s = |record: RequestRecord| (record.decided_at_s.unwrap() - 5.0, record.finished_at_s.unwrap() - 5.0);
    let (fast_decision_s, fast_finish_s) = get_times_s(simulate_origin_request(None, None));
    assert!(fast_decision_s < 0.2 && fast_finish_s < 8.0, "{fast_decision_s} s, {fast_finish_s} s");
    let (_, finish_s) = get_times_s(simulate_origin_request(Some(10.0), None));
    assert!(finish_s > 8.0, "{finish_s} s");
    let (decision_s, _) = get_times_s(simulate_origin_request(None, Some(400.0)));
    assert!((0.4..0.6).contains(&decision_s), "{decision_s} s");
}
