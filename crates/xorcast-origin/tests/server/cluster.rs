//! In-process origins, and three mock replicas that serve the policy, the catalog and votes on the cap.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use xorcast_api::{Clip, OriginClip, OriginPolicy, OriginReport, Phase};
use xorcast_cluster::*;
use xorcast_coding::{Coder, format_hash, generate_clip, hash_encoding};
use xorcast_config::*;
use xorcast_net::*;
use xorcast_origin::{DEFAULT_RETENTION, OriginOptions, OriginServer};
use xorcast_origin_client::protocol::send_request;
use xorcast_origin_client::{FetchClient, FetchEvent, FillClient, Publisher};
use xorcast_origin_core::ShareVoter;
use xorcast_proto::*;

pub const PHONE: PhoneId = PhoneId(7);
pub const GEOMETRY: Geometry = Geometry { symbol_bytes: 128, stripe_count: 3 };
pub const TIMEOUT: Duration = Duration::from_secs(30);

pub struct MockState {
    /// `None` for a replica that is not ready.
    pub policies: [Option<OriginPolicy>; 3],
    pub catalog: Vec<OriginClip>,
    /// Such a replica answers a read of the catalog like one without a majority: with status 503, after 5 s.
    pub is_partitioned: [bool; 3],
    /// Delays each answer to a share request.
    pub vote_delay: Duration,
    /// The delayed share requests of each replica.
    pub pending_vote_counts: [usize; 3],
    /// The missing contents of each origin's latest report.
    pub reports: BTreeMap<u8, BTreeSet<ContentId>>,
}

pub struct Cluster {
    pub setup: ClusterSetup,
    pub state: Arc<Mutex<MockState>>,
    pub retention: Duration,
    origins: Vec<Option<OriginServer>>,
    directory: tempfile::TempDir,
}

pub struct TestClip {
    pub content: Bytes,
    pub manifest: Manifest,
    pub hash: Hash,
}

impl TestClip {
    fn describe_file(&self, index: u32) -> OriginClip {
        OriginClip {
            clip_id: format!("clip-{index}"),
            content: ContentId(index),
            encoding_hash: self.hash,
            size_bytes: self.manifest.size_bytes,
            forecast_weight: 1.0,
            is_embargoed: false,
            expires_at: None,
            replaced_hashes: Vec::new(),
        }
    }

    pub fn to_catalog_entry(&self) -> Clip {
        Clip {
            clip_id: format_hash(&self.hash),
            clip_hash: self.manifest.clip_hash,
            encoding_hash: self.hash,
            size_bytes: self.manifest.size_bytes,
            version: 1,
            content: ContentId(1),
            forecast_weight: 1.0,
            stored_fraction: 0.0,
            holder_count: 0,
            ..Clip::default()
        }
    }

    pub fn encode_pieces(&self, pieces: &[PieceIndex]) -> Vec<u8> {
        let code = Coder::default().encode_pieces(&self.manifest, &self.content, 0..self.manifest.code_piece_count);
        let code: Vec<_> = code.chunks(self.manifest.geometry.piece_bytes() as usize).collect();
        pieces.iter().flat_map(|&piece| code[usize::from(piece)]).copied().collect()
    }
}

pub fn create_policy(applied_log_index: u64, phase: Phase) -> Option<OriginPolicy> {
    Some(OriginPolicy {
        applied_log_index,
        phase,
        revoked_token_ids: Vec::new(),
        unconfirmed_restore_time: None,
        write_revision: 0,
    })
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "the condition is still false after {TIMEOUT:?}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

fn build_replica_router(index: usize, state: &Arc<Mutex<MockState>>) -> Router {
    let (policy_state, catalog_state) = (state.clone(), state.clone());
    let voter = Arc::new(Mutex::new(ShareVoter::new(get_timestamp())));
    let get_policy = async move || {
        policy_state.lock().unwrap().policies[index].clone().map(Json).ok_or(StatusCode::SERVICE_UNAVAILABLE)
    };
    let list_clips = async move || {
        if catalog_state.lock().unwrap().is_partitioned[index] {
            tokio::time::sleep(Duration::from_secs(5)).await;
            return Err(StatusCode::SERVICE_UNAVAILABLE);
        }
        Ok(Json(catalog_state.lock().unwrap().catalog.clone()))
    };
    let vote_state = state.clone();
    let vote = async move |Json(request)| {
        let vote = voter.lock().unwrap().handle_request(get_timestamp(), request);
        let vote_delay = vote_state.lock().unwrap().vote_delay;
        if !vote_delay.is_zero() {
            vote_state.lock().unwrap().pending_vote_counts[index] += 1;
            tokio::time::sleep(vote_delay).await;
            vote_state.lock().unwrap().pending_vote_counts[index] -= 1;
        }
        Json(vote)
    };
    let report_state = state.clone();
    let record_report = async move |Json(report): Json<OriginReport>| {
        let mut state = report_state.lock().unwrap();
        state.reports.insert(report.origin_index, report.missing_contents);
        Json(ContentId(state.catalog.len() as u32))
    };
    Router::new()
        .route("/healthz", get("ok\n"))
        .route("/v1/origin-reports", post(record_report))
        .route("/v1/origin-policy", get(get_policy))
        .route("/v1/origin-clips", get(list_clips))
        .route("/v1/origin-shares", post(vote))
}

impl Cluster {
    /// Starts a venue with a cap of 1 MB/s.
    pub async fn start(origin_count: usize) -> Self {
        let venue = VenueParameters { geometry: GEOMETRY, origin_mbit_s: 8.0, ..VenueParameters::reference(50) };
        Self::start_venue(venue, origin_count).await
    }

    pub async fn start_venue(venue: VenueParameters, origin_count: usize) -> Self {
        let setup = ClusterSetup::generate(venue, Topology::allocate_loopback(3, origin_count, 40).unwrap()).unwrap();
        let policies = std::array::from_fn(|_| create_policy(1, Phase::Placement));
        let state = Arc::new(Mutex::new(MockState {
            policies,
            catalog: Vec::new(),
            is_partitioned: [false; 3],
            vote_delay: Duration::ZERO,
            pending_vote_counts: [0; 3],
            reports: BTreeMap::new(),
        }));
        for (index, replica) in setup.config.coordinators.iter().enumerate() {
            let listener = HttpsListener::new(replica.api_address.listen().unwrap(), &setup.coordinator.tls).unwrap();
            tokio::spawn(axum::serve(listener, build_replica_router(index, &state)).into_future());
        }
        let (origins, directory) = ((0..origin_count).map(|_| None).collect(), tempfile::tempdir().unwrap());
        let mut cluster = Self { setup, state, retention: DEFAULT_RETENTION, origins, directory };
        for index in 0..origin_count {
            cluster.start_origin(index).await;
        }
        cluster
    }

    pub fn build_options(&self, origin_index: usize) -> OriginOptions {
        OriginOptions {
            config: self.setup.config.clone(),
            secrets: self.setup.origin.clone(),
            origin_index,
            link_mbit_s: None,
            data_directory: self.get_path(origin_index, ""),
            egress_log: Some(self.get_path(origin_index, "egress.csv")),
            retention: self.retention,
        }
    }

    /// Gives `clips` the content IDs 0, 1, and so on.
    pub fn set_catalog(&self, clips: &[&TestClip]) {
        self.state.lock().unwrap().catalog =
            clips.iter().zip(0..).map(|(clip, index)| clip.describe_file(index)).collect();
    }

    pub fn add_to_catalog(&self, clip: &TestClip) {
        let catalog = &mut self.state.lock().unwrap().catalog;
        catalog.push(clip.describe_file(catalog.len() as u32));
    }

    pub fn launch_origin(&mut self, index: usize) {
        self.origins[index] = Some(OriginServer::start(self.build_options(index)).unwrap());
    }

    /// Also waits until the origin is ready.
    pub async fn start_origin(&mut self, index: usize) {
        self.launch_origin(index);
        wait_until(async || self.get_phase(index).await.is_some()).await;
    }

    pub async fn stop_origin(&mut self, index: usize) {
        self.origins[index].take().unwrap().shut_down().await;
        wait_until(async || std::fs::File::open(self.get_path(index, "lock")).unwrap().try_lock().is_ok()).await;
    }

    pub fn get_path(&self, origin_index: usize, name: &str) -> PathBuf {
        self.directory.path().join(origin_index.to_string()).join(name)
    }

    pub fn get_clip_path(&self, origin_index: usize, clip: &TestClip) -> PathBuf {
        self.get_path(origin_index, "clips").join(format_hash(&clip.hash))
    }

    pub fn format_url(&self, origin_index: usize, path: &str) -> String {
        self.setup.config.origins[origin_index].http_address.format_url(path)
    }

    pub fn create_http_client(&self, scope: Scope) -> reqwest::Client {
        build_https_client(&self.setup.config, ServerRole::Origin, Some(&self.setup.issue_token(scope))).unwrap()
    }

    pub async fn get_readiness(&self, origin_index: usize) -> Result<Phase, String> {
        let request = self.create_http_client(Scope::Editor).get(self.format_url(origin_index, "/readyz"));
        Ok(send_request(request).await?.json().await.unwrap())
    }

    pub async fn get_phase(&self, origin_index: usize) -> Option<Phase> {
        self.get_readiness(origin_index).await.ok()
    }

    pub async fn set_live_phase(&self) {
        self.state.lock().unwrap().policies.fill(create_policy(2, Phase::Live));
        for index in 0..self.origins.len() {
            wait_until(async || self.get_phase(index).await == Some(Phase::Live)).await;
        }
    }

    pub fn create_publisher(&self) -> Publisher {
        Publisher::new(&self.setup.config, &self.setup.issue_token(Scope::Editor)).unwrap().allow_single_copy()
    }

    pub fn create_fill_client(&self) -> FillClient {
        FillClient::new(&self.setup.config, &self.setup.issue_token(Scope::Phone(PHONE))).unwrap()
    }

    pub fn create_fetch_client(&self) -> FetchClient {
        FetchClient::new(&self.setup.config, self.setup.issue_token(Scope::Phone(PHONE))).unwrap()
    }

    pub async fn upload_clip(&self, size_bytes: usize) -> TestClip {
        self.upload_playable_clip(size_bytes, None).await
    }

    /// Also adds the clip to the catalog, which a fill needs.
    pub async fn publish_clip(&self, size_bytes: usize) -> TestClip {
        let clip = self.upload_clip(size_bytes).await;
        self.add_to_catalog(&clip);
        clip
    }

    pub async fn upload_playable_clip(&self, size_bytes: usize, playback: Option<Playback>) -> TestClip {
        let content = Bytes::from(generate_clip(1, "clip", 1, size_bytes));
        let signed = self.create_publisher().upload_clip(&content.clone().into(), playback.as_ref()).await.unwrap();
        TestClip { content, hash: hash_encoding(&signed.payload), manifest: signed.payload }
    }

    pub fn build_fetch(&self, clip: &TestClip, pieces: &[PieceIndex]) -> OriginRequest {
        let grant = self.setup.coordinator.signing_key.sign(Grant {
            phone: PHONE,
            serial: GrantSerial(u64::from_le_bytes(generate_random_bytes())),
            content: ContentId(1),
            encoding_hash: clip.hash,
            piece_count: pieces.len() as u32,
            priority: Priority::Rescue,
            deadline: get_timestamp(),
        });
        let query = FetchQuery::Symbols { pieces: pieces.to_vec(), stripes: 0..clip.manifest.geometry.stripe_count };
        OriginRequest::Fetch { id: 1, authorization: Box::new(FetchAuthorization::Grant(grant)), query, channel: None }
    }

    pub async fn fetch_pieces(
        &self,
        origin_index: usize,
        clip: &TestClip,
        pieces: &[PieceIndex],
    ) -> Result<Vec<u8>, FetchRejection> {
        let (mut client, mut received) = (self.create_fetch_client(), Vec::new());
        client.send_request(origin_index, self.build_fetch(clip, pieces));
        while received.len() < pieces.len() * clip.manifest.geometry.piece_bytes() as usize {
            match tokio::time::timeout(TIMEOUT, client.receive_event()).await.unwrap() {
                FetchEvent::Response { response: OriginResponse::Symbols { data, .. }, .. } => {
                    received.extend_from_slice(&data)
                }
                FetchEvent::Response { response: OriginResponse::Rejected { reason, .. }, .. } => return Err(reason),
                event => assert_eq!(event, FetchEvent::Response { origin_index, response: OriginResponse::Keepalive }),
            }
        }
        Ok(received)
    }

    pub async fn assert_pieces_are_served(&self, origin_index: usize, clip: &TestClip, pieces: &[PieceIndex]) {
        let data = self.fetch_pieces(origin_index, clip, pieces).await.unwrap();
        assert!(data == clip.encode_pieces(pieces), "origin {origin_index} sent wrong bytes");
    }

    /// Returns the bytes of each row.
    pub fn read_egress_log(&self, origin_index: usize) -> Vec<u64> {
        let text = std::fs::read_to_string(self.get_path(origin_index, "egress.csv")).unwrap();
        text.lines().map(|row| row.split_once(',').unwrap().1.parse().unwrap()).collect()
    }
}
