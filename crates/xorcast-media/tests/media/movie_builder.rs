//! Writes MP4 files without codecs, independently of the parser.

use std::ops::Range;
use std::time::Duration;

const TIMESCALE: u32 = 1000;

/// Consecutive samples of one track.
#[derive(Clone, Debug)]
pub struct Chunk {
    pub track: usize,
    pub sample_sizes: Vec<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Layout {
    MovieFirst,
    MovieLast,
    /// One fragment per chunk.
    Fragmented,
}

#[derive(Clone, Debug)]
pub struct Movie {
    pub layout: Layout,
    /// For each track, the duration of every sample.
    pub sample_durations_ms: Vec<u32>,
    /// In file order.
    pub chunks: Vec<Chunk>,
}

pub struct MovieFile {
    pub bytes: Vec<u8>,
    /// The time and the bytes of each sample, and of each header at time 0.
    pub reads: Vec<(Duration, Range<u64>)>,
    pub duration: Duration,
}

pub fn encode_box(kind: &str, parts: &[&[u8]]) -> Vec<u8> {
    let body = parts.concat();
    [&(8 + body.len() as u32).to_be_bytes(), kind.as_bytes(), &body].concat()
}

/// The first of `words` is the version and the flags.
fn encode_words(kind: &str, words: impl IntoIterator<Item = u32>) -> Vec<u8> {
    encode_box(kind, &[&Vec::from_iter(words.into_iter().flat_map(u32::to_be_bytes))])
}

fn encode_padded(kind: &str, words: &[u32], word_count: usize) -> Vec<u8> {
    encode_words(kind, words.iter().copied().chain(std::iter::repeat(0)).take(word_count))
}

impl MovieFile {
    fn append_header(&mut self, bytes: &[u8]) {
        self.reads.push((Duration::ZERO, self.bytes.len() as u64..(self.bytes.len() + bytes.len()) as u64));
        self.bytes.extend(bytes);
    }

    fn append_data_header(&mut self, chunks: &[Chunk]) {
        let size_bytes = 8 + chunks.iter().flat_map(|chunk| &chunk.sample_sizes).sum::<u32>();
        self.append_header(&[size_bytes.to_be_bytes(), *b"mdat"].concat());
    }
}

impl Movie {
    pub fn encode_file(&self) -> MovieFile {
        let mut file = MovieFile { bytes: Vec::new(), reads: Vec::new(), duration: Duration::ZERO };
        file.append_header(&encode_box("ftyp", &[b"isom", &[0; 4]]));
        let (movie_start, mut offsets) = (file.bytes.len(), vec![0; self.chunks.len()]);
        if self.layout != Layout::MovieLast {
            file.append_header(&self.encode_moov(&offsets));
        }
        if self.layout != Layout::Fragmented {
            file.append_data_header(&self.chunks);
        }
        let mut times = vec![Duration::ZERO; self.sample_durations_ms.len()];
        for (chunk, offset) in self.chunks.iter().zip(&mut offsets) {
            if self.layout == Layout::Fragmented {
                file.append_header(&encode_moof(chunk, encode_moof(chunk, 0).len() as u32 + 8));
                file.append_data_header(std::slice::from_ref(chunk));
            }
            *offset = file.bytes.len() as u32;
            for &size_bytes in &chunk.sample_sizes {
                let start = file.bytes.len();
                file.bytes.resize(start + size_bytes as usize, 0);
                file.reads.push((times[chunk.track], start as u64..file.bytes.len() as u64));
                times[chunk.track] += Duration::from_millis(self.sample_durations_ms[chunk.track].into());
            }
        }
        let moov = self.encode_moov(&offsets);
        match self.layout {
            Layout::MovieLast => file.append_header(&moov),
            _ => file.bytes[movie_start..][..moov.len()].copy_from_slice(&moov),
        }
        MovieFile { duration: times.into_iter().max().unwrap(), ..file }
    }

    fn encode_moov(&self, offsets: &[u32]) -> Vec<u8> {
        let tracks = 0..self.sample_durations_ms.len();
        let traks: Vec<_> = tracks.clone().flat_map(|track| self.encode_trak(track, offsets)).collect();
        let encode_trex =
            |track: usize| encode_words("trex", [0, track as u32 + 1, 1, self.sample_durations_ms[track], 0, 0]);
        let mvex = encode_box("mvex", &[&Vec::from_iter(tracks.flat_map(encode_trex))]);
        let mvex = if self.layout == Layout::Fragmented { &mvex[..] } else { &[] };
        encode_box("moov", &[&encode_padded("mvhd", &[0, 0, 0, TIMESCALE], 25), &traks, mvex])
    }

    fn encode_trak(&self, track: usize, offsets: &[u32]) -> Vec<u8> {
        let is_listed = |(chunk, _): &(&Chunk, &u32)| chunk.track == track && self.layout != Layout::Fragmented;
        let (chunks, offsets): (Vec<_>, Vec<u32>) = self.chunks.iter().zip(offsets).filter(is_listed).unzip();
        let sizes: Vec<_> = chunks.iter().flat_map(|chunk| chunk.sample_sizes.clone()).collect();
        let (chunk_count, sample_count) = (chunks.len() as u32, sizes.len() as u32);
        let stsz = match sizes[..] {
            [size, ..] if sizes.iter().all(|&other| other == size) => vec![0, size, sample_count],
            _ => [vec![0, 0, sample_count], sizes].concat(),
        };
        let stsc = (1..).zip(&chunks).flat_map(|(number, chunk)| [number, chunk.sample_sizes.len() as u32, 1]);
        let stbl = encode_box(
            "stbl",
            &[
                &encode_words("stts", [0, 1, sample_count, self.sample_durations_ms[track]]),
                &encode_words("stsc", [0, chunk_count].into_iter().chain(stsc)),
                &encode_words("stsz", stsz),
                &encode_words("stco", [0, chunk_count].into_iter().chain(offsets)),
            ],
        );
        let mdhd = encode_padded("mdhd", &[0, 0, 0, TIMESCALE], 6);
        let mdia = encode_box("mdia", &[&mdhd, &encode_box("minf", &[&stbl])]);
        encode_box("trak", &[&encode_padded("tkhd", &[0, 0, 0, track as u32 + 1], 21), &mdia])
    }
}

fn encode_moof(chunk: &Chunk, data_offset: u32) -> Vec<u8> {
    let header = [0x201, chunk.sample_sizes.len() as u32, data_offset];
    let trun = encode_words("trun", header.into_iter().chain(chunk.sample_sizes.clone()));
    encode_box("moof", &[&encode_box("traf", &[&encode_words("tfhd", [0, chunk.track as u32 + 1]), &trun])])
}
