//! Another editor's command commits between the check and the commit of a batch.

use std::collections::BTreeMap;

use xorcast_editor::Draft;

use super::*;

/// Publishes goal.bin with low.bin, without a duration. The draft repeats that publication.
async fn publish_renditions() -> Result<(Editor, xorcast_editor::Editor, Draft)> {
    let editor = Editor::start().await?;
    for name in ["goal.bin", "recut.bin", "low.bin", "new.bin"] {
        editor.write_file(name, &name.repeat(1000))?;
    }
    editor.run_line("publish goal.bin --low-rendition low.bin").await?;
    let setup = &editor.cluster.setup;
    let library = xorcast_editor::Editor::new(&setup.config, &setup.issue_token(xorcast_net::Scope::Editor))?;
    let [file, low_rendition] = ["goal.bin", "low.bin"].map(|name| Some(editor.get_path(name)));
    Ok((
        editor,
        library,
        Draft { clip_id: "goal".into(), file, low_rendition, allows_shorter: Some(true), ..Draft::default() },
    ))
}

/// Runs `lines` between the check and the commit of `draft`. Like `xorcast clip`, it checks again after a conflict.
async fn commit_across_commands(
    editor: &Editor,
    library: &xorcast_editor::Editor,
    draft: &Draft,
    lines: &[&str],
) -> Result<Clip> {
    let batch = library.check_drafts(vec![draft.clone()], false).await?;
    let findings = batch.compare_findings(&BTreeMap::new())?;
    for line in lines {
        editor.run_line(line).await.expect(line);
    }
    let mut result = library.commit_batch(batch, drop).await;
    if result.as_ref().is_err_and(|error| error.is_version_conflict()) {
        let batch = library.check_drafts(vec![draft.clone()], false).await?;
        batch.compare_findings(&findings)?;
        result = library.commit_batch(batch, drop).await;
    }
    Ok(result?.remove(0))
}

#[tokio::test]
async fn publication_keeps_the_segments_that_were_added_during_its_upload() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (editor, library, draft) = publish_renditions().await?;
    let clip = commit_across_commands(&editor, &library, &draft, &["segment --duration 30"]).await?;
    assert_eq!([clip.duration_s, clip.low_rendition.unwrap().duration_s], [Some(30.0); 2]);
    Ok(())
}

#[tokio::test]
async fn update_keeps_the_segments_that_were_added_during_its_upload() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (editor, library, draft) = publish_renditions().await?;
    let draft = Draft { file: None, ..draft };
    let response = commit_across_commands(&editor, &library, &draft, &["segment --duration 30"]).await?;
    for clip in [response, editor.list_entries().await?.remove(0)] {
        assert_eq!([clip.duration_s, clip.low_rendition.unwrap().duration_s], [Some(30.0); 2]);
    }
    Ok(())
}

#[tokio::test]
async fn unchanged_low_rendition_does_not_revert_a_replacement_during_its_upload() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (editor, library, draft) = publish_renditions().await?;
    let get_low_hash = async || anyhow::Ok(editor.list_entries().await?.remove(0).low_rendition.unwrap().clip_hash);
    let first_hash = get_low_hash().await?;
    let result = commit_across_commands(&editor, &library, &draft, &["update goal --low-rendition new.bin"]).await;
    assert!(result.unwrap_err().to_string().contains("was replaced during the command"));
    assert_ne!(get_low_hash().await?, first_hash);
    // low.bin now differs from the stored file, so its publication is the later of two replacements.
    commit_across_commands(&editor, &library, &draft, &["update goal --low-rendition goal.bin"]).await?;
    assert_eq!(get_low_hash().await?, first_hash);
    Ok(())
}

#[tokio::test]
async fn takedown_and_republication_during_an_upload_fail_it() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (editor, library, draft) = publish_renditions().await?;
    let draft = Draft { file: Some(editor.get_path("new.bin")), ..draft };
    let lines = ["take-down goal", "publish recut.bin --id goal"];
    let result = commit_across_commands(&editor, &library, &draft, &lines).await;
    assert!(result.unwrap_err().to_string().contains("was taken down"));
    assert_eq!(editor.list_clips().await?, json!({"goal": [2, 9000, 1.0]}));
    // A takedown before the first check is no conflict.
    assert_eq!(
        commit_across_commands(&editor, &library, &draft, &["replace goal goal.bin --allow-shorter"]).await?.version,
        4
    );
    Ok(())
}

#[tokio::test]
async fn publication_after_a_takedown_succeeds_with_a_warning() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (editor, library, draft) = publish_renditions().await?;
    editor.run_line("take-down goal").await?;
    for expected in [&[r#"these clips were taken down, and are published again: ["goal"]"#][..], &[]] {
        let batch = library.check_drafts(vec![draft.clone()], false).await?;
        assert_eq!(batch.warnings, expected);
        assert_eq!(library.commit_batch(batch, drop).await?[0].version, 2);
    }
    Ok(())
}
