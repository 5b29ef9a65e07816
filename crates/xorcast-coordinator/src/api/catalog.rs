//! The editor's handlers.

use axum::Json;
use axum::extract::State;
use xorcast_api::{Clip, Forecast, Publication};
use xorcast_coding::verify_manifest;
use xorcast_control::{ClipVersion, Command, Response};
use xorcast_net::ClusterConfig;

use super::committer::Committer;
use super::error::HttpError;
use super::{ContextState, JsonResult, query_state};

pub async fn list_clips(State(context): ContextState) -> JsonResult<Vec<Clip>> {
    query_state(context, |context, state| state.list_clips(&context.config.venue)).await
}

pub async fn publish_clips(
    State(context): ContextState,
    committer: Committer,
    Json(publications): Json<Vec<Publication>>,
) -> JsonResult<Vec<Clip>> {
    for publication in &publications {
        let describe_error = |cause| HttpError::for_invalid_input(format!("clip {:?}: {cause}", publication.clip_id));
        check_manifest(&context.config, publication).map_err(describe_error)?;
        tokio::task::coop::consume_budget().await;
    }
    let clip_ids: Vec<_> = publications.iter().map(|publication| publication.clip_id.clone()).collect();
    let Response::Published(versions) = committer.commit_command(Command::Publish(publications)).await? else {
        unreachable!("the response to Publish is Published or Rejected");
    };
    query_state(context, |context, state| {
        // The response names the version that this request published, even if another editor has replaced it since.
        let describe_clip = |(clip_id, ClipVersion { content, version, manifest }): (String, _)| {
            let current = state.get_clip(&context.config.venue, &clip_id).filter(|clip| clip.content == content);
            let (size_bytes, clip_hash) = (manifest.payload.size_bytes, manifest.payload.clip_hash);
            let (forecast_weight, stored_fraction, holder_count) = Default::default();
            current.unwrap_or(Clip {
                clip_id,
                version,
                content,
                size_bytes,
                clip_hash,
                encoding_hash: xorcast_coding::hash_encoding(&manifest.payload),
                forecast_weight,
                stored_fraction,
                holder_count,
            })
        };
        clip_ids.into_iter().zip(versions).map(describe_clip).collect()
    })
    .await
}

fn check_manifest(config: &ClusterConfig, publication: &Publication) -> Result<(), String> {
    let signed = &publication.manifest;
    let manifest = verify_manifest(&config.trust.origin_key, signed, &xorcast_coding::hash_encoding(&signed.payload));
    match manifest.map_err(|error| error.to_string())?.geometry {
        geometry if geometry == config.venue.geometry => Ok(()),
        geometry => Err(format!("the manifest has {geometry:?}; the venue has {:?}", config.venue.geometry)),
    }
}

pub async fn take_down_clips(committer: Committer, Json(clip_ids): Json<Vec<String>>) -> JsonResult<()> {
    committer.commit_command(Command::TakeDown { clip_ids }).await.map(|_| Json(()))
}

pub async fn set_forecast(committer: Committer, Json(forecast): Json<Vec<Forecast>>) -> JsonResult<()> {
    committer.commit_command(Command::SetForecast(forecast)).await.map(|_| Json(()))
}
