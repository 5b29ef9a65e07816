//! How many origins must store an upload.

use bytes::Bytes;
use xorcast_net::Scope;
use xorcast_origin_client::{ClipContent, PublishError, Publisher};

use crate::cluster::*;

fn create_default_publisher(cluster: &Cluster) -> Publisher {
    Publisher::new(&cluster.setup.config, &cluster.setup.issue_token(Scope::Editor)).unwrap()
}

fn create_content(text: &'static str) -> ClipContent {
    Bytes::from(text).into()
}

#[tokio::test]
async fn upload_needs_two_copies_unless_one_is_allowed() {
    for (origin_count, is_stored) in [(2, false), (3, true)] {
        let mut cluster = Cluster::start(origin_count).await;
        cluster.stop_origin(1).await;
        let publisher = create_default_publisher(&cluster);
        match publisher.upload_clip(&create_content("clip"), None).await {
            Ok(_) => assert!(is_stored, "the upload has succeeded with one copy"),
            Err(error) => assert!(!is_stored && matches!(error, PublishError::SingleCopy { .. }), "{error}"),
        }
        publisher.clone().allow_single_copy().upload_clip(&create_content("clip"), None).await.unwrap();
        cluster.start_origin(1).await;
        publisher.upload_clip(&create_content("other clip"), None).await.unwrap();
    }
}

#[tokio::test]
async fn missed_upload_is_reported_after_a_later_one_has_succeeded() {
    let mut cluster = Cluster::start(2).await;
    let publisher = cluster.create_publisher();
    cluster.stop_origin(1).await;
    publisher.upload_clip(&create_content("first clip"), None).await.unwrap();
    cluster.start_origin(1).await;
    cluster.stop_origin(0).await;
    publisher.upload_clip(&create_content("second clip"), None).await.unwrap();
    assert!(publisher.list_failed_origins().contains_key(&cluster.setup.config.origins[1].http_address));
}

#[tokio::test]
async fn upload_waits_for_an_origin_that_restarts() {
    let mut cluster = Cluster::start(2).await;
    cluster.stop_origin(1).await;
    let (publisher, content) = (create_default_publisher(&cluster), create_content("clip"));
    let restart_origin = async {
        wait_until(async || std::fs::read_dir(cluster.get_path(0, "clips")).unwrap().count() == 1).await;
        cluster.launch_origin(1);
    };
    tokio::join!(publisher.upload_clip(&content, None), restart_origin).0.unwrap();
    assert!(publisher.list_failed_origins().is_empty());
}
