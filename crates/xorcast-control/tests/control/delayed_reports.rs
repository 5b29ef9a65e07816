//! A phone's report that arrives after its match has ended.

use xorcast_control::{Command, Phase};
use xorcast_proto::*;

use crate::cluster::Cluster;

#[test]
#[should_panic(expected = "known bug: a delayed report counts in the next match")]
fn delayed_report_does_not_count_in_the_next_match() {
    let mut cluster = Cluster::start();
    let report_stage = |cluster: &mut Cluster, sequence, stage| {
        let report = RequestReport { serial: RequestSerial(1), clip_id: "clip-20".into(), cell: CellId(0), stage };
        cluster.send_message(0, 0, PhoneMessage::ReportRequests { sequence, reports: vec![report] });
        cluster.advance_ms(1000);
    };
    cluster.state.apply(&Command::SetPhase(Phase::Live));
    report_stage(&mut cluster, 1, RequestStage::Accepted(Rendition::Original));
    assert_ne!(cluster.state.list_cell_totals(1), [RequestCounts::default()]);
    cluster.state.apply(&Command::SetPhase(Phase::Placement));
    report_stage(&mut cluster, 2, RequestStage::Late);
    assert_eq!(
        cluster.state.list_cell_totals(1)[0].late_count,
        0,
        "known bug: a delayed report counts in the next match"
    );
}
