//! Grants for the start of a clip that a fan may request next. They need no commit, and count as no demand.
//!
//! A grant is short-lived and preemptible, so a takedown or a rescue overrides it, and a rate limit bounds a phone's use.

use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_coding::hash_encoding;
use xorcast_proto::{
    CoordinatorMessage, Grant, GrantSerial, MAX_PREFETCH_PIECES, PerSegment, PhoneId, PrefetchGrant, Priority,
    Timestamp,
};

use super::context::Context;
use crate::{ClipVersion, Phase};

/// After a burst, a phone gets one prefetch in this interval.
const MIN_PREFETCH_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PREFETCH_BURST: u32 = 8;
/// The origin drops a fetch that it has not started within this time.
const GRANT_LIFETIME: Duration = Duration::from_secs(1);
/// Keeps these serials apart from those of the planner and of placement.
const PREFETCH_SERIAL_FLAG: u64 = 1 << 62;

#[derive(Default)]
pub(super) struct PrefetchIssuer {
    /// For each phone with a recent grant, when its rate limit allows a full burst again.
    rate_limits: FxHashMap<PhoneId, Timestamp>,
    last_serial: u64,
}

impl PrefetchIssuer {
    pub(super) fn handle_prefetch(&mut self, context: &mut Context, phone: PhoneId, clip_id: String) {
        let (state, now) = (context.state, context.now);
        let Some(version) = state.get_current_version(&clip_id).filter(|_| state.get_phase() != Phase::Closed) else {
            return;
        };
        let refilled_at = self.rate_limits.entry(phone).or_default();
        if *refilled_at - now > (MAX_PREFETCH_BURST - 1) * MIN_PREFETCH_INTERVAL {
            return;
        }
        *refilled_at = now.max(*refilled_at) + MIN_PREFETCH_INTERVAL;
        // Admission chooses the rendition only later, and the low one adds few bytes.
        for version in std::iter::once(version).chain(state.get_low_rendition(version.content)) {
            self.issue_grant(context, phone, &clip_id, version);
        }
    }

    fn issue_grant(&mut self, context: &mut Context, phone: PhoneId, clip_id: &str, version: &ClipVersion) {
        let manifest = &version.manifest.payload;
        // A part of a clip without a duration is not readable any earlier.
        if manifest.playback.is_none() && manifest.source_piece_count > MAX_PREFETCH_PIECES {
            return;
        }
        self.last_serial = context.now.0.max(self.last_serial + 1);
        let segment_piece_counts: PerSegment<_> =
            manifest.list_segments().iter().map(|segment| segment.source_piece_count).collect();
        let grant = context.shared.config.signing_key.sign(Grant {
            phone,
            serial: GrantSerial(PREFETCH_SERIAL_FLAG | self.last_serial),
            content: version.content,
            encoding_hash: hash_encoding(manifest),
            piece_count: segment_piece_counts[0].min(MAX_PREFETCH_PIECES),
            priority: Priority::Spare,
            deadline: context.now + GRANT_LIFETIME,
        });
        let message =
            PrefetchGrant { clip_id: clip_id.to_owned(), rendition: version.rendition, grant, segment_piece_counts };
        context.send_message(phone, CoordinatorMessage::Prefetch(Box::new(message)));
    }

    pub(super) fn remove_expired_limits(&mut self, now: Timestamp) {
        self.rate_limits.retain(|_, refilled_at| now < *refilled_at);
    }
}
