//! A record of the planners' orders, from which `xorcast check` verifies that no opted-out phone was scheduled.
//!
//! The file is CSV without a header: Unix time in seconds, cell, phone, transmission count.
//! An order is written before it is sent, so SIGKILL cannot remove a sent order from the record.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;

use xorcast_control::Output;
use xorcast_proto::Timestamp;

const MAX_ROW_BYTES: u64 = 128;

pub struct OrderLog(File);

impl OrderLog {
    /// Opens the log for appending, and removes a row that a crash left incomplete.
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut file = File::options().read(true).append(true).create(true).open(path)?;
        let tail_offset = file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(MAX_ROW_BYTES)))?;
        let mut tail = String::new();
        file.read_to_string(&mut tail)?;
        file.set_len(tail_offset + tail.rfind('\n').map_or(0, |index| index as u64 + 1))?;
        Ok(Self(file))
    }

    /// Appends the orders among `outputs` with one write.
    pub fn append_orders(&self, now: Timestamp, outputs: &[Output]) -> io::Result<()> {
        let (mut rows, seconds, microseconds) = (Vec::new(), now.0 / 1_000_000, now.0 % 1_000_000);
        for output in outputs {
            if let Output::Phone { phone, message } = output
                && let Some(order) = message.get_order()
            {
                writeln!(rows, "{seconds}.{microseconds:06},{},{phone},{}", order.cell, order.transmissions.len())?;
            }
        }
        (&self.0).write_all(&rows)
    }
}

#[cfg(test)]
mod tests {
    use xorcast_proto::{CellId, CoordinatorMessage, Order, PhoneId, Terms, Transmission};

    use super::*;

    #[test]
    fn log_continues_after_an_incomplete_row() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "1.000000,0,5,1\n1.0500").unwrap();
        let transmissions = vec![Transmission { terms: Terms::new(), addressee: None }; 2];
        let order = Order { cell: CellId(3), transmissions, ..Order::default() };
        let outputs = [CoordinatorMessage::Probe, CoordinatorMessage::Order(order)]
            .map(|message| Output::Phone { phone: PhoneId(7), message });
        OrderLog::open(file.path()).unwrap().append_orders(Timestamp(2_000_010), &outputs).unwrap();
        assert_eq!(std::fs::read_to_string(&file).unwrap(), "1.000000,0,5,1\n2.000010,3,7,2\n");
    }
}
