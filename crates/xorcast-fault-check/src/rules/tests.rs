//! Each test changes a valid record so that it breaks one rule, and so that an exception of the manual applies.

use super::Rule::*;
use super::{Rule, check_record};
use crate::record::*;

const CLIP_ID: &str = "goal";
const SIZE_BYTES: u64 = 3000;

fn build_file(content_seed: u64) -> File {
    let (clip_id, original_hash) = (CLIP_ID.into(), String::new());
    let file = File {
        clip_id,
        content_seed,
        size_bytes: SIZE_BYTES,
        duration_s: 30.0,
        rendition: Rendition::Original,
        original_hash,
    };
    File { original_hash: hash_bytes(&file.generate_content()), ..file }
}

fn add_write(record: &mut Record, key: Key, value: &str, start_s: f64, outcome: Outcome) {
    let interval = Interval::new(start_s, start_s + 1.0);
    record.writes.push(Write { key, value: value.into(), interval, outcome, description: String::new() });
}

fn add_read(record: &mut Record, key: Key, value: &str, start_s: f64) {
    record.reads.push(Read {
        key,
        value: value.into(),
        interval: Interval::new(start_s, start_s + 0.1),
        source: String::new(),
    });
}

fn add_fault(record: &mut Record, target: Target, kind: FaultKind, start_s: f64, end_s: f64) {
    record.faults.push(Fault { target, kind, interval: Interval::new(start_s, end_s), description: String::new() });
}

/// Version 1 is published at 0 s. Phone 0 requests it at 100 s, and has it at 110 s.
fn build_record() -> Record {
    let (file, mut record) = (build_file(1), Record { origin_mbit_s: 8.0, bus_mbit_s: 8.0, ..Record::default() });
    add_write(&mut record, Key::Clip(CLIP_ID.into()), &file.original_hash, 0.0, Outcome::Confirmed);
    add_write(&mut record, Key::Phase, "live", 0.0, Outcome::Confirmed);
    record.phones.insert(0, Phone { cell: 0, link_mbit_s: 1.0, round_trip_s: 0.1 });
    record.versions.push(Version {
        clip_id: CLIP_ID.into(),
        version: 1,
        hash: file.original_hash.clone(),
        time_s: 1.0,
    });
    let (version, rendition, url) = (1, Rendition::Original, String::new());
    record.requests.push(Request {
        phone: 0,
        clip_id: CLIP_ID.into(),
        kind: RequestKind::Download,
        allows_low_rendition: false,
        channel: None,
        sent_s: 100.0,
        events: vec![
            (
                100.1,
                Event::Accepted { version, size_bytes: SIZE_BYTES, rendition, url: url.clone(), confirmation: None },
            ),
            (110.0, Event::Completed { version, rendition, url, sources: None }),
        ],
        controls: Vec::new(),
        bodies: vec![Body { received_bytes: SIZE_BYTES, hash: file.original_hash.clone(), ..Body::default() }],
        interrupted_s: None,
    });
    record.files = vec![file, build_file(2)];
    record
}

#[track_caller]
fn assert_rules(record: &Record, expected: &[Rule]) {
    let violations = check_record(record);
    assert_eq!(violations.iter().map(|violation| violation.rule).collect::<Vec<_>>(), expected, "{violations:#?}");
}

#[track_caller]
fn assert_change(change: impl FnOnce(&mut Record), expected: &[Rule]) {
    let mut record = build_record();
    change(&mut record);
    assert_rules(&record, expected);
}

#[test]
fn valid_record_passes_also_after_serialization() {
    assert_rules(&serde_json::from_slice(&serde_json::to_vec(&build_record()).unwrap()).unwrap(), &[]);
}

#[test]
fn bytes_of_another_version_or_offset_or_a_silent_truncation_are_wrong() {
    assert_change(|record| record.requests[0].bodies[0].hash = build_file(2).original_hash, &[WrongBytes]);
    let content = build_file(1).generate_content();
    let build_body = |offset, bytes: &[u8]| Body {
        offset,
        received_bytes: bytes.len() as u64,
        hash: hash_bytes(bytes),
        ..Body::default()
    };
    assert_change(|record| record.requests[0].bodies[0] = build_body(1000, &content[1000..]), &[]);
    assert_change(|record| record.requests[0].bodies[0] = build_body(1000, &content[..2000]), &[WrongBytes]);
    assert_change(|record| record.requests[0].bodies[0] = build_body(0, &content[..2000]), &[WrongBytes]);
}

#[test]
fn version_with_two_hashes_is_a_conflict() {
    let version = Version { clip_id: CLIP_ID.into(), version: 1, hash: build_file(2).original_hash, time_s: 5.0 };
    assert_change(|record| record.versions.push(version), &[VersionConflict]);
}

#[test]
fn acceptance_after_a_replacement_a_takedown_or_closing_is_stale() {
    let key = Key::Clip(CLIP_ID.into());
    for (key, value) in [(key.clone(), &*build_file(2).original_hash), (key, ABSENT), (Key::Phase, "closed")] {
        assert_change(|record| add_write(record, key.clone(), value, 98.0, Outcome::Confirmed), &[StaleRead]);
        assert_change(|record| add_write(record, key.clone(), value, 99.5, Outcome::Confirmed), &[]);
        assert_change(|record| add_write(record, key.clone(), value, 98.0, Outcome::Unknown), &[]);
    }
}

#[test]
fn refusal_of_a_published_clip_as_unknown_is_stale() {
    let mut record = build_record();
    let events = vec![(100.1, Event::Refused { reason: "UnknownClip".into(), retry_after_ms: None })];
    record.requests.push(Request { events, bodies: Vec::new(), ..record.requests[0].clone() });
    assert_rules(&record, &[StaleRead]);
}

#[test]
fn only_an_unconfirmed_write_may_be_lost_and_only_with_a_disk_or_the_power() {
    for (outcome, kind, expected) in [
        (Outcome::Confirmed, FaultKind::PowerFailure, &[StaleRead][..]),
        (Outcome::Unconfirmed, FaultKind::Kill, &[StaleRead]),
        (Outcome::Unconfirmed, FaultKind::PowerFailure, &[]),
    ] {
        let mut record = build_record();
        add_write(&mut record, Key::Seat, "a", 10.0, outcome);
        add_fault(&mut record, Target::Replica(0), kind, 12.0, 13.0);
        add_read(&mut record, Key::Seat, ABSENT, 14.0);
        assert_rules(&record, expected);
    }
}

#[test]
fn read_makes_an_indefinite_write_binding() {
    let mut record = build_record();
    add_write(&mut record, Key::Seat, "a", 10.0, Outcome::Unknown);
    add_read(&mut record, Key::Seat, ABSENT, 12.0);
    add_read(&mut record, Key::Seat, "a", 13.0);
    assert_rules(&record, &[]);
    add_read(&mut record, Key::Seat, ABSENT, 14.0);
    assert_rules(&record, &[StaleRead]);
}

#[test]
fn delayed_write_must_not_override_a_later_one() {
    let mut record = build_record();
    add_write(&mut record, Key::Seat, "a", 10.0, Outcome::Unknown);
    add_write(&mut record, Key::Seat, "b", 12.0, Outcome::Confirmed);
    add_read(&mut record, Key::Seat, "a", 14.0);
    assert_rules(&record, &[StaleRead]);
}

#[test]
fn rejected_or_future_write_must_not_be_read() {
    for (start_s, outcome) in [(10.0, Outcome::Rejected), (20.0, Outcome::Confirmed)] {
        let mut record = build_record();
        add_write(&mut record, Key::Seat, "a", start_s, outcome);
        add_read(&mut record, Key::Seat, "a", 14.0);
        assert_rules(&record, &[UnwrittenValue]);
    }
}

#[test]
fn embargoed_clip_must_be_neither_listed_nor_accepted() {
    let mut record = build_record();
    record.rights.insert(CLIP_ID.into(), Interval::new(99.0, 200.0));
    assert_rules(&record, &[]);
    record.listings.push(Listing { phone: 0, time_s: 98.0, clip_ids: vec![CLIP_ID.into()] });
    assert_rules(&record, &[EmbargoBroken]);
    record.rights.insert(CLIP_ID.into(), Interval::new(101.0, 200.0));
    assert_rules(&record, &[EmbargoBroken, EmbargoBroken]);
}

#[test]
fn expired_clip_must_be_gone_unless_a_server_has_failed() {
    let mut record = build_record();
    record.rights.insert(CLIP_ID.into(), Interval::new(0.0, 98.0));
    add_read(&mut record, Key::Clip(CLIP_ID.into()), &build_file(1).original_hash, 99.5);
    assert_rules(&record, &[LateExpiry, LateExpiry]);
    add_fault(&mut record, Target::Cluster, FaultKind::PowerFailure, 90.0, 99.0);
    assert_rules(&record, &[]);
}

#[test]
fn offline_play_must_have_been_current_at_a_recent_confirmation_and_has_no_deadline() {
    let build_play = |confirmed_at_unix_s, age_s| {
        let mut record = Record { max_offline_age_s: Some(20.0), ..build_record() };
        let request = &mut record.requests[0];
        (request.kind, request.events[1].0) = (RequestKind::OfflinePlay, 200.0);
        let Event::Accepted { confirmation, .. } = &mut request.events[0].1 else {
            panic!("the first event is the acceptance")
        };
        *confirmation = Some(Confirmation { confirmed_at_unix_s, age_s });
        add_write(&mut record, Key::Clip(CLIP_ID.into()), ABSENT, 90.0, Outcome::Confirmed);
        record
    };
    assert_rules(&build_play(85.0, 15.0), &[]);
    assert_rules(&build_play(95.0, 5.0), &[StaleRead]);
    assert_rules(&build_play(85.0, 5.0), &[OutdatedOfflinePlay]);
    assert_rules(&build_play(75.0, 25.0), &[OutdatedOfflinePlay]);
    let rights = [(CLIP_ID.into(), Interval::new(0.0, 98.0))].into();
    assert_rules(&Record { rights, ..build_play(85.0, 15.0) }, &[OutdatedOfflinePlay]);
}

#[test]
fn revoked_phone_must_not_be_accepted() {
    assert_change(
        |record| add_write(record, Key::PhoneToken(0), ABSENT, 97.0, Outcome::Confirmed),
        &[RevokedPhoneAccepted],
    );
    assert_change(|record| add_write(record, Key::PhoneToken(0), ABSENT, 98.5, Outcome::Confirmed), &[]);
}

#[test]
fn confirmed_placement_must_stay_recorded_until_an_erasure() {
    let build_placement = |time_s, sequence, prefix_length| {
        let holdings = vec![Holding { content: 1, prefix_length, retracted: Vec::new() }];
        Placement { phone: 0, interval: Interval::new(time_s, time_s), sequence, holdings }
    };
    for (sequence, prefix_length, is_forgotten) in
        [(Some(2), 9, false), (Some(3), 5, false), (Some(2), 5, true), (Some(1), 9, true), (None, 0, true)]
    {
        let mut record = build_record();
        record.acknowledgments.push(build_placement(10.0, Some(2), 9));
        record.placement_reads.push(build_placement(20.0, sequence, prefix_length));
        assert_rules(&record, if is_forgotten { &[PlacementForgotten] } else { &[] });
        add_write(&mut record, Key::PhoneRecord(0), ABSENT, 15.0, Outcome::Unknown);
        assert_rules(&record, &[]);
    }
}

#[test]
fn report_just_before_a_restore_must_not_be_forgotten() {
    let mut record = Record { load: Interval::new(0.0, 100.0), ..build_record() };
    let build_placement = |time_s, sequence| Placement {
        phone: 0,
        interval: Interval::new(time_s, time_s),
        sequence,
        holdings: Vec::new(),
    };
    add_fault(&mut record, Target::Cluster, FaultKind::Restore, 10.0, 15.0);
    for (report_s, read_s) in [(9.0, 20.0), (7.0, 20.0), (9.0, 120.0)] {
        record.acknowledgments = vec![build_placement(report_s, Some(2))];
        record.placement_reads = vec![build_placement(read_s, Some(1))];
        assert_rules(&record, &[PlacementForgotten]);
    }
}

#[test]
fn opted_out_phone_must_not_transmit_or_get_orders() {
    let mut record = build_record();
    record.opt_outs.push(OptOut { phone: 0, interval: Interval::new(10.0, 20.0), is_explicit: true });
    (record.transmissions, record.orders) = ([(0, vec![9.9, 20.1])].into(), [(0, vec![10.1])].into());
    assert_rules(&record, &[]);
    record.orders.insert(0, vec![12.0]);
    assert_rules(&record, &[OrderAfterOptOut]);
    add_fault(&mut record, Target::Replica(0), FaultKind::Partition, 9.0, 19.0);
    assert_rules(&record, &[]);
    (record.transmissions, record.orders) = ([(0, vec![10.001])].into(), [(0, vec![15.5])].into());
    assert_rules(&record, &[FrameWithoutConsent, OrderAfterLease]);
}

#[test]
fn accepted_request_must_not_fail_or_be_refused_or_cancelled() {
    let refusal = Event::Refused { reason: "Overloaded".into(), retry_after_ms: Some(1) };
    for event in [Event::Failed { message: String::new() }, refusal, Event::Cancelled] {
        assert_change(|record| record.requests[0].events[1].1 = event, &[DroppedRequest]);
    }
    assert_change(|record| record.requests[0].bodies[0].error = Some("404".into()), &[DroppedRequest]);
    let mut record = build_record();
    record.requests[0].events[1].1 = Event::Failed { message: String::new() };
    add_write(&mut record, Key::PhoneToken(0), ABSENT, 105.0, Outcome::Confirmed);
    assert_rules(&record, &[]);
}

#[test]
fn request_must_end_unless_its_phone_is_killed() {
    let mut record = build_record();
    record.requests[0].events.pop();
    assert_rules(&record, &[DroppedRequest, LateRequest]);
    record.requests[0].interrupted_s = Some(105.0);
    assert_rules(&record, &[]);
}

#[test]
fn contradictory_events_are_invalid() {
    assert_change(|record| record.requests[0].events.push((111.0, Event::Cancelled)), &[InvalidResponse]);
    let completion = Event::Completed { version: 2, rendition: Rendition::Original, url: String::new(), sources: None };
    assert_change(|record| record.requests[0].events[1].1 = completion, &[InvalidResponse]);
    let refusal = Event::Refused { reason: "Overloaded".into(), retry_after_ms: None };
    assert_change(|record| record.requests[0].events = vec![(100.1, refusal)], &[InvalidResponse]);
    let acceptance = Event::Accepted {
        version: 1,
        size_bytes: SIZE_BYTES,
        rendition: Rendition::Low,
        url: String::new(),
        confirmation: None,
    };
    assert_change(|record| record.requests[0].events[0].1 = acceptance, &[WrongBytes, InvalidResponse]);
}

#[test]
fn deadline_applies_exactly_within_the_envelope() {
    use FaultKind::*;
    use Target::*;
    for (faults, is_covered) in [
        (vec![], true),
        (vec![(Replica(0), Kill, 101.0, 105.0), (Origin(0), Pause, 114.5, 118.0)], true),
        (vec![(Replica(0), Partition, 101.0, 105.0), (Radio(0), Kill, 102.0, 118.0)], true),
        (vec![(Replica(0), Upgrade, 101.0, 102.0), (Replica(1), Upgrade, 102.0, 103.0)], true),
        (vec![(Phone(0), Pause, 101.0, 102.4), (Phone(1), Kill, 101.0, 120.0)], true),
        (vec![(Phone(0), Pause, 101.0, 102.6)], false),
        (vec![(Replica(0), Kill, 101.0, 105.0), (Replica(1), Kill, 110.0, 112.0)], false),
        (vec![(Cluster, Restore, 101.0, 105.0)], false),
    ] {
        let mut record = build_record();
        record.requests[0].events[1].0 = 120.1;
        faults
            .into_iter()
            .for_each(|(target, kind, start_s, end_s)| add_fault(&mut record, target, kind, start_s, end_s));
        assert_rules(&record, if is_covered { &[LateRequest] } else { &[] });
    }
}

#[test]
fn each_byte_of_a_play_has_its_own_deadline() {
    let build_play = |first_s, second_s| {
        let mut record = build_record();
        let request = &mut record.requests[0];
        let build_event = |range| Event::Readable { ranges: vec![range] };
        (request.kind, request.events[1].0) = (RequestKind::Play, second_s);
        request.events.splice(1..1, [(first_s, build_event(0..1000)), (second_s, build_event(1000..3000))]);
        record
    };
    assert_rules(&build_play(119.9, 129.9), &[]);
    assert_rules(&build_play(120.1, 129.9), &[LatePlay]);
    assert_rules(&build_play(119.9, 130.1), &[LatePlay]);
    for (state, second_s, expected) in
        [("booked", 149.0, &[][..]), ("booked", 151.0, &[LatePlay]), ("refused", 151.0, &[])]
    {
        let mut record = build_play(101.0, second_s);
        record.requests[0].controls = vec![(102.0, Control::Pause), (130.0, Control::Resume { position_s: 20.0 })];
        record.requests[0].events.insert(2, (130.1, Event::Booking { state: state.into() }));
        assert_rules(&record, expected);
        record.requests[0].bodies[0].chunks = vec![(149.0, SIZE_BYTES)];
        assert_rules(&record, &[]);
    }
}

#[test]
fn decision_must_come_within_its_timeout() {
    assert_change(|record| record.requests[0].events[0].0 = 102.85, &[]);
    assert_change(|record| record.requests[0].events[0].0 = 102.95, &[SlowDecision]);
}

/// Returns a record whose request is late, and whose link carries 2,000 of its 3,000 bytes after a fault at 102.4 s.
fn build_late_record(fault_start_s: f64, fault_end_s: f64) -> Record {
    let mut record = build_record();
    record.requests[0].events[1].0 = 125.0;
    record.phones.insert(0, Phone { cell: 0, link_mbit_s: 0.001, round_trip_s: 0.1 });
    add_fault(&mut record, Target::Radio(0), FaultKind::Kill, fault_start_s, fault_end_s);
    record
}

#[test]
fn lost_radio_excuses_a_slow_link_only_after_the_acceptance_and_for_what_was_missing() {
    assert_rules(&build_late_record(102.4, 119.0), &[]);
    for (start_s, end_s) in
        [(99.9, 119.0), (92.0, 95.0), (102.4, 103.8), (102.4, 112.0), (119.0, 130.0), (120.5, 124.0)]
    {
        assert_rules(&build_late_record(start_s, end_s), &[LateRequest]);
    }
    for (time_s, end_offset, expected) in [(102.0, 990, &[][..]), (102.0, 1010, &[LateRequest]), (103.0, 1010, &[])] {
        let (mut record, range) = (build_late_record(102.4, 119.0), 0..end_offset);
        record.requests[0].events.insert(1, (time_s, Event::Readable { ranges: vec![range] }));
        assert_rules(&record, expected);
    }
    let mut record = build_late_record(102.4, 119.0);
    let Event::Completed { sources, .. } = &mut record.requests[0].events[1].1 else {
        panic!("the second event is the completion")
    };
    *sources = Some([("cache".into(), 1010)].into());
    assert_rules(&record, &[LateRequest]);
    record.requests[0].events.pop();
    assert_rules(&record, &[DroppedRequest, LateRequest]);
}

#[test]
fn lost_radio_excuses_a_phone_on_a_channel_only_if_that_cannot_carry_what_its_phones_lack() {
    for (other_channel, expected) in [(0, &[][..]), (1, &[LateRequest])] {
        let mut record = Record { channel_mbit_s: 0.002, ..build_late_record(102.4, 119.0) };
        record.phones = [0, 1].map(|phone| (phone, Phone { cell: 0, link_mbit_s: 1.0, round_trip_s: 0.1 })).into();
        record.requests[0].channel = Some(0);
        let mut other = Request { phone: 1, channel: Some(other_channel), ..record.requests[0].clone() };
        other.events[1].0 = 115.0;
        record.requests.push(other);
        assert_rules(&record, expected);
    }
}

#[test]
fn rates_must_stay_under_their_caps() {
    let mut record = build_record();
    (record.origin_bytes, record.bus_bytes) = ([(5, 1_000_000)].into(), [(0, [(5, 1_001_400)].into())].into());
    assert_rules(&record, &[]);
    (record.origin_bytes, record.bus_bytes) = ([(5, 1_000_001)].into(), [(0, [(5, 1_001_401)].into())].into());
    assert_rules(&record, &[OriginOverCap, BusOverCap]);
    add_write(&mut record, Key::OriginCap, "9", 4.0, Outcome::Unknown);
    assert_rules(&record, &[BusOverCap]);
}

#[test]
fn exits_failed_steps_and_an_empty_record_are_violations() {
    let failure = Failure { time_s: 1.0, description: String::new() };
    let record = Record { exits: vec![failure.clone()], failed_steps: vec![failure], ..Record::default() };
    assert_rules(&record, &[UnexpectedExit, FailedStep, EmptyRecord]);
}
