//! The identifiers that a state skips after it can have lost writes, and the list of those writes.

use xorcast_api::{ClipDetails, ClipUpdate, Poster};
use xorcast_control::{Command, VenueState};
use xorcast_proto::{MediaType, Timestamp};

use crate::venue::create_publication;

const HOUR_US: u64 = 3_600_000_000;

fn get_time(hour: u64) -> Timestamp {
    Timestamp((500_000 + hour) * HOUR_US)
}

/// Returns the state after a restore of `backup` at `hour`.
fn restore_state(backup: &VenueState, hour: u64) -> VenueState {
    let (mut state, now) = (backup.clone(), get_time(hour));
    state.apply(&Command::Restore { restored_at: now, now });
    state.apply(&Command::BeginHistory { history_id: hour, lossy_history_id: 0, now });
    state
}

fn apply_write(state: &mut VenueState, command: Command) {
    let (base_revision, conditions) = (state.get_write_revision(), Box::default());
    let response = state.apply(&Command::ApiWrite { base_revision, conditions, command: Box::new(command) });
    assert!(!matches!(response, xorcast_control::Response::Rejected(_)), "{response:?}");
}

fn take_down_clip(state: &mut VenueState, clip_id: &str) {
    apply_write(state, Command::TakeDown { clip_ids: vec![clip_id.to_owned()] });
}

#[test]
fn restore_of_a_backup_without_phones_changes_no_layout() {
    let [first_parameters, parameters] = [1000, 30].map(|phones_per_cell| xorcast_proto::VenueParameters {
        phones_per_cell,
        typical_quota_bytes: 5_000_000,
        ..xorcast_proto::VenueParameters::reference(50)
    });
    let create_clip = |index| create_publication(&format!("clip-{index}"), index, Some(f64::from(index).powf(-1.5)));
    let mut backup = VenueState::default();
    apply_write(&mut backup, Command::Publish((1..=20).map(create_clip).collect()));
    backup.apply(&backup.compute_allocation(&first_parameters));
    let has_same_layouts = |mut state: VenueState| {
        take_down_clip(&mut state, "clip-1");
        assert_eq!(state.apply(&state.compute_allocation(&parameters)), xorcast_control::Response::Done);
        let layouts = Vec::from_iter(backup.get_allocation().clips.iter().map(|clip| clip.layout));
        state.get_allocation().clips.iter().all(|clip| layouts.contains(&clip.layout))
    };
    assert_eq!([backup.clone(), restore_state(&backup, 1)].map(has_same_layouts), [false, true]);
}

/// See journal/bugs/restore-evicts-refilled-pieces.md.
#[test]
fn restore_keeps_the_pieces_that_phones_have_stored_since_the_backup() {
    use xorcast_control::Phase;
    let parameters = xorcast_proto::VenueParameters {
        cell_count: 1,
        phones_per_cell: 200,
        ..xorcast_proto::VenueParameters::reference(50)
    };
    let count_assigned_pieces = |state: &VenueState| -> u32 {
        state.get_assignment(xorcast_proto::PhoneId(0)).unwrap().entries.iter().map(|entry| entry.piece_count).sum()
    };
    let mut backup = crate::venue::create_filled_state(&parameters, 100);
    apply_write(&mut backup, Command::TakeDown { clip_ids: (0..40).map(|index| format!("clip-{index}")).collect() });
    backup.apply(&backup.compute_allocation(&parameters));
    let mut lost_state = backup.clone();
    for _ in 0..5 {
        for phase in [Phase::Live, Phase::Closed, Phase::Placement] {
            apply_write(&mut lost_state, Command::SetPhase(phase));
        }
        lost_state.apply(&lost_state.compute_allocation(&parameters));
    }
    let mut state = restore_state(&backup, 1);
    state.apply(&state.compute_allocation(&parameters));
    let (actual, expected) = (count_assigned_pieces(&state), count_assigned_pieces(&lost_state));
    assert!(
        100 * actual >= 99 * expected,
        "a restore assigns fewer pieces than phones have stored since the backup: {actual} of {expected}"
    );
}

#[test]
fn only_a_timeline_that_can_lack_entries_skips_version_numbers() {
    let mut state = VenueState::default();
    let mut seed = 0;
    let mut publish_in_history = |history_id, lossy_history_id| {
        let write_revision = state.get_write_revision();
        state.apply(&Command::BeginHistory { history_id, lossy_history_id, now: get_time(history_id) });
        assert!(state.get_write_revision() > write_revision + HOUR_US / 2);
        seed += 1;
        apply_write(&mut state, Command::Publish(vec![create_publication("goal", seed, None)]));
        (state.list_clips()[0].version, state.can_lack_writes())
    };
    assert_eq!([publish_in_history(1, 0), publish_in_history(2, 0)], [(1, false), (2, false)]);
    // No replica has recorded timeline 3.
    let (version, can_lack_writes) = publish_in_history(4, 3);
    assert!(version > 1_000_000 && can_lack_writes, "version {version}");
    assert_eq!(publish_in_history(5, 3).0, version + 1);
}

/// The new generation's timelines can be lower than the backup's.
#[test]
fn loss_after_a_restore_skips_content_ids_again() {
    let mut state = restore_state(&VenueState::default(), 9);
    state.apply(&Command::Restore { restored_at: get_time(10), now: get_time(10) });
    let next_content = state.get_next_content();
    state.apply(&Command::BeginHistory { history_id: 2, lossy_history_id: 2, now: get_time(11) });
    assert!(state.get_next_content().0 >= next_content.0 + 3600);
}

/// journal/bugs/restore-undoes-unnamed-writes.md
#[test]
fn lost_writes_include_a_poster_of_the_same_size_and_a_clip_that_was_taken_down_again() {
    let set_poster = |state: &mut VenueState, data: &'static [u8]| {
        let poster = Some(Poster { media_type: MediaType::Jpeg, data: data.into() });
        let details = ClipDetails { poster, ..Default::default() };
        let update = ClipUpdate { clip_id: "goal".into(), version: 1, manifest: None, details };
        apply_write(state, Command::UpdateClips(vec![update]));
    };
    let mut backup = VenueState::default();
    apply_write(&mut backup, Command::Publish(vec![create_publication("goal", 0, None)]));
    set_poster(&mut backup, b"first");
    assert_eq!(backup.describe_lost_writes(&restore_state(&backup, 1)), [""; 0]);

    let mut later = backup.clone();
    set_poster(&mut later, b"other");
    apply_write(&mut later, Command::Publish(vec![create_publication("foul", 1, None)]));
    take_down_clip(&mut later, "foul");
    let expected = [r#"the publication and takedown of clip "foul""#, r#"the new poster of clip "goal""#];
    assert_eq!(backup.describe_lost_writes(&later), expected);
}

/// journal/bugs/conflict-remedy-discards-writes.md
#[test]
fn lost_writes_of_a_diverged_history_omit_the_kept_takedowns_and_publications() {
    let mut kept = VenueState::default();
    apply_write(&mut kept, Command::Publish(vec![create_publication("foul", 0, None)]));
    apply_write(&mut kept, Command::Publish(vec![create_publication("save", 1, None)]));
    let mut discarded = kept.clone();
    take_down_clip(&mut discarded, "save");

    take_down_clip(&mut kept, "foul");
    apply_write(&mut kept, Command::Publish(vec![create_publication("goal", 2, None)]));
    apply_write(&mut kept, Command::Publish(vec![create_publication("offside", 3, None)]));
    take_down_clip(&mut kept, "offside");
    assert_eq!(kept.describe_lost_writes(&discarded), [r#"the takedown of clip "save""#]);
}
