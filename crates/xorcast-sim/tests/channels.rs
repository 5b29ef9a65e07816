//! Service on shared Wi-Fi channels, without a radio.

mod late_workloads;
mod lateness;

use late_workloads::define_late_workloads;
use lateness::check_lateness;
use rayon::prelude::*;
use xorcast_proto::{CellId, ChannelId};
use xorcast_sim::{simulate, simulate_schedule, test_fault_schedule};
use xorcast_workload::*;

/// Returns a venue without caches whose channels carry a clip in 2 s, and get three times as many requests.
fn build_overloaded_venue() -> GeneratorOptions {
    GeneratorOptions {
        cell_count: 4,
        cell_size: 40,
        channel_size: 80,
        channel_mbit_s: 40.0,
        min_clip_mb: 10.0,
        max_clip_mb: 10.0,
        clip_count: 10,
        storage_mb: 0.0,
        burst_s: 30.0,
        demand: 2.2,
        origin_mbit_s: Some(1000.0),
        origin_count: Some(2),
        low_rendition_ratio: 0.0,
        cellular_share: 0.0,
        roaming_share: 0.0,
        ..GeneratorOptions::from_preset(Preset::Wifi)
    }
}

/// Each of the two channels carries at most 25 clips within the burst and the last deadline.
#[test]
fn channels_of_several_cells_are_filled_and_keep_every_deadline_through_crashes_and_roaming() {
    let faults = ["leader-crash@12+8", "follower-crash@12+8", "leader-partition@12+8", "origin-crash@12+8"];
    faults.into_par_iter().zip(1..5_u32).for_each(|(fault, seed)| {
        let (faults, play_share) = (vec![fault.parse().unwrap()], f64::from(seed % 2) / 4.0);
        let options =
            GeneratorOptions { seed: seed.into(), faults, play_share, roaming_share: 0.1, ..build_overloaded_venue() };
        let report = simulate_schedule(&options).unwrap();
        assert!(report.has_passed(), "{fault}:\n{report}");
        assert!(play_share > 0.0 || report.figures.served_count >= 35, "{fault}:\n{report}");
    });
}

/// Returns each request's time and record, after `edit` has changed the workload of `options`.
fn simulate_requests(options: &GeneratorOptions, edit: impl FnOnce(&mut Workload)) -> Vec<(f64, RequestRecord)> {
    let (mut workload, directory) = (generate_workload(options).unwrap(), tempfile::tempdir().unwrap());
    edit(&mut workload);
    let workload = workload.apply_scale(DEFAULT_SCALE).unwrap();
    simulate(&workload, &Default::default(), directory.path()).unwrap();
    workload.list_requests().map(|(time_s, ..)| time_s).zip(read_records(directory.path()).unwrap()).collect()
}

fn is_served((time_s, record): &(f64, RequestRecord)) -> bool {
    record.outcome == Outcome::Completed && record.finished_at_s <= Some(time_s + 20.0)
}

#[test]
fn admission_follows_the_rate_that_other_traffic_leaves() {
    let options = GeneratorOptions { burst_s: 120.0, demand: 2.7, ..build_overloaded_venue() };
    let set_rate = |time_s, mbit_s| Event { time_s, kind: EventKind::ChannelRate { channel: None, mbit_s } };
    let requests = simulate_requests(&options, |workload| {
        workload.events.extend([set_rate(-1.0, 20.0), set_rate(70.0, 40.0)]);
        workload.events.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    });
    // A channel carries a clip in 4 s, and then in 2 s.
    for (period_s, min_served_count) in [(25.0..65.0, 16), (80.0..120.0, 33)] {
        let requests = Vec::from_iter(requests.iter().filter(|(time_s, _)| period_s.contains(time_s)));
        let is_late = |request: &&&(_, RequestRecord)| request.1.outcome != Outcome::Refused && !is_served(request);
        assert_eq!(requests.iter().find(is_late), None);
        let served_count = requests.into_iter().filter(|request| is_served(request)).count();
        assert!(served_count >= min_served_count, "{served_count} served in {period_s:?}");
    }
}

#[test]
fn claim_roams_with_its_phone_and_an_unknown_channel_is_served() {
    let options = GeneratorOptions { min_clip_mb: 50.0, max_clip_mb: 50.0, ..build_overloaded_venue() };
    let requests = simulate_requests(&options, |workload| {
        for (phone, channel) in workload.phones.iter_mut().zip([1, 2, 1, 3]) {
            (phone.channel, phone.reports_channel) = (Some(ChannelId(channel)), channel != 3);
        }
        let request = |time_s, phone| Event { time_s, kind: EventKind::Request { phone, clip: phone } };
        let roam = EventKind::Move { phone: 0, cell: CellId(3), channel: Some(ChannelId(2)) };
        workload.events =
            vec![request(1.0, 0), Event { time_s: 1.5, kind: roam }, request(2.5, 1), request(2.5, 2), request(2.5, 3)];
    });
    assert_eq!(Vec::from_iter(requests.iter().map(is_served)), [true, false, true, true]);
    assert_eq!(requests[1].1.outcome, Outcome::Refused);
}

#[test]
fn random_schedules_on_channels_keep_the_promises() {
    [1, 3, 4, 6, 138].into_par_iter().for_each(|seed| {
        let options = GeneratorOptions::from_seeded_preset(Preset::RandomChannels, seed);
        if let Some(report) = test_fault_schedule(&options, true).unwrap() {
            panic!("seed {seed}:\n{report}");
        }
    });
}

#[test]
#[should_panic(expected = "known bug: late after a roam")]
fn roam_within_the_capacity_of_a_channel_makes_no_request_late() {
    let options = GeneratorOptions::from_seeded_preset(Preset::RandomChannels, 2);
    let report = simulate_schedule(&options).unwrap();
    assert!(!check_lateness(&report), "known bug: late after a roam:\n{report}");
}

#[test]
#[should_panic(expected = "known bug: late on an unknown channel")]
fn phones_that_do_not_report_their_channel_make_no_request_late() {
    let options = GeneratorOptions::from_seeded_preset(Preset::RandomChannels, 5);
    let report = simulate_schedule(&options).unwrap();
    assert!(!check_lateness(&report), "known bug: late on an unknown channel:\n{report}");
}

#[test]
#[should_panic(expected = "known bug: late on a channel")]
fn play_on_a_contended_channel_is_on_time() {
    let options = GeneratorOptions::from_seeded_preset(Preset::RandomChannels, 113);
    let report = simulate_schedule(&options).unwrap();
    assert!(!check_lateness(&report), "known bug: late on a channel:\n{report}");
}

#[test]
#[should_panic(expected = "known bug: slow startup without a radio")]
fn low_renditions_start_within_a_second_at_a_saturated_origin() {
    let options =
        GeneratorOptions { cell_count: 1, origin_mbit_s: Some(250.0), ..GeneratorOptions::from_preset(Preset::Wifi) };
    let startup_p99_s = simulate_schedule(&options).unwrap().figures.startup_p99_s;
    assert!(startup_p99_s <= 1.0, "known bug: slow startup without a radio: p99 {startup_p99_s} s");
}

#[test]
#[should_panic(expected = "known bug: slow startup without a radio")]
fn plays_start_within_a_second_at_a_saturated_origin() {
    let preset = GeneratorOptions::from_preset(Preset::Wifi);
    let options = GeneratorOptions { cell_count: 1, origin_mbit_s: Some(250.0), play_share: 0.5, ..preset };
    let share = simulate_schedule(&options).unwrap().figures.plays.watched_share;
    assert!(share >= 0.98, "known bug: slow startup without a radio: {share} of the plays are watched");
}

/// Returns the faults of `seed`, with low renditions of long clips that need about twice the origin's cap.
fn build_saturated_origin(seed: u64) -> GeneratorOptions {
    GeneratorOptions {
        bus_mbit_s: 0.0,
        min_clip_mb: 120.0,
        max_clip_mb: 300.0,
        low_rendition_ratio: 0.125,
        play_share: 0.0,
        unknown_channel_share: 0.0,
        contended_share: 0.0,
        channel_mbit_s: 100.0,
        origin_mbit_s: Some(300.0),
        ..GeneratorOptions::from_seeded_preset(Preset::RandomChannels, seed)
    }
}

#[test]
fn phone_that_changes_its_cell_without_a_radio_keeps_its_timers() {
    let report = simulate_schedule(&build_saturated_origin(214)).unwrap();
    assert_eq!(report.count_violations(Promise::NoSilentDrop), 0, "{report}");
}

/// With a precedence of first segments over earlier deadlines, this seed has late requests (journal/channels.md).
#[test]
fn backlog_of_a_saturated_origin_is_served_in_time() {
    let report = simulate_schedule(&build_saturated_origin(203)).unwrap();
    assert!(report.has_passed(), "{report}");
}

fn generate_saturated_origin(seed: u64) -> Workload {
    generate_workload(&build_saturated_origin(seed)).unwrap().apply_scale(DEFAULT_SCALE).unwrap()
}

define_late_workloads! {
    "known bug: late at a saturated origin",
    saturated_origin_makes_no_request_late_on_a_channel_46015: generate_saturated_origin(46015),
    saturated_origin_makes_no_request_late_on_a_channel_46056: generate_saturated_origin(46056),
    saturated_origin_makes_no_request_late_on_a_channel_46135: generate_saturated_origin(46135),
    saturated_origin_makes_no_request_late_on_a_channel_46142: generate_saturated_origin(46142),
}
