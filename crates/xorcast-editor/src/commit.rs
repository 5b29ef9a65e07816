//! Commits any number of clips, all or none, in as few requests as possible.

use serde::Serialize;
use xorcast_api::{ApiError, BatchPart, Clip, ErrorCode};

/// The cluster drops staged parts at a change of its configuration, at the end of a match, and for a later batch.
const MAX_BATCH_ATTEMPTS: usize = 5;

/// Calls `send_part` with consecutive parts of `items`, each of at most `max_body_bytes` as a JSON array.
pub(crate) async fn commit_in_parts<T: Serialize>(
    items: &[T],
    max_body_bytes: usize,
    send_part: impl AsyncFn(BatchPart, &[T]) -> Result<Vec<Clip>, ApiError>,
) -> Result<Vec<Clip>, ApiError> {
    let (parts, mut attempt_count) = (split_items(items, max_body_bytes), 0);
    loop {
        attempt_count += 1;
        let (batch_id, mut result) = (u64::from_le_bytes(xorcast_net::generate_random_bytes()), Ok(Vec::new()));
        for (part_index, part) in (0..).zip(&parts) {
            let is_last = part_index as usize + 1 == parts.len();
            result = send_part(BatchPart { batch_id, part_index, is_last }, part).await;
            if result.is_err() {
                break;
            }
        }
        match result {
            Err(ApiError::Rejected { code: Some(ErrorCode::MissingPart), .. })
                if attempt_count < MAX_BATCH_ATTEMPTS => {}
            result => return result,
        }
    }
}

fn split_items<T: Serialize>(mut items: &[T], max_body_bytes: usize) -> Vec<&[T]> {
    let mut parts = Vec::new();
    while !items.is_empty() {
        let mut body_bytes = 1;
        let is_within_limit = |item: &&T| {
            // A comma or a bracket follows each item.
            body_bytes += serde_json::to_vec(item).expect("the API's types have only string keys").len() + 1;
            body_bytes <= max_body_bytes
        };
        let (part, remainder) = items.split_at(items.iter().take_while(is_within_limit).count().max(1));
        parts.push(part);
        items = remainder;
    }
    parts
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[test]
    fn parts_fill_the_limit() {
        // "[10,11,12]" has 10 bytes.
        for (max_body_bytes, expected) in [(10, &[3, 1][..]), (9, &[2, 2]), (13, &[4])] {
            let parts = split_items(&[10, 11, 12, 13], max_body_bytes);
            assert_eq!(Vec::from_iter(parts.iter().map(|part| part.len())), expected);
        }
    }

    #[tokio::test]
    async fn dropped_parts_are_sent_again() {
        for (items, expected_indexes) in [(&[10; 4][..], &[0, 1, 0, 1][..]), (&[10; 7], &[0, 1, 0, 1, 2])] {
            let sent_parts = RefCell::new(Vec::new());
            let send_part = async |part: BatchPart, _: &[u32]| {
                sent_parts.borrow_mut().push((part.part_index, part.is_last));
                match sent_parts.borrow().len() {
                    2 => Err(ApiError::Rejected {
                        status: 409,
                        message: String::new(),
                        code: Some(ErrorCode::MissingPart),
                    }),
                    _ => Ok(Vec::new()),
                }
            };
            commit_in_parts(items, 10, send_part).await.unwrap();
            let expected = expected_indexes.iter().map(|&index| (index, Some(&index) == expected_indexes.last()));
            assert_eq!(*sent_parts.borrow(), Vec::from_iter(expected));
        }
    }
}
