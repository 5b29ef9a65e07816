//! Finds zeros within one H.264 or HEVC sample. Both formats escape three zero bytes, so only padding can have more.

use std::io::{self, Read, Seek};
use std::ops::Range;

use crate::read_range;

/// A file system loses at least one block.
pub(super) const MIN_ZERO_RUN_BYTES: u64 = 4096;
/// The usual size of the length before each NAL unit. With another, the walk leaves the sample, and finds nothing.
const LENGTH_BYTES: u64 = 4;
/// Bounds the reads for one sample. A picture has a few slices.
const MAX_UNIT_COUNT: usize = 1024;

/// Returns the start of the first of `zero_runs` that interrupts a NAL unit of `sample`, rather than pads its end.
pub(super) fn find_interruption(
    file: &mut (impl Read + Seek),
    sample: Range<u64>,
    zero_runs: &[Range<u64>],
) -> io::Result<Option<u64>> {
    let first_run = zero_runs.get(zero_runs.partition_point(|zeros| zeros.end <= sample.start));
    // No sample starts with two empty units.
    let header_end = sample.start + 2 * LENGTH_BYTES;
    if first_run.is_some_and(|zeros| zeros.start <= sample.start && header_end <= zeros.end.min(sample.end)) {
        return Ok(Some(sample.start));
    }
    let mut unit_start = sample.start;
    for _ in 0..MAX_UNIT_COUNT {
        if unit_start + LENGTH_BYTES > sample.end {
            break;
        }
        let length = read_range(file, unit_start..unit_start + LENGTH_BYTES)?;
        let unit_end = unit_start + LENGTH_BYTES + length.iter().fold(0, |value, &byte| value << 8 | u64::from(byte));
        if unit_end > sample.end {
            break;
        }
        let later_runs = &zero_runs[zero_runs.partition_point(|zeros| zeros.start < unit_start)..];
        for zeros in later_runs.iter().take_while(|zeros| zeros.start < unit_end && zeros.end < sample.end) {
            // The next length starts with zeros, and some muxers leave a start code within a unit.
            let is_padding = (unit_end..unit_end + LENGTH_BYTES).contains(&zeros.end)
                || read_range(file, zeros.end..zeros.end + 1)? == [1];
            if !is_padding {
                return Ok(Some(zeros.start));
            }
        }
        unit_start = unit_end;
    }
    Ok(None)
}
