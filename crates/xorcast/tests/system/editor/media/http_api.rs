//! The HTTP API applies the checks of the command, and both resolve the spellings of an ID.

use xorcast_api::{ApiError, ErrorCode, Forecast, LowRendition, Overrides, Publication};

use super::*;

/// Uploads the file `name` without a type or a duration, as `curl` does.
async fn upload_file(editor: &Editor, clip_id: &str, name: &str) -> Result<Publication> {
    let content = fs::read(editor.get_path(name))?.into();
    editor.cluster.operator.upload_clip(ClipContent { clip_id: clip_id.into(), content, forecast_weight: 1.0 }).await
}

#[tokio::test]
async fn api_refuses_the_files_that_the_command_refuses() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut editor = Editor::start().await?;
    editor.create_video("goal.mp4", 4, "-t 2 short.ts -t 1 -s 32x18 low.mp4 -frames:v 1 still.jpg")?;
    editor.run_ffmpeg("-f lavfi -i sine=d=4 audio.mkv")?;
    fs::write(editor.get_path("cut.mp4"), &fs::read(editor.get_path("goal.mp4"))?[..5000])?;
    editor.run_line("publish goal.mp4").await?;
    let message = format!("{:#}", upload_file(&editor, "goal", "cut.mp4").await.unwrap_err());
    assert!(message.contains("truncated or damaged"), "{message}");

    let (api, mut cases) = (editor.cluster.operator.api.clone(), Vec::new());
    for (name, code) in [
        ("short.ts", ErrorCode::ShorterReplacement),
        ("still.jpg", ErrorCode::TypeChange),
        ("audio.mkv", ErrorCode::TypeChange),
    ] {
        cases.push((upload_file(&editor, "goal", name).await?, Some(code), "xorcast-allow-"));
    }
    let [mut with_low, mut with_poster] = [(); 2].map(|()| Publication { clip_id: "new".into(), ..cases[0].0.clone() });
    let manifest = upload_file(&editor, "new", "low.mp4").await?.manifest;
    with_low.manifest = upload_file(&editor, "new", "goal.mp4").await?.manifest;
    with_low.details.low_rendition = Some(LowRendition { manifest, media_type: MediaType::Mp4 });
    let image = fs::read(editor.get_path("still.jpg"))?;
    let data = image[..image.len() / 2].to_vec().into();
    with_poster.details.poster = Some(xorcast_api::Poster { media_type: MediaType::Jpeg, data });
    cases.extend([(with_low, None, "lasts 1.0 s, but the original lasts 4.0 s"), (with_poster, None, "no whole JPEG")]);
    // After a restart, the origins read the stored files.
    for origin in editor.cluster.list_nodes(ProcessKind::Origin) {
        editor.cluster.kill_node(origin).await;
        editor.cluster.recover_node(origin).await?;
    }
    for (publication, expected_code, expected_text) in &cases {
        let result = api.publish_clips(std::slice::from_ref(publication)).await;
        let Err(ApiError::Rejected { status: 422, message, code }) = result else { panic!("{result:?}") };
        assert!(code == *expected_code && message.contains(expected_text), "{code:?}: {message}");
    }
    assert_eq!(Vec::from_iter(api.list_clips().await?.iter().map(|clip| clip.version)), [1]);

    let allow_shorter = Overrides { allows_shorter: true, ..Overrides::default() };
    let allow_type_change = Overrides { allows_type_change: true, ..Overrides::default() };
    for (overrides, (publication, ..)) in [allow_shorter, allow_type_change].into_iter().zip(cases) {
        api.clone().with_overrides(overrides).publish_clips(&[publication]).await?;
    }
    assert_eq!(api.list_clips().await?[0].version, 3);
    Ok(())
}

#[tokio::test]
async fn csv_file_allows_a_shorter_file_for_its_own_row_only() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    editor.create_video("a.ts", 4, "b.ts")?;
    editor.run_line("publish a.ts b.ts").await?;
    editor.create_video("a.ts", 2, "-y b.ts")?;
    editor.write_file("one.csv", "clip_id,allow_shorter\na,yes\nb,\n")?;
    editor.write_file("both.csv", "Clip ID;Allow Shorter\r\na;TRUE\r\nb;1\r\n")?;
    editor.assert_failures(&[("publish a.ts b.ts --csv one.csv", "b.ts may be truncated")]).await;
    editor.run_line("publish a.ts b.ts --csv both.csv").await?;
    assert!(editor.list_entries().await?.iter().all(|clip| clip.duration_s == Some(2.0)));
    Ok(())
}

#[tokio::test]
async fn composed_and_decomposed_ids_name_one_clip() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    let api = &editor.cluster.operator.api;
    for (stored_id, other_id) in [("M\u{fc}nchen", "Mu\u{308}nchen"), ("Ko\u{308}ln", "K\u{f6}ln")] {
        for (directory, clip_id) in [("1", stored_id), ("2", other_id), ("3", other_id), ("4", other_id)] {
            editor.write_file(&format!("{directory}/{clip_id}.bin"), directory)?;
        }
        editor.write_file("clips.csv", &format!("clip_id,title\n{stored_id},Goal\n"))?;
        let both = format!("publish 1/{stored_id}.bin 2/{other_id}.bin");
        editor.assert_failures(&[(&both, "would both belong to clip")]).await;
        editor.run_line(&format!("publish 1/{stored_id}.bin")).await?;
        editor.run_line(&format!("publish 2/{other_id}.bin --csv clips.csv")).await?;
        editor.run_line(&format!("replace {other_id} 3/{other_id}.bin")).await?;
        api.publish_clips(&[upload_file(&editor, other_id, &format!("4/{other_id}.bin")).await?]).await?;
        api.set_forecast(&[Forecast { clip_id: other_id.into(), forecast_weight: 7.0 }]).await?;
        editor.run_line(&format!("segment {other_id}")).await?;
        assert_eq!(editor.list_clips().await?, json!({ stored_id: [4, 1, 7.0] }));
        api.take_down_clips(&[other_id.into()]).await?;
        editor.run_line(&format!("publish 2/{other_id}.bin")).await?;
        assert_eq!(editor.list_clips().await?, json!({ stored_id: [5, 1, 7.0] }));
        editor.run_line(&format!("take-down {other_id}")).await?;
    }
    let twins = ["\u{e9}", "e\u{301}"].map(|clip_id| upload_file(&editor, clip_id, "clips.csv"));
    let error = api.publish_clips(&futures_util::future::try_join_all(twins).await?).await.unwrap_err();
    assert!(error.to_string().contains("occurs more than once"), "{error}");
    assert_eq!(editor.list_clips().await?, json!({}));
    Ok(())
}
