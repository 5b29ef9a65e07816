//! The replicated state, shared between Raft, which writes it, and its readers.

use std::io;

use bytes::Bytes;
use parking_lot::{Mutex, RwLockReadGuard};
use tokio::sync::watch;
use xorcast_control::{Command, CommandLevel, LegacyState, Response, VenueState, decode_stored, encode_stored};
use xorcast_proto::ListingRevision;
use xorcast_raft::{Application, FORMAT_VERSION, StateEncoder};

use crate::state_copies::StateCopies;

/// A venue is in a burst while it has more than one open request for this many phones. A halftime has one for ten.
const PHONES_PER_REQUEST_OF_BURST: usize = 100;

#[derive(Default)]
pub struct SharedVenue {
    state: StateCopies,
    /// Until the first batch of the current format, this is the replicated state, and `state` is its conversion.
    legacy_state: Mutex<Option<LegacyState>>,
    /// Follows [`VenueState::get_write_revision`].
    pub write_revision: watch::Sender<u64>,
    /// Follows [`VenueState::get_command_level`].
    pub command_level: Mutex<CommandLevel>,
    /// Follows [`VenueState::get_listing_revision`].
    pub listing_revision: watch::Sender<ListingRevision>,
}

impl SharedVenue {
    /// Never waits. A guard delays the commit after the next, so a reader that needs over a few milliseconds works on a clone.
    pub fn read_state(&self) -> RwLockReadGuard<'_, VenueState> {
        self.state.read_state()
    }

    /// Returns at once unless a restore awaits its confirmation.
    pub async fn wait_for_restore_confirmation(&self) {
        let mut writes = self.write_revision.subscribe();
        while self.read_state().get_unconfirmed_restore_time().is_some() {
            _ = writes.changed().await;
        }
    }

    fn replace_state(&self, new_state: VenueState) {
        drop(self.update_state(|state| std::mem::replace(state, new_state)));
    }

    pub fn update_state<T>(&self, update: impl FnOnce(&mut VenueState) -> T) -> T {
        let result = self.state.update_state(update);
        self.publish_revisions();
        result
    }

    fn publish_revisions(&self) {
        let state = self.read_state();
        *self.command_level.lock() = state.get_command_level();
        let revision = state.get_write_revision();
        self.write_revision.send_if_modified(|published| std::mem::replace(published, revision) != revision);
        let revision = state.get_listing_revision();
        self.listing_revision.send_if_modified(|published| std::mem::replace(published, revision) != revision);
    }
}

impl Application for SharedVenue {
    type Command = Command;
    type Response = Response;

    /// No admission and no player waits for these.
    fn is_deferrable(command: &Command) -> bool {
        match command {
            Command::InMatch { command, .. } => Self::is_deferrable(command),
            Command::RecordPlacement { .. }
            | Command::WithdrawPieces { .. }
            | Command::CloseRequests(_)
            | Command::RecordArrivals(_)
            | Command::RecordLoad(_)
            | Command::RecordReservations(_)
            | Command::RecordRequests { .. } => true,
            _ => false,
        }
    }

    /// A phone's report grows with the catalog, and all phones can send theirs at once. Its withdrawals keep their order with it.
    fn is_bulk(command: &Command) -> bool {
        matches!(command, Command::RecordPlacement { .. } | Command::WithdrawPieces { .. })
    }

    /// These are frequent during a match, and no staff write waits for their confirmation.
    fn is_routine(command: &Command) -> bool {
        use Command::{Admit, ExpireRequests, RecordAttendance, RecordChannels};
        Self::is_deferrable(command)
            || matches!(command, Admit { .. } | ExpireRequests { .. } | RecordAttendance { .. } | RecordChannels(_))
    }

    fn is_busy(&self) -> bool {
        let state = self.read_state();
        state.count_open_requests() > state.count_enrolled_phones() / PHONES_PER_REQUEST_OF_BURST
    }

    /// Nothing announces a halftime, and the transfers to twelve archives take a minute.
    fn expects_peak(&self) -> bool {
        let is_live = self.read_state().get_phase() == xorcast_control::Phase::Live;
        is_live || self.is_busy()
    }

    fn apply_commands(&self, commands: &[Command]) -> Vec<Response> {
        if let Some(old_state) = self.legacy_state.lock().take() {
            self.replace_state(old_state.into());
        }
        let responses = self.state.apply_commands(commands);
        self.publish_revisions();
        responses
    }

    fn replay_commands(&self, format_version: u32, commands: &[Bytes]) -> io::Result<()> {
        let mut old_state = self.legacy_state.lock();
        let old_state = old_state.get_or_insert_default();
        commands.iter().try_for_each(|bytes| old_state.replay_command(format_version, bytes)).map_err(io::Error::other)
    }

    fn publish_replayed_state(&self) {
        if let Some(old_state) = self.legacy_state.lock().clone() {
            self.replace_state(old_state.into());
        }
    }

    fn capture_state(&self) -> StateEncoder {
        if let Some(old_state) = self.legacy_state.lock().clone() {
            return Box::new(move || old_state.encode_state());
        }
        let state = self.read_state().clone();
        Box::new(move || (FORMAT_VERSION, encode_stored(&state)))
    }

    fn decode_state(&self, format_version: u32, bytes: &[u8]) -> io::Result<impl FnOnce()> {
        let old_state = (format_version < FORMAT_VERSION)
            .then(|| LegacyState::decode_state(format_version, bytes))
            .transpose()
            .map_err(io::Error::other)?;
        let state = old_state.clone().map_or_else(|| decode_stored(bytes), |old_state| Ok(old_state.into()));
        let state = state.map_err(io::Error::other)?;
        Ok(move || {
            self.replace_state(state);
            *self.legacy_state.lock() = old_state;
        })
    }
}
