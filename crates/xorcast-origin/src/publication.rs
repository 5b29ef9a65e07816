//! A publication in one request. The origin runs the editor's steps on the body, with the caller's token.
//!
//! The write's base revision is from before the caller connected, so that it overrides no later write however long the
//! upload takes (journal/delayed-writes.md). The response closes the connection, because that revision precedes it.

use std::cell::RefCell;
use std::io;
use std::sync::Arc;

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::rejection::QueryRejection;
use axum::extract::{ConnectInfo, Path, Query, RawQuery, State};
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::response::IntoResponse;
use futures_util::TryStreamExt;
use tokio::sync::{Semaphore, oneshot};
use xorcast_api::{ApiError, CONFIRMED_HEADER, ErrorCode, UploadQuery, UploadResult};
use xorcast_editor::{Draft, DraftError, Editor, EditorError, PublicationEvent, parse_clock_duration};
use xorcast_net::{HttpsEndpoint, Token, spawn_detached_thread};
use xorcast_proto::{MediaType, validate_clip_id};
use xorcast_validation::ValidationError;

use crate::context::Context;
use crate::http_error::HttpError;
use crate::upload::check_editor;

/// Each request holds a temporary file of up to a clip's size.
static OPEN_REQUESTS: Semaphore = Semaphore::const_new(16);
/// Each of these can run ffmpeg.
static RUNNING_PUBLICATIONS: Semaphore = Semaphore::const_new(2);

pub async fn publish_body(
    State(context): State<Arc<Context>>,
    ConnectInfo(client): ConnectInfo<HttpsEndpoint>,
    Path(clip_id): Path<String>,
    query: Result<Query<UploadQuery>, QueryRejection>,
    RawQuery(query_text): RawQuery,
    headers: HeaderMap,
    body: Body,
) -> Result<impl IntoResponse, HttpError> {
    check_editor(State(context.clone()), headers.clone()).await?;
    let advice = if query_text.is_some_and(|text| text.contains('+')) { "; in a query, write + as %2B" } else { "" };
    let Query(query) = query.map_err(|error| HttpError::new(error.status(), error.body_text() + advice))?;
    let draft = build_draft(clip_id, &query)?;
    let get_header = |name| headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default();
    let content_type = get_header(header::CONTENT_TYPE);
    if content_type.to_ascii_lowercase().starts_with("multipart/") {
        return Err(HttpError::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "the body is a form; expected the file itself"));
    }
    let token = Token::from(get_header(header::AUTHORIZATION).split_once(' ').unwrap_or_default().1);
    let mut editor = Editor::new(&context.latest_config.borrow(), &token).map_err(create_unavailable_error)?;
    editor.api = editor.api.with_base_revision(client.prior_revision);
    let api = editor.api.clone();
    editor.generates_files = !query.no_generate;
    let editor = if query.allow_single_copy { editor.allow_single_copy() } else { editor };

    let _open_permit =
        OPEN_REQUESTS.try_acquire().map_err(|_| create_unavailable_error("too many publications are open"))?;
    let named_type: MediaType = serde_json::from_value(content_type.into()).unwrap_or_default();
    let (file_name, mut copies) = (format!("body.{}", named_type.get_extension()), editor.create_local_copies());
    let (announced_bytes, chunks) = (body.size_hint().lower(), body.into_data_stream().map_err(io::Error::other));
    let file = copies.save_stream(&file_name, announced_bytes, chunks).await.map_err(convert_body_error)?;
    // Both `curl -d` and `--data-binary` send this type, and the former removes line breaks and zero bytes.
    if content_type.to_ascii_lowercase().starts_with("application/x-www-form-urlencoded") && is_opaque(&file).await {
        let cause = "the body has the type of a form, and is no known media; send the file with `curl -T`, not `-d`";
        return Err(HttpError::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, cause));
    }

    let running_permit = RUNNING_PUBLICATIONS.acquire().await;
    let (mut sender, receiver) = oneshot::channel();
    // The editor's checks block, so they get their own thread and runtime.
    let run_publication = move || {
        let (_permit, draft) = (running_permit, Draft { file: Some(file.clone()), ..draft });
        let rename_files =
            |text: &str| copies.remove_directory_names(&text.replace(&*file.to_string_lossy(), "the request body"));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let result = runtime.map_err(create_unavailable_error).and_then(|runtime| {
            runtime.block_on(async {
                tokio::select! {
                    result = publish_draft(&editor, draft, query.allow_type_change, rename_files) => result,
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

fn build_draft(clip_id: String, query: &UploadQuery) -> Result<Draft, HttpError> {
    validate_clip_id(&clip_id).map_err(create_input_error)?;
    Ok(Draft {
        clip_id,
        title: query.title.clone(),
        forecast_weight: query.forecast_weight,
        duration: query.duration.as_deref().map(parse_clock_duration).transpose().map_err(create_input_error)?,
        metadata: query.metadata.as_deref().map(str::parse).transpose().map_err(create_input_error)?,
        available_from: query.available_from,
        expires_at: query.expires_at,
        allows_shorter: Some(query.allow_shorter),
        ..Draft::default()
    })
}

/// `rename_files` replaces the temporary paths in a message.
async fn publish_draft(
    editor: &Editor,
    draft: Draft,
    allows_type_change: bool,
    rename_files: impl Fn(&str) -> String,
) -> Result<UploadResult, HttpError> {
    let warnings = RefCell::new(Vec::new());
    let record_warning = |event| {
        if let PublicationEvent::Warning(text) = event {
            warnings.borrow_mut().push(rename_files(&text));
        }
    };
    let result = editor.commit_drafts(vec![draft], &[], allows_type_change, Default::default(), record_warning).await;
    let clip = result.map_err(|error| convert_editor_error(&error, rename_files(&error.to_string())))?.pop();
    let clip = clip.ok_or_else(|| create_unavailable_error("the replica has returned no clip"))?;
    let mut warnings = [warnings.into_inner(), editor.list_origin_warnings()].concat();
    warnings.extend(editor.api.get_confirmation_warning().map(str::to_owned));
    Ok(UploadResult { clip, warnings })
}

fn create_unavailable_error(cause: impl ToString) -> HttpError {
    HttpError::new(StatusCode::SERVICE_UNAVAILABLE, cause)
}

fn create_input_error(cause: impl ToString) -> HttpError {
    HttpError::new(StatusCode::UNPROCESSABLE_ENTITY, cause)
}

fn convert_body_error(error: io::Error) -> HttpError {
    let status = match error.kind() {
        io::ErrorKind::FileTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
        io::ErrorKind::StorageFull => StatusCode::INSUFFICIENT_STORAGE,
        io::ErrorKind::Other => StatusCode::BAD_REQUEST,
        _ => StatusCode::INTERNAL_SERVER_ERROR,
    };
    HttpError::new(status, format!("cannot store the body: {error}"))
}

fn convert_editor_error(error: &EditorError, message: String) -> HttpError {
    let (status, code) = match error {
        EditorError::Api(ApiError::Rejected { status, code, .. }) => (*status, *code),
        EditorError::Api(_) | EditorError::Origin(_) => (503, None),
        EditorError::LaterTakedown(_) | EditorError::LaterRepublication(_) | EditorError::LaterReplacement(_) => {
            (409, Some(ErrorCode::VersionConflict))
        }
        EditorError::Clip { cause, .. } => match **cause {
            DraftError::Transfer(_) | DraftError::TemporaryFile(_) => (503, None),
            DraftError::Validation(ValidationError::Shorter { .. }) => (422, Some(ErrorCode::ShorterReplacement)),
            DraftError::Validation(ValidationError::TypeChange { .. }) => (422, Some(ErrorCode::TypeChange)),
            _ => (422, None),
        },
        _ => (422, None),
    };
    // The query's parameters are named like the command's options.
    let rename_option =
        |text: String, name: &str| text.replace(&format!("--{name}"), &format!("{}=true", name.replace('-', "_")));
    let message = ["allow-shorter", "allow-type-change", "allow-single-copy"].into_iter().fold(message, rename_option);
    HttpError::new(StatusCode::from_u16(status).unwrap_or(StatusCode::BAD_GATEWAY), message).with_code(code)
}
