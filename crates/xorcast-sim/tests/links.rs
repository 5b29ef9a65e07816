//! The model of a phone's link, and service on unequal links.

mod lateness;

use lateness::check_lateness;
use rayon::prelude::*;
use xorcast_proto::Scheme;
use xorcast_sim::{SimulationOptions, simulate, simulate_schedule, test_fault_schedule};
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

/// Returns the mean served and played share of three seeds, after asserting every promise.
fn measure_shares(options: &GeneratorOptions) -> [f64; 2] {
    let simulate_seed = |seed| {
        let report = simulate_schedule(&GeneratorOptions { seed, ..options.clone() }).unwrap();
        assert!(report.has_passed(), "seed {seed}:\n{report}");
        [report.figures.low_rtt_served_share, report.figures.low_rtt_played_share]
    };
    let shares: Vec<_> = (1..=3).into_par_iter().map(simulate_seed).collect();
    [0, 1].map(|index| shares.iter().map(|pair| pair[index]).sum::<f64>() / 3.0)
}

fn build_venue_with_unplaced_clip() -> GeneratorOptions {
    let demo = GeneratorOptions::from_preset(Preset::Demo);
    GeneratorOptions { unplaced_share: 0.2, low_rendition_ratio: 0.125, origin_count: Some(2), ..demo }
}

#[test]
fn unequal_links_make_no_request_late() {
    let options = build_venue_with_unplaced_clip();
    let [expected_share, _] = measure_shares(&options);
    for unequal in [
        GeneratorOptions { link_mbit_s: 16.0, link_rtt_ms: 60.0, ..options.clone() },
        GeneratorOptions { slow_link_share: 0.2, ..options },
    ] {
        let [served_share, played_share] = measure_shares(&unequal);
        assert!(served_share > 0.85 * expected_share, "served {served_share} instead of {expected_share}");
        assert!(played_share > 0.97, "played {played_share}");
    }
}

#[test]
fn relays_serve_a_phone_whose_link_carries_almost_nothing() {
    let options = GeneratorOptions { demand: 0.0, storage_mb: 0.0, clip_count: 2, ..build_venue_with_unplaced_clip() };
    let mut workload = generate_workload(&options).unwrap();
    workload.phones[0].link_mbit_s = Some(0.5);
    workload.events = vec![Event { time_s: 5.0, kind: EventKind::Request { phone: 0, clip: 0 } }];
    let workload = workload.apply_scale(DEFAULT_SCALE).unwrap();
    let report = xorcast_sim::simulate_without_files(&workload, &Default::default()).unwrap();
    assert!(report.has_passed() && report.figures.served_count == 1, "{report}");
}

/// journal/bugs/unmeasured-link-without-radio.md
#[test]
#[should_panic(expected = "known bug: an unmeasured link is accepted without a radio")]
fn slow_phone_without_a_radio_is_refused_or_served_in_time() {
    let options = GeneratorOptions {
        bus_mbit_s: 0.0,
        demand: 0.05,
        link_mbit_s: 8.0,
        link_sigma: 0.0,
        ..GeneratorOptions::from_preset(Preset::Demo)
    };
    let report = simulate_schedule(&options).unwrap();
    assert!(!check_lateness(&report), "known bug: an unmeasured link is accepted without a radio:\n{report}");
}

/// journal/bugs/slow-links-with-cell-fault.md
#[test]
fn fault_of_a_cell_makes_no_request_late_on_unequal_links() {
    [15000051, 15000060, 15000088, 15000128].into_par_iter().for_each(|seed| {
        let options = GeneratorOptions::from_seeded_preset(Preset::RandomLinks, seed).remove_plays();
        if let Some(report) = test_fault_schedule(&options, true).unwrap() {
            panic!("seed {seed}:\n{report}");
        }
    });
}

/// journal/bugs/slow-links-with-cell-fault.md
#[test]
fn slow_link_stays_busy_after_a_fault_of_its_cell() {
    [16000073, 16000139, 16000144].into_par_iter().for_each(|seed| {
        let options = GeneratorOptions::from_seeded_preset(Preset::RandomLinks, seed);
        if let Some(report) = test_fault_schedule(&options, true).unwrap() {
            panic!("seed {seed}:\n{report}");
        }
    });
}

/// journal/bugs/slow-links-with-cell-fault.md
#[test]
fn slow_link_fetches_the_last_pieces_of_a_segment_after_a_fault_of_its_cell() {
    let options = GeneratorOptions::from_seeded_preset(Preset::RandomLinks, 16000197);
    if let Some(report) = test_fault_schedule(&options, true).unwrap() {
        panic!("{report}");
    }
}

/// journal/bugs/first-measurements-overbook-bus.md
#[test]
#[should_panic(expected = "known bug: the first measurements overbook the bus")]
fn first_measurements_of_a_cell_make_no_request_late() {
    let options = GeneratorOptions::from_seeded_preset(Preset::RandomLinks, 15002051).remove_plays();
    let workload = generate_workload(&options).unwrap().apply_scale(DEFAULT_SCALE).unwrap();
    let has_failed = (0..8).into_par_iter().any(|offset| {
        let mut workload = workload.clone();
        workload.scenario.seed += offset;
        let report = xorcast_sim::simulate_without_files(&workload, &Default::default()).unwrap();
        check_lateness(&report)
    });
    assert!(!has_failed, "known bug: the first measurements overbook the bus");
}

/// journal/bugs/slow-links-with-cell-fault.md
#[test]
#[should_panic(expected = "known bug: a link that barely suffices after a cell's fault")]
fn fault_of_a_cell_makes_no_tap_late_on_a_link_that_barely_suffices() {
    let has_failed = [15004005, 15004114, 15004115].into_par_iter().any(|seed| {
        let options = GeneratorOptions::from_seeded_preset(Preset::RandomLinks, seed);
        check_lateness(&simulate_schedule(&options).unwrap())
    });
    assert!(!has_failed, "known bug: a link that barely suffices after a cell's fault makes a tap late");
}

/// Returns whether any of `workloads` has a late request or play with one of 8 scenario seeds from its own.
fn has_failing_seed(workloads: &[Workload]) -> bool {
    (0..8).any(|offset| {
        workloads.par_iter().any(|workload| {
            let mut workload = workload.clone();
            workload.scenario.seed += offset;
            let report = xorcast_sim::simulate_without_files(&workload, &Default::default()).unwrap();
            check_lateness(&report)
        })
    })
}

fn generate_preset(preset: Preset, seed: u64) -> Workload {
    let options = GeneratorOptions::from_seeded_preset(preset, seed);
    generate_workload(&options).unwrap().apply_scale(DEFAULT_SCALE).unwrap()
}

/// journal/bugs/idle-cell-misses-its-outage.md
#[test]
#[should_panic(expected = "known bug: an idle cell does not notice its outage")]
fn request_during_an_outage_of_an_idle_cell_is_refused_or_served_in_time() {
    let workloads = [17003081, 17001011].map(|seed| generate_preset(Preset::RandomLinks, seed));
    assert!(!has_failing_seed(&workloads), "known bug: an idle cell does not notice its outage");
}

/// journal/bugs/slow-link-with-intact-radio.md
#[test]
#[should_panic(expected = "known bug: a slow link is late with an intact radio")]
fn request_on_a_slow_link_with_an_intact_radio_is_served_in_time() {
    let seeds = [(Preset::RandomLinks, 17001299), (Preset::RandomLinks, 17001050), (Preset::RandomUnplaced, 17002010)];
    let workloads = seeds.map(|(preset, seed)| generate_preset(preset, seed));
    assert!(!has_failing_seed(&workloads), "known bug: a slow link is late with an intact radio");
}

/// journal/bugs/late-long-plays.md
#[test]
#[should_panic(expected = "known bug: a long play is late after its cell's fault")]
fn long_plays_catch_up_after_a_fault_of_their_cell() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/workloads/traced/long-plays-930179");
    let workload = Workload::load(directory.as_ref(), &[], DEFAULT_SCALE).unwrap();
    assert!(!has_failing_seed(&[workload]), "known bug: a long play is late after its cell's fault");
}
