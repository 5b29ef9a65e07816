//! The admission and the replicated record of plays.

use std::time::Duration;

use xorcast_control::{Command, CommandLevel, Phase};
use xorcast_proto::*;

use crate::cluster::{Cluster, create_retired_key, create_signing_key};
use crate::venue::create_publication;

/// Publishes a version of a clip of 60 s.
fn publish_version(cluster: &mut Cluster, seed: u32) {
    publish_with_duration(cluster, seed, Duration::from_secs(60));
}

fn publish_with_duration(cluster: &mut Cluster, seed: u32, duration: Duration) {
    let mut publication = create_publication("long", seed, None);
    let manifest = &mut publication.manifest.payload;
    manifest.playback = Some(Playback::at_constant_rate(manifest.geometry, manifest.size_bytes, duration));
    manifest.stripe_hashes = vec![Hash::default(); manifest.list_segments().len()];
    cluster.state.apply(&Command::Publish(vec![publication]));
}

fn request_play(cluster: &mut Cluster, serial: u64, play: PlayRequest) -> Result<Acceptance, RefusalReason> {
    let request = PhoneMessage::Request {
        serial: RequestSerial(serial),
        clip_id: "long".into(),
        allows_low_rendition: true,
        age: Duration::ZERO,
        intact_pieces: None,
        play: Some(Box::new(play)),
    };
    cluster.send_to_planner(0, request);
    cluster.advance_ms(200);
    cluster.list_decisions(0).pop().expect("the planner decides").map(|acceptance| acceptance.payload)
}

#[test]
fn play_stays_open_until_its_last_deadline() {
    let mut cluster = Cluster::start();
    publish_version(&mut cluster, 100);
    let acceptance = request_play(&mut cluster, 1, PlayRequest::default()).unwrap();
    assert_eq!(acceptance.get_span(), Duration::from_secs(40));
    for (delay_s, expected_count) in [(39, 1), (41, 0)] {
        let deadline_before = acceptance.deadline + Duration::from_secs(delay_s);
        cluster.state.apply(&Command::ExpireRequests { deadline_before });
        assert_eq!(cluster.state.count_open_requests(), expected_count, "{delay_s}");
    }
}

#[test]
fn resumed_play_gets_its_own_version_or_a_refusal() {
    let mut cluster = Cluster::start();
    publish_version(&mut cluster, 100);
    let first = request_play(&mut cluster, 1, PlayRequest::default()).unwrap();
    cluster.send_to_planner(0, PhoneMessage::Close { serial: RequestSerial(1) });
    publish_version(&mut cluster, 101);
    let build_play = |encoding_hash| PlayRequest {
        position: Duration::from_secs(30),
        resumed: Some(ResumedPlay {
            content: first.content,
            encoding_hash,
            deficits: PerSegment::new(),
            acceptance: None,
        }),
    };
    let resumed = request_play(&mut cluster, 2, build_play(first.encoding_hash)).unwrap();
    assert_eq!((resumed.content, resumed.version, resumed.get_span()), (first.content, 1, Duration::from_secs(10)));
    assert_eq!(request_play(&mut cluster, 3, build_play([7; 32])), Err(RefusalReason::UnknownClip));
    assert_eq!(request_play(&mut cluster, 4, PlayRequest::default()).unwrap().version, 2);
}

/// journal/bugs/takedown-ends-accepted-play.md
#[test]
fn only_a_play_with_its_own_acceptance_resumes_after_a_takedown() {
    let mut cluster = Cluster::start();
    publish_version(&mut cluster, 100);
    let first = request_play(&mut cluster, 1, PlayRequest::default()).unwrap();
    cluster.send_to_planner(0, PhoneMessage::Close { serial: RequestSerial(1) });
    cluster.state.apply(&Command::TakeDown { clip_ids: vec!["long".into()] });
    let build_play = |acceptance: Option<Signed<Acceptance>>| PlayRequest {
        position: Duration::from_secs(30),
        resumed: Some(ResumedPlay {
            content: first.content,
            encoding_hash: first.encoding_hash,
            deficits: PerSegment::new(),
            acceptance: acceptance.map(Box::new),
        }),
    };
    let own_play = build_play(Some(create_signing_key().sign(first.clone())));
    // A replica of release 0.5.0 would refuse the command.
    assert_eq!(request_play(&mut cluster, 2, own_play.clone()), Err(RefusalReason::UnknownClip));
    cluster.state.apply(&Command::RaiseCommandLevel(CommandLevel::VERSION_0_6));
    assert_eq!(request_play(&mut cluster, 3, own_play).unwrap().content, first.content);

    let other_request = RequestId { phone: PhoneId(first.request.phone.0 + 1), ..first.request };
    let refused_plays = [
        PlayRequest::default(),
        build_play(None),
        build_play(Some(create_retired_key().sign(first.clone()))),
        build_play(Some(create_signing_key().sign(Acceptance { request: other_request, ..first.clone() }))),
        build_play(Some(create_signing_key().sign(Acceptance { content: ContentId(0), ..first.clone() }))),
    ];
    for (serial, play) in (4..).zip(refused_plays) {
        assert_eq!(request_play(&mut cluster, serial, play), Err(RefusalReason::UnknownClip), "serial {serial}");
    }
}

/// See journal/bugs/killed-play-blocks-operator.md.
#[test]
fn play_of_a_killed_or_silent_app_is_not_open_after_a_minute() {
    for is_killed in [true, false] {
        let mut cluster = Cluster::start();
        cluster.state.apply(&Command::RaiseCommandLevel(xorcast_control::CommandLevel::VERSION_0_6));
        publish_with_duration(&mut cluster, 100, Duration::from_secs(2700));
        request_play(&mut cluster, 1, PlayRequest::default()).unwrap();
        cluster.suspend_phone(0);
        for replica in (0..3).filter(|_| is_killed) {
            let session = cluster.nodes[replica].sessions.remove(&0).unwrap();
            cluster.close_session(session, replica);
        }
        cluster.advance_ms(20_000);
        assert_eq!(cluster.state.count_open_requests(), 1);
        cluster.advance_ms(40_000);
        assert_eq!(cluster.state.count_open_requests(), 0, "is_killed is {is_killed}");
    }
}

/// journal/bugs/placement-ends-paused-play.md
#[test]
fn replaced_version_of_a_paused_play_outlasts_the_match_by_a_whole_day() {
    let mut cluster = Cluster::start();
    cluster.state.apply(&Command::RaiseCommandLevel(CommandLevel::VERSION_0_6));
    cluster.state.apply(&Command::RecordAttendance { now: cluster.now, phones: vec![(PhoneId(1), (1, None))] });
    // Only the test begins days.
    cluster.nodes.iter_mut().for_each(|node| node.replica.set_clock_lead(None));
    publish_version(&mut cluster, 100);
    let first = request_play(&mut cluster, 1, PlayRequest::default()).unwrap();
    publish_version(&mut cluster, 101);
    let resumed = ResumedPlay {
        content: first.content,
        encoding_hash: first.encoding_hash,
        deficits: PerSegment::new(),
        acceptance: None,
    };
    let play = PlayRequest { position: Duration::from_secs(30), resumed: Some(resumed) };
    for (day, expected) in (1..).zip([Ok(first.content), Ok(first.content), Err(RefusalReason::UnknownClip)]) {
        cluster.send_to_planner(0, PhoneMessage::Close { serial: RequestSerial(day) });
        cluster.advance_ms(5000);
        for phase in [Phase::Live, Phase::Placement] {
            cluster.state.apply(&Command::SetPhase(phase));
        }
        let result = request_play(&mut cluster, day + 1, play.clone());
        assert_eq!(result.map(|acceptance| acceptance.content), expected, "day {day}");

        cluster.state.apply(&Command::BeginDay { now: cluster.now + Duration::from_hours(25 * day) });
    }
}
