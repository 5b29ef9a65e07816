//! Copies the files that other origins retain outside the catalog: accepted requests can still need replaced versions.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::HeaderMap;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use xorcast_coding::{format_hash, parse_hash};
use xorcast_config::Address;
use xorcast_net::Scope;
use xorcast_origin_client::protocol::send_request;

use crate::context::Context;
use crate::http_error::HttpError;
use crate::run_blocking;
use crate::store::MIN_FREE_BYTES;
use crate::surveyor::Survey;

pub const STORED_FILES_PATH: &str = "/v1/stored-files";
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
/// The interval between comparisons while any file is missing, or another origin does not answer.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
const MAX_COMPARISON_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
pub struct StoredFile {
    encoding_hash: String,
    size_bytes: u64,
    /// The part of the retention time that has passed.
    absence_s: u64,
}

/// Omits the files that are known to be damaged.
pub async fn list_stored_files(
    State(context): State<Arc<Context>>,
    headers: HeaderMap,
) -> Result<Json<Vec<StoredFile>>, HttpError> {
    context.access.authenticate_request(&headers)?.require_scope(Scope::Origin)?;
    run_blocking(move || {
        let Context { library, collector, .. } = &*context;
        let describe_file = |hash| {
            let size_bytes =
                library.store.get_stamp(&hash).filter(|_| !library.inventory.is_damaged(&hash))?.size_bytes;
            Some(StoredFile {
                encoding_hash: format_hash(&hash),
                size_bytes,
                absence_s: collector.get_absence(&hash).as_secs(),
            })
        };
        Ok(Json(library.store.list_clips()?.into_iter().filter_map(describe_file).collect()))
    })
    .await
}

/// A replica calls it before it commits a publication. Returns the `encoding_hashes` whose files are stored.
pub async fn restart_retention(
    State(context): State<Arc<Context>>,
    headers: HeaderMap,
    Json(mut encoding_hashes): Json<Vec<String>>,
) -> Result<Json<Vec<String>>, HttpError> {
    context.access.authenticate_request(&headers)?.require_scope(Scope::Origin)?;
    run_blocking(move || {
        let Context { library, collector, .. } = &*context;
        let is_stored = |hash: &_| {
            // In this order, no deletion can follow the check.
            collector.record_upload(hash);
            library.store.get_stamp(hash).is_some() && !library.inventory.is_damaged(hash)
        };
        encoding_hashes.retain(|text| parse_hash(text).as_ref().is_some_and(is_stored));
        Ok(Json(encoding_hashes))
    })
    .await
}

/// A replica calls it for a publication whose files have too few copies. Returns the stored ones of `encoding_hashes`.
pub async fn copy_files(
    State(context): State<Arc<Context>>,
    headers: HeaderMap,
    Json(encoding_hashes): Json<Vec<String>>,
) -> Result<Json<Vec<String>>, HttpError> {
    context.access.authenticate_request(&headers)?.require_scope(Scope::Origin)?;
    let (library, hashes) =
        (context.library.clone(), Vec::from_iter(encoding_hashes.iter().filter_map(|text| parse_hash(text))));
    // The task outlasts the replica's timeout. The response omits each file whose copy has failed.
    _ = tokio::spawn(async move {
        for hash in hashes {
            _ = library.repair_clip(hash, MIN_FREE_BYTES).await;
        }
    })
    .await;
    restart_retention(State(context), headers, Json(encoding_hashes)).await
}

pub async fn copy_retained_clips(context: Arc<Context>, http_client: reqwest::Client, peers: Vec<Address>) {
    let mut surveys = context.surveyor.survey.subscribe();
    _ = surveys.wait_for(Option::is_some).await;
    // The catalog's files come first.
    _ = context.surveyor.is_caught_up.subscribe().wait_for(|&is_caught_up| is_caught_up).await;
    loop {
        let (mut files, mut is_complete) = (Vec::new(), true);
        for address in &peers {
            match fetch_stored_files(&http_client, address).await {
                Some(peer_files) => files.extend(peer_files),
                None => is_complete = false,
            }
        }
        is_complete &= copy_missing_files(&context, files).await;
        let has_missing_files = |survey: &Option<Arc<Survey>>| survey.iter().any(|survey| !survey.missing.is_empty());
        if is_complete && !has_missing_files(&surveys.borrow()) {
            _ = timeout(MAX_COMPARISON_INTERVAL, surveys.wait_for(has_missing_files)).await;
        } else {
            sleep(RETRY_INTERVAL).await;
        }
    }
}

async fn fetch_stored_files(http_client: &reqwest::Client, address: &Address) -> Option<Vec<StoredFile>> {
    let request = send_request(http_client.get(address.format_url(STORED_FILES_PATH)));
    timeout(RESPONSE_TIMEOUT, request).await.ok()?.ok()?.json().await.ok()
}

/// Returns whether every copy has succeeded.
async fn copy_missing_files(context: &Arc<Context>, files: Vec<StoredFile>) -> bool {
    let task_context = context.clone();
    let missing_files = run_blocking(move || {
        let Context { library, collector, surveyor, .. } = &*task_context;
        let survey = surveyor.get_survey().unwrap_or_default();
        let mut skipped = FxHashSet::from_iter(survey.catalog.iter().map(|clip| clip.encoding_hash));
        let select_file = |file: StoredFile| {
            let (hash, absence) = (parse_hash(&file.encoding_hash)?, Duration::from_secs(file.absence_s));
            let is_missing = library.store.get_stamp(&hash).is_none() || library.inventory.is_damaged(&hash);
            (is_missing && collector.is_worth_copying(absence) && skipped.insert(hash)).then_some((
                hash,
                file.size_bytes,
                absence,
            ))
        };
        Vec::from_iter(files.into_iter().filter_map(select_file))
    });
    let (missing_files, Context { library, collector, surveyor, .. }) = (missing_files.await, &**context);
    let mut missing_count = missing_files.len();
    surveyor.missing_retained_count.send_replace(Some(missing_count));
    for (hash, size_bytes, absence) in missing_files {
        match library.repair_clip(hash, size_bytes).await {
            Ok(()) => {
                collector.record_copy(&hash, absence);
                missing_count -= 1;
                surveyor.missing_retained_count.send_replace(Some(missing_count));
            }
            Err(error) => tracing::debug!(%error, "cannot copy a retained file"),
        }
    }
    missing_count == 0
}
