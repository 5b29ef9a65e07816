//! Without a radio, lets the segments that players are about to need precede earlier deadlines (journal/channels.md).
//!
//! At a saturated origin or channel, deadline work leaves nothing to preemptible grants, so a new request's first segment
//! would wait for all earlier clips. Such a segment is therefore a rescue grant that ranks by its playback time. It is
//! booked work, so this changes only the order. A grant cannot be recalled, so three limits protect the earlier deadlines:
//! none is issued while the origin or the channel is full, the open ones last only [`WINDOW_S`], and they are at most
//! [`MAX_EARLY_SHARE`] of a request.

use std::time::Duration;

use rustc_hash::FxHashSet;
use xorcast_admission::Demand;
use xorcast_proto::to_bytes_per_second;

use crate::cell::Cell;
use crate::open_grants::OpenGrants;
use crate::phones::PhoneSlot;
use crate::request::Request;
use crate::schedule::{Class, GRANT_TIME_S, MIN_GRANT_PIECES, OUTCOME_TIME_S, OriginWork, STARTUP_SEGMENT_COUNT};
use crate::segments::Part;

/// A cell's open grants that precede deadlines last this long at its share of the cap, and on each channel.
const WINDOW_S: f64 = GRANT_TIME_S;
/// A player that starts later than this has missed its target, and its request waits for its turn.
const MAX_STARTUP_TIME: Duration = Duration::from_secs(1);
/// Only a request with at most this share of early pieces has precedence, so that such work is a minor part of the load.
const MAX_EARLY_SHARE: f64 = 0.4;

/// Returns how many leading segments the player of `request` needs well before the deadline, or 0 without precedence.
/// A play has none, because its booked rate does not cover its early segments by the requests' deadlines.
fn count_early_segments(cell: &Cell, request: &Request) -> usize {
    let is_early = |time| request.delivery.deadline.seconds_since(request.playback_start + time) > OUTCOME_TIME_S;
    let early_count = request.segments.iter().take_while(|segment| segment.start_time.is_some_and(is_early)).count();
    let piece_count: u32 = request.segments[..early_count].iter().map(|segment| segment.source_piece_count).sum();
    let has_precedence = !request.is_play
        && request.playback_start + cell.parameters.get_deadline() <= request.deadline + MAX_STARTUP_TIME
        && f64::from(piece_count) <= MAX_EARLY_SHARE * f64::from(cell.clips[request.clip].source_piece_count);
    if has_precedence { early_count } else { 0 }
}

/// Returns the early segments of `demands` for which the origin and the channel have room. The phones in
/// `link_bound_phones` have none, because their links must not idle.
pub fn list_preceding_parts(
    cell: &Cell,
    demands: &[Demand],
    link_bound_phones: &FxHashSet<PhoneSlot>,
) -> FxHashSet<Part> {
    if cell.is_peering() {
        return FxHashSet::default();
    }
    let can_precede = |demand: &&Demand| {
        demand.segment < count_early_segments(cell, &cell.requests[demand.request])
            && !link_bound_phones.contains(&demand.phone)
            && cell.phones[demand.phone].channel.is_none_or(|channel| !cell.full_channels.contains(&channel))
    };
    let early_demands = Vec::from_iter(demands.iter().filter(can_precede));
    // The earlier deadlines must fit behind the early pieces. The cell's own stand for those of the other cells.
    let early_rate: f64 = early_demands.iter().map(|demand| demand.piece_count / demand.get_origin_time_s()).sum();
    let utilization = cell.origin_utilization + early_rate / cell.envelope.origin_share_rate;
    early_demands.into_iter().filter(|_| utilization <= 1.0).map(Part::from).collect()
}

/// Ranks the work for `parts` by its playback time when that is near. Until then it is only preemptible, because a
/// grant with the rank of its deadline would wait behind all earlier requests.
pub fn advance_playback_work(cell: &Cell, parts: &FxHashSet<Part>, works: &mut Vec<OriginWork>) {
    works.retain(|work| work.class != Class::Deadline || !parts.contains(&work.part));
    for work in works.iter_mut().filter(|work| parts.contains(&work.part)) {
        let link = cell.get_link(cell.requests[work.part.request].phone);
        let link_time_s = link.estimate_fetch_time_s(work.piece_count).unwrap_or(0.0);
        if work.time_left_s < OUTCOME_TIME_S + link_time_s {
            work.precede_deadlines();
        }
    }
}

/// Returns the window for `work`, which precedes deadlines, and the open pieces that count against it.
pub fn measure_window(cell: &Cell, open: &OpenGrants, work: &OriginWork) -> (f64, f64) {
    // A start does not wait for other players' later segments.
    let time_s = WINDOW_S * if work.part.segment < STARTUP_SEGMENT_COUNT { 2.0 } else { 1.0 };
    let get_window = |piece_rate: f64| (piece_rate * time_s).max(2.0 * MIN_GRANT_PIECES);
    let cell_window = (get_window(cell.envelope.origin_share_rate), open.count_preceding_pieces(|_| true));
    let Some(channel) = cell.phones[cell.requests[work.part.request].phone].channel else { return cell_window };
    let piece_rate =
        to_bytes_per_second(cell.parameters.channel_mbit_s) / cell.parameters.geometry.piece_bytes() as f64;
    let channel_window =
        (get_window(piece_rate), open.count_preceding_pieces(|phone| cell.phones[phone].channel == Some(channel)));
    std::cmp::min_by(cell_window, channel_window, |left, right| (left.0 - left.1).total_cmp(&(right.0 - right.1)))
}
