//! What is published is what the editor has given, or the command fails.

use anyhow::Result;
use axum::extract::RawQuery;
use serde_json::json;
use xorcast_harness::ClipContent;
use xorcast_proto::MediaType;

use super::{Editor, fetch_bytes};
use crate::acquire_cluster_permit;

#[tokio::test]
async fn document_with_the_name_of_a_video_needs_the_override() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    editor.write_file("page.mp4", "<!DOCTYPE html><p>Sign in</p>")?;
    editor.write_file("error.webm", "Access denied\n")?;
    editor.assert_failures(&[("publish page.mp4", "<!DOCTYPE html>"), ("publish error.webm", "Access denied")]).await;
    assert_eq!(editor.list_clips().await?, json!({}));
    editor.run_line("publish page.mp4 --allow-type-change").await.map(drop)
}

#[tokio::test]
async fn url_of_a_script_replaces_no_other_file() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}", listener.local_addr()?);
    let router = axum::Router::new().fallback(async |RawQuery(query)| query.unwrap_or_default());
    tokio::spawn(axum::serve(listener, router).into_future());
    assert_eq!(fetch_bytes(&format!("{url}/get.php?id=1")).await?, b"id=1");
    for name in ["get.php?id=1", "get.php?id=1", "goal.bin?id=1", "goal.bin?id=22"] {
        editor.run_line(&format!("publish {url}/{name}")).await?;
    }
    editor.assert_failures(&[(&format!("publish {url}/get.php?id=22"), "pass --id")]).await;
    assert_eq!(editor.list_clips().await?, json!({"get": [1, 4, 1.0], "goal": [2, 5, 1.0]}));
    editor.run_line(&format!("publish {url}/get.php?id=22 --id get")).await.map(drop)
}

#[tokio::test]
async fn segmentation_divides_an_hls_video_and_keeps_the_type_of_a_low_rendition() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    editor.write_file("hls/index.m3u8", "")?;
    editor.create_video("hls/index.m3u8", 6, "-y -g 25 -hls_time 1 -hls_playlist_type vod")?;
    editor.run_line("publish hls").await?;
    let published = editor.list_entries().await?.remove(0);
    let (setup, archive_path) = (&editor.cluster.setup, editor.get_path("archive"));
    let token = setup.issue_token(xorcast_net::Scope::Editor);
    xorcast_origin_client::Publisher::new(&setup.config, &token)?.download_clip(&published, &archive_path).await?;
    let content = std::fs::read(archive_path)?.into();
    editor.publish_unchecked_clip(ClipContent { clip_id: "old".into(), content, forecast_weight: 1.0 }).await?;
    for (name, bit_rate) in [("song.mp3", "128k"), ("low.mp3", "32k")] {
        editor.run_ffmpeg(&format!("-f lavfi -i sine=d=6 -b:a {bit_rate} {name}"))?;
    }
    editor.run_line("publish song.mp3 --low-rendition low.mp3").await?;

    editor.run_line("segment old song --duration 6").await?;
    let [_, old, song] = &editor.list_entries().await?[..] else { panic!("expected 3 clips") };
    assert_eq!(old.encoding_hash, published.encoding_hash);
    let low = song.low_rendition.as_ref().unwrap();
    assert_eq!((low.media_type, low.duration_s), (MediaType::Mp3, Some(6.0)));
    Ok(())
}
