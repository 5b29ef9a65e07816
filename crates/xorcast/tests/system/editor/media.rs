//! Real videos, low renditions, posters and HLS.

use xorcast_proto::MediaType;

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
    editor.run_line("publish save.mp4 noise.mp4").await?;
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
    for line in ["save recut.mov", "noise page.mp4", "noise save.mp4", "old save.jpg --allow-type-change"] {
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
    let before = editor.cluster.operator.publish_clips(files.map(create_clip)).await?;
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
async fn hls_directory_plays_as_it_was_published() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    let phone = editor.start_phone(0).await?;
    editor.create_video("source.mp4", 4, "-g 25")?;
    for (name, options) in [
        ("ts", ""),
        ("fmp4", "-hls_segment_type fmp4"),
        ("single file", "-hls_flags single_file"),
        ("encrypted", "-hls_enc 1 -hls_enc_key 0123456789abcdef"),
    ] {
        let directory = editor.get_path(&format!("hls/{name}"));
        fs::create_dir_all(&directory)?;
        run_ffmpeg(
            &directory,
            &format!("-i ../../source.mp4 -c copy -hls_time 1 -hls_playlist_type vod {options} index.m3u8"),
        )?;
    }
    editor.run_line("publish hls").await?;
    let (url, directory) = (format!("{}/clips", phone.get_gateway_url()), editor.get_path(""));
    let hash_frames = async |input: String| {
        let (directory, options) = (directory.clone(), format!("-i {input} -map 0:v -vsync passthrough -f md5 -"));
        tokio::task::spawn_blocking(move || run_ffmpeg(&directory, &options)).await?
    };
    let expected = hash_frames("source.mp4".into()).await?;
    for name in ["ts", "fmp4", "single%20file", "encrypted"] {
        assert_eq!(hash_frames(format!("{url}/{name}/index.m3u8")).await?, expected, "{name}");
    }
    for (path, status, media_type) in [
        ("ts/index.m3u8", 200, "application/vnd.apple.mpegurl"),
        ("ts/index0.ts", 200, "video/mp2t"),
        ("ts/index.jpg", 404, "text/plain; charset=utf-8"),
        ("ts/index.v2", 404, "text/plain; charset=utf-8"),
        ("ts/absent.ts", 404, "text/plain; charset=utf-8"),
    ] {
        let response = build_loopback_client().get(format!("{url}/{path}")).send().await?;
        assert_eq!((response.status().as_u16(), response.headers()["content-type"].to_str()?), (status, media_type));
    }
    Ok(())
}
