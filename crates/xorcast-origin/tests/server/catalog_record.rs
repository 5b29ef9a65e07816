//! The files of the stored catalog record outlast a restored catalog that lacks them.

use std::time::Duration;

use serde_json::json;

use crate::cluster::{Cluster, TestClip, wait_until};

#[tokio::test]
async fn recorded_files_are_kept_although_the_catalog_omits_them() {
    let mut cluster = Cluster::start(1).await;
    let (restored, later) = (cluster.upload_clip(10).await, cluster.upload_clip(1000).await);
    let (retained, abandoned) = (cluster.upload_clip(2000).await, cluster.upload_clip(3000).await);
    cluster.stop_origin(0).await;
    let list_file =
        |clip: &TestClip| json!([{"clip_id": "goal", "encoding_hash": xorcast_coding::format_hash(&clip.hash)}]);
    let record = json!({"revision": 9, "next_content": 4, "current_files": list_file(&later), "retained_files": list_file(&retained)});
    let text = json!({"cluster_id": cluster.setup.config.get_cluster_id(), "record": record}).to_string();
    std::fs::write(cluster.get_path(0, "catalog-record.json"), text).unwrap();
    cluster.set_catalog(&[&restored]);
    cluster.retention = Duration::ZERO;
    cluster.start_origin(0).await;

    wait_until(async || !cluster.get_clip_path(0, &abandoned).exists()).await;
    for clip in [restored, later, retained] {
        cluster.assert_pieces_are_served(0, &clip, &[0]).await;
    }
}
