//! Reads the rows of a seat map.

use std::collections::BTreeMap;

use xorcast_csv::{CsvError, CsvReader, normalize_id};
use xorcast_proto::{CellId, ChannelId};

const MAX_SEAT_COUNT: usize = 500_000;
const MAX_SEAT_BYTES: usize = 100;

/// Adds the values of the optional column `channel` to `channels`.
pub(super) fn parse_seats(
    csv_bytes: &[u8],
    cell_count: u32,
    channels: &mut BTreeMap<String, ChannelId>,
) -> Result<Vec<(String, CellId)>, CsvError> {
    let mut row_count = 0;
    let reader = CsvReader::new(csv_bytes, "the seat map", &["seat", "cell"])?.reject_totals("seat", "cell");
    reader.check_columns(&["seat", "cell", "channel"], &[("wifi_channel", "channel"), ("wi_fi_channel", "channel")])?;
    reader.map_rows(|row| {
        let (seat, cell): (String, u32) = (row.parse_field("seat")?, row.parse_field("cell")?);
        let channel =
            (!row.get_text("channel").is_empty()).then(|| row.parse_field("channel").map(ChannelId)).transpose()?;
        let previous_channel = channel.and_then(|channel| channels.insert(normalize_id(&seat), channel));
        row_count += 1;
        let problem = if cell >= cell_count {
            format!("cell {cell} does not exist; the venue has {cell_count} cells, numbered from 0")
        } else if seat.len() > MAX_SEAT_BYTES {
            format!("the seat has {} bytes; the limit is {MAX_SEAT_BYTES}", seat.len())
        } else if seat.contains(char::is_control) {
            format!("the seat {seat:?} has a control character")
        } else if let Some((first, second)) = previous_channel.zip(channel).filter(|(first, second)| first != second) {
            format!("the seat {seat:?} is on both channel {first} and channel {second}")
        } else if row_count > MAX_SEAT_COUNT {
            format!("the limit is {MAX_SEAT_COUNT} seats")
        } else {
            return Ok((normalize_id(&seat), CellId(cell)));
        };
        Err(row.make_error(problem))
    })
}
