//! The replicated state, shared between Raft, which writes it, and its readers.

use std::io;

use parking_lot::{RwLock, RwLockReadGuard};
use tokio::sync::watch;
use xorcast_control::{Command, Response, VenueState};
use xorcast_proto::wire::{decode_message, encode_message};

use crate::raft::{Application, StateEncoder};

#[derive(Default)]
pub struct SharedVenue {
    state: RwLock<VenueState>,
    /// Follows [`VenueState::get_write_revision`].
    pub write_revision: watch::Sender<u64>,
}

impl SharedVenue {
    /// A guard delays commits, so a reader that needs more than a few milliseconds works on a clone.
    pub fn read_state(&self) -> RwLockReadGuard<'_, VenueState> {
        self.state.read()
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut VenueState) -> T) -> T {
        let mut state = self.state.write();
        let result = update(&mut state);
        let revision = state.get_write_revision();
        self.write_revision.send_if_modified(|published| std::mem::replace(published, revision) != revision);
        result
    }
}

impl Application for SharedVenue {
    type Command = Command;
    type Response = Response;

    fn apply_commands(&self, commands: &[Command]) -> Vec<Response> {
        self.update_state(|state| commands.iter().map(|command| state.apply(command)).collect())
    }

    fn capture_state(&self) -> StateEncoder {
        let state = self.read_state().clone();
        Box::new(move || encode_message(&state))
    }

    fn restore_state(&self, bytes: &[u8]) -> io::Result<()> {
        let restored = decode_message(bytes).map_err(io::Error::other)?;
        drop(self.update_state(|state| std::mem::replace(state, restored)));
        Ok(())
    }
}
