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

fn set_bus_rate(time_s: f64, mbit_s: f64) -> Event {
    Event { time_s, kind: EventKind::BusRate { cell: None, mbit_s } }
}

/// Checks a request at 0 s for 10 MB, which lacks 8 MB until 20 s, and ends at `finish_s` with those from the origin.
fn check_request(link_mbit_s: f64, outage_s: Option<f64>, finish_s: f64) -> Report {
    check_request_with_faults(link_mbit_s, outage_s.map(|time_s| set_bus_rate(time_s, 0.0)), finish_s)
}

fn check_request_with_faults(link_mbit_s: f64, faults: impl IntoIterator<Item = Event>, finish_s: f64) -> Report {
    check_request_with_records(link_mbit_s, faults, finish_s, Some(&[(20.0, 8_000_000)]), |_| {})
}

/// `remainders` has the time and the missing bytes of each sample.
fn check_request_with_records(
    link_mbit_s: f64,
    faults: impl IntoIterator<Item = Event>,
    finish_s: f64,
    remainders: Option<&[(f64, u64)]>,
    edit: impl FnOnce(&mut RequestRecord),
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
        decided_at_s: Some(0.5),
        finished_at_s: Some(finish_s),
        version: Some(1),
        hash: Some(hash.clone()),
        ..RequestRecord::default()
    };
    record.set_source_bytes(SourceBytes { cache: 0, origin: 8_000_000, xor: 0, plain: 2_000_000 });
    edit(&mut record);
    let (size_bytes, rendition) = (10_000_000, Rendition::Original);
    let version = VersionRecord { clip_id, version: 1, size_bytes, hash, published_at_s: None, rendition };
    write_records(path, &workload.phone_labels, &[record]).unwrap();
    write_records(path, &workload.phone_labels, &[version]).unwrap();
    if let Some(remainders) = remainders {
        let build_row = |&(time_s, missing_bytes)| RemainderRecord { time_s, missing_bytes, ..Default::default() };
        write_records(path, &workload.phone_labels, &Vec::from_iter(remainders.iter().map(build_row))).unwrap();
    }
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
fn radio_fault_is_no_excuse_if_what_remains_of_the_radio_carries_what_the_link_leaves() {
    // The link of 2 Mbit/s leaves 4 MB, for which the bus has the time from 2 to 18.5 s, at a loss of 5%.
    let set_loss = |loss| Event { time_s: 2.0, kind: EventKind::BusLoss { cell: None, loss } };
    for (faults, is_outside) in [
        (vec![set_bus_rate(2.0, 2.0)], true),
        (vec![set_bus_rate(2.0, 2.1)], false),
        (vec![set_loss(0.5)], false),
        (vec![set_loss(1.0)], true),
        (vec![set_bus_rate(2.0, 0.0), set_bus_rate(18.3, 1e6)], false),
        (vec![set_bus_rate(2.0, 0.0), set_bus_rate(18.5, 1e6)], true),
    ] {
        let report = check_request_with_faults(2.0, faults.clone(), 25.0);
        assert_eq!(report.are_late_requests_on_slow_links(), is_outside, "{faults:?}: {report}");
    }
}

#[test]
fn remainder_is_what_was_missing_at_the_fault_whatever_arrives_later() {
    // The link of 4 Mbit/s carries 8 MB in time.
    for (missing_bytes, is_outside) in [(8_100_000, true), (7_900_000, false)] {
        for (later_bytes, origin) in [(7_800_000, 10_000_000), (1, 0)] {
            let remainders = [(1.9, 10_000_000), (2.1, missing_bytes), (20.0, later_bytes)];
            let sources = SourceBytes { origin, plain: 10_000_000 - origin, ..Default::default() };
            let edit = |record: &mut RequestRecord| record.set_source_bytes(sources);
            let report = check_request_with_records(4.0, [set_bus_rate(2.0, 0.0)], 25.0, Some(&remainders), edit);
            assert_eq!(report.are_late_requests_on_slow_links(), is_outside, "{report}");
        }
    }
}

#[test]
fn remainder_without_samples_is_what_was_neither_cached_nor_readable() {
    for (cache, is_outside) in [(1_900_000, true), (2_100_000, false)] {
        let sources = SourceBytes { cache, origin: 10_000_000 - cache, ..Default::default() };
        let edit = |record: &mut RequestRecord| record.set_source_bytes(sources);
        let report = check_request_with_records(4.0, [set_bus_rate(2.0, 0.0)], 25.0, None, edit);
        assert_eq!(report.are_late_requests_on_slow_links(), is_outside, "{report}");
    }
}

#[test]
fn loss_before_the_acceptance_is_no_excuse() {
    for (faults, decided_s, is_outside) in [
        (vec![set_bus_rate(0.1, 0.0)], 0.5, true),
        (vec![set_bus_rate(-0.1, 0.0)], 0.5, false),
        (vec![set_bus_rate(1.0, 0.0)], 2.0, false),
        (vec![set_bus_rate(-5.0, 2.0), set_bus_rate(2.0, 0.0)], 0.5, true),
        (vec![set_bus_rate(-5.0, 0.0), set_bus_rate(2.0, 0.1)], 0.5, false),
        // The request would be late without the second fault too.
        (vec![set_bus_rate(-5.0, 0.1), set_bus_rate(2.0, 0.0)], 0.5, false),
    ] {
        let edit = |record: &mut RequestRecord| record.decided_at_s = Some(decided_s);
        let report = check_request_with_records(3.0, faults.clone(), 25.0, Some(&[(20.0, 8_000_000)]), edit);
        assert_eq!(report.are_late_requests_on_slow_links(), is_outside, "{faults:?}: {report}");
    }
}

#[test]
fn paused_radio_counts_like_an_outage() {
    for (resume_s, is_outside) in [(3.5, false), (19.0, true)] {
        let faults = [(2.0, EventKind::BusPause { cell: None }), (resume_s, EventKind::BusResume { cell: None })];
        let report = check_request_with_faults(2.0, faults.map(|(time_s, kind)| Event { time_s, kind }), 25.0);
        assert_eq!(report.are_late_requests_on_slow_links(), is_outside, "{report}");
    }
}

#[test]
fn slowed_link_is_an_excuse_only_if_it_sufficed_before_and_no_radio_replaces_it() {
    // From 4 s on, 8 MB need 4 Mbit/s.
    for (link_mbit_s, slowed_mbit_s, has_radio, is_outside) in
        [(8.0, 3.9, false, true), (8.0, 4.1, false, false), (3.9, 1.0, false, false), (8.0, 1.0, true, false)]
    {
        let slowdown = Event { time_s: 4.0, kind: EventKind::LinkRate { phone: 0, mbit_s: slowed_mbit_s } };
        let faults = [slowdown].into_iter().chain((!has_radio).then_some(set_bus_rate(-5.0, 0.0)));
        let report = check_request_with_faults(link_mbit_s, faults, 25.0);
        assert_eq!(report.are_late_requests_on_slow_links(), is_outside, "{report}");
    }
}

#[test]
fn presets_with_further_faults_survive_saving_and_slowdowns_change_no_other_event() {
    for preset in [Preset::RandomChannelLinks, Preset::RandomRadioPauses, Preset::RandomLinkSlowdowns] {
        let options = GeneratorOptions::from_seeded_preset(preset, 3);
        let (workload, directory) = (generate_workload(&options).unwrap(), tempfile::tempdir().unwrap());
        workload.save(directory.path()).unwrap();
        assert_eq!(Workload::load(directory.path(), &[], 1).unwrap(), workload);
        let has_pause = workload.events.iter().any(|event| matches!(event.kind, EventKind::BusPause { .. }));
        assert_eq!(has_pause, preset == Preset::RandomRadioPauses);
        let is_slowdown = |event: &Event| matches!(event.kind, EventKind::LinkRate { .. });
        let (slowdowns, other_events): (Vec<_>, Vec<_>) = workload.events.into_iter().partition(is_slowdown);
        assert_eq!(slowdowns.is_empty(), preset != Preset::RandomLinkSlowdowns);
        assert_eq!(
            generate_workload(&GeneratorOptions { slowed_link_share: 0.0, ..options }).unwrap().events,
            other_events
        );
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
fn loss_of_all_sharers_for_longer_than_a_stall_is_counted_and_is_no_excuse() {
    let demo = GeneratorOptions::from_preset(Preset::Demo);
    for (running_count, resume_s, lost_sharers_count) in [(1, 19.0, 1), (100, 19.0, 0), (1, 3.5, 0)] {
        let pauses = (running_count..demo.cell_size as usize).map(|phone| EventKind::PhonePause { phone });
        let faults = pauses.chain([EventKind::OptOut { phone: 0 }]).map(|kind| Event { time_s: 2.0, kind });
        let phones = running_count..demo.cell_size as usize;
        let resumptions = phones.map(|phone| Event { time_s: resume_s, kind: EventKind::PhoneResume { phone } });
        let report = check_request_with_faults(3.9, faults.chain(resumptions), 25.0);
        let expected = LateCounts { excused_count: 0, lost_sharers_count, other_count: 1 - lost_sharers_count };
        assert_eq!(report.count_late_requests(), expected, "{report}");
        assert!(!report.are_late_requests_on_slow_links(), "{report}");
    }
}

#[test]
fn origin_bytes_above_the_link_rate_are_a_violation() {
    assert_eq!(check_request(4.0, None, 15.8).count_violations(Promise::RateCaps), 0);
    let report = check_request(4.0, None, 15.7);
    assert!(report.summarize_violations().contains("1 x link_over_cap"), "{report}");
    assert_eq!((report.figures.played_count, report.figures.low_rtt_request_count), (1, 0));
}
