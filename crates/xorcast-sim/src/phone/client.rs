//! The app on a phone: it makes the workload's requests, reads each readable prefix and records what it receives.

use std::sync::Arc;

use xorcast_coding::{format_hash, hash_bytes};
use xorcast_phone_core::{Buffer, CompletedClip, RequestEvent};
use xorcast_proto::{PhoneId, RequestSerial, Timestamp};
use xorcast_workload::{Outcome, RequestRecord};

use crate::cell::Runtime;
use crate::context::{Context, to_seconds};

#[derive(Default)]
pub(crate) struct Client {
    pub open_requests: Vec<ClientRequest>,
}

#[derive(Clone)]
pub(crate) struct ClientRequest {
    /// Derived from the index of the request's event, so serials sort in the order of requests.csv.
    pub serial: RequestSerial,
    pub record: RequestRecord,
    /// The time and the nominal length of each readable prefix.
    pub progress: Vec<(f64, u64)>,
    /// Index into the workload's clips.
    clip: usize,
    /// Present from the acceptance to the end of the request.
    buffer: Option<Arc<dyn Buffer>>,
    /// The real bytes, as they were when they became readable.
    content: Vec<u8>,
}

impl ClientRequest {
    /// Extends `content` to `byte_count` real bytes. The stream of a simulated clip is in file order.
    fn read_prefix(&mut self, context: &Context, now: Timestamp, byte_count: u64) {
        let offset = self.content.len();
        let Some(buffer) = self.buffer.as_ref().filter(|_| byte_count > offset as u64) else { return };
        self.content.resize(byte_count as usize, 0);
        buffer.read_at(offset as u64, &mut self.content[offset..]).expect("a readable prefix is in the buffer");
        let symbol_count = byte_count / u64::from(context.payload_geometry.symbol_bytes);
        let nominal_bytes = symbol_count * u64::from(context.parameters.geometry.symbol_bytes);
        let size_bytes = context.workload.get_rendition_size(self.clip, self.record.rendition);
        self.progress.push((to_seconds(now), nominal_bytes.min(size_bytes)));
    }

    fn record_completion(&mut self, context: &Context, now: Timestamp, completed: CompletedClip) {
        self.buffer = Some(completed.buffer);
        self.read_prefix(context, now, completed.clip.size_bytes);
        self.record.hash = Some(format_hash(&hash_bytes(&self.content)));
        self.record.version = Some(completed.clip.version);
        let size_bytes = context.workload.get_rendition_size(self.clip, self.record.rendition);
        self.record.set_source_bytes(completed.source_bytes.scale_to_total(size_bytes));
    }
}

impl Client {
    pub fn open_request(&mut self, serial: RequestSerial, phone_id: PhoneId, clip: usize, clip_id: &str) {
        let record = RequestRecord { phone_id, clip_id: clip_id.to_owned(), ..Default::default() };
        let (progress, content) = Default::default();
        self.open_requests.push(ClientRequest { serial, record, progress, clip, buffer: None, content });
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
                return;
            }
            RequestEvent::Readable { stream_bytes } => return request.read_prefix(runtime.context, now, stream_bytes),
            RequestEvent::ReadableRanges { .. } => return,
            RequestEvent::Refused { reason, .. } if record.decided_at_s.is_none() => {
                *runtime.counters.refusal_counts.entry(format!("{reason:?}")).or_default() += 1;
                Outcome::Refused
            }
            RequestEvent::Completed(completed) => {
                request.record_completion(runtime.context, now, completed);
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
            runtime.records.requests.push(ClientRequest { buffer: None, content: Vec::new(), ..request });
            serial
        };
        let matches = self.open_requests.extract_if(.., |request| predicate(request.serial, &request.record));
        matches.map(close_request).collect()
    }
}
