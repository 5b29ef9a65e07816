//! The encoding of commands and of the state, which logs, snapshots and backups store.

use serde::{Deserialize, Serialize};
use xorcast_admission::{Booking, CellLoad, Reservation, ReservationState, ScenarioLoad, SilentWork};
use xorcast_control::{
    AnonymousReport, Command, CommandLevel, Forecast, Phase, Response, StoredConfig, VenueState, WriteConditions,
    decode_stored, encode_stored,
};
use xorcast_proto::*;

use crate::venue::create_publication;

/// Returns commands that an empty state accepts in this order.
fn list_applicable_commands() -> Vec<Command> {
    let (mut commands, mut state) = (list_commands(), VenueState::default());
    state.apply(&commands[0]);
    commands.insert(1, state.compute_allocation(&VenueParameters::reference(50)));
    commands
}

#[test]
fn commands_and_the_state_survive_their_encoding() {
    for commands in [list_applicable_commands(), list_level_2_commands()] {
        let mut state = VenueState::default();
        for command in commands {
            assert_eq!(decode_stored::<Command>(&encode_stored(&command)).unwrap(), command);
            assert!(!matches!(state.apply(&command), Response::Rejected(_)), "{command:?}");
            assert_eq!(decode_stored::<VenueState>(&encode_stored(&state)).unwrap(), state);
        }
    }
}

#[test]
fn variants_and_fields_are_identified_by_name() {
    #[derive(Serialize)]
    enum Earlier {
        Deleted,
        Kept { deleted_field: Vec<String>, kept_field: u64 },
    }
    #[derive(Debug, PartialEq, Deserialize)]
    enum Later {
        Kept {
            #[serde(default)]
            added_field: u64,
            kept_field: u64,
        },
    }
    let bytes = encode_stored(&Earlier::Kept { deleted_field: vec!["a".into()], kept_field: 7 });
    assert_eq!(decode_stored::<Later>(&bytes).unwrap(), Later::Kept { added_field: 0, kept_field: 7 });
    let describe_error = |bytes: &[u8]| decode_stored::<Later>(bytes).unwrap_err().to_string();
    assert!(describe_error(&encode_stored(&Earlier::Deleted)).contains("unknown variant `Deleted`"));
    assert!(describe_error(&[&bytes[..], &[0]].concat()).contains("the value ends at offset"));
    assert_eq!(encode_stored(&Command::SetPeering(true)), b"\xa1\x6aSetPeering\xf5");
}

#[test]
fn placement_report_has_four_bytes_for_each_holding() {
    let create_holding = |index| Holding { content: ContentId(index), prefix_length: 40, retracted: Vec::new() };
    let holdings = (0..600).map(create_holding).collect();
    let report = Command::RecordPlacement { phone: PhoneId(7), sequence: 1, is_full: true, holdings };
    assert!(encode_stored(&report).len() <= 4 * 600);
}

fn list_reports() -> Vec<AnonymousReport> {
    let (rendition, wait) = (Rendition::Low, std::time::Duration::from_millis(1234));
    let source_bytes = SourceBytes { cache: 1, origin: 2, xor: 3, plain: 4 };
    let stages = [
        RequestStage::Refused(RefusalReason::Overloaded),
        RequestStage::Accepted(rendition),
        RequestStage::Late,
        RequestStage::Cancelled,
        RequestStage::Abandoned(wait),
        RequestStage::Completed(Completion { rendition, wait, startup: Some(wait / 2), source_bytes }),
    ];
    let create_report = |(report_tag, stage)| AnonymousReport {
        report_tag,
        viewer_tag: 8,
        clip_id: Some("a".into()),
        cell: CellId(2),
        stage,
        requested_at: Timestamp(6),
    };
    (0..).zip(stages).map(create_report).collect()
}

/// Returns one command of each kind except `SetAllocation`, whose content changes with the optimizer.
fn list_commands() -> Vec<Command> {
    let (phone, content, deadline) = (PhoneId(7), ContentId(0), Timestamp(20_000_000));
    let request = RequestId { phone, serial: RequestSerial(3) };
    let holdings = vec![Holding { content, prefix_length: 300, retracted: vec![5] }];
    let load = CellLoad {
        cell: CellId(3),
        measured_at: Timestamp(1),
        expires_at: deadline,
        scenarios: [1, 2, 3, 4, 5].map(|rate| ScenarioLoad { summed_rate: rate, peak_rate: 10 * rate }),
        moving_rate: 6,
        largest_request_rate: 7,
        occupied_bus_rate: 8,
        sharer_count: 9,
        has_failed: true,
    };
    let booking = Booking { load, limits: [Some(1), None, Some(300), None, None] };
    let scope = xorcast_api::TokenScope::Editor;
    let token =
        xorcast_api::StaffToken { token_id: 5, scope, issuer_token_id: 9, issued_at_unix_s: 1, expires_at_unix_s: 2 };
    vec![
        Command::Publish(vec![create_publication("a", 0, Some(2.0)), create_publication("b", 1, None)]),
        Command::SetForecast(vec![Forecast { clip_id: "a".into(), forecast_weight: 3.0 }]),
        Command::ImportSeats(vec![("A-1".into(), CellId(2))]),
        Command::Enrol { phone, ticket_cell: CellId(2), quota_bytes: 1_000_000, options: Default::default() },
        Command::RecordPlacement { phone, sequence: 4, is_full: true, holdings },
        Command::RenewContents(vec![ContentId(1)]),
        Command::WhileIdle { command: Box::new(Command::SetPhase(Phase::Live)), pauses_admission: false },
        Command::SetPeering(false),
        Command::Admit {
            requested_at: None,
            channel_booking: None,
            request,
            clip_id: "a".into(),
            content: Some(content),
            deadline,
            booking: Some(booking),
            play: None,
        },
        Command::CloseRequests(vec![RequestId { phone, serial: RequestSerial(2) }]),
        Command::ReopenRequests {
            now: deadline,
            requests: vec![(RequestId { phone, serial: RequestSerial(1) }, content)],
        },
        Command::RecordReservations(vec![(
            request,
            Reservation {
                cell: CellId(2),
                heard_at: deadline,
                state: ReservationState::Silent(SilentWork {
                    deficits: vec![3, 0],
                    time_left: std::time::Duration::from_secs(4),
                    expires_at: deadline,
                }),
            },
        )]),
        Command::RecordAttendance { now: deadline, phones: vec![(phone, (4, Some(3)))] },
        Command::ExpireRequests { deadline_before: deadline },
        Command::TakeDown { clip_ids: vec!["b".into()] },
        Command::ApiWrite {
            base_revision: 0,
            conditions: Box::new(xorcast_control::WriteConditions {
                write_id: Some([3; 16]),
                token_id: Some(4),
                config_revision: Some(0),
                phase: Some(Phase::Live),
                manifest_key: None,
                batch_part: None,
                proposed_at: Timestamp(5),
                is_generated: false,
            }),
            command: Box::new(Command::SetPeering(false)),
        },
        Command::RecordRequests { replica: ReplicaIndex(1), now: deadline, reports: list_reports() },
        Command::RecordToken { token, signer: [6; 32] },
        Command::RevokeToken { token_id: 9, kept_token_ids: vec![8], keeps_phone_tokens: false },
        Command::Restore { restored_at: deadline, now: deadline },
        Command::BeginHistory { history_id: 5, lossy_history_id: 4, now: deadline },
        Command::AddRevocations(vec![7]),
        Command::ConfirmRestore,
        Command::RefuseRequests { deadline_before: deadline },
        Command::ResumeAdmission { revision: 0 },
        Command::RecordLoad(CellLoad { cell: CellId(2), ..load }),
        Command::SetOriginHealth(vec![xorcast_control::OriginHealth {
            channel_rates: Default::default(),
            is_alive: true,
            missing_contents: [xorcast_proto::ContentId(1)].into(),
        }]),
        Command::SetConfig {
            config: StoredConfig { revision: 2, text: "revision = 2".into() },
            needs_allocation: true,
        },
        Command::ReplaceSignatures(vec![(
            content,
            Signed::new(create_publication("a", 0, None).manifest.payload, [[7; 32]; 2]),
        )]),
    ]
}

/// Returns commands that an empty state accepts in this order. They use each variant and field that command level 2 adds.
pub fn list_level_2_commands() -> Vec<Command> {
    let (phone, now, token_ids) = (PhoneId(7), Timestamp(20_000_000), (4, Some(3)));
    let enrolment =
        Command::Enrol { phone, ticket_cell: CellId(2), quota_bytes: 1_000_000, options: Default::default() };
    let create_write = |id_byte, is_generated, command| Command::ApiWrite {
        base_revision: u64::MAX,
        conditions: Box::new(WriteConditions { write_id: Some([id_byte; 16]), is_generated, ..Default::default() }),
        command: Box::new(command),
    };
    let details = xorcast_api::ClipDetails { title: Some("1:0".into()), ..Default::default() };
    let update = xorcast_api::ClipUpdate { clip_id: "a".into(), version: 1, manifest: None, details };
    vec![
        Command::RaiseCommandLevel(CommandLevel::VERSION_0_6),
        Command::Publish(vec![create_publication("a", 0, Some(2.0)), create_publication("b", 1, None)]),
        // The state records returned phones and kept tokens only after a restore.
        Command::Restore { restored_at: now, now },
        Command::ConfirmRestore,
        Command::RecordPhoneTokenRequest { token_id: token_ids.0, phone, now },
        Command::WithToken { token_ids, command: Box::new(enrolment) },
        Command::RecordAttendance { now, phones: vec![(phone, token_ids)] },
        Command::Admit {
            request: RequestId { phone, serial: RequestSerial(3) },
            clip_id: "a".into(),
            content: Some(ContentId(0)),
            deadline: now + std::time::Duration::from_secs(20),
            booking: None,
            play: None,
            channel_booking: None,
            requested_at: Some(now),
        },
        create_write(1, false, Command::SetForecast(vec![Forecast { clip_id: "a".into(), forecast_weight: 3.0 }])),
        create_write(2, true, Command::UpdateClips(vec![update])),
        Command::CancelWrite([3; 16]),
        Command::RevokeToken { token_id: 9, kept_token_ids: vec![8], keeps_phone_tokens: false },
        Command::TakeDown { clip_ids: vec!["b".into()] },
        Command::BeginDay { now: now + std::time::Duration::from_hours(24) },
        create_write(4, false, Command::ErasePhone(phone)),
    ]
}
