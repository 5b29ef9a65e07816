//! Each test shows a known issue of the README, and fails once that is fixed.

use std::time::{Duration, Instant};

use xorcast_config::ServerRole;
use xorcast_net::{Connector, Scope};
use xorcast_origin_client::protocol::MAX_RESPONSE_BYTES;
use xorcast_proto::{OriginResponse, PieceIndex};

use crate::cluster::*;

#[tokio::test]
#[should_panic(expected = "known bug: stalled readers exceed the cap")]
async fn stalled_readers_stay_under_the_cap_when_they_resume() {
    let cluster = Cluster::start(1).await;
    let (clip, config) = (cluster.upload_clip(1_000_000).await, &cluster.setup.config);
    let pieces = Vec::from_iter(0..clip.manifest.source_piece_count as PieceIndex);
    let connector = Connector::for_phone(config, ServerRole::Origin, cluster.setup.issue_token(Scope::Phone(PHONE)));
    let (connector, mut connections) = (connector.unwrap(), Vec::new());
    for _ in 0..6 {
        let (reader, mut writer) =
            connector.connect(&config.origins[0].fetch_address, MAX_RESPONSE_BYTES).await.unwrap();
        writer.send(&cluster.build_fetch(&clip, &pieces)).await.unwrap();
        connections.push((reader, writer));
    }
    tokio::time::sleep(Duration::from_secs(8)).await;
    let start = Instant::now();
    for (reader, _) in &mut connections {
        let mut received_bytes = 0;
        while received_bytes < clip.content.len() {
            if let OriginResponse::Symbols { data, .. } = reader.receive().await.unwrap() {
                received_bytes += data.len();
            }
        }
    }
    // The cap is 1 MB/s, and the phones' own sockets hold less than 2 MB in total.
    assert!(start.elapsed() > Duration::from_secs(4), "known bug: stalled readers exceed the cap");
}
