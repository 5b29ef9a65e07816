//! The playlist through which a browser plays an MPEG-TS clip.

use xorcast_harness::wait_until;

use super::*;

/// Returns the bytes that a player gets from the playlist beside `clip_url`.
async fn read_playlist_ranges(clip_url: &str) -> Result<Vec<u8>> {
    let playlist = String::from_utf8(fetch_bytes(&clip_url.replace("clip.ts", "xorcast.m3u8")).await?)?;
    let mut bytes = Vec::new();
    for entry in playlist.split("#EXT-X-BYTERANGE:").skip(1) {
        let [length, offset, name, ..] = Vec::from_iter(entry.split(['@', '\n']))[..] else { panic!("{playlist}") };
        let range = format!("bytes={offset}-{}", offset.parse::<u64>()? + length.parse::<u64>()? - 1);
        let response =
            build_loopback_client().get(clip_url.replace("clip.ts", name)).header("range", range).send().await?;
        bytes.extend(response.error_for_status()?.bytes().await?);
    }
    Ok(bytes)
}

#[tokio::test]
async fn playlist_of_a_held_version_needs_no_listing() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    editor.create_video("goal.ts", 3, "")?;
    editor.create_video("save.mp4", 1, "")?;
    editor.run_line("publish goal.ts save.mp4").await?;
    let (phone, content) = (editor.start_phone(0).await?, fs::read(editor.get_path("goal.ts"))?);
    let stream = phone.request_clip("goal").wait_for_stream().await?;
    assert!(phone.get_catalog().wait_until_synchronized(TIMEOUT).await);
    assert!(read_playlist_ranges(&phone.get_catalog().find_clip("goal").unwrap().url).await? == content);
    editor.run_line("take-down goal").await?;
    wait_until("the takedown", TIMEOUT, async || Ok(phone.get_catalog().find_clip("goal").is_none())).await?;
    assert!(read_playlist_ranges(&stream.url).await? == content);

    let other_url = phone.get_catalog().find_clip("save").unwrap().url.replace("clip.mp4", "xorcast.m3u8");
    for method in ["GET", "HEAD"] {
        assert_eq!(build_loopback_client().request(method.parse()?, &other_url).send().await?.status(), 404);
    }
    Ok(())
}

#[tokio::test]
async fn playlist_of_an_m2ts_file_has_its_packets_without_their_prefixes() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    editor.create_video("goal.m2ts", 3, "-b:v 2M")?;
    // An arrival time can have the value of a sync byte.
    let mut content = fs::read(editor.get_path("goal.m2ts"))?;
    content.chunks_mut(192).skip(1).for_each(|packet| packet[3] = 0x47);
    fs::write(editor.get_path("goal.m2ts"), &content)?;
    editor.run_line("publish goal.m2ts").await?;
    assert_eq!(editor.list_entries().await?[0].duration_s, Some(3.0));
    let phone = editor.start_phone(0).await?;
    let stream = phone.request_clip("goal").wait_for_stream().await?;
    let packets: Vec<_> = content.chunks(192).flat_map(|packet| &packet[4..]).copied().collect();
    assert!(read_playlist_ranges(&stream.url).await? == packets);
    let request = build_loopback_client().get(stream.url.replace("clip.ts", "xorcast.ts"));
    assert!(request.header("range", "bytes=187-376").send().await?.bytes().await? == packets[187..=376]);
    assert!(fetch_bytes(&stream.url).await? == content);
    Ok(())
}

#[tokio::test]
async fn playlist_of_a_downloaded_clip_has_one_range_for_each_key_frame() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    for name in ["plain.ts", "prefixed.m2ts"] {
        editor.create_video(name, 7, "-c:v libx264 -force_key_frames 1,5 -sc_threshold 0")?;
    }
    editor.run_line("publish plain.ts prefixed.m2ts").await?;
    let phone = editor.start_phone(0).await?;
    for clip_id in ["plain", "prefixed"] {
        let clip = phone.fetch_clip(clip_id, TIMEOUT).await?;
        let playlist = String::from_utf8(fetch_bytes(&clip.url.replace("clip.ts", "xorcast.m3u8")).await?)?;
        let durations = Vec::from_iter(playlist.lines().filter_map(|line| line.strip_prefix("#EXTINF:")));
        assert_eq!(durations, ["1.000000,", "4.000000,", "2.000000,"], "{playlist}");
        let packets = read_playlist_ranges(&clip.url).await?;
        assert!(packets == fetch_bytes(&clip.url.replace("clip.ts", "xorcast.ts")).await?);
        // A player that seeks needs the program table, which has the packet ID 0.
        for (_, offset) in playlist.lines().filter_map(|line| line.split_once('@')).skip(1) {
            assert_eq!(packets[offset.parse()?..][..3], [0x47, 0x40, 0]);
        }
    }
    Ok(())
}

#[tokio::test]
async fn clip_of_an_earlier_release_takes_a_low_rendition_and_gets_seek_points_from_clip_segment() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    let (setup, api) = (&editor.cluster.setup, &editor.cluster.operator.api);
    editor.create_video("goal.ts", 4, "-f lavfi -i sine=d=9")?;
    editor.create_video("low.ts", 4, "-f lavfi -i sine=d=9 -s 32x18")?;
    // Version 0.3 stored the duration of the video alone.
    let (path, geometry) = (editor.get_path("goal.ts"), setup.config.venue.geometry);
    let playback = xorcast_proto::Playback::at_constant_rate(geometry, path.metadata()?.len(), Duration::from_secs(4));
    let publisher =
        xorcast_origin_client::Publisher::new(&setup.config, &setup.issue_token(xorcast_net::Scope::Editor))?;
    let manifest = publisher.upload_clip(&xorcast_origin_client::ClipContent::File(path), Some(&playback)).await?;
    let details = xorcast_api::ClipDetails { media_type: Some(MediaType::MpegTs), ..Default::default() };
    let clip_id = "goal".to_owned();
    let publication = xorcast_api::Publication {
        clip_id,
        manifest,
        forecast_weight: None,
        details,
        expected_version: Default::default(),
    };
    api.publish_clips(&[publication]).await?;
    editor.run_line("update goal --low-rendition low.ts").await?;

    editor.run_line("segment goal").await?;
    let clip = editor.list_entries().await?.remove(0);
    for content in [clip.content, clip.low_rendition.unwrap().content] {
        let playback = api.get_playback(content).await?.unwrap();
        assert!(playback.duration.as_secs_f64().round() == 9.0 && playback.extents.len() >= 8, "{playback:?}");
    }
    Ok(())
}

#[tokio::test]
async fn low_rendition_may_include_the_gap_between_concatenated_recordings() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    let mut content = Vec::new();
    for (name, offset_s) in [("a.ts", 0), ("b.ts", 10)] {
        editor.create_video(name, 4, &format!("-f lavfi -i sine=d=4 -output_ts_offset {offset_s}"))?;
        content.extend(fs::read(editor.get_path(name))?);
    }
    fs::write(editor.get_path("goal.ts"), content)?;
    for duration_s in [8, 14, 20] {
        editor.create_video(&format!("low{duration_s}.mp4"), duration_s, "-s 32x18")?;
    }
    for command in ["publish goal.ts", "update goal"] {
        editor.run_line(&format!("{command} --low-rendition low14.mp4")).await?;
        editor.run_line(&format!("{command} --low-rendition low8.mp4")).await?;
        editor.assert_failures(&[(&format!("{command} --low-rendition low20.mp4"), "lasts 20.0 s")]).await;
    }
    Ok(())
}

/// journal/bugs/republish-strips-low-segments.md
#[tokio::test]
async fn low_rendition_keeps_its_segments_if_its_stored_copy_is_purged_during_the_upload() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    let (setup, api) = (&editor.cluster.setup, &editor.cluster.operator.api);
    let library = xorcast_editor::Editor::new(&setup.config, &setup.issue_token(xorcast_net::Scope::Editor))?;
    editor.create_video("goal.ts", 2, "-s 64x36 low.ts -s 80x44 better.ts")?;
    editor.run_line("publish goal.ts --low-rendition low.ts").await?;
    let expected = api.list_clips().await?.remove(0).low_rendition.unwrap();
    let mut drafts = xorcast_editor::select_new_clips(&[editor.get_path("goal.ts")], &Default::default())?.drafts;
    drafts[0].low_rendition = Some(editor.get_path("low.ts"));
    let update = library.check_drafts(vec![xorcast_editor::Draft { file: None, ..drafts[0].clone() }], false).await?;
    let batch = library.check_drafts(drafts, false).await?;
    editor.run_line("update goal --low-rendition better.ts").await?;
    // A publication purges the retired versions that the allocation omits, once they exceed the catalog's limit.
    editor.cluster.operator.wait_for_allocation().await?;
    let clip = xorcast_harness::ClipContent { clip_id: "other".into(), content: vec![1].into(), forecast_weight: 0.0 };
    let other = editor.cluster.operator.upload_clip(clip).await?;
    let clip_ids = Vec::from_iter((0..xorcast_proto::MAX_CLIP_COUNT / 2).map(|index| format!("other-{index}")));
    let build_publication = |clip_id: &String| xorcast_api::Publication { clip_id: clip_id.clone(), ..other.clone() };
    for _ in 0..2 {
        api.publish_clips(&Vec::from_iter(clip_ids.iter().map(build_publication))).await?;
        api.take_down_clips(&clip_ids).await?;
    }
    api.publish_clips(&[other]).await?;
    api.take_down_clips(&["other".into()]).await?;
    wait_until("the purge", TIMEOUT, async || Ok(api.get_playback(expected.content).await?.is_none())).await?;
    assert!(library.commit_batch(batch, drop).await.unwrap_err().is_version_conflict());
    let low = api.list_clips().await?.remove(0).low_rendition.unwrap();
    assert!(low.duration_s == Some(2.0) && low.clip_hash != expected.clip_hash, "{low:?}");
    let low = library.commit_batch(update, drop).await?.remove(0).low_rendition.unwrap();
    assert_eq!((low.duration_s, low.encoding_hash), (Some(2.0), expected.encoding_hash));
    Ok(())
}
