//! Detects a truncated FLV, ASF, Ogg, MXF or MPEG program stream file. Their layout is not read otherwise, so they are
//! opaque content.
//!
//! Each is a sequence of units whose headers state their sizes. Bytes that are no header can be a trailer, so they prove
//! nothing. Each signature has enough fixed fields to exclude other content that has the same leading bytes.

mod asf;
mod flv;
mod mxf;
mod ogg;
mod program_stream;

use std::io::{Read, Seek};

use xorcast_proto::MediaType;

use crate::zero_runs::find_zero_run;
use crate::{Media, MediaError, read_range};

/// The longest header is that of an Ogg page.
const HEADER_BYTES: usize = 27 + 255;
/// Zeros that start within this many bytes of a header can make it invalid.
const MAX_ID_BYTES: u64 = 16;
/// The metadata that states an FLV file's length is within this prefix.
const PREFIX_BYTES: u64 = 64 << 10;

/// The bytes at an offset, with zeros in place of those after the file's end.
type Header = [u8; HEADER_BYTES];

trait Container {
    fn get_name(&self) -> &'static str;

    /// Returns the positive size in bytes of the unit at `offset`, or `None` if `header` starts no unit.
    fn parse_unit(&mut self, header: &Header, offset: u64) -> Option<u64>;

    /// Returns the offset before which all frames are, if the parsed units state or mark one.
    fn get_stated_end(&self) -> Option<u64>;

    /// Returns whether any number of zeros can follow the last parsed unit.
    fn allows_zero_padding(&self) -> bool {
        false
    }
}

pub(crate) fn read_media(file: &mut (impl Read + Seek), size_bytes: u64) -> Result<Media, MediaError> {
    let (header, prefix) = (read_header(file, 0, size_bytes)?, read_range(file, 0..size_bytes.min(PREFIX_BYTES))?);
    let container = flv::identify_container(&prefix)
        .or_else(|| asf::identify_container(&prefix))
        .or_else(|| ogg::identify_container(&prefix))
        .or_else(|| mxf::identify_container(&header))
        .or_else(|| program_stream::identify_container(&header));
    let Some(mut container) = container else { return Ok(MediaType::Opaque.into()) };
    let (format, mut offset) = (container.get_name(), 0);
    while offset < size_bytes
        && let Some(unit_bytes) = container.parse_unit(&read_header(file, offset, size_bytes)?, offset)
    {
        offset = offset.saturating_add(unit_bytes);
    }
    let stated_end = container.get_stated_end();
    if offset.max(stated_end.unwrap_or(0)) > size_bytes {
        return Err(MediaError::OpaqueVideo { format, offset: size_bytes });
    }
    let is_end_confirmed = stated_end.is_some_and(|end| end <= offset);
    if offset < size_bytes
        && !is_end_confirmed
        && !container.allows_zero_padding()
        && let Some(zeros) = find_zero_run(file, size_bytes, offset..offset + MAX_ID_BYTES)?
    {
        return Err(MediaError::OpaqueVideo { format, offset: zeros.start });
    }
    Ok(Media { has_proven_end: is_end_confirmed, ..MediaType::Opaque.into() })
}

fn read_header(file: &mut (impl Read + Seek), offset: u64, size_bytes: u64) -> std::io::Result<Header> {
    let bytes = read_range(file, offset..size_bytes.min(offset + HEADER_BYTES as u64))?;
    let mut header = [0; HEADER_BYTES];
    header[..bytes.len()].copy_from_slice(&bytes);
    Ok(header)
}

/// `bytes` has at most 8 bytes.
fn parse_big_endian(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |value, &byte| value << 8 | u64::from(byte))
}
