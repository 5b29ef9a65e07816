//! Two copies of the replicated state, so that no reader waits for a commit (journal/state-copies.md).
//!
//! Readers use the active copy. A commit brings the other one up to date, applies its commands there, and makes it the
//! active one. It waits only for readers that began before the previous commit.

use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use xorcast_control::{Command, Response, VenueState};

#[derive(Default)]
pub struct StateCopies {
    copies: [RwLock<VenueState>; 2],
    active_index: AtomicUsize,
    /// The commands that the inactive copy lacks, or `None` if it differs in another way. Locked during an update.
    backlog: Mutex<Option<Vec<Command>>>,
}

impl StateCopies {
    /// The result has every update that has returned, and is never older than that of an earlier call.
    pub fn read_state(&self) -> RwLockReadGuard<'_, VenueState> {
        loop {
            let index = self.active_index.load(Ordering::SeqCst);
            if let Some(state) =
                self.copies[index].try_read().filter(|_| self.active_index.load(Ordering::SeqCst) == index)
            {
                return state;
            }
        }
    }

    pub fn apply_commands(&self, commands: &[Command]) -> Vec<Response> {
        self.update_inactive_copy(Some(commands.to_vec()), |state| {
            commands.iter().map(|command| state.apply(command)).collect()
        })
    }

    pub fn update_state<T>(&self, update: impl FnOnce(&mut VenueState) -> T) -> T {
        self.update_inactive_copy(None, update)
    }

    fn update_inactive_copy<T>(&self, commands: Option<Vec<Command>>, update: impl FnOnce(&mut VenueState) -> T) -> T {
        let mut backlog = self.backlog.lock();
        let index = 1 - self.active_index.load(Ordering::SeqCst);
        let mut state = self.copies[index].write();
        match std::mem::replace(&mut *backlog, commands) {
            Some(commands) => state.catch_up(&commands, &self.read_state()),
            None => *state = self.read_state().clone(),
        }
        let result = update(&mut state);
        drop(state);
        self.active_index.store(index, Ordering::SeqCst);
        result
    }
}

#[cfg(test)]
mod tests {
    use xorcast_proto::{CellId, PhoneId};

    use super::*;

    fn enrol_phone(copies: &StateCopies, id: u64) {
        let options = Default::default();
        copies.apply_commands(&[Command::Enrol {
            phone: PhoneId(id),
            ticket_cell: CellId(0),
            quota_bytes: 0,
            options,
        }]);
    }

    #[test]
    fn held_guard_blocks_neither_the_next_commit_nor_other_readers() {
        let copies = StateCopies::default();
        let guard = copies.read_state();
        enrol_phone(&copies, 1);
        std::thread::scope(|scope| {
            scope.spawn(|| enrol_phone(&copies, 2));
            // The second commit now waits for `guard`, or is about to.
            std::thread::sleep(std::time::Duration::from_millis(20));
            assert_eq!((guard.count_enrolled_phones(), copies.read_state().count_enrolled_phones()), (0, 1));
            drop(guard);
        });
        assert_eq!(copies.read_state().count_enrolled_phones(), 2);
    }

    #[test]
    fn both_copies_get_every_update_and_reads_never_go_back() {
        let copies = StateCopies::default();
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| {
                for id in 0..2000 {
                    match id % 7 {
                        0 => copies.update_state(|state| {
                            let (phone, options) = (PhoneId(id), Default::default());
                            state.apply(&Command::Enrol { phone, ticket_cell: CellId(0), quota_bytes: 0, options });
                        }),
                        _ => enrol_phone(&copies, id),
                    }
                    assert_eq!(copies.read_state().count_enrolled_phones() as u64, id + 1);
                }
            });
            let mut last_count = 0;
            while !writer.is_finished() {
                let count = copies.read_state().count_enrolled_phones();
                assert!(std::mem::replace(&mut last_count, count) <= count);
            }
        });
    }
}
