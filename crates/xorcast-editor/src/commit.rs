//! Commits any number of clips: in one request if they fit, and otherwise in as few as possible.

use serde::Serialize;
use xorcast_api::{ApiError, Clip};

use crate::EditorError;

/// Calls `commit` with consecutive parts of `items`, each of at most `max_body_bytes` as a JSON array.
pub(crate) async fn commit_in_parts<T: Serialize>(
    items: &[T],
    max_body_bytes: usize,
    commit: impl AsyncFn(&[T]) -> Result<Vec<Clip>, ApiError>,
) -> Result<Vec<Clip>, EditorError> {
    // A comma or a bracket follows each item.
    let count_bytes = |item| serde_json::to_vec(item).expect("the API's types have only string keys").len() + 1;
    let (sizes, mut clips): (Vec<_>, _) = (items.iter().map(count_bytes).collect(), Vec::new());
    let mut start = 0;
    while start < items.len() {
        let mut body_bytes = 1;
        let is_within_limit = |size: &&usize| {
            body_bytes += **size;
            body_bytes <= max_body_bytes
        };
        let end = start + sizes[start..].iter().take_while(is_within_limit).count().max(1);
        clips.extend(commit(&items[start..end]).await.map_err(|cause| match start {
            0 => cause.into(),
            committed_count => EditorError::PartialCommit { committed_count, clip_count: items.len(), cause },
        })?);
        start = end;
    }
    Ok(clips)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn parts_fill_the_limit_and_a_failure_states_the_progress() {
        let commit = async |part: &[u32]| match part {
            [.., 99] => Err(ApiError::Unavailable { causes: vec![] }),
            _ => Ok(vec![Clip { version: part.len() as u32, ..Clip::default() }; part.len()]),
        };
        // "[10,11,12]" has 10 bytes.
        for (max_body_bytes, expected) in [(10, [3, 3, 3, 1]), (9, [2; 4]), (13, [4; 4])] {
            let clips = commit_in_parts(&[10, 11, 12, 13], max_body_bytes, commit).await.unwrap();
            assert_eq!(clips.iter().map(|clip| clip.version).collect::<Vec<_>>(), expected);
        }
        let message = commit_in_parts(&[10, 11, 12, 99], 10, commit).await.unwrap_err().to_string();
        assert!(message.contains("3 of the 4 clips are committed"), "{message}");
    }
}
