//! The app on a phone: it makes the workload's requests and records what it receives.

use xorcast_coding::{format_hash, hash_bytes};
use xorcast_phone_core::{CompletedClip, RequestEvent};
use xorcast_proto::{PhoneId, RequestSerial, Timestamp};
use xorcast_workload::{Outcome, RequestRecord};

use crate::cell::Runtime;
use crate::context::{Context, to_seconds};

#[derive(Default)]
pub(crate) struct Client {
    /// A request's serial is derived from the index of its event, so serials sort in the order of requests.csv.
    pub open_requests: Vec<(RequestSerial, RequestRecord)>,
}

impl Client {
    pub fn open_request(&mut self, serial: RequestSerial, phone_id: PhoneId, clip_id: &str) {
        self.open_requests
            .push((serial, RequestRecord { phone_id, clip_id: clip_id.to_owned(), ..Default::default() }));
    }

    pub fn count_accepted_requests(&self) -> usize {
        self.open_requests.iter().filter(|(_, record)| record.decided_at_s.is_some()).count()
    }

    pub fn handle_event(&mut self, now: Timestamp, serial: RequestSerial, event: RequestEvent, runtime: &mut Runtime) {
        let request = self.open_requests.iter_mut().find(|(other, _)| *other == serial);
        let (_, record) = request.expect("the phone reports events only for open requests");
        let outcome = match event {
            RequestEvent::Accepted(_) => {
                runtime.accepted_request_count += usize::from(record.decided_at_s.is_none());
                record.decided_at_s.get_or_insert(to_seconds(now));
                return;
            }
            RequestEvent::Readable { .. } => return,
            RequestEvent::Refused { reason, .. } if record.decided_at_s.is_none() => {
                *runtime.counters.refusal_counts.entry(format!("{reason:?}")).or_default() += 1;
                Outcome::Refused
            }
            RequestEvent::Completed(completed) => {
                record_clip(runtime.context, &completed, record);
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
        let close_request = |(serial, mut record): (_, RequestRecord)| {
            runtime.accepted_request_count -= usize::from(record.decided_at_s.is_some());
            (record.outcome, record.finished_at_s) = (outcome, Some(to_seconds(now)));
            if outcome == Outcome::Refused {
                record.decided_at_s = record.finished_at_s;
            }
            runtime.records.requests.push((serial, record));
            serial
        };
        self.open_requests.extract_if(.., |(serial, record)| predicate(*serial, record)).map(close_request).collect()
    }
}

fn record_clip(context: &Context, completed: &CompletedClip, record: &mut RequestRecord) {
    let mut bytes = vec![0; completed.clip.size_bytes as usize];
    record.hash = completed.buffer.read_at(0, &mut bytes).ok().map(|()| format_hash(&hash_bytes(&bytes)));
    record.version = Some(completed.clip.version);
    let clip = &context.workload.clips[context.library.get_version(completed.clip.content).clip];
    record.set_source_bytes(completed.source_bytes.scale_to_total(clip.size_bytes));
}
