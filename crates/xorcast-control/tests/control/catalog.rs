//! Publishing, replacing and taking down clips.

use xorcast_api::{ClipUpdate, Poster};
use xorcast_control::{
    ClipDetails, Command, CommandError, Forecast, LowRendition, Phase, Publication, Response, VenueState,
};
use xorcast_proto::*;

use crate::venue::create_publication;

/// Returns the content ID and the version number.
fn publish_clip(state: &mut VenueState, seed: u32) -> (u32, u32) {
    match state.apply(&Command::Publish(vec![create_publication("gol/⚽ <1>", seed, None)])) {
        Response::Published(versions) => (versions[0].content.0, versions[0].version),
        response => panic!("unexpected {response:?}"),
    }
}

#[test]
fn version_changes_with_the_content_and_is_never_reused() {
    let mut state = VenueState::default();
    assert_eq!([1, 1, 2].map(|seed| publish_clip(&mut state, seed)), [(0, 1), (0, 1), (1, 2)]);
    assert_eq!(state.apply(&Command::TakeDown { clip_ids: vec!["gol/⚽ <1>".into()] }), Response::Done);
    assert_eq!(state.count_clips(), 0);
    assert_eq!(publish_clip(&mut state, 2), (2, 3));
}

#[test]
fn invalid_command_changes_nothing_and_names_the_cause() {
    let mut state = VenueState::default();
    state.apply(&Command::Publish(vec![create_publication("a", 1, None)]));
    let expected = state.clone();
    let create_batch = |clip_id, weight| {
        Command::Publish(vec![create_publication("b", 2, None), create_publication(clip_id, 3, weight)])
    };
    let forecasts = ["a", "z"].map(|clip_id| Forecast { clip_id: clip_id.into(), forecast_weight: 9.0 });
    for (command, cause) in [
        (create_batch("", None), "must have 1 to 255 bytes"),
        (create_batch("line\nbreak", None), "no control characters"),
        (create_batch("b", None), "more than once"),
        (create_batch("c", Some(f64::NAN)), "is NaN"),
        (create_batch("c", Some(-1.0)), "is -1"),
        (create_batch("..", None), "path segment"),
        (create_batch(".", None), "path segment"),
        (create_update("a", 2, ClipDetails::default()), "its version is 1, not 2"),
        (create_update("a", 1, ClipDetails { title: Some("a\nb".into()), ..Default::default() }), "the title"),
        (create_update("a", 1, create_poster(MAX_POSTER_BYTES + 1)), "the poster has 65537 bytes"),
        (create_update("a", 1, create_low_rendition(9, u64::MAX)), "expected at most the original's"),
        (Command::TakeDown { clip_ids: vec!["y".into(), "a".into(), "z".into()] }, "catalog: \"y\", \"z\""),
        (Command::SetForecast(forecasts.into()), "\"z\" is not in the catalog"),
        (Command::TakeDown { clip_ids: vec!["a".into(), "z".into()] }, "\"z\" is not in the catalog"),
        (Command::ImportSeats(vec![("A1".into(), CellId(1)), ("A1".into(), CellId(2))]), "both cell 1 and cell 2"),
    ] {
        let Response::Rejected(error) = state.apply(&command) else { panic!("{command:?} was applied") };
        assert!(error.to_string().contains(cause), "{error}");
        assert_eq!(state, expected);
    }
}

#[test]
fn api_write_conflicts_only_with_newer_writes_of_its_targets() {
    let mut state = VenueState::default();
    let mut has_conflict = |base_revision, command| {
        let response = state.apply(&Command::ApiWrite {
            base_revision,
            conditions: Default::default(),
            command: Box::new(command),
        });
        matches!(response, Response::Rejected(CommandError::WriteConflict(_)))
    };
    let create_publish = |clip_id, seed| Command::Publish(vec![create_publication(clip_id, seed, None)]);
    let create_takedown = |clip_id: &str| Command::TakeDown { clip_ids: vec![clip_id.into()] };
    assert!(!has_conflict(0, create_publish("a", 1)));
    assert!(!has_conflict(0, create_publish("b", 2)));
    assert!(has_conflict(0, create_takedown("a")));
    assert!(!has_conflict(1, create_takedown("a")));
    assert!(has_conflict(2, create_publish("a", 1)));
    // The takedown of an unknown clip is rejected, and gets revision 4.
    assert!(!has_conflict(0, create_takedown("c")));
    assert!(has_conflict(3, create_publish("c", 3)));
    assert!(!has_conflict(2, create_publish("b", 4)));
    assert!(!has_conflict(4, create_publish("c", 3)));
    assert_eq!(state.count_clips(), 2);
}

fn create_update(clip_id: &str, version: u32, details: ClipDetails) -> Command {
    Command::UpdateClips(vec![ClipUpdate { clip_id: clip_id.into(), version, manifest: None, details }])
}

fn create_low_rendition(seed: u32, size_bytes: u64) -> ClipDetails {
    let mut manifest = create_publication("", seed, None).manifest;
    manifest.payload.size_bytes = size_bytes;
    ClipDetails { low_rendition: Some(LowRendition { manifest, media_type: MediaType::Mp4 }), ..Default::default() }
}

fn create_poster(size_bytes: usize) -> ClipDetails {
    let poster = Poster { media_type: MediaType::Png, data: vec![0; size_bytes].into() };
    ClipDetails { poster: Some(poster), ..Default::default() }
}

#[test]
fn low_rendition_is_allocated_admitted_and_retired_with_its_version() {
    let (mut state, parameters) = (VenueState::default(), VenueParameters::reference(50));
    state.apply(&Command::Publish(vec![create_publication("a", 1, Some(3.0))]));
    let (original, low) = (ContentId(0), ContentId(1));
    for _ in 0..2 {
        state.apply(&create_update("a", 1, create_low_rendition(2, 1000)));
        let version = state.get_low_rendition(original).unwrap();
        assert_eq!((version.content, version.version, version.rendition), (low, 1, Rendition::Low));
    }
    assert_eq!((state.count_clips(), state.list_clips()[0].low_rendition.as_ref().unwrap().forecast_weight), (1, 3.0));
    state.apply(&state.compute_allocation(&parameters));
    assert_eq!(state.get_allocation().clips.len(), 2);

    let request = RequestId { phone: PhoneId(1), serial: RequestSerial(1) };
    let admit = Command::Admit {
        requested_at: None,
        channel_booking: None,
        request,
        clip_id: "a".into(),
        content: Some(low),
        deadline: Timestamp(1),
        booking: None,
        play: None,
    };
    assert_eq!(state.apply(&admit), Response::Admitted);
    state.apply(&Command::CloseRequests(vec![request]));
    state.apply(&Command::Publish(vec![create_publication("a", 3, None)]));
    assert!(matches!(state.apply(&admit), Response::VersionChanged(current) if current.version == 2));
    assert_eq!([original, ContentId(2)].map(|content| state.get_low_rendition(content)), [None, None]);

    state.apply(&state.compute_allocation(&parameters));
    [Phase::Closed, Phase::Placement].into_iter().for_each(|phase| drop(state.apply(&Command::SetPhase(phase))));
    assert_eq!([original, low].map(|content| state.get_version(content)), [None, None]);
}

#[test]
fn only_an_update_changes_the_segments_of_a_stored_file() {
    let mut state = VenueState::default();
    let whole = Publication { details: create_low_rendition(2, 1000), ..create_publication("a", 1, None) };
    let mut segmented = create_publication("a", 1, None);
    let manifest = &mut segmented.manifest.payload;
    let duration = std::time::Duration::from_secs(60);
    manifest.playback = Some(Playback::at_constant_rate(manifest.geometry, manifest.size_bytes, duration));
    let update = |manifest| ClipUpdate { clip_id: "a".into(), version: 1, manifest, details: Default::default() };
    let mut apply_command = |command| {
        state.apply(&command);
        let clip = state.list_clips().remove(0);
        (clip.version, clip.content.0, clip.duration_s, clip.low_rendition.is_some())
    };
    assert_eq!(apply_command(Command::Publish(vec![whole])), (1, 0, None, true));
    assert_eq!(apply_command(Command::Publish(vec![segmented.clone()])), (1, 0, None, true));
    let other_file = create_publication("a", 5, None).manifest;
    assert_eq!(apply_command(Command::UpdateClips(vec![update(Some(other_file))])), (1, 0, None, true));
    assert_eq!(apply_command(Command::UpdateClips(vec![update(Some(segmented.manifest))])), (1, 2, Some(60.0), true));
}

#[test]
fn replacement_keeps_title_and_poster_and_takedown_keeps_the_weight() {
    let mut state = VenueState::default();
    let details = ClipDetails { title: Some("Goal".into()), ..create_poster(10) };
    let first = Publication { details, ..create_publication("a", 1, Some(40.0)) };
    state.apply(&Command::Publish(vec![first, create_publication("b", 2, Some(2.0))]));
    let publish_again = |state: &mut VenueState| {
        state.apply(&Command::Publish(vec![create_publication("a", 3, None)]));
        let clip = state.list_clips().remove(0);
        (clip.forecast_weight, clip.title, clip.poster_bytes)
    };
    assert_eq!(publish_again(&mut state), (40.0, Some("Goal".into()), Some(10)));
    state.apply(&Command::TakeDown { clip_ids: vec!["a".into()] });
    [Phase::Closed, Phase::Placement].into_iter().for_each(|phase| drop(state.apply(&Command::SetPhase(phase))));
    assert_eq!(publish_again(&mut state), (40.0, None, None));
}

/// See journal/bugs/replacement-ends-offline-play.md.
#[test]
fn origins_learn_the_replaced_versions_since_the_last_takedown() {
    let mut state = VenueState::default();
    let publish_version = |state: &mut VenueState, seed| {
        state.apply(&Command::Publish(vec![create_publication("a", seed, None)]));
        state.list_origin_clips().remove(0)
    };
    let first_hash = xorcast_coding::format_hash(&publish_version(&mut state, 1).encoding_hash);
    assert_eq!(publish_version(&mut state, 2).replaced_hashes, [first_hash]);
    state.apply(&Command::TakeDown { clip_ids: vec!["a".to_owned()] });
    assert!(publish_version(&mut state, 3).replaced_hashes.is_empty());
}
