//! The operator's handlers.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use bytes::Bytes;
use xorcast_api::{IssuedToken, Phase, SeatImport, TokenRequest, TokenScope};
use xorcast_control::Command;
use xorcast_csv::{CsvError, CsvReader, normalize_id};
use xorcast_net::{Claims, Scope, Token};
use xorcast_proto::CellId;

use super::committer::Committer;
use super::error::HttpError;
use super::{ContextState, JsonResult, query_state};

const MAX_SEAT_COUNT: usize = 500_000;
const MAX_SEAT_BYTES: usize = 100;
const MAX_TOKEN_LIFETIME_S: u64 = 10 * 365 * 24 * 3600;

pub async fn set_phase(committer: Committer, Json(phase): Json<Phase>) -> JsonResult<()> {
    committer.commit_command(Command::SetPhase(phase)).await.map(|_| Json(()))
}

pub async fn set_peering(committer: Committer, Json(is_enabled): Json<bool>) -> JsonResult<()> {
    committer.commit_command(Command::SetPeering(is_enabled)).await.map(|_| Json(()))
}

pub async fn list_seats(State(context): ContextState) -> JsonResult<BTreeMap<String, CellId>> {
    query_state(context, |_, state| state.get_seats().clone()).await
}

pub async fn import_seats(State(context): ContextState, committer: Committer, body: Bytes) -> JsonResult<SeatImport> {
    let cell_count = context.config.venue.cell_count;
    let parse_task = tokio::task::spawn_blocking(move || parse_seats(&body, cell_count));
    let seats = parse_task.await.map_err(HttpError::for_unavailable_service)?.map_err(HttpError::for_invalid_input)?;
    if seats.is_empty() {
        return Err(HttpError::for_invalid_input("the seat map has no rows below its header"));
    }
    committer.commit_command(Command::ImportSeats(seats)).await?;
    query_state(context, move |_, state| {
        let mut seat_counts = vec![0; cell_count as usize];
        state.get_seats().values().for_each(|cell| seat_counts[cell.0 as usize] += 1);
        SeatImport { seat_counts }
    })
    .await
}

fn parse_seats(csv_bytes: &[u8], cell_count: u32) -> Result<Vec<(String, CellId)>, CsvError> {
    let mut row_count = 0;
    CsvReader::new(csv_bytes, "the seat map", &["seat", "cell"])?.reject_totals("seat", "cell").map_rows(|row| {
        let (seat, cell): (String, u32) = (row.parse_field("seat")?, row.parse_field("cell")?);
        row_count += 1;
        let problem = if cell >= cell_count {
            format!("cell {cell} does not exist; the venue has {cell_count} cells, numbered from 0")
        } else if seat.len() > MAX_SEAT_BYTES {
            format!("the seat has {} bytes; the limit is {MAX_SEAT_BYTES}", seat.len())
        } else if seat.contains(char::is_control) {
            format!("the seat {seat:?} has a control character")
        } else if row_count > MAX_SEAT_COUNT {
            format!("the limit is {MAX_SEAT_COUNT} seats")
        } else {
            return Ok((normalize_id(&seat), CellId(cell)));
        };
        Err(row.make_error(problem))
    })
}

pub async fn issue_token(State(context): ContextState, Json(request): Json<TokenRequest>) -> JsonResult<IssuedToken> {
    let TokenRequest { scope, lifetime_s, phone_id, seat } = request;
    if !(1..=MAX_TOKEN_LIFETIME_S).contains(&lifetime_s) {
        return Err(HttpError::for_invalid_input(format!(
            "lifetime_s is {lifetime_s}; expected 1 to {MAX_TOKEN_LIFETIME_S}"
        )));
    }
    let scope = match scope {
        TokenScope::Phone => {
            Scope::Phone(phone_id.ok_or_else(|| HttpError::for_invalid_input("a phone token needs a phone_id"))?)
        }
        _ if phone_id.is_some() || seat.is_some() => {
            return Err(HttpError::for_invalid_input("only a phone token can have a phone_id or a seat"));
        }
        TokenScope::Operator => Scope::Operator,
        TokenScope::Editor => Scope::Editor,
        TokenScope::Viewer => Scope::Viewer,
        TokenScope::Origin => Scope::Origin,
    };
    let find_cell = |seat: String| {
        let cell = context.venue.read_state().get_seats().get(&normalize_id(&seat)).copied();
        cell.ok_or_else(|| HttpError::for_invalid_input(format!("seat {seat:?} is not in the seat map")))
    };
    let ticket_cell = seat.map(find_cell).transpose()?;
    let claims = Claims::new(scope, Duration::from_secs(lifetime_s));
    tracing::info!(token_id = claims.id, ?scope, lifetime_s, "issued a token");
    let token = Token::issue(claims, &context.secrets.token_key).as_str().to_owned();
    Ok(Json(IssuedToken {
        token,
        token_id: claims.id,
        expires_at_unix_s: claims.expires_at.0 / 1_000_000,
        ticket_cell,
    }))
}

pub async fn revoke_token(committer: Committer, Path(token_id): Path<u64>) -> JsonResult<()> {
    committer.commit_command(Command::RevokeToken { token_id }).await.map(|_| Json(()))
}

pub async fn create_backup(State(context): ContextState) -> Result<Vec<u8>, HttpError> {
    context.raft.create_backup().await.map_err(HttpError::for_unavailable_service)
}
