//! Decides from the positions of all replicas which history the cluster follows, or which replica begins a new one.
//!
//! Every replica derives the same plan from the same positions, so only one creates a history. A history's terms start
//! at the time of its creation, so log IDs order the logs and backups of different histories by their last election.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use xorcast_proto::Timestamp;

use super::lineage::{History, Lineage};
use super::restore_marker::RestoreMarker;
use super::storage::LogPosition;
use super::types::LogId;

/// Two histories that begin before the same future term get different IDs within this range after it.
const FUTURE_ID_RANGE_MS: u64 = 60_000;
/// Bounds the terms of a history of which only the ID is known. So many elections take over 3 hours without a leader.
const MAX_ELECTION_COUNT: u64 = 60_000;

/// The response to `GetPosition`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ReplicaPosition {
    pub log: LogPosition,
    pub lineage: Lineage,
    /// The replica takes part in Raft, or can do so without the answers of the others.
    pub is_active: bool,
    /// The last entry of a backup that `xorcast restore` has put into the directory, and the time of that command.
    pub backup: Option<(LogId, Timestamp)>,
    pub marker: Option<RestoreMarker>,
    /// The revision of the replica's configuration. Above 0, it shows that the cluster has had state.
    pub config_revision: u64,
    /// The replica's clock.
    pub time: Timestamp,
}

impl ReplicaPosition {
    /// Returns whether the replica's vote, log and marker count in `history`.
    pub fn belongs_to(&self, history: &History) -> bool {
        let own_history = &self.lineage.history;
        self.log.last_log_id.map_or(own_history.id == history.id, |log_id| {
            history.contains_log(own_history, log_id) && !self.lineage.has_missed_upgrade(history)
        })
    }

    fn get_backup_log_id(&self) -> Option<LogId> {
        self.backup.map(|(log_id, _)| log_id)
    }

    fn is_active_in(&self, history: &History) -> bool {
        self.is_active && self.lineage.history.id == history.id
    }
}

#[derive(Debug, PartialEq)]
pub enum RecoveryPlan {
    Join(History),
    /// The replica with index `creator` begins a history, and the others wait for it.
    Create {
        creator: usize,
        source: HistorySource,
    },
}

#[derive(Debug, PartialEq)]
pub enum HistorySource {
    Empty,
    Backup,
    /// The creator's log, which ends with this entry.
    Log(LogId),
}

/// `positions` is indexed by replica.
pub fn select_plan(positions: &[ReplicaPosition]) -> RecoveryPlan {
    let histories = positions.iter().map(|position| &position.lineage.history);
    let count_active = |history| positions.iter().filter(|position| position.is_active_in(history)).count();
    // An active majority can be acknowledging writes, so neither a backup nor a returned directory displaces it.
    let can_commit = |&history: &_| {
        count_active(history) > positions.len() / 2 && find_floor(positions, history).last_log_id.is_some()
    };
    if let Some(history) = histories.clone().find(can_commit) {
        return RecoveryPlan::Join(history.clone());
    }

    let positions = &discard_future_positions(positions);
    let newest_log = find_newest(positions, |position| position.log.last_log_id);
    if let Some((backup_log_id, creator)) = find_newest(positions, ReplicaPosition::get_backup_log_id)
        && newest_log.is_none_or(|(log_id, _)| log_id <= backup_log_id)
    {
        return RecoveryPlan::Create { creator, source: HistorySource::Backup };
    }
    let Some((log_id, creator)) = newest_log else {
        return RecoveryPlan::Create { creator: 0, source: HistorySource::Empty };
    };
    // A history that awaits its first election has committed nothing that a later one could drop.
    let is_new = |&history: &_| {
        positions[creator].belongs_to(history) && log_id.leader_id.term <= history.id && count_active(history) > 0
    };
    match histories.filter(is_new).max_by_key(|history| history.id) {
        Some(history) => RecoveryPlan::Join(history.clone()),
        None => RecoveryPlan::Create { creator, source: HistorySource::Log(log_id) },
    }
}

/// A term in the future does not show when its history ran. So if a majority has kept the directories of one history
/// without such terms, the logs and backups with one count as empty, unless they continue that history.
/// So do the logs that had ended before that majority's last appends: their terms can have been in the future at its restore.
fn discard_future_positions(positions: &[ReplicaPosition]) -> Vec<ReplicaPosition> {
    let unix_time_ms = find_cluster_time(positions).0 / 1000;
    let is_future = |log_id: LogId| log_id.leader_id.term > unix_time_ms;
    let list_members = |history| {
        positions.iter().filter(move |position| {
            let has_past_log = position.log.last_log_id.is_some_and(|log_id| !is_future(log_id));
            has_past_log && !position.lineage.is_replaced && position.belongs_to(history)
        })
    };
    let mut memberships = positions.iter().map(|position| Vec::from_iter(list_members(&position.lineage.history)));
    let Some(members) = memberships.find(|members| members.len() > positions.len() / 2) else {
        return positions.to_vec();
    };
    let has_ended_earlier = |position: &ReplicaPosition, log_id: LogId| {
        let ended_at = position.log.appended_at.max(Timestamp(log_id.leader_id.term.saturating_mul(1000)));
        let is_later = |time: &Timestamp| *time > ended_at && time.0 / 1000 <= unix_time_ms;
        let later_count = members.iter().map(|member| member.log.appended_at).filter(is_later).count();
        position.log.appended_at > Timestamp(0) && later_count > positions.len() / 2
    };
    let is_discarded = |position: &ReplicaPosition| {
        let log_id = position.log.last_log_id.max(position.get_backup_log_id());
        log_id.is_some_and(|log_id| is_future(log_id) || has_ended_earlier(position, log_id))
            && !members.iter().any(|member| member.belongs_to(&position.lineage.history))
    };
    positions
        .iter()
        .map(|position| if is_discarded(position) { Default::default() } else { position.clone() })
        .collect()
}

/// Returns whether a majority, which can have acknowledged a write, lacks its own logs of `history`.
pub fn is_majority_replaced(positions: &[ReplicaPosition], history: &History) -> bool {
    let is_replaced = |position: &&ReplicaPosition| position.lineage.is_replaced || !position.belongs_to(history);
    positions.iter().filter(is_replaced).count() > positions.len() / 2
}

/// Returns the highest vote and the highest last log ID among the `positions` that belong to `history`.
pub fn find_floor(positions: &[ReplicaPosition], history: &History) -> LogPosition {
    let logs = positions.iter().filter(|position| position.belongs_to(history)).map(|position| position.log);
    logs.fold(LogPosition::default(), |floor, log| LogPosition {
        vote: if log.vote > floor.vote { log.vote } else { floor.vote },
        last_log_id: floor.last_log_id.max(log.last_log_id),
        ..floor
    })
}

/// Returns the time of a restore that a log has overridden, if `history` can lack acknowledged writes all the same.
/// Only a majority of logs is certain to have them.
pub fn find_overridden_restore(positions: &[ReplicaPosition], history: &History) -> Option<Timestamp> {
    let logs = positions.iter().filter(|position| position.log.last_log_id.is_some() && position.belongs_to(history));
    let restore_times = positions.iter().filter_map(|position| Some(position.backup?.1));
    restore_times.max().filter(|_| logs.count() <= positions.len() / 2)
}

/// Returns the median of the replicas' clocks, which a minority of wrong ones cannot move.
pub fn find_cluster_time(positions: &[ReplicaPosition]) -> Timestamp {
    let mut times = Vec::from_iter(positions.iter().map(|position| position.time));
    times.sort_unstable();
    times[(times.len() - 1) / 2]
}

/// Returns the ID of a history that begins now. It exceeds every term in `positions`, whatever the clocks.
pub fn select_history_id(positions: &[ReplicaPosition]) -> u64 {
    let unix_time_ms = find_cluster_time(positions).0 / 1000;
    let terms = positions.iter().flat_map(|position| {
        let log_ids = [position.log.last_log_id, position.get_backup_log_id()].into_iter().flatten();
        let leader_ids = log_ids.map(|log_id| log_id.leader_id).chain(position.log.vote.map(|vote| vote.leader_id));
        leader_ids.map(|leader_id| leader_id.term).chain([position.lineage.history.id])
    });
    match terms.max() {
        Some(term) if term >= unix_time_ms => term + 1 + unix_time_ms % FUTURE_ID_RANGE_MS,
        _ => unix_time_ms,
    }
}

/// Returns `history_id`, or a higher ID that exceeds the terms of the history that an origin remembers.
pub fn raise_history_id(history_id: u64, remembered_id: u64) -> u64 {
    match remembered_id < history_id {
        true => history_id,
        false => remembered_id + MAX_ELECTION_COUNT + history_id % FUTURE_ID_RANGE_MS,
    }
}

/// Returns the highest log ID, and the lowest index of a replica that has it.
fn find_newest(
    positions: &[ReplicaPosition],
    get_log_id: fn(&ReplicaPosition) -> Option<LogId>,
) -> Option<(LogId, usize)> {
    let candidates = positions.iter().enumerate().filter_map(|(index, position)| Some((get_log_id(position)?, index)));
    candidates.max_by_key(|&(log_id, index)| (log_id, Reverse(index)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::types::Vote;

    fn create_log_id(term: u64, index: u64) -> LogId {
        LogId::new(Vote::new(term, 0).leader_id, index)
    }

    fn create_position(history: &History, last_log_id: LogId) -> ReplicaPosition {
        ReplicaPosition {
            log: LogPosition { last_log_id: Some(last_log_id), ..LogPosition::default() },
            lineage: Lineage { history: history.clone(), ..Lineage::default() },
            ..ReplicaPosition::default()
        }
    }

    #[test]
    fn log_from_before_format_version_4_belongs_only_if_it_took_part_in_the_upgrade() {
        let log_ids = [90, 88, 90].map(|index| create_log_id(3, index));
        let upgraded = History::default().create_successor(5000, log_ids[0], &log_ids);
        let last_log_id = create_log_id(5001, 200);
        for history in [&upgraded, &upgraded.create_successor(6000, last_log_id, &[last_log_id])] {
            let is_member =
                |own_history, index| create_position(own_history, create_log_id(3, index)).belongs_to(history);
            let legacy = History::default();
            assert_eq!([60, 88, 90, 91].map(|index| is_member(&legacy, index)), [false, true, true, false]);
            assert!(is_member(&upgraded, 89));
        }
    }

    #[test]
    fn log_from_before_format_version_4_with_the_last_id_of_a_participant_does_not_belong() {
        let log_id = create_log_id(3, 90);
        let mut upgraded = History::default().create_successor(5000, log_id, &[log_id; 3]);
        upgraded.upgrade_ids = vec![1, 2, 3];
        for history in [&upgraded, &upgraded.create_successor(6000, create_log_id(5001, 200), &[])] {
            let is_member = |upgrade_id| {
                let mut position = create_position(&History::default(), log_id);
                position.lineage.upgrade_id = Some(upgrade_id);
                position.belongs_to(history)
            };
            assert_eq!([3, 4].map(is_member), [true, false]);
        }
    }

    /// A history begins while the clocks are ahead. After their correction, an earlier backup is restored.
    #[test]
    fn directory_from_a_time_of_fast_clocks_does_not_displace_a_later_restore() {
        let abandoned = create_position(&History::new(9_000_000), create_log_id(9_000_001, 50));
        let backup = Some((create_log_id(1001, 20), Timestamp(5_000_000)));
        let restored = ReplicaPosition { backup, time: Timestamp(5_000_000), ..ReplicaPosition::default() };
        let history = History::new(select_history_id(&[restored.clone(), restored.clone(), restored]));
        let current = create_position(&history, create_log_id(history.id + 1, 100));
        // After a reboot, no replica is active.
        let positions = [current.clone(), current, abandoned];
        let plan = select_plan(&positions.map(|position| ReplicaPosition { time: Timestamp(6_000_000), ..position }));
        let is_current = matches!(plan, RecoveryPlan::Create { creator: 0, .. });
        assert!(is_current, "known bug: a directory from a time of fast clocks displaces a later restore");
    }

    /// A history begins at a clock of 9,000 s. After its correction to 5 s, a backup is restored while no origin runs.
    /// All replicas reboot at `reboot_time`, and `returned_count` of them start on directories of the first history.
    fn check_restore_without_origins(returned_count: usize, reboot_time: Timestamp) {
        let [abandoned, restored] = [9_000_000, select_id([5000; 3], 0)].map(|id| ReplicaPosition {
            time: reboot_time,
            ..create_position(&History::new(id), create_log_id(id + 1, 50))
        });
        let plan = select_plan(&[vec![restored; 3 - returned_count], vec![abandoned; returned_count]].concat());
        let is_restored = matches!(plan, RecoveryPlan::Create { creator: 0, .. });
        assert!(is_restored, "known bug: an abandoned history displaces a restore without origins: {plan:?}");
    }

    #[test]
    #[should_panic(expected = "known bug: an abandoned history displaces a restore without origins")]
    fn restore_without_origins_is_kept_after_the_time_of_the_fast_clocks_has_passed() {
        check_restore_without_origins(1, Timestamp(10_000_000_000));
    }

    #[test]
    #[should_panic(expected = "known bug: an abandoned history displaces a restore without origins")]
    fn restore_without_origins_is_kept_when_most_directories_from_a_time_of_fast_clocks_return() {
        check_restore_without_origins(2, Timestamp(6_000_000));
    }

    /// The history with ID 9,000,000 has its last append at 9,100 s, and all replicas reboot at 10,000 s.
    #[test]
    fn majority_that_has_appended_after_the_end_of_an_unrelated_history_is_kept() {
        let create_position = |history: &History, appended_at_s: u64| {
            let mut position = create_position(history, create_log_id(history.id + 1, 50));
            (position.log.appended_at, position.time) =
                (Timestamp(appended_at_s * 1_000_000), Timestamp(10_000_000_000));
            position
        };
        let (restored, unrelated) = (History::new(5000), History::new(9_000_000));
        let successor = restored.create_successor(9_000_000, create_log_id(5001, 50), &[]);
        for (times_s, other, expected) in [
            ([9500, 9500, 9100], &unrelated, 0),
            ([9050, 9050, 9100], &unrelated, 2),
            ([9500, 9050, 9100], &unrelated, 2),
            ([20_000, 20_000, 9100], &unrelated, 2),
            ([9500, 9500, 0], &unrelated, 2),
            ([9500, 9500, 9100], &successor, 2),
        ] {
            let histories = [&restored, &restored, other];
            let plan = select_plan(&[0, 1, 2].map(|index| create_position(histories[index], times_s[index])));
            assert!(
                matches!(plan, RecoveryPlan::Create { creator, .. } if creator == expected),
                "{times_s:?}: {plan:?}"
            );
        }
    }

    #[test]
    fn future_log_is_discarded_only_for_a_majority_of_kept_directories_of_an_unrelated_history() {
        let create_position = |history: &History| ReplicaPosition {
            time: Timestamp(6_000_000),
            ..create_position(history, create_log_id(history.id + 1, 50))
        };
        let [past, future] = [5000, 9_000_000].map(|id| create_position(&History::new(id)));
        let successor =
            create_position(&past.lineage.history.create_successor(9_000_000, create_log_id(5001, 50), &[]));
        let backup = future.log.last_log_id.map(|log_id| (log_id, past.time));
        let backup = ReplicaPosition { backup, time: past.time, ..ReplicaPosition::default() };
        let mut copy = past.clone();
        copy.lineage.is_replaced = true;
        for (positions, expected) in [
            ([&future, &past, &past], 1),
            ([&backup, &past, &past], 1),
            ([&past, &future, &future], 1),
            ([&past, &copy, &future], 2),
            ([&past, &past, &successor], 2),
        ] {
            let plan = select_plan(&positions.map(Clone::clone));
            assert!(matches!(plan, RecoveryPlan::Create { creator, .. } if creator == expected), "{plan:?}");
        }
    }

    fn select_id(times_ms: [u64; 3], previous_id: u64) -> u64 {
        let lineage = Lineage { history: History::new(previous_id), ..Lineage::default() };
        select_history_id(&times_ms.map(|time_ms| ReplicaPosition {
            time: Timestamp(time_ms * 1000),
            lineage: lineage.clone(),
            ..ReplicaPosition::default()
        }))
    }

    #[test]
    fn history_id_ignores_one_wrong_clock_and_is_not_repeated_after_a_future_term() {
        assert_eq!([[9_000_000, 5000, 5000], [5000, 0, 5000]].map(|times| select_id(times, 100)), [5000; 2]);
        let [first, second] = [5000, 6000].map(|time_ms| select_id([time_ms; 3], 9_000_000));
        assert!(first > 9_000_000 && second > 9_000_000 && first != second);
    }
}
