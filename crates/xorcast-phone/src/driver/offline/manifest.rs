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

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::time::Duration;

    use rustix::net::sockopt::{Timeout, set_socket_timeout};
    use xorcast_config::Address;
    use xorcast_proto::{ListedClip, ListedFile};

    use super::*;
    use crate::{OfflineRefusal, Phone, PhoneOptions};

    /// Changes `address` to that of a server that answers no connection.
    fn bind_silent_server(address: &mut Address) -> TcpListener {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        set_socket_timeout(&listener, Timeout::Recv, Some(Duration::from_secs(30))).unwrap();
        *address = Address::new("127.0.0.1", listener.local_addr().unwrap().port());
        listener
    }

    fn create_listed_clip() -> ListedClip {
        let original = ListedFile {
            content: ContentId(0),
            clip_hash: [1; 32],
            size_bytes: 3_000_000,
            media_type: Default::default(),
            source_piece_counts: [2233].into_iter().collect(),
            extents: None,
        };
        ListedClip {
            clip_id: "goal".into(),
            version: 1,
            title: None,
            duration: None,
            poster: None,
            original,
            low_rendition: None,
            taken_down_version: 0,
            publication_index: 0,
            expires_at: None,
            metadata: None,
            subtitles: None,
        }
    }

    /// See journal/bugs/offline-play-decision-is-late.md.
    #[tokio::test(start_paused = true)]
    async fn play_asks_every_hung_origin_and_is_refused_within_3_s() {
        let directory = tempfile::tempdir().unwrap();
        let mut options = PhoneOptions::new_offline(directory.path());
        let config = &mut options.cluster;
        config.origins.push(config.origins[0].clone());
        let origins =
            Vec::from_iter(config.origins.iter_mut().map(|origin| bind_silent_server(&mut origin.http_address)));
        let _replicas = Vec::from_iter(
            config.coordinators.iter_mut().map(|replica| bind_silent_server(&mut replica.phone_address)),
        );
        let phone = Phone::start(options).await.unwrap();
        phone.get_catalog().set_confirmed_clip(create_listed_clip());

        let started_at = Instant::now();
        let error = phone.play_offline_clip("goal", false).wait_for_acceptance().await.unwrap_err();
        let elapsed = started_at.elapsed();
        assert!(matches!(error, RequestError::Offline(OfflineRefusal::Incomplete { .. })), "{error}");
        assert!((DECISION_TIMEOUT..Duration::from_secs(3)).contains(&elapsed), "the decision took {elapsed:?}");
        // `accept` blocks the runtime's only thread, so the phone cannot connect after its decision.
        for (index, origin) in origins.iter().enumerate() {
            assert!(origin.accept().is_ok(), "the phone has not connected to origin {index}");
        }
    }
}
