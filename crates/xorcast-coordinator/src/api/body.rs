//! Reads request bodies within limits on their size, on the memory of all of them, and on the length of their lists.

use std::fmt;
use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::StatusCode;
use futures_util::StreamExt;
use serde::de::{Deserialize, Deserializer, Error, IgnoredAny, SeqAccess, Visitor};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;
use xorcast_api::server::DrainedBody;
use xorcast_api::{IDEMPOTENCY_KEY_HEADER, MAX_BODY_BYTES};
use xorcast_control::WriteId;
use xorcast_net::HTTP_BODY_TIMEOUT;

use super::error::HttpError;

/// The paths whose bodies grow with the catalog or the seat map, up to [`MAX_BODY_BYTES`].
const BULK_PATHS: [&str; 6] =
    ["/v1/clips", "/v1/takedowns", "/v1/forecast", "/v1/cell-forecasts", "/v1/seats", "/v1/manifests"];
/// Limit on the other bodies. The largest is a configuration with 4,096 radios.
const MAX_SMALL_BODY_BYTES: usize = 2 << 20;
/// This much of each body needs no share of [`BODY_MEMORY`], so bulk writes cannot keep out small ones.
const UNRESERVED_BODY_BYTES: usize = 256 << 10;
/// Limit on lists that can also name clips or versions that have left the catalog.
pub const MAX_LIST_LENGTH: usize = 100_000;

/// Limits the bodies of the process's open requests. Parsing and committing one takes several times its size.
static BODY_MEMORY: BodyMemory = BodyMemory::new(2 * MAX_BODY_BYTES);

struct BodyMemory {
    free_bytes: Semaphore,
    /// Counts the bodies for which `free_bytes` has not sufficed.
    refusal_count: AtomicU64,
}

impl BodyMemory {
    const fn new(byte_count: usize) -> Self {
        Self { free_bytes: Semaphore::const_new(byte_count), refusal_count: AtomicU64::new(0) }
    }
}

/// One body's share of a [`BodyMemory`].
struct Reservation<'a> {
    memory: &'a BodyMemory,
    /// Each is for [`UNRESERVED_BODY_BYTES`].
    permits: Vec<SemaphorePermit<'a>>,
    /// The time of the last permit, and the memory's `refusal_count` at that time.
    last_growth: Option<(Instant, u64)>,
}

impl<'a> Reservation<'a> {
    fn new(memory: &'a BodyMemory) -> Self {
        Self { memory, permits: Vec::new(), last_growth: None }
    }

    /// Covers a body of `byte_count` bytes. Fails for a body that has almost stopped while others have lacked memory.
    fn reserve_bytes(&mut self, byte_count: usize) -> Result<(), HttpError> {
        let refusal_count = self.memory.refusal_count.load(Ordering::Relaxed);
        if self.last_growth.is_some_and(|(time, count)| time.elapsed() > HTTP_BODY_TIMEOUT && refusal_count > count) {
            return Err(HttpError::for_unavailable_service(format_args!(
                "fewer than {UNRESERVED_BODY_BYTES} bytes of the body have arrived in {HTTP_BODY_TIMEOUT:?}, \
                and other writes need its memory"
            )));
        }
        while (self.permits.len() + 1) * UNRESERVED_BODY_BYTES < byte_count {
            let Ok(permit) = self.memory.free_bytes.try_acquire_many(UNRESERVED_BODY_BYTES as u32) else {
                self.memory.refusal_count.fetch_add(1, Ordering::Relaxed);
                return Err(HttpError::for_unavailable_service("other large writes are in progress"));
            };
            self.permits.push(permit);
            self.last_growth = Some((Instant::now(), refusal_count));
        }
        Ok(())
    }
}

/// The memory of a body stays reserved until the last clone is dropped.
#[derive(Clone)]
pub struct ReceivedBody {
    /// The hash of the request, if it has an idempotency key.
    pub write_id: Option<WriteId>,
    _reservation: Arc<Reservation<'static>>,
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
    let announced_bytes = request.body().size_hint().lower();
    let mut parts = DrainedBody::new(std::mem::take(request.body_mut()), request.headers());
    check_size(announced_bytes)?;
    let mut hasher = request.headers().get(IDEMPOTENCY_KEY_HEADER).map(|key| {
        let mut hasher = blake3::Hasher::new();
        hasher.update(format!("{token_id} {} {} {key:?}\n", request.method(), request.uri()).as_bytes());
        hasher
    });
    let mut bytes = Vec::new();
    let mut reservation = Reservation::new(&BODY_MEMORY);
    while let Some(part) = parts.next().await {
        let part =
            part.map_err(|error| HttpError::new(StatusCode::BAD_REQUEST, format!("cannot read the body: {error}")))?;
        check_token()?;
        check_size((bytes.len() + part.len()) as u64)?;
        reservation.reserve_bytes(bytes.len() + part.len())?;
        hasher.iter_mut().for_each(|hasher| _ = hasher.update(&part));
        bytes.extend_from_slice(&part);
    }
    *request.body_mut() = Body::from(bytes);
    let write_id = hasher.and_then(|hasher| hasher.finalize().as_bytes().first_chunk().copied());
    Ok(ReceivedBody { write_id, _reservation: Arc::new(reservation) })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn trickling_body_keeps_its_memory_only_while_no_other_needs_it() {
        let memory = BodyMemory::new(2 * UNRESERVED_BODY_BYTES);
        let mut trickling = Reservation::new(&memory);
        assert!(trickling.reserve_bytes(2 * UNRESERVED_BODY_BYTES + 1).is_ok());
        tokio::time::sleep(2 * HTTP_BODY_TIMEOUT).await;
        assert!(trickling.reserve_bytes(2 * UNRESERVED_BODY_BYTES + 2).is_ok());

        assert!(Reservation::new(&memory).reserve_bytes(UNRESERVED_BODY_BYTES + 1).is_err());
        assert!(trickling.reserve_bytes(2 * UNRESERVED_BODY_BYTES + 3).is_err());
        drop(trickling);
        assert!(Reservation::new(&memory).reserve_bytes(UNRESERVED_BODY_BYTES + 1).is_ok());
    }
}
