//! Extends a track's tables in `moov` with the samples of its fragments.

use mp4_atom::{Co64, Ctts, CttsEntry, Encode, Stsc, StscEntry, Stss, Stsz, StszSamples, Stts, SttsEntry};

use super::boxes::Container;
use super::track::{FragmentRun, SampleRun, read_chunk_offsets};

/// Limit on a track's samples, whose sizes are held in memory. It is over a day of video.
const MAX_SAMPLE_COUNT: u64 = 1 << 22;

/// Returns the encoded tables of the samples of `stbl` and `runs`, or `None` if tables cannot hold them.
pub(super) fn encode_tables(stbl: &Container, runs: &[FragmentRun]) -> Option<Vec<u8>> {
    let mut durations: Stts = stbl.require_box().ok()?;
    let table_count: u64 = durations.entries.iter().map(|entry| u64::from(entry.sample_count)).sum();
    if table_count + runs.iter().map(|run| u64::from(run.samples.count)).sum::<u64>() > MAX_SAMPLE_COUNT {
        return None;
    }
    let table_count = table_count as u32;
    let mut sizes = match stbl.require_box::<Stsz>().ok()?.samples {
        StszSamples::Identical { count, size } => vec![size; count.min(table_count) as usize],
        StszSamples::Different { sizes } => sizes,
    };
    let no_offsets = Ctts { entries: vec![CttsEntry { sample_count: table_count, sample_offset: 0 }] };
    let mut offsets = stbl.find_box().ok()?.unwrap_or(no_offsets);
    let mut sync_samples = stbl.find_box().ok()?.unwrap_or_else(|| Stss { entries: (1..=table_count).collect() });
    let mut chunks: Stsc = stbl.require_box().ok()?;
    let mut chunk_offsets = Co64 { entries: read_chunk_offsets(stbl).ok()? };
    if sizes.len() != table_count as usize {
        return None;
    }
    let get_end = |run: &SampleRun| run.offset + u64::from(run.count) * u64::from(run.sample_bytes);
    let is_same_chunk = |left: &FragmentRun, right: &FragmentRun| {
        get_end(&left.samples) == right.samples.offset && left.description_index == right.description_index
    };
    for chunk in runs.chunk_by(is_same_chunk) {
        chunk_offsets.entries.push(chunk[0].samples.offset);
        chunks.entries.push(StscEntry {
            first_chunk: chunk_offsets.entries.len() as u32,
            samples_per_chunk: chunk.iter().map(|run| run.samples.count).sum(),
            sample_description_index: chunk[0].description_index,
        });
    }
    for &FragmentRun {
        samples: SampleRun { count, sample_bytes, sample_ticks, composition_offset, .. },
        is_sync,
        ..
    } in runs
    {
        let first_number = sizes.len() as u32 + 1;
        sync_samples.entries.extend((first_number..first_number + count).filter(|_| is_sync));
        sizes.extend(std::iter::repeat_n(sample_bytes, count as usize));
        match durations.entries.last_mut().filter(|last| last.sample_delta == sample_ticks) {
            Some(last) => last.sample_count = last.sample_count.saturating_add(count),
            None => durations.entries.push(SttsEntry { sample_count: count, sample_delta: sample_ticks }),
        }
        match offsets.entries.last_mut().filter(|last| last.sample_offset == composition_offset) {
            Some(last) => last.sample_count = last.sample_count.saturating_add(count),
            None => offsets.entries.push(CttsEntry { sample_count: count, sample_offset: composition_offset }),
        }
    }
    offsets.entries.retain(|entry| entry.sample_count > 0);
    let mut bytes = Vec::new();
    durations.encode(&mut bytes).ok()?;
    if offsets.entries.iter().any(|entry| entry.sample_offset != 0) {
        offsets.encode(&mut bytes).ok()?;
    }
    if sync_samples.entries.len() < sizes.len() {
        sync_samples.encode(&mut bytes).ok()?;
    }
    chunks.encode(&mut bytes).ok()?;
    Stsz { samples: StszSamples::Different { sizes } }.encode(&mut bytes).ok()?;
    chunk_offsets.encode(&mut bytes).ok()?;
    Some(bytes)
}
