//! The conditions of an API write are checked in its commit.

use xorcast_api::{BatchPart, ClipUpdate, Forecast, Phase, Publication, Subtitles};
use xorcast_coding::SigningKey;
use xorcast_control::{Command, CommandError, CommandLevel, Response, StoredConfig, VenueState, WriteConditions};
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
    let admission = Command::Admit {
        requested_at: None,
        channel_booking: None,
        request,
        clip_id: "a".into(),
        content,
        deadline,
        booking: None,
        play: None,
    };
    assert_eq!(state.apply(&admission), Response::Admitted);

    let expected = state.clone();
    assert_eq!(state.apply(&create_write(&state, first.clone(), create_publish("a", 1))), response);
    assert_eq!(state.apply(&create_idle_write(&state)), Response::Done);
    assert_eq!(state, expected);

    // The next placement purges version 1.
    state.apply(&Command::SetPhase(Phase::Placement));
    assert_eq!(state.apply(&create_write(&state, first.clone(), create_publish("a", 1))), response);
    // Later responses with about 70,000 clips displace it.
    for byte in 3..10 {
        let publications = (1..MAX_CLIP_COUNT).map(|index| create_publication(&index.to_string(), 1, None)).collect();
        let conditions = WriteConditions { write_id: Some([byte; 16]), ..Default::default() };
        state.apply(&create_write(&state, conditions, Command::Publish(publications)));
    }
    let response = state.apply(&create_write(&state, first, create_publish("a", 1)));
    assert_eq!(response, Response::Rejected(CommandError::SupersededWrite));
    assert_eq!(state.get_current_version("a").unwrap().version, 2);
}

#[test]
fn publication_needs_its_expected_version() {
    let mut state = VenueState::default();
    let mut is_published = |seed, version: Option<u32>| {
        let publication = Publication { expected_version: version.into(), ..create_publication("a", seed, None) };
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
    assert!(matches!(state.apply(&b), Response::Clips(_)));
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

#[test]
fn batch_commits_all_of_its_parts_or_none() {
    let mut state = VenueState::default();
    let send_part = |state: &mut VenueState, batch_id: u64, part_index: u32, command| {
        let batch_part = Some(xorcast_api::BatchPart { batch_id, part_index, is_last: part_index == 2 });
        let write_id = Some([batch_id as u8 * 4 + part_index as u8; 16]);
        state.apply(&create_write(state, WriteConditions { batch_part, write_id, ..Default::default() }, command))
    };
    send_part(&mut state, 1, 0, create_publish("a", 1));
    send_part(&mut state, 2, 1, create_publish("other", 1));
    assert_eq!(send_part(&mut state, 1, 2, create_publish("c", 3)), Response::Rejected(CommandError::MissingPart(1)));
    assert_eq!(send_part(&mut state, 1, 1, create_publish("b", 2)), Response::Clips(Vec::new()));
    assert_eq!(state.count_clips(), 0);

    // A later batch of the largest size displaces this one.
    let (mut displaced, clip_ids) = (state.clone(), (0..MAX_CLIP_COUNT).map(|index| index.to_string()));
    send_part(&mut displaced, 3, 0, Command::Publish(clip_ids.map(|id| create_publication(&id, 1, None)).collect()));
    assert!(matches!(send_part(&mut displaced, 1, 2, create_publish("c", 3)), Response::Rejected(_)));
    assert_eq!(displaced.count_clips(), 0);

    let response = send_part(&mut state, 1, 2, create_publish("c", 3));
    assert_eq!(response, Response::Clips(state.list_clips()));
    assert_eq!(Vec::from_iter(state.list_clips().into_iter().map(|clip| clip.clip_id)), ["a", "b", "c"]);
    assert_eq!(send_part(&mut state, 1, 2, create_publish("c", 3)), response);
}

#[test]
fn response_describes_the_clips_as_of_the_commit() {
    let (mut state, mut publication) = (VenueState::default(), create_publication("a", 1, Some(3.0)));
    publication.details.title = Some("first".into());
    let response = state.apply(&create_write(&state, Default::default(), Command::Publish(vec![publication])));
    let Response::Clips(clips) = response else { panic!("expected the clips, got {response:?}") };
    assert_eq!((clips[0].title.as_deref(), clips[0].forecast_weight), (Some("first"), 3.0));
}

#[test]
fn part_that_takes_its_own_batch_beyond_a_limit_is_rejected_with_that_limit() {
    let poster = xorcast_api::Poster { media_type: xorcast_proto::MediaType::Png, data: vec![0; 60_000].into() };
    for (clip_count, poster, expected) in [
        (400, Some(poster), CommandError::PostersTooLarge(48_000_000)),
        (6000, None, CommandError::CatalogFull(12_000)),
    ] {
        let (mut state, mut publication) = (VenueState::default(), create_publication("", 1, None));
        publication.details.poster = poster;
        let responses = [0, 0, 1].map(|part_index| {
            let create_clip = |index| Publication { clip_id: format!("{part_index}-{index}"), ..publication.clone() };
            let batch_part = Some(xorcast_api::BatchPart { batch_id: 1, part_index, is_last: false });
            let command = Command::Publish((0..clip_count).map(create_clip).collect());
            state.apply(&create_write(&state, WriteConditions { batch_part, ..Default::default() }, command))
        });
        assert_eq!(responses, [Response::Clips(Vec::new()), Response::Clips(Vec::new()), Response::Rejected(expected)]);
    }
}

#[test]
fn concurrent_publications_of_two_spellings_of_one_id_conflict() {
    let mut state = VenueState::default();
    let [first, second] =
        ["\u{e9}", "e\u{301}"].map(|clip_id| create_write(&state, Default::default(), create_publish(clip_id, 1)));
    state.apply(&first);
    assert!(matches!(state.apply(&second), Response::Rejected(CommandError::WriteConflict(_))));
}

fn create_current_state() -> VenueState {
    let mut state = VenueState::default();
    state.apply(&Command::RaiseCommandLevel(CommandLevel::VERSION_0_6));
    state
}

fn create_part(state: &VenueState, batch_id: u64, part_index: u32, is_last: bool, command: Command) -> Command {
    let batch_part = Some(BatchPart { batch_id, part_index, is_last });
    create_write(state, WriteConditions { batch_part, ..Default::default() }, command)
}

fn create_forecast(clip_id: &str, forecast_weight: f64) -> Command {
    Command::SetForecast(vec![Forecast { clip_id: clip_id.into(), forecast_weight }])
}

fn is_conflict(response: Response) -> bool {
    matches!(response, Response::Rejected(CommandError::WriteConflict(_)))
}

#[test]
fn staged_subtitles_stay_within_the_limit_of_one_catalog() {
    let mut publication = create_publication("", 1, None);
    publication.details.subtitles = Some(vec![Subtitles { language: "en".into(), text: "WEBVTT".repeat(10_000) }]);
    let clips = (0..200).map(|index| Publication { clip_id: index.to_string(), ..publication.clone() });
    let (command, mut state) = (Command::Publish(clips.collect()), create_current_state());
    state.apply(&create_part(&state, 1, 0, false, command.clone()));
    let error = state.check_write_limits(Some(BatchPart { batch_id: 1, part_index: 1, is_last: false }), &command);
    assert!(error.unwrap_err().to_string().contains("would have 24000000 bytes"));
    assert!(matches!(state.apply(&create_part(&state, 1, 1, false, command.clone())), Response::Rejected(_)));

    state.apply(&create_part(&state, 2, 0, false, command));
    let response = state.apply(&create_part(&state, 1, 1, true, create_publish("a", 1)));
    assert_eq!(response, Response::Rejected(CommandError::MissingPart(0)));
}

#[test]
fn batch_of_forecasts_commits_and_a_mixed_one_is_not_taken_for_incomplete() {
    let mut state = create_current_state();
    state.apply(&create_publish("a", 1));
    state.apply(&create_publish("b", 2));
    state.apply(&create_part(&state, 1, 0, false, create_forecast("a", 5.0)));
    assert_eq!(state.apply(&create_part(&state, 1, 1, true, create_forecast("b", 7.0))), Response::Done);
    assert_eq!(Vec::from_iter(state.list_clips().iter().map(|clip| clip.forecast_weight)), [5.0, 7.0]);

    state.apply(&create_part(&state, 2, 0, false, create_publish("c", 3)));
    let response = state.apply(&create_part(&state, 2, 1, true, create_forecast("b", 9.0)));
    assert_eq!(response, Response::Rejected(CommandError::MixedBatch(0)));
}

#[test]
fn generated_write_yields_to_a_later_write_and_supersedes_none() {
    let mut state = create_current_state();
    state.apply(&create_publish("a", 1));
    let update = ClipUpdate { clip_id: "a".into(), version: 1, manifest: None, details: Default::default() };
    let conditions = WriteConditions { is_generated: true, ..Default::default() };
    let generated = create_write(&state, conditions, Command::UpdateClips(vec![update]));
    let publication = create_write(&state, Default::default(), create_publish("a", 1));
    assert!(matches!(state.apply(&generated), Response::Clips(_)));
    assert!(matches!(state.apply(&publication), Response::Clips(_)));
    assert!(is_conflict(state.apply(&generated)));
}

#[test]
fn forecast_supersedes_only_a_publication_with_a_weight() {
    for (mut state, weight, expected) in [
        (create_current_state(), None, false),
        (create_current_state(), Some(2.0), true),
        (VenueState::default(), None, true),
    ] {
        state.apply(&create_publish("a", 1));
        let publication = Command::Publish(vec![create_publication("a", 2, weight)]);
        let delayed =
            [publication, create_forecast("a", 3.0)].map(|command| create_write(&state, Default::default(), command));
        state.apply(&create_write(&state, Default::default(), create_forecast("a", 5.0)));
        assert_eq!(delayed.map(|write| is_conflict(state.clone().apply(&write))), [expected, true], "{weight:?}");
    }
}

#[test]
fn repeated_or_delayed_erasure_keeps_a_later_enrolment() {
    let (mut state, phone) = (create_current_state(), PhoneId(17));
    let enrolment =
        Command::Enrol { phone, ticket_cell: xorcast_proto::CellId(0), quota_bytes: 1, options: Default::default() };
    let conditions = WriteConditions { write_id: Some([1; 16]), ..Default::default() };
    let delayed = create_write(&state, Default::default(), Command::ErasePhone(phone));
    state.apply(&enrolment);
    state.apply(&create_write(&state, conditions.clone(), Command::ErasePhone(phone)));
    assert!(!state.has_phone_record(phone));
    state.apply(&enrolment);
    assert_eq!(state.apply(&create_write(&state, conditions, Command::ErasePhone(phone))), Response::Done);
    assert!(is_conflict(state.apply(&delayed)));
    assert!(state.has_phone_record(phone));
}

/// See journal/bugs/repeated-erasure-reports-no-record.md.
#[test]
fn commit_of_an_erasure_stores_whether_the_phone_had_a_record() {
    let (mut state, phone) = (create_current_state(), PhoneId(17));
    let enrolment =
        Command::Enrol { phone, ticket_cell: xorcast_proto::CellId(0), quota_bytes: 1, options: Default::default() };
    let erase_phone = |state: &mut VenueState, write_id| {
        let conditions = WriteConditions { write_id: Some(write_id), ..Default::default() };
        assert_eq!(state.apply(&create_write(state, conditions, Command::ErasePhone(phone))), Response::Done);
        state.has_erased_record(write_id)
    };
    assert!(!erase_phone(&mut state, [1; 16]));
    state.apply(&enrolment);
    assert!(!erase_phone(&mut state, [1; 16]), "the repetition reports a later record");
    assert!(erase_phone(&mut state, [2; 16]));
    assert!(!erase_phone(&mut state, [3; 16]));
    assert!(erase_phone(&mut state, [2; 16]), "the repetition reports no record");
}

#[test]
fn erasures_of_ids_with_equal_low_bits_rarely_conflict() {
    let mut state = create_current_state();
    let erasures = Vec::from_iter(
        (1..=16).map(|index| create_write(&state, Default::default(), Command::ErasePhone(PhoneId(index << 22)))),
    );
    let responses = Vec::from_iter(erasures.iter().map(|erasure| state.apply(erasure)));
    // The expected count is 0.5.
    assert!(responses.iter().filter(|&response| is_conflict(response.clone())).count() <= 3, "{responses:?}");
}

#[test]
fn repeated_revocation_does_not_suspend_a_resumed_renewal() {
    let mut state = create_current_state();
    let revocation = Command::RevokeToken { token_id: 7, kept_token_ids: vec![], keeps_phone_tokens: false };
    state.apply(&revocation);
    assert!(state.is_renewal_suspended());
    state.apply(&Command::ResumeTokenRenewal);
    state.apply(&revocation);
    assert!(!state.is_renewal_suspended());
}

/// See journal/bugs/cancellation-denies-applied-revocation.md.
#[test]
fn cancellation_reports_an_applied_revocation() {
    let (mut state, write_id) = (create_current_state(), [7; 16]);
    let revocation = Command::RevokeToken { token_id: 7, kept_token_ids: vec![], keeps_phone_tokens: false };
    state.apply(&create_write(&state, WriteConditions { write_id: Some(write_id), ..Default::default() }, revocation));
    let response = state.apply(&Command::CancelWrite(write_id));
    assert_eq!(response, Response::Rejected(CommandError::AppliedWrite), "the cancellation denies the revocation");
}

/// See journal/bugs/cancellation-denies-applied-revocation.md.
#[test]
fn token_request_is_either_cancelled_or_applied() {
    let (mut state, now) = (create_current_state(), xorcast_proto::Timestamp(1));
    let create_requests = |write_id| {
        let token_id = xorcast_control::derive_token_id(write_id);
        [
            Command::RecordTokenRequest { token_id, now },
            Command::RecordPhoneTokenRequest { token_id, phone: PhoneId(1), now },
        ]
    };
    for (index, write_id) in [[1; 16], [2; 16]].into_iter().enumerate() {
        assert_eq!(state.apply(&create_requests(write_id)[index]), Response::TokenIssuedAt(now));
        assert_eq!(state.apply(&Command::CancelWrite(write_id)), Response::Rejected(CommandError::AppliedWrite));
    }
    assert_eq!(state.apply(&Command::CancelWrite([3; 16])), Response::Done);
    for request in create_requests([3; 16]) {
        assert_eq!(state.apply(&request), Response::Rejected(CommandError::CancelledWrite));
    }
}
