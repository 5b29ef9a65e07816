//! Acts on the latest survey: copies missing clips, verifies changed files, deletes unreferenced ones, and encodes
//! large clips in advance.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::stream::{self, StreamExt};
use rustc_hash::FxHashSet;
use tokio::sync::watch;
use xorcast_api::OriginClip;
use xorcast_proto::{PieceIndex, count_primary_pieces};

use crate::clip::MIN_PRE_ENCODED_BYTES;
use crate::codeword::Purpose;
use crate::context::Context;
use crate::run_blocking;
use crate::surveyor::Survey;

const MAX_CONCURRENT_COPIES: usize = 2;
/// Without a new survey, the work of the last one is repeated at this interval.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// Verification and encoding start over after this long, so that they follow the latest survey.
const TIME_SLICE: Duration = Duration::from_secs(1);

async fn wait_for_survey(surveys: &mut watch::Receiver<Option<Arc<Survey>>>, timeout: Duration) -> Arc<Survey> {
    _ = tokio::time::timeout(timeout, surveys.changed()).await;
    let survey = surveys.wait_for(Option::is_some).await.ok().and_then(|survey| survey.clone());
    survey.expect("the context owns the sender")
}

pub async fn repair_store(context: Arc<Context>) {
    let (mut surveys, mut failure_count) = (context.surveyor.survey.subscribe(), 0);
    loop {
        let survey = wait_for_survey(&mut surveys, RETRY_INTERVAL).await;
        let (task_context, catalog) = (context.clone(), context.surveyor.get_catalog(Duration::MAX));
        let catalog = catalog.expect("a survey follows a catalog");
        let collect_garbage = move || {
            let Context { collector, library, archive, .. } = &*task_context;
            // The discarded writes can have published the files that the catalog lacks.
            match archive.has_abandoned_log() {
                true => library.store.list_clips().map(|clips| clips.len()),
                false => collector.remove_expired_clips(library, &catalog),
            }
        };
        match run_blocking(collect_garbage).await {
            Ok(stored_count) => _ = context.metrics.stored_clips.set(stored_count as i64),
            Err(error) => tracing::error!(%error, "cannot delete the clips that are not in the catalog"),
        }
        let repairs = Vec::from_iter(
            survey.missing.iter().map(|clip| context.library.repair_clip(clip.encoding_hash, clip.size_bytes)),
        );
        let results: Vec<_> = stream::iter(repairs).buffer_unordered(MAX_CONCURRENT_COPIES).collect().await;
        let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
        if let (true, [error, ..]) = (std::mem::replace(&mut failure_count, errors.len()) != errors.len(), &errors[..])
        {
            tracing::error!(%error, failure_count, "cannot copy a missing clip from another origin");
        }
        context.surveyor.is_caught_up.send_replace(true);
    }
}

pub async fn prepare_clips(context: Arc<Context>) {
    let verify = run_time_slices(&context, |survey, deadline| verify_clips(&context, survey, deadline));
    let pre_encode = run_time_slices(&context, |survey, deadline| pre_encode_clips(&context, survey, deadline));
    tokio::join!(verify, pre_encode);
}

/// `work` takes the latest survey and a deadline. If it reaches the deadline, it is called again at once.
async fn run_time_slices<F: Future<Output = ()>>(context: &Context, work: impl Fn(Arc<Survey>, Instant) -> F) {
    let (mut surveys, mut timeout) = (context.surveyor.survey.subscribe(), Duration::ZERO);
    loop {
        let (survey, deadline) = (wait_for_survey(&mut surveys, timeout).await, Instant::now() + TIME_SLICE);
        work(survey, deadline).await;
        timeout = if Instant::now() < deadline { RETRY_INTERVAL } else { Duration::ZERO };
    }
}

async fn verify_clips(context: &Context, survey: Arc<Survey>, deadline: Instant) {
    for clip in survey.unverified.iter().take_while(|_| Instant::now() < deadline) {
        context.library.verify_clip(clip.encoding_hash).await;
    }
}

/// Encodes the pieces that fetches use, most popular clip first, until `deadline` or until the disk is nearly full.
async fn pre_encode_clips(context: &Context, survey: Arc<Survey>, deadline: Instant) {
    let (library, geometry) = (&context.library, context.config.venue.geometry);
    let is_large = |clip: &&OriginClip| clip.size_bytes >= MIN_PRE_ENCODED_BYTES;
    let mut unencoded_count = survey.catalog.iter().filter(is_large).count() as i64;
    let skipped = FxHashSet::from_iter(survey.missing.iter().chain(&survey.unverified).map(|clip| clip.content));
    let clips = survey.catalog.iter().filter(is_large).filter(|clip| !skipped.contains(&clip.content));
    for clip in clips.take(library.max_open_clips) {
        if Instant::now() >= deadline || library.store.count_free_bytes() < 4 * geometry.max_clip_bytes() {
            break;
        }
        let piece_count = geometry.count_source_pieces(clip.size_bytes).map_or(0, count_primary_pieces);
        let pieces: Vec<_> = (0..piece_count).map(|piece| piece as PieceIndex).collect();
        // In two steps, so that a fetch that waits for the encoding does not also wait for the digests.
        let load = |purpose| library.load_pieces(clip.encoding_hash, &pieces, purpose);
        if load(Purpose::Fetch).await.is_ok()
            && let Ok(clip) = load(Purpose::Fill).await
        {
            unencoded_count -= 1;
            // This also covers the blocks that were encoded on demand since the previous pass.
            if clip.has_unsaved_recovery() {
                run_blocking(move || clip.save_recovery()).await;
            }
        }
        tokio::task::yield_now().await;
    }
    context.metrics.unencoded_clips.set(unencoded_count);
}
