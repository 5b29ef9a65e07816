//! A batch that needs several requests fails, or is interrupted between them.

use xorcast_editor::{Selection, select_new_clips};
use xorcast_net::Scope;

use super::*;

const CLIP_COUNT: usize = 40;

/// Every part of a clip's `generation` has `generation` times the size of the first.
fn write_clips(editor: &Editor, generation: usize) -> Result<()> {
    let mut table = "clip_id,forecast_weight,title,poster,low_rendition\n".to_owned();
    editor.run_ffmpeg(&format!("-y -f lavfi -i testsrc2=s={0}x{0} -frames:v 1 poster.png", 32 * generation))?;
    for index in 0..CLIP_COUNT {
        editor.write_file(&format!("clips/{index}.bin"), &format!("{index:20}").repeat(generation))?;
        editor.write_file(&format!("low/{index}.bin"), &format!("{index:10}").repeat(generation))?;
        table += &format!("{index},{generation},{generation},poster.png,low/{index}.bin\n");
    }
    editor.write_file("clips.csv", &table)
}

/// Checks that each clip has all parts of one generation, and counts those of the second.
async fn count_replaced_clips(editor: &Editor, first_poster_bytes: Option<usize>) -> Result<usize> {
    let clips = editor.cluster.operator.api.list_clips().await?;
    assert_eq!(clips.len(), CLIP_COUNT);
    for clip in &clips {
        let (version, low_bytes) = (u64::from(clip.version), clip.low_rendition.as_ref().unwrap().size_bytes);
        assert_eq!((clip.size_bytes, low_bytes, clip.forecast_weight), (20 * version, 10 * version, version as f64));
        assert_eq!(clip.title, Some(version.to_string()));
        assert_eq!(clip.poster_bytes == first_poster_bytes, version == 1, "{clip:?}");
    }
    Ok(clips.iter().filter(|clip| clip.version == 2).count())
}

#[tokio::test]
async fn interrupted_batch_changes_no_clip_and_its_repetition_changes_all() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let editor = Editor::start().await?;
    write_clips(&editor, 1)?;
    editor.run_line("publish clips --csv clips.csv").await?;
    let first_poster_bytes = editor.list_entries().await?[0].poster_bytes;

    write_clips(&editor, 2)?;
    let (setup, api) = (&editor.cluster.setup, &editor.cluster.operator.api);
    let token = setup.issue_token(Scope::Editor);
    let mut library = xorcast_editor::Editor::new(&setup.config, &token)?;
    library.max_body_bytes = 1;
    let selection = Selection { table: Some(editor.get_path("clips.csv")), ..Selection::default() };
    let batch = library.check_drafts(select_new_clips(&[editor.get_path("clips")], &selection)?.drafts, false).await?;
    // The batch sends its next part only while it is polled.
    let mut commit = std::pin::pin!(library.commit_batch(batch, drop));
    while !editor.read_coordinator_logs()?.contains("stage part 1 of batch") {
        let result = tokio::time::timeout(Duration::from_millis(1), &mut commit).await;
        ensure!(result.is_err(), "the batch has ended before its interruption: {result:?}");
    }
    api.revoke_token(token.read_unverified_claims()?.id).await?;
    let message = commit.await.unwrap_err().to_string();
    assert!(message.contains("revoked"), "{message}");
    assert_eq!(count_replaced_clips(&editor, first_poster_bytes).await?, 0);
    let phone = editor.start_phone(0).await?;
    for index in 0..CLIP_COUNT {
        let clip = phone.fetch_clip(&index.to_string(), TIMEOUT).await?;
        assert_eq!(clip.read_bytes(0, 100)?, format!("{index:20}").repeat(clip.version.version as usize).as_bytes());
    }

    editor.run_line("publish clips --csv clips.csv").await?;
    assert_eq!(count_replaced_clips(&editor, first_poster_bytes).await?, CLIP_COUNT);

    // Without an interruption, the last part gets the clips of all parts.
    let mut library = xorcast_editor::Editor::new(&setup.config, &setup.issue_token(Scope::Editor))?;
    library.max_body_bytes = 1;
    let batch = library.check_drafts(select_new_clips(&[editor.get_path("clips")], &selection)?.drafts, false).await?;
    let clips = library.commit_batch(batch, drop).await?;
    assert!(clips.len() == CLIP_COUNT && clips.iter().all(|clip| clip.version == 2), "{clips:?}");
    Ok(())
}

#[tokio::test]
async fn failed_publication_changes_no_weight_of_another_clip() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut editor = Editor::start().await?;
    editor.write_file("goal.bin", "1")?;
    editor.write_file("save.bin", "2")?;
    editor.write_file("weights.csv", "clip_id,forecast_weight\ngoal,8\n")?;
    editor.run_line("publish goal.bin --weight 3").await?;
    editor.cluster.kill_node(editor.cluster.list_nodes(ProcessKind::Origin)[1]).await;
    let list_weights =
        async || anyhow::Ok(Vec::from_iter(editor.list_entries().await?.iter().map(|clip| clip.forecast_weight)));

    editor.assert_failures(&[("publish save.bin --csv weights.csv", "only one origin stored the clip")]).await;
    assert_eq!(list_weights().await?, [3.0]);
    // The default of the new clip is the mean of the new weights.
    editor.run_line("publish save.bin --csv weights.csv --allow-single-copy").await?;
    assert_eq!(list_weights().await?, [8.0, 8.0]);
    Ok(())
}
