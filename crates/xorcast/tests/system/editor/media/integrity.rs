//! The bytes that were checked are the bytes that are committed, and damage is an error.

use xorcast_editor::select_new_clips;
use xorcast_net::AddressExt;

use super::*;

/// Writes a video of 4 s. `options` end with its name.
fn export_video(editor: &Editor, filter: &str, options: &str) -> Result<String> {
    let input = "-y -f lavfi -i testsrc2=d=4:s=320x180 -f lavfi -i sine=d=4";
    editor.run_ffmpeg(&format!("{input} -vf {filter} -preset ultrafast -crf 5 -g 25 {options}"))
}

#[tokio::test]
async fn file_that_changes_after_its_check_is_not_committed() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    let setup = &editor.cluster.setup;
    let library = xorcast_editor::Editor::new(&setup.config, &setup.issue_token(xorcast_net::Scope::Editor))?;
    let check_file = async |name: &str| {
        let drafts = select_new_clips(&[editor.get_path(name)], &Default::default())?.drafts;
        anyhow::Ok(library.check_drafts(drafts, false).await?)
    };
    let assert_refusal = async |batch| {
        let message = library.commit_batch(batch, drop).await.unwrap_err().to_string();
        assert!(message.contains("has changed during the command"), "{message}");
    };
    let formats = [
        ("fragmented.mp4", "-movflags empty_moov -frag_duration 200000"),
        ("plain.mp4", ""),
        ("playlist.m3u8", "-hls_time 1 -hls_playlist_type vod"),
    ];
    for (name, options) in formats {
        export_video(&editor, "null", &format!("{options} {name}"))?;
        let batch = check_file(name).await?;
        export_video(&editor, "noise=alls=20:allf=t", &format!("{options} {name}"))?;
        assert_refusal(batch).await;
    }
    // Only the hash shows this change.
    for (name, changed_name) in [("plain.mp4", "plain.mp4"), ("playlist.m3u8", "playlist2.ts")] {
        let (batch, file) =
            (check_file(name).await?, fs::File::options().write(true).open(editor.get_path(changed_name))?);
        let modified_at = file.metadata()?.modified()?;
        std::os::unix::fs::FileExt::write_all_at(&file, b"other bytes", 5000)?;
        file.set_modified(modified_at)?;
        assert_refusal(batch).await;
    }
    // The file grows after its own upload.
    let (batch, file) =
        (check_file("plain.mp4").await?, fs::File::options().append(true).open(editor.get_path("plain.mp4"))?);
    let result = library.commit_batch(batch, |_| std::io::Write::write_all(&mut &file, b"rest").unwrap()).await;
    assert!(result.unwrap_err().to_string().contains("has changed during the command"));
    assert_eq!(editor.list_clips().await?, json!({}));

    let phone = editor.start_phone(0).await?;
    for (name, options) in formats {
        export_video(&editor, "hflip", &format!("{options} {name}"))?;
        library.commit_batch(check_file(name).await?, drop).await?;
        let url = format!("{}/clips/{name}", phone.get_gateway_url());
        assert_eq!(editor.hash_frames(&url).await?, editor.hash_frames(name).await?, "{name}");
    }
    Ok(())
}

#[tokio::test]
async fn damaged_file_of_an_hls_video_does_not_replace_it() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    for (name, options) in
        [("cmaf", "-hls_segment_type fmp4"), ("ts", ""), ("aes", "-hls_enc 1 -hls_enc_key 0123456789abcdef")]
    {
        fs::create_dir(editor.get_path(name))?;
        export_video(&editor, "null", &format!("-hls_time 1 -hls_playlist_type vod {options} {name}/index.m3u8"))?;
    }
    // ffmpeg writes the key's path as its URI.
    let playlist = fs::read_to_string(editor.get_path("aes/index.m3u8"))?;
    editor.write_file("aes/index.m3u8", &playlist.replace("aes/", ""))?;
    editor.run_line("publish cmaf ts aes").await?;
    let expected = editor.list_clips().await?;

    let cut_before = |bytes: &[u8], pattern: &str, distance: usize| {
        bytes[..bytes.windows(pattern.len()).rposition(|window| window == pattern.as_bytes()).unwrap() - distance]
            .to_vec()
    };
    type Damage<'a> = &'a dyn Fn(&[u8]) -> Vec<u8>;
    let cases: [(&str, Damage); 13] = [
        ("cmaf/index2.m4s", &|bytes| bytes[..bytes.len() / 2].to_vec()),
        ("cmaf/index2.m4s", &|bytes| cut_before(bytes, "mdat", 4)),
        ("cmaf/index2.m4s", &|bytes| cut_before(bytes, "moof", 4)),
        ("cmaf/init.mp4", &|bytes| bytes[..bytes.len() / 2].to_vec()),
        ("cmaf/init.mp4", &|bytes| cut_before(bytes, "moov", 4)),
        ("ts/index1.ts", &|bytes| bytes[..8192].to_vec()),
        ("ts/index1.ts", &|bytes| [&bytes[..1880], &vec![0; bytes.len() - 1880]].concat()),
        ("ts/index1.ts", &|_| b"<html>404 Not Found</html>".to_vec()),
        ("ts/index.m3u8", &|bytes| cut_before(bytes, "#EXTINF", 0)),
        ("ts/index.m3u8", &|bytes| cut_before(bytes, "index3.ts", 0)),
        ("aes/index1.ts", &|bytes| bytes[..8191].to_vec()),
        // Whole cipher blocks remain. The last ends with a stuffing byte of the program table, which is no padding.
        ("aes/index1.ts", &|bytes| bytes[..368].to_vec()),
        ("aes/index.m3u8.key", &|bytes| bytes[..8].to_vec()),
    ];
    for (name, damage_bytes) in cases {
        let (path, line) = (editor.get_path(name), format!("publish {}", name.split('/').next().unwrap()));
        let bytes = fs::read(&path)?;
        fs::write(&path, damage_bytes(&bytes))?;
        let message = editor.run_line(&line).await.expect_err(name).to_string();
        assert!(message.contains(name) && message.contains("truncated"), "{name}: {message}");
        fs::write(&path, bytes)?;
    }
    editor.run_line("publish cmaf ts aes").await?;
    assert_eq!(editor.list_clips().await?, expected);
    Ok(())
}

#[tokio::test]
async fn mp4_file_that_is_cut_between_fragments_does_not_replace_a_longer_version() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    export_video(&editor, "null", "-movflags empty_moov+frag_keyframe goal.mp4")?;
    export_video(&editor, "null", "-movflags empty_moov+frag_keyframe -t 2 short.mp4")?;
    let bytes = fs::read(editor.get_path("goal.mp4"))?;
    fs::write(editor.get_path("cut.mp4"), &bytes[..bytes.windows(4).rposition(|kind| kind == b"moof").unwrap() - 4])?;
    editor.run_line("publish goal.mp4").await?;
    editor.assert_failures(&[("replace goal cut.mp4", "cut.mp4 may be truncated")]).await;
    for line in ["goal short.mp4", "goal cut.mp4", "goal cut.mp4"] {
        editor.run_line(&format!("replace {line}")).await?;
    }
    assert_eq!(editor.list_entries().await?[0].version, 3);
    Ok(())
}

#[tokio::test]
async fn truncated_audio_ciphertext_or_playlist_without_a_type_does_not_replace_an_hls_video() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    editor.write_file("video.key", "0123456789abcdef")?;
    editor.write_file("key-info", "https://keys.invalid/video.key\nvideo.key\n")?;
    for (name, options) in [("ts", ""), ("aes", "-hls_key_info_file key-info")] {
        fs::create_dir(editor.get_path(name))?;
        export_video(&editor, "null", &format!("-hls_time 2 -hls_list_size 0 {options} {name}/index.m3u8"))?;
    }
    fs::create_dir(editor.get_path("aac"))?;
    editor
        .run_ffmpeg("-f lavfi -i sine=d=4 -f segment -segment_time 2 -segment_list aac/index.m3u8 aac/index%d.aac")?;
    editor.run_line("publish ts aes aac").await?;
    let expected = editor.list_clips().await?;

    let playlist_bytes = fs::read_to_string(editor.get_path("ts/index.m3u8"))?.rfind("#EXTINF").unwrap();
    for (name, retained_bytes, zero_count) in [
        ("aes/index1.ts", 8191, 0),
        ("aac/index1.aac", 5001, 0),
        ("aac/index1.aac", 0, 5000),
        ("ts/index.m3u8", playlist_bytes, 0),
        ("ts/index1.ts", 10 * 188, 0),
    ] {
        let (path, line) = (editor.get_path(name), format!("publish {}", name.split('/').next().unwrap()));
        let bytes = fs::read(&path)?;
        fs::write(&path, [&bytes[..retained_bytes], &vec![0; zero_count]].concat())?;
        let message = editor.run_line(&line).await.expect_err(name).to_string();
        assert!(message.contains(name) && message.contains("truncated"), "{name}: {message}");
        fs::write(&path, bytes)?;
    }
    editor.run_line("publish ts aes aac").await?;
    assert_eq!(editor.list_clips().await?, expected);
    Ok(())
}

/// Returns the bytes up to the end of the first top-level box of `kind`.
fn cut_after_box<'a>(bytes: &'a [u8], kind: &str) -> &'a [u8] {
    let mut start = 0;
    loop {
        let end = start + u32::from_be_bytes(*bytes[start..].first_chunk().unwrap()) as usize;
        if bytes[start + 4..].starts_with(kind.as_bytes()) {
            return &bytes[..end];
        }
        start = end;
    }
}

#[tokio::test]
async fn mp4_file_that_is_cut_at_its_first_fragment_does_not_replace_a_longer_version() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    for (name, options, kind) in [
        ("a.mp4", "frag_keyframe", "mdat"),
        ("b.mp4", "frag_keyframe+dash", "mdat"),
        ("c.mp4", "frag_every_frame+empty_moov", "mdat"),
        ("d.mov", "frag_keyframe+empty_moov", "moov"),
        ("e.m4a", "frag_keyframe+empty_moov -vn", "moov"),
    ] {
        export_video(&editor, "null", &format!("-movflags {options} {name}"))?;
        editor.run_line(&format!("publish {name}")).await?;
        fs::write(editor.get_path(name), cut_after_box(&fs::read(editor.get_path(name))?, kind))?;
        let cause = if kind == "moov" { "without samples" } else { "may be truncated" };
        editor.assert_failures(&[(&format!("publish {name} --duration 4"), cause)]).await;
        // A complete file of one fragment is no such case.
        export_video(&editor, "null", &format!("-movflags {options} -t 0.9 {name}"))?;
        editor.run_line(&format!("publish {name}")).await?;
    }
    Ok(())
}

#[tokio::test]
async fn complete_hls_video_with_still_pictures_replaces_any_version() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    for (name, options) in [
        ("ts", "-hls_time 2 -hls_playlist_type vod ts/index.m3u8"),
        ("cmaf", "-hls_time 2 -hls_playlist_type vod -hls_segment_type fmp4 cmaf/index.m3u8"),
        ("separate", "-f segment -segment_time 2 -segment_list separate/index.m3u8 separate/index%d.ts"),
    ] {
        fs::create_dir(editor.get_path(name))?;
        for (source, duration_s) in [("testsrc", 12), ("testsrc2", 12), ("testsrc", 8)] {
            let stills =
                r"-vf select=lt(mod(t\,4)\,1) -vsync vfr -c:v libx264 -force_key_frames expr:gte(t,n_forced*4)";
            editor.run_ffmpeg(&format!("-y -f lavfi -i {source}=d={duration_s}:s=160x90 {stills} {options}"))?;
            editor.run_line(&format!("publish {name}")).await?;
        }
    }
    // The sound of this slide show ends before its last picture.
    fs::create_dir(editor.get_path("slides"))?;
    for source in ["testsrc", "testsrc2"] {
        let output = "-g 1 -c:v libx264 -f segment -segment_time 3 -segment_list slides/index.m3u8 slides/%d.ts";
        editor.run_ffmpeg(&format!("-y -f lavfi -i {source}=d=14:s=160x90 -f lavfi -i sine=d=14 -r 0.25 {output}"))?;
        editor.run_line("publish slides").await?;
    }
    let bytes = fs::read(editor.get_path("ts/index0.ts"))?;
    fs::write(editor.get_path("ts/index0.ts"), &bytes[..5 * 188])?;
    editor.assert_failures(&[("publish ts", "index0.ts may be truncated")]).await;
    Ok(())
}

#[tokio::test]
async fn truncated_cmaf_chunks_or_packed_audio_do_not_replace_an_hls_video() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    let assert_refusal = async |name: &str, damage_bytes: &dyn Fn(&[u8]) -> Vec<u8>| {
        let (path, line) = (editor.get_path(name), format!("publish {}", name.split('/').next().unwrap()));
        editor.run_line(&line).await?;
        let bytes = fs::read(&path)?;
        fs::write(&path, damage_bytes(&bytes))?;
        editor.assert_failures(&[(&line, "truncated")]).await;
        anyhow::Ok(fs::write(&path, bytes)?)
    };
    fs::create_dir(editor.get_path("cmaf"))?;
    let options = "-f dash -seg_duration 2 -frag_type duration -frag_duration 0.5 -hls_playlist 1 cmaf/x.mpd";
    export_video(&editor, "null", options)?;
    for name in ["stream0-00001", "stream0-00002", "stream1-00001"] {
        assert_refusal(&format!("cmaf/chunk-{name}.m4s"), &|bytes| cut_after_box(bytes, "mdat").to_vec()).await?;
    }
    for (name, extension, options) in [
        ("mp3", "mp3", ""),
        ("mpeg2", "mp3", "-ar 22050 -q:a 4"),
        ("ac3", "ac3", ""),
        ("eac3", "eac3", "-ar 48000"),
        ("aac", "aac", ""),
        ("ape", "aac", "-metadata title=Goal -segment_format_options write_apetag=1"),
    ] {
        fs::create_dir(editor.get_path(name))?;
        let output = format!("-f segment -segment_time 3 -segment_list {name}/index.m3u8 {name}/%d.{extension}");
        editor.run_ffmpeg(&format!("-f lavfi -i sine=d=6 -c:a {extension} {options} {output}"))?;
        let name = format!("{name}/1.{extension}");
        assert_refusal(&name, &|bytes| bytes[..bytes.len() - 300].to_vec()).await?;
        assert_refusal(&name, &|bytes| vec![0; bytes.len()]).await?;
    }
    let count_frame_bytes = |bytes: &[u8]| u32::from_be_bytes([0, bytes[3] & 3, bytes[4], bytes[5]]) as usize >> 5;
    assert_refusal("aac/1.aac", &|bytes| bytes[..count_frame_bytes(bytes)].to_vec()).await
}

#[tokio::test]
async fn playlist_without_its_extension_is_one_clip_with_its_segments() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    editor.create_video("goal.ts", 2, "")?;
    editor.write_file("order", "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\ngoal.ts\n#EXT-X-ENDLIST\n")?;
    editor.write_file("songs", "#EXTM3U\ngoal.ts\n")?;
    editor.run_line("publish goal.ts order songs").await?;
    assert_eq!(editor.list_entries().await?[1].duration_s, Some(2.0));
    editor.assert_failures(&[("replace goal songs", "--allow-type-change")]).await;
    editor.run_line("take-down order songs").await?;
    assert_eq!(editor.list_entries().await?.len(), 1);
    Ok(())
}

#[tokio::test]
async fn audio_in_a_video_container_is_no_rendition_of_a_video() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    for (suffix, options) in
        [(".mov", ""), (".mkv", ""), (".ts", ""), (".m3u8", ""), ("-cmaf.m3u8", "-hls_segment_type fmp4")]
    {
        let (video, audio) = (format!("video{suffix}"), format!("audio{suffix}"));
        export_video(&editor, "null", &format!("{options} {video}"))?;
        editor.run_line(&format!("publish {video} --id goal")).await?;
        let export_audio =
            |frequency| editor.run_ffmpeg(&format!("-y -f lavfi -i sine={frequency}:d=4 {options} {audio}"));
        export_audio(440)?;
        let (update, replace) = (format!("update goal --low-rendition {audio}"), format!("replace goal {audio}"));
        editor.assert_failures(&[(&update, "no video track"), (&replace, "--allow-type-change")]).await;
        editor.run_line(&format!("{replace} --allow-type-change")).await?;
        export_audio(880)?;
        editor.run_line(&replace).await?;
    }
    editor.assert_failures(&[("publish video.mov --low-rendition audio.ts", "no video track")]).await;
    Ok(())
}

#[tokio::test]
async fn text_zeros_or_an_image_do_not_replace_a_video_of_an_unread_container() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    for (name, options) in [("goal.avi", ""), ("recut.flv", ""), ("recut.mp4", ""), ("still.jpg", "-frames:v 1")] {
        editor.create_video(name, 1, options)?;
    }
    let (page, zeros) = ("<html>404 Not Found</html>", "\0".repeat(9000));
    let files = [("page.mp4", page), ("page.avi", page), ("error.avi", r#"{"error":1}"#), ("zeros.avi", &zeros)];
    files.iter().try_for_each(|(name, content)| editor.write_file(name, content))?;
    editor.run_line("publish goal.avi").await?;
    for name in files.map(|(name, _)| name).into_iter().chain(["still.jpg"]) {
        let (replace, update) = (format!("replace goal {name}"), format!("update goal --low-rendition {name}"));
        let publish = format!("publish recut.flv --low-rendition {name}");
        let cases = [(&*replace, "--allow-type-change"), (&update, "low rendition"), (&publish, "low rendition")];
        editor.assert_failures(&cases).await;
    }
    for file in ["recut.flv", "page.avi --allow-type-change", "error.avi --allow-shorter", "goal.avi", "recut.mp4"] {
        editor.run_line(&format!("replace goal {file}")).await?;
    }
    assert_eq!(editor.list_entries().await?[0].version, 6);
    Ok(())
}

#[tokio::test]
async fn complete_file_that_looks_truncated_replaces_a_longer_version_with_the_option_in_the_error() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    for (extension, codec) in [("webm", "-c:v libvpx"), ("mkv", "-c:v ffv1")] {
        editor.create_video(&format!("goal.{extension}"), 4, codec)?;
        editor.run_ffmpeg(&format!("-i goal.{extension} -ss 2 {codec} -seekable 0 recut.{extension}"))?;
        editor.run_line(&format!("publish goal.{extension}")).await?;
        let line = format!("replace goal recut.{extension}");
        editor.assert_failures(&[(&line, "pass --allow-shorter")]).await;
        editor.run_line(&format!("{line} --allow-shorter")).await?;
        assert_eq!(editor.list_entries().await?[0].duration_s, Some(2.0));
    }
    Ok(())
}

#[tokio::test]
async fn publication_sets_the_weight_of_the_stored_clip_with_the_exact_id() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    editor.write_file("goal.bin", "goal")?;
    for clip_id in ["save", "save "] {
        editor.run_command(&["publish", "goal.bin", "--id", clip_id]).await?;
    }
    editor.write_file("clips.csv", "clip_id,forecast_weight\n\"save \",7")?;
    editor.run_line("publish goal.bin --csv clips.csv").await?;
    let clips = editor.list_entries().await?;
    let get_weight = |clip_id: &str| clips.iter().find(|clip| clip.clip_id == clip_id).unwrap().forecast_weight;
    assert_eq!(["save", "save "].map(get_weight), [1.0, 7.0]);
    Ok(())
}

#[tokio::test]
async fn text_without_a_line_break_does_not_replace_a_video_of_an_unread_container() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    editor.create_video("goal.avi", 1, "")?;
    editor.run_line("publish goal.avi").await?;
    for text in ["404: Not Found", r#"[{"error":1}]"#] {
        editor.write_file("download.avi", text)?;
        editor.assert_failures(&[("replace goal download.avi", "is text")]).await;
    }
    Ok(())
}

/// Publishes a Matroska file with neither a size nor a duration as `goal`, and writes the first clusters of `source_name`
/// to cut.mkv. recut.mkv is a shorter, complete file of that kind.
async fn prepare_cut_matroska_file(editor: &Editor, source_name: &str) -> Result<()> {
    editor.create_video("goal.mkv", 4, "-g 25 -live 1")?;
    editor.create_video("recut.mkv", 3, "-vf hflip -g 25 -live 1")?;
    editor.run_line("publish goal.mkv").await?;
    let bytes = fs::read(editor.get_path(source_name))?;
    let cluster_offset = bytes.windows(4).rposition(|id| id == b"\x1f\x43\xb6\x75").unwrap();
    Ok(fs::write(editor.get_path("cut.mkv"), &bytes[..cluster_offset])?)
}

#[tokio::test]
async fn prefix_of_a_matroska_file_without_a_duration_does_not_replace_it() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    prepare_cut_matroska_file(&editor, "goal.mkv").await?;
    editor.assert_failures(&[("replace goal cut.mkv", "may be truncated")]).await;
    editor.run_line("replace goal recut.mkv --allow-shorter").await.map(drop)
}

#[tokio::test]
async fn program_stream_that_is_cut_between_packs_does_not_replace_its_source() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    editor.create_video("goal.mpg", 2, "")?;
    editor.run_ffmpeg("-i goal.mpg -t 1 -c copy recut.mpg -t 1 recut.mp4")?;
    fs::write(editor.get_path("cut.mpg"), &fs::read(editor.get_path("goal.mpg"))?[..16 << 10])?;
    editor.run_line("publish goal.mpg").await?;
    editor.assert_failures(&[("replace goal cut.mpg", "may be truncated")]).await;
    editor.run_line("replace goal recut.mpg --allow-shorter").await?;
    editor.run_line("replace goal recut.mp4").await.map(drop)
}

#[tokio::test]
async fn clip_that_every_origin_has_lost_can_be_replaced() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut editor = Editor::start().await?;
    editor.create_video("goal.mpg", 2, "")?;
    editor.run_line("publish goal.mpg").await?;
    fs::File::options().write(true).open(editor.get_path("goal.mpg"))?.set_len(16 << 10)?;
    for origin in editor.cluster.list_nodes(ProcessKind::Origin) {
        editor.cluster.kill_node(origin).await;
    }
    editor.assert_failures(&[("publish goal.mpg", "no origin could inspect the files")]).await;
    editor.cluster.recover_nodes(ProcessKind::Origin, true).await?;
    // An origin that lacks a clip of the catalog does not become ready.
    for origin in &editor.cluster.setup.config.origins {
        let is_listening = async || Ok(origin.http_address.connect().await.is_ok());
        xorcast_harness::wait_until("the origin's port", TIMEOUT, is_listening).await?;
    }
    editor.assert_failures(&[("publish goal.mpg", "--allow-shorter")]).await;
    editor.run_line("publish goal.mpg --allow-shorter").await.map(drop)
}

/// journal/bugs/lost-clip-not-replaceable.md
#[tokio::test]
async fn check_of_a_shorter_video_needs_no_origin() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut editor = Editor::start().await?;
    editor.create_video("goal.mkv", 12, "-g 25 -live 1")?;
    editor.run_line("publish goal.mkv").await?;
    let content = fs::read(editor.get_path("goal.mkv"))?;
    for directory in ["truncated", "unrelated"] {
        fs::create_dir(editor.get_path(directory))?;
    }
    let cluster_offset = content[..content.len() * 3 / 4].windows(4).rposition(|id| id == b"\x1f\x43\xb6\x75");
    fs::write(editor.get_path("truncated/goal.mkv"), &content[..cluster_offset.unwrap()])?;
    editor.create_video("unrelated/goal.mkv", 8, "-vf vflip -g 25 -live 1")?;
    assert!(fs::metadata(editor.get_path("unrelated/goal.mkv"))?.len() < content.len() as u64);
    let setup = &editor.cluster.setup;
    let library = xorcast_editor::Editor::new(&setup.config, &setup.issue_token(xorcast_net::Scope::Editor))?;
    for origin in editor.cluster.list_nodes(ProcessKind::Origin) {
        editor.cluster.kill_node(origin).await;
    }
    let check_file = async |path, allows_shorter| -> Result<()> {
        let selection = xorcast_editor::Selection { allows_shorter, ..Default::default() };
        Ok(library
            .check_drafts(select_new_clips(&[editor.get_path(path)], &selection)?.drafts, false)
            .await
            .map(drop)?)
    };
    let (truncated, unrelated) =
        tokio::join!(check_file("truncated/goal.mkv", false), check_file("unrelated/goal.mkv", true));
    let message = truncated.unwrap_err().to_string();
    assert!(message.contains("may be truncated"), "{message}");
    unrelated
}

/// The current version's 8 MB take over 2 minutes under the cap.
#[tokio::test]
async fn unrelated_program_stream_replaces_a_version_without_its_download() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor =
        Editor::start_with_venue(VenueParameters { origin_mbit_s: 0.5, ..VenueParameters::reference(50) }).await?;
    editor.create_video("goal.mpg", 8, "-b:v 8M -minrate 8M -maxrate 8M -bufsize 2M")?;
    editor.create_video("recut.mpg", 1, "")?;
    editor.run_line("publish goal.mpg").await?;
    editor.cluster.operator.api.set_phase(xorcast_api::Phase::Live).await?;
    // The origins learn of the phase at their next poll.
    tokio::time::sleep(Duration::from_secs(2)).await;
    tokio::time::timeout(Duration::from_secs(40), editor.run_line("replace goal recut.mpg --allow-shorter"))
        .await?
        .map(drop)
}

#[tokio::test]
async fn piped_matroska_file_with_a_long_caption_replaces_its_source_unless_it_is_cut() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    editor.write_file("text.srt", "1\n00:00:01,000 --> 00:00:06,000\nCAPTION\n")?;
    editor.create_video("goal.mkv", 4, "-i text.srt -g 25")?;
    editor.run_ffmpeg("-i goal.mkv -map 0 -c copy -seekable 0 piped.mkv")?;
    let bytes = fs::read(editor.get_path("piped.mkv"))?;
    let cluster_offset = bytes.windows(4).rposition(|id| id == b"\x1f\x43\xb6\x75").unwrap();
    fs::write(editor.get_path("cut.mkv"), &bytes[..cluster_offset])?;
    for line in ["publish goal.mkv", "replace goal piped.mkv", "replace goal piped.mkv"] {
        editor.run_line(line).await?;
        editor.assert_failures(&[("replace goal cut.mkv", "may be truncated")]).await;
    }
    Ok(())
}

#[tokio::test]
async fn piped_matroska_file_with_a_long_caption_is_a_low_rendition_unless_it_is_cut() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    editor.write_file("text.srt", "1\n00:00:00,000 --> 00:00:08,000\nCAPTION\n")?;
    editor.create_video("goal.mkv", 5, "-i text.srt -g 25")?;
    editor.run_ffmpeg("-i goal.mkv -map 0 -an -s 32x18 -g 25 -c:s copy -cluster_time_limit 500 -seekable 0 low.mkv")?;
    let bytes = fs::read(editor.get_path("low.mkv"))?;
    let mut cluster_offsets = (0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(b"\x1f\x43\xb6\x75"));
    fs::write(editor.get_path("cut.mkv"), &bytes[..cluster_offsets.nth(2).unwrap()])?;
    editor.assert_failures(&[("publish goal.mkv --low-rendition cut.mkv", "but the original lasts")]).await;
    editor.run_line("publish goal.mkv").await?;
    editor.assert_failures(&[("update goal --low-rendition cut.mkv", "but the original lasts")]).await;
    editor.run_line("update goal --low-rendition low.mkv").await?;
    let setup = &editor.cluster.setup;
    let library = xorcast_editor::Editor::new(&setup.config, &setup.issue_token(xorcast_net::Scope::Editor))?;
    let drafts = select_new_clips(&[editor.get_path("cut.mkv")], &Default::default())?.drafts;
    let warnings = library.check_drafts(drafts, false).await?.warnings;
    assert!(warnings.iter().any(|text| text.contains("may be truncated")), "{warnings:?}");
    Ok(())
}

/// journal/bugs/cut-matroska-without-duration.md
#[tokio::test]
async fn new_matroska_export_without_a_duration_is_refused_if_cut_between_clusters() {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await.unwrap();
    prepare_cut_matroska_file(&editor, "recut.mkv").await.unwrap();
    editor.assert_failures(&[("replace goal cut.mkv", "may be truncated")]).await;
}

/// Returns whether `goal` is in the catalog after another editor has published it and taken it down during its upload.
async fn publish_across_takedown(editor: &Editor) -> Result<bool> {
    let setup = &editor.cluster.setup;
    let library = xorcast_editor::Editor::new(&setup.config, &setup.issue_token(xorcast_net::Scope::Editor))?;
    editor.write_file("goal.bin", "content")?;
    let drafts = select_new_clips(&[editor.get_path("goal.bin")], &Default::default())?.drafts;
    let batch = library.check_drafts(drafts, false).await?;
    editor.run_line("publish goal.bin").await?;
    editor.run_line("take-down goal").await?;
    if let Err(error) = library.commit_batch(batch, drop).await {
        assert!(error.to_string().contains("is not in the catalog"), "{error}");
    }
    Ok(!editor.list_entries().await?.is_empty())
}

#[tokio::test]
async fn first_publication_does_not_undo_a_takedown_during_its_upload() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    assert!(!publish_across_takedown(&editor).await?);
    editor.run_line("publish goal.bin").await.map(drop)
}

#[tokio::test]
async fn publication_of_a_taken_down_id_does_not_undo_a_second_takedown_during_its_upload() {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await.unwrap();
    assert!(!publish_across_takedown(&editor).await.unwrap());
    assert!(!publish_across_takedown(&editor).await.unwrap(), "a publication undoes a second takedown");
}
