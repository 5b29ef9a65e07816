//! Publishing, replacing and taking down clips.

use xorcast_control::{Command, CommandError, Forecast, Response, VenueState};
use xorcast_proto::CellId;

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
        let response = state.apply(&Command::ApiWrite { base_revision, command: Box::new(command) });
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
