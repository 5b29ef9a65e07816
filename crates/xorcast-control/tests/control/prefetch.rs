//! Grants for the start of a clip.

use std::time::Duration;

use xorcast_control::{Command, Phase};
use xorcast_proto::*;

use crate::cluster::Cluster;
use crate::venue::create_publication;

fn start_cluster() -> Cluster {
    let (mut cluster, mut publication) = (Cluster::start(), create_publication("next", 100, None));
    let manifest = &mut publication.manifest.payload;
    manifest.playback =
        Some(Playback::at_constant_rate(manifest.geometry, manifest.size_bytes, Duration::from_secs(60)));
    let segment_count = manifest.list_segments().len();
    manifest.stripe_hashes.resize(segment_count, Hash::default());
    cluster.state.apply(&Command::Publish(vec![publication]));
    cluster
}

/// Sends `count` prefetches of phone 0, and returns the grants.
fn prefetch_clip(cluster: &mut Cluster, clip_id: &str, count: usize) -> Vec<Grant> {
    cluster.phones[0].inbox.clear();
    (0..count).for_each(|_| cluster.send_to_planner(0, PhoneMessage::Prefetch { clip_id: clip_id.into() }));
    cluster.advance_ms(50);
    let get_grant = |message: &CoordinatorMessage| match message {
        CoordinatorMessage::Prefetch(prefetch) => Some(prefetch.grant.payload.clone()),
        _ => None,
    };
    cluster.phones[0].inbox.iter().filter_map(get_grant).collect()
}

#[test]
fn prefetch_gets_a_short_spare_grant_for_the_first_segment_at_a_limited_rate() {
    let mut cluster = start_cluster();
    let grants = prefetch_clip(&mut cluster, "next", 100);
    assert_eq!((grants.len(), grants[0].priority, grants[0].piece_count), (8, Priority::Spare, 41));
    assert!(grants[0].deadline <= cluster.now + Duration::from_secs(1) && grants[0].serial != grants[1].serial);
    cluster.advance_ms(2000);
    assert_eq!(prefetch_clip(&mut cluster, "next", 100).len(), 2);
    assert_eq!(cluster.count_planned_requests(cluster.list_planners(0)[0], 0), 0);
}

#[test]
fn prefetch_gets_no_grant_after_a_takedown_in_a_closed_match_or_for_a_large_clip_without_a_duration() {
    for command in [Command::TakeDown { clip_ids: vec!["next".into()] }, Command::SetPhase(Phase::Closed)] {
        let mut cluster = start_cluster();
        assert_eq!(prefetch_clip(&mut cluster, "clip-0", 1), []);
        cluster.state.apply(&command);
        assert_eq!(prefetch_clip(&mut cluster, "next", 1), []);
    }
}
