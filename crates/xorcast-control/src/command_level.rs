//! The command level: which commands every replica can apply (journal/store-migration.md).
//!
//! After a release, a new command, or a new field that changes a command's effect, raises [`CommandLevel::SUPPORTED`] and
//! gets that level in `get_own_level`. The cluster raises its level once every replica supports it, and until then no
//! replica proposes such a command. A changed effect of an existing command applies only from that level on, so that
//! all replicas and every replay of the log reach one state. A replica cannot decode a higher level than it supports,
//! so it stops before such commands.

use crate::command::CommandLevel;
use crate::{Command, CommandError};

impl CommandLevel {
    pub const SUPPORTED: Self = Self(2);
    /// The level of the commands and rules that release 0.6.0 introduced.
    pub const VERSION_0_6: Self = Self(2);

    /// Returns the highest level that all replicas support. A replica's level is `None` if it has not answered.
    pub fn find_common_level(replica_levels: impl Iterator<Item = Option<u32>>) -> Self {
        Self(replica_levels.map(Option::unwrap_or_default).fold(Self::SUPPORTED.0, u32::min))
    }

    /// Fails if a cluster at this level must not have `command` in its log.
    pub fn check_command(self, command: &Command) -> Result<(), CommandError> {
        self.check_levels(command, get_own_level)
    }

    fn check_levels(self, command: &Command, get_level: fn(&Command) -> Self) -> Result<(), CommandError> {
        match command {
            _ if get_level(command) > self => Err(CommandError::OutdatedReplica),
            Command::ApiWrite { command, .. }
            | Command::WhileIdle { command, .. }
            | Command::WithToken { command, .. }
            | Command::InMatch { command, .. } => self.check_levels(command, get_level),
            _ => Ok(()),
        }
    }
}

/// Returns the level of `command`, apart from the commands that it contains.
fn get_own_level(command: &Command) -> CommandLevel {
    match command {
        Command::Admit { requested_at: Some(_), .. } => CommandLevel::VERSION_0_6,
        Command::RecordPhoneTokenRequest { .. } | Command::WithToken { .. } => CommandLevel::VERSION_0_6,
        Command::CancelWrite(_) => CommandLevel::VERSION_0_6,
        _ => CommandLevel::default(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{UnsupportedLevel, VenueState, decode_stored, encode_stored};

    const NEXT_LEVEL: CommandLevel = CommandLevel(CommandLevel::SUPPORTED.0 + 1);

    #[test]
    fn common_level_is_the_lowest_and_needs_every_replica() {
        let find_level = |levels: [_; 3]| CommandLevel::find_common_level(levels.into_iter());
        assert_eq!(find_level([Some(NEXT_LEVEL.0); 3]), CommandLevel::SUPPORTED);
        assert_eq!(find_level([Some(1), Some(0), Some(1)]), CommandLevel(0));
        assert_eq!(find_level([Some(1), None, Some(1)]), CommandLevel(0));
    }

    #[test]
    fn command_above_the_level_is_rejected_also_within_another() {
        let get_level = |command: &_| CommandLevel(matches!(command, Command::SetPeering(_)).into());
        let nested = Command::InMatch { match_number: 0, command: Box::new(Command::SetPeering(true)) };
        for command in [Command::SetPeering(true), nested] {
            assert_eq!(CommandLevel(0).check_levels(&command, get_level), Err(CommandError::OutdatedReplica));
            assert_eq!(CommandLevel(1).check_levels(&command, get_level), Ok(()));
        }
    }

    #[test]
    fn level_never_decreases() {
        let mut state = VenueState::default();
        for level in [CommandLevel::SUPPORTED, CommandLevel(0)] {
            state.apply(&Command::RaiseCommandLevel(level));
            assert_eq!(state.get_command_level(), CommandLevel::SUPPORTED);
        }
    }

    #[test]
    fn log_and_snapshot_of_a_higher_level_cannot_be_decoded() {
        let (command, mut state) = (Command::RaiseCommandLevel(NEXT_LEVEL), VenueState::default());
        state.apply(&command);
        let errors = [
            decode_stored::<Command>(&encode_stored(&command)).unwrap_err(),
            decode_stored::<VenueState>(&encode_stored(&state)).unwrap_err(),
        ];
        for error in errors {
            assert!(error.to_string().contains(&UnsupportedLevel(NEXT_LEVEL.0).to_string()), "{error}");
        }
    }
}
