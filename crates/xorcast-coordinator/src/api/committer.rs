//! Commits the API's writes so that a delayed one cannot override a later one (journal/delayed-writes.md).
//!
//! A request has the [`BaseRevision`] of its connection. A server that writes for a client states the client's in a header.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::request::Parts;
use xorcast_api::server::parse_stated_revision;
use xorcast_api::{BatchPart, CANCEL_HEADER, ErrorCode, GENERATED_HEADER};
use xorcast_control::{Command, CommandError, Response, WriteConditions, WriteId, validate_command};
use xorcast_net::BaseRevision;

use super::audit::{AuditEntry, describe_command};
use super::body::ReceivedBody;
use super::error::HttpError;
use super::handler::wait_for_commit;
use crate::context::Context;

/// The extractor through which a handler changes the replicated state.
pub struct Committer {
    context: Arc<Context>,
    base_revision: u64,
    /// From [`xorcast_api::BASE_REVISION_HEADER`]. No other replica can succeed where a write conflicts with it.
    has_stated_revision: bool,
    /// A handler adds what it has checked beyond the token and the configuration.
    pub conditions: WriteConditions,
    pub audit_entry: AuditEntry,
    _body: ReceivedBody,
}

impl FromRequestParts<Arc<Context>> for Committer {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, context: &Arc<Context>) -> Result<Self, HttpError> {
        let connection_revision: &BaseRevision = parts.extensions.get().expect("serve_http adds the base revision");
        let audit_entry = parts.extensions.get().cloned().expect("check_access audits every write");
        let body: ReceivedBody = parts.extensions.get().cloned().expect("check_access reads every write's body");
        let conditions = parts.extensions.get().cloned().expect("a route that commits is linearizable");
        let is_set = |name| parts.headers.get(name).is_some_and(|value| value == "true");
        let conditions = WriteConditions { is_generated: is_set(GENERATED_HEADER), ..conditions };
        let stated_revision = parse_stated_revision(&parts.headers).map_err(HttpError::for_invalid_input)?;
        let write_id = body.write_id;
        let mut committer = Self {
            context: context.clone(),
            base_revision: stated_revision.unwrap_or(connection_revision.get_value()),
            has_stated_revision: stated_revision.is_some(),
            conditions,
            audit_entry,
            _body: body,
        };
        committer.set_write_id(write_id);
        if is_set(CANCEL_HEADER) {
            committer.cancel_write().await?;
        }
        Ok(committer)
    }
}

impl Committer {
    pub fn set_write_id(&mut self, write_id: Option<WriteId>) {
        self.conditions.write_id = write_id;
        if self.is_repeated() {
            self.audit_entry.record_write();
        }
    }

    /// Succeeds if the write has been applied or cannot be cancelled. The request is then an ordinary attempt.
    async fn cancel_write(&self) -> Result<(), HttpError> {
        let Some(write_id) = self.conditions.write_id else { return Ok(()) };
        match wait_for_commit(self.context.proposer.commit_command(&Command::CancelWrite(write_id))).await? {
            Response::Rejected(CommandError::AppliedWrite) => self.audit_entry.record_write(),
            Response::Rejected(_) => {}
            _ => {
                self.audit_entry.describe_request("cancel the earlier attempts".to_owned());
                return Err(CommandError::CancelledWrite.into());
            }
        }
        Ok(())
    }

    /// Makes the next commit a write without an ID, which follows those that this replica has applied.
    pub fn begin_next_write(&mut self) {
        self.base_revision = self.context.venue.read_state().get_write_revision();
        self.set_write_id(None);
    }

    /// Makes every check that can keep `command` out of the log.
    pub fn validate_command(&self, command: &Command) -> Result<(), HttpError> {
        validate_command(command)?;
        if !self.is_repeated() {
            self.context.venue.read_state().check_write_limits(self.conditions.batch_part, command)?;
        }
        Ok(())
    }

    /// Returns whether an earlier attempt of this request has taken effect.
    pub fn is_repeated(&self) -> bool {
        self.conditions.write_id.is_some_and(|write_id| self.context.venue.read_state().has_applied_write(write_id))
    }

    /// Fails like the commit of `command` would, if a later write has superseded it.
    pub fn check_conflicts(&self, command: &Command) -> Result<(), HttpError> {
        let result = self.context.venue.read_state().check_write_conflicts(command, self.base_revision);
        result.map_err(|error| self.convert_error(error))
    }

    fn convert_error(&self, error: CommandError) -> HttpError {
        match error {
            CommandError::WriteConflict(_) if self.has_stated_revision => {
                HttpError::new(StatusCode::CONFLICT, error).with_code(ErrorCode::LaterWrite)
            }
            _ => error.into(),
        }
    }

    pub async fn commit_command(&self, command: Command) -> Result<Response, HttpError> {
        self.commit_write(self.create_write(command)?).await
    }

    /// Commits `command` only while no request is open, and otherwise makes the client wait.
    pub async fn commit_while_idle(&self, command: Command, pauses_admission: bool) -> Result<Response, HttpError> {
        // The commit would report a conflict only at the end of the wait.
        if !self.is_repeated() {
            self.check_conflicts(&command)?;
        }
        self.commit_write(Command::WhileIdle { command: Box::new(self.create_write(command)?), pauses_admission }).await
    }

    fn create_write(&self, command: Command) -> Result<Command, HttpError> {
        self.validate_command(&command)?;
        let prefix = match self.conditions.batch_part {
            None | Some(BatchPart { part_index: 0, is_last: true, .. }) => String::new(),
            Some(BatchPart { batch_id, part_index, is_last }) => {
                format!("{} part {part_index} of batch {batch_id}: ", if is_last { "commit with" } else { "stage" })
            }
        };
        describe_command(&command)
            .into_iter()
            .for_each(|text| self.audit_entry.describe_request(prefix.clone() + &text));
        let conditions = WriteConditions { proposed_at: self.context.health.get_min_time(), ..self.conditions.clone() };
        let (conditions, command) = (Box::new(conditions), Box::new(command));
        Ok(Command::ApiWrite { base_revision: self.base_revision, conditions, command })
    }

    async fn commit_write(&self, command: Command) -> Result<Response, HttpError> {
        self.audit_entry.record_write();
        // A client repeats a write whose commit was slow. Another copy in the log would slow the cluster further.
        if let Command::ApiWrite { conditions, command, .. } = &command
            && let Some(result) = self.context.venue.read_state().find_repeated_result(conditions.write_id, command)
        {
            return Ok(result?);
        }
        match wait_for_commit(self.context.proposer.commit_command(&command)).await? {
            Response::Rejected(error) => Err(self.convert_error(error)),
            response => Ok(response),
        }
    }
}
