//! Tells whether each PES packet of an MPEG-TS audio stream starts at the time at which the previous one ends.

use std::ops::Range;

/// 10 ms, which is less than one audio frame.
const TOLERANCE_TICKS: u64 = 900;
const MAX_PES_BYTES: usize = u16::MAX as usize;

#[derive(Default)]
pub(crate) struct AudioContinuity {
    /// Each PES packet's offset, and whether it is known to continue the previous one.
    packets: Vec<(u64, bool)>,
    /// Of the last PES packet.
    payload: Vec<u8>,
    /// Of the PES packet before the last one.
    previous_ticks: u64,
    previous_unit_count: u64,
}

impl AudioContinuity {
    /// `step_ticks` is the difference to the timestamp of the last PES packet.
    pub(crate) fn start_pes_packet(&mut self, offset: u64, step_ticks: u64) {
        let unit_count = count_units(&self.payload);
        let expected_ticks = (self.previous_ticks * unit_count).checked_div(self.previous_unit_count);
        self.packets.push((offset, expected_ticks.is_some_and(|ticks| ticks.abs_diff(step_ticks) <= TOLERANCE_TICKS)));
        (self.previous_ticks, self.previous_unit_count) = (step_ticks, unit_count);
        self.payload.clear();
    }

    /// Does nothing before the first PES packet.
    pub(crate) fn append_payload(&mut self, bytes: &[u8]) {
        if !self.packets.is_empty() && self.payload.len() < MAX_PES_BYTES {
            self.payload.extend(bytes);
        }
    }

    /// Returns whether the audio has no gap from its last PES packet before `offsets` to its first one after them.
    pub(crate) fn is_continuous(&self, offsets: Range<u64>) -> bool {
        let [first, last] =
            [offsets.start + 1, offsets.end].map(|limit| self.packets.partition_point(|&(offset, _)| offset < limit));
        self.packets.get(first..=last).is_some_and(|packets| packets.iter().all(|&(_, is_continuous)| is_continuous))
    }
}

/// Counts units of equal duration: the frames of ADTS, or else bytes, as for a constant bit rate.
fn count_units(payload: &[u8]) -> u64 {
    let (mut remainder, mut frame_count) = (payload, 0);
    while let &[0xff, 0xf0 | 0xf1 | 0xf8 | 0xf9, _, high, middle, low, ..] = remainder {
        let frame_bytes = (u32::from_be_bytes([0, high & 3, middle, low]) >> 5).max(1);
        (remainder, frame_count) = (remainder.get(frame_bytes as usize..).unwrap_or_default(), frame_count + 1);
    }
    if frame_count > 0 { frame_count } else { payload.len() as u64 }
}
