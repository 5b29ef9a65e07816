//! The admission and the replicated record of plays.

use std::time::Duration;

use xorcast_control::Command;
use xorcast_proto::*;

use crate::cluster::Cluster;
use crate::venue::create_publication;

/// Publishes a version of a clip of 60 s.
fn publish_version(cluster: &mut Cluster, seed: u32) {
    let mut publication = create_publication("long", seed, None);
    let manifest = &mut publication.manifest.payload;
    manifest.playback =
        Some(Playback::at_constant_rate(manifest.geometry, manifest.size_bytes, Duration::from_secs(60)));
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
        resumed: Some(ResumedPlay { content: first.content, encoding_hash, deficits: PerSegment::new() }),
    };
    let resumed = request_play(&mut cluster, 2, build_play(first.encoding_hash)).unwrap();
    assert_eq!((resumed.content, resumed.version, resumed.get_span()), (first.content, 1, Duration::from_secs(10)));
    assert_eq!(request_play(&mut cluster, 3, build_play([7; 32])), Err(RefusalReason::UnknownClip));
    assert_eq!(request_play(&mut cluster, 4, PlayRequest::default()).unwrap().version, 2);
}
