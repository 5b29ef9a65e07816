//! One phone's connection to one replica: validates each message, and routes it to the machine that handles it.

use xorcast_proto::{
    CellId, FillReport, Holding, MAX_CLIP_ID_BYTES, MAX_OFFERS_PER_STATUS, MAX_REQUEST_REPORTS, MAX_SOURCE_PIECES,
    PhoneId, PhoneMessage, PhoneStatus, ReplicaIndex, VenueParameters,
};

use crate::{CellInput, MAX_CLIP_COUNT, Output, ReplicaInput, SessionId};

/// Limit on the holdings of one report: a whole catalog that replaces another, in both renditions.
pub const MAX_REPORTED_HOLDINGS: usize = 4 * MAX_CLIP_COUNT;
/// Limit on the senders of one `ReportSenders`.
pub const MAX_REPORTED_SENDERS: usize = 8192;
const MAX_PIECE_COUNT: usize = 1 << 16;

/// The phone has violated the protocol. The driver logs the error and closes the connection.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SessionError {
    #[error("cell {cell} does not exist; the venue has {cell_count} cells")]
    UnknownCell { cell: CellId, cell_count: u32 },
    #[error("{field} is {actual}; the limit is {limit}")]
    LimitExceeded { field: &'static str, actual: usize, limit: usize },
    #[error("the retracted pieces of a holding are not in ascending order")]
    UnsortedRetractions,
}

#[derive(Clone, Debug)]
pub struct Session {
    phone: PhoneId,
    id: SessionId,
    cell_count: u32,
    /// The cell of the last `Status`.
    cell: Option<CellId>,
    /// The planner of the last `Status`.
    planner: Option<ReplicaIndex>,
}

impl Session {
    /// Starts the session of an authenticated phone.
    pub fn open(parameters: &VenueParameters, phone: PhoneId, id: SessionId, outputs: &mut Vec<Output>) -> Self {
        outputs.push(Output::Replica(ReplicaInput::Connected { phone, session: id }));
        Self { phone, id, cell_count: parameters.cell_count, cell: None, planner: None }
    }

    pub fn get_phone(&self) -> PhoneId {
        self.phone
    }

    pub fn get_cell(&self) -> Option<CellId> {
        self.cell
    }

    pub fn get_planner(&self) -> Option<ReplicaIndex> {
        self.planner
    }

    pub fn handle_message(&mut self, message: PhoneMessage, outputs: &mut Vec<Output>) -> Result<(), SessionError> {
        self.validate_message(&message)?;
        let (phone, session) = (self.phone, self.id);
        if let PhoneMessage::Status(PhoneStatus { cell, planner, .. }) = message
            && (std::mem::replace(&mut self.planner, planner) != planner || self.cell != Some(cell))
        {
            outputs.push(Output::Replica(ReplicaInput::PhoneLocated { phone, session, cell, planner }));
        }
        let cell =
            match &message {
                PhoneMessage::Enrol { .. }
                | PhoneMessage::RefreshAssignment { .. }
                | PhoneMessage::ReportPlacement { .. }
                | PhoneMessage::WithdrawPieces { .. }
                | PhoneMessage::ReportRequests { .. } => {
                    outputs.push(Output::Replica(ReplicaInput::Message { phone, message }));
                    return Ok(());
                }
                PhoneMessage::Status(status) if self.cell != Some(status.cell) => {
                    let moves = self.cell.into_iter().flat_map(|cell| [(cell, true), (status.cell, false)]);
                    outputs.extend(moves.map(|(cell, is_departure)| Output::Cell {
                        cell,
                        input: CellInput::PhoneMoved { is_departure },
                    }));
                    self.leave_cell(true, outputs);
                    self.cell = Some(status.cell);
                    self.cell
                }
                _ => self.cell,
            };
        outputs.extend(cell.map(|cell| Output::Cell { cell, input: CellInput::Message { phone, session, message } }));
        Ok(())
    }

    /// Call when the connection has ended, for whatever reason.
    pub fn close(mut self, outputs: &mut Vec<Output>) {
        self.leave_cell(false, outputs);
        outputs.push(Output::Replica(ReplicaInput::Disconnected { phone: self.phone, session: self.id }));
    }

    fn leave_cell(&mut self, has_moved: bool, outputs: &mut Vec<Output>) {
        let input = CellInput::PhoneLeft { phone: self.phone, session: self.id, has_moved };
        outputs.extend(self.cell.take().map(|cell| Output::Cell { cell, input }));
    }

    fn validate_message(&self, message: &PhoneMessage) -> Result<(), SessionError> {
        match message {
            PhoneMessage::Enrol { ticket_cell: cell, .. }
            | PhoneMessage::RefreshAssignment { ticket_cell: cell, .. }
            | PhoneMessage::PlannerUnresponsive { cell, .. }
            | PhoneMessage::Superseded { cell, .. } => self.validate_cell(*cell),
            PhoneMessage::Status(status) => {
                check_limit("the offer count", status.offers.len(), MAX_OFFERS_PER_STATUS)?;
                for offer in &status.offers {
                    check_limit("an offer's piece_count", offer.piece_count as usize, MAX_PIECE_COUNT)?;
                }
                self.validate_cell(status.cell)
            }
            PhoneMessage::ReportPlacement { holdings, .. } => {
                check_limit("the holding count", holdings.len(), MAX_REPORTED_HOLDINGS)?;
                holdings.iter().try_for_each(validate_holding)
            }
            PhoneMessage::WithdrawPieces { lengths, .. } => {
                check_limit("the length count", lengths.len(), MAX_REPORTED_HOLDINGS)
            }
            PhoneMessage::Resume { progress, .. } | PhoneMessage::Progress(progress) => {
                check_limit("deficit", progress.sum_deficits() as usize, MAX_SOURCE_PIECES as usize)
            }
            PhoneMessage::Fill(FillReport::Demand { contents, wrong_senders }) => {
                check_limit("the content count", contents.len(), MAX_REPORTED_HOLDINGS)?;
                check_limit("the sender count", wrong_senders.len(), MAX_REPORTED_SENDERS)
            }
            PhoneMessage::Fill(FillReport::Missing { pieces, .. } | FillReport::Fetched { pieces, .. }) => {
                check_limit("the piece count", pieces.len(), MAX_PIECE_COUNT)
            }
            PhoneMessage::ReportSenders { senders, .. } => {
                check_limit("the sender count", senders.len(), MAX_REPORTED_SENDERS)
            }
            PhoneMessage::ReportRequests { reports, .. } => {
                check_limit("the report count", reports.len(), MAX_REQUEST_REPORTS)?;
                reports.iter().try_for_each(|report| {
                    check_limit("the length of clip_id", report.clip_id.len(), MAX_CLIP_ID_BYTES)
                })
            }
            _ => Ok(()),
        }
    }

    fn validate_cell(&self, cell: CellId) -> Result<(), SessionError> {
        let cell_count = self.cell_count;
        if cell.0 < cell_count { Ok(()) } else { Err(SessionError::UnknownCell { cell, cell_count }) }
    }
}

fn validate_holding(holding: &Holding) -> Result<(), SessionError> {
    check_limit("prefix_length", holding.prefix_length as usize, u16::MAX.into())?;
    check_limit("the retracted piece count", holding.retracted.len(), MAX_PIECE_COUNT)?;
    let is_ascending = holding.retracted.is_sorted_by(|earlier, later| earlier < later);
    if is_ascending { Ok(()) } else { Err(SessionError::UnsortedRetractions) }
}

fn check_limit(field: &'static str, actual: usize, limit: usize) -> Result<(), SessionError> {
    if actual <= limit { Ok(()) } else { Err(SessionError::LimitExceeded { field, actual, limit }) }
}
