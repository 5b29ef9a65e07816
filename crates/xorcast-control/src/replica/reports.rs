//! Commits the phones' reports about their requests, in batches that name no phone.
//!
//! It keeps no report beyond one attempt: a phone repeats its reports until `RequestsRecorded` answers.
//!
//! A message's time in the network is unknown, so it only bounds the time of a request. If the end of the last match
//! lies between the bounds, the replica answers with `RepeatReports`, which narrows them to one round trip.

use std::collections::BTreeMap;
use std::time::Duration;

use xorcast_coding::hash_bytes;
use xorcast_proto::wire::encode_message;
use xorcast_proto::{
    CoordinatorMessage, MAX_SOURCE_PIECES, PhoneId, RequestReport, RequestStage, SourceBytes, Timestamp,
};

use super::proposals::ProposalQueue;
use crate::{AnonymousReport, Command, ControlConfig, Output, Response, VenueState};

const BATCH_INTERVAL: Duration = Duration::from_millis(500);
/// The next batch does not wait longer than this for the previous one's commit.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds a log entry. Further phones wait for the next batch.
const MAX_PHONES_PER_BATCH: usize = 512;

/// A `ReportRequests`, which its phone sent between `min_sent_at` and `received_at`.
pub(super) struct ReportMessage {
    pub(super) sequence: u64,
    pub(super) reports: Vec<RequestReport>,
    pub(super) min_sent_at: Timestamp,
    pub(super) received_at: Timestamp,
}

impl ReportMessage {
    /// Returns whether a request can have been made both before and after `time`.
    fn has_request_around(&self, time: Timestamp) -> bool {
        let mut ages = self.reports.iter().map(|report| Duration::from_millis(report.age_ms.into()));
        ages.any(|age| self.min_sent_at - age < time && time <= self.received_at - age)
    }
}

#[derive(Default)]
pub(super) struct ReportBatcher {
    /// Each phone's latest message. It repeats the unrecorded reports of the earlier ones.
    waiting: BTreeMap<PhoneId, ReportMessage>,
    /// The serial of the last batch, and the phones' sequence numbers in it.
    in_flight: Option<(u64, Vec<(PhoneId, u64)>)>,
    proposed_at: Timestamp,
}

impl ReportBatcher {
    pub(super) fn add_reports(&mut self, phone: PhoneId, message: ReportMessage) {
        self.waiting.insert(phone, message);
    }

    pub(super) fn handle_tick(
        &mut self,
        now: Timestamp,
        config: &ControlConfig,
        state: &VenueState,
        proposals: &mut ProposalQueue,
        outputs: &mut Vec<Output>,
    ) {
        let interval = if self.in_flight.is_some() { COMMIT_TIMEOUT } else { BATCH_INTERVAL };
        if self.waiting.is_empty() || (self.proposed_at..self.proposed_at + interval).contains(&now) {
            return;
        }
        let (mut reports, mut sequences) = (Vec::new(), Vec::new());
        for (phone, message) in std::iter::from_fn(|| self.waiting.pop_first()).take(MAX_PHONES_PER_BATCH) {
            if message.has_request_around(state.get_match_end_time()) {
                outputs.push(Output::Phone { phone, message: CoordinatorMessage::RepeatReports { sent_at: now } });
                continue;
            }
            let ReportMessage { sequence, reports: originals, received_at, .. } = message;
            // A report from a cell that does not exist is acknowledged too, so that it blocks no later one.
            let originals = originals.into_iter().filter(|report| report.cell.0 < config.parameters.cell_count);
            reports.extend(originals.map(|report| anonymize_report(config, state, phone, received_at, report)));
            sequences.push((phone, sequence));
        }
        if sequences.is_empty() {
            return;
        }
        // `state` can lack the end of a match.
        let command = Box::new(Command::RecordRequests { replica: config.replica, now, reports });
        let command = Command::InMatch { match_number: state.get_match_number(), command };
        (self.in_flight, self.proposed_at) = (Some((proposals.propose_command(command, outputs), sequences)), now);
    }

    pub(super) fn handle_commit(&mut self, serial: u64, response: &Response, outputs: &mut Vec<Output>) {
        if let Some((_, sequences)) = self.in_flight.take_if(|(batch_serial, _)| *batch_serial == serial)
            && *response == Response::Done
        {
            outputs.extend(sequences.into_iter().map(|(phone, sequence)| Output::Phone {
                phone,
                message: CoordinatorMessage::RequestsRecorded { sequence },
            }));
        }
    }
}

fn anonymize_report(
    config: &ControlConfig,
    state: &VenueState,
    phone: PhoneId,
    received_at: Timestamp,
    report: RequestReport,
) -> AnonymousReport {
    let RequestReport { serial, clip_id, cell, mut stage, age_ms } = report;
    let version = state.get_current_version(&clip_id);
    let compute_tag = |message: Vec<u8>| {
        let hash = hash_bytes(&[b"xorcast report tag", &config.report_key.to_secret_bytes()[..], &message].concat());
        u64::from_le_bytes(std::array::from_fn(|index| hash[index]))
    };
    let stage_index: u8 = match &mut stage {
        RequestStage::Refused(_) | RequestStage::Accepted(_) => 0,
        RequestStage::Late | RequestStage::Cancelled | RequestStage::Abandoned(_) => 1,
        RequestStage::Completed(completion) => {
            // A phone can report any number.
            let max_clip_bytes = u64::from(MAX_SOURCE_PIECES) * config.parameters.geometry.piece_bytes();
            let limit = version.map_or(max_clip_bytes, |version| version.manifest.payload.size_bytes);
            let SourceBytes { cache, origin, xor, plain } = &mut completion.source_bytes;
            [cache, origin, xor, plain].into_iter().for_each(|byte_count| *byte_count = limit.min(*byte_count));
            2
        }
    };
    AnonymousReport {
        report_tag: compute_tag(encode_message(&(0_u8, phone, serial, stage_index))),
        viewer_tag: compute_tag(encode_message(&(1_u8, phone, state.get_match_number(), &clip_id))),
        clip_id: state.is_known_clip(&clip_id).then_some(clip_id),
        cell,
        stage,
        requested_at: received_at - Duration::from_millis(age_ms.into()),
    }
}
