//! Moves between cells: single phones throughout the burst, and the `mass-move` fault.

use xorcast_proto::CellId;

use super::{Fault, FaultKind, Generator, round_time};
use crate::EventKind;

impl Generator<'_> {
    pub(super) fn add_moves(&mut self) {
        let options = self.options;
        let (mut moves, interval) = (Vec::new(), options.concourse_interval);
        for index in 0..self.attendees.len() {
            let time_s = self.draw_uniform(0.0, options.burst_s);
            let cell = CellId(self.rng.u32(..options.cell_count.div_ceil(interval)) * interval);
            moves.extend(self.draw_bool(options.moving_share).then_some((index, time_s, cell)));
        }
        for fault in options.faults.iter().filter(|fault| fault.kind == FaultKind::MassMove) {
            moves.extend(self.draw_mass_move(fault));
        }
        moves.sort_by(|left, right| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)));
        for (index, time_s, cell) in moves {
            if cell != self.attendees[index].cell.get_value(time_s) {
                self.attendees[index].cell.push(time_s, cell);
                self.add_event(time_s, EventKind::Move { phone: self.attendees[index].phone, cell, channel: None });
            }
        }
    }

    /// Returns the attendee index, the time and the destination of each move, at an even rate.
    fn draw_mass_move(&mut self, fault: &Fault) -> Vec<(usize, f64, CellId)> {
        let options = self.options;
        let start_s = fault.get_period(options.burst_s).start;
        let cells =
            self.rng.choose_multiple((0..options.cell_count).map(CellId), options.mass_move_cell_count as usize);
        let mut indexes: Vec<_> = (0..self.attendees.len()).collect();
        self.rng.shuffle(&mut indexes);
        indexes.truncate((options.mass_move_share * indexes.len() as f64) as usize);
        let interval_s = fault.duration_s / indexes.len() as f64;
        let build_move = |(position, index)| {
            (index, round_time(start_s + position as f64 * interval_s), cells[self.rng.usize(..cells.len())])
        };
        indexes.into_iter().enumerate().map(build_move).collect()
    }
}
