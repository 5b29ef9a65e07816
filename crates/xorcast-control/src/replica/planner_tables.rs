//! Replicates each replica's planner summaries to its peers. A heartbeat carries only the changes that its receiver
//! has not acknowledged, so it fits a datagram in a venue of any size.

use std::collections::BTreeMap;

use xorcast_proto::{CellId, Timestamp};

use crate::PlannerSummary;
use crate::interface::{TableChanges, TableRevision};

/// The cells that this replica plans.
pub(super) struct PlannerTable {
    current: TableCopy,
    /// The last change of each cell, by the change count that includes it, and the inverse.
    changed_cells: BTreeMap<u64, CellId>,
    change_counts: BTreeMap<CellId, u64>,
}

impl PlannerTable {
    pub(super) fn new(started_at: Timestamp) -> Self {
        let current = TableCopy { revision: TableRevision { started_at, change_count: 0 }, summaries: BTreeMap::new() };
        Self { current, changed_cells: BTreeMap::new(), change_counts: BTreeMap::new() }
    }

    pub(super) fn get_summaries(&self) -> &BTreeMap<CellId, PlannerSummary> {
        &self.current.summaries
    }

    /// Returns the previous summary.
    pub(super) fn set_summary(&mut self, cell: CellId, summary: Option<PlannerSummary>) -> Option<PlannerSummary> {
        self.current.revision.change_count += 1;
        let change_count = self.current.revision.change_count;
        if let Some(previous_count) = self.change_counts.insert(cell, change_count) {
            self.changed_cells.remove(&previous_count);
        }
        self.changed_cells.insert(change_count, cell);
        self.current.set_summary(cell, summary)
    }

    /// `acknowledged` is the revision of the receiver's copy, which can be of an earlier process.
    pub(super) fn list_changes(&self, acknowledged: TableRevision) -> TableChanges {
        let revision = self.current.revision;
        let base_change_count =
            if acknowledged.started_at == revision.started_at { acknowledged.change_count } else { 0 };
        let cells = self.changed_cells.range(base_change_count.saturating_add(1)..).map(|(_, &cell)| cell);
        let summaries = cells.map(|cell| (cell, self.current.summaries.get(&cell).copied())).collect();
        TableChanges { base_change_count, revision, summaries }
    }
}

/// What this replica knows of a peer's [`PlannerTable`].
#[derive(Default)]
pub(super) struct TableCopy {
    pub(super) revision: TableRevision,
    pub(super) summaries: BTreeMap<CellId, PlannerSummary>,
}

impl TableCopy {
    /// Returns false if `changes` build on a copy that an earlier process of this replica has acknowledged.
    pub(super) fn try_apply_changes(&mut self, changes: &TableChanges) -> bool {
        let is_same_table = self.revision.started_at == changes.revision.started_at;
        let known_count = if is_same_table { self.revision.change_count } else { 0 };
        if changes.base_change_count > known_count {
            return false;
        }
        if !is_same_table {
            self.summaries.clear();
        }
        if changes.revision.change_count >= known_count {
            self.revision = changes.revision;
            changes.summaries.iter().for_each(|&(cell, summary)| _ = self.set_summary(cell, summary));
        }
        true
    }

    fn set_summary(&mut self, cell: CellId, summary: Option<PlannerSummary>) -> Option<PlannerSummary> {
        match summary {
            Some(summary) => self.summaries.insert(cell, summary),
            None => self.summaries.remove(&cell),
        }
    }
}

#[cfg(test)]
mod tests {
    use xorcast_proto::Epoch;

    use super::*;

    fn build_summary(phone_count: u32) -> PlannerSummary {
        let epoch = Epoch::default();
        PlannerSummary {
            epoch,
            phone_count,
            sharer_count: 0,
            has_open_requests: false,
            is_answered: false,
            is_leaving: false,
            is_isolated: false,
        }
    }

    #[test]
    fn acknowledged_summaries_are_not_repeated() {
        let (mut table, mut copy) = (PlannerTable::new(Timestamp(1)), TableCopy::default());
        (0..4096).for_each(|cell| _ = table.set_summary(CellId(cell), Some(build_summary(40))));
        assert!(copy.try_apply_changes(&table.list_changes(copy.revision)));
        (0..3).for_each(|phone_count| _ = table.set_summary(CellId(7), Some(build_summary(phone_count))));
        assert_eq!(table.list_changes(copy.revision).summaries, [(CellId(7), Some(build_summary(2)))]);
    }

    #[test]
    fn copy_equals_a_sent_table_despite_loss_reordering_and_restarts() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut table, mut copy) = (PlannerTable::new(Timestamp(1)), TableCopy::default());
        let (mut acknowledged, mut in_flight, mut sent_tables) =
            (TableRevision::default(), Vec::new(), BTreeMap::new());
        let mut applied_count = 0;
        for step in 2..20_000 {
            match random.u32(..100) {
                0 => table = PlannerTable::new(Timestamp(step)),
                1 => copy = TableCopy::default(),
                2..10 => in_flight.clear(),
                10..30 => acknowledged = copy.revision,
                30..50 => {
                    _ = table.set_summary(CellId(random.u32(..8)), random.bool().then(|| build_summary(step as u32)))
                }
                50..75 => {
                    let changes = table.list_changes(acknowledged);
                    let key = (changes.revision.started_at, changes.revision.change_count);
                    sent_tables.insert(key, table.get_summaries().clone());
                    in_flight.push(changes);
                }
                _ if in_flight.is_empty() => {}
                _ => {
                    if copy.try_apply_changes(&in_flight.swap_remove(random.usize(..in_flight.len()))) {
                        assert_eq!(
                            copy.summaries,
                            sent_tables[&(copy.revision.started_at, copy.revision.change_count)]
                        );
                        applied_count += 1;
                    }
                }
            }
        }
        assert!(applied_count > 1000, "{applied_count} changes were applied");
    }
}
