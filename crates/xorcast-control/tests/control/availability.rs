//! Embargoes and expiries in the replicated state.

use xorcast_api::{ClipDetails, ClipTime, Publication};
use xorcast_coding::Listing;
use xorcast_control::{Command, CommandError, Response, VenueState, WriteConditions};
use xorcast_proto::{
    CatalogMessage, CatalogRequest, ClipError, ContentId, PhoneId, RefusalReason, RequestId, RequestSerial, Timestamp,
};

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
