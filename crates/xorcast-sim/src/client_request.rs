//! What the app on a phone has received for one request.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use xorcast_coding::{format_hash, hash_bytes};
use xorcast_phone_core::{Buffer, ClipVersion, CompletedClip, SegmentRemainder};
use xorcast_proto::{RequestSerial, SourceBytes, Timestamp};
use xorcast_workload::{RemainderRecord, RequestRecord, SeekLog};

use crate::context::{Context, to_seconds};

#[derive(Clone, Default)]
pub(crate) struct ClientRequest {
    /// Derived from the index of the request's event, so serials sort in the order of requests.csv.
    pub serial: RequestSerial,
    pub record: RequestRecord,
    /// The time and the nominal length of each readable prefix.
    pub progress: Vec<(f64, u64)>,
    pub seeks: SeekLog,
    /// Their `request_index` is not known yet.
    pub remainders: Vec<RemainderRecord>,
    /// Index into the workload's clips.
    pub(crate) clip: usize,
    pub(crate) is_play: bool,
    pub(crate) version: Option<ClipVersion>,
    /// Present from the acceptance to the end of the request.
    pub(crate) buffer: Option<Arc<dyn Buffer>>,
    /// The real bytes, as they were when they became readable.
    pub(crate) content: Vec<u8>,
    /// The readable ranges of real bytes, beyond the prefix.
    pub(crate) readable_ranges: Vec<Range<u64>>,
    /// The offsets and the real bytes that the client has read beyond the prefix.
    pub(crate) seek_parts: Vec<(u64, Vec<u8>)>,
}

impl ClientRequest {
    /// Extends `content` to `byte_count` real bytes. The stream of a simulated clip is in file order.
    pub(crate) fn read_prefix(&mut self, context: &Context, now: Timestamp, byte_count: u64) {
        let offset = self.content.len();
        let Some(buffer) = self.buffer.as_ref().filter(|_| byte_count > offset as u64) else { return };
        self.content.resize(byte_count as usize, 0);
        buffer.read_at(offset as u64, &mut self.content[offset..]).expect("a readable prefix is in the buffer");
        let size_bytes = context.workload.get_rendition_size(self.clip, self.record.rendition);
        self.progress.push((to_seconds(now), to_nominal_bytes(context, byte_count).min(size_bytes)));
        self.read_after_seek(context, now);
    }

    /// Reads from the position of the last seek on, as far as the bytes are readable.
    pub(crate) fn read_after_seek(&mut self, context: &Context, now: Timestamp) {
        let Some((share, buffer)) = self.seeks.get_share().zip(self.buffer.as_ref()) else { return };
        let size_bytes = context.workload.get_rendition_size(self.clip, self.record.rendition);
        let symbol = (share * size_bytes as f64) as u64 / u64::from(context.parameters.geometry.symbol_bytes);
        let start = (symbol * u64::from(context.payload_geometry.symbol_bytes)).max(self.content.len() as u64);
        let end = self.readable_ranges.iter().find(|range| range.contains(&start)).map_or(start, |range| range.end);
        let read_end = self.seek_parts.last().map(|(offset, bytes)| offset + bytes.len() as u64);
        let offset = read_end.filter(|offset| (start..=end).contains(offset)).unwrap_or(start);
        let mut bytes = vec![0; (end - offset) as usize];
        buffer.read_at(offset, &mut bytes).expect("a readable range is in the buffer");
        self.seek_parts.extend((end > offset).then_some((offset, bytes)));
        let end_share = to_nominal_bytes(context, end) as f64 / size_bytes as f64;
        self.seeks.record_progress(to_seconds(now), end_share, context.workload.clips[self.clip].duration_s);
    }

    /// A request has one deadline, so its `segments` get one row. A complete segment of a play gets none.
    pub(crate) fn record_remainders(&mut self, context: &Context, now: Timestamp, mut segments: Vec<SegmentRemainder>) {
        segments.retain(|segment| segment.symbol_count > 0);
        for parts in segments.chunk_by(|_, _| !self.is_play) {
            let symbol_count: u64 = parts.iter().map(|part| part.symbol_count).sum();
            self.remainders.push(RemainderRecord {
                request_index: 0,
                time_s: to_seconds(now),
                offset_bytes: if self.is_play { to_nominal_bytes(context, parts[0].offset_bytes) } else { 0 },
                missing_bytes: symbol_count * u64::from(context.parameters.geometry.symbol_bytes),
            });
        }
    }

    /// Returns the playback time of the last seek.
    pub(crate) fn get_position(&self, context: &Context) -> Option<Duration> {
        Some(Duration::from_secs_f64(self.seeks.get_share()? * context.workload.clips[self.clip].duration_s))
    }

    pub(crate) fn record_partial_delivery(&mut self, context: &Context, source_bytes: SourceBytes) {
        let Some(ClipVersion { version, size_bytes, .. }) = self.version.filter(|_| !self.content.is_empty()) else {
            return;
        };
        let (workload, rendition) = (context.workload, self.record.rendition);
        let content = workload.generate_content(self.clip, version, rendition, size_bytes as usize);
        self.record.record_wrong_prefix(!content.starts_with(&self.content));
        let byte_count = source_bytes.cache + source_bytes.origin + source_bytes.xor + source_bytes.plain;
        let byte_count = to_nominal_bytes(context, byte_count).min(workload.get_rendition_size(self.clip, rendition));
        self.record.set_source_bytes(source_bytes.scale_to_total(byte_count));
        self.record.version = Some(version);
    }

    pub(crate) fn record_completion(&mut self, context: &Context, now: Timestamp, completed: CompletedClip) {
        self.buffer = Some(completed.buffer);
        self.read_prefix(context, now, completed.clip.size_bytes);
        for (offset, bytes) in &self.seek_parts {
            self.content[*offset as usize..][..bytes.len()].copy_from_slice(bytes);
        }
        self.record.hash = Some(format_hash(&hash_bytes(&self.content)));
        self.record.version = Some(completed.clip.version);
        let size_bytes = context.workload.get_rendition_size(self.clip, self.record.rendition);
        self.record.set_source_bytes(completed.source_bytes.scale_to_total(size_bytes));
    }
}

fn to_nominal_bytes(context: &Context, byte_count: u64) -> u64 {
    if context.payload_geometry == context.parameters.geometry {
        return byte_count;
    }
    byte_count / u64::from(context.payload_geometry.symbol_bytes) * u64::from(context.parameters.geometry.symbol_bytes)
}
