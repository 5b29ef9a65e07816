//! An HLS video is one clip.

mod playlists;

use xorcast_api::{ClipDetails, ClipUpdate};
use xorcast_proto::{MediaType, Rendition};

use super::*;

impl Editor {
    /// Writes an HLS video of 4 s into `directory`. `options` end with the playlist's name.
    fn create_hls_video(&self, directory: &str, source: &str, options: &str) -> Result<String> {
        fs::create_dir_all(self.get_path(directory))?;
        let input = format!("-f lavfi -i {source}=d=4:s=160x90 -f lavfi -i sine=d=4 -pix_fmt yuv420p -g 25");
        run_ffmpeg(&self.get_path(directory), &format!("{input} -hls_time 1 -hls_playlist_type vod {options}"))
    }

    async fn list_versions(&self) -> Result<Value> {
        Ok(self.list_entries().await?.into_iter().map(|clip| (clip.clip_id, clip.version)).collect())
    }
}

/// Waits until the phone lists `clip_id` or does not, as `is_listed` says. Returns its URL, or an empty string.
async fn wait_for_listing(phone: &Phone, clip_id: &str, is_listed: bool) -> Result<String> {
    let poll_catalog = async {
        while phone.get_catalog().find_clip(clip_id).is_some() != is_listed {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll_catalog).await?;
    Ok(phone.get_catalog().find_clip(clip_id).map(|clip| clip.url).unwrap_or_default())
}

fn join_url(url: &str, path: &str) -> String {
    format!("{}/{path}", url.rsplit_once('/').unwrap().0)
}

async fn fetch_head(url: &str) -> Result<(u16, String)> {
    let response = build_loopback_client().get(url).send().await?;
    Ok((response.status().as_u16(), response.headers()["content-type"].to_str()?.to_owned()))
}

#[tokio::test]
async fn each_directory_is_one_clip_that_plays_from_every_url() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    let phone = editor.start_phone(0).await?;
    let layouts = [
        ("ts", ""),
        ("fmp4", "-hls_segment_type fmp4"),
        ("single file", "-hls_flags single_file"),
        ("encrypted", "-hls_enc 1 -hls_enc_key 0123456789abcdef"),
        ("unfinished", "-hls_playlist_type event -hls_flags omit_endlist -hls_segment_filename ゴール%d.ts"),
    ];
    // Each layout is encoded separately, and x264's default rate control differs in about one run of a hundred.
    for (name, options) in layouts {
        editor.create_hls_video(&format!("hls/{name}"), "testsrc2", &format!("-qp 23 {options} index.m3u8"))?;
    }
    editor.run_line("publish hls").await?;
    editor.run_line("publish hls").await?;
    assert_eq!(editor.list_versions().await?, layouts.iter().map(|(name, _)| (*name, 1)).collect::<Value>());
    let expected = editor.hash_frames("hls/ts/index.m3u8").await?;
    for (name, _) in layouts {
        let stream = phone.request_clip(name).wait_for_stream().await?;
        let named_url = format!("{}/clips/{}", phone.get_gateway_url(), name.replace(' ', "%20"));
        let catalog_url = wait_for_listing(&phone, name, true).await?;
        for url in [&stream.url, &catalog_url, &format!("{named_url}.m3u8"), &format!("{named_url}/index.m3u8")] {
            let actual = editor.hash_frames(url).await?;
            // An MP4 file states how many audio samples to skip.
            assert_eq!(actual.lines().next(), expected.lines().next(), "{url}");
            assert_eq!(actual.lines().count(), 2, "{url}");
        }
    }
    let url = wait_for_listing(&phone, "ts", true).await?;
    for name in ["index.m3u8", "index3.ts"] {
        assert!(fetch_bytes(&join_url(&url, name)).await? == fs::read(editor.get_path(&format!("hls/ts/{name}")))?);
    }
    assert_eq!(fetch_head(&url).await?, (200, "application/vnd.apple.mpegurl".into()));
    assert_eq!(fetch_head(&join_url(&url, "index0.ts")).await?, (200, "video/mp2t".into()));
    for name in ["index.jpg", "index.v2", "absent.ts"] {
        for url in [join_url(&url, name), format!("{}/clips/ts/{name}", phone.get_gateway_url())] {
            assert_eq!(fetch_head(&url).await?, (404, "text/plain; charset=utf-8".into()), "{url}");
        }
    }

    editor.run_line("take-down ts").await?;
    wait_for_listing(&phone, "ts", false).await?;
    for url in [join_url(&url, "index0.ts"), format!("{}/clips/ts/index0.ts", phone.get_gateway_url())] {
        assert_eq!(fetch_head(&url).await?.0, 404, "{url}");
    }
    Ok(())
}

#[tokio::test]
async fn directories_do_not_collide_and_errors_name_the_file() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    for (name, source) in [("goal", "testsrc2"), ("save", "smptebars"), ("cut", "testsrc")] {
        editor.create_hls_video(name, source, "index.m3u8 source.mp4 -frames:v 1 poster.jpg")?;
    }
    editor.create_hls_video("small", "color", "-b:a 16k low.m3u8")?;
    for line in ["goal --poster goal --title Goal --low-rendition small", "save/index.m3u8", "save/"] {
        editor.run_line(&format!("publish {line}")).await?;
    }
    let goal = editor.list_entries().await?.remove(0);
    assert!(goal.poster_bytes.is_some() && goal.low_rendition.is_some() && goal.duration_s == Some(4.0), "{goal:?}");
    for line in ["save cut", "save cut/source.mp4", "save save"] {
        editor.run_line(&format!("replace {line}")).await?;
    }
    fs::remove_file(editor.get_path("cut/index2.ts"))?;
    for (name, uri) in [("parent", "../goal/index0.ts"), ("remote", "https://example.com/0.ts"), ("empty", "0.ts")] {
        editor.write_file(&format!("{name}/index.m3u8"), &format!("#EXTM3U\n#EXT-X-VERSION:3\n#EXTINF:1,\n{uri}"))?;
    }
    editor.write_file("empty/0.ts", "")?;
    editor.write_file("dash/manifest.mpd", "<MPD/>")?;
    editor
        .assert_failures(&[
            ("publish cut", "cannot read cut/index2.ts"),
            ("publish parent", "\"../goal/index0.ts\" is not a relative path within"),
            ("publish remote", "\"https://example.com/0.ts\" is not a relative path within"),
            ("publish empty", "empty/0.ts has 0 bytes"),
            ("publish dash", "is a DASH manifest"),
        ])
        .await;
    assert_eq!(editor.list_versions().await?, json!({ "goal": 1, "save": 4 }));
    Ok(())
}

#[tokio::test]
async fn highest_and_lowest_variant_become_the_renditions() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    let variants = "-map 0 -map 0 -map 0 -map 1 -b:v:0 200k -b:v:1 400k -b:v:2 50k -s:v:2 64x36 -hls_segment_type fmp4";
    let streams = "v:0,agroup:sound|v:1,agroup:sound|v:2,agroup:sound|a:0,agroup:sound";
    editor.create_hls_video(
        "goal",
        "testsrc2",
        &format!("{variants} -var_stream_map {streams} -master_pl_name master.m3u8 v%v/index.m3u8"),
    )?;
    let selected = xorcast_editor::select_new_clips(&[editor.get_path("goal")], &Default::default())?;
    let setup = &editor.cluster.setup;
    let library = xorcast_editor::Editor::new(&setup.config, &setup.issue_token(xorcast_net::Scope::Editor))?;
    let batch = library.check_drafts(selected.drafts, false).await?;
    assert!(matches!(&batch.warnings[..], [text] if text.ends_with("left out: {\"v0/index.m3u8\"}")), "{batch:?}");
    let clip = library.commit_batch(batch, drop).await?.remove(0);

    let phone = editor.start_phone(0).await?;
    let stream = phone.request_clip("goal").wait_for_stream().await?;
    let playlist_url = format!("{}/clips/master.m3u8", phone.get_gateway_url());
    assert_eq!(editor.hash_frames(&playlist_url).await?, editor.hash_frames(&stream.url).await?);
    let mut expected = editor.hash_frames("goal/v1/index.m3u8").await?;
    expected += &editor.hash_frames("goal/v3/index.m3u8").await?.replacen('0', "1", 1);
    assert_eq!((stream.rendition, editor.hash_frames(&stream.url).await?), (Rendition::Original, expected));
    assert_eq!(fetch_head(&join_url(&stream.url, "v2/index.m3u8")).await?.0, 404);
    let count_bytes = |name: &str| -> Result<u64> {
        fs::read_dir(editor.get_path(name))?.map(|entry| Ok(entry?.metadata()?.len())).sum()
    };
    let header_bytes = clip.low_rendition.unwrap().size_bytes - count_bytes("goal/v2")? - count_bytes("goal/v3")?;
    assert!(header_bytes < 1000, "{header_bytes}");

    editor.run_line("publish goal --id second").await?;
    assert_eq!(fetch_head(&playlist_url).await?.0, 404, "the playlist's name is ambiguous");
    Ok(())
}

#[tokio::test]
async fn directory_of_one_clip_per_file_still_plays_and_is_taken_down_whole() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    let (mut contents, mut updates) = (Vec::new(), Vec::new());
    // The two playlists have the same bytes.
    for (name, source) in [("goal", "testsrc2"), ("save", "smptebars")] {
        editor.create_hls_video(name, source, "index.m3u8")?;
        for entry in fs::read_dir(editor.get_path(name))? {
            let path = entry?.path();
            let clip_id = format!("{name}/{}", path.file_stem().unwrap().display());
            let details = ClipDetails { media_type: Some(MediaType::from_path(&path)), ..ClipDetails::default() };
            updates.push(ClipUpdate { clip_id: clip_id.clone(), version: 1, manifest: None, details });
            contents.push(ClipContent { clip_id, content: fs::read(path)?.into(), forecast_weight: 1.0 });
        }
    }
    editor.cluster.operator.publish_clips(contents).await?;
    editor.cluster.operator.api.update_clips(&updates).await?;
    let phone = editor.start_phone(0).await?;
    for name in ["goal", "save"] {
        let clip_id = format!("{name}/index");
        let expected = editor.hash_frames(&format!("{clip_id}.m3u8")).await?;
        let catalog_url = wait_for_listing(&phone, &clip_id, true).await?;
        let stream = phone.request_clip(&clip_id).wait_for_stream().await?;
        for url in [&catalog_url, &stream.url, &format!("{}/clips/{clip_id}.m3u8", phone.get_gateway_url())] {
            assert_eq!(editor.hash_frames(url).await?, expected, "{url}");
        }
    }
    editor.run_line("take-down goal/index").await?;
    let clips = editor.list_entries().await?;
    assert!(clips.len() == 5 && clips.iter().all(|clip| clip.clip_id.starts_with("save/")), "{clips:?}");
    Ok(())
}

#[tokio::test]
async fn head_for_a_segment_needs_no_admission() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    editor.create_hls_video("goal", "testsrc2", "index.m3u8")?;
    editor.run_line("publish goal").await?;
    let phone = editor.start_phone(0).await?;
    let url = wait_for_listing(&phone, "goal", true).await?;
    let send_head = async |name| build_loopback_client().head(join_url(&url, name)).send().await;
    editor.cluster.operator.api.set_phase(xorcast_api::Phase::Closed).await?;
    assert_eq!(send_head("index0.ts").await?.status(), 202);

    editor.cluster.operator.start_match().await?;
    let _clip = phone.fetch_clip("goal", TIMEOUT).await?;
    editor.cluster.operator.api.set_phase(xorcast_api::Phase::Closed).await?;
    let (response, size_bytes) = (send_head("index0.ts").await?, editor.get_path("goal/index0.ts").metadata()?.len());
    assert_eq!(response.error_for_status()?.headers()["content-length"], size_bytes.to_string());
    assert_eq!(send_head("missing.ts").await?.status(), 404);
    Ok(())
}

#[tokio::test]
async fn head_for_a_file_below_a_clip_id_needs_no_admission() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    editor.create_hls_video("goal", "testsrc2", "index.m3u8")?;
    editor.run_line("publish goal").await?;
    let phone = editor.start_phone(0).await?;
    wait_for_listing(&phone, "goal", true).await?;
    editor.cluster.operator.api.set_phase(xorcast_api::Phase::Closed).await?;
    for (name, expected_status) in [("goal/index.m3u8", 202), ("goal/index0.ts", 202), ("index.m3u8", 202), ("a", 404)]
    {
        let response = build_loopback_client().head(format!("{}/clips/{name}", phone.get_gateway_url())).send().await?;
        assert_eq!(response.status(), expected_status, "{name}");
    }
    Ok(())
}

#[tokio::test]
async fn served_read_of_a_playlist_by_its_name_counts_no_refusal() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    editor.create_hls_video("goal", "testsrc2", "index.m3u8")?;
    editor.run_line("publish goal").await?;
    let phone = editor.start_phone(0).await?;
    wait_for_listing(&phone, "goal", true).await?;
    editor.cluster.operator.start_match().await?;
    let get_counts = async || anyhow::Ok(editor.cluster.operator.api.list_request_counts().await?.remove(0));
    for (accepted_count, name) in (1..).zip(["goal/index.m3u8", "index.m3u8"]) {
        let url = format!("{}/clips/{name}", phone.get_gateway_url());
        build_loopback_client().get(url).send().await?.error_for_status()?;
        xorcast_harness::wait_until("the report", TIMEOUT, async || {
            Ok(get_counts().await?.accepted_count >= accepted_count)
        })
        .await?;
        assert_eq!(get_counts().await?.refused_count, 0, "{name}");
    }
    Ok(())
}
