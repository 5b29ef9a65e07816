//! The choice between a clip's original and its low rendition.

use std::time::Duration;

use xorcast_api::ClipUpdate;
use xorcast_control::{ClipDetails, Command, LowRendition};
use xorcast_proto::*;

use crate::cluster::{Cluster, PHONES_PER_CELL};
use crate::venue::create_publication;

/// The originals add up to 480 MB, which is more than the origin can send in a deadline.
const REQUESTS_PER_PHONE: usize = 8;

/// Each phone of cell 0 requests uncached clips of its own. Returns the decisions in the order of the phones.
fn overload_cell(allows_low_rendition: impl Fn(usize) -> bool) -> Vec<Vec<Result<Rendition, RefusalReason>>> {
    let mut cluster = Cluster::start();
    for index in 0..REQUESTS_PER_PHONE * PHONES_PER_CELL {
        let (clip_id, seed, phone) = (format!("new-{index}"), 100 + 2 * index as u32, index % PHONES_PER_CELL);
        cluster.state.apply(&Command::Publish(vec![create_publication(&clip_id, seed, None)]));
        let mut manifest = create_publication("", seed + 1, None).manifest;
        let low = &mut manifest.payload;
        low.size_bytes = 10 * low.geometry.piece_bytes();
        (low.source_piece_count, low.code_piece_count) = (10, count_code_pieces(10));
        let low_rendition = Some(LowRendition { manifest, media_type: MediaType::Mp4 });
        let details = ClipDetails { low_rendition, ..Default::default() };
        let update = ClipUpdate { clip_id: clip_id.clone(), version: 1, manifest: None, details };
        cluster.state.apply(&Command::UpdateClips(vec![update]));
        let request = PhoneMessage::Request {
            serial: RequestSerial(index as u64),
            clip_id,
            allows_low_rendition: allows_low_rendition(phone),
            age: Duration::ZERO,
            intact_pieces: None,
            play: None,
        };
        cluster.send_to_planner(phone, request);
        cluster.advance_ms(10);
    }
    cluster.advance_ms(200);
    let list_renditions = |phone| {
        let decisions = cluster.list_decisions(phone).into_iter();
        decisions.map(|decision| decision.map(|acceptance| acceptance.payload.rendition)).collect()
    };
    (0..PHONES_PER_CELL).map(list_renditions).collect()
}

#[test]
fn overload_gives_low_renditions_only_to_the_phones_that_allow_them() {
    let decisions = overload_cell(|phone| phone % 2 == 1);
    let [opted_out, opted_in] =
        [0, 1].map(|parity| Vec::from_iter(decisions[parity..].iter().step_by(2).flatten().copied()));
    assert_eq!([opted_out.len(), opted_in.len()], [REQUESTS_PER_PHONE * PHONES_PER_CELL / 2; 2]);
    assert!(
        opted_out.contains(&Ok(Rendition::Original)) && opted_out.contains(&Err(RefusalReason::Overloaded)),
        "{opted_out:?}"
    );
    assert!(!opted_out.contains(&Ok(Rendition::Low)), "{opted_out:?}");
    assert!(opted_in.iter().all(Result::is_ok) && opted_in.contains(&Ok(Rendition::Low)), "{opted_in:?}");
    assert_eq!(opted_in[0], Ok(Rendition::Original));
}
