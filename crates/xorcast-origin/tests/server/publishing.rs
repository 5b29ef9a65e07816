//! Uploads and their validation.

use bytes::Bytes;
use futures_util::stream::{self, StreamExt};
use xorcast_coding::hash_bytes;
use xorcast_net::{AddressExt, Scope};
use xorcast_origin_client::protocol::format_clip_path;

use crate::cluster::*;

#[tokio::test]
async fn largest_clip_is_served() {
    let cluster = Cluster::start(1).await;
    let clip = cluster.upload_clip(GEOMETRY.max_clip_bytes() as usize).await;
    cluster.assert_pieces_are_served(0, &clip, &[0, 32_767, 32_768, u16::MAX]).await;
}

#[tokio::test]
async fn origin_stores_no_empty_or_mismatched_upload() {
    let cluster = Cluster::start(1).await;
    for (hashed_content, content) in [("", ""), ("clip", "other clip")] {
        let url = cluster.format_url(0, &format_clip_path(&hash_bytes(hashed_content.as_bytes())));
        assert_eq!(
            cluster.create_http_client(Scope::Editor).put(url).body(content).send().await.unwrap().status(),
            400
        );
    }
    assert_eq!(std::fs::read_dir(cluster.get_path(0, "clips")).unwrap().count(), 0);
}

#[tokio::test]
async fn upload_succeeds_while_one_origin_accepts_connections_but_never_answers() {
    let mut cluster = Cluster::start(2).await;
    cluster.stop_origin(0).await;
    let address = &cluster.setup.config.origins[0].http_address;
    let (_silent_listener, publisher) = (address.listen().unwrap(), cluster.create_publisher());
    publisher.upload_clip(&Bytes::from("clip").into(), None).await.unwrap();
    assert_eq!(Vec::from_iter(publisher.list_failed_origins().keys()), [address]);
}

#[tokio::test]
async fn stalled_upload_of_the_largest_size_delays_no_other() {
    let cluster = Cluster::start(1).await;
    let (sent_signal, sent) = tokio::sync::oneshot::channel();
    let chunks = stream::iter(vec![Bytes::from(vec![0; 1 << 20]); 11]).map(Ok::<_, std::io::Error>);
    let stall = stream::once(async move {
        sent_signal.send(()).unwrap();
        std::future::pending().await
    });
    let request = cluster.create_http_client(Scope::Editor).put(cluster.format_url(0, &format_clip_path(&[0; 32])));
    let request = request.header("content-length", GEOMETRY.max_clip_bytes());
    let stalled_upload = tokio::spawn(request.body(reqwest::Body::wrap_stream(chunks.chain(stall))).send());
    sent.await.unwrap();
    cluster.upload_clip(1_000_000).await;
    assert!(!stalled_upload.is_finished());
}
