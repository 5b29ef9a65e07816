//! A phone that speaks the control protocol but stores nothing, and a catalog without content.

use std::time::Duration;

use anyhow::Result;
use xorcast_api::{Overrides, Publication};
use xorcast_cluster::ClusterSetup;
use xorcast_config::{ClusterConfig, ServerRole};
use xorcast_harness::{LocalCluster, NodeId};
use xorcast_net::{Connector, MessageReader, MessageWriter, Scope, Token};
use xorcast_proto::{
    Assignment, CellId, CoordinatorMessage, Holding, Manifest, PhoneId, PhoneMessage, count_code_pieces,
};

const REPLY_TIMEOUT: Duration = Duration::from_secs(60);
const CLIP_BYTES: u64 = 3_000_000;

pub fn create_publication(setup: &ClusterSetup, index: usize) -> Publication {
    let geometry = setup.config.venue.geometry;
    let source_piece_count = geometry.count_source_pieces(CLIP_BYTES).unwrap();
    let manifest = Manifest {
        clip_hash: xorcast_net::generate_random_bytes(),
        size_bytes: CLIP_BYTES,
        geometry,
        source_piece_count,
        code_piece_count: count_code_pieces(source_piece_count),
        stripe_hashes: vec![[0; 32]; geometry.stripe_count.into()],
        playback: None,
    };
    let forecast_weight = Some(((index + 1) as f64).powf(-0.8));
    Publication {
        clip_id: index.to_string(),
        manifest: setup.origin.signing_key.sign(manifest),
        forecast_weight,
        details: Default::default(),
        expected_version: Default::default(),
    }
}

/// Gives the origin an empty file for `manifest`. That lets the manifest be published, and then counts as lost.
pub fn store_placeholder(cluster: &LocalCluster, manifest: &Manifest) {
    let name = xorcast_coding::format_hash(&xorcast_coding::hash_encoding(manifest));
    std::fs::write(cluster.get_data_directory(NodeId::Origin(0)).join("clips").join(name), "").unwrap();
}

pub fn create_stored_publication(cluster: &LocalCluster, index: usize) -> Publication {
    let publication = create_publication(&cluster.setup, index);
    store_placeholder(cluster, &publication.manifest.payload);
    publication
}

pub async fn publish_catalog(cluster: &LocalCluster, clip_count: usize) -> Result<()> {
    let publications: Vec<_> = (0..clip_count).map(|index| create_stored_publication(cluster, index)).collect();
    // No origin can inspect a placeholder that replaces a clip.
    cluster.operator.api.clone().with_overrides(Overrides::ALL).publish_clips(&publications).await?;
    cluster.operator.wait_for_allocation().await
}

/// Returns the holdings of a phone that has stored all of `assignment`.
pub fn list_holdings(assignment: &Assignment) -> Vec<Holding> {
    let entries = assignment.entries.iter();
    entries
        .map(|entry| Holding { content: entry.layout.content, prefix_length: entry.piece_count, retracted: Vec::new() })
        .collect()
}

pub struct ScriptedPhone {
    pub reader: MessageReader,
    pub writer: MessageWriter,
    quota_bytes: u64,
}

impl ScriptedPhone {
    pub async fn connect(setup: &ClusterSetup, replica: usize, phone: PhoneId) -> Result<Self> {
        Self::connect_with_token(setup, replica, setup.issue_token(Scope::Phone(phone))).await
    }

    pub async fn connect_with_token(setup: &ClusterSetup, replica: usize, token: Token) -> Result<Self> {
        let config = ClusterConfig { emulate_control_rtt: false, ..setup.config.clone() };
        let connector = Connector::for_phone(&config, ServerRole::Coordinator, token)?;
        let (reader, writer) = connector.connect(&config.coordinators[replica].phone_address, 1 << 20).await?;
        Ok(Self { reader, writer, quota_bytes: config.venue.typical_quota_bytes })
    }

    pub async fn request_assignment(&mut self, ticket_cell: CellId) -> Result<Assignment> {
        self.writer
            .send(&PhoneMessage::Enrol { ticket_cell, quota_bytes: self.quota_bytes, options: Default::default() })
            .await?;
        loop {
            if let CoordinatorMessage::Assignment(assignment) = self.receive_message().await? {
                return Ok(*assignment);
            }
        }
    }

    /// Returns when the report is acknowledged.
    pub async fn report_placement(&mut self, sequence: u64, holdings: Vec<Holding>) -> Result<()> {
        self.confirm_placement(sequence, holdings).await.map(drop)
    }

    /// Returns whether the acknowledgment confirms the report.
    pub async fn confirm_placement(&mut self, sequence: u64, holdings: Vec<Holding>) -> Result<bool> {
        self.writer.send(&PhoneMessage::ReportPlacement { sequence, is_full: false, holdings }).await?;
        loop {
            if let CoordinatorMessage::PlacementRecorded { sequence: actual, is_unconfirmed } =
                self.receive_message().await?
                && actual == sequence
            {
                return Ok(!is_unconfirmed);
            }
        }
    }

    pub async fn receive_message(&mut self) -> Result<CoordinatorMessage> {
        Ok(tokio::time::timeout(REPLY_TIMEOUT, self.reader.receive()).await??)
    }
}
