//! Finds the zeros that an unfinished copy leaves in a preallocated file.

use std::io::{self, Read, Seek};
use std::ops::Range;

use crate::{MAX_PADDING_BYTES, read_range};

const READ_BYTES: u64 = 32 * MAX_PADDING_BYTES;

/// Returns the runs of at least [`MAX_PADDING_BYTES`] zeros, in file order.
pub(crate) fn list_zero_runs(file: &mut (impl Read + Seek), size_bytes: u64) -> io::Result<Vec<Range<u64>>> {
    list_zero_runs_from(file, size_bytes, MAX_PADDING_BYTES)
}

/// Like [`list_zero_runs`], for runs of at least `min_bytes`.
pub(crate) fn list_zero_runs_from(
    file: &mut (impl Read + Seek),
    size_bytes: u64,
    min_bytes: u64,
) -> io::Result<Vec<Range<u64>>> {
    let is_long = |run: &Range<u64>| run.end - run.start >= min_bytes;
    let (mut runs, mut run_start, mut offset) = (Vec::new(), 0, 0);
    while offset < size_bytes {
        // No such run fits between two nonzero bytes of one block.
        for block in read_range(file, offset..size_bytes.min(offset + READ_BYTES))?.chunks(min_bytes as usize) {
            if let Some(first_index) = block.iter().position(|&byte| byte != 0)
                && let Some(last_index) = block.iter().rposition(|&byte| byte != 0)
            {
                runs.extend(Some(run_start..offset + first_index as u64).filter(is_long));
                run_start = offset + last_index as u64 + 1;
            }
            offset += block.len() as u64;
        }
    }
    runs.extend(Some(run_start..size_bytes).filter(is_long));
    Ok(runs)
}

/// Returns the first of those runs that overlaps `range`.
pub(crate) fn find_zero_run(
    file: &mut (impl Read + Seek),
    size_bytes: u64,
    range: Range<u64>,
) -> io::Result<Option<Range<u64>>> {
    Ok(list_zero_runs(file, size_bytes)?.into_iter().find(|run| run.start < range.end && range.start < run.end))
}
