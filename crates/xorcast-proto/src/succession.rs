//! The fixed order in which replicas take over a cell.

use crate::{CellId, ReplicaIndex};

/// Lists all replicas, the cell's default planner first.
///
/// Default planners rotate over the cells, and the standbys of one replica's cells rotate over the other replicas,
/// so the load is even before and after any one failure.
pub fn list_successors(cell: CellId, replica_count: u8) -> impl Iterator<Item = ReplicaIndex> {
    let count = u32::from(replica_count);
    let (first, rotation) = (cell.0 % count, cell.0 / count);
    let standbys = (0..count - 1).map(move |rank| (first + 1 + (rotation + rank) % (count - 1)) % count);
    std::iter::once(first).chain(standbys).map(|index| ReplicaIndex(index as u8))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_is_even_after_any_one_failure() {
        for (replica_count, failed) in [3, 5].into_iter().flat_map(|count| (0..count).map(move |index| (count, index)))
        {
            let mut cell_counts = vec![0; replica_count.into()];
            for cell in 0..60 {
                let planner = list_successors(CellId(cell), replica_count).find(|replica| replica.0 != failed).unwrap();
                cell_counts[usize::from(planner.0)] += 1;
            }
            cell_counts.remove(failed.into());
            assert!(cell_counts.iter().all(|&count| count == 60 / (replica_count - 1)), "{cell_counts:?}");
        }
    }

    #[test]
    fn owners_and_standbys_of_40_cells_spread_evenly_over_5_replicas() {
        let mut cell_counts = [0; 5];
        let replicas = (0..40).flat_map(|cell| list_successors(CellId(cell), 5).take(2));
        replicas.for_each(|replica| cell_counts[usize::from(replica.0)] += 1);
        assert_eq!(cell_counts, [16; 5]);
    }
}
