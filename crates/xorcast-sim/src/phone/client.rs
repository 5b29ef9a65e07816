//! The app on a phone: it makes the workload's requests, reads each readable prefix and records what it receives.

use std::time::Duration;

use xorcast_phone_core::{Phone, RequestEvent};
use xorcast_proto::{PhoneId, RequestSerial, SourceBytes, Timestamp};
use xorcast_workload::{Outcome, RequestRecord};

use crate::client_request::ClientRequest;
use crate::context::{Context, to_seconds};
use crate::runtime::Runtime;

const REMAINDER_SAMPLE_INTERVAL: Duration = Duration::from_millis(150);

#[derive(Default)]
pub(crate) struct Client {
    pub open_requests: Vec<ClientRequest>,
    /// The clip and the serial of each request that is completed and is the phone's latest for its clip.
    completed_requests: Vec<(usize, RequestSerial)>,
    remainders_sampled_at: Timestamp,
}

impl Client {
    pub fn open_request(
        &mut self,
        serial: RequestSerial,
        phone_id: PhoneId,
        clip: usize,
        clip_id: &str,
        is_play: bool,
    ) {
        let record = RequestRecord { phone_id, clip_id: clip_id.to_owned(), ..Default::default() };
        self.completed_requests.retain(|&(other, _)| other != clip || is_play);
        self.open_requests.push(ClientRequest { serial, record, clip, is_play, ..ClientRequest::default() });
    }

    pub fn list_open_requests(&self, clip: usize) -> Vec<RequestSerial> {
        self.open_requests.iter().filter(|request| request.clip == clip).map(|request| request.serial).collect()
    }

    /// `source_bytes` has the sources of the request's verified bytes.
    pub fn cancel_request(
        &mut self,
        now: Timestamp,
        serial: RequestSerial,
        source_bytes: SourceBytes,
        runtime: &mut Runtime,
    ) {
        let plays = self.open_requests.iter_mut().filter(|request| request.serial == serial && request.is_play);
        plays.for_each(|play| play.record_partial_delivery(runtime.context, source_bytes));
        self.close_requests(now, Outcome::Cancelled, |other, _| other == serial, runtime);
    }

    /// Returns the serial and the new position of the latest request for `clip`, if that is open.
    pub fn start_seek(
        &mut self,
        now: Timestamp,
        clip: usize,
        share: f64,
        runtime: &mut Runtime,
    ) -> Option<(RequestSerial, Duration)> {
        let Some(request) = self.open_requests.iter_mut().rfind(|request| request.clip == clip && !request.is_play)
        else {
            let &(_, serial) = self.completed_requests.iter().rfind(|&&(other, _)| other == clip)?;
            runtime.records.completed_seeks.push((serial, to_seconds(now), share));
            return None;
        };
        request.seeks.start_seek(to_seconds(now), share);
        request.read_after_seek(runtime.context, now);
        Some((request.serial, request.get_position(runtime.context)?))
    }

    /// Returns the position to which the player of an open request has jumped, if any.
    pub fn get_position(&self, context: &Context, serial: RequestSerial) -> Option<Duration> {
        self.open_requests.iter().find(|request| request.serial == serial)?.get_position(context)
    }

    /// Records what each accepted request lacks, if the sampling interval has passed.
    pub fn sample_remainders(&mut self, context: &Context, now: Timestamp, phone: &Phone) {
        if now - self.remainders_sampled_at < REMAINDER_SAMPLE_INTERVAL {
            return;
        }
        self.remainders_sampled_at = now;
        for request in &mut self.open_requests {
            request.record_remainders(context, now, phone.list_remainders(request.serial));
        }
    }

    pub fn count_accepted_requests(&self) -> usize {
        self.open_requests.iter().filter(|request| request.record.decided_at_s.is_some()).count()
    }

    pub fn handle_event(&mut self, now: Timestamp, serial: RequestSerial, event: RequestEvent, runtime: &mut Runtime) {
        let request = self.open_requests.iter_mut().find(|request| request.serial == serial);
        let request = request.expect("the phone reports events only for open requests");
        let record = &mut request.record;
        let outcome = match event {
            RequestEvent::Accepted(accepted) => {
                runtime.accepted_request_count += usize::from(record.decided_at_s.is_none());
                record.decided_at_s.get_or_insert(to_seconds(now));
                (record.rendition, request.buffer) = (accepted.rendition, Some(accepted.buffer));
                request.version = Some(accepted.clip);
                return;
            }
            RequestEvent::Booking(_) => return,
            RequestEvent::Readable { stream_bytes } => return request.read_prefix(runtime.context, now, stream_bytes),
            RequestEvent::ReadableRanges { stream_ranges } => {
                request.readable_ranges = stream_ranges;
                return request.read_after_seek(runtime.context, now);
            }
            RequestEvent::Refused { reason, .. } if record.decided_at_s.is_none() => {
                *runtime.counters.refusal_counts.entry(format!("{reason:?}")).or_default() += 1;
                record.refusal_reason = Some(reason);
                Outcome::Refused
            }
            RequestEvent::Completed(completed) => {
                request.record_completion(runtime.context, now, completed);
                self.completed_requests.extend((!request.is_play).then_some((request.clip, serial)));
                Outcome::Completed
            }
            RequestEvent::Refused { .. } | RequestEvent::Failed(_) => {
                tracing::error!("phone {} dropped its request for {:?}: {event:?}", record.phone_id, record.clip_id);
                Outcome::Unfinished
            }
        };
        self.close_requests(now, outcome, |other, _| other == serial, runtime);
    }

    /// Ends the requests that match `predicate`, and returns their serials.
    pub fn close_requests(
        &mut self,
        now: Timestamp,
        outcome: Outcome,
        predicate: impl Fn(RequestSerial, &RequestRecord) -> bool,
        runtime: &mut Runtime,
    ) -> Vec<RequestSerial> {
        let close_request = |mut request: ClientRequest| {
            let (serial, record) = (request.serial, &mut request.record);
            runtime.accepted_request_count -= usize::from(record.decided_at_s.is_some());
            (record.outcome, record.finished_at_s) = (outcome, Some(to_seconds(now)));
            if outcome == Outcome::Refused {
                record.decided_at_s = record.finished_at_s;
            }
            (request.buffer, request.content, request.seek_parts) = Default::default();
            runtime.records.requests.push(request);
            serial
        };
        let matches = self.open_requests.extract_if(.., |request| predicate(request.serial, &request.record));
        matches.map(close_request).collect()
    }
}
