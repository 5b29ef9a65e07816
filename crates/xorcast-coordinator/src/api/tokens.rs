//! The handlers that issue, list and revoke tokens.

use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use serde::Deserialize;
use xorcast_api::{
    IssuedToken, MAX_TOKEN_LIFETIME_S, Revocation, StaffToken, TokenRenewal, TokenRequest, TokenScope,
    get_phone_group_id,
};
use xorcast_control::{Command, CommandLevel, Response, derive_token_id};
use xorcast_csv::normalize_id;
use xorcast_net::{Claims, Scope, Token, get_timestamp};
use xorcast_proto::Timestamp;

use super::committer::Committer;
use super::error::HttpError;
use super::handler::{ContextState, JsonResult, fetch_survey, wait_for_commit};
use super::origins::{create_unobserved_error, list_unobserved_origins};
use crate::context::Context;
use crate::origin_tokens::TOKEN_REMEDY;

#[derive(Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RevocationQuery {
    #[serde(default)]
    keep_phone_tokens: bool,
}

fn to_unix_seconds(time: Timestamp) -> u64 {
    time.0 / 1_000_000
}

pub async fn issue_token(
    State(context): ContextState,
    Extension(caller): Extension<Claims>,
    committer: Committer,
    Json(request): Json<TokenRequest>,
) -> JsonResult<IssuedToken> {
    let TokenRequest { scope, lifetime_s, phone_id, seat } = request;
    if scope != TokenScope::Phone {
        caller.require_scope(Scope::Operator)?;
    }
    if !(1..=MAX_TOKEN_LIFETIME_S).contains(&lifetime_s) {
        return Err(HttpError::for_invalid_input(format!(
            "lifetime_s is {lifetime_s}; expected 1 to {MAX_TOKEN_LIFETIME_S}"
        )));
    }
    let claimed_scope = match scope {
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
        TokenScope::PhoneIssuer => Scope::PhoneIssuer,
        TokenScope::Backup => Scope::Backup,
    };
    let find_cell = |seat: String| {
        let cell = context.venue.read_state().get_seats().get(&normalize_id(&seat)).copied();
        cell.ok_or_else(|| HttpError::for_invalid_input(format!("seat {seat:?} is not in the seat map")))
    };
    let find_channel = |seat: &String| context.venue.read_state().get_seat_channels().get(&normalize_id(seat)).copied();
    let ticket_channel = seat.as_ref().and_then(find_channel);
    let ticket_cell = seat.map(find_cell).transpose()?;
    let mut claims = Claims::new(claimed_scope, Duration::from_secs(lifetime_s));
    claims.group_id = (scope == TokenScope::Phone).then(|| get_phone_group_id(caller.id));
    // All attempts of a request share one ID, so that it is listed once, and one revocation covers them all.
    if let Some(write_id) = committer.conditions.write_id {
        claims.id = derive_token_id(write_id);
    }
    // They also share the time of the first, so that each gets the same token.
    let records_phone = *context.venue.command_level.lock() >= CommandLevel::VERSION_0_6;
    let command = match phone_id.filter(|_| records_phone) {
        Some(phone) => Command::RecordPhoneTokenRequest { token_id: claims.id, phone, now: get_timestamp() },
        None => Command::RecordTokenRequest { token_id: claims.id, now: get_timestamp() },
    };
    let issued_at = match wait_for_commit(context.proposer.commit_command(&command)).await? {
        Response::TokenIssuedAt(issued_at) => issued_at,
        Response::Rejected(error) => return Err(error.into()),
        _ => unreachable!("the response to a token request is TokenIssuedAt or Rejected"),
    };
    claims.expires_at = issued_at + Duration::from_secs(lifetime_s);
    let (token_id, expires_at_unix_s) = (claims.id, to_unix_seconds(claims.expires_at));
    committer.audit_entry.describe_request(format!("issue token {token_id} of {claimed_scope:?} for {lifetime_s} s"));
    if scope != TokenScope::Phone {
        let issued_at_unix_s = expires_at_unix_s - lifetime_s;
        let token = StaffToken { token_id, scope, issuer_token_id: caller.id, issued_at_unix_s, expires_at_unix_s };
        let signer = context.secrets.token_key.verifying_key().to_bytes();
        committer.commit_command(Command::RecordToken { token, signer }).await?;
    }
    let token = Token::issue(claims, &context.secrets.token_key).as_str().to_owned();
    Ok(Json(IssuedToken { token, token_id, expires_at_unix_s, ticket_cell, ticket_channel }))
}

pub async fn get_renewal(State(context): ContextState) -> Json<TokenRenewal> {
    crate::attendance::wait_for_attendance(&context).await;
    Json(context.venue.read_state().get_token_renewal())
}

pub async fn resume_renewal(State(context): ContextState, committer: Committer) -> JsonResult<TokenRenewal> {
    committer.commit_command(Command::ResumeTokenRenewal).await?;
    Ok(get_renewal(State(context)).await)
}

pub async fn list_tokens(State(context): ContextState) -> JsonResult<Vec<StaffToken>> {
    let token_key = context.configs.get_latest().trust.token_key;
    Ok(Json(context.venue.read_state().list_valid_tokens(to_unix_seconds(get_timestamp()), &token_key)))
}

/// An issuer can act as any phone, so it may revoke any phone's token, also one from the issuer that it has replaced.
async fn revoke_phone_token(context: &Context, committer: Committer, token_id: u64) -> JsonResult<Revocation> {
    if !context.venue.read_state().is_phone_token(token_id) {
        let cause = format!("token {token_id} is not known as a phone's, so only an operator can revoke it");
        return Err(HttpError::new(StatusCode::FORBIDDEN, cause));
    }
    committer.audit_entry.describe_request(format!("revoke phone token {token_id}"));
    let command = Command::RevokeToken { token_id, kept_token_ids: Vec::new(), keeps_phone_tokens: true };
    committer.commit_command(command).await.map(|_| Json(Revocation { is_known: true, ..Revocation::default() }))
}

pub async fn revoke_token(
    State(context): ContextState,
    Extension(caller): Extension<Claims>,
    committer: Committer,
    Path(token_id): Path<u64>,
    Query(RevocationQuery { keep_phone_tokens }): Query<RevocationQuery>,
) -> JsonResult<Revocation> {
    if caller.require_scope(Scope::Operator).is_err() {
        return revoke_phone_token(&context, committer, token_id).await;
    }
    // An origin without a valid token cannot serve the requests that have been accepted.
    let survey = fetch_survey(&context.configs.get_latest()).await?;
    let mut origin_tokens = Vec::from_iter(
        survey.origins.list_samples().filter_map(|(index, sample)| Some((index, sample.report.token_id?))),
    );
    let unobserved_origins = list_unobserved_origins(&context.venue.read_state(), &survey);
    for index in unobserved_origins {
        let token_id =
            context.origin_tokens.get_recent_token_id(index).ok_or_else(|| create_unobserved_error(index))?;
        origin_tokens.push((index, token_id));
    }
    if let Some((index, _)) = origin_tokens.iter().find(|&&(_, origin_token_id)| origin_token_id == token_id) {
        let reason = format!("cannot revoke token {token_id} while origin {index} uses it; put {TOKEN_REMEDY}");
        return Err(HttpError::new(StatusCode::CONFLICT, reason));
    }
    let kept_token_ids = origin_tokens.iter().map(|&(_, origin_token_id)| origin_token_id).chain([caller.id]).collect();
    let Response::Revoked(revocation) = committer
        .commit_command(Command::RevokeToken { token_id, kept_token_ids, keeps_phone_tokens: keep_phone_tokens })
        .await?
    else {
        unreachable!("the response to RevokeToken is Revoked");
    };
    let issued_ids = Vec::from_iter(revocation.revoked_tokens.iter().map(|token| token.token_id));
    let exception = if keep_phone_tokens { ", but no phone token" } else { "" };
    committer
        .audit_entry
        .describe_request(format!("revoke token {token_id} and the tokens it issued: {issued_ids:?}{exception}"));
    Ok(Json(revocation))
}
