//! The manifest of an offline play's download, for which the play's decision waits.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use xorcast_origin_client::{FillClient, FillError};
use xorcast_phone_core::ClipVersion;
use xorcast_proto::timing::DECISION_TIMEOUT;
use xorcast_proto::{ContentId, Hash, Manifest, Signed};

use super::download::{PROGRESS_TIMEOUT, RETRY_INTERVAL, describe_failure};
use crate::RequestError;
use crate::driver::Driver;

/// The last manifest that has arrived after its play's refusal. Without it, a slow link would never start a download.
#[derive(Clone, Default)]
pub(super) struct LateManifest(Arc<Mutex<Option<ContentManifest>>>);

type ContentManifest = (ContentId, Signed<Manifest>);

impl LateManifest {
    fn take_manifest(&self, content: ContentId, clip_hash: Hash) -> Option<Signed<Manifest>> {
        let mut stored = self.0.lock();
        let (_, signed) =
            stored.take_if(|(other, signed)| (*other, signed.payload.clip_hash) == (content, clip_hash))?;
        Some(signed)
    }
}

impl Driver {
    /// Returns by `decide_by`, with the client that is connected to the origin that has answered.
    pub(super) async fn fetch_offline_manifest(
        self: &Arc<Self>,
        ClipVersion { content, clip_hash, .. }: ClipVersion,
        decide_by: Instant,
    ) -> Result<(FillClient, Signed<Manifest>), RequestError> {
        let (mut client, late_manifest) = (self.create_offline_client()?, self.offline_plays.late_manifest.clone());
        if let Some(signed) = late_manifest.take_manifest(content, clip_hash) {
            return Ok((client, signed));
        }
        let mut download = Box::pin(async move {
            loop {
                match client.download_manifest(content, &clip_hash).await {
                    // The origin has just started.
                    Err(FillError::Refused { status: 503, .. }) if Instant::now() + RETRY_INTERVAL < decide_by => {}
                    result => return result.map(|signed| (client, signed)),
                }
                sleep(RETRY_INTERVAL).await;
            }
        });
        if let Ok(result) = timeout_at(decide_by, &mut download).await {
            return result.map_err(describe_failure);
        }
        tokio::spawn(async move {
            if let Ok(Ok((_, signed))) = timeout(PROGRESS_TIMEOUT, download).await {
                *late_manifest.0.lock() = Some((content, signed));
            }
        });
        Err(describe_failure(format!("no origin has sent the manifest within {DECISION_TIMEOUT:?}")))
    }
}
