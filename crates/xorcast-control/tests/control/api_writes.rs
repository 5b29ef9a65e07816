//! The conditions of an API write are checked in its commit.

use xorcast_api::{ClipUpdate, Phase, Publication};
use xorcast_coding::SigningKey;
use xorcast_control::{Command, CommandError, Response, StoredConfig, VenueState, WriteConditions};
use xorcast_proto::{ContentId, MAX_CLIP_COUNT, PhoneId, RequestId, RequestSerial, Timestamp};

use crate::venue::create_publication;

fn create_write(state: &VenueState, conditions: WriteConditions, command: Command) -> Command {
    let (conditions, command) = (Box::new(conditions), Box::new(command));
    Command::ApiWrite { base_revision: state.get_write_revision(), conditions, command }
}

fn create_publish(clip_id: &str, seed: u32) -> Command {
    Command::Publish(vec![create_publication(clip_id, seed, None)])
}

#[test]
fn write_is_rejected_if_what_its_handler_checked_has_changed() {
    let (key, none) = (SigningKey::generate().verifying_key(), WriteConditions::default());
    let config = StoredConfig { revision: 1, text: String::new() };
    for (conditions, concurrent_command) in [
        (
            WriteConditions { token_id: Some(7), ..none },
            Command::RevokeToken { token_id: 7, kept_token_ids: vec![], keeps_phone_tokens: false },
        ),
        (WriteConditions { config_revision: Some(0), ..none }, Command::SetConfig { config, needs_allocation: false }),
        (WriteConditions { phase: Some(Phase::Placement), ..none }, Command::SetPhase(Phase::Live)),
        (WriteConditions { manifest_key: Some((ContentId(1), key)), ..none }, create_publish("b", 2)),
    ] {
        let mut state = VenueState::default();
        state.apply(&create_publish("a", 1));
        let write = create_write(&state, conditions, Command::SetPeering(false));
        assert_eq!(state.clone().apply(&write), Response::Done);
        state.apply(&concurrent_command);
        let expected = state.clone();
        assert!(matches!(state.apply(&write), Response::Rejected(_)), "{concurrent_command:?}");
        assert_eq!(state, expected);
    }
}

#[test]
fn repeated_write_gets_the_first_response_and_does_not_wait() {
    let mut state = VenueState::default();
    let [first, second] = [1, 2].map(|byte| WriteConditions { write_id: Some([byte; 16]), ..Default::default() });
    let response = state.apply(&create_write(&state, first.clone(), create_publish("a", 1)));
    let create_idle_write = |state: &VenueState| Command::WhileIdle {
        command: Box::new(create_write(state, second.clone(), Command::SetPhase(Phase::Placement))),
        pauses_admission: true,
    };
    assert_eq!(state.apply(&create_idle_write(&state)), Response::Done);
    state.apply(&Command::ResumeAdmission { revision: 0 });
    state.apply(&create_publish("a", 2));
    state.apply(&Command::SetPhase(Phase::Live));
    let request = RequestId { phone: PhoneId(1), serial: RequestSerial(1) };
    let (content, deadline) = (Some(ContentId(1)), Timestamp(1));
    let admission = Command::Admit { request, clip_id: "a".into(), content, deadline, booking: None };
    assert_eq!(state.apply(&admission), Response::Admitted);

    let expected = state.clone();
    assert_eq!(state.apply(&create_write(&state, first.clone(), create_publish("a", 1))), response);
    assert_eq!(state.apply(&create_idle_write(&state)), Response::Done);
    assert_eq!(state, expected);

    // The next placement purges version 1.
    state.apply(&Command::SetPhase(Phase::Placement));
    let response = state.apply(&create_write(&state, first, create_publish("a", 1)));
    assert_eq!(response, Response::Rejected(CommandError::SupersededWrite));
    assert_eq!(state.get_current_version("a").unwrap().version, 2);
}

#[test]
fn publication_needs_its_expected_version() {
    let mut state = VenueState::default();
    let mut is_published = |seed, expected_version| {
        let publication = Publication { expected_version, ..create_publication("a", seed, None) };
        matches!(state.apply(&Command::Publish(vec![publication])), Response::Published(_))
    };
    let cases = [(Some(1), false), (Some(0), true), (Some(0), false), (Some(1), true), (Some(1), false), (None, true)];
    for ((expected_version, expected), seed) in cases.into_iter().zip(0..) {
        assert_eq!(is_published(seed, expected_version), expected, "case {seed}");
    }
}

#[test]
fn rejected_takedown_conflicts_only_with_publications_of_its_clips() {
    let mut state = VenueState::default();
    let take_down_clips = |state: &mut VenueState, clip_ids| {
        state.apply(&create_write(state, Default::default(), Command::TakeDown { clip_ids }));
    };
    let [a, b, c] = ["a", "b", "c"].map(|clip_id| create_write(&state, Default::default(), create_publish(clip_id, 1)));
    take_down_clips(&mut state, vec!["a".into(), "c".into()]);
    assert!(matches!(state.apply(&a), Response::Rejected(CommandError::WriteConflict(_))));
    assert!(matches!(state.apply(&b), Response::Published(_)));
    // The state forgets the IDs, but not the conflict.
    take_down_clips(&mut state, (0..MAX_CLIP_COUNT).map(|index| index.to_string()).collect());
    assert!(matches!(state.apply(&c), Response::Rejected(CommandError::WriteConflict(_))));
}

#[test]
fn segments_change_only_outside_a_match() {
    let mut state = VenueState::default();
    state.apply(&create_publish("a", 1));
    let stored = create_publication("a", 1, None).manifest;
    let mut segmented = stored.clone();
    segmented.payload.stripe_hashes.push([1; 32]);
    let create_update = |manifest| {
        Command::UpdateClips(vec![ClipUpdate {
            clip_id: "a".into(),
            version: 1,
            manifest,
            details: Default::default(),
        }])
    };
    state.apply(&Command::SetPhase(Phase::Live));
    assert_eq!(state.apply(&create_update(Some(segmented.clone()))), Response::Rejected(CommandError::MatchIsLive));
    for manifest in [None, Some(stored)] {
        assert!(matches!(state.apply(&create_update(manifest)), Response::Published(_)));
    }
    state.apply(&Command::SetPhase(Phase::Closed));
    assert!(matches!(state.apply(&create_update(Some(segmented))), Response::Published(_)));
}
