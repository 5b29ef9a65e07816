//! Drives each segment's hash checks and surplus repair, and reports the senders of wrong symbols.

use std::io;
use std::time::Duration;

use xorcast_proto::{PhoneId, PhoneMessage, Timestamp};

use super::Phone;
use crate::Output;
use crate::download::{Download, find_checked_segment};
use crate::symbol_check::{CHECK_TIMEOUT, SymbolCheck, can_origin_supply_hashes};

/// The planner needs about this long to replace discarded symbols over the radio.
const PEER_REPLACEMENT_TIME: Duration = Duration::from_millis(500);
/// Admission reserves no origin capacity for the repair of an urgent segment, so the origin's cap must carry the
/// replacements within this time.
const MAX_URGENT_REPLACEMENT_TIME: Duration = Duration::from_millis(50);

impl Phone {
    pub(super) fn advance_repairs(
        &mut self,
        now: Timestamp,
        index: usize,
        outputs: &mut Vec<Output>,
    ) -> io::Result<()> {
        let segment_count = self.downloads[index].segments.len();
        (0..segment_count).for_each(|segment| self.finish_check(now, index, segment, outputs));
        for segment in 0..segment_count {
            let Download { segments, auditor, are_hashes_overdue, .. } = &mut self.downloads[index];
            *are_hashes_overdue |= segments[segment].check.as_ref().is_some_and(|check| check.is_origin_overdue(now));
            if let Some(audit) = segments[segment].plan_audit(auditor)? {
                self.set_check(now, index, segment, Some(audit), outputs);
            }
        }
        if !self.downloads[index].is_job_running {
            self.advance_surplus_repairs(now, index, outputs);
        }
        Ok(())
    }

    /// Returns whether repairs cannot count on the origin's hashes.
    pub(super) fn is_origin_unusable(&self, download: &Download) -> bool {
        download.are_hashes_overdue || !can_origin_supply_hashes(&download.manifest.payload, self.config.origin_mbit_s)
    }

    /// Replaces the segment's open check, if any.
    pub(super) fn set_check(
        &mut self,
        now: Timestamp,
        index: usize,
        segment: usize,
        check: Option<SymbolCheck>,
        outputs: &mut Vec<Output>,
    ) {
        let (content, map) = (self.downloads[index].content, self.downloads[index].map.clone());
        self.cancel_fetches(
            now,
            |fetch| fetch.content == content && find_checked_segment(&map, &fetch.query) == Some(segment),
            outputs,
        );
        self.downloads[index].segments[segment].check = check.map(|mut check| {
            (check.key, check.overdue_at) = (self.draw_random_bytes(), now + CHECK_TIMEOUT);
            Box::new(check)
        });
        self.downloads[index].is_fetch_delayed = false;
    }

    fn finish_check(&mut self, now: Timestamp, index: usize, segment_index: usize, outputs: &mut Vec<Output>) {
        let download = &mut self.downloads[index];
        let Some(check) = download.segments[segment_index].check.take_if(|check| check.has_all_hashes()) else {
            return;
        };
        let (content, previous_deficit) = (download.content, download.sum_deficits());
        let deadline = self.find_segment_deadline(content, segment_index);
        let time_to_final_fetch = deadline.map_or(Duration::MAX, |(_, deadline)| deadline.final_fetch_at - now);
        let download = &mut self.downloads[index];
        let segment = &mut download.segments[segment_index];
        let senders = check.apply_hashes(&mut segment.store);
        download.are_hashes_overdue = false;
        if check.is_repair {
            segment.end_repair();
            let missing_bytes = u64::from(segment.get_deficit()) * self.config.geometry.piece_bytes();
            segment.is_replacing_symbols |= time_to_final_fetch < PEER_REPLACEMENT_TIME
                || (download.clock.is_urgent(now, segment_index)
                    && self.config.can_origin_supply(missing_bytes, MAX_URGENT_REPLACEMENT_TIME));
        }
        self.report_wrong_symbols(now, index, senders, previous_deficit, outputs);
    }

    /// Excludes and reports the `senders` of discarded symbols, and reports a deficit other than `previous_deficit`.
    pub(super) fn report_wrong_symbols(
        &mut self,
        now: Timestamp,
        index: usize,
        mut senders: Vec<PhoneId>,
        previous_deficit: u32,
        outputs: &mut Vec<Output>,
    ) {
        let content = self.downloads[index].content;
        let serial = self.find_earliest_request(content).map(|request| request.serial);
        let download = &mut self.downloads[index];
        if !senders.is_empty() {
            download.permit_audits(true);
        }
        senders.retain(|&sender| download.auditor.exclude_sender(sender));
        if let Some(serial) = serial.filter(|_| !senders.is_empty()) {
            self.link.send_to_planner(PhoneMessage::ReportSenders { serial, senders }, outputs);
        }
        if download.sum_deficits() != previous_deficit {
            self.report_progress(now, content, outputs);
        }
    }

    fn advance_surplus_repairs(&mut self, now: Timestamp, index: usize, outputs: &mut Vec<Output>) {
        let is_origin_unusable = self.is_origin_unusable(&self.downloads[index]);
        let previous_deficit = self.downloads[index].sum_deficits();
        for segment in 0..self.downloads[index].segments.len() {
            let Download { segments, auditor, .. } = &mut self.downloads[index];
            if let Some(stripe) = segments[segment].update_surplus_repair(now, is_origin_unusable, auditor) {
                let key = self.draw_random_bytes();
                let Download { segments, auditor, .. } = &mut self.downloads[index];
                segments[segment].start_surplus_repair(now, stripe, key, auditor);
            }
        }
        if self.downloads[index].sum_deficits() > previous_deficit {
            self.report_progress(now, self.downloads[index].content, outputs);
        }
    }

    pub(super) fn suspect_senders(&mut self, now: Timestamp, senders: &[PhoneId], outputs: &mut Vec<Output>) {
        for download in &mut self.downloads {
            let new_count = senders.iter().filter(|&&sender| download.auditor.suspect_sender(sender)).count();
            download.permit_audits(new_count > 0);
        }
        self.advance_downloads(now, outputs);
    }
}
