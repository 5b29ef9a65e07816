//! The bytes that were checked are the bytes that are committed, and damage is an error.

use xorcast_editor::select_new_clips;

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
