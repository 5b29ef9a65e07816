//! Converts the state to format version 3, as release 0.3.0 did. A field that version 2 lacks gets its initial value.

use crate::state::legacy::version2::{ClipDemand, Demand, State, Totals};
use crate::state::legacy::version3 as next;

impl From<State> for next::State {
    fn from(mut base: State) -> Self {
        let totals = convert_totals(std::mem::take(&mut base.totals));
        Self { base, totals, ..Self::default() }
    }
}

/// Version 2 kept one ended match. It did not record when a clip was published, so a clip without a viewer counts as
/// one that had no match.
fn convert_totals(Totals { match_number, by_cell, by_clip, by_replica, report_tags, demand }: Totals) -> next::Totals {
    let Demand { clips, tally, new_clip_count, outcomes_by_tag, period, previous_counts } = demand;
    let convert_clip = |(clip_id, ClipDemand { counts, tally, publication_tally })| {
        let sample_start = Some(publication_tally.map_or(0, |tally| tally.total_count));
        (clip_id, next::ClipDemand { counts, tally, publication_tally, sample_start, earlier_sample_count: 0 })
    };
    let clips = clips.into_iter().map(convert_clip).collect();
    let demand = next::Demand { clips, tally, new_clip_count, outcomes_by_tag, period, ..Default::default() };
    let mut totals =
        next::Totals { match_number, by_cell, by_clip, by_replica, report_tags, demand, ..Default::default() };

    let sample_count = previous_counts.values().map(|counts| counts[0]).sum();
    let requested_clips = previous_counts.into_iter().filter(|(_, counts)| counts[0] > 0);
    let clips = requested_clips.map(|(clip_id, counts)| (clip_id, (counts, sample_count))).collect();
    totals.add_match(next::MatchRecord { number: match_number, last_viewer_at: None, clips });
    totals
}
