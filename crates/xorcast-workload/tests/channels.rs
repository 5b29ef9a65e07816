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

/// Checks requests of phones 0 and 1 at 0 s for 10 MB from the origin, on channels of 8 Mbit/s. They end at `finish_times_s`.
fn check_requests(channels: [u64; 2], event: Option<Event>, finish_times_s: [f64; 2]) -> Report {
    let preset = GeneratorOptions::from_preset(Preset::Wifi);
    let options = GeneratorOptions { cell_count: 1, cell_size: 2, clip_count: 1, channel_mbit_s: 8.0, ..preset };
    let options = GeneratorOptions { min_clip_mb: 10.0, max_clip_mb: 10.0, low_rendition_ratio: 0.0, ..options };
    let (mut workload, directory) = (generate_workload(&options).unwrap(), tempfile::tempdir().unwrap());
    workload.events = [0, 1].map(|phone| Event { time_s: 0.0, kind: EventKind::Request { phone, clip: 0 } }).into();
    workload.events.extend(event);
    let (clip_id, hash, path) = (workload.clips[0].id.clone(), "hash".to_owned(), directory.path());
    let records = [0, 1].map(|phone| {
        workload.phones[phone].channel = Some(ChannelId(channels[phone]));
        let mut record = RequestRecord {
            phone_id: workload.phones[phone].id,
            clip_id: clip_id.clone(),
            outcome: Outcome::Completed,
            finished_at_s: Some(finish_times_s[phone]),
            version: Some(1),
            hash: Some(hash.clone()),
            ..RequestRecord::default()
        };
        record.set_source_bytes(SourceBytes { origin: 10_000_000, ..SourceBytes::default() });
        record
    });
    let (size_bytes, rendition) = (10_000_000, Rendition::Original);
    let version = VersionRecord { clip_id, version: 1, size_bytes, hash, published_at_s: None, rendition };
    write_records(path, &workload.phone_labels, &records).unwrap();
    write_records(path, &workload.phone_labels, &[version]).unwrap();
    write_records::<OriginRecord>(path, &workload.phone_labels, &[]).unwrap();
    write_report(&workload, Scheme::Coded, path, 0.into()).unwrap()
}

#[test]
fn phones_of_one_channel_share_its_cap() {
    for (channels, finish_times_s, expected_count) in
        [([1, 2], [10.0, 10.0], 0), ([1, 1], [10.0, 19.9], 0), ([1, 1], [10.0, 19.6], 1), ([1, 2], [9.6, 19.0], 1)]
    {
        let report = check_requests(channels, None, finish_times_s);
        assert_eq!(report.count_violations(Promise::RateCaps), expected_count, "{report}");
    }
}

#[test]
fn late_request_is_outside_only_if_a_disturbance_has_overloaded_its_channel() {
    let roam =
        |time_s| Event { time_s, kind: EventKind::Move { phone: 1, cell: CellId(0), channel: Some(ChannelId(1)) } };
    let slow_down =
        |mbit_s| Event { time_s: 1.0, kind: EventKind::ChannelRate { channel: Some(ChannelId(2)), mbit_s } };
    // Each request needs 10 s, and a channel may use the first 16.5 s.
    for (channels, event, is_outside) in [
        ([1, 1], None, false),
        ([1, 2], Some(roam(3.0)), true),
        ([1, 2], Some(roam(4.0)), false),
        ([1, 2], Some(slow_down(4.0)), true),
        ([1, 2], Some(slow_down(5.0)), false),
    ] {
        let report = check_requests(channels, event, [19.0, 25.0]);
        assert_eq!(report.count_violations(Promise::Deadline), 1);
        assert_eq!(report.are_late_requests_on_slow_links(), is_outside, "{event:?}: {report}");
        assert_eq!(report.get_envelope_excess().is_some(), is_outside, "{event:?}: {report}");
    }
}
