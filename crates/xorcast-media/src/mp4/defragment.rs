//! Gives a fragmented file the index of an ordinary one. Without an index, a player reads every `moof` box to start.
//!
//! No sample moves. Everything from the old `moov` box on becomes one `mdat` box, and a `moov` box that describes all
//! samples follows it (journal/mp4-layout.md).

use std::collections::BTreeMap;
use std::ops::Range;

use mp4_atom::{Elst, ElstEntry, Encode, FourCC, Mvhd, Tkhd};

use super::boxes::Container;
use super::sample_table::encode_tables;
use super::track::{Track, read_format};

/// In tables, each frame of uncompressed audio is a sample of one tick, which leaves no room for a fragment's gaps.
const PCM_FORMATS: [&[u8]; 13] = [
    b"lpcm", b"ipcm", b"fpcm", b"sowt", b"twos", b"in24", b"in32", b"fl32", b"fl64", b"raw ", b"NONE", b"ulaw", b"alaw",
];
/// The tables that stay valid when samples are appended.
const RETAINED_TABLES: [&[u8; 4]; 5] = [b"stsd", b"sgpd", b"sbgp", b"subs", b"stps"];

/// Replaces `range` of a file with `bytes`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Edit {
    pub range: Range<u64>,
    pub bytes: Vec<u8>,
}

/// A track's new edit list, in seconds.
#[derive(Clone, Copy)]
struct Timing {
    /// The presentation time of decode time 0 in the new tables.
    start_s: f64,
    end_s: f64,
}

/// Returns the edits in file order, or `None` if tables cannot say all that the fragments say: for encryption,
/// uncompressed audio, annotated samples, or edit lists of several parts.
/// `moov` starts at `moov_offset`, and `tracks` have the samples of all fragments.
pub(super) fn plan_edits(
    moov: &Container,
    moov_offset: u64,
    tracks: &BTreeMap<u32, Track>,
    size_bytes: u64,
) -> Option<Vec<Edit>> {
    let timescale = f64::from(moov.require_box::<Mvhd>().ok()?.timescale);
    let find_track = |trak: &Container| tracks.get(&trak.require_box::<Tkhd>().ok()?.track_id);
    let mut timings = BTreeMap::new();
    for trak in moov.list_containers(b"trak") {
        let trak = trak.ok()?;
        if let Some(track) = find_track(&trak).filter(|track| !track.fragment_runs.is_empty()) {
            timings.insert(track.id, compute_timing(&trak, track, timescale)?);
        }
    }
    // A recording of a live stream starts at any time.
    let shift_s = timings.values().map(|timing| timing.start_s).reduce(f64::min)?.max(0.0);
    timings
        .values_mut()
        .for_each(|timing| *timing = Timing { start_s: timing.start_s - shift_s, end_s: timing.end_s - shift_s });
    let end_s = timings.values().map(|timing| timing.end_s).fold(0.0, f64::max);
    let new_moov = rebuild_box(moov, |kind, body| match kind {
        b"mvhd" => set_duration(kind, body, (end_s * timescale).ceil() as u64),
        b"mvex" => Some(Vec::new()),
        b"trak" => {
            let trak = Container::parse(FourCC::new(kind), body).ok()?;
            match find_track(&trak).and_then(|track| Some((track, timings.get(&track.id)?))) {
                Some((track, &timing)) => rebuild_track(&trak, track, timing, timescale),
                None => encode_box(kind, body),
            }
        }
        _ => encode_box(kind, body),
    })?;
    // The size 1 announces a size of 64 bits.
    let mdat_header = [&b"\0\0\0\x01mdat"[..], &(size_bytes - moov_offset).to_be_bytes()].concat();
    Some(vec![
        Edit { range: moov_offset..moov_offset + mdat_header.len() as u64, bytes: mdat_header },
        Edit { range: size_bytes..size_bytes, bytes: new_moov },
    ])
}

fn compute_timing(trak: &Container, track: &Track, movie_timescale: f64) -> Option<Timing> {
    let edits: Elst = trak.require_container(b"edts").and_then(|edts| edts.require_box()).unwrap_or_default();
    let (delay_ticks, media_time) = match edits.entries[..] {
        [] => (0, 0),
        [ElstEntry { media_time: Some(time), .. }] => (0, time),
        [ElstEntry { media_time: None, segment_duration, .. }, ElstEntry { media_time: Some(time), .. }] => {
            (segment_duration, time)
        }
        _ => return None,
    };
    let timescale = f64::from(track.timescale);
    let start_ticks = i128::from(track.first_decode_time) - i128::from(media_time);
    let start_s = delay_ticks as f64 / movie_timescale + start_ticks as f64 / timescale;
    // The sample that is presented last need not be decoded last.
    let (mut later_ticks, mut end_ticks) = (0.0, f64::MIN);
    for run in track.fragment_runs.iter().rev().map(|run| run.samples) {
        end_ticks = end_ticks.max(track.decode_time as f64 - later_ticks + run.composition_offset as f64);
        later_ticks += f64::from(run.count) * f64::from(run.sample_ticks);
    }
    Some(Timing { start_s, end_s: start_s + end_ticks / timescale })
}

fn rebuild_track(trak: &Container, track: &Track, timing: Timing, movie_timescale: f64) -> Option<Vec<u8>> {
    let (delay_ticks, end_ticks) =
        ((timing.start_s * movie_timescale).round() as u64, (timing.end_s * movie_timescale).ceil() as u64);
    let skipped_ticks = (-timing.start_s * f64::from(track.timescale)).round() as u64;
    let create_edit = |segment_duration, media_time| ElstEntry { segment_duration, media_time, media_rate: 1.into() };
    let delay = (delay_ticks > 0).then(|| create_edit(delay_ticks, None));
    let entries = delay.into_iter().chain([create_edit(end_ticks.checked_sub(delay_ticks)?, Some(skipped_ticks))]);
    let mut edits = Vec::new();
    Elst { entries: entries.collect() }.encode(&mut edits).ok()?;
    let edits = if delay_ticks > 0 || skipped_ticks > 0 { encode_box(b"edts", &edits)? } else { Vec::new() };
    rebuild_box(trak, |kind, body| match kind {
        b"tkhd" => Some([set_duration(kind, body, end_ticks)?, edits.clone()].concat()),
        b"edts" => Some(Vec::new()),
        _ => rebuild_media_box(kind, body, track),
    })
}

fn rebuild_media_box(kind: &[u8; 4], body: &[u8], track: &Track) -> Option<Vec<u8>> {
    let parse_container = || Container::parse(FourCC::new(kind), body).ok();
    match kind {
        b"mdia" | b"minf" => rebuild_box(&parse_container()?, |kind, body| rebuild_media_box(kind, body, track)),
        b"mdhd" => set_duration(kind, body, track.decode_time),
        b"stbl" => {
            let stbl = parse_container()?;
            let format = read_format(&stbl)?;
            let is_pcm = track.handler == *b"soun" && PCM_FORMATS.contains(&format);
            // The fragments hold the initialization vectors of an encrypted track.
            if format.starts_with(b"enc") || is_pcm || track.has_fragment_annotations {
                return None;
            }
            let retained = stbl.children.iter().filter(|&&(kind, _)| RETAINED_TABLES.contains(&&kind.into()));
            let mut tables =
                retained.map(|&(kind, body)| encode_box(&kind.into(), body)).collect::<Option<Vec<_>>>()?;
            // The descriptions come first.
            tables.insert(1, encode_tables(&stbl, &track.fragment_runs)?);
            encode_box(kind, &tables.concat())
        }
        _ => encode_box(kind, body),
    }
}

/// Replaces each child of `container` with the encoded boxes that `rebuild_child` returns for its kind and body.
fn rebuild_box(container: &Container, rebuild_child: impl Fn(&[u8; 4], &[u8]) -> Option<Vec<u8>>) -> Option<Vec<u8>> {
    let children = container.children.iter().map(|&(kind, body)| rebuild_child(&kind.into(), body));
    encode_box(&container.kind.into(), &children.collect::<Option<Vec<_>>>()?.concat())
}

/// Returns a copy of an `mvhd`, `tkhd` or `mdhd` box. Decoding it would drop the fields that the parser ignores.
fn set_duration(kind: &[u8; 4], body: &[u8], ticks: u64) -> Option<Vec<u8>> {
    // Version 1 has times of 64 bits. Two times precede the duration, and either a timescale or a track ID and padding.
    let field = if body.first() == Some(&1) {
        ticks.to_be_bytes().to_vec()
    } else {
        u32::try_from(ticks).ok()?.to_be_bytes().to_vec()
    };
    let (offset, mut body) = (4 + 2 * field.len() + if kind == b"tkhd" { 8 } else { 4 }, body.to_vec());
    body.get_mut(offset..offset + field.len())?.copy_from_slice(&field);
    encode_box(kind, &body)
}

fn encode_box(kind: &[u8; 4], body: &[u8]) -> Option<Vec<u8>> {
    Some([&u32::try_from(8 + body.len()).ok()?.to_be_bytes(), kind, body].concat())
}
