//! Keeps a manifest out of the catalog if its file has been deleted or lost since the upload, or has too few copies.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use axum::http::StatusCode;
use futures_util::stream::{FuturesUnordered, StreamExt};
use xorcast_api::{COPIES_PATH, ClipDetails, MIN_COPY_COUNT, RETENTION_PATH, SINGLE_COPY_HEADER};
use xorcast_coding::{format_hash, hash_encoding};
use xorcast_config::{Address, ServerRole};
use xorcast_control::Command;
use xorcast_net::{Claims, Scope, Token, build_https_client};
use xorcast_proto::{Manifest, Signed};

use super::error::HttpError;
use crate::context::Context;

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
/// For the origins that have not answered within [`RESPONSE_TIMEOUT`], if no other has one of the files.
const SLOW_RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);
/// The origins continue to copy afterwards.
const COPY_TIMEOUT: Duration = Duration::from_secs(30);
const TOKEN_LIFETIME: Duration = Duration::from_secs(60);

/// Restarts the retention time of the files that `command` adds to the catalog, and fails unless an origin confirms
/// each. Unless `allows_single_copy`, two of several origins must confirm a copy.
pub async fn require_stored_files(
    context: &Context,
    command: &Command,
    allows_single_copy: bool,
) -> Result<(), HttpError> {
    let files = list_new_files(context, command);
    let (client, addresses) = build_origin_client(context)?;
    let min_copy_count = if allows_single_copy { 1 } else { MIN_COPY_COUNT.min(addresses.len()) };
    let addresses = Vec::from_iter(&addresses);
    let mut survey = CopySurvey {
        client,
        min_copy_count,
        holders: files.keys().map(|hash| (hash.clone(), BTreeSet::new())).collect(),
    };
    let mut responders = survey.ask_origins(&addresses, RETENTION_PATH, RESPONSE_TIMEOUT).await;
    if survey.find_unconfirmed_hash().is_some() {
        let silent_addresses =
            Vec::from_iter(addresses.iter().copied().filter(|address| !responders.contains(address)));
        responders.extend(survey.ask_origins(&silent_addresses, RETENTION_PATH, SLOW_RESPONSE_TIMEOUT).await);
    }
    if let Some(hash) = survey.find_unconfirmed_hash() {
        return Err(match addresses.iter().find(|address| !responders.contains(address)) {
            None => create_missing_file_error(files[hash]),
            Some(address) => HttpError::for_unavailable_service(format_args!(
                "clip {:?}: no origin has confirmed a copy of its file, and {address} does not answer; \
                repeat the request, or upload the file again",
                files[hash]
            )),
        });
    }
    survey.ask_origins(&responders, COPIES_PATH, COPY_TIMEOUT).await;
    let Some((hash, holders)) = survey.holders.first_key_value() else { return Ok(()) };
    let message = format!(
        "clip {:?}: {} of the {min_copy_count} required origins have confirmed a copy of its file; \
        repeat the request, or add the header `{SINGLE_COPY_HEADER}: true` (`--allow-single-copy`)",
        files[hash],
        holders.len()
    );
    Err(HttpError::new(StatusCode::SERVICE_UNAVAILABLE, message))
}

/// Also returns the origins' addresses.
pub fn build_origin_client(context: &Context) -> Result<(reqwest::Client, Vec<Address>), HttpError> {
    let config = context.configs.get_committed().map_err(HttpError::for_unavailable_service)?;
    let token = Token::issue(Claims::new(Scope::Origin, TOKEN_LIFETIME), &context.secrets.token_key);
    let client =
        build_https_client(&config, ServerRole::Origin, Some(&token)).map_err(HttpError::for_unavailable_service)?;
    Ok((client, config.origins.iter().map(|origin| origin.http_address.clone()).collect()))
}

pub fn create_missing_file_error(clip_id: &str) -> HttpError {
    let message = format!("clip {clip_id:?}: no origin has the file of its manifest; upload it again");
    HttpError::new(StatusCode::CONFLICT, message)
}

struct CopySurvey<'a> {
    client: reqwest::Client,
    min_copy_count: usize,
    /// The origins that have confirmed each file, until it has `min_copy_count`.
    holders: BTreeMap<String, BTreeSet<&'a Address>>,
}

impl<'a> CopySurvey<'a> {
    fn find_unconfirmed_hash(&self) -> Option<&String> {
        self.holders.iter().find(|(_, holders)| holders.is_empty()).map(|(hash, _)| hash)
    }

    /// Returns the origins that have answered, as soon as every file has enough copies.
    async fn ask_origins(&mut self, addresses: &[&'a Address], path: &str, timeout: Duration) -> Vec<&'a Address> {
        let (mut responses, mut responders) = (FuturesUnordered::new(), Vec::new());
        for &address in addresses.iter().filter(|_| !self.holders.is_empty()) {
            let request = self.client.post(address.format_url(path)).json(&Vec::from_iter(self.holders.keys()));
            // The task outlasts this function, so that a slower origin restarts its retention times too.
            let task = tokio::spawn(async move {
                request.timeout(timeout).send().await?.error_for_status()?.json::<Vec<String>>().await
            });
            responses.push(async move { (address, task.await) });
        }
        while !self.holders.is_empty()
            && let Some((address, response)) = responses.next().await
        {
            let Ok(Ok(stored_hashes)) = response else { continue };
            for hash in stored_hashes {
                self.holders.entry(hash).and_modify(|holders| _ = holders.insert(address));
            }
            self.holders.retain(|_, holders| holders.len() < self.min_copy_count);
            responders.push(address);
        }
        responders
    }
}

/// Lists the ID, the original's manifest and the details of each clip that `command` publishes or updates.
pub fn list_changed_clips(command: &Command) -> Vec<(&String, Option<&Signed<Manifest>>, &ClipDetails)> {
    match command {
        Command::Publish(clips) => {
            clips.iter().map(|clip| (&clip.clip_id, Some(&clip.manifest), &clip.details)).collect()
        }
        Command::UpdateClips(clips) => {
            clips.iter().map(|clip| (&clip.clip_id, clip.manifest.as_ref(), &clip.details)).collect()
        }
        _ => Vec::new(),
    }
}

/// Maps the encoding hash of each file that its clip does not have yet to the clip's ID.
fn list_new_files<'a>(context: &Context, command: &'a Command) -> BTreeMap<String, &'a str> {
    let mut files = BTreeMap::new();
    for (clip_id, original, details) in list_changed_clips(command) {
        let stored_manifests = {
            let state = context.venue.read_state();
            let current = state.get_published_version(clip_id);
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
