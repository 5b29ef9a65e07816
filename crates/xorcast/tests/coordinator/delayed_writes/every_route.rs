//! Repeats and delays each write of the OpenAPI document and of the dashboard. A new route fails until it has a case.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use futures_util::future::try_join_all;
use serde_json::{Value, json};
use xorcast_api::{ClipDetails, ClipUpdate, DASHBOARD_PATH, IDEMPOTENCY_KEY_HEADER, Phase};
use xorcast_config::{ClusterConfig, ServerRole};
use xorcast_editor::{DashboardProxy, EDITING_PATH};
use xorcast_harness::{LocalCluster, NodeId, wait_until};
use xorcast_net::{Scope, Token, build_https_client, build_loopback_client, create_https_client_builder};
use xorcast_proto::{CellId, ContentId, PhoneId};

use crate::scripted_phone::{ScriptedPhone, create_stored_publication};
use crate::{CLIP_COUNT, TIMEOUT, start_cluster};

const PHONE: PhoneId = PhoneId(17);
/// No token of the cluster has these IDs, so their revocation suspends the renewal.
const UNKNOWN_TOKEN_IDS: [u64; 2] = [7, 8];
/// The responses of these paths, or the parts that the JSON pointers name, show every effect of the cases' writes.
const OBSERVED_VALUES: [(&str, &str); 10] = [
    ("/v1/manifests", ""),
    ("/v1/status", "/phase"),
    ("/v1/status", "/is_peering_enabled"),
    ("/v1/status", "/enrolled_phone_count"),
    ("/v1/takedowns", ""),
    ("/v1/seats", ""),
    ("/v1/cell-forecasts", ""),
    ("/v1/tokens", ""),
    ("/v1/token-renewal", "/is_suspended"),
    ("/v1/rehearsal", "/rehearsal_id"),
];

struct Server {
    /// `None` for a server without TLS.
    role: Option<ServerRole>,
    url: String,
    /// A client has read this path before its write.
    read_path: &'static str,
}

#[derive(Clone)]
struct Write {
    method: &'static str,
    path: String,
    body: Vec<u8>,
}

impl Write {
    fn with_json(method: &'static str, path: &str, body: Value) -> Self {
        Self { method, path: path.to_owned(), body: body.to_string().into_bytes() }
    }

    fn with_text(method: &'static str, path: &str, body: &str) -> Self {
        Self { method, path: path.to_owned(), body: body.into() }
    }
}

struct Fixture {
    cluster: LocalCluster,
    token: Token,
    replica: Server,
    reader: reqwest::Client,
}

impl Fixture {
    async fn start() -> Result<Self> {
        let cluster = start_cluster(1).await?;
        super::wait_for_command_level(&cluster).await?;
        let url = cluster.setup.config.coordinators[0].api_address.format_url("");
        let replica = Server { role: Some(ServerRole::Coordinator), url, read_path: "/healthz" };
        let reader = build_https_client(&cluster.setup.config, ServerRole::Coordinator, None)?;
        Ok(Self { reader, token: cluster.setup.issue_token(Scope::Operator), cluster, replica })
    }

    /// Returns a client with one open connection.
    async fn connect(&self, server: &Server) -> Result<reqwest::Client> {
        let client = match server.role {
            Some(role) => {
                create_https_client_builder(&self.cluster.setup.config, role, None)?.pool_idle_timeout(None).build()?
            }
            None => build_loopback_client(),
        };
        let request = client.get(server.url.clone() + server.read_path).bearer_auth(self.token.as_str());
        request.send().await?.error_for_status()?.bytes().await?;
        Ok(client)
    }

    async fn send_write(
        &self,
        client: &reqwest::Client,
        server: &Server,
        write: &Write,
        key: Option<&str>,
    ) -> Result<(u16, String)> {
        let request = client.request(write.method.parse()?, server.url.clone() + &write.path);
        let request = key.into_iter().fold(request, |request, key| request.header(IDEMPOTENCY_KEY_HEADER, key));
        let request = request.bearer_auth(self.token.as_str()).header("content-type", "application/json");
        let response = request.body(write.body.clone()).send().await?;
        Ok((response.status().as_u16(), response.text().await?))
    }

    /// Sends `write` on a new connection, and returns the body of its successful response.
    async fn apply_write(&self, server: &Server, write: &Write, key: Option<&str>) -> Result<String> {
        let (status, body) = self.send_write(&self.connect(server).await?, server, write, key).await?;
        ensure!(status == 200, "{} {}: {status} {body}", write.method, write.path);
        Ok(body)
    }

    async fn read_json(&self, path: &str) -> Result<Value> {
        let request = self.reader.get(self.replica.url.clone() + path);
        Ok(request.bearer_auth(self.token.as_str()).send().await?.error_for_status()?.json().await?)
    }

    /// Concurrent reads share their commit.
    async fn observe_state(&self) -> Result<Value> {
        let api = &self.cluster.operator.api;
        let read_value = async |(path, pointer)| {
            anyhow::Ok(self.read_json(path).await?.pointer(pointer).expect("the response has the field").clone())
        };
        let (clips, config, values) =
            tokio::join!(api.list_clips(), api.get_config(), try_join_all(OBSERVED_VALUES.map(read_value)));
        let clips = clips?.into_iter().map(|clip| (clip.clip_id, clip.version, clip.forecast_weight, clip.title));
        Ok(json!([Vec::from_iter(clips), config?, values?]))
    }

    /// Applies `write`, and then `later_writes`. Neither a repetition of `write` nor a delayed copy may change the state.
    async fn check_write(
        &self,
        server: &Server,
        write: &Write,
        later_writes: impl AsyncFnOnce() -> Result<()>,
    ) -> Result<()> {
        let name = format!("{} {}{}", write.method, server.url, write.path);
        let first_response = self.apply_write(server, write, Some(&name)).await?;
        // To a server, a request on a connection from before the later writes is one that has been delayed.
        let earlier_connection = self.connect(server).await?;
        let state_after_write = self.observe_state().await?;
        later_writes().await?;
        let expected = self.observe_state().await?;
        // No route lists the phones' tokens, so that case compares only the responses.
        if write.path != "/v1/tokens" {
            assert_ne!(expected, state_after_write, "`observe_state` misses the effect of the writes after {name}");
        }

        let (status, body) = self.send_write(&earlier_connection, server, write, None).await?;
        assert!([200, 409, 503].contains(&status), "the delayed {name}: {status} {body}");
        assert_eq!(self.observe_state().await?, expected, "the delayed {name}");
        let response = self.apply_write(server, write, Some(&name)).await?;
        assert_eq!(self.observe_state().await?, expected, "the repetition of {name}");
        if write.path == "/v1/tokens" || write.path.starts_with("/v1/phones") {
            assert_eq!(response, first_response, "{name}");
        }
        Ok(())
    }

    async fn enrol_phone(&self) -> Result<()> {
        let mut phone = ScriptedPhone::connect(&self.cluster.setup, 0, PHONE).await?;
        phone.request_assignment(CellId(0)).await?;
        // This read waits for the record of the connection.
        Ok(self.cluster.operator.api.get_placement_progress().await.map(drop)?)
    }

    /// Returns a write to the route, and a later one whose effect it could undo.
    async fn create_case(&self, method: &str, path: &str) -> Result<[Write; 2]> {
        let Self { cluster, .. } = self;
        let create_pair = |method, bodies: [Value; 2]| bodies.map(|body| Write::with_json(method, path, body));
        let take_down = |clip_id: &str| Write::with_json("POST", "/v1/takedowns", json!([clip_id]));
        let publish = |index| Write::with_json("POST", "/v1/clips", json!([create_stored_publication(cluster, index)]));
        let revoke = |token_id| Write::with_text("DELETE", &format!("/v1/tokens/{token_id}"), "");
        let resume_renewal = Write::with_text("POST", "/v1/token-renewal", "");
        let config = &cluster.setup.config;
        Ok(match (method, path) {
            ("post", "/v1/clips") => [publish(CLIP_COUNT), take_down(&CLIP_COUNT.to_string())],
            ("post", "/v1/takedowns") => [take_down("1"), publish(1)],
            ("patch", "/v1/clips") => create_pair(
                "PATCH",
                ["a", "b"].map(|title| json!([{"clip_id": "2", "version": 1, "details": {"title": title}}])),
            ),
            ("patch", "/v1/forecast") => {
                create_pair("PATCH", [5, 7].map(|weight| json!([{"clip_id": "3", "forecast_weight": weight}])))
            }
            ("put", "/v1/cell-forecasts") => {
                create_pair("PUT", [5, 7].map(|weight| json!([{"cell": 0, "clip_id": "3", "forecast_weight": weight}])))
            }
            ("put", "/v1/phase") => create_pair("PUT", [json!("closed"), json!("placement")]),
            ("put", "/v1/peering") => create_pair("PUT", [json!(false), json!(true)]),
            ("put", "/v1/rehearsal") => {
                create_pair("PUT", [1, 2].map(|id| json!({"rehearsal_id": id, "invited_share": 0, "burst_s": 0})))
            }
            ("put", "/v1/seats") => {
                ["seat,cell\nA,0\n", "seat,cell\nA,1\n"].map(|text| Write::with_text("PUT", path, text))
            }
            ("put", "/v1/config") => [(1, 0), (2, 1)].map(|(revision, radio_count)| {
                let next = ClusterConfig { revision, radios: config.radios[..radio_count].to_vec(), ..config.clone() };
                Write::with_text("PUT", path, &next.to_toml())
            }),
            ("patch", "/v1/manifests") => {
                let manifests = cluster.operator.api.list_manifests(ContentId(0)).await?;
                [Write::with_json("PATCH", path, json!(manifests)), take_down("4")]
            }
            ("post", "/v1/tokens") => create_pair(
                "POST",
                [1, 2].map(|phone_id| json!({"scope": "phone", "lifetime_s": 600, "phone_id": phone_id})),
            ),
            ("delete", "/v1/tokens/{token_id}") => [revoke(UNKNOWN_TOKEN_IDS[0]), resume_renewal],
            ("post", "/v1/token-renewal") => [resume_renewal, revoke(UNKNOWN_TOKEN_IDS[1])],
            ("delete", "/v1/phones/{phone}") => {
                [(); 2].map(|()| Write::with_text("DELETE", &format!("/v1/phones/{PHONE}"), ""))
            }
            ("put", "/v1/publications/{clip_id}") => {
                [Write::with_text("PUT", "/v1/publications/goal", "goal"), take_down("goal")]
            }
            _ => bail!("{method} {path} has no case"),
        })
    }
}

#[tokio::test]
async fn repeated_or_delayed_write_of_any_documented_route_undoes_no_later_one() -> Result<()> {
    let fixture = Fixture::start().await?;
    let document = fixture.read_json("/v1/openapi.json").await?;
    let mut routes = BTreeSet::new();
    for (path, item) in document["paths"].as_object().expect("the document has paths") {
        let methods = item.as_object().expect("a path has operations").keys();
        routes.extend(methods.filter(|key| !["get", "servers"].contains(&key.as_str())).map(|method| (path, method)));
    }
    assert!(routes.len() >= 16, "{routes:?}");
    for (path, method) in routes {
        let origin = document["paths"][path]["servers"][0]["url"].as_str();
        let origin =
            origin.map(|url| Server { role: Some(ServerRole::Origin), url: url.to_owned(), read_path: "/healthz" });
        let [write, later_write] = fixture.create_case(method, path).await?;
        let is_erasure = path.starts_with("/v1/phones");
        if is_erasure {
            fixture.enrol_phone().await?;
        }
        let apply_later_writes = async || {
            fixture.apply_write(&fixture.replica, &later_write, None).await?;
            if is_erasure { fixture.enrol_phone().await } else { Ok(()) }
        };
        fixture.check_write(origin.as_ref().unwrap_or(&fixture.replica), &write, apply_later_writes).await?;
    }
    Ok(())
}

#[tokio::test]
async fn publication_conflicts_with_no_write_from_before_the_previous_response_or_a_restart() -> Result<()> {
    let mut fixture = Fixture::start().await?;
    let url = fixture.cluster.setup.config.origins[0].http_address.format_url("");
    let origin = Server { role: Some(ServerRole::Origin), url, read_path: "/healthz" };
    let write = Write::with_text("PUT", "/v1/publications/goal", "goal");
    fixture.apply_write(&origin, &write, None).await?;

    // The origin learns of a revocation together with the writes before it.
    let kept_connection = fixture.connect(&origin).await?;
    let api = fixture.cluster.operator.api.clone();
    api.take_down_clips(&["goal".to_owned()]).await?;
    let viewer_token = fixture.cluster.setup.issue_token(Scope::Viewer);
    api.revoke_token(viewer_token.read_unverified_claims()?.id).await?;
    wait_until("the revocation at the origin", TIMEOUT, || async {
        let response =
            kept_connection.get(origin.url.clone() + "/metrics").bearer_auth(viewer_token.as_str()).send().await?;
        Ok(response.text().await?.contains("revoked"))
    })
    .await?;
    assert_eq!(fixture.send_write(&kept_connection, &origin, &write, None).await?.0, 200);

    fixture.cluster.pause_node(NodeId::Coordinator(0));
    fixture.cluster.kill_node(NodeId::Origin(0)).await;
    fixture.cluster.recover_node(NodeId::Origin(0)).await?;
    wait_until("the origin", TIMEOUT, || async { Ok(fixture.connect(&origin).await.is_ok()) }).await?;
    let early_connection = fixture.connect(&origin).await?;
    fixture.cluster.recover_node(NodeId::Coordinator(0)).await?;
    assert_eq!(fixture.send_write(&early_connection, &origin, &write, None).await?.0, 503);
    Ok(())
}

/// See journal/bugs/delayed-rehearsal-ends-later-one.md.
#[tokio::test]
async fn delayed_first_attempt_of_a_rehearsal_does_not_end_a_later_one() {
    let fixture = Fixture::start().await.unwrap();
    let [delayed, later] = fixture.create_case("put", "/v1/rehearsal").await.unwrap();
    let earlier_connection = fixture.connect(&fixture.replica).await.unwrap();
    fixture.apply_write(&fixture.replica, &later, None).await.unwrap();
    fixture.send_write(&earlier_connection, &fixture.replica, &delayed, None).await.unwrap();
    let status = fixture.read_json("/v1/rehearsal").await.unwrap();
    assert!(status["rehearsal_id"] == 2, "known bug: a delayed rehearsal ends a later one");
}

#[tokio::test]
async fn repeated_or_delayed_write_of_a_dashboard_undoes_no_later_one() -> Result<()> {
    let fixture = Fixture::start().await?;
    let Fixture { cluster, replica, .. } = &fixture;
    let api = &cluster.operator.api;
    let proxy = DashboardProxy::start(api.clone(), cluster.setup.config.clone(), 0).await?;
    let pages = [(replica.role, replica.url.clone() + DASHBOARD_PATH), (None, proxy.get_url().to_owned())];
    for (index, (role, page_url)) in pages.into_iter().enumerate() {
        let server = &Server { role, url: page_url + EDITING_PATH, read_path: "/state" };
        let clip_id = index.to_string();
        let details = ClipDetails { title: Some("later".to_owned()), ..ClipDetails::default() };
        let updates = [ClipUpdate { clip_id: clip_id.clone(), version: 1, manifest: None, details }];
        let write = Write::with_json("PUT", "/title", json!({"clip_id": clip_id, "version": 1, "title": "first"}));
        fixture.check_write(server, &write, async || Ok(api.update_clips(&updates).await.map(drop)?)).await?;

        let publications = [create_stored_publication(cluster, index)];
        let write = Write::with_json("POST", "/takedown", json!(clip_id));
        fixture.check_write(server, &write, async || Ok(api.publish_clips(&publications).await.map(drop)?)).await?;

        let write = Write::with_json("PUT", "/phase", json!("closed"));
        fixture.check_write(server, &write, async || Ok(api.set_phase(Phase::Live).await?)).await?;

        let clip_ids = [format!("goal-{index}")];
        let write = Write::with_text("PUT", &format!("/publications/{}", clip_ids[0]), "goal");
        fixture.check_write(server, &write, async || Ok(api.take_down_clips(&clip_ids).await?)).await?;
    }
    Ok(())
}
