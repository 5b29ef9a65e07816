//! The fields that several workload files have.

use xorcast_csv::{CsvError, Row};
use xorcast_proto::{CellId, ChannelId};

use crate::Scenario;
use crate::error::check_range;

/// Limit on the magnitude of every time.
pub(crate) const MAX_TIME_S: f64 = 604_800.0;

pub(crate) fn parse_in_range(row: &Row, column: &str, minimum: f64, maximum: f64) -> Result<f64, CsvError> {
    let value = row.parse_field(column)?;
    check_range(column, value, minimum, maximum).map(|()| value).map_err(|error| row.make_error(error))
}

/// Parses a number in a range, or an empty field.
pub(crate) fn parse_optional(row: &Row, column: &str, (minimum, maximum): (f64, f64)) -> Result<Option<f64>, CsvError> {
    (!row.get_text(column).is_empty()).then(|| parse_in_range(row, column, minimum, maximum)).transpose()
}

/// Parses an integer below `count`.
pub(crate) fn parse_index(row: &Row, column: &str, count: u32) -> Result<u32, CsvError> {
    parse_in_range(row, column, 0.0, f64::from(count) - 1.0).and_then(|_| row.parse_field(column))
}

/// Parses a cell of `scenario`, or an empty field.
pub(crate) fn parse_cell(row: &Row, column: &str, scenario: &Scenario) -> Result<Option<CellId>, CsvError> {
    (!row.get_text(column).is_empty()).then(|| parse_index(row, column, scenario.cell_count).map(CellId)).transpose()
}

/// Parses a channel, or an empty field.
pub(crate) fn parse_channel(row: &Row, column: &str) -> Result<Option<ChannelId>, CsvError> {
    (!row.get_text(column).is_empty()).then(|| row.parse_field(column).map(ChannelId)).transpose()
}
