//! Request reports and their counts.

use super::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestStage {
    Refused(RefusalReason),
    Accepted(Rendition),
    Late,
    Cancelled,
    Completed(Completion),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Completion {
    pub rendition: Rendition,
    pub wait: Duration,
    pub startup: Option<Duration>,
    pub source_bytes: SourceBytes,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestCounts {
    pub accepted_count: u64,
    pub refused_count: u64,
    pub refusal_counts: BTreeMap<RefusalReason, u64>,
    pub served_count: u64,
    pub low_count: u64,
    pub late_count: u64,
    pub cancelled_count: u64,
    pub source_bytes: SourceBytes,
    pub waits: DurationHistogram,
    pub startups: DurationHistogram,
}

impl RequestCounts {
    pub fn record_stage(&mut self, stage: RequestStage) {
        match stage {
            RequestStage::Refused(reason) => {
                self.refused_count += 1;
                *self.refusal_counts.entry(reason).or_default() += 1;
            }
            RequestStage::Accepted(_) => self.accepted_count += 1,
            RequestStage::Late => self.late_count += 1,
            RequestStage::Cancelled => self.cancelled_count += 1,
            RequestStage::Completed(Completion { rendition, wait, startup, source_bytes }) => {
                self.add_source_bytes(source_bytes);
                self.waits.record_duration(wait);
                let Some(startup) = startup else { return };
                self.startups.record_duration(startup);
                match rendition {
                    Rendition::Original => self.served_count += 1,
                    Rendition::Low => self.low_count += 1,
                }
            }
        }
    }

    fn add_source_bytes(&mut self, added: SourceBytes) {
        let SourceBytes { cache, origin, xor, plain } = &mut self.source_bytes;
        for (total, byte_count) in
            [(cache, added.cache), (origin, added.origin), (xor, added.xor), (plain, added.plain)]
        {
            *total = total.saturating_add(byte_count);
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DurationHistogram {
    pub counts_by_limit_ms: BTreeMap<u32, u64>,
    pub sum_us: u64,
}

impl DurationHistogram {
    const MAX_DURATION: Duration = Duration::from_secs(1000);

    pub fn record_duration(&mut self, duration: Duration) {
        let duration_us = duration.min(Self::MAX_DURATION).as_micros() as u32;
        let duration_ms = duration_us.div_ceil(1000);
        let step_ms = 10_u32.pow(duration_ms.max(10).ilog10() - 1);
        *self.counts_by_limit_ms.entry(duration_ms.next_multiple_of(step_ms)).or_default() += 1;
        self.sum_us += u64::from(duration_us);
    }
}
