//! Keeps a manifest out of the catalog if its file has been deleted or lost since the upload.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::http::StatusCode;
use futures_util::stream::{FuturesUnordered, StreamExt};
use xorcast_api::{ClipDetails, RETENTION_PATH};
use xorcast_coding::{format_hash, hash_encoding};
use xorcast_control::Command;
use xorcast_net::{Claims, Scope, ServerRole, Token, build_https_client};
use xorcast_proto::{Manifest, Signed};

use super::error::HttpError;
use crate::context::Context;

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
const TOKEN_LIFETIME: Duration = Duration::from_secs(60);

/// Restarts the retention time of the files that `command` adds to the catalog, and fails if every origin lacks one.
/// An origin that does not answer can have it.
pub async fn require_stored_files(context: &Context, command: &Command) -> Result<(), HttpError> {
    let mut unconfirmed = list_new_files(context, command);
    let config = context.get_committed_config().map_err(HttpError::for_unavailable_service)?;
    let token = Token::issue(Claims::new(Scope::Origin, TOKEN_LIFETIME), &context.secrets.token_key);
    let client =
        build_https_client(&config, ServerRole::Origin, Some(&token)).map_err(HttpError::for_unavailable_service)?;
    let hashes = Vec::from_iter(unconfirmed.keys());
    let requests = config.origins.iter().filter(|_| !hashes.is_empty()).map(|origin| {
        let request = client.post(origin.http_address.format_url(RETENTION_PATH)).json(&hashes);
        // The task outlasts this function, so that a slower origin restarts its retention times too.
        tokio::spawn(async move {
            request.timeout(RESPONSE_TIMEOUT).send().await?.error_for_status()?.json::<Vec<String>>().await
        })
    });
    let mut responses = FuturesUnordered::from_iter(requests);
    while let Some((_, clip_id)) = unconfirmed.first_key_value() {
        match responses.next().await {
            Some(Ok(Ok(stored_hashes))) => stored_hashes.iter().for_each(|hash| _ = unconfirmed.remove(hash)),
            Some(_) => break,
            None => {
                let message = format!("clip {clip_id:?}: no origin has the file of its manifest; upload it again");
                return Err(HttpError::new(StatusCode::CONFLICT, message));
            }
        }
    }
    Ok(())
}

/// Maps the encoding hash of each file that its clip does not have yet to the clip's ID.
fn list_new_files<'a>(context: &Context, command: &'a Command) -> BTreeMap<String, &'a str> {
    let clips: Vec<(&String, Option<&Signed<Manifest>>, &ClipDetails)> = match command {
        Command::Publish(clips) => {
            clips.iter().map(|clip| (&clip.clip_id, Some(&clip.manifest), &clip.details)).collect()
        }
        Command::UpdateClips(clips) => {
            clips.iter().map(|clip| (&clip.clip_id, clip.manifest.as_ref(), &clip.details)).collect()
        }
        _ => Vec::new(),
    };
    let mut files = BTreeMap::new();
    for (clip_id, original, details) in clips {
        let stored_manifests = {
            let state = context.venue.read_state();
            let current = state.get_current_version(clip_id);
            let low = current.and_then(|current| state.get_low_rendition(current.content));
            [current, low].map(|version| version.map(|version| version.manifest.clone()))
        };
        let manifests = [original, details.low_rendition.as_ref().map(|low| &low.manifest)];
        for (manifest, stored) in manifests.into_iter().zip(stored_manifests) {
            if let Some(new) = manifest.filter(|new| stored.is_none_or(|stored| stored.payload != new.payload)) {
                files.insert(format_hash(&hash_encoding(&new.payload)), clip_id.as_str());
            }
        }
    }
    files
}
