//! The audit log: one line for each write and each backup, with the token that requested it and the values.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use axum::extract::Request;
use axum::http::{HeaderValue, header};
use axum::middleware::Next;
use axum::response::Response;
use xorcast_api::{CONFIRMED_HEADER, ClipDetails};
use xorcast_control::Command;
use xorcast_net::Claims;

use crate::confirmation::confirm_staff_write;
use crate::context::Context;

/// What a request changes or reads. A handler gets it as an extension.
#[derive(Clone, Default)]
pub struct AuditEntry {
    description: Arc<OnceLock<String>>,
    has_written: Arc<AtomicBool>,
}

impl AuditEntry {
    /// The first description of a request is kept.
    pub fn describe_request(&self, description: String) {
        drop(self.description.set(description));
    }

    /// Records that the request, or an earlier attempt of it, has changed the replicated state.
    pub fn record_write(&self) {
        self.has_written.store(true, Ordering::Relaxed);
    }
}

/// Runs the handler in a task of its own, so that a client that disconnects cannot keep its write out of the log.
/// The response to a write waits for its confirmation.
pub async fn run_audited_request(context: Arc<Context>, claims: Claims, mut request: Request, next: Next) -> Response {
    let (method, uri, entry) = (request.method().clone(), request.uri().clone(), AuditEntry::default());
    request.extensions_mut().insert(entry.clone());
    let task = tokio::spawn(async move {
        let mut response = next.run(request).await;
        let mut is_confirmed = None;
        if response.status().is_success() && entry.has_written.load(Ordering::Relaxed) {
            let value =
                *is_confirmed.insert(confirm_staff_write(&context.surveys, &context.venue, &context.raft).await);
            response
                .headers_mut()
                .insert(CONFIRMED_HEADER, HeaderValue::from_static(if value { "true" } else { "false" }));
        }
        // A change that is waiting has done nothing, and is repeated.
        if !response.headers().contains_key(header::RETRY_AFTER) {
            let (status, details) = (response.status().as_u16(), entry.description.get().map(tracing::field::display));
            let message = if method.is_safe() { "API read" } else { "API write" };
            tracing::info!(%method, path = uri.path(), status, is_confirmed, token_id = claims.id, details, "{message}");
        }
        response
    });
    match task.await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(response) => response,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and drops this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}

/// Users' text is quoted and escaped, so that it cannot forge a line.
pub fn describe_command(command: &Command) -> Option<String> {
    let join_items = |verb: &str, items: Vec<String>| format!("{verb} {}", items.join(", "));
    Some(match command {
        Command::ChangePhase(phase) => format!("set the phase to {}", phase.as_str()),
        Command::SetPeering(is_enabled) => format!("set peering to {is_enabled}"),
        Command::ResumeTokenRenewal => "resume the renewal of phone tokens without an issuer".to_owned(),
        Command::ImportSeats(seats) => {
            let hash = xorcast_coding::hash_bytes(&xorcast_proto::wire::encode_message(seats));
            format!("import {} seats with hash {}", seats.len(), xorcast_coding::format_hash(&hash))
        }
        Command::ImportSeatsWithChannels { seats, channels } => {
            let hash = xorcast_coding::hash_bytes(&xorcast_proto::wire::encode_message(&(seats, channels)));
            format!("import {} seats and their channels with hash {}", seats.len(), xorcast_coding::format_hash(&hash))
        }
        Command::TakeDown { clip_ids } => format!("take down {clip_ids:?}"),
        Command::SetCellForecasts(weights) => {
            let hash = xorcast_coding::hash_bytes(&xorcast_proto::wire::encode_message(weights));
            format!("set {} weights of cells with hash {}", weights.len(), xorcast_coding::format_hash(&hash))
        }
        Command::SetForecast(clips) => join_items(
            "set the weight of",
            clips.iter().map(|clip| format!("{:?} to {}", clip.clip_id, clip.forecast_weight)).collect(),
        ),
        Command::Publish(clips) => {
            let describe_clip = |clip: &xorcast_api::Publication| {
                let hash = xorcast_coding::format_hash(&clip.manifest.payload.clip_hash);
                let weight = clip.forecast_weight.map(|weight| format!(" weight {weight}")).unwrap_or_default();
                format!("{:?} hash {hash}{weight}{}", clip.clip_id, describe_details(&clip.details))
            };
            join_items("publish", clips.iter().map(describe_clip).collect())
        }
        Command::UpdateClips(clips) => {
            let describe_clip = |clip: &xorcast_api::ClipUpdate| {
                let segments = if clip.manifest.is_some() { " segments" } else { "" };
                format!("{:?} version {}{segments}{}", clip.clip_id, clip.version, describe_details(&clip.details))
            };
            join_items("update", clips.iter().map(describe_clip).collect())
        }
        Command::ReplaceSignatures(manifests) => format!("replace the signatures of {} manifests", manifests.len()),
        _ => return None,
    })
}

fn describe_details(details: &ClipDetails) -> String {
    let low_hash = details.low_rendition.as_ref().map(|low| &low.manifest.payload.clip_hash);
    let parts = [
        details.media_type.map(|media_type| format!(" type {media_type:?}")),
        details.title.as_ref().map(|title| format!(" title {title:?}")),
        details.poster.as_ref().map(|poster| format!(" poster of {} bytes", poster.data.len())),
        details
            .subtitles
            .as_ref()
            .map(|files| format!(" subtitles {:?}", Vec::from_iter(files.iter().map(|file| &file.language)))),
        details.metadata.as_ref().map(|metadata| format!(" metadata {:?}", metadata.as_str())),
        details.available_from.map(|time| format!(" available from {time}")),
        details.expires_at.map(|time| format!(" expires at {time}")),
        low_hash.map(|hash| format!(" low rendition {}", xorcast_coding::format_hash(hash))),
    ];
    parts.into_iter().flatten().collect()
}
