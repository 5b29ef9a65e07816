//! Embargoes and expiries in the replicated state.

use std::time::Duration;

use xorcast_api::{ClipDetails, ClipTime, Publication};
use xorcast_coding::Listing;
use xorcast_control::{Command, CommandError, Response, VenueState, WriteConditions};
use xorcast_proto::{
    CatalogMessage, CatalogRequest, ClipError, ContentId, PhoneId, RefusalReason, RequestId, RequestSerial, Timestamp,
};

use crate::cluster::Cluster;
use crate::venue::create_publication;

fn publish_clip(state: &mut VenueState, now: u64, seed: u32, times: [Option<u64>; 2]) -> Result<(), ClipError> {
    let [available_from, expires_at] = times.map(|time| time.map(|time| ClipTime(Some(Timestamp(time)))));
    let details = ClipDetails { title: Some("secret".into()), available_from, expires_at, ..Default::default() };
    let command = Box::new(Command::Publish(vec![Publication { details, ..create_publication("secret", seed, None) }]));
    let conditions = Box::new(WriteConditions { proposed_at: Timestamp(now), ..Default::default() });
    match state.apply(&Command::ApiWrite { base_revision: state.get_write_revision(), conditions, command }) {
        Response::Rejected(CommandError::InvalidClip { cause, .. }) => Err(cause),
        Response::Clips(_) => Ok(()),
        response => panic!("{response:?}"),
    }
}

fn get_listing(state: &VenueState) -> Listing {
    let message = state.build_catalog_snapshot().answer_request(&CatalogRequest::Buckets(Vec::new()));
    let (CatalogMessage::Buckets { buckets, .. }, mut listing) = (message, Listing::default()) else { panic!() };
    listing.replace_buckets(buckets);
    listing
}

fn admit_request(state: &mut VenueState) -> Response {
    let (request, content) = (RequestId { phone: PhoneId(1), serial: RequestSerial(1) }, Some(ContentId(0)));
    state.apply(&Command::Admit {
        requested_at: None,
        channel_booking: None,
        request,
        clip_id: "secret".into(),
        content,
        deadline: Timestamp(99),
        booking: None,
        play: Default::default(),
    })
}

#[test]
fn clip_is_listed_and_admitted_only_between_its_times() {
    let mut state = VenueState::default();
    publish_clip(&mut state, 1, 1, [Some(10), Some(20)]).unwrap();
    let placeholders = Vec::from_iter(get_listing(&state).list_entries());
    assert_eq!(placeholders[0].expires_at, Some(Timestamp(20)));
    assert!(!format!("{placeholders:?}").contains("secret"));
    for (now, has_effect, is_available) in [(9, false, false), (10, true, true), (19, false, true), (20, true, false)] {
        let revision = state.get_listing_revision();
        assert_eq!(state.has_due_clip_times(Timestamp(now)), has_effect, "{now}");
        state.apply(&Command::ApplyClipTimes { now: Timestamp(now) });
        assert_eq!(state.get_listing_revision() > revision, has_effect, "{now}");
        assert_eq!(get_listing(&state).list_clips().count(), usize::from(is_available), "{now}");
        let expected = if is_available { Response::Admitted } else { Response::Refused(RefusalReason::UnknownClip) };
        assert_eq!(admit_request(&mut state), expected, "{now}");
    }
    assert!(state.list_clips().is_empty() && state.get_version(ContentId(0)).is_some());
}

#[test]
fn times_outlast_a_new_version_and_a_takedown() {
    let mut state = VenueState::default();
    assert_eq!(publish_clip(&mut state, 1, 1, [Some(20), Some(20)]), Err(ClipError::NeverAvailable));
    publish_clip(&mut state, 1, 1, [Some(10), Some(20)]).unwrap();
    state.apply(&Command::TakeDown { clip_ids: vec!["secret".into()] });
    publish_clip(&mut state, 2, 2, [None, None]).unwrap();
    assert!(state.list_clips()[0].is_embargoed);
    state.apply(&Command::ApplyClipTimes { now: Timestamp(20) });
    assert!(matches!(publish_clip(&mut state, 21, 2, [None, None]), Err(ClipError::Expired(_))));
    publish_clip(&mut state, 21, 2, [Some(10), Some(30)]).unwrap();
    assert!(!state.list_clips()[0].is_embargoed, "an embargo that is over does not begin again");
}

#[test]
fn viewers_during_an_embargo_do_not_lower_the_demand_for_its_clip() {
    let mut state = VenueState::default();
    publish_clip(&mut state, 1, 1, [Some(10), None]).unwrap();
    state.apply(&Command::Publish(vec![create_publication("other", 2, None)]));
    state.apply(&Command::SetPhase(xorcast_control::Phase::Live));
    let report_viewers = |state: &mut VenueState, tags: std::ops::Range<u64>| {
        let build_report = |tag| xorcast_control::AnonymousReport {
            report_tag: tag,
            viewer_tag: tag,
            clip_id: Some("other".into()),
            cell: Default::default(),
            stage: xorcast_proto::RequestStage::Accepted(xorcast_proto::Rendition::Original),
            requested_at: Timestamp(2),
        };
        state.apply(&Command::RecordRequests {
            replica: Default::default(),
            now: Timestamp(2),
            reports: tags.map(build_report).collect(),
        });
        state.estimate_demand_share("secret")
    };
    assert_eq!(report_viewers(&mut state, 0..500), 0.5);
    state.apply(&Command::ApplyClipTimes { now: Timestamp(10) });
    assert!(report_viewers(&mut state, 500..501) > 0.35);
    assert!(report_viewers(&mut state, 501..1000) < 0.1);
}

/// journal/bugs/tied-clock-ends-embargo.md
#[test]
fn leader_applies_only_the_times_that_have_passed_by_every_possible_clock() {
    let mut cluster = Cluster::start();
    let embargo_end = cluster.now + Duration::from_secs(1);
    let expiry = embargo_end + Duration::from_secs(3);
    publish_clip(&mut cluster.state, cluster.now.0, 1, [Some(embargo_end.0), Some(expiry.0)]).unwrap();
    // Each row lasts 2 s, and has whether the clip is then published and available.
    let rows = [(None, true, false), (Some(60), true, false), (Some(3), true, true), (Some(0), false, false)];
    for (lead_s, is_published, is_available) in rows {
        cluster.nodes.iter_mut().for_each(|node| node.replica.set_clock_lead(lead_s.map(Duration::from_secs)));
        cluster.advance_ms(2000);
        assert_eq!(cluster.state.get_published_version("secret").is_some(), is_published, "{lead_s:?}");
        assert_eq!(cluster.state.get_current_version("secret").is_some(), is_available, "{lead_s:?}");
    }
}

/// journal/bugs/expired-clip-served-after-outage.md
#[test]
fn request_is_unavailable_while_the_log_has_not_applied_a_due_time() {
    let mut cluster = Cluster::start();
    cluster.state.apply(&Command::RaiseCommandLevel(xorcast_control::CommandLevel::VERSION_0_6));
    cluster.nodes.iter_mut().for_each(|node| node.replica.set_clock_lead(None));
    let embargo_end = cluster.now + Duration::from_secs(1);
    let expiry = embargo_end + Duration::from_secs(3);
    publish_clip(&mut cluster.state, cluster.now.0, 1, [Some(embargo_end.0), Some(expiry.0)]).unwrap();
    let mut serials = 1..;
    for (delay_ms, expected_refusal) in [(2000, None), (3000, Some(RefusalReason::UnknownClip))] {
        cluster.advance_ms(delay_ms);
        let mut request_clip = |cluster: &mut Cluster| {
            cluster.send_request(0, serials.next().unwrap(), "secret");
            cluster.advance_ms(200);
            cluster.list_decisions(0).pop().expect("the planner decides").err()
        };
        assert_eq!(request_clip(&mut cluster), Some(RefusalReason::Unavailable));
        cluster.state.apply(&Command::ApplyClipTimes { now: cluster.now });
        assert_eq!(request_clip(&mut cluster), expected_refusal);
    }
}

/// journal/bugs/origin-serves-withdrawn-clips.md
#[test]
fn taken_down_version_with_an_open_request_is_kept_but_not_filled() {
    let mut cluster = Cluster::start();
    let phone = cluster.state.list_phones()[0];
    let entry = cluster.state.get_assignment(phone).unwrap().entries[0];
    let clip = cluster.state.list_clips().into_iter().find(|clip| clip.content == entry.layout.content).unwrap();
    cluster.send_request(0, 1, &clip.clip_id);
    cluster.advance_ms(200);
    cluster.state.apply(&Command::TakeDown { clip_ids: vec![clip.clip_id] });
    let assignment = cluster.state.get_assignment(phone).unwrap();
    assert!(assignment.entries.iter().all(|other| other.layout.content != clip.content));
    let kept = xorcast_proto::KeptLength { content: clip.content, piece_count: entry.piece_count, min_piece_count: 0 };
    assert_eq!(assignment.kept_lengths, [kept]);
}

/// journal/bugs/pin-check-stops-players.md
#[test]
fn query_for_one_clip_names_its_taken_down_versions() {
    let query_clip = |state: &VenueState| {
        let request = CatalogRequest::KnownClipId { query_id: 0, clip_id_hash: xorcast_coding::hash_bytes(b"secret") };
        match state.build_catalog_snapshot().answer_request(&request) {
            CatalogMessage::KnownClipId { is_known, taken_down_version, .. } => (is_known, taken_down_version),
            message => panic!("{message:?}"),
        }
    };
    let mut state = VenueState::default();
    assert_eq!(query_clip(&state), (false, Some(u32::MAX)));
    publish_clip(&mut state, 1, 1, [Some(10), None]).unwrap();
    assert_eq!(query_clip(&state), (true, Some(u32::MAX)));
    state.apply(&Command::ApplyClipTimes { now: Timestamp(10) });
    publish_clip(&mut state, 11, 2, [None, None]).unwrap();
    assert_eq!(query_clip(&state), (true, Some(0)));
    state.apply(&Command::TakeDown { clip_ids: vec!["secret".into()] });
    assert_eq!(query_clip(&state), (true, Some(u32::MAX)));
    publish_clip(&mut state, 12, 3, [None, None]).unwrap();
    assert_eq!(query_clip(&state), (true, Some(2)));
}
