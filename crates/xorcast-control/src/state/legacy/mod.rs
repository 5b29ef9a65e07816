//! The replicated state and the commands of earlier format versions (journal/store-migration.md).
//!
//! The old part of a log is replayed by the rules under which it was written, and the result is converted once. Every
//! replica therefore reaches the same [`VenueState`], wherever its snapshot is and however the current commands change.
//! Only `convert` follows the current types; never edit the other modules.
//!
//! These versions use postcard, which encodes neither names nor nesting, only the order of fields and variants.

mod common;
mod convert;
mod version1;
mod version2;
mod version3;
mod version4;

use xorcast_proto::wire::{DecodeError, decode_message, encode_message};

use super::VenueState;

/// The replicated state of format version 1 to 4 (releases 0.1.0 to 0.4.0). It converts into a [`VenueState`].
#[derive(Clone, Debug, PartialEq)]
pub struct LegacyState(VersionedState);

#[derive(Clone, Debug, PartialEq)]
enum VersionedState {
    Version1(Box<version1::State>),
    Version2(Box<version2::State>),
    Version3(Box<version3::State>),
    Version4(Box<version4::State>),
}

impl Default for LegacyState {
    fn default() -> Self {
        Self(VersionedState::Version1(Box::default()))
    }
}

impl LegacyState {
    /// `format_version` is 1 to 4.
    pub fn decode_state(format_version: u32, bytes: &[u8]) -> Result<Self, DecodeError> {
        Ok(Self(match format_version {
            1 => VersionedState::Version1(decode_message(bytes)?),
            2 => VersionedState::Version2(decode_message(bytes)?),
            3 => VersionedState::Version3(decode_message(bytes)?),
            _ => VersionedState::Version4(decode_message(bytes)?),
        }))
    }

    /// Returns the format version of the last replayed command, and the state in that format.
    pub fn encode_state(&self) -> (u32, Vec<u8>) {
        match &self.0 {
            VersionedState::Version1(state) => (1, encode_message(state)),
            VersionedState::Version2(state) => (2, encode_message(state)),
            VersionedState::Version3(state) => (3, encode_message(state)),
            VersionedState::Version4(state) => (4, encode_message(state)),
        }
    }

    /// Applies one encoded command. `format_version` is 1 to 4, and never decreases.
    pub fn replay_command(&mut self, format_version: u32, bytes: &[u8]) -> Result<(), DecodeError> {
        match &mut self.0 {
            VersionedState::Version1(state) if format_version > 1 => {
                self.0 = VersionedState::Version2(Box::new(std::mem::take(&mut **state).into()));
                return self.replay_command(format_version, bytes);
            }
            VersionedState::Version2(state) if format_version > 2 => {
                self.0 = VersionedState::Version3(Box::new(std::mem::take(&mut **state).into()));
                return self.replay_command(format_version, bytes);
            }
            VersionedState::Version3(state) if format_version > 3 => {
                self.0 = VersionedState::Version4(Box::new(version4::upgrade_state(std::mem::take(&mut **state))));
                return self.replay_command(format_version, bytes);
            }
            VersionedState::Version1(state) => state.apply_command(decode_message(bytes)?),
            VersionedState::Version2(state) => state.apply_command(decode_message(bytes)?),
            VersionedState::Version3(state) => state.apply_command(decode_message(bytes)?),
            VersionedState::Version4(state) => state.try_apply(&decode_message(bytes)?).ok().map(drop),
        };
        Ok(())
    }
}

impl From<LegacyState> for VenueState {
    fn from(state: LegacyState) -> Self {
        convert::convert_state(match state.0 {
            VersionedState::Version1(state) => version4::upgrade_state(version2::State::from(*state).into()),
            VersionedState::Version2(state) => version4::upgrade_state((*state).into()),
            VersionedState::Version3(state) => version4::upgrade_state(*state),
            VersionedState::Version4(state) => *state,
        })
    }
}
