//! The model of a phone's link, and service on unequal links.

mod late_workloads;
mod lateness;

use late_workloads::define_late_workloads;
use lateness::check_lateness;
use rayon::prelude::*;
use xorcast_proto::Scheme;
use xorcast_sim::{SimulationOptions, simulate, simulate_schedule, test_fault_schedule};
use xorcast_workload::*;

/// Returns a venue whose only request, at 5 s, is for a clip of 10 MB that no phone has cached.
fn build_origin_request() -> Workload {
    let demo = GeneratorOptions::from_preset(Preset::Demo);
    let options =
        GeneratorOptions { cell_size: 5, min_clip_mb: 10.0, max_clip_mb: 10.0, storage_mb: 0.0, demand: 0.0, ..demo };
    let mut workload = generate_workload(&GeneratorOptions { origin_mbit_s: Some(400.0), ..options }).unwrap();
    workload.events = vec![Event { time_s: 5.0, kind: EventKind::Request { phone: 0, clip: 0 } }];
    workload
}

fn simulate_single_request(workload: Workload, scheme: Scheme) -> (Report, RequestRecord) {
    let (options, directory) = (SimulationOptions { scheme, ..Default::default() }, tempfile::tempdir().unwrap());
    let report = simulate(&workload.apply_scale(DEFAULT_SCALE).unwrap(), &options, directory.path()).unwrap();
    (report, read_records(directory.path()).unwrap().remove(0))
}

fn simulate_origin_request(link_mbit_s: Option<f64>, link_rtt_ms: Option<f64>) -> RequestRecord {
    let mut workload = build_origin_request();
    (workload.phones[0].link_mbit_s, workload.phones[0].link_rtt_ms) = (link_mbit_s, link_rtt_ms);
    let (report, record) = simulate_single_request(workload, Scheme::Origin);
    assert!(report.has_passed() && report.figures.served_count == 1, "{report}");
    record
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

#[test]
fn slowed_link_limits_the_rest_of_a_request_and_excuses_it_only_if_it_cannot_carry_that() {
    for (mbit_s, finish_times_s, excused_count) in [(20.0, 8.0..25.0, 0), (1.0, 25.0..90.0, 1)] {
        let mut workload = build_origin_request();
        workload.scenario.bus_mbit_s = 0.0;
        workload.phones[0].link_mbit_s = Some(40.0);
        workload.events.push(Event { time_s: 5.5, kind: EventKind::LinkRate { phone: 0, mbit_s } });
        let (report, record) = simulate_single_request(workload, Scheme::Origin);
        assert!(finish_times_s.contains(&record.finished_at_s.unwrap()), "{record:?}");
        assert_eq!(report.count_late_requests(), LateCounts { excused_count, ..Default::default() }, "{report}");
    }
}

#[test]
fn paused_radio_sends_nothing_until_it_resumes() {
    let demo = GeneratorOptions::from_preset(Preset::Demo);
    let options = GeneratorOptions { cell_size: 60, faults: vec!["cell-pause@10+8".parse().unwrap()], ..demo };
    let (workload, directory) = (generate_scaled(&options), tempfile::tempdir().unwrap());
    let options = SimulationOptions { is_tracing_frames: true, ..Default::default() };
    let report = simulate(&workload, &options, directory.path()).unwrap();
    assert!(report.has_passed(), "{report}");
    let frames = read_records::<FrameRecord>(directory.path()).unwrap();
    let periods_s = [0.0..10.0, 10.0..18.0, 18.0..50.0];
    let has_frames = periods_s.map(|period_s| frames.iter().any(|frame| period_s.contains(&frame.time_s)));
    assert_eq!(has_frames, [true, false, true]);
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
    let options = GeneratorOptions::from_seeded_preset(Preset::RandomLinks, 15000088).remove_plays();
    if let Some(report) = test_fault_schedule(&options, true).unwrap() {
        panic!("{report}");
    }
}

/// journal/bugs/slow-links-with-cell-fault.md
#[test]
fn slow_link_stays_busy_after_a_fault_of_its_cell() {
    let options = GeneratorOptions::from_seeded_preset(Preset::RandomLinks, 15004115);
    if let Some(report) = test_fault_schedule(&options, true).unwrap() {
        panic!("{report}");
    }
}

/// Each test fails with another message if a request is late although its link could carry what it lacked at the loss.
macro_rules! define_sharer_losses {
    ($($name:ident: $options:expr,)*) => {$(
        /// journal/bugs/loss-of-all-sharers.md
        #[test]
        #[should_panic(expected = "known bug: late after the loss of all sharers")]
        fn $name() {
            let report = simulate_schedule(&$options).unwrap();
            assert_eq!(report.count_late_requests().other_count, 0, "{report}");
            assert!(!check_lateness(&report), "known bug: late after the loss of all sharers:\n{report}");
        }
    )*};
}

fn get_links_options(seed: u64) -> GeneratorOptions {
    GeneratorOptions::from_seeded_preset(Preset::RandomLinks, seed)
}

define_sharer_losses! {
    loss_of_all_sharers_makes_no_request_late_15000060: get_links_options(15000060).remove_plays(),
    loss_of_all_sharers_makes_no_request_late_15000128: get_links_options(15000128).remove_plays(),
    loss_of_all_sharers_makes_no_tap_late_16000073: get_links_options(16000073),
    loss_of_all_sharers_makes_no_tap_late_16000144: get_links_options(16000144),
}

// journal/bugs/loss-of-all-sharers.md
define_late_workloads! {
    "known bug: late after the loss of all sharers",
    loss_of_all_sharers_makes_no_tap_late_16000139: generate_preset(Preset::RandomLinks, 16000139),
}

/// journal/bugs/loss-of-all-sharers.md. Half of the scenario seeds show it.
#[test]
#[should_panic(expected = "known bug: late although the link could carry the rest")]
fn link_that_suffices_at_the_loss_of_all_sharers_makes_no_tap_late_16000139() {
    let mut workload = generate_preset(Preset::RandomLinks, 16000139);
    let mut late_counts = Vec::new();
    for _ in 0..16 {
        let report = xorcast_sim::simulate_without_files(&workload, &Default::default()).unwrap();
        check_lateness(&report);
        late_counts.push(report.count_late_requests().other_count);
        workload.scenario.seed += 1;
    }
    assert!(
        late_counts.iter().all(|&count| count <= 5),
        "more late requests than the journal records: {late_counts:?}"
    );
    assert_eq!(late_counts, [0; 16], "known bug: late although the link could carry the rest");
}

/// journal/bugs/loss-of-all-sharers.md
#[test]
#[should_panic(expected = "known bug: a cell without sharers accepts too much")]
fn request_after_the_loss_of_all_sharers_is_refused_or_served_in_time() {
    let report = simulate_schedule(&get_links_options(15000051).remove_plays()).unwrap();
    let other_count = report.count_late_requests().other_count;
    assert!(other_count <= 1, "{report}");
    assert!(
        !check_lateness(&report) || other_count == 0,
        "known bug: a cell without sharers accepts too much:\n{report}"
    );
}

/// journal/bugs/slow-links-with-cell-fault.md
#[test]
fn slow_link_fetches_the_last_pieces_of_a_segment_after_a_fault_of_its_cell() {
    let options = GeneratorOptions::from_seeded_preset(Preset::RandomLinks, 16000197);
    if let Some(report) = test_fault_schedule(&options, true).unwrap() {
        panic!("{report}");
    }
}

fn generate_scaled(options: &GeneratorOptions) -> Workload {
    generate_workload(options).unwrap().apply_scale(DEFAULT_SCALE).unwrap()
}

fn generate_preset(preset: Preset, seed: u64) -> Workload {
    generate_scaled(&GeneratorOptions::from_seeded_preset(preset, seed))
}

// journal/bugs/first-measurements-overbook-bus.md
define_late_workloads! {
    "known bug: the first measurements overbook the bus",
    first_measurements_of_a_cell_make_no_request_late: generate_scaled(&get_links_options(15002051).remove_plays()),
}

// journal/bugs/slow-links-with-cell-fault.md
define_late_workloads! {
    "known bug: a link that barely suffices after a cell's fault",
    fault_of_a_cell_makes_no_tap_late_on_a_link_that_barely_suffices_15004005:
        generate_preset(Preset::RandomLinks, 15004005),
    fault_of_a_cell_makes_no_tap_late_on_a_link_that_barely_suffices_15004114:
        generate_preset(Preset::RandomLinks, 15004114),
}

// journal/bugs/idle-cell-misses-its-outage.md
define_late_workloads! {
    "known bug: an idle cell does not notice its outage",
    request_during_an_outage_of_an_idle_cell_is_refused_or_served_in_time_17003081:
        generate_preset(Preset::RandomLinks, 17003081),
    request_during_an_outage_of_an_idle_cell_is_refused_or_served_in_time_17001011:
        generate_preset(Preset::RandomLinks, 17001011),
}

// journal/bugs/stopped-radio-counts-as-working.md
define_late_workloads! {
    "known bug: a radio that stops answering counts as working",
    request_during_a_pause_of_the_radio_is_refused_or_served_in_time:
        generate_preset(Preset::RandomRadioPauses, 81000031),
}

// journal/bugs/slow-link-with-intact-radio.md
define_late_workloads! {
    "known bug: a slow link is late with an intact radio",
    request_on_a_slow_link_with_an_intact_radio_is_served_in_time_17001299:
        generate_preset(Preset::RandomLinks, 17001299),
    request_on_a_slow_link_with_an_intact_radio_is_served_in_time_17002010:
        generate_preset(Preset::RandomUnplaced, 17002010),
}

/// journal/bugs/slow-link-with-intact-radio.md
#[test]
fn request_on_a_slow_link_with_an_intact_radio_is_served_in_time_17001050() {
    if let Some(report) = test_fault_schedule(&get_links_options(17001050), true).unwrap() {
        panic!("{report}");
    }
}

// journal/bugs/late-long-plays.md
define_late_workloads! {
    "known bug: a long play is late after its cell's fault",
    long_plays_catch_up_after_a_fault_of_their_cell: {
        let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/workloads/traced/long-plays-930179");
        Workload::load(directory.as_ref(), &[], DEFAULT_SCALE).unwrap()
    },
}
