//! What an editor publishes, as a phone lists it.

use xorcast_api::{ClipDetails, Publication};
use xorcast_harness::wait_until;
use xorcast_phone::{CatalogEvent, MediaType, PosterError};

use super::*;

#[tokio::test]
async fn phone_reports_each_change_and_lists_the_catalog_offline() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut editor = Editor::start().await?;
    editor.create_video("goal.mp4", 3, "")?;
    editor.run_ffmpeg("-i goal.mp4 -frames:v 1 goal.png -frames:v 1 other.jpg -s 32x18 low.mp4")?;
    editor.write_file("note", "1")?;
    let phone = editor.start_phone(5_000_000).await?;
    let (catalog, gateway_url) = (phone.get_catalog(), phone.get_gateway_url().to_owned());
    assert!(catalog.wait_until_synchronized(TIMEOUT).await);
    let mut events = catalog.subscribe();
    let mut event_stream = build_loopback_client().get(format!("{gateway_url}/catalog/events")).send().await?;
    let mut kinds = Vec::new();
    for line in [
        "publish goal.mp4 --id a/ü?#% --title Goal --poster goal.png",
        "update a/ü?#% --low-rendition low.mp4",
        "publish note --poster other.jpg",
        "replace note goal.mp4",
        "take-down note",
        "publish note --id late --poster other.jpg",
    ] {
        editor.run_line(line).await?;
        let event = tokio::time::timeout(TIMEOUT, events.wait_for_event()).await?.unwrap();
        kinds.push(serde_json::to_value(event)?["event"].clone());
    }
    assert_eq!(kinds, ["published", "updated", "published", "replaced", "taken_down", "published"]);
    let mut text = String::new();
    while !text.contains("data: {\"event\":\"taken_down\",\"clip_id\":\"note\"}\n\n") {
        text += str::from_utf8(&tokio::time::timeout(TIMEOUT, event_stream.chunk()).await??.unwrap())?;
    }

    let clip = catalog.list_clips().remove(0);
    let [video, poster] = ["goal.mp4", "goal.png"].map(|name| fs::read(editor.get_path(name)).unwrap());
    assert_eq!(
        (clip.title.as_deref(), clip.duration, clip.media_type),
        (Some("Goal"), Some(Duration::from_secs(3)), MediaType::Mp4)
    );
    assert_eq!((clip.size_bytes, clip.renditions.len(), clip.starts_from_cache), (video.len() as u64, 2, false));
    assert_eq!(fetch_bytes(clip.poster_url.as_ref().unwrap()).await?, poster);
    assert_eq!(fetch_bytes(&clip.url).await?, video);
    phone.stop().await?;
    assert_eq!(events.wait_for_event().await, None::<CatalogEvent>);

    editor.cluster.stop_nodes().await;
    let phone = editor.start_phone(5_000_000).await?;
    let listing: Value = serde_json::from_slice(&fetch_bytes(&format!("{}/catalog", phone.get_gateway_url())).await?)?;
    let clip = &listing["clips"][0];
    assert_eq!(json!([listing["is_synchronized"], clip["title"], clip["duration_s"]]), json!([false, "Goal", 3.0]));
    assert_eq!(fetch_bytes(clip["poster_url"].as_str().unwrap()).await?, poster);
    assert_eq!(phone.get_catalog().get_poster("late").await, Err(PosterError));
    Ok(())
}

#[tokio::test]
async fn posters_need_no_origin_count_against_the_quota_and_are_repaired() -> Result<()> {
    const QUOTA_BYTES: u64 = 3_000_000;
    let _permit = acquire_cluster_permit().await;
    let mut editor = Editor::start().await?;
    let content = vec![1; 20_000].into();
    let template = editor
        .cluster
        .operator
        .upload_clip(ClipContent { clip_id: String::new(), content, forecast_weight: 1.0 })
        .await?;
    let create_poster = |index| generate_poster(index, 3000);
    // The long titles make the listing exceed one response.
    let create_publication = |index: usize| Publication {
        clip_id: index.to_string(),
        details: ClipDetails { title: Some("t".repeat(200)), poster: Some(create_poster(index)), ..Default::default() },
        ..template.clone()
    };
    editor.cluster.operator.api.publish_clips(&Vec::from_iter((0..600).map(create_publication))).await?;
    let phone = editor.start_phone(QUOTA_BYTES).await?;
    phone.set_fill_allowed(true);
    let poster_directory = editor.cluster.phone_launcher.get_data_directory(PHONE).join("posters");
    let count_posters = || fs::read_dir(&poster_directory).map_or(0, Iterator::count);
    let is_filled = || async { Ok(count_posters() == 600 && phone.get_status().fill.is_complete) };
    wait_until("the fill and all posters", TIMEOUT, is_filled).await?;
    assert!((1..QUOTA_BYTES - 600 * 3000).contains(&phone.get_status().fill.stored_bytes));

    editor.cluster.operator.start_match().await?;
    for origin in editor.cluster.list_nodes(ProcessKind::Origin) {
        editor.cluster.kill_node(origin).await;
    }
    for entry in fs::read_dir(&poster_directory)?.take(50) {
        fs::write(entry?.path(), [0; 3000])?;
    }
    for index in 0..600 {
        assert_eq!(phone.get_catalog().get_poster(&index.to_string()).await?.unwrap().data, create_poster(index).data);
    }
    editor.run_line("take-down 0 1").await?;
    wait_until("the deletion of two posters", TIMEOUT, || async { Ok(count_posters() == 598) }).await
}

#[tokio::test]
async fn clip_starts_from_the_cache_once_it_is_stored_or_downloaded() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    editor.write_file("clips/a", &"a".repeat(50_000))?;
    editor.write_file("clips/b", &"b".repeat(50_000))?;
    editor.run_line("publish clips --duration 60").await?;
    let phone = editor.start_phone(5_000_000).await?;
    let list_flags = || Vec::from_iter(phone.get_catalog().list_clips().iter().map(|clip| clip.starts_from_cache));
    assert!(phone.get_catalog().wait_until_synchronized(TIMEOUT).await);
    let _clip = phone.fetch_clip("b", TIMEOUT).await?;
    assert_eq!(list_flags(), [false, true]);
    phone.set_fill_allowed(true);
    wait_until("the fill", TIMEOUT, || async { Ok(list_flags() == [true, true]) }).await
}

#[tokio::test]
async fn delete_of_a_requests_url_keeps_the_pin_of_the_listed_url() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    editor.write_file("goal", "first")?;
    editor.run_line("publish goal").await?;
    let phone = editor.start_phone(0).await?;
    assert!(phone.get_catalog().wait_until_synchronized(TIMEOUT).await);
    let get_listed_url = || phone.get_catalog().list_clips().remove(0).url;
    let listed_url = get_listed_url();
    fetch_bytes(&listed_url).await?;
    let request_url = phone.fetch_clip("goal", TIMEOUT).await?.url.clone();
    build_loopback_client().delete(request_url).send().await?.error_for_status()?;
    editor.write_file("goal", "second")?;
    editor.run_line("publish goal").await?;
    wait_until("the new version", TIMEOUT, || async { Ok(get_listed_url() != listed_url) }).await?;
    assert_eq!(fetch_bytes(&listed_url).await?, b"first");
    Ok(())
}
