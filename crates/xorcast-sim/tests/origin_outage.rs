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
fn distant_phones_are_served_by_two_origins() {
    for control_rtt_ms in [300.0, 350.0, 600.0] {
        let preset = xorcast_workload::GeneratorOptions::from_preset(xorcast_workload::Preset::Demo);
        let options = xorcast_workload::GeneratorOptions { control_rtt_ms, unplaced_share: 1.0, demand: 2.0, ..preset };
        let mut workload = xorcast_workload::generate_workload(&options).unwrap();
        workload.scenario.origin_count = 2;
        let workload = workload.apply_scale(xorcast_workload::DEFAULT_SCALE).unwrap();
        let report = xorcast_sim::simulate_without_files(&workload, &Default::default()).unwrap();
        assert!(report.has_passed() && report.figures.served_share > 0.0, "{report}");
    }
}

/// Simulates a cell whose sharers hold few surplus pieces of the unpopular clips, after the crash of every origin.
/// `requester_count` phones request each clip at the same time.
fn assert_peers_replace_lost_symbols(requester_count: usize) {
    let options = GeneratorOptions {
        cell_size: 60,
        clip_count: 8,
        min_clip_mb: 30.0,
        max_clip_mb: 30.0,
        clip_mbit_s: 4.0,
        bus_loss_burst_frames: 1.0,
        zipf_exponent: 0.0,
        storage_mb: 5.4,
        low_rendition_ratio: 0.0,
        ..GeneratorOptions::from_preset(Preset::Demo)
    };
    let mut workload = generate_workload(&options).unwrap();
    (workload.scenario.origin_count, workload.scenario.origin_mbit_s) = (2, 5000.0);
    workload.phones.iter_mut().enumerate().for_each(|(index, phone)| phone.is_sharing = index < 49);
    let crashes = [0, 1].map(|origin| Event { time_s: 0.0, kind: EventKind::OriginCrash { origin } });
    let requests = (0..workload.clips.len() * requester_count).map(|phone| {
        let clip = phone / requester_count;
        Event { time_s: 5.0 + 2.0 * clip as f64, kind: EventKind::Request { phone, clip } }
    });
    workload.events = crashes.into_iter().chain(requests).collect();
    let directory = tempfile::tempdir().unwrap();
    simulate(&workload, &SimulationOptions::default(), directory.path()).unwrap();

    let records: Vec<RequestRecord> = read_records(directory.path()).unwrap();
    let requests = workload.list_requests().zip(&records).filter(|(_, record)| record.outcome != Outcome::Refused);
    let durations_s = Vec::from_iter(requests.map(|((time_s, ..), record)| {
        record.finished_at_s.filter(|_| record.outcome == Outcome::Completed).map_or(f64::INFINITY, |end| end - time_s)
    }));
    println!("{durations_s:.1?}");
    assert!(
        durations_s.len() > records.len() / 2
            && durations_s.iter().all(|&time_s| time_s <= workload.scenario.deadline_s),
        "durations of the accepted requests, of {}: {durations_s:.1?}",
        records.len()
    );
}

#[test]
fn peers_replace_the_lost_symbols_of_a_sole_requester() {
    assert_peers_replace_lost_symbols(1);
}

#[test]
fn peers_replace_the_lost_symbols_of_requesters_whose_shortfall_is_relayed() {
    assert_peers_replace_lost_symbols(3);
}
