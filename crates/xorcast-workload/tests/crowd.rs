//! The `crowd` preset and its controls, and the checker's rules on links.

use std::collections::BTreeSet;

use xorcast_proto::{Rendition, Scheme, SourceBytes};
use xorcast_workload::*;

fn build_crowd_options() -> GeneratorOptions {
    GeneratorOptions { cell_count: 4, ..GeneratorOptions::from_preset(Preset::Crowd) }
}

/// Returns the phones that share at `time_s`, and the number of suspended ones.
fn list_sharers(workload: &Workload, time_s: f64) -> (BTreeSet<usize>, usize) {
    let mut sharers: BTreeSet<_> =
        (0..workload.phones.len()).filter(|&index| workload.phones[index].is_sharing).collect();
    let mut suspended_phones = BTreeSet::new();
    for event in workload.events.iter().take_while(|event| event.time_s <= time_s) {
        match event.kind {
            EventKind::OptIn { phone } => assert!(sharers.insert(phone)),
            EventKind::OptOut { phone } => assert!(sharers.remove(&phone)),
            EventKind::PhonePause { phone } => assert!(suspended_phones.insert(phone)),
            EventKind::PhoneResume { phone } => assert!(suspended_phones.remove(&phone)),
            _ => {}
        }
    }
    (&sharers - &suspended_phones, suspended_phones.len())
}

#[test]
fn crowd_has_suspended_apps_and_unequal_links_and_survives_saving() {
    let (workload, directory) = (generate_workload(&build_crowd_options()).unwrap(), tempfile::tempdir().unwrap());
    workload.save(directory.path()).unwrap();
    assert_eq!(Workload::load(directory.path(), &[], 1).unwrap(), workload);
    let compute_share = |is_counted: fn(&Phone) -> bool| {
        workload.phones.iter().filter(|phone| is_counted(phone)).count() as f64 / workload.phones.len() as f64
    };
    assert!((0.47..0.53).contains(&compute_share(|phone| phone.link_mbit_s < Some(40.0))));
    assert!((0.02..0.05).contains(&compute_share(|phone| phone.link_mbit_s < Some(2.0))));
    assert!((0.005..0.03).contains(&compute_share(|phone| phone.link_rtt_ms > Some(1000.0))));
    assert_eq!(compute_share(|phone| phone.link_rtt_ms < Some(20.0)), 0.0);
    let attendee_share = compute_share(|phone| phone.cell.is_some());
    assert!((0.8..0.9).contains(&(list_sharers(&workload, -120.0).1 as f64 / 4000.0 / attendee_share)));
    let scaled = Workload::load(directory.path(), &[], 50).unwrap().phones[0];
    assert_eq!(scaled.link_mbit_s, workload.phones[0].link_mbit_s.map(|mbit_s| mbit_s / 50.0));
    assert_eq!((scaled.link_rtt_ms, workload.scenario.origin_count), (workload.phones[0].link_rtt_ms, 2));
}

#[test]
fn controls_change_only_their_own_part_of_the_files() {
    let options = build_crowd_options();
    let crowd = generate_workload(&options).unwrap();
    let background_state = BackgroundState::OptedOut;
    let opted_out = generate_workload(&GeneratorOptions { background_state, ..options.clone() }).unwrap();
    assert!(opted_out.list_requests().eq(crowd.list_requests()) && opted_out.phones == crowd.phones);
    for time_s in (-30..130).step_by(7).map(f64::from) {
        assert_eq!(list_sharers(&opted_out, time_s), (list_sharers(&crowd, time_s).0, 0), "at {time_s} s");
    }
    let slow_options = GeneratorOptions { link_mbit_s: 0.0, link_rtt_ms: 0.0, slow_link_share: 0.05, ..options };
    let slow = generate_workload(&slow_options).unwrap();
    assert!(slow.events == crowd.events && slow.clips == crowd.clips);
    let links: Vec<_> = slow.phones.iter().filter_map(|phone| phone.link_mbit_s.zip(phone.link_rtt_ms)).collect();
    assert!((160..240).contains(&links.len()) && links.iter().all(|&link| link == (0.5, 1000.0)));
}

/// Checks a request at 0 s for 10 MB, which ends at `finish_s` with 8 MB from the origin.
fn check_request(link_mbit_s: f64, outage_s: Option<f64>, finish_s: f64) -> Report {
    let outage = outage_s.map(|time_s| Event { time_s, kind: EventKind::BusRate { cell: None, mbit_s: 0.0 } });
    check_request_with_faults(link_mbit_s, outage, finish_s)
}

fn check_request_with_faults(link_mbit_s: f64, faults: impl IntoIterator<Item = Event>, finish_s: f64) -> Report {
    check_request_with_records(link_mbit_s, faults, finish_s, &[], &[])
}

fn check_request_with_records(
    link_mbit_s: f64,
    faults: impl IntoIterator<Item = Event>,
    finish_s: f64,
    overdue_records: &[OverdueRecord],
    origin_progress: &[OriginProgressRecord],
) -> Report {
    let demo = GeneratorOptions::from_preset(Preset::Demo);
    let options = GeneratorOptions { clip_count: 1, min_clip_mb: 10.0, max_clip_mb: 10.0, demand: 0.0, ..demo };
    let (mut workload, directory) = (generate_workload(&options).unwrap(), tempfile::tempdir().unwrap());
    workload.scenario.tolerated_cell_outages = Some(1);
    (workload.phones[0].link_mbit_s, workload.phones[0].link_rtt_ms) = (Some(link_mbit_s), Some(500.0));
    workload.events = vec![Event { time_s: 0.0, kind: EventKind::Request { phone: 0, clip: 0 } }];
    workload.events.extend(faults);
    workload.events.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    let (clip_id, hash, path) = (workload.clips[0].id.clone(), "hash".to_owned(), directory.path());
    let mut record = RequestRecord {
        phone_id: workload.phones[0].id,
        clip_id: clip_id.clone(),
        outcome: Outcome::Completed,
        finished_at_s: Some(finish_s),
        version: Some(1),
        hash: Some(hash.clone()),
        ..RequestRecord::default()
    };
    record.set_source_bytes(SourceBytes { cache: 0, origin: 8_000_000, xor: 0, plain: 2_000_000 });
    let (size_bytes, rendition) = (10_000_000, Rendition::Original);
    let version = VersionRecord { clip_id, version: 1, size_bytes, hash, published_at_s: None, rendition };
    write_records(path, &workload.phone_labels, &[record]).unwrap();
    write_records(path, &workload.phone_labels, &[version]).unwrap();
    write_records(path, &workload.phone_labels, overdue_records).unwrap();
    write_records(path, &workload.phone_labels, origin_progress).unwrap();
    write_records::<OriginRecord>(path, &workload.phone_labels, &[]).unwrap();
    write_report(&workload, Scheme::Coded, path, 0.into()).unwrap()
}

#[test]
fn late_request_is_outside_only_if_its_link_could_not_carry_the_remainder_of_a_lost_radio() {
    // After an outage at 2 s, the link has 16 s for 8 MB, which needs 4 Mbit/s.
    for (link_mbit_s, outage_s, is_outside) in
        [(3.9, Some(2.0), true), (4.1, Some(2.0), false), (3.9, None, false), (3.9, Some(21.0), false)]
    {
        let report = check_request(link_mbit_s, outage_s, 25.0);
        assert_eq!(report.count_violations(Promise::Deadline), 1);
        assert_eq!(report.are_late_requests_on_slow_links(), is_outside, "{report}");
        assert_eq!(report.get_envelope_excess().is_some(), is_outside, "{report}");
        assert_eq!(report.to_string().contains("1 of them lost their radio"), is_outside, "{report}");
    }
}

#[test]
fn remainder_omits_what_a_degraded_or_restored_radio_delivers() {
    let set_rate = |time_s, mbit_s| Event { time_s, kind: EventKind::BusRate { cell: None, mbit_s } };
    for faults in [
        vec![set_rate(2.0, 1.0)],
        vec![Event { time_s: 2.0, kind: EventKind::BusLoss { cell: None, loss: 0.5 } }],
        vec![set_rate(2.0, 0.0), set_rate(10.0, 1e6)],
    ] {
        for (link_mbit_s, is_outside) in [(3.9, true), (4.1, false)] {
            let report = check_request_with_faults(link_mbit_s, faults.clone(), 25.0);
            assert_eq!(report.are_late_requests_on_slow_links(), is_outside, "{report}");
        }
    }
}

#[test]
fn remainder_is_what_the_bus_had_not_delivered_at_the_deadline() {
    // The link of 4 Mbit/s carries 8 MB in time.
    let outage = Event { time_s: 2.0, kind: EventKind::BusRate { cell: None, mbit_s: 0.0 } };
    for (missing_bytes, origin_bytes, is_outside) in
        [(3_100_000, 5_000_000, true), (2_900_000, 5_000_000, false), (8_100_000, 0, true), (7_900_000, 0, false)]
    {
        let record = OverdueRecord { request_index: 0, time_s: 20.0, missing_bytes, origin_bytes };
        let report = check_request_with_records(4.0, [outage], 25.0, &[record], &[]);
        assert_eq!(report.are_late_requests_on_slow_links(), is_outside, "{report}");
    }
}

#[test]
fn remainder_omits_origin_bytes_from_before_the_loss() {
    // The link of 4 Mbit/s carries 8 MB in time.
    let outage = Event { time_s: 2.0, kind: EventKind::BusRate { cell: None, mbit_s: 0.0 } };
    let overdue = [OverdueRecord { request_index: 0, time_s: 20.0, missing_bytes: 3_500_000, origin_bytes: 5_000_000 }];
    for (time_s, origin_bytes, is_outside) in [(1.9, 400_000, true), (1.9, 600_000, false), (2.1, 600_000, true)] {
        let progress = [OriginProgressRecord { request_index: 0, time_s, origin_bytes }];
        let report = check_request_with_records(4.0, [outage], 25.0, &overdue, &progress);
        assert_eq!(report.are_late_requests_on_slow_links(), is_outside, "{report}");
    }
}

#[test]
fn loss_before_the_request_counts_only_while_it_looks_like_a_stall() {
    let set_rate = |time_s, mbit_s| Event { time_s, kind: EventKind::BusRate { cell: None, mbit_s } };
    for (faults, is_outside) in [
        (vec![set_rate(-1.4, 0.0)], true),
        (vec![set_rate(-1.6, 0.0)], false),
        (vec![set_rate(-5.0, 1.0), set_rate(2.0, 0.0)], true),
        (vec![set_rate(-5.0, 0.0), set_rate(2.0, 1.0)], false),
    ] {
        let report = check_request_with_faults(3.0, faults.clone(), 25.0);
        assert_eq!(report.are_late_requests_on_slow_links(), is_outside, "{faults:?}: {report}");
    }
}

#[test]
fn handshake_counts_only_if_it_outlasts_the_detection_of_the_loss() {
    // The decision and the handshake end at 2 s, and the detection at 1.5 s. 8 MB in 17.5 s need 3.66 Mbit/s.
    for (link_mbit_s, is_outside) in [(3.6, true), (3.7, false)] {
        let report = check_request(link_mbit_s, Some(0.0), 25.0);
        assert_eq!(report.are_late_requests_on_slow_links(), is_outside, "{report}");
    }
}

#[test]
fn link_carries_nothing_while_its_phone_is_paused() {
    // The link has 14.5 s for 8 MB, which needs 4.41 Mbit/s.
    let outage = Event { time_s: 2.0, kind: EventKind::BusRate { cell: None, mbit_s: 0.0 } };
    let pause = Event { time_s: 10.0, kind: EventKind::PhonePause { phone: 0 } };
    let resume = Event { time_s: 11.5, kind: EventKind::PhoneResume { phone: 0 } };
    for (link_mbit_s, is_outside) in [(4.4, true), (4.45, false)] {
        let report = check_request_with_faults(link_mbit_s, [outage, pause, resume], 25.0);
        assert_eq!(report.are_late_requests_on_slow_links(), is_outside, "{report}");
    }
}

#[test]
fn cell_has_lost_its_radio_only_if_no_sharer_runs_for_longer_than_a_stall() {
    let demo = GeneratorOptions::from_preset(Preset::Demo);
    for (running_count, resume_s, is_outside) in [(1, 4.0, true), (100, 4.0, false), (1, 3.5, false)] {
        let pauses = (running_count..demo.cell_size as usize).map(|phone| EventKind::PhonePause { phone });
        let faults = pauses.chain([EventKind::OptOut { phone: 0 }]).map(|kind| Event { time_s: 2.0, kind });
        let phones = running_count..demo.cell_size as usize;
        let resumptions = phones.map(|phone| Event { time_s: resume_s, kind: EventKind::PhoneResume { phone } });
        let report = check_request_with_faults(3.9, faults.chain(resumptions), 25.0);
        assert_eq!(report.are_late_requests_on_slow_links(), is_outside, "{report}");
    }
}

#[test]
fn origin_bytes_above_the_link_rate_are_a_violation() {
    assert_eq!(check_request(4.0, None, 15.8).count_violations(Promise::RateCaps), 0);
    let report = check_request(4.0, None, 15.7);
    assert!(report.summarize_violations().contains("1 x link_over_cap"), "{report}");
    assert_eq!((report.figures.played_count, report.figures.low_rtt_request_count), (1, 0));
}
