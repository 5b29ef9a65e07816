//! Downloads without a grant or an admission: fills in the phase `placement`, and offline plays.
//!
//! An origin decides about each of its responses, but a CDN's authorization lasts minutes. So a phone that knows a reason
//! for a refusal abandons its transfer, and asks an origin before each further chunk. That knowledge can be outdated, so
//! the phone refuses nothing itself, except an offline play of a version that has been taken down.

use std::pin::pin;

use bytes::Bytes;
use futures_util::StreamExt;
use xorcast_origin_client::fill_objects::ObjectPart;
use xorcast_origin_client::{FillClient, FillError};
use xorcast_proto::Hash;

use super::Driver;
use super::delivery::find_effective_rejection;

#[derive(Clone, Copy)]
pub(super) enum FreeDownload<'a> {
    /// `next_hashes` are those of the batch's later chunks.
    Fill {
        next_hashes: &'a [Hash],
    },
    OfflinePlay,
}

impl Driver {
    /// Returns the verified pieces of `parts`, through the CDN if the phone has one. Cancel safe.
    pub(super) async fn download_free_parts(
        &self,
        client: &mut FillClient,
        parts: &[ObjectPart<'_>],
        download: FreeDownload<'_>,
    ) -> Result<Bytes, FillError> {
        let next_hashes = match download {
            FreeDownload::Fill { next_hashes } => next_hashes,
            FreeDownload::OfflinePlay => &[],
        };
        tokio::select! {
            biased;
            () = self.wait_for_expected_refusal(download) => {}
            result = client.download_objects(parts, next_hashes) => return result,
        }
        client.discard_authorizations();
        client.download_objects(parts, &[]).await
    }

    async fn wait_for_expected_refusal(&self, download: FreeDownload<'_>) {
        let (mut listing_changes, mut statuses) = (pin!(self.catalog.watch_changes()), self.status.subscribe());
        let mut phase_changes = self.is_match_live.subscribe();
        while !self.is_refusal_expected(download) {
            tokio::select! {
                _ = listing_changes.next() => {}
                _ = phase_changes.changed() => {}
                _ = statuses.changed() => {}
            }
        }
    }

    fn is_refusal_expected(&self, download: FreeDownload<'_>) -> bool {
        let is_rejected = find_effective_rejection(&self.status.borrow()).is_some();
        is_rejected
            || *self.is_match_live.borrow()
            || (matches!(download, FreeDownload::Fill { .. }) && self.catalog.is_venue_closed())
    }
}
