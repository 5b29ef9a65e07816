//! The generator's plays, and the checks and figures of their records.

use xorcast_proto::{PhoneId, Rendition, Scheme, SourceBytes};
use xorcast_workload::*;

/// The clip has 10,000 bytes and lasts 40 s.
const SCENARIO: &str = "seed = 1\ndeadline_s = 20\ncell_count = 1\ncoordinator_count = 3\nbus_mbit_s = 1\nbus_loss = 0
bus_loss_burst_frames = 1\norigin_mbit_s = 1\ncontrol_rtt_ms = 40\nclip_mbit_s = 0.002\n";
const CLIPS: &str = "clip_id,size_bytes,forecast_weight,published_at_s\ngoal,10000,1,\n";
const PHONES: &str = "phone_id,ticket_cell,storage_bytes,fill_fraction,cell,sharing\n1,0,0,1,0,true\n";

/// Checks a play at time 0 that ends with `outcome` at `finish_s`. Returns the broken rules and the figures.
fn check_play(
    later_events: &str,
    (outcome, finish_s): (Outcome, f64),
    progress: &[(f64, u64)],
    edit_record: impl FnOnce(&mut RequestRecord),
) -> (Vec<String>, Figures) {
    let directory = tempfile::tempdir().unwrap();
    let (path, labels) = (directory.path(), PhoneLabels::default());
    let events = format!("time_s,event,phone_id,clip_id,cell,value\n0,play,1,goal,,\n{later_events}\n");
    for (name, text) in
        [("scenario.toml", SCENARIO), ("clips.csv", CLIPS), ("phones.csv", PHONES), ("events.csv", &events)]
    {
        std::fs::write(path.join(name), text).unwrap();
    }
    let (clip_id, hash, rendition) = ("goal".to_owned(), "hash".to_owned(), Rendition::Original);
    let mut record = RequestRecord {
        phone_id: PhoneId(1),
        clip_id: clip_id.clone(),
        outcome,
        decided_at_s: Some(0.1),
        finished_at_s: Some(finish_s),
        version: Some(1),
        hash: (outcome == Outcome::Completed).then(|| hash.clone()),
        ..RequestRecord::default()
    };
    record.set_source_bytes(SourceBytes { origin: progress.last().map_or(0, |row| row.1), ..Default::default() });
    edit_record(&mut record);
    let version = VersionRecord { clip_id, version: 1, size_bytes: 10_000, hash, published_at_s: None, rendition };
    let build_row = |&(time_s, readable_bytes)| PlaybackRecord { request_index: 0, time_s, readable_bytes };
    write_records(path, &labels, &[version]).unwrap();
    write_records(path, &labels, &[record]).unwrap();
    write_records(path, &labels, &Vec::from_iter(progress.iter().map(build_row))).unwrap();
    write_records(path, &labels, &[OriginRecord { second: 0, sent_bytes: 10_000 }]).unwrap();
    let report = write_report(&Workload::load(path, &[], 1).unwrap(), Scheme::Coded, path, 0.into()).unwrap();
    let violations = report.verdicts.iter().flat_map(|verdict| &verdict.violations);
    (violations.map(|violation| violation.rule.clone()).collect(), report.figures)
}

#[test]
fn play_is_smooth_stalled_or_late_by_its_playback_times() {
    for (progress, expected_rules, smooth_share) in [
        ([(1.0, 1000), (5.0, 7500), (31.0, 10_000)], &[][..], 1.0),
        ([(1.01, 1000), (5.0, 7500), (31.0, 10_000)], &[], 0.0),
        ([(1.0, 1000), (5.01, 7500), (31.0, 10_000)], &[], 0.0),
        ([(20.0, 1000), (24.0, 7500), (50.0, 10_000)], &[], 0.0),
        ([(20.01, 1000), (24.0, 7500), (50.0, 10_000)], &["late_play"], 0.0),
        ([(1.0, 1000), (5.0, 7500), (50.01, 10_000)], &["late_play"], 0.0),
    ] {
        let (rules, figures) = check_play("", (Outcome::Completed, progress[2].0), &progress, |_| {});
        assert_eq!(rules, expected_rules, "{progress:?}");
        assert_eq!((figures.plays.play_count, figures.plays.smooth_share), (1, smooth_share), "{progress:?}");
        assert_eq!((figures.request_count, figures.origin_share), (0, 0.0));
    }
}

#[test]
fn no_byte_is_due_after_the_cancel() {
    for (cancel_s, expected_rules, play_count, watched_share) in
        [(1.0, &[][..], 0, 0.0), (5.0, &[], 1, 1.0), (24.0, &[], 1, 0.0), (24.1, &["late_play"], 1, 0.0)]
    {
        let events = format!("{cancel_s},cancel,1,goal,,");
        let (rules, figures) = check_play(&events, (Outcome::Cancelled, cancel_s), &[(0.5, 1000)], |_| {});
        assert_eq!(rules, expected_rules, "{cancel_s}");
        assert_eq!((figures.plays.play_count, figures.plays.watched_share), (play_count, watched_share), "{cancel_s}");
    }
}

#[test]
fn suspension_postpones_a_play_by_its_duration_and_removes_it_from_the_shares() {
    for (finish_s, expected_rules) in [(34.0, &[][..]), (34.1, &["late_play"])] {
        let (events, progress) = ("2,phone_pause,1,,,\n12,phone_resume,1,,,", [(0.5, 1000), (finish_s, 10_000)]);
        let (rules, figures) = check_play(events, (Outcome::Completed, finish_s), &progress, |_| {});
        assert_eq!(rules, expected_rules);
        assert_eq!(figures.plays.play_count, 0);
    }
}

#[test]
fn cancelled_play_needs_its_event_its_version_and_the_right_bytes() {
    let list_rules = |finish_s, edit_record: fn(&mut RequestRecord)| {
        check_play("4,cancel,1,goal,,", (Outcome::Cancelled, finish_s), &[(0.5, 1000)], edit_record).0
    };
    assert_eq!(list_rules(3.0, |_| {}), ["dropped"]);
    assert_eq!(list_rules(4.0, |record| record.version = Some(2)), ["unknown_version"]);
    assert_eq!(list_rules(4.0, |record| record.origin_bytes = Some(999)), ["missing_bytes"]);
    assert_eq!(list_rules(4.0, |record| record.hash = Some("wrong bytes".to_owned())), ["wrong_hash"]);
}

#[test]
fn feed_has_the_same_taps_as_plays_and_as_requests() {
    let options = GeneratorOptions { cell_count: 2, ..GeneratorOptions::from_preset(Preset::Feed) };
    let plays = generate_workload(&options).unwrap();
    let requests = generate_workload(&GeneratorOptions { play_share: 0.0, ..options }).unwrap();
    assert!(plays.list_requests().eq(requests.list_requests()));
    let count_plays = |workload: &Workload| workload.events.iter().filter(|event| event.kind.is_play()).count();
    assert_eq!((count_plays(&plays), count_plays(&requests)), (plays.list_requests().count(), 0));
    let cancel_count = plays.events.iter().filter(|event| matches!(event.kind, EventKind::Cancel { .. })).count();
    assert!((0.75..0.85).contains(&(cancel_count as f64 / count_plays(&plays) as f64)), "{cancel_count}");
    assert!((1500..3000).contains(&count_plays(&plays)), "{}", count_plays(&plays));
}
