//! Promise 1: every served byte is that of the accepted version, and a version has one file.

use std::collections::BTreeMap;

use super::{Rule, Violations, find_acceptance};
use crate::record::{Body, Record, hash_bytes};

/// The hash of the original of each clip ID and version.
pub type Versions<'a> = BTreeMap<(&'a str, u32), &'a str>;

pub fn check_content<'a>(record: &'a Record, violations: &mut Violations) -> Versions<'a> {
    let mut versions = Versions::new();
    for version in &record.versions {
        let hash = *versions.entry((&version.clip_id, version.version)).or_insert(&version.hash);
        if hash != version.hash {
            violations.add(Rule::VersionConflict, version.time_s, format!("{version:?} has had the hash {hash}"));
        }
    }
    let contents: Vec<_> = record.files.iter().map(|file| file.generate_content()).collect();
    for (index, request) in record.requests.iter().enumerate() {
        let Some(acceptance) = find_acceptance(request) else { continue };
        // A version that no server has listed is identified by its size and its bytes.
        let key = (request.clip_id.as_str(), acceptance.version);
        let file = record.files.iter().zip(&contents).find(|(file, content)| {
            (&file.clip_id, file.rendition, file.size_bytes)
                == (&request.clip_id, acceptance.rendition, acceptance.size_bytes)
                && versions.get(&key).is_none_or(|hash| *hash == file.original_hash)
                && request.bodies.iter().all(|body| matches_content(body, content))
        });
        match file {
            Some((file, _)) => drop(versions.insert(key, &file.original_hash)),
            None => {
                let cause = format!(
                    "got version {} with {} bytes, but no such file has {:?}",
                    key.1,
                    acceptance.size_bytes,
                    Vec::from_iter(request.bodies.iter().map(|body| (body.offset, body.received_bytes, &body.hash)))
                );
                violations.add_for_request(Rule::WrongBytes, index, request, cause);
            }
        }
    }
    versions
}

/// A body without an error must also reach the end of the content.
fn matches_content(body: &Body, content: &[u8]) -> bool {
    let range = body.offset as usize..(body.offset + body.received_bytes) as usize;
    let is_unanswered = body.hash.is_empty();
    is_unanswered
        || (body.error.is_some() || range.end == content.len())
            && content.get(range).is_some_and(|bytes| hash_bytes(bytes) == body.hash)
}
