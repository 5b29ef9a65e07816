//! Compares the store with the catalog, and tells the replicas what is missing.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::time::{sleep, timeout};
use xorcast_api::{ApiClient, ORIGIN_REPORT_INTERVAL, OriginClip, OriginReport};

use crate::context::Context;
use crate::library::Library;
use crate::run_blocking;
use crate::surveyor::{Catalog, Survey, Surveyor};

/// An origin that has no catalog this long after its start continues without one.
const FIRST_CATALOG_TIMEOUT: Duration = Duration::from_secs(4);
/// The catalog is also read whenever a replica announces a publication.
const CATALOG_INTERVAL: Duration = Duration::from_secs(5);
const CATALOG_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const SURVEY_INTERVAL: Duration = Duration::from_millis(500);
/// Limits the CPU time of surveys while many clips change.
const MIN_SURVEY_INTERVAL: Duration = Duration::from_millis(50);

pub async fn follow_catalog(context: Arc<Context>, api: ApiClient) {
    tokio::join!(
        read_catalogs(&context, api),
        limit_catalog_wait(&context.surveyor),
        context.stored_catalog.save_changes(&context.access)
    );
}

async fn limit_catalog_wait(surveyor: &Surveyor) {
    if timeout(FIRST_CATALOG_TIMEOUT, surveyor.wait_for_first_catalog()).await.is_err() {
        surveyor.is_caught_up.send_replace(true);
    }
}

/// A read has no timeout of its own: `api` leaves a replica that is unresponsive or has no majority.
async fn read_catalogs(Context { surveyor, library, stored_catalog, .. }: &Context, api: ApiClient) {
    let mut is_failing = false;
    loop {
        let requested_at = Instant::now();
        match api.list_origin_clips().await {
            Ok(mut clips) => {
                is_failing = false;
                clips.sort_by(|a, b| b.forecast_weight.total_cmp(&a.forecast_weight).then(b.content.cmp(&a.content)));
                let next_content = *surveyor.next_content.borrow();
                let catalog = Catalog::new(clips, requested_at, next_content);
                surveyor.set_catalog(catalog.clone());
                stored_catalog.record_catalog(&catalog);
                library.inventory.change_signal.notify_one();
                _ = timeout(CATALOG_INTERVAL, surveyor.publication_signal.notified()).await;
            }
            Err(error) => {
                if !std::mem::replace(&mut is_failing, true) {
                    tracing::warn!(%error, "cannot read the catalog");
                }
                surveyor.is_caught_up.send_replace(true);
                sleep(CATALOG_RETRY_INTERVAL).await;
            }
        }
    }
}

/// Files that changed after `mark_ns` are suspect until the verification at the start has reached them.
pub async fn survey_store(context: Arc<Context>, mark_ns: i128) {
    let Context { surveyor, library, metrics, .. } = &*context;
    loop {
        _ = timeout(SURVEY_INTERVAL, library.inventory.change_signal.notified()).await;
        let Some(catalog) = surveyor.get_catalog(Duration::MAX) else { continue };
        let (library, previous) = (library.clone(), surveyor.get_survey());
        let is_start_complete = previous.as_ref().is_some_and(|previous| previous.is_start_complete);
        let mark_ns = if is_start_complete { i128::MAX } else { mark_ns };
        let mut survey = run_blocking(move || inspect_files(&library, catalog.clips, mark_ns)).await;
        survey.is_start_complete |= is_start_complete;
        metrics.missing_clips.set(survey.missing.len() as i64);
        metrics.unverified_clips.set(survey.unverified.len() as i64);
        if previous.as_deref() != Some(&survey) {
            surveyor.survey.send_replace(Some(Arc::new(survey)));
        }
        sleep(MIN_SURVEY_INTERVAL).await;
    }
}

fn inspect_files(Library { store, inventory, .. }: &Library, catalog: Arc<[OriginClip]>, mark_ns: i128) -> Survey {
    let (mut missing, mut suspect, mut unverified, mut latest_change_ns) = (Vec::new(), Vec::new(), Vec::new(), None);
    for clip in catalog.iter() {
        match store.get_stamp(&clip.encoding_hash).filter(|_| !inventory.is_damaged(&clip.encoding_hash)) {
            None => missing.push(clip.clone()),
            Some(stamp) if inventory.is_verified(&clip.encoding_hash, stamp) => {
                latest_change_ns = latest_change_ns.max(Some(stamp.change_time_ns));
            }
            Some(stamp) if stamp.change_time_ns > mark_ns => suspect.push(clip.clone()),
            Some(_) => unverified.push(clip.clone()),
        }
    }
    let suspect_contents = suspect.iter().map(|clip| clip.content).collect();
    let unverified = [suspect, unverified].concat();
    let verified_until_ns = latest_change_ns.filter(|_| missing.is_empty() && unverified.is_empty());
    Survey {
        catalog,
        missing,
        is_start_complete: unverified.is_empty(),
        unverified,
        suspect_contents,
        verified_until_ns,
    }
}

/// Reports to one replica forever. `api` has only that replica's address.
///
/// An origin without a quorum for shares of the cap cannot serve, and is silent.
pub async fn report_to_replica(context: Arc<Context>, origin_index: u8, api: ApiClient) {
    let (Context { surveyor, access, metrics, .. }, mut next_content) = (&*context, None);
    let mut ticks = tokio::time::interval(ORIGIN_REPORT_INTERVAL);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        let can_serve = metrics.holds_lease.get() == 1 || access.get_phase().is_some();
        let Some(survey) = surveyor.get_survey().filter(|_| can_serve) else { continue };
        let missing_contents =
            survey.missing.iter().map(|clip| clip.content).chain(survey.suspect_contents.iter().copied()).collect();
        // The report shows that the origin is alive, so a venue without channels does not wait for a busy pacer.
        let channel_rates = match context.config.venue.channel_mbit_s > 0.0 {
            true => context.pacer.list_channel_rates().await,
            false => Default::default(),
        };
        match api.send_origin_report(&OriginReport { origin_index, missing_contents, channel_rates }).await {
            Ok(answer) => {
                surveyor.next_content.send_replace(answer);
                if next_content.replace(answer) != Some(answer) {
                    surveyor.publication_signal.notify_one();
                }
            }
            Err(error) => tracing::debug!(%error, "cannot report to a replica"),
        }
    }
}
