//! Real videos, low renditions and posters.

mod http_api;
mod integrity;
mod transport_streams;

use xorcast_proto::{Geometry, MediaType};

use super::*;

#[tokio::test]
async fn other_content_does_not_replace_a_clip() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    editor.create_video("save.mp4", 2, "")?;
    editor.run_ffmpeg("-i save.mp4 -frames:v 1 save.jpg -c copy -movflags faststart first.mp4 -c copy recut.mov")?;
    editor.run_ffmpeg("-i save.mp4 -c copy -movflags empty_moov header.mp4")?;
    let bytes = fs::read(editor.get_path("header.mp4"))?;
    fs::write(editor.get_path("header.mp4"), &bytes[..bytes.windows(4).position(|kind| kind == b"moof").unwrap() - 4])?;
    for name in ["save.mp4", "first.mp4"] {
        let bytes = fs::read(editor.get_path(name))?;
        fs::write(editor.get_path(&format!("cut-{name}")), &bytes[..bytes.len() * 2 / 3])?;
    }
    for name in ["noise.mp4", "noise.jpg", "page.mp4"] {
        editor.write_file(name, &format!("<html>{name}"))?;
    }
    editor.run_line("publish save.mp4 noise.mp4 --allow-type-change").await?;
    // The released command stated no type.
    let content = fs::read(editor.get_path("save.mp4"))?.into();
    editor
        .cluster
        .operator
        .publish_clips([ClipContent { clip_id: "old".into(), content, forecast_weight: 1.0 }])
        .await?;
    let expected = editor.list_clips().await?;
    editor
        .assert_failures(&[
            ("publish save.jpg", "save.jpg is image/jpeg, but the current version is video/mp4"),
            ("replace old save.jpg", "save.jpg is image/jpeg, but the current version is video/mp4"),
            ("replace save page.mp4", "is content of no known format, named .mp4, but"),
            ("replace save header.mp4", "an MP4 file without samples"),
            ("publish noise.jpg", "named .jpg, but the current version is content of no known format, named .mp4"),
            ("replace save cut-save.mp4", "truncated or damaged: the mdat box ends at byte"),
            ("publish cut-first.mp4 --allow-type-change", "truncated or damaged"),
        ])
        .await;
    assert_eq!(editor.list_clips().await?, expected);
    for line in
        ["save recut.mov", "noise page.mp4 --allow-shorter", "noise save.mp4", "old save.jpg --allow-type-change"]
    {
        editor.run_line(&format!("replace {line}")).await?;
    }
    let types: Vec<_> = editor.list_entries().await?.iter().map(|clip| (clip.version, clip.media_type)).collect();
    assert_eq!(types, [(3, MediaType::Mp4), (2, MediaType::Jpeg), (2, MediaType::QuickTime)]);
    Ok(())
}

#[tokio::test]
async fn details_come_from_options_directories_and_the_csv_file() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    fs::create_dir_all(editor.get_path("clips/low"))?;
    editor.create_video("clips/a.mp4", 4, "")?;
    editor.create_video("clips/low/a.mov", 4, "-s 32x18")?;
    editor.create_video("short.mp4", 1, "-s 32x18")?;
    editor.run_ffmpeg(
        "-i clips/a.mp4 -frames:v 1 clips/a.png -frames:v 1 -vf scale=1920:-1,noise=alls=50 -q 1 clips/large.jpg",
    )?;
    editor.write_file("clips/b.bin", "original")?;
    editor.write_file("b-low.bin", "low")?;
    editor.write_file(
        "clips/list.csv",
        "Clip ID;Title;Poster;Duration S\r\na.mp4;\"Tor; <b>\";a.png;\r\nb;'=2:1;large.jpg;7,5\r\n",
    )?;
    editor.run_line("publish clips --low-rendition clips/low --csv clips/list.csv").await?;
    editor
        .assert_failures(&[
            ("update a --low-rendition short.mp4", "lasts 1.0 s, but the original lasts 4.0 s"),
            ("update a --low-rendition b-low.bin", "but the original is video/mp4"),
            ("update b --low-rendition short.mp4", "the original's 8"),
            ("update a --poster b-low.bin", "as a poster"),
            ("update --title x", "name its ID"),
            ("update z --title x", "clip \"z\" is not in the catalog"),
            ("publish short.mp4 --low-rendition clips/low", "not among the files to publish: \"a\""),
        ])
        .await;
    editor.run_line("update b --low-rendition b-low.bin").await?;

    let [a, b] = <[Clip; 2]>::try_from(editor.list_entries().await?).unwrap();
    let summarize_clip = |clip: &Clip| {
        let low = clip.low_rendition.as_ref().unwrap();
        (clip.version, clip.title.clone().unwrap(), clip.duration_s, low.duration_s, low.media_type)
    };
    assert_eq!(summarize_clip(&a), (1, "Tor; <b>".into(), Some(4.0), Some(4.0), MediaType::QuickTime));
    assert_eq!(summarize_clip(&b), (1, "=2:1".into(), Some(7.5), Some(7.5), MediaType::Opaque));
    assert_eq!(a.poster_bytes, Some(fs::read(editor.get_path("clips/a.png"))?.len()));
    assert!(fs::read(editor.get_path("clips/large.jpg"))?.len() > 200_000 && b.poster_bytes.unwrap() <= 40_000);
    Ok(())
}

#[tokio::test]
async fn stored_clips_get_segments_only_by_the_command_and_outside_a_match() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    editor.create_video("video.mp4", 8, "")?;
    let video = fs::read(editor.get_path("video.mp4"))?;
    let files = [("cut", video[..5000].to_vec()), ("opaque", vec![7; 9000]), ("video", video.clone())];
    let create_clip =
        |(id, bytes): (&str, Vec<u8>)| ClipContent { clip_id: id.into(), content: bytes.into(), forecast_weight: 2.0 };
    let [damaged, others @ ..] = files.map(create_clip);
    let mut before = vec![editor.publish_unchecked_clip(damaged).await?];
    before.extend(editor.cluster.operator.publish_clips(others).await?);
    let list_changes = async || {
        let clips = editor.list_entries().await?;
        assert!(clips.iter().all(|clip| (clip.version, clip.forecast_weight) == (1, 2.0)));
        let compare_clips = |(new, old): (&Clip, &Clip)| (new.content != old.content, new.duration_s);
        anyhow::Ok(clips.iter().zip(&before).map(compare_clips).collect::<Vec<_>>())
    };
    editor.run_line("publish video.mp4").await?;
    assert_eq!(list_changes().await?, [(false, None); 3]);
    editor.run_line("segment").await?;
    assert_eq!(list_changes().await?, [(false, None), (false, None), (true, Some(8.0))]);
    editor.run_line("segment opaque --duration 30").await?;
    assert_eq!(list_changes().await?[1], (true, Some(30.0)));

    editor.cluster.operator.start_match().await?;
    editor.assert_failures(&[("segment", "the match is live")]).await;
    let phone = editor.start_phone(0).await?;
    assert_eq!(fetch_bytes(&format!("{}/clips/video", phone.get_gateway_url())).await?, video);
    Ok(())
}

#[tokio::test]
async fn low_rendition_gets_segments_too() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    editor.write_file("goal.bin", &"original".repeat(1000))?;
    editor.write_file("low.bin", &"low".repeat(1000))?;
    editor.run_line("publish goal.bin --low-rendition low.bin").await?;
    editor.run_line("segment --duration 30").await?;
    let clip = editor.list_entries().await?.remove(0);
    assert_eq!((clip.version, clip.duration_s, clip.low_rendition.unwrap().duration_s), (1, Some(30.0), Some(30.0)));
    Ok(())
}

#[tokio::test]
async fn unchanged_file_is_uploaded_with_its_stored_segments() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    editor.write_file("goal.bin", &"original".repeat(100_000))?;
    editor.write_file("low.bin", &"low".repeat(1000))?;
    editor.run_line("publish goal.bin --duration 30 --low-rendition low.bin").await?;
    let clip = editor.list_entries().await?.remove(0);
    // Another encoding would be another file, which cannot replace a lost one.
    let directory = editor.cluster.get_data_directory(xorcast_harness::NodeId::Origin(0)).join("clips");
    let file_count = fs::read_dir(&directory)?.count();
    for options in ["", "--duration 10", "--low-rendition low.bin"] {
        editor.run_line(format!("publish goal.bin {options}").trim_end()).await?;
        assert_eq!(fs::read_dir(&directory)?.count(), file_count, "{options}");
        let current = editor.list_entries().await?.remove(0);
        assert_eq!((current.content, current.low_rendition.unwrap().duration_s), (clip.content, Some(30.0)));
    }
    Ok(())
}

#[tokio::test]
async fn every_command_reads_ids_with_extensions_and_weights_of_taken_down_clips() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    editor.create_video("goal.mp4", 1, "")?;
    for name in ["save.bin", "foul.bin"] {
        editor.write_file(name, name)?;
    }
    editor.run_line("publish goal.mp4 save.bin foul.bin").await?;
    editor.run_line("take-down foul").await?;
    for (weight, title, command) in
        [(2.0, "", "forecast"), (3.0, "", "publish save.bin --csv"), (3.0, "Goal", "update --csv")]
    {
        let rows = format!("goal.mp4,{weight},{title}\nsave.bin,{weight},\nfoul,1,");
        editor.write_file("clips.csv", &format!("clip_id,forecast_weight,title\n{rows}"))?;
        editor.run_line(&format!("{command} clips.csv")).await?;
        let clips = editor.list_entries().await?;
        assert!(clips.iter().all(|clip| clip.forecast_weight == weight), "{command}");
        assert_eq!(clips[0].title.as_deref().unwrap_or_default(), title);
    }
    editor.write_file("clips.csv", "clip_id,title\ngoal.v2,Goal")?;
    editor.assert_failures(&[("update --csv clips.csv", "goal.v2")]).await;
    Ok(())
}

#[tokio::test]
async fn id_with_a_suffix_that_is_no_extension_names_no_other_clip() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    editor.write_file("goal.flv", "opaque")?;
    editor.write_file("weights.csv", "clip_id,forecast_weight\ngoal.2,0")?;
    for line in
        ["publish goal.flv --weight 40", "publish goal.flv --id goal.2", "take-down goal.2", "forecast weights.csv"]
    {
        editor.run_line(line).await?;
    }
    editor
        .assert_failures(&[("update goal.3 --title Other", "goal.3"), ("update goal.it --title Other", "goal.it")])
        .await;
    editor.run_line("update goal.flv --title Goal").await?;
    assert_eq!(editor.list_clips().await?, json!({"goal": [1, 6, 40.0]}));
    Ok(())
}

#[tokio::test]
async fn taken_down_id_that_ends_with_an_extension_names_no_other_clip() {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await.unwrap();
    editor.write_file("goal.bin", "opaque").unwrap();
    editor.write_file("weights.csv", "clip_id,forecast_weight\ngoal.bin,0").unwrap();
    for line in
        ["publish goal.bin --weight 40", "publish goal.bin --id goal.bin", "take-down goal.bin", "forecast weights.csv"]
    {
        editor.run_line(line).await.unwrap();
    }
    let weight = editor.list_entries().await.unwrap()[0].forecast_weight;
    assert!(weight == 40.0, "known bug: a taken-down clip's weight went to another clip");
}

#[tokio::test]
async fn low_rendition_matches_a_stored_duration_that_includes_the_start_offset() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    let setup = &editor.cluster.setup;
    let token = setup.issue_token(xorcast_net::Scope::Editor);
    let publisher = xorcast_origin_client::Publisher::new(&setup.config, &token)?;
    let upload_video = async |name: &str, options: &str| {
        editor.create_video(name, 4, &format!("-output_ts_offset 5 {options}"))?;
        let (path, geometry) = (editor.get_path(name), setup.config.venue.geometry);
        let playback =
            xorcast_proto::Playback::at_constant_rate(geometry, path.metadata()?.len(), Duration::from_secs(9));
        anyhow::Ok(publisher.upload_clip(&xorcast_origin_client::ClipContent::File(path), Some(&playback)).await?)
    };
    let (manifest, media_type) = (upload_video("low.mp4", "-s 32x18").await?, MediaType::Mp4);
    let details = xorcast_api::ClipDetails {
        media_type: Some(media_type),
        low_rendition: Some(xorcast_api::LowRendition { manifest, media_type }),
        ..Default::default()
    };
    let (clip_id, manifest) = ("goal".to_owned(), upload_video("goal.mp4", "").await?);
    let publication = xorcast_api::Publication {
        clip_id,
        manifest,
        forecast_weight: None,
        details,
        expected_version: Default::default(),
    };
    editor.cluster.operator.api.publish_clips(&[publication]).await?;
    let get_contents = async || {
        let clip = editor.list_entries().await?.remove(0);
        anyhow::Ok((clip.content, clip.low_rendition.unwrap().content))
    };
    let expected = get_contents().await?;
    editor.run_line("publish goal.mp4 --low-rendition low.mp4").await?;
    assert_eq!(get_contents().await?, expected);
    editor.create_video("other.mp4", 4, "-output_ts_offset 5 -s 64x36")?;
    editor.run_line("update goal --low-rendition other.mp4").await?;
    Ok(())
}

#[tokio::test]
async fn directory_yields_its_videos_and_no_junk() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    let junk = "Thumbs.db DESKTOP.INI __MACOSX/a.mp4 a.mp4:Zone.Identifier ~$list.xlsx list.xlsx camera.THM \
        next.mp4.part cluster.toml secrets/editor.token player.m3u";
    junk.split_whitespace().try_for_each(|name| editor.write_file(&format!("clips/{name}"), "#EXTM3U\ncamera.avi"))?;
    let names = ["camera.avi", "encoder.flv", "phone.3gp", "sound.wav", "web.ogv"];
    for name in names {
        let codec = if name.ends_with("3gp") { "-c:a aac" } else { "" };
        editor.run_ffmpeg(&format!("-f lavfi -i testsrc2=d=1:s=176x144 -f lavfi -i sine=d=1 {codec} clips/{name}"))?;
    }
    editor.run_line("publish clips").await?;
    let (clips, phone) = (editor.list_entries().await?, editor.start_phone(0).await?);
    assert_eq!(Vec::from_iter(clips.iter().map(|clip| &clip.clip_id)), ["camera", "encoder", "phone", "sound", "web"]);
    for name in names {
        let bytes = fetch_bytes(&format!("{}/clips/{name}", phone.get_gateway_url())).await?;
        assert!(bytes == fs::read(editor.get_path(&format!("clips/{name}")))?, "{name}");
    }
    Ok(())
}

#[tokio::test]
async fn fragmented_file_gets_an_index_unless_it_is_stored_without_one() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    editor.create_video("new.mp4", 30, "-preset ultrafast -crf 5 -movflags empty_moov -frag_duration 500000")?;
    let content = fs::read(editor.get_path("new.mp4"))?;
    let old = ClipContent { clip_id: "old".into(), content: content.clone().into(), forecast_weight: 1.0 };
    editor.cluster.operator.publish_clips([old]).await?;
    for line in ["publish new.mp4", "publish new.mp4", "publish new.mp4 --id old"] {
        editor.run_line(line).await?;
    }
    let [new, old] = <[Clip; 2]>::try_from(editor.list_entries().await?).unwrap();
    assert_eq!((new.version, old.version, old.size_bytes), (1, 1, content.len() as u64));
    assert_ne!(new.clip_hash, old.clip_hash);
    let phone = editor.start_phone(0).await?;
    let url = format!("{}/clips/new", phone.get_gateway_url());
    assert_eq!(editor.hash_frames(&url).await?, editor.hash_frames("new.mp4").await?);
    Ok(())
}

#[tokio::test]
async fn catalog_that_exceeds_one_request_is_published_by_one_command() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    // Each stripe of each segment has a hash in the manifest.
    let geometry = Geometry { symbol_bytes: 64, stripe_count: 1024 };
    let editor = Editor::start_with_venue(VenueParameters { geometry, ..VenueParameters::reference(50) }).await?;
    let clip_count = 130;
    (0..clip_count)
        .try_for_each(|index| editor.write_file(&format!("clips/{index}"), &format!("{index:4}").repeat(400_000)))?;
    editor.run_line("publish clips --duration 1:00").await?;
    assert_eq!(editor.list_entries().await?.len(), clip_count);
    let logs = editor.read_coordinator_logs()?;
    assert!(logs.lines().filter(|line| line.contains("POST") && line.contains("/v1/clips")).count() > 1, "{logs}");
    Ok(())
}

#[tokio::test]
async fn segmentation_keeps_a_low_rendition_that_replaced_the_listed_one() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    for name in ["original.bin", "low.bin", "new.bin"] {
        editor.write_file(name, &name.repeat(1000))?;
    }
    editor.run_line("publish original.bin --low-rendition low.bin").await?;
    let stale_clips = editor.list_entries().await?;
    editor.run_line("update original --low-rendition new.bin").await?;
    let expected_hash = editor.list_entries().await?.remove(0).low_rendition.unwrap().clip_hash;
    let setup = &editor.cluster.setup;
    let segmenter = xorcast_editor::Editor::new(&setup.config, &setup.issue_token(xorcast_net::Scope::Editor))?;
    let segmentation = segmenter.segment_clips(&stale_clips, Some(Duration::from_secs(30)), drop).await?;
    let clip = editor.list_entries().await?.remove(0);
    let low = clip.low_rendition.unwrap();
    assert_eq!((clip.duration_s, low.duration_s, low.clip_hash), (Some(30.0), Some(30.0), expected_hash));
    assert_eq!(segmentation.clips.len(), 1);
    Ok(())
}

#[tokio::test]
async fn taken_down_segment_of_a_lone_playlist_names_no_other_clip() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    let files = [
        ("list", "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\ngoal.ts\n"),
        ("goal.ts", "segment"),
        ("goal", "other"),
    ];
    let create_clip = |(id, text): (&str, &'static str)| ClipContent {
        clip_id: id.into(),
        content: text.into(),
        forecast_weight: 1.0,
    };
    editor.cluster.operator.publish_clips(files.map(create_clip)).await?;
    let details = xorcast_api::ClipDetails { media_type: Some(MediaType::HlsPlaylist), ..Default::default() };
    let update = xorcast_api::ClipUpdate { clip_id: "list".into(), version: 1, manifest: None, details };
    editor.cluster.operator.api.update_clips(&[update]).await?;
    editor.run_line("take-down goal.ts").await?;
    editor.run_line("take-down list").await?;
    assert_eq!(editor.list_clips().await?, json!({"goal": [1, 5, 1.0]}));
    Ok(())
}

#[tokio::test]
async fn dashboard_takes_down_the_files_of_a_lone_playlist() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    let LocalCluster { setup, operator, .. } = &editor.cluster;
    let files =
        [("list", "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\npart.ts\n"), ("part", "segment"), ("goal", "other")];
    let create_clip = |(id, text): (&str, &'static str)| ClipContent {
        clip_id: id.into(),
        content: text.into(),
        forecast_weight: 1.0,
    };
    operator.publish_clips(files.map(create_clip)).await?;
    let details = xorcast_api::ClipDetails { media_type: Some(MediaType::HlsPlaylist), ..Default::default() };
    let update = xorcast_api::ClipUpdate { clip_id: "list".into(), version: 1, manifest: None, details };
    operator.api.update_clips(&[update]).await?;

    let token = setup.issue_token(xorcast_net::Scope::Editor);
    let client = xorcast_net::build_https_client(&setup.config, xorcast_config::ServerRole::Coordinator, Some(&token))?;
    let url = setup.config.coordinators[0].api_address.format_url(xorcast_api::DASHBOARD_PATH);
    client.post(format!("{url}/api/takedown")).json("list").send().await?.error_for_status()?;
    assert_eq!(editor.list_clips().await?, json!({"goal": [1, 5, 1.0]}));
    Ok(())
}
