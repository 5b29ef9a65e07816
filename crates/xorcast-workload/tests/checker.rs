//! Each promise's check fails on a deliberately broken record, and on nothing else.

use xorcast_proto::{CellId, PhoneId, Rendition, Scheme, SourceBytes};
use xorcast_workload::*;

const SCENARIO: &str = "seed = 1\ndeadline_s = 20\ncell_count = 2\ncoordinator_count = 3\nbus_mbit_s = 0.008
bus_loss = 0\nbus_loss_burst_frames = 1\norigin_mbit_s = 0.008\ncontrol_rtt_ms = 40\n";
const CLIPS: &str = "clip_id,size_bytes,forecast_weight,published_at_s\ngoal,1000,2,\nsave,3000,1,\n";
const PHONES: &str = "phone_id,ticket_cell,storage_bytes,fill_fraction,cell,sharing
1,0,500,1,0,false\n2,0,500,1,0,true\n3,1,500,1,1,true\n4,1,500,1,,true\n";
const EVENTS: &str = "1,republish,,goal,,\n2,request,1,goal,,\n3,request,3,save,,\n4,request,2,save,,\n5,cancel,2,save,,\n10,opt_out,2,,,\n";

struct Records {
    /// Rows of events.csv in addition to [`EVENTS`].
    extra_events: &'static str,
    overrides: Vec<String>,
    versions: Vec<VersionRecord>,
    requests: Vec<RequestRecord>,
    playback: Vec<PlaybackRecord>,
    origin: Vec<OriginRecord>,
    frames: Vec<FrameRecord>,
    /// Writes the frames to traffic.csv, as one row, instead of frames.csv.
    is_aggregated: bool,
    deleted_file: Option<&'static str>,
    orders: Vec<OrderRecord>,
    replays: Vec<ReplayRecord>,
    radio_commands: Vec<RadioCommandRecord>,
    stalls: Vec<StallRecord>,
    acks: Vec<PlacementAckRecord>,
    states: Vec<PlacementStateRecord>,
}

fn build_valid_records() -> Records {
    let build_version = |clip_id: &str, version, size_bytes, published_at_s| VersionRecord {
        clip_id: clip_id.to_owned(),
        version,
        size_bytes,
        hash: format!("{clip_id}{version}"),
        published_at_s,
        rendition: Rendition::Original,
    };
    let build_request = |phone_id, clip_id: &str, outcome, time_s| RequestRecord {
        phone_id: PhoneId(phone_id),
        clip_id: clip_id.to_owned(),
        outcome,
        decided_at_s: Some(time_s),
        finished_at_s: Some(time_s),
        ..RequestRecord::default()
    };
    let mut completed = build_request(1, "goal", Outcome::Completed, 22.0);
    (completed.version, completed.hash) = (Some(2), Some("goal2".to_owned()));
    completed.set_source_bytes(SourceBytes { cache: 100, origin: 100, xor: 800, plain: 0 });
    let (phone_id, cell) = (PhoneId(2), CellId(0));
    Records {
        extra_events: "",
        overrides: Vec::new(),
        versions: vec![
            build_version("goal", 1, 1000, None),
            build_version("save", 1, 3000, None),
            build_version("goal", 2, 1000, Some(1.5)),
        ],
        requests: vec![
            completed,
            RequestRecord {
                refusal_reason: Some(xorcast_proto::RefusalReason::Closed),
                ..build_request(3, "save", Outcome::Refused, 3.5)
            },
            build_request(2, "save", Outcome::Cancelled, 5.0),
        ],
        playback: Vec::new(),
        origin: (0..5).map(|second| OriginRecord { second, sent_bytes: 1000 }).collect(),
        frames: vec![FrameRecord {
            time_s: 10.2,
            cell,
            sender: phone_id,
            frame_bytes: 1000,
            clip_count: 2,
            receiver_count: 1,
        }],
        is_aggregated: false,
        deleted_file: None,
        orders: vec![OrderRecord { time_s: 10.2, cell, phone_id, transmission_count: 1 }],
        replays: Vec::new(),
        radio_commands: Vec::new(),
        stalls: Vec::new(),
        acks: vec![PlacementAckRecord { phone_id, sequence: 2, piece_count: 7 }],
        states: vec![PlacementStateRecord { phone_id, sequence: 2, piece_count: 7 }],
    }
}

fn check_records(records: &Records) -> Report {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let mut rows: Vec<_> = EVENTS.lines().chain(records.extra_events.lines()).collect();
    let parse_time = |row: &str| row.split(',').next().unwrap().parse::<f64>().unwrap();
    rows.sort_by(|left, right| parse_time(left).total_cmp(&parse_time(right)));
    let events = format!("time_s,event,phone_id,clip_id,cell,value\n{}\n", rows.join("\n"));
    for (name, text) in
        [("scenario.toml", SCENARIO), ("clips.csv", CLIPS), ("phones.csv", PHONES), ("events.csv", &events)]
    {
        std::fs::write(path.join(name), text).unwrap();
    }
    let labels = xorcast_workload::PhoneLabels::default();
    write_records(path, &labels, &records.versions).unwrap();
    write_records(path, &labels, &records.requests).unwrap();
    write_records(path, &labels, &records.playback).unwrap();
    write_records(path, &labels, &records.origin).unwrap();
    if records.is_aggregated {
        let mut traffic = TrafficRecord::from(&records.frames[0]);
        records.frames[1..].iter().for_each(|frame| traffic.add_frame(frame));
        write_records(path, &labels, &[traffic]).unwrap();
    } else {
        write_records(path, &labels, &records.frames).unwrap();
    }
    write_records(path, &labels, &records.orders).unwrap();
    write_records(path, &labels, &records.replays).unwrap();
    write_records(path, &labels, &records.radio_commands).unwrap();
    write_records(path, &labels, &records.stalls).unwrap();
    write_records(path, &labels, &records.acks).unwrap();
    write_records(path, &labels, &records.states).unwrap();
    records.deleted_file.inspect(|name| std::fs::remove_file(path.join(name)).unwrap());
    let report =
        write_report(&Workload::load(path, &records.overrides, 1).unwrap(), Scheme::Coded, path, 7.into()).unwrap();
    assert_eq!(check_results(path, path, &[]).unwrap(), report);
    let page = std::fs::read_to_string(path.join("report.html")).unwrap();
    if report.figures.played_count > 0 {
        assert!(page.contains(&format!("Startup p50</dt><dd>{:.2} s<", report.figures.startup_p50_s)), "{page}");
    }
    if report.figures.refused_count > 0
        && records.requests.iter().any(|record| record.outcome == Outcome::Refused && record.refusal_reason.is_some())
    {
        assert!(page.split_once("Most refused").unwrap().1.contains("Refused: the match is closed"));
    }
    let (page_top, _) = page.split_once("<section").unwrap();
    for verdict in &report.verdicts {
        let has_alert = |label| page_top.contains(&format!("{label}: {}", verdict.promise.get_description()));
        assert_eq!(has_alert("FAILED"), !verdict.violations.is_empty(), "{verdict:?}");
        assert_eq!(has_alert("NOT CHECKED"), verdict.violations.is_empty() && !verdict.is_checked, "{verdict:?}");
    }
    report
}

/// Asserts that `damage` causes violations of `rule` alone, with frames.csv and with traffic.csv.
#[track_caller]
fn assert_violation(promise: Promise, rule: &str, damage: impl FnOnce(&mut Records)) {
    let mut records = build_valid_records();
    damage(&mut records);
    for is_aggregated in [false, true] {
        records.is_aggregated = is_aggregated;
        let report = check_records(&records);
        let rules: Vec<_> =
            report.verdicts.iter().flat_map(|verdict| &verdict.violations).map(|found| &found.rule).collect();
        assert_eq!(rules, [rule], "is_aggregated: {is_aggregated}");
        assert!(report.count_violations(promise) > 0 && !report.has_passed(), "{report}");
    }
}

#[test]
fn valid_records_pass_with_the_defined_figures() {
    let report = check_records(&build_valid_records());
    assert!(report.has_passed() && report.verdicts.iter().all(|verdict| verdict.is_checked), "{report}");
    let figures = report.figures;
    assert_eq!((figures.request_count, figures.abandoned_count), (2, 1));
    assert_eq!(
        [figures.served_share, figures.coded_share, figures.served_byte_share, figures.origin_share],
        [0.5, 0.5, 0.25, 0.1]
    );
    assert_eq!([figures.latency_max_s, figures.slowest_refusal_s], [20.0, 0.5]);
    assert_eq!((figures.worst_cell, figures.max_phone_sent_bytes), (Some(CellId(1)), Some(1000)));
}

/// Gives the first request's clip a duration of 8 s, and records `progress` for it.
fn set_progress(records: &mut Records, progress: &[(f64, u64)]) {
    records.overrides.push("clip_mbit_s=0.001".to_owned());
    let build_row = |&(time_s, readable_bytes)| PlaybackRecord { request_index: 0, time_s, readable_bytes };
    records.playback = progress.iter().map(build_row).collect();
}

#[test]
fn startup_time_waits_for_one_second_of_video_and_avoids_every_stall() {
    for (progress, expected_s) in [
        (&[][..], 20.0),
        (&[(2.5, 125), (3.0, 1000)], 19.0),
        (&[(2.5, 100), (20.0, 1000)], 20.0),
        (&[(22.0, 1000), (2.5, 750)], 14.0),
    ] {
        let mut records = build_valid_records();
        set_progress(&mut records, progress);
        let report = check_records(&records);
        assert!(report.has_passed(), "{report}");
        assert_eq!(report.figures.startup_max_s, expected_s, "{progress:?}");
        assert_eq!((report.figures.played_share, report.figures.started_share), (0.5, 0.0));
    }
    let mut records = build_valid_records();
    records.requests[0].finished_at_s = Some(6.0);
    set_progress(&mut records, &[(2.5, 500), (6.0, 1000)]);
    let figures = check_records(&records).figures;
    assert_eq!((figures.startup_p50_s, figures.started_share), (0.5, 0.5));
}

#[test]
fn impossible_playback_record_is_reported() {
    for progress in
        [[(1.9, 1), (3.0, 1000)], [(3.0, 1), (22.1, 1000)], [(3.0, 1), (4.0, 999)], [(3.0, 1001), (4.0, 1000)]]
    {
        assert_violation(Promise::ConsistentRecords, "invalid_playback_record", |records| {
            set_progress(records, &progress)
        });
    }
}

fn add_low_renditions(records: &mut Records) {
    records.overrides.push("low_rendition_ratio=0.125".to_owned());
    for original in records.versions.clone() {
        let (size_bytes, hash) = (original.size_bytes / 8, format!("low-{}", original.hash));
        records.versions.push(VersionRecord { size_bytes, hash, rendition: Rendition::Low, ..original });
    }
    records.requests[0].rendition = Rendition::Low;
}

#[test]
fn low_rendition_is_played_but_not_served() {
    let mut records = build_valid_records();
    add_low_renditions(&mut records);
    records.requests[0].hash = Some("low-goal2".to_owned());
    records.requests[0].set_source_bytes(SourceBytes { xor: 125, ..SourceBytes::default() });
    let report = check_records(&records);
    assert!(report.has_passed(), "{report}");
    assert_eq!([report.figures.played_share, report.figures.served_share, report.figures.coded_share], [0.5, 0.0, 0.0]);
    assert_violation(Promise::Integrity, "wrong_hash", add_low_renditions);
    assert_violation(Promise::ConsistentRecords, "version_count_mismatch", |records| {
        records.overrides.push("low_rendition_ratio=0.125".to_owned());
    });
}

#[test]
fn promise_without_all_of_its_records_does_not_pass() {
    for (file_name, expected) in [
        ("traffic.csv", &[Promise::Consent, Promise::RateCaps, Promise::ConsistentRecords][..]),
        ("orders.csv", &[Promise::Consent]),
        ("placement_acks.csv", &[Promise::DurablePlacement]),
    ] {
        let report =
            check_records(&Records { is_aggregated: true, deleted_file: Some(file_name), ..build_valid_records() });
        let skipped = report.verdicts.iter().filter(|verdict| !verdict.is_checked).map(|verdict| verdict.promise);
        assert_eq!(skipped.collect::<Vec<_>>(), expected);
        assert_eq!(report.to_string().matches(&format!("not checked (no {file_name})")).count(), expected.len());
    }
}

#[test]
fn wrong_or_stale_clip_breaks_integrity() {
    assert_violation(Promise::Integrity, "wrong_hash", |records| records.requests[0].hash = Some("goal1".to_owned()));
    assert_violation(Promise::Integrity, "wrong_hash", |records| records.requests[0].hash = None);
    assert_violation(Promise::Integrity, "stale_version", |records| {
        (records.requests[0].version, records.requests[0].hash) = (Some(1), Some("goal1".to_owned()));
    });
}

#[test]
fn late_completion_breaks_the_deadline() {
    assert_violation(Promise::Deadline, "late", |records| records.requests[0].finished_at_s = Some(22.001));
    assert_violation(Promise::Deadline, "late", |records| records.requests[1].outcome = Outcome::Cancelled);
}

#[test]
fn own_pause_excuses_a_late_request_which_is_not_served() {
    let mut records = build_valid_records();
    records.extra_events = "6,phone_pause,1,,,\n7,phone_resume,1,,,\n21.9,phone_pause,1,,,\n22.401,phone_resume,1,,,\n23.5,cancel,1,goal,,";
    for outcome in [Outcome::Completed, Outcome::Cancelled] {
        (records.requests[0].outcome, records.requests[0].finished_at_s) = (outcome, Some(23.5));
        let report = check_records(&records);
        assert!(report.has_passed(), "{report}");
        assert_eq!((report.figures.served_count, report.figures.request_count), (0, 2));
    }
}

#[test]
fn own_pause_excuses_no_more_than_its_duration() {
    for outcome in [Outcome::Completed, Outcome::Cancelled] {
        assert_violation(Promise::Deadline, "late", |records| {
            records.extra_events = "6,phone_pause,1,,,\n9,phone_resume,1,,,\n25.1,cancel,1,goal,,";
            (records.requests[0].outcome, records.requests[0].finished_at_s) = (outcome, Some(25.1));
        });
    }
}

#[test]
fn tolerated_stall_and_pause_of_another_phone_or_outside_the_request_excuse_nothing() {
    for events in [
        "6.7,phone_pause,1,,,\n8.2,phone_resume,1,,,",
        "6,phone_pause,1,,,\n6.1,phone_pause,1,,,\n7,phone_resume,1,,,",
        "6,phone_pause,3,,,\n9,phone_resume,3,,,",
        "0,phone_pause,1,,,\n1.9,phone_resume,1,,,",
        "22.1,phone_pause,1,,,\n25,phone_resume,1,,,",
    ] {
        assert_violation(Promise::Deadline, "late", |records| {
            (records.extra_events, records.requests[0].finished_at_s) = (events, Some(30.0));
        });
    }
}

#[test]
fn own_pause_excuses_only_the_deadline() {
    let assert_despite_pause = |promise, rule, damage: fn(&mut RequestRecord)| {
        assert_violation(promise, rule, |records| {
            records.extra_events = "3,phone_pause,1,,,\n21,phone_resume,1,,,";
            damage(&mut records.requests[0]);
        });
    };
    assert_despite_pause(Promise::Integrity, "wrong_hash", |record| record.hash = None);
    assert_despite_pause(Promise::NoSilentDrop, "dropped", |record| record.outcome = Outcome::Unfinished);
    assert_despite_pause(Promise::NoSilentDrop, "slow_refusal", |record| record.outcome = Outcome::Refused);
    assert_despite_pause(Promise::Deadline, "late", |record| record.outcome = Outcome::Cancelled);
}

#[test]
fn lost_or_altered_record_breaks_durable_placement() {
    assert_violation(Promise::DurablePlacement, "placement_forgotten", |records| records.states.clear());
    assert_violation(Promise::DurablePlacement, "placement_forgotten", |records| records.states[0].sequence = 1);
    assert_violation(Promise::DurablePlacement, "placement_mismatch", |records| records.states[0].piece_count = 8);
}

#[test]
fn order_or_frame_after_opt_out_breaks_consent() {
    assert_violation(Promise::Consent, "opted_out_order", |records| records.orders[0].time_s = 10.3);
    assert_violation(Promise::Consent, "opted_out_order", |records| records.orders[0].phone_id = PhoneId(1));
    assert_violation(Promise::Consent, "opted_out_sender", |records| records.frames[0].time_s = 10.3);
    assert_violation(Promise::Consent, "opted_out_sender", |records| {
        records.frames.push(FrameRecord { time_s: 10.3, ..records.frames[0].clone() })
    });
}

/// Returns the `count` and the `late_replay_count` of each violation.
fn count_attributed_violations(records: &Records) -> Vec<(u64, u64)> {
    let violations = check_records(records).verdicts.into_iter().flat_map(|verdict| verdict.violations);
    violations.map(|violation| (violation.count, violation.late_replay_count)).collect()
}

fn build_replay(event_index: usize, phone_id: u64, replayed_at_s: f64, applied_at_s: Option<f64>) -> ReplayRecord {
    // The confirmation follows a sync of the disk, and shows nothing about the library.
    let confirmed_at_s = applied_at_s.map(|time_s| time_s + 1.0);
    ReplayRecord {
        event_index,
        phone_id: PhoneId(phone_id),
        host: "a".to_owned(),
        replayed_at_s,
        confirmed_at_s,
        applied_at_s,
    }
}

#[test]
fn late_arrival_of_an_opt_out_is_attributed_but_not_excused() {
    for (applied_at_s, expected_count) in [(Some(10.9), 1), (Some(10.6), 0), (None, 0)] {
        let mut records = build_valid_records();
        (records.frames[0].time_s, records.orders[0].time_s) = (11.0, 11.0);
        records.replays.push(build_replay(5, 2, 10.5, applied_at_s));
        assert_eq!(count_attributed_violations(&records), [(1, expected_count); 2], "{applied_at_s:?}");
    }
}

/// The library has the opt-out at 10.1 s.
fn build_radio_records(frame_s: f64, commands: &[(RadioCommandKind, f64, f64)]) -> Records {
    let mut records = build_valid_records();
    records.frames[0].time_s = frame_s;
    records.replays.push(build_replay(5, 2, 10.0, Some(10.1)));
    records.radio_commands.extend(commands.iter().map(|&(command, sent_at_s, received_at_s)| RadioCommandRecord {
        sent_at_s,
        received_at_s,
        phone_id: PhoneId(2),
        command,
        frame_count: 1,
    }));
    records
}

/// journal/bugs/mass-crash-delays-refusals.md
#[test]
fn frame_after_an_opt_out_is_attributed_to_a_late_radio_but_not_to_a_late_purge() {
    for (purge_sent_at_s, expected_count) in [(10.1, 1), (11.0, 0)] {
        let commands = [(RadioCommandKind::Purge, purge_sent_at_s, 11.1), (RadioCommandKind::Transmit, 10.05, 11.0)];
        assert_eq!(count_attributed_violations(&build_radio_records(11.0, &commands)), [(1, expected_count)]);
    }
}

#[test]
fn frame_that_leaves_a_phone_after_its_library_had_the_opt_out_has_no_tolerance() {
    let list_rules = |sent_at_s, extra_events| {
        let records = build_radio_records(10.2, &[(RadioCommandKind::Transmit, sent_at_s, 10.2)]);
        let verdicts = check_records(&Records { extra_events, ..records }).verdicts;
        Vec::from_iter(verdicts.into_iter().flat_map(|verdict| verdict.violations).map(|violation| violation.rule))
    };
    assert_eq!(list_rules(10.101, ""), ["frame_after_library_opt_out"]);
    assert!(list_rules(10.099, "").is_empty() && list_rules(10.16, "10.15,opt_in,2,,,\n").is_empty());
}

#[test]
fn late_replay_of_a_request_or_a_long_stall_is_attributed_but_not_excused() {
    for (replayed_at_s, host, stall_s, expected_count) in
        [(2.6, "a", 0.0, 1), (2.4, "a", 1.4, 0), (2.4, "a", 1.6, 1), (2.4, "b", 1.6, 0)]
    {
        let mut records = build_valid_records();
        records.requests[0].finished_at_s = Some(22.5);
        records.replays.push(build_replay(1, 1, replayed_at_s, None));
        records.stalls.push(StallRecord { host: host.to_owned(), start_s: 10.0, end_s: 10.0 + stall_s });
        assert_eq!(count_attributed_violations(&records), [(1, expected_count)], "{replayed_at_s}, {host}, {stall_s}");
    }
}

#[test]
fn request_without_a_result_is_a_silent_drop() {
    assert_violation(Promise::NoSilentDrop, "dropped", |records| records.requests[1].outcome = Outcome::Unfinished);
    assert_violation(Promise::NoSilentDrop, "request_count_mismatch", |records| records.requests.truncate(2));
    assert_violation(Promise::NoSilentDrop, "slow_refusal", |records| records.requests[1].decided_at_s = Some(6.3));
}

#[test]
fn excess_traffic_breaks_the_rate_caps() {
    assert_violation(Promise::RateCaps, "origin_over_cap", |records| records.origin[0].sent_bytes = 1200);
    assert_violation(Promise::RateCaps, "bus_over_cap", |records| records.frames = vec![records.frames[0].clone(); 6]);
    assert_violation(Promise::RateCaps, "invalid_frame_size", |records| records.frames[0].frame_bytes = 1401);
}

#[test]
fn origins_together_keep_the_cap_in_each_second() {
    // The cap is 1,000 bytes. Each origin has one row for each second.
    for (host_count, second_count, origin_bytes, is_valid) in [
        (1, 1, &[1001][..], false),
        (1, 1, &[600, 400], true),
        (1, 1, &[600, 401], false),
        (2, 1, &[1001], false),
        (2, 1, &[1001, 1], false),
        (2, 1, &[600, 500], true),
        (2, 1, &[600, 501], false),
        (2, 5, &[600, 421], false),
    ] {
        let mut records = build_valid_records();
        let list_rows = |second| origin_bytes.iter().map(move |&sent_bytes| OriginRecord { second, sent_bytes });
        records.origin = (0..second_count).flat_map(list_rows).collect();
        let other_host = ReplayRecord { host: "b".to_owned(), ..build_replay(5, 2, 10.0, None) };
        records.replays = [build_replay(1, 1, 2.0, None), other_host].into_iter().take(host_count).collect();
        let violation_count = check_records(&records).count_violations(Promise::RateCaps);
        assert_eq!(violation_count == 0, is_valid, "{host_count} hosts, {second_count} s of {origin_bytes:?}");
    }
}

#[test]
fn quorum_loss_explains_a_delayed_publication_until_10_s_after_its_end() {
    const QUORUM_LOSS: &str = "0,coordinator_crash,,,,0\n0,coordinator_crash,,,,1\n8,coordinator_recover,,,,";
    // The `republish` event is at 1 s.
    for (events, published_at_s, rule) in [
        (QUORUM_LOSS, 18.0, "publish_delayed_by_quorum_loss"),
        (QUORUM_LOSS, 18.001, "publish_time_mismatch"),
        (QUORUM_LOSS, 0.999, "publish_time_mismatch"),
        (
            "0,coordinator_crash,,,,0\n0,coordinator_crash,,,,0\n8,coordinator_recover,,,,",
            12.0,
            "publish_time_mismatch",
        ),
        (
            "-9,coordinator_crash,,,,0\n-9,coordinator_crash,,,,1\n0,coordinator_recover,,,,",
            12.0,
            "publish_time_mismatch",
        ),
        (
            "12,coordinator_crash,,,,0\n12,coordinator_crash,,,,1\n15,coordinator_recover,,,,",
            16.0,
            "publish_time_mismatch",
        ),
    ] {
        assert_violation(Promise::ConsistentRecords, rule, |records| {
            (records.extra_events, records.versions[2].published_at_s) = (events, Some(published_at_s));
        });
    }
}

#[test]
fn contradicting_records_are_reported() {
    let promise = Promise::ConsistentRecords;
    assert_violation(promise, "origin_bytes_not_sent", |records| records.origin.clear());
    assert_violation(promise, "xor_bytes_not_on_bus", |records| records.frames[0].clip_count = 1);
    assert_violation(promise, "absent_sender", |records| records.frames[0].sender = PhoneId(4));
    assert_violation(promise, "missing_bytes", |records| records.requests[0].cache_bytes = None);
    assert_violation(promise, "publish_time_mismatch", |records| records.versions[2].published_at_s = Some(12.0));
    assert_violation(promise, "version_count_mismatch", |records| drop(records.versions.remove(1)));
}

/// journal/bugs/abandoned-requests-appear-nowhere.md
#[test]
fn abandoned_request_counts_with_the_time_that_its_fan_has_waited() {
    // The request is open from 4 s to 5 s.
    let first_bytes = PlaybackRecord { request_index: 2, time_s: 4.25, readable_bytes: 1500 };
    for (playback, expected_s) in [(Vec::new(), 1.0), (vec![first_bytes], 0.25)] {
        let overrides = vec!["clip_mbit_s=0.001".to_owned()];
        let report = check_records(&Records { playback, overrides, ..build_valid_records() });
        assert_eq!((report.figures.abandoned_count, report.figures.abandoned_wait_max_s), (1, expected_s));
        assert!(report.to_string().contains(&format!("max {expected_s:.2} s (1 requests)")), "{report}");
    }
}
