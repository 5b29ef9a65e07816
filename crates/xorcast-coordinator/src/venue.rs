//! The replicated state, shared between Raft, which writes it, and its readers.

use std::io;

use parking_lot::{RwLock, RwLockReadGuard};
use xorcast_control::{Command, Response, VenueState};
use xorcast_proto::wire::{decode_message, encode_message};

use crate::raft::{Application, StateEncoder};

#[derive(Default)]
pub struct SharedVenue(RwLock<VenueState>);

impl SharedVenue {
    /// A guard delays commits, so a reader that needs more than a few milliseconds works on a clone.
    pub fn read_state(&self) -> RwLockReadGuard<'_, VenueState> {
        self.0.read()
    }
}

impl Application for SharedVenue {
    type Command = Command;
    type Response = Response;

    fn apply_commands(&self, commands: &[Command]) -> Vec<Response> {
        let mut state = self.0.write();
        commands.iter().map(|command| state.apply(command)).collect()
    }

    fn capture_state(&self) -> StateEncoder {
        let state = self.read_state().clone();
        Box::new(move || encode_message(&state))
    }

    fn restore_state(&self, bytes: &[u8]) -> io::Result<()> {
        let mut state = decode_message(bytes).map_err(io::Error::other)?;
        std::mem::swap(&mut state, &mut *self.0.write());
        Ok(())
    }
}
