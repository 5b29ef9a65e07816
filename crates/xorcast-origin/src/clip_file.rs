//! The file of one clip: the header's length (4 bytes, little-endian), the header, and each segment's source pieces in
//! the order of its codeword. The header is the manifest as it is signed, so a clip without `playback` has the same
//! file in format versions 1 and 2.

use std::fs::File;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use rayon::prelude::*;
use xorcast_coding::{ManifestError, encode_manifest, get_stripe_range, hash_bytes, hash_encoding};
use xorcast_coding::{validate_clip_size, validate_manifest};
use xorcast_proto::{Geometry, Hash, Manifest, Playback, count_code_pieces};

use crate::region::Region;
use crate::store_error::Damage;
use crate::stripes::{StripeGroup, list_groups};

const LENGTH_BYTES: u64 = 4;
/// Five segments of 1,024 stripes have 164 kB of hashes.
const MAX_HEADER_BYTES: u32 = 16 << 20;
/// A download holds this much of the clip, unless one stripe is larger.
const CHUNK_BYTES: u64 = 16 << 20;

#[derive(Clone)]
pub struct ClipFile {
    pub manifest: Manifest,
    pub pieces: Region,
}

/// Returns a valid manifest whose hashes are zero.
pub fn draft_manifest(
    geometry: Geometry,
    size_bytes: u64,
    playback: Option<Playback>,
) -> Result<Manifest, ManifestError> {
    let source_piece_count = validate_clip_size(geometry, size_bytes)?;
    let segment_count = playback.as_ref().map_or(1, |playback| playback.segments.len());
    let manifest = Manifest {
        clip_hash: Hash::default(),
        size_bytes,
        geometry,
        source_piece_count,
        code_piece_count: count_code_pieces(source_piece_count),
        stripe_hashes: vec![Hash::default(); segment_count * usize::from(geometry.stripe_count)],
        playback,
    };
    validate_manifest(&manifest).map(|()| manifest)
}

pub fn count_file_bytes(manifest: &Manifest) -> u64 {
    let piece_bytes = u64::from(manifest.source_piece_count) * manifest.geometry.piece_bytes();
    LENGTH_BYTES + encode_manifest(manifest).len() as u64 + piece_bytes
}

fn parse_header(header: &[u8]) -> Option<Manifest> {
    let (fields, playback) = postcard::take_from_bytes(header).ok()?;
    let (clip_hash, size_bytes, geometry, source_piece_count, code_piece_count, stripe_hashes) = fields;
    let playback = if playback.is_empty() { None } else { Some(postcard::from_bytes(playback).ok()?) };
    let manifest =
        Manifest { clip_hash, size_bytes, geometry, source_piece_count, code_piece_count, stripe_hashes, playback };
    validate_manifest(&manifest).is_ok().then_some(manifest)
}

impl ClipFile {
    /// Checks the header and the file's length, and reads no piece.
    pub fn open(encoding_hash: &Hash, file: File) -> Result<Self, Damage> {
        let (file_bytes, region, mut length) = (file.metadata()?.len(), Region::from_file(file), [0; _]);
        region.read_bytes(0, &mut length)?;
        let mut header = vec![0; u32::from_le_bytes(length).min(MAX_HEADER_BYTES) as usize];
        region.read_bytes(LENGTH_BYTES, &mut header)?;
        let manifest = parse_header(&header).filter(|manifest| hash_encoding(manifest) == *encoding_hash);
        let manifest = manifest.ok_or(Damage::Header)?;
        match count_file_bytes(&manifest) {
            expected if expected != file_bytes => Err(Damage::Length { expected, actual: file_bytes }),
            _ => Ok(Self { manifest, pieces: region.skip_bytes(LENGTH_BYTES + header.len() as u64) }),
        }
    }

    /// Writes the file for the published bytes in `content` to `output`, and computes the stripe hashes of `manifest`.
    pub fn write(manifest: Manifest, content: &Region, output: &Region) -> io::Result<Self> {
        let header_bytes = encode_manifest(&manifest).len();
        let mut file = Self { manifest, pieces: output.skip_bytes(LENGTH_BYTES + header_bytes as u64) };
        let segments = 0..file.manifest.list_segments().len();
        let hashes: io::Result<Vec<_>> = segments.map(|segment| file.write_segment(segment, content)).collect();
        file.manifest.stripe_hashes = hashes?.concat();
        output
            .write_bytes(0, &[&(header_bytes as u32).to_le_bytes(), &encode_manifest(&file.manifest)[..]].concat())?;
        Ok(file)
    }

    /// Returns the segment's stripe hashes.
    fn write_segment(&self, segment: usize, content: &Region) -> io::Result<Vec<Hash>> {
        let (codeword, output) = self.locate_segment(segment);
        let (geometry, piece_count) = (codeword.geometry, codeword.source_piece_count);
        let start = self.manifest.get_segment_range(segment).start;
        let read_stripe = |(stripe, symbols): (_, &mut [u8])| {
            let (range, mut unread) = (get_stripe_range(&codeword, stripe), &mut *symbols);
            for part in self.manifest.list_file_ranges(start + range.start as u64..start + range.end as u64) {
                let target = unread.split_off_mut(..(part.end - part.start) as usize);
                content.read_bytes(part.start, target.expect("the parts fit the stripe"))?;
            }
            unread.fill(0);
            Ok(hash_bytes(&symbols[..range.len()]))
        };
        let (mut group, mut hashes) = (StripeGroup::new(geometry, piece_count), Vec::new());
        for stripes in list_groups(geometry, piece_count) {
            group.select_stripes(stripes);
            hashes.extend(group.iterate_stripes().map(read_stripe).collect::<io::Result<Vec<_>>>()?);
            group.write_pieces(&output)?;
        }
        Ok(hashes)
    }

    /// Returns the manifest of the segment's codeword, and its source pieces.
    pub fn locate_segment(&self, segment: usize) -> (Manifest, Region) {
        let offset = self.manifest.get_segment_range(segment).start;
        (self.manifest.extract_segment(segment), self.pieces.skip_bytes(offset))
    }
}

/// Yields the verified bytes of the published file.
pub struct ContentReader {
    file: ClipFile,
    /// The unread ranges of the stream, last in the file first.
    unread: Vec<Range<u64>>,
    /// The latest group of stripes, with its offset in the stream.
    group: (u64, Bytes),
}

impl ContentReader {
    pub fn new(file: ClipFile) -> Self {
        let mut offset = 0;
        let locate_extent = |extent: Range<u64>| {
            let start = offset;
            offset += extent.end - extent.start;
            (extent.start, start..offset)
        };
        let mut extents =
            Vec::from_iter(file.manifest.list_file_ranges(0..file.manifest.size_bytes).into_iter().map(locate_extent));
        extents.sort_by_key(|&(file_offset, _)| std::cmp::Reverse(file_offset));
        let unread = extents.into_iter().map(|(_, range)| range).collect();
        Self { file, unread, group: Default::default() }
    }

    /// Returns `None` at the end of the file.
    pub fn read_chunk(&mut self) -> Result<Option<Bytes>, Damage> {
        let Some(range) = self.unread.pop() else { return Ok(None) };
        if !(self.group.0..self.group.0 + self.group.1.len() as u64).contains(&range.start) {
            self.group = self.read_group(range.start)?;
        }
        let (start, bytes) = &self.group;
        let end = range.end.min(start + bytes.len() as u64);
        self.unread.extend((end < range.end).then_some(end..range.end));
        Ok(Some(bytes.slice((range.start - start) as usize..(end - start) as usize)))
    }

    /// Reads a group of stripes whose first one holds the byte at `offset` of the stream.
    fn read_group(&self, offset: u64) -> Result<(u64, Bytes), Damage> {
        let ranges = (0..).map(|segment| (segment, self.file.manifest.get_segment_range(segment)));
        let (segment, range) = { ranges }.find(|(_, range)| offset < range.end).expect("the offset is in the stream");
        let (codeword, source) = self.file.locate_segment(segment);
        let stripe_bytes = u64::from(codeword.source_piece_count) * u64::from(codeword.geometry.symbol_bytes);
        let first = ((offset - range.start) / stripe_bytes) as u16;
        let end = (u64::from(first) + (CHUNK_BYTES / stripe_bytes).max(1)).min(codeword.geometry.stripe_count.into());
        let mut group = StripeGroup::new(codeword.geometry, codeword.source_piece_count);
        group.read_source(&codeword, &source, first..end as u16)?;
        let mut bytes = group.into_bytes();
        bytes.truncate((codeword.size_bytes - u64::from(first) * stripe_bytes) as usize);
        Ok((range.start + u64::from(first) * stripe_bytes, bytes.into()))
    }
}
