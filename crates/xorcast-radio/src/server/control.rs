//! The operator's requests.

use xorcast_proto::{CellId, Timestamp};

use super::ServerState;
use super::cell::Cell;
use crate::bus_protocol::{ControlRequest, ControlResponse};
use crate::{Bus, ControlError};

impl ServerState {
    /// A refused request changes nothing.
    pub(super) fn handle_control_request(&self, request: ControlRequest) -> ControlResponse {
        match request {
            ControlRequest::SetPhoneCells(cells) => {
                cells.iter().try_for_each(|&(_, cell)| self.validate_cell(cell))?;
                for (phone, cell) in cells {
                    self.update_phone(phone, |settings| settings.cell = Some(cell));
                }
            }
            ControlRequest::SetPhoneLoss { loss, .. } | ControlRequest::SetLoss { loss, .. }
                if !(0.0..=1.0).contains(&loss) =>
            {
                return Err(ControlError::InvalidLoss(loss));
            }
            ControlRequest::SetRate { mbit_s, .. } if !(0.0..f64::INFINITY).contains(&mbit_s) => {
                return Err(ControlError::InvalidRate(mbit_s));
            }
            ControlRequest::SetPhoneLoss { phone, loss } => {
                self.update_phone(phone, |settings| settings.loss = Some(loss));
            }
            ControlRequest::SetLoss { cell, loss } => self.update_buses(cell, |bus, _| bus.set_loss(loss))?,
            ControlRequest::SetRate { cell, mbit_s } => {
                self.update_buses(cell, |bus, now| bus.set_rate(now, mbit_s))?
            }
            ControlRequest::GetStatistics => return Ok(self.cells.iter().map(Cell::get_statistics).collect()),
        }
        Ok(Vec::new())
    }

    fn validate_cell(&self, cell: Option<CellId>) -> Result<(), ControlError> {
        let cell_count = self.config.venue.cell_count;
        match cell {
            Some(cell) if cell.0 >= cell_count => Err(ControlError::UnknownCell { cell, cell_count }),
            _ => Ok(()),
        }
    }

    /// Advances and updates the bus of `target`, or every bus.
    fn update_buses(&self, target: Option<CellId>, update: impl Fn(&mut Bus, Timestamp)) -> Result<(), ControlError> {
        self.validate_cell(target)?;
        let cells = self.cells.iter().filter(|cell| target.is_none_or(|target| target == cell.id));
        cells.for_each(|cell| cell.update_bus(&update));
        Ok(())
    }
}
