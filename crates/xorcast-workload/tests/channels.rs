//! The `wifi` preset, and the checker's rules on channels.

use xorcast_proto::{CellId, ChannelId, Rendition, Scheme, SourceBytes};
use xorcast_workload::*;

#[test]
fn channels_change_no_other_column_or_event_and_survive_saving() {
    let preset = GeneratorOptions::from_preset(Preset::Wifi);
    let options = GeneratorOptions {
        cell_count: 2,
        moving_share: 0.1,
        unknown_channel_share: 0.1,
        contended_share: 0.5,
        ..preset
    };
    let (workload, directory) = (generate_workload(&options).unwrap(), tempfile::tempdir().unwrap());
    workload.save(directory.path()).unwrap();
    assert_eq!(Workload::load(directory.path(), &[], 1).unwrap(), workload);
    assert_eq!(Workload::load(directory.path(), &[], 50).unwrap().scenario.channel_mbit_s, 2.0);
    let count_phones = |channel| workload.phones.iter().filter(|phone| phone.channel == channel).count();
    assert!((0..10).all(|channel| (175..=200).contains(&count_phones(Some(ChannelId(channel))))));
    assert!((70..130).contains(&count_phones(None)));
    let is_roaming = |event: &&Event| matches!(event.kind, EventKind::Move { channel: Some(_), .. });
    assert!((400..550).contains(&workload.events.iter().filter(is_roaming).count()));
    let control = generate_workload(&GeneratorOptions { channel_size: 0, ..options }).unwrap();
    assert!(control.list_requests().eq(workload.list_requests()) && control.clips == workload.clips);
}

/// A request or play of 10 MB and 40 s that the origin serves alone. A channel of 8 Mbit/s carries it in 10 s.
#[derive(Clone, Copy, Debug)]
struct Download {
    channel: u64,
    start_s: f64,
    finish_s: f64,
    is_play: bool,
}

fn build_request(channel: u64, start_s: f64, finish_s: f64) -> Download {
    Download { channel, start_s, finish_s, is_play: false }
}

fn build_roam(time_s: f64, phone: usize) -> Event {
    Event { time_s, kind: EventKind::Move { phone, cell: CellId(0), channel: Some(ChannelId(1)) } }
}

fn build_slowdown(time_s: f64, mbit_s: f64) -> Event {
    Event { time_s, kind: EventKind::ChannelRate { channel: Some(ChannelId(1)), mbit_s } }
}

/// Returns what each download lacks at `fault`, if each channel has served its own in turn at 8 Mbit/s.
fn list_remainders(downloads: &[Download], fault: Option<&Event>) -> Vec<RemainderRecord> {
    let end_times = xorcast_proto::list_segment_end_times(std::time::Duration::from_secs(40));
    let ends = end_times.iter().map(|time| (time.as_secs_f64() * 250_000.0) as u64).filter(|&end| end < 10_000_000);
    let offsets = Vec::from_iter([0].into_iter().chain(ends).chain([10_000_000]));
    let (mut records, mut free_times_s) = (Vec::new(), [f64::NEG_INFINITY; 3]);
    for (request_index, download) in downloads.iter().enumerate() {
        let first_byte_s = free_times_s[download.channel as usize].max(download.start_s + 0.08);
        free_times_s[download.channel as usize] = first_byte_s + 10.0;
        if let Some(&Event { time_s, .. }) = fault {
            let received_bytes = ((time_s - first_byte_s) * 1e6) as u64;
            records.extend(offsets.windows(2).map(|segment| {
                let missing_bytes = segment[1].saturating_sub(segment[0].max(received_bytes));
                RemainderRecord { request_index, time_s, offset_bytes: segment[0], missing_bytes }
            }));
        }
    }
    records
}

/// Checks one download for each phone, in time order, after `edit` has changed the workload.
fn check_downloads(downloads: &[Download], events: &[Event], edit: impl FnOnce(&mut Workload)) -> Report {
    let preset = GeneratorOptions::from_preset(Preset::Wifi);
    let options = GeneratorOptions { cell_count: 2, cell_size: 3, clip_count: 1, channel_mbit_s: 8.0, ..preset };
    let options = GeneratorOptions { min_clip_mb: 10.0, max_clip_mb: 10.0, low_rendition_ratio: 0.0, ..options };
    let (mut workload, directory) = (generate_workload(&options).unwrap(), tempfile::tempdir().unwrap());
    (workload.events, workload.clips[0].duration_s) = (events.to_vec(), 40.0);
    let (clip_id, hash, path) = (workload.clips[0].id.clone(), "hash".to_owned(), directory.path());
    let (mut records, mut playback) = (Vec::new(), Vec::new());
    for (phone, &Download { channel, start_s, finish_s, is_play }) in downloads.iter().enumerate() {
        let kind = if is_play { EventKind::Play { phone, clip: 0 } } else { EventKind::Request { phone, clip: 0 } };
        workload.events.push(Event { time_s: start_s, kind });
        let state = &mut workload.phones[phone];
        (state.cell, state.channel, state.is_sharing) = (Some(CellId(0)), Some(ChannelId(channel)), true);
        let mut record = RequestRecord {
            phone_id: state.id,
            clip_id: clip_id.clone(),
            outcome: Outcome::Completed,
            decided_at_s: Some(start_s),
            finished_at_s: Some(finish_s),
            version: Some(1),
            hash: Some(hash.clone()),
            ..RequestRecord::default()
        };
        record.set_source_bytes(SourceBytes { origin: 10_000_000, ..SourceBytes::default() });
        records.push(record);
        playback.push(PlaybackRecord { request_index: phone, time_s: finish_s, readable_bytes: 10_000_000 });
    }
    workload.events.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    edit(&mut workload);
    let (size_bytes, rendition) = (10_000_000, Rendition::Original);
    let version = VersionRecord { clip_id, version: 1, size_bytes, hash, published_at_s: None, rendition };
    write_records(path, &workload.phone_labels, &records).unwrap();
    write_records(path, &workload.phone_labels, &playback).unwrap();
    write_records(path, &workload.phone_labels, &list_remainders(downloads, events.first())).unwrap();
    write_records(path, &workload.phone_labels, &[version]).unwrap();
    write_records::<OriginRecord>(path, &workload.phone_labels, &[]).unwrap();
    write_report(&workload, Scheme::Coded, path, 0.into()).unwrap()
}

/// Asserts that `report` has `late_count` late downloads, of which `outside_count` are outside the envelope.
#[track_caller]
fn assert_late_counts(report: &Report, late_count: u64, outside_count: u64) {
    assert_eq!(report.count_violations(Promise::Deadline), late_count, "{report}");
    assert_eq!(report.verdicts[Promise::Deadline as usize].full_channel_count, outside_count, "{report}");
    assert_eq!(report.are_late_requests_on_slow_links(), late_count == outside_count, "{report}");
    assert_eq!(report.get_envelope_excess().is_some(), late_count == outside_count, "{report}");
}

#[test]
fn phones_of_one_channel_share_its_cap() {
    for (channels, finish_times_s, expected_count) in
        [([1, 2], [10.0, 10.0], 0), ([1, 1], [10.0, 19.9], 0), ([1, 1], [10.0, 19.6], 1), ([1, 2], [9.6, 19.0], 1)]
    {
        let downloads = [0, 1].map(|phone| build_request(channels[phone], 0.0, finish_times_s[phone]));
        let report = check_downloads(&downloads, &[], |_| {});
        assert_eq!(report.count_violations(Promise::RateCaps), expected_count, "{report}");
    }
}

#[test]
fn roam_explains_a_late_request_only_if_the_whole_deadline_is_too_short() {
    // Each channel has 20 s of work, and phone 3 brings what remains of its 10 s.
    let downloads = [(1, 0.0, 11.0), (2, 0.0, 11.0), (1, 3.0, 22.0), (2, 3.0, 40.0)];
    let downloads = downloads.map(|(channel, start_s, finish_s)| build_request(channel, start_s, finish_s));
    for (roam_s, outside_count) in [(16.8, 1), (17.4, 0)] {
        assert_late_counts(&check_downloads(&downloads, &[build_roam(roam_s, 3)], |_| {}), 1, outside_count);
    }
}

#[test]
fn one_unavoidable_miss_explains_one_late_request() {
    for (finish_times_s, late_count) in [([19.0, 25.0], 1), ([25.0, 19.0], 1), ([25.0, 25.0], 2)] {
        let downloads = finish_times_s.map(|finish_s| build_request(1, 0.0, finish_s));
        let downloads = [downloads[0], Download { channel: 2, ..downloads[1] }];
        let events = [build_slowdown(1.0, 7.0), build_roam(1.0, 1)];
        assert_late_counts(&check_downloads(&downloads, &events, |_| {}), late_count, 1);
    }
}

#[test]
fn overload_that_preceded_the_admission_explains_nothing() {
    let downloads = [build_request(1, 0.0, 11.0), build_request(2, 0.0, 19.0), build_request(1, 4.0, 30.0)];
    for (roam_s, outside_count) in [(3.9, 0), (4.1, 1)] {
        assert_late_counts(&check_downloads(&downloads, &[build_roam(roam_s, 1)], |_| {}), 1, outside_count);
    }
    let overbooked = [0.0; 3].map(|start_s| build_request(1, start_s, 19.0));
    let overbooked = [overbooked[0], overbooked[1], Download { finish_s: 31.0, ..overbooked[2] }];
    assert_late_counts(&check_downloads(&overbooked, &[build_slowdown(5.0, 7.0)], |_| {}), 1, 0);
}

#[test]
fn other_traffic_explains_a_late_request_only_if_it_follows_the_admission_and_leaves_too_little() {
    for (time_s, mbit_s, outside_count) in [(1.0, 3.7, 1), (1.0, 3.9, 0), (0.01, 3.7, 1), (-0.01, 3.7, 0)] {
        let report = check_downloads(&[build_request(1, 0.0, 25.0)], &[build_slowdown(time_s, mbit_s)], |_| {});
        assert_late_counts(&report, 1, outside_count);
    }
}

#[test]
fn share_of_a_phone_that_does_not_report_its_channel_is_no_excuse() {
    // At 5 Mbit/s, phone 0 needs 16 s, and an equal share for phone 1 leaves them only if that starts after 12.08 s.
    for start_s in [11.8, 12.4] {
        let downloads = [build_request(1, 0.0, 25.0), Download { is_play: true, ..build_request(1, start_s, 31.0) }];
        let report = check_downloads(&downloads, &[build_slowdown(-5.0, 5.0)], |workload| {
            workload.phones[1].reports_channel = false;
        });
        assert_late_counts(&report, 1, 0);
    }
}

#[test]
fn segment_of_a_play_is_due_as_a_whole_at_its_start() {
    // The last segment is due soonest relative to the bytes before it.
    let end_times = xorcast_proto::list_segment_end_times(std::time::Duration::from_secs(40));
    let last_start_s = end_times.iter().map(|time| time.as_secs_f64()).rfind(|&time_s| time_s < 40.0).unwrap();
    let min_mbit_s = (80.0 - 8.0 * 0.92) / (19.0 + last_start_s);
    for (factor, outside_count) in [(0.98, 1), (1.02, 0)] {
        let play = Download { is_play: true, ..build_request(1, 0.0, 70.0) };
        let report = check_downloads(&[play], &[build_slowdown(1.0, factor * min_mbit_s)], |_| {});
        assert_late_counts(&report, 1, outside_count);
    }
}

#[test]
fn outage_explains_a_full_channel_only_in_a_cell_with_a_radio() {
    let downloads = [build_request(1, 0.0, 19.0), build_request(1, 0.0, 25.0)];
    let outage = Event { time_s: 1.0, kind: EventKind::BusRate { cell: None, mbit_s: 0.0 } };
    for (wifi_cell, outside_count) in [(1, 1), (0, 0)] {
        let report = check_downloads(&downloads, &[outage], |Workload { scenario, .. }| {
            (scenario.bus_mbit_s, scenario.tolerated_cell_outages) = (100.0, Some(1));
            scenario.cells_without_radio = [CellId(wifi_cell)].into();
        });
        assert_late_counts(&report, 1, outside_count);
    }
}
