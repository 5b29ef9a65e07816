//! What the first half and the seats reveal about the demand: requests before time 0, and away sections.

use xorcast_proto::CellId;

use super::{Attendee, Generator};
use crate::EventKind;

impl Generator<'_> {
    /// Spreads requests evenly over the first half, so that the last one is due at time 0.
    pub(super) fn add_first_half_requests(&mut self, attendees: &[Attendee]) {
        let options = self.options;
        let request_count = (options.count_phones() * options.first_half_requests).round() as usize;
        for _ in 0..if attendees.is_empty() { 0 } else { request_count } {
            let time_s = self.draw_uniform(-options.first_half_s, -options.deadline_s.min(options.first_half_s));
            let attendee = &attendees[self.rng.usize(..attendees.len())];
            if let Some(phone) = attendee.can_request_at(time_s).then_some(attendee.phone) {
                let clip = self.draw_clip(time_s);
                self.add_event(time_s, EventKind::Request { phone, clip });
            }
        }
    }

    /// Gives the fans of the last cells a ranking of their own, which is a permutation of the clips that are published
    /// before placement. Their cells' forecast has the same permutation.
    pub(super) fn add_away_section(&mut self) {
        let (options, workload) = (self.options, &mut self.workload);
        if options.away_cell_count == 0 {
            return;
        }
        let first_cell = options.cell_count - options.away_cell_count;
        let home_clips =
            Vec::from_iter((0..workload.clips.len()).filter(|&index| workload.clips[index].published_at_s.is_none()));
        let (mut away_clips, mut replacements) = (home_clips.clone(), Vec::from_iter(0..workload.clips.len()));
        self.rng.shuffle(&mut away_clips);
        for (home_clip, away_clip) in home_clips.into_iter().zip(away_clips) {
            replacements[home_clip] = away_clip;
            let (clip_id, weight) = (&workload.clips[away_clip].id, workload.clips[home_clip].forecast_weight);
            let cells = (first_cell..options.cell_count).map(CellId);
            workload.cell_forecasts.extend(cells.map(|cell| (cell, clip_id.clone(), weight)));
        }
        for event in &mut workload.events {
            if let EventKind::Request { phone, clip } | EventKind::Cancel { phone, clip } = &mut event.kind
                && workload.phones[*phone].ticket_cell.0 >= first_cell
            {
                *clip = replacements[*clip];
            }
        }
    }
}
