//! Promise 3: compares the acknowledgments that phones received with the replicated state at the end of the run.

use std::path::Path;

use rustc_hash::FxHashMap;

use super::Findings;
use super::Promise::DurablePlacement;
use crate::{PhoneLabels, PlacementAckRecord, PlacementStateRecord, Record, WorkloadError, visit_records};

pub(super) fn check_placement(
    labels: &PhoneLabels,
    directory: &Path,
    findings: &mut Findings,
) -> Result<(), WorkloadError> {
    let mut states = FxHashMap::default();
    visit_records(directory, |state: PlacementStateRecord| {
        states.insert(state.phone_id, (state.sequence, state.piece_count));
    })?;
    let has_acks = visit_records(directory, |ack: PlacementAckRecord| {
        let (sequence, piece_count) = states.get(&ack.phone_id).copied().unwrap_or_default();
        let describe = || {
            format!(
                "report {} of phone {} was acknowledged with {} pieces; the state has report {sequence} with {piece_count}",
                ack.sequence,
                labels.get_label(ack.phone_id),
                ack.piece_count
            )
        };
        findings.check_rule(sequence >= ack.sequence, DurablePlacement, "placement_forgotten", describe);
        let is_equal = sequence != ack.sequence || piece_count == ack.piece_count;
        findings.check_rule(is_equal, DurablePlacement, "placement_mismatch", describe);
    })?;
    findings.require_file(has_acks, PlacementAckRecord::FILE_NAME, &[DurablePlacement]);
    Ok(())
}
