//! A phone's report that arrives after its match has ended.

use xorcast_control::{Command, CommandError, Phase, Response, WriteConditions};
use xorcast_proto::*;

use crate::cluster::Cluster;

#[test]
fn delayed_report_does_not_count_in_the_next_match() {
    let mut cluster = Cluster::start();
    let report_stage = |cluster: &mut Cluster, sequence, serial, stage, age_ms| {
        let (serial, clip_id) = (RequestSerial(serial), "clip-20".into());
        let report = RequestReport { serial, clip_id, cell: CellId(0), stage, age_ms };
        cluster.send_message(
            0,
            0,
            PhoneMessage::ReportRequests { sequence, reports: vec![report], min_sent_at: cluster.now },
        );
        cluster.advance_ms(1000);
    };
    cluster.state.apply(&Command::SetPhase(Phase::Live));
    report_stage(&mut cluster, 1, 1, RequestStage::Accepted(Rendition::Original), 0);
    assert_ne!(cluster.state.list_cell_totals(1), [RequestCounts::default()]);
    cluster.state.apply(&Command::ApiWrite {
        base_revision: cluster.state.get_write_revision(),
        conditions: Box::new(WriteConditions { proposed_at: cluster.now, ..Default::default() }),
        command: Box::new(Command::SetPhase(Phase::Placement)),
    });
    report_stage(&mut cluster, 2, 1, RequestStage::Late, 1000);
    assert_eq!(cluster.state.list_cell_totals(1), [RequestCounts::default()]);
    assert_eq!(cluster.state.get_replica_totals(ReplicaIndex(0)).late_count, 1);
    report_stage(&mut cluster, 3, 2, RequestStage::Late, 900);
    assert_eq!(cluster.state.list_cell_totals(1)[0].late_count, 1);
}

/// See journal/bugs/retransmitted-report-in-next-match.md.
#[test]
fn report_that_the_network_delays_does_not_count_in_the_next_match() {
    let mut cluster = Cluster::start();
    cluster.state.apply(&Command::SetPhase(Phase::Live));
    let stage = RequestStage::Refused(RefusalReason::Unavailable);
    let report =
        RequestReport { serial: RequestSerial(1), clip_id: "clip-20".into(), cell: CellId(0), stage, age_ms: 0 };
    let delayed_message =
        PhoneMessage::ReportRequests { sequence: 1, reports: vec![report.clone()], min_sent_at: cluster.now };
    cluster.advance_ms(1000);
    cluster.state.apply(&Command::ApiWrite {
        base_revision: cluster.state.get_write_revision(),
        conditions: Box::new(WriteConditions { proposed_at: cluster.now, ..Default::default() }),
        command: Box::new(Command::SetPhase(Phase::Placement)),
    });
    cluster.advance_ms(2000);
    cluster.send_message(0, 0, delayed_message);
    cluster.advance_ms(1000);
    let refused_count = cluster.state.list_cell_totals(1)[0].refused_count;
    assert_eq!(refused_count, 0, "a retransmitted report counts in the next match");

    assert!(cluster.has_received(|message| matches!(message, CoordinatorMessage::RepeatReports { .. })));
    let reports =
        vec![RequestReport { age_ms: 4000, ..report.clone() }, RequestReport { serial: RequestSerial(2), ..report }];
    cluster.send_message(0, 0, PhoneMessage::ReportRequests { sequence: 2, reports, min_sent_at: cluster.now });
    cluster.advance_ms(1000);
    assert_eq!(cluster.state.list_cell_totals(1)[0].refused_count, 1);
    assert_eq!(cluster.state.get_replica_totals(ReplicaIndex(0)).refused_count, 2);
}

#[test]
fn batch_of_a_replica_that_has_not_applied_the_end_of_the_match_is_rejected() {
    let mut cluster = Cluster::start();
    let command = Command::RecordRequests { replica: ReplicaIndex(0), now: cluster.now, reports: Vec::new() };
    let command = Command::InMatch { match_number: 0, command: Box::new(command) };
    cluster.state.apply(&Command::SetPhase(Phase::Live));
    assert_eq!(cluster.state.apply(&command), Response::Done);
    cluster.state.apply(&Command::SetPhase(Phase::Placement));
    assert_eq!(cluster.state.apply(&command), Response::Rejected(CommandError::StaleMatch(0)));
}
