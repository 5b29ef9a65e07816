//! Reads request bodies within limits on their size, on the memory of all of them, and on the length of their lists.

use std::fmt;
use std::marker::PhantomData;
use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::StatusCode;
use futures_util::StreamExt;
use serde::de::{Deserialize, Deserializer, Error, IgnoredAny, SeqAccess, Visitor};
use tokio::sync::{Semaphore, SemaphorePermit};
use xorcast_api::{IDEMPOTENCY_KEY_HEADER, MAX_BODY_BYTES};
use xorcast_control::WriteId;

use super::error::HttpError;

/// The paths whose bodies grow with the catalog or the seat map, up to [`MAX_BODY_BYTES`].
const BULK_PATHS: [&str; 6] =
    ["/v1/clips", "/v1/takedowns", "/v1/forecast", "/v1/cell-forecasts", "/v1/seats", "/v1/manifests"];
/// Limit on the other bodies. The largest is a configuration with 4,096 radios.
const MAX_SMALL_BODY_BYTES: usize = 2 << 20;
/// This much of each body needs no share of [`FREE_BODY_BYTES`], so bulk writes cannot keep out small ones.
const UNRESERVED_BODY_BYTES: usize = 256 << 10;
/// Limit on lists that can also name clips or versions that have left the catalog.
pub const MAX_LIST_LENGTH: usize = 100_000;

/// Limits the bodies of the process's open requests. Parsing and committing one takes several times its size.
static FREE_BODY_BYTES: Semaphore = Semaphore::const_new(2 * MAX_BODY_BYTES);

/// The memory of a body stays reserved until the last clone is dropped.
#[derive(Clone)]
pub struct ReceivedBody {
    /// The hash of the request, if it has an idempotency key.
    pub write_id: Option<WriteId>,
    _permits: Arc<Vec<SemaphorePermit<'static>>>,
}

/// Reads the body of `request` into memory. `check_token` runs after each part, and an error from it ends the request.
pub async fn receive_body(
    request: &mut Request,
    token_id: u64,
    check_token: impl Fn() -> Result<(), HttpError>,
) -> Result<ReceivedBody, HttpError> {
    let max_bytes = if BULK_PATHS.contains(&request.uri().path()) { MAX_BODY_BYTES } else { MAX_SMALL_BODY_BYTES };
    let check_size = |byte_count: u64| match byte_count <= max_bytes as u64 {
        true => Ok(()),
        false => Err(HttpError::new(
            StatusCode::PAYLOAD_TOO_LARGE,
            format!("the request body has {byte_count} bytes; the limit is {max_bytes}"),
        )),
    };
    check_size(request.body().size_hint().lower())?;
    let mut hasher = request.headers().get(IDEMPOTENCY_KEY_HEADER).map(|key| {
        let mut hasher = blake3::Hasher::new();
        hasher.update(format!("{token_id} {} {} {key:?}\n", request.method(), request.uri()).as_bytes());
        hasher
    });
    let (mut parts, mut bytes, mut permits) =
        (std::mem::take(request.body_mut()).into_data_stream(), Vec::new(), Vec::new());
    let mut reserved_bytes = UNRESERVED_BODY_BYTES;
    while let Some(part) = parts.next().await {
        let part =
            part.map_err(|error| HttpError::new(StatusCode::BAD_REQUEST, format!("cannot read the body: {error}")))?;
        check_token()?;
        check_size((bytes.len() + part.len()) as u64)?;
        while reserved_bytes < bytes.len() + part.len() {
            let permit = FREE_BODY_BYTES.try_acquire_many(UNRESERVED_BODY_BYTES as u32);
            permits.push(permit.map_err(|_| HttpError::for_unavailable_service("other large writes are in progress"))?);
            reserved_bytes += UNRESERVED_BODY_BYTES;
        }
        hasher.iter_mut().for_each(|hasher| _ = hasher.update(&part));
        bytes.extend_from_slice(&part);
    }
    *request.body_mut() = Body::from(bytes);
    let write_id = hasher.and_then(|hasher| hasher.finalize().as_bytes().first_chunk().copied());
    Ok(ReceivedBody { write_id, _permits: Arc::new(permits) })
}

/// A JSON array whose parser stops after `MAX_LENGTH` elements.
pub struct BoundedList<T, const MAX_LENGTH: usize>(pub Vec<T>);

impl<'de, T: Deserialize<'de>, const MAX_LENGTH: usize> Deserialize<'de> for BoundedList<T, MAX_LENGTH> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(ListVisitor::<T, MAX_LENGTH>(PhantomData)).map(Self)
    }
}

struct ListVisitor<T, const MAX_LENGTH: usize>(PhantomData<T>);

impl<'de, T: Deserialize<'de>, const MAX_LENGTH: usize> Visitor<'de> for ListVisitor<T, MAX_LENGTH> {
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a sequence")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<T>, A::Error> {
        let elements = std::iter::from_fn(|| sequence.next_element().transpose());
        let elements = elements.take(MAX_LENGTH).collect::<Result<Vec<_>, _>>()?;
        if elements.len() == MAX_LENGTH && sequence.next_element::<IgnoredAny>()?.is_some() {
            return Err(A::Error::custom(format_args!("the array has too many elements; the limit is {MAX_LENGTH}")));
        }
        Ok(elements)
    }
}
