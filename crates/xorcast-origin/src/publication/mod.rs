//! A publication in one request. The origin runs the editor's steps on the body, with the caller's token.
//!
//! The write has the request's base revision and idempotency key, so it applies once, and overrides no later write
//! however long the upload takes (journal/delayed-writes.md).

mod error;
mod request;

use std::cell::RefCell;
use std::io;
use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::{Path, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri, header};
use axum::response::IntoResponse;
use axum::{Extension, Json};
use futures_util::TryStreamExt;
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};
use xorcast_api::server::DrainedBody;
use xorcast_api::{CONFIRMED_HEADER, Clip, IDEMPOTENCY_KEY_HEADER, UploadResult};
use xorcast_editor::{Draft, Editor, EditorError, PublicationEvent};
use xorcast_net::{BaseRevision, Token, spawn_detached_thread};
use xorcast_proto::MediaType;

use self::error::{convert_body_error, convert_editor_error, create_unavailable_error};
use self::request::{build_draft, get_base_revision, get_header, parse_query, require_whole_file};
use crate::context::Context;
use crate::http_error::HttpError;
use crate::upload::check_editor;

/// Each request holds a temporary file of up to a clip's size, until its commit.
static OPEN_REQUESTS: Semaphore = Semaphore::const_new(16);
/// Each of these checks, uploads and commits its file, and can run ffmpeg for a poster.
static RUNNING_PUBLICATIONS: Semaphore = Semaphore::const_new(2);
/// The committed requests that keep their temporary file for a low rendition. A further one stays in [`OPEN_REQUESTS`].
static PENDING_TRANSCODINGS: Semaphore = Semaphore::const_new(16);
static RUNNING_TRANSCODINGS: Semaphore = Semaphore::const_new(2);

/// What a publication holds until its commit.
struct Permits {
    open: SemaphorePermit<'static>,
    running: SemaphorePermit<'static>,
}

impl Permits {
    /// Makes room for other publications, and waits until ffmpeg may run.
    async fn begin_transcoding(self) -> [SemaphorePermit<'static>; 2] {
        let Self { open, running } = self;
        drop(running);
        let pending = acquire_permit(&PENDING_TRANSCODINGS).await;
        drop(open);
        [pending, acquire_permit(&RUNNING_TRANSCODINGS).await]
    }
}

async fn acquire_permit(semaphore: &'static Semaphore) -> SemaphorePermit<'static> {
    semaphore.acquire().await.expect("no semaphore is closed")
}

pub async fn publish_body(
    State(context): State<Arc<Context>>,
    Extension(connection_revision): Extension<BaseRevision>,
    Path(clip_id): Path<String>,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<impl IntoResponse, HttpError> {
    let announced_bytes = body.size_hint().lower();
    let body = DrainedBody::new(body, &headers);
    check_editor(State(context.clone()), headers.clone()).await?;
    let query = parse_query(&uri)?;
    let draft = build_draft(clip_id, &query)?;
    require_whole_file(&headers)?;
    let base_revision = get_base_revision(&headers, &connection_revision)?;
    let token = Token::from(get_header(&headers, header::AUTHORIZATION).split_once(' ').unwrap_or_default().1);
    let mut editor = Editor::new(&context.latest_config.borrow(), &token).map_err(create_unavailable_error)?;
    editor.api = editor.api.with_base_revision(base_revision);
    editor.generates_files = !query.no_generate;
    let mut editor = if query.allow_single_copy { editor.allow_single_copy() } else { editor };

    let open_permit =
        OPEN_REQUESTS.try_acquire().map_err(|_| create_unavailable_error("too many publications are open"))?;
    let content_type = get_header(&headers, header::CONTENT_TYPE);
    let named_type: MediaType = serde_json::from_value(content_type.into()).unwrap_or_default();
    let file_name = format!("body.{}", named_type.get_extension());
    let mut copies = editor.create_local_copies();
    // As at a replica, a key names one write only together with the rest of its request.
    let mut key_hasher = headers.get(IDEMPOTENCY_KEY_HEADER).map(|key| {
        let mut hasher = Box::new(blake3::Hasher::new());
        hasher.update(format!("{:?} {:?} {key:?}\n", uri.path(), uri.query()).as_bytes());
        hasher
    });
    let chunks = body.inspect_ok(|chunk| key_hasher.iter_mut().for_each(|hasher| _ = hasher.update(chunk)));
    let file = copies.save_stream(&file_name, announced_bytes, chunks.map_err(io::Error::other)).await;
    let file = file.map_err(convert_body_error)?;
    if let Some(hasher) = key_hasher {
        let key = hasher.finalize().to_hex().as_str().try_into().expect("digits are valid in a header");
        editor.api = editor.api.with_publication_key(key);
    }
    // Both `curl -d` and `--data-binary` send this type, and the former removes line breaks and zero bytes.
    if content_type.to_ascii_lowercase().starts_with("application/x-www-form-urlencoded") && is_opaque(&file).await {
        let cause = "the body has the type of a form, and is no known media; send the file with `curl -T`, not `-d`";
        return Err(HttpError::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, cause));
    }

    let permits = Permits { open: open_permit, running: acquire_permit(&RUNNING_PUBLICATIONS).await };
    let api = editor.api.clone();
    let (mut sender, receiver) = oneshot::channel();
    // The editor's checks block, so they get their own thread and runtime.
    let run_publication = move || {
        let draft = Draft { file: Some(file.clone()), ..draft };
        let rename_files =
            |text: &str| copies.remove_directory_names(&text.replace(&*file.to_string_lossy(), "the request body"));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let result = runtime.map_err(create_unavailable_error).and_then(|runtime| {
            runtime.block_on(async {
                tokio::select! {
                    result = publish_draft(&editor, draft, query.allow_type_change, permits, rename_files) => result,
                    () = sender.closed() => Err(create_unavailable_error("the client has left")),
                }
            })
        });
        _ = sender.send(result);
    };
    spawn_detached_thread("publication", run_publication).map_err(create_unavailable_error)?;
    let result = receiver.await.map_err(create_unavailable_error)?;
    let confirmation =
        result.is_ok().then(|| [(CONFIRMED_HEADER, api.get_confirmation_warning().is_none().to_string())]);
    // A client's next request can follow a write at a replica, which a kept connection would count as a later one.
    Ok(([(header::CONNECTION, "close")], confirmation, result.map(Json)))
}

pub async fn reject_method(method: Method) -> HttpError {
    HttpError::new(StatusCode::METHOD_NOT_ALLOWED, format!("the method is {method}; expected PUT"))
}

/// The editor's checks report a file that cannot be read.
async fn is_opaque(path: &std::path::Path) -> bool {
    let path = path.to_owned();
    let identify_file = move || xorcast_media::identify_media(&mut std::fs::File::open(path)?, None);
    matches!(tokio::task::spawn_blocking(identify_file).await, Ok(Ok(MediaType::Opaque)))
}

/// `rename_files` replaces the temporary paths in a message.
async fn publish_draft(
    editor: &Editor,
    draft: Draft,
    allows_type_change: bool,
    permits: Permits,
    rename_files: impl Fn(&str) -> String,
) -> Result<UploadResult, HttpError> {
    let convert_error = |error: EditorError| convert_editor_error(&error, rename_files(&error.to_string()));
    let warnings = RefCell::new(Vec::new());
    let record_warning = |event| {
        if let PublicationEvent::Warning(text) = event {
            warnings.borrow_mut().push(rename_files(&text));
        }
    };
    let mut clips = match find_finished_attempt(editor).await.map_err(convert_error)? {
        Some(clips) => clips,
        None => {
            let permit = permits.begin_transcoding();
            let commit = editor.commit_and_transcode(
                vec![draft],
                &[],
                allows_type_change,
                Default::default(),
                record_warning,
                permit,
            );
            commit.await.map_err(convert_error)?
        }
    };
    let clip = clips.pop().ok_or_else(|| {
        let cause = "an earlier attempt of this request has taken effect, but its response is no longer stored";
        HttpError::new(StatusCode::CONFLICT, cause)
    })?;
    let mut warnings = [warnings.into_inner(), editor.list_origin_warnings()].concat();
    warnings.extend(editor.api.get_confirmation_warning().map(str::to_owned));
    Ok(UploadResult { clip, warnings })
}

/// Returns the result of an earlier attempt, unless that can have ended before its low rendition. The commit of this
/// attempt then changes nothing, and the transcoding follows.
async fn find_finished_attempt(editor: &Editor) -> Result<Option<Vec<Clip>>, EditorError> {
    let Some(clips) = editor.api.find_applied_publication().await? else { return Ok(None) };
    let is_same_file = |listed: &Clip| clips.iter().any(|clip| clip.content == listed.content);
    Ok(match editor.api.list_clips().await?.into_iter().find(is_same_file) {
        Some(listed) if listed.low_rendition.is_none() && editor.generates_files => None,
        Some(listed) => Some(vec![listed]),
        None => Some(clips),
    })
}
