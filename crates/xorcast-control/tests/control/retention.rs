//! The erasure and the expiry of phones' records.

use std::time::Duration;

use xorcast_admission::{ChannelClaim, ChannelReport, Reservation, ReservationState};
use xorcast_control::{Command, CommandLevel, VenueState, encode_stored};
use xorcast_proto::{CellId, ChannelId, ContentId, PhoneId, RequestId, RequestSerial, Timestamp};

use crate::venue::create_publication;

const FAN: PhoneId = PhoneId(0x1122_3344_5566_7788);
const OTHER_FAN: PhoneId = PhoneId(2);

fn connect_phone(state: &mut VenueState, phone: PhoneId, token_id: u64) {
    state.apply(&Command::Enrol { phone, ticket_cell: CellId(0), quota_bytes: 1, options: Default::default() });
    if !state.is_attendance_recorded(phone, (token_id, None)) {
        state.apply(&Command::RecordAttendance { now: Timestamp(0), phones: vec![(phone, (token_id, None))] });
    }
}

fn has_fan_id(state: &VenueState) -> bool {
    encode_stored(state).windows(8).any(|bytes| bytes == FAN.0.to_be_bytes())
}

#[test]
fn erasure_leaves_no_id_and_is_repeated_on_a_backup_with_an_earlier_token() {
    let mut state = VenueState::default();
    connect_phone(&mut state, FAN, 10);
    connect_phone(&mut state, OTHER_FAN, 20);
    let mut backup = state.clone();
    connect_phone(&mut state, FAN, 11);
    state.apply(&Command::ErasePhone(FAN));
    state.apply(&Command::RecordAttendance { now: Timestamp(0), phones: vec![(FAN, (11, None))] });
    assert!(!has_fan_id(&state) && has_fan_id(&backup) && state.get_revoked_token_ids().contains(&11));

    let revocations = Command::AddRevocations(state.get_revoked_token_ids().iter().copied().collect());
    backup.apply(&revocations);
    assert!(!has_fan_id(&backup) && backup.count_enrolled_phones() == 1);
    connect_phone(&mut backup, FAN, 12);
    backup.apply(&revocations);
    assert!(backup.has_phone_record(FAN), "a fan who has returned stays");
}

#[test]
fn record_expires_after_180_days_of_absence_and_not_by_a_step_of_the_clock() {
    let (mut state, mut now) = (VenueState::default(), Timestamp(0));
    connect_phone(&mut state, FAN, 10);
    for day in 0..=180 {
        assert!(has_fan_id(&state), "{day}");
        connect_phone(&mut state, OTHER_FAN, 20);
        now += Duration::from_hours(if day == 5 { 24 * 1000 } else { 24 });
        (0..2).for_each(|_| _ = state.apply(&Command::BeginDay { now }));
    }
    assert!(!has_fan_id(&state) && state.count_enrolled_phones() == 1);
}

/// journal/bugs/erased-phone-stays-in-reservations.md
#[test]
fn erasure_before_or_after_the_expiry_of_a_request_leaves_no_id() {
    for is_erased_first in [false, true] {
        let mut state = VenueState::default();
        state.apply(&Command::RaiseCommandLevel(CommandLevel::VERSION_0_6));
        state.apply(&Command::Publish(vec![create_publication("goal", 0, None)]));
        connect_phone(&mut state, FAN, 10);
        let request = RequestId { phone: FAN, serial: RequestSerial(1) };
        let now = Timestamp(1_000_000);
        state.apply(&Command::ReopenRequests { now, requests: vec![(request, ContentId(0))] });
        let reservation = Reservation { cell: CellId(0), heard_at: now, state: ReservationState::Active };
        state.apply(&Command::RecordReservations(vec![(request, reservation)]));
        let steps = vec![(now + Duration::from_secs(20), 1000)];
        let claims = vec![(request, ChannelClaim { channel: ChannelId(1), measured_at: now, steps })];
        state.apply(&Command::RecordChannels(ChannelReport { claims, ..Default::default() }));
        assert!(state.has_open_request(FAN) && state.get_reservation(request).is_some());

        let mut commands =
            [Command::ExpireRequests { deadline_before: Timestamp(now.0 + 1) }, Command::ErasePhone(FAN)];
        if is_erased_first {
            commands.reverse();
        }
        state.apply(&commands[0]);
        assert!(has_fan_id(&state));
        state.apply(&commands[1]);
        assert!(!has_fan_id(&state), "is_erased_first: {is_erased_first}");
    }
}

/// journal/bugs/erased-phone-enrols-again.md
#[test]
fn erased_phone_enrols_with_none_of_its_earlier_tokens() {
    let mut state = VenueState::default();
    let request_token = |token_id, phone| Command::RecordPhoneTokenRequest { token_id, phone, now: Timestamp(0) };
    let enrol_fan = |token_id| {
        let command =
            Command::Enrol { phone: FAN, ticket_cell: CellId(0), quota_bytes: 1, options: Default::default() };
        Command::WithToken { token_ids: (token_id, None), command: Box::new(command) }
    };
    for (token_id, phone) in [(10, FAN), (11, FAN), (20, OTHER_FAN)] {
        state.apply(&request_token(token_id, phone));
    }
    connect_phone(&mut state, FAN, 10);
    for command in [Command::ErasePhone(FAN), enrol_fan(10), enrol_fan(11), request_token(11, FAN)] {
        state.apply(&command);
        assert!(!has_fan_id(&state), "{command:?}");
    }
    assert!(!state.get_revoked_token_ids().contains(&20));

    state.apply(&request_token(12, FAN));
    state.apply(&enrol_fan(12));
    assert!(state.has_phone_record(FAN), "a fan can return with a new token");
}

#[test]
fn id_of_a_phone_that_never_connects_is_kept_for_180_days() {
    let mut state = VenueState::default();
    state.apply(&Command::RecordPhoneTokenRequest { token_id: 10, phone: FAN, now: Timestamp(0) });
    connect_phone(&mut state, OTHER_FAN, 20);
    for (day, is_kept) in [(179, true), (180, false)] {
        state.apply(&Command::BeginDay { now: Timestamp(0) + Duration::from_hours(24 * day) });
        assert_eq!(has_fan_id(&state), is_kept, "{day}");
    }
}

/// journal/bugs/repeated-erasure-misses-or-hits-returned-fan.md
#[test]
fn late_erasure_keeps_a_fan_who_has_returned_with_a_valid_token() {
    for (has_old_record, token_id) in [(false, 12), (true, 12), (true, 10), (true, 11)] {
        let mut state = VenueState::default();
        state.apply(&Command::RaiseCommandLevel(CommandLevel::VERSION_0_6));
        if has_old_record {
            connect_phone(&mut state, FAN, 10);
        }
        let mut lost_state = state.clone();
        connect_phone(&mut lost_state, FAN, 11);
        lost_state.apply(&Command::ErasePhone(FAN));
        state.apply(&Command::Restore { restored_at: Timestamp(1), now: Timestamp(1) });
        connect_phone(&mut state, FAN, token_id);

        let lost_ids = lost_state.get_revoked_token_ids();
        let mut commands = state.list_erasure_commands(|phone| phone == FAN, |id| lost_ids.contains(id));
        commands.push(Command::AddRevocations(lost_ids.iter().copied().collect()));
        commands.iter().for_each(|command| _ = state.apply(command));
        assert_eq!(has_fan_id(&state), token_id == 12, "{has_old_record}, {token_id}");
    }
}

#[test]
fn late_erasure_revokes_no_later_token_and_removes_a_record_whose_marker_is_known() {
    let mut state = VenueState::default();
    state.apply(&Command::RecordPhoneTokenRequest { token_id: 20, phone: OTHER_FAN, now: Timestamp(0) });
    for token_id in [10, 11] {
        connect_phone(&mut state, FAN, token_id);
    }
    state.apply(&Command::ErasePhone(FAN));
    connect_phone(&mut state, FAN, 10);
    for command in state.list_erasure_commands(|_| true, |_| false) {
        state.apply(&command);
    }
    assert!(!has_fan_id(&state) && !state.get_revoked_token_ids().contains(&20));
}

/// See journal/bugs/restore-revives-record-without-id.md.
#[test]
fn late_erasure_removes_a_record_without_an_id_only_if_it_precedes_the_restore() {
    let (now, options) = (Timestamp(1 << 50), Default::default());
    let enrolment = Command::Enrol { phone: FAN, ticket_cell: CellId(0), quota_bytes: 1, options };
    for (is_old_record, old_token_id) in [(true, Some(10)), (true, None), (false, Some(10))] {
        let mut state = VenueState::default();
        let create_request = |token_id| Command::RecordPhoneTokenRequest { token_id, phone: FAN, now };
        let mut commands = vec![Command::RaiseCommandLevel(CommandLevel::VERSION_0_6)];
        commands.extend(old_token_id.map(create_request));
        commands.extend(is_old_record.then(|| enrolment.clone()));
        commands.extend([Command::Restore { restored_at: now, now }, create_request(12)]);
        commands.extend((!is_old_record).then(|| enrolment.clone()));
        commands.iter().for_each(|command| _ = state.apply(command));

        for command in state.list_erasure_commands(|phone| phone == FAN, |&id| id == 10) {
            state.apply(&command);
        }
        assert_eq!(state.has_phone_record(FAN), !is_old_record, "{old_token_id:?}");
        assert!(!state.get_revoked_token_ids().contains(&12) && !state.is_renewal_suspended());
    }
}
