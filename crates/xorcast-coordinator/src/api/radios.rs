//! The radios' polls, and the certificates that those report.

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{ConnectInfo, Query, State};
use xorcast_net::{ClusterConfig, RadioReport, ServerId, ServerRole, TrustAnchors, verify_certificate};

use super::committer::BaseRevision;
use super::handler::ContextState;
use crate::context::Context;

pub async fn list_revoked_ids(
    State(context): ContextState,
    ConnectInfo(BaseRevision { client_address, .. }): ConnectInfo<BaseRevision>,
    report: Result<Query<RadioReport>, QueryRejection>,
) -> Json<Vec<u64>> {
    if let Ok(Query(report)) = report {
        drop(context.monitor.radio_reports.0.send((client_address, report)));
    }
    Json(context.venue.read_state().get_revoked_token_ids().iter().copied().collect())
}

/// Returns a radio whose next report has a certificate that `trust` does not accept. A report has no token, so it
/// counts only from the radio's own host. Otherwise any client could prevent a retirement.
pub async fn find_untrusted_radio(context: &Context, config: &ClusterConfig, trust: &TrustAnchors) -> Option<ServerId> {
    if !config.trust.is_rotating() || config.radios.is_empty() {
        return None;
    }
    let mut reports = context.monitor.radio_reports.0.subscribe();
    let receive_untrusted_report = async {
        loop {
            if let Ok((source, RadioReport { radio_index, certificate })) = reports.recv().await
                && let Some(radio) = config.radios.get(radio_index)
                && verify_certificate(trust, ServerRole::Radio, &certificate).is_err()
                && let Ok(mut addresses) = tokio::net::lookup_host((radio.address.host.as_str(), 0)).await
                && addresses.any(|address| address.ip() == source)
            {
                return ServerId { role: ServerRole::Radio, index: radio_index };
            }
        }
    };
    tokio::time::timeout(RadioReport::TIMEOUT, receive_untrusted_report).await.ok()
}
