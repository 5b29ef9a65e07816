//! Status codes, permissions and input validation of the HTTP API.

use std::time::Duration;

use anyhow::Result;
use xorcast_api::{ApiError, ErrorBody, Forecast, Phase, Publication};
use xorcast_config::ServerRole;
use xorcast_harness::{LocalCluster, NodeId, wait_until};
use xorcast_net::{AddressExt, Claims, HttpsListener, Scope, Token, build_https_client, serve_http};
use xorcast_proto::{CellId, PhoneId};

use crate::scripted_phone::{ScriptedPhone, create_publication};
use crate::{CLIP_COUNT, TIMEOUT, connect_to_replica, start_cluster};

/// Sends `request_line`, such as `GET /v1/status`, to replica 0, and returns the status and the body.
async fn send_request(
    cluster: &LocalCluster,
    token: Option<&Token>,
    request_line: &str,
    body: &str,
) -> Result<(u16, String)> {
    let (config, (method, path)) = (&cluster.setup.config, request_line.split_once(' ').unwrap());
    let client = build_https_client(config, ServerRole::Coordinator, token)?;
    let request = client.request(method.parse()?, config.coordinators[0].api_address.format_url(path));
    let response = request.header("content-type", "application/json").body(body.to_owned()).send().await?;
    Ok((response.status().as_u16(), response.text().await?))
}

#[track_caller]
fn assert_rejected<T>(result: Result<T, ApiError>, expected_status: u16, expected_text: &str) {
    let Err(ApiError::Rejected { status, message, .. }) = result else { panic!("expected {expected_text:?}") };
    assert!(status == expected_status && message.contains(expected_text), "{status}: {message}");
}

/// Reads the rows of the form "| `METHOD /path` | scope | ..." in the documentation.
fn list_documented_endpoints() -> Vec<(String, &'static str)> {
    let parse_row = |line: &'static str| {
        let (request_line, remainder) = line.strip_prefix("| `")?.split_once('`')?;
        let remainder = remainder.trim_start_matches('*').strip_prefix(" | ")?;
        let request_line = request_line.replace("{phone_id}", "1").replace("{token_id}", "1");
        request_line.contains(" /").then_some((request_line, remainder.split_once(" |")?.0))
    };
    let lines = include_str!("../../../../docs/http-api.md").lines();
    lines.take_while(|&line| line != "## Origin endpoints").filter_map(parse_row).collect()
}

#[tokio::test]
async fn each_endpoint_admits_only_valid_tokens_of_its_documented_scope() -> Result<()> {
    let cluster = start_cluster(3).await?;
    let setup = &cluster.setup;
    ScriptedPhone::connect(setup, 0, PhoneId(1)).await?.request_assignment(CellId(0)).await?;
    let revoked_token = setup.issue_token(Scope::Operator);
    connect_to_replica(&cluster, 0)?.revoke_token(revoked_token.read_unverified_claims()?.id).await?;
    let invalid_tokens = [
        (None, "no bearer token"),
        (Some("text".into()), "malformed"),
        (Some(Token::issue(Claims::new(Scope::Operator, TIMEOUT), &setup.origin.signing_key)), "not issued"),
        (Some(Token::issue(Claims::new(Scope::Operator, Duration::ZERO), &setup.coordinator.token_key)), "expired"),
        (Some(revoked_token), "revoked"),
    ];
    let included_scopes = [
        (Scope::Operator, "operator editor viewer phone-issuer backup"),
        (Scope::Recovery, "operator editor viewer phone-issuer backup"),
        (Scope::PhoneIssuer, "phone-issuer"),
        (Scope::Editor, "editor viewer"),
        (Scope::Viewer, "viewer"),
        (Scope::Origin, "origin viewer"),
        (Scope::Phone(PhoneId(1)), ""),
        (Scope::Archive, ""),
        (Scope::Backup, "backup"),
    ];
    let endpoints = list_documented_endpoints();
    assert!(endpoints.len() >= 35);
    for (request_line, required_scope) in endpoints {
        if required_scope == "none" {
            assert_eq!(send_request(&cluster, None, &request_line, "").await?.0, 200, "{request_line}");
            continue;
        }
        for (token, expected) in &invalid_tokens {
            let (status, body) = send_request(&cluster, token.as_ref(), &request_line, "").await?;
            assert!(status == 401 && body.contains(expected), "{request_line}: {status} {body}");
        }
        for (scope, included) in included_scopes {
            let (status, body) = send_request(&cluster, Some(&setup.issue_token(scope)), &request_line, "").await?;
            let expected: &[u16] = if included.contains(required_scope) { &[200, 400, 422] } else { &[403] };
            assert!(expected.contains(&status), "{request_line} as {scope:?}: {status} {body}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn invalid_request_gets_a_json_error_with_the_cause() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let token = cluster.setup.issue_token(Scope::Operator);
    for (request_line, body, expected_status, expected_text) in [
        ("GET /v2/status", "", 404, "Not Found"),
        ("GET /v1/phones/x", "", 400, "`x`"),
        ("GET /v1/phones/9", "", 404, "phone 9 is not enrolled"),
        ("PUT /v1/phase", r#""halftime""#, 422, "expected one of `placement`, `live`, `closed`"),
        ("PUT /v1/peering", "{", 422, "expected a boolean"),
        ("PUT /v1/seats", "seat,cell\nA,3\n", 422, "cell 3 does not exist"),
        ("PUT /v1/seats", "seat,cell\nA,0\nA,1\n", 422, "in both cell 0 and cell 1"),
        ("PUT /v1/seats", "seat,cell\nA,1\nB,1\nTotal,2\n", 422, "is a totals row"),
        ("PUT /v1/seats", "seat,cell\n", 422, "no rows"),
        ("PUT /v1/seats", "seat,block\nA,0\n", 422, "cell"),
        ("POST /v1/tokens", r#"{"scope":"phone","lifetime_s":60}"#, 422, "needs a phone_id"),
        ("POST /v1/tokens", r#"{"scope":"operator","lifetime_s":60,"phone_id":1}"#, 422, "only a phone token"),
        ("POST /v1/tokens", r#"{"scope":"editor","lifetime_s":0}"#, 422, "lifetime_s is 0"),
        ("POST /v1/tokens", r#"{"scope":"phone","lifetime_s":9,"phone_id":1,"seat":"A"}"#, 422, "not in the seat map"),
    ] {
        let (status, response) = send_request(&cluster, Some(&token), request_line, body).await?;
        let ErrorBody { error, .. } = serde_json::from_str(&response)?;
        assert!(status == expected_status && error.contains(expected_text), "{request_line} {body}: {status} {error}");
    }
    Ok(())
}

#[tokio::test]
async fn seat_map_from_a_spreadsheet_reads_like_a_clean_one() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let expected = [("Nord, 1/<b>".to_owned(), CellId(0)), ("南 2".to_owned(), CellId(2))].into();
    for text in [
        "seat,cell\n\"Nord, 1/<b>\",0\n南 2,2\n",
        "\u{feff}Korvale Arena;;\r\n\r\nCell;Price;SEAT\r\n0;25; Nord, 1/<b> \r\n;;\r\n2;40;南 2\r\n2;40;南\u{a0}2",
    ] {
        assert_eq!(cluster.operator.api.import_seats(text.as_bytes()).await?.seat_counts, [1, 0, 1]);
        assert_eq!(cluster.operator.api.list_seats().await?, expected);
    }
    Ok(())
}

#[tokio::test]
async fn rejected_catalog_change_changes_nothing() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let (api, setup) = (&cluster.operator.api, &cluster.setup);
    let (expected, valid) =
        (api.list_clips().await?, crate::scripted_phone::create_stored_publication(&cluster, CLIP_COUNT));

    let mut altered = create_publication(setup, 0);
    altered.manifest.payload.clip_hash[0] ^= 1;
    assert_rejected(api.publish_clips(&[valid.clone(), altered]).await, 422, "signature");
    let unnamed = Publication { clip_id: String::new(), ..valid.clone() };
    assert_rejected(api.publish_clips(&[valid.clone(), unnamed]).await, 422, "clip ID");
    let clip_ids = ["0", "absent"].map(String::from);
    assert_rejected(api.take_down_clips(&clip_ids).await, 404, "\"absent\" is not in the catalog");
    let forecast = clip_ids.map(|clip_id| Forecast { clip_id, forecast_weight: 9.0 });
    assert_rejected(api.set_forecast(&forecast).await, 404, "\"absent\" is not in the catalog");
    assert_eq!(api.list_clips().await?, expected);

    for _ in 0..2 {
        let clips = api.publish_clips(std::slice::from_ref(&valid)).await?;
        assert_eq!((clips[0].version, clips[0].clip_hash), (1, valid.manifest.payload.clip_hash));
    }
    Ok(())
}

/// Like release 0.1.0, the mock has the origins' certificate and answers 404 to a request for its report.
#[tokio::test]
async fn status_names_a_server_of_an_earlier_release() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    cluster.stop_node(NodeId::Origin(0)).await;
    let listener =
        HttpsListener::new(cluster.setup.config.origins[0].http_address.listen()?, &cluster.setup.origin.tls)?;
    tokio::spawn(serve_http(listener, Default::default(), drop, std::future::pending()));
    let is_named = || async {
        let problems = cluster.operator.api.get_status().await?.problems;
        Ok(problems.iter().any(|problem| problem.remedy.contains(concat!(env!("CARGO_PKG_VERSION"), " on origin 0"))))
    };
    wait_until("the problem", TIMEOUT, is_named).await
}

#[tokio::test]
async fn alert_rules_use_only_metrics_that_the_leader_or_an_origin_serves() -> Result<()> {
    let cluster = start_cluster(1).await?;
    ScriptedPhone::connect(&cluster.setup, 0, PhoneId(1)).await?.request_assignment(CellId(0)).await?;
    let (config, token) = (&cluster.setup.config, cluster.setup.issue_token(Scope::Viewer));
    let request = build_https_client(config, ServerRole::Origin, Some(&token))?;
    let origin_metrics =
        request.get(config.origins[0].http_address.format_url("/metrics")).send().await?.text().await?;
    let words =
        include_str!("../../../../deploy/prometheus/rules.yml").split(|c: char| !c.is_alphanumeric() && c != '_');
    let names = Vec::from_iter(words.filter(|word| word.starts_with("xorcast_")));
    let has_all_metrics = || async {
        let metrics = send_request(&cluster, Some(&token), "GET /metrics", "").await?.1 + &origin_metrics;
        let is_served = |name: &str| metrics.lines().any(|line| line.split([' ', '{']).next() == Some(name));
        names.iter().find(|name| !is_served(name)).map_or(Ok(true), |name| Err(anyhow::anyhow!("{name} is missing")))
    };
    wait_until("the metrics", TIMEOUT, has_all_metrics).await
}

#[tokio::test]
async fn replica_without_a_majority_reports_its_state_but_is_not_ready() -> Result<()> {
    let mut cluster = start_cluster(3).await?;
    [1, 2].into_iter().for_each(|replica| cluster.pause_node(NodeId::Coordinator(replica)));
    let is_unready = || async { Ok(send_request(&cluster, None, "GET /readyz", "").await?.0 == 503) };
    wait_until("status 503", TIMEOUT, is_unready).await?;
    assert_eq!(send_request(&cluster, None, "GET /healthz", "").await?.0, 200);
    let api = connect_to_replica(&cluster, 0)?.with_retry_timeout(Duration::ZERO);
    assert!(api.set_phase(Phase::Live).await.unwrap_err().to_string().contains("no majority"));

    let (_, metrics) =
        send_request(&cluster, Some(&cluster.setup.issue_token(Scope::Viewer)), "GET /metrics", "").await?;
    for expected in
        ["xorcast_reachable_replicas 1", "xorcast_clips 40", "xorcast_request_wait_seconds_bucket{le=\"+Inf\"} 0"]
    {
        assert!(metrics.lines().any(|line| line == expected), "{expected} is not in:\n{metrics}");
    }
    for name in metrics.lines().filter_map(|line| line.strip_prefix("# TYPE xorcast_")?.split(' ').next()) {
        assert!(
            include_str!("../../../../docs/monitoring.md").contains(&format!("`{name}")),
            "{name} is not documented"
        );
    }

    cluster.recover_node(NodeId::Coordinator(1)).await?;
    cluster.operator.api.list_clips().await?;
    assert_eq!(api.get_status().await?.phase, Phase::Placement);
    Ok(())
}
