//! A whole publication or update, for the command and for an origin's endpoint.

use xorcast_api::{Clip, Forecast};

use crate::{Draft, Editor, EditorError, InitialCatalog};

/// Each conflict means that another editor's commit has succeeded.
const MAX_COMMIT_ATTEMPTS: usize = 20;

/// What [`Editor::commit_drafts`] reports while it runs.
pub enum PublicationEvent {
    Warning(String),
    Notice(String),
    StageStarted { verb: &'static str, total_bytes: u64 },
    FileProcessed { size_bytes: u64 },
    StageEnded,
}

impl Editor {
    /// Checks and commits `drafts`, and again if another editor changes one of their clips during the upload.
    pub async fn commit_drafts(
        &self,
        drafts: Vec<Draft>,
        other_weights: &[Forecast],
        allows_type_change: bool,
        initial: InitialCatalog,
        on_event: impl Fn(PublicationEvent),
    ) -> Result<Vec<Clip>, EditorError> {
        self.commit_and_transcode(drafts, other_weights, allows_type_change, initial, on_event, async {}).await
    }

    /// Like [`Self::commit_drafts`]. If a low rendition remains to be generated after the commit, this awaits
    /// `transcoding_permit`, and holds its output during the transcoding.
    pub async fn commit_and_transcode(
        &self,
        drafts: Vec<Draft>,
        other_weights: &[Forecast],
        allows_type_change: bool,
        initial: InitialCatalog,
        on_event: impl Fn(PublicationEvent),
        transcoding_permit: impl Future,
    ) -> Result<Vec<Clip>, EditorError> {
        use PublicationEvent::{FileProcessed, Notice, StageEnded, StageStarted, Warning};
        let mut findings = None;
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let mut batch = self.check_drafts(drafts.clone(), allows_type_change).await?;
            findings = Some(batch.compare_findings(&findings.unwrap_or_else(|| initial.list_findings(&batch)))?);
            if !other_weights.is_empty() {
                self.add_weights(&mut batch, other_weights)
                    .await
                    .map_err(|error| EditorError::OtherWeights(error.into()))?;
            }
            let deferred_low = match self.generates_files {
                true => batch.generate_missing_files(self.geometry, &on_event).await,
                false => None,
            };
            let warnings = batch.warnings.iter().cloned().chain(batch.list_lost_files(deferred_low.is_some()));
            warnings.for_each(|warning| on_event(Warning(warning)));
            if let replaced_ids @ [_, ..] = &batch.list_replaced_ids()[..] {
                on_event(Notice(format!("These clips get a new version: {replaced_ids:?}")));
            }
            on_event(StageStarted { verb: "Uploading", total_bytes: batch.count_upload_bytes() });
            let result = self.commit_batch(batch, |size_bytes| on_event(FileProcessed { size_bytes })).await;
            on_event(StageEnded);
            match result {
                Err(error) if error.is_version_conflict() && attempt_count < MAX_COMMIT_ATTEMPTS => {
                    on_event(Notice(
                        "Another editor has changed a clip during the upload. Checking the files again.".into(),
                    ));
                }
                result => {
                    let mut clips = result?;
                    if !other_weights.is_empty() {
                        let clip_count = other_weights.len();
                        on_event(Notice(format!(
                            "Set the weights of {clip_count} clips that are not among the files."
                        )));
                    }
                    if let Some((clip, plan)) = clips.first_mut().zip(deferred_low) {
                        let _permit = transcoding_permit.await;
                        self.add_low_rendition(clip, plan, &on_event).await;
                    }
                    return Ok(clips);
                }
            }
        }
    }
}
