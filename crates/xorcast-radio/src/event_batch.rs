//! Consecutive [`RadioEvent`]s in one allocation. The bus server sends a phone a stream of these records.
//!
//! A record is a 16-bit little-endian length, then a postcard-encoded header, then the frame if it has one.

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use xorcast_proto::{CellId, PhoneId};

use crate::{ConfirmationId, RadioEvent, TransmitOutcome};

#[derive(Serialize, Deserialize)]
enum RecordHeader {
    Cell(Option<CellId>),
    Frame(PhoneId),
    Confirmation(ConfirmationId, TransmitOutcome),
}

#[derive(Clone, Debug, Default)]
pub struct EventBatch(pub(crate) Bytes);

impl EventBatch {
    /// Iterates over the events. Malformed records, unknown kinds and unknown trailing fields are skipped.
    pub fn iter(&self) -> impl Iterator<Item = RadioEvent<'_>> {
        split_records(&self.0).filter_map(|(record, _)| match postcard::take_from_bytes(record).ok()? {
            (RecordHeader::Frame(sender), frame) => Some(RadioEvent::Frame { sender, frame }),
            (RecordHeader::Cell(cell), _) => Some(RadioEvent::Cell(cell)),
            (RecordHeader::Confirmation(id, outcome), _) => Some(RadioEvent::Confirmation { id, outcome }),
        })
    }

    pub fn from_event(event: RadioEvent<'_>) -> Self {
        let mut records = Vec::new();
        append_event(&mut records, event);
        Self(records.into())
    }

    /// Removes the complete records from the start of `stream`.
    pub(crate) fn take_from_stream(stream: &mut BytesMut) -> Self {
        let remainder_bytes = split_records(stream).last().map_or(stream.len(), |(_, remainder)| remainder.len());
        Self(stream.split_to(stream.len() - remainder_bytes).freeze())
    }
}

/// Iterates over the complete records, each with the bytes that follow it.
fn split_records(bytes: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    fn split_record(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
        let (length, remainder) = bytes.split_first_chunk()?;
        remainder.split_at_checked(usize::from(u16::from_le_bytes(*length)))
    }
    std::iter::successors(split_record(bytes), |(_, remainder)| split_record(remainder))
}

pub(crate) fn append_event(records: &mut Vec<u8>, event: RadioEvent<'_>) {
    let (header, frame): (_, &[u8]) = match event {
        RadioEvent::Cell(cell) => (RecordHeader::Cell(cell), &[]),
        RadioEvent::Frame { sender, frame } => (RecordHeader::Frame(sender), frame),
        RadioEvent::Confirmation { id, outcome } => (RecordHeader::Confirmation(id, outcome), &[]),
    };
    let mut buffer = [0; 11];
    let header = postcard::to_slice(&header, &mut buffer).expect("a record header has at most 11 bytes");
    records.extend_from_slice(&((header.len() + frame.len()) as u16).to_le_bytes());
    records.extend_from_slice(header);
    records.extend_from_slice(frame);
}
