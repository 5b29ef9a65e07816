//! Encodes a [`LogUpdate`] while it is sent, so that no transfer has its own copy of the snapshot or of the entries.

use bytes::Bytes;

use crate::{LogUpdate, encode_record};

/// A part ends with the entry that reaches this size.
const MIN_PART_BYTES: usize = 64 << 10;
/// Initial bytes of CBOR items. The length of a long item follows in 8 bytes.
const LONG_BYTE_STRING: u8 = 0x5b;
const ARRAY_OF_TWO: u8 = 0x82;
const LONG_ARRAY: u8 = 0x9b;
const MAP_OF_FIVE: u8 = 0xa5;

fn encode_head(initial_byte: u8, length: usize) -> Bytes {
    [&[initial_byte][..], &(length as u64).to_be_bytes()].concat().into()
}

/// Returns parts whose concatenation decodes as the record of `update`.
pub fn encode_update(update: LogUpdate<impl ExactSizeIterator<Item = (u64, Bytes)>>) -> impl Iterator<Item = Bytes> {
    let LogUpdate { generation, timeline, position, snapshot, mut entries } = update;
    let mut items = vec![Bytes::from_static(&[MAP_OF_FIVE])];
    items.extend([encode_record(&"generation"), encode_record(&generation)]);
    items.extend([encode_record(&"timeline"), encode_record(&timeline)]);
    items.extend([encode_record(&"position"), encode_record(&position), encode_record(&"snapshot")]);
    match &snapshot {
        Some((index, bytes)) => items.extend([
            Bytes::from_static(&[ARRAY_OF_TWO]),
            encode_record(index),
            encode_head(LONG_BYTE_STRING, bytes.len()),
        ]),
        None => items.push(encode_record(&snapshot)),
    }
    let mut part = [encode_record(&"entries"), encode_head(LONG_ARRAY, entries.len())].concat();
    let entry_parts = std::iter::from_fn(move || {
        while part.len() < MIN_PART_BYTES
            && let Some(entry) = entries.next()
        {
            part.extend_from_slice(&encode_record(&entry));
        }
        (!part.is_empty()).then(|| std::mem::take(&mut part).into())
    });
    std::iter::once(items.concat().into()).chain(snapshot.map(|(_, bytes)| bytes)).chain(entry_parts)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Generation, LogPosition, decode_record};

    #[test]
    fn parts_decode_as_the_update_and_none_is_a_large_copy() {
        let snapshot_bytes = Bytes::from(vec![7; 3 * MIN_PART_BYTES]);
        for (snapshot, entry_count) in
            [(Some((4, snapshot_bytes.clone())), 0), (Some((4, Bytes::new())), 1), (None, 500)]
        {
            let entries = Vec::from_iter((0..entry_count).map(|index| (index, Bytes::from(vec![index as u8; 1000]))));
            let (generation, position) = (Generation::new(9, []), LogPosition { term: 1, leader: 0, index: 5 });
            let update = LogUpdate { generation, timeline: 3, position, snapshot, entries };
            let parts = Vec::from_iter(encode_update(LogUpdate {
                generation: update.generation.clone(),
                timeline: update.timeline,
                position,
                snapshot: update.snapshot.clone(),
                entries: update.entries.iter().cloned(),
            }));
            assert!(
                parts.iter().all(|part| part.len() < 2 * MIN_PART_BYTES || part.as_ptr() == snapshot_bytes.as_ptr())
            );
            let decoded: Option<LogUpdate> = decode_record(&parts.concat()).unwrap();
            assert_eq!(encode_record(&decoded), encode_record(&update));
        }
    }
}
