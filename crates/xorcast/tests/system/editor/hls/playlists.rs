//! A playlist keeps what the editor wrote, and its clip has every file that it names.

use super::*;

/// Writes `goal/{name}.m3u8` and its segments.
fn create_playlist(editor: &Editor, name: &str, options: &str) -> Result<String> {
    fs::create_dir_all(editor.get_path("goal"))?;
    let input = "-f lavfi -i testsrc2=d=2:s=160x90 -f lavfi -i sine=d=2 -g 25 -hls_time 1 -hls_playlist_type vod";
    run_ffmpeg(&editor.get_path("goal"), &format!("{input} {options} {name}.m3u8"))?;
    Ok(fs::read_to_string(editor.get_path(&format!("goal/{name}.m3u8")))?)
}

async fn assert_files_are_served(editor: &Editor, phone: &Phone, names: &[&str]) -> Result<()> {
    for name in names {
        let bytes = fetch_bytes(&format!("{}/clips/goal/{name}", phone.get_gateway_url())).await?;
        assert!(bytes == fs::read(editor.get_path(&format!("goal/{name}")))?, "{name}");
    }
    Ok(())
}

#[tokio::test]
async fn master_playlist_keeps_its_lines_its_audio_and_its_version() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    for (name, options) in [("high", "-an"), ("low", "-an -s 32x18"), ("sound", "-vn")] {
        create_playlist(&editor, name, options)?;
    }
    editor.write_file("goal/score.json", "{}")?;
    let attributes = "PROGRAM-ID=1,NAME=\"a, b\",VIDEO-RANGE=SDR,STABLE-VARIANT-ID=\"x\",AUDIO=\"crowd\"";
    let kept_lines = format!(
        "#EXTM3U\r\n# A comment\r\n#EXT-X-SESSION-DATA:DATA-ID=\"score\",URI=\"score.json\"\r\n\
        #EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"crowd\",NAME=\"Crowd\",FORCED=NO,LANGUAGE=\"\",URI=\"sound.m3u8\"\r\n\
        #EXT-X-STREAM-INF:BANDWIDTH=900000.0, FRAME-RATE=\"25\",{attributes}\r\nhigh.m3u8\r\n"
    );
    editor.write_file(
        "goal/master.m3u8",
        &format!("{kept_lines}#EXT-X-STREAM-INF:BANDWIDTH=90000,{attributes}\r\nlow.m3u8"),
    )?;
    for _ in 0..4 {
        editor.run_line("publish goal").await?;
    }
    let [clip] = <[Clip; 1]>::try_from(editor.list_entries().await?).unwrap();
    assert_eq!((clip.version, clip.low_rendition.map(|low| low.content.0 < clip.content.0 + 2)), (1, Some(true)));
    let phone = editor.start_phone(0).await?;
    assert_eq!(fetch_bytes(&format!("{}/clips/goal", phone.get_gateway_url())).await?, kept_lines.as_bytes());
    assert_files_are_served(&editor, &phone, &["sound.m3u8", "sound1.ts", "high1.ts", "score.json"]).await?;

    for (text, cause) in [
        ("#EXT-X-STREAM-INF:BANDWIDTH=1\n", "line 7 of goal/master.m3u8 is truncated or invalid: expected a URI"),
        ("#EXT-X-STREAM-INF:NAME=\"low\"\nlow.m3u8", "expected the attribute BANDWIDTH"),
        ("#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"crowd\",URI=\"sou", "expected a closing quote"),
    ] {
        editor.write_file("goal/master.m3u8", &format!("{kept_lines}{text}"))?;
        editor.assert_failures(&[("publish goal/master.m3u8", cause)]).await;
    }
    Ok(())
}

#[tokio::test]
async fn media_playlist_keeps_every_key_and_may_have_titles_and_gaps() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    let playlist = create_playlist(&editor, "index", "-hls_enc 1 -hls_enc_key 0123456789abcdef")?;
    let other_key = "#EXT-X-KEY:METHOD=AES-128,URI=\"skd://goal\",KEYFORMAT=\"com.example\"";
    let playlist = playlist.replacen("#EXTINF", &format!("{other_key}\n#EXTINF"), 1);
    editor.write_file("goal/index.m3u8", &playlist)?;
    editor.run_line("publish goal").await?;
    let phone = editor.start_phone(0).await?;
    assert_files_are_served(&editor, &phone, &["index.m3u8", "index.m3u8.key", "index1.ts"]).await?;

    let gap = "#EXT-X-GAP\n#EXTINF:1,\nabsent.ts\n#EXT-X-ENDLIST";
    editor
        .write_file("goal/index.m3u8", &playlist.replace(",\n", ",Goal, \"first\n").replace("#EXT-X-ENDLIST", gap))?;
    editor.run_line("publish goal").await?;
    assert_eq!(editor.list_entries().await?[0].duration_s, Some(3.0));
    assert_files_are_served(&editor, &phone, &["index.m3u8", "index1.ts"]).await
}
