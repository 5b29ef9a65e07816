//! Any file gives an error, or a playback that the origin accepts, and edits that are in order and inside it.

#![no_main]

use std::io::{Read, Result, Seek, SeekFrom};

use libfuzzer_sys::fuzz_target;
use xorcast_proto::{Geometry, Manifest, MediaType, count_code_pieces};

const GEOMETRY: Geometry = Geometry { symbol_bytes: 1344, stripe_count: 1 };

/// `prefix`, then zeros up to `size_bytes`. A short input can so describe a file of many blocks.
struct PaddedFile<'a> {
    prefix: &'a [u8],
    size_bytes: u64,
    position: u64,
}

impl Read for PaddedFile<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> Result<usize> {
        let rest = self.prefix.get(self.position as usize..).unwrap_or_default();
        let length = rest.chain(std::io::repeat(0)).take(self.size_bytes.saturating_sub(self.position)).read(buffer)?;
        self.position += length as u64;
        Ok(length)
    }
}

impl Seek for PaddedFile<'_> {
    fn seek(&mut self, target: SeekFrom) -> Result<u64> {
        self.position = match target {
            SeekFrom::Start(position) => position,
            SeekFrom::End(offset) => self.size_bytes.saturating_add_signed(offset),
            SeekFrom::Current(offset) => self.position.saturating_add_signed(offset),
        };
        Ok(self.position)
    }
}

fuzz_target!(|input: &[u8]| {
    let Some((&padding_bytes, prefix)) = input.split_first_chunk() else { return };
    let size_bytes = prefix.len() as u64 + u64::from(u32::from_be_bytes(padding_bytes) % 40_000_000);
    let mut file = PaddedFile { prefix, size_bytes, position: 0 };
    // Only the name confirms the short signature of a transport stream.
    let Ok(media) = xorcast_media::probe_media(&mut file, Some(MediaType::MpegTs), GEOMETRY) else { return };
    let edit_offsets = media.index_edits.iter().flatten().flat_map(|edit| [edit.range.start, edit.range.end]);
    assert!(edit_offsets.chain([size_bytes]).is_sorted());
    let Some(playback) = media.playback else { return };
    let source_piece_count = GEOMETRY.count_source_pieces(size_bytes).unwrap();
    let manifest = Manifest {
        clip_hash: [0; 32],
        size_bytes,
        geometry: GEOMETRY,
        source_piece_count,
        code_piece_count: count_code_pieces(source_piece_count),
        stripe_hashes: vec![[0; 32]; playback.segments.len()],
        playback: Some(playback),
    };
    xorcast_coding::validate_manifest(&manifest).unwrap();
});
