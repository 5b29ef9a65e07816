//! Reads packed audio: a sequence of AAC (ADTS), MP3, AC-3 or E-AC-3 frames, and tags.

use std::io::{Read, Seek};
use std::time::Duration;

use crate::{MAX_PADDING_BYTES, MediaError, read_range};

/// The size of an ID3v2 header, which also covers a frame's header.
const HEADER_BYTES: u64 = 10;
const MIN_FRAME_BYTES: u64 = 7;
const ID3V1_BYTES: u64 = 128;
/// The size of an APE tag's footer, and of its optional header.
const APE_FOOTER_BYTES: u64 = 32;
const ADTS_SAMPLE_RATES: [u32; 13] =
    [96_000, 88_200, 64_000, 48_000, 44_100, 32_000, 24_000, 22_050, 16_000, 12_000, 11_025, 8000, 7350];
const AC3_SAMPLE_RATES: [u32; 3] = [48_000, 44_100, 32_000];
const AC3_KBIT_S: [u32; 19] = [32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384, 448, 512, 576, 640];
const MPEG1_SAMPLE_RATES: [u32; 3] = [44_100, 48_000, 32_000];
const MPEG1_KBIT_S: [u32; 14] = [32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320];
const MPEG2_KBIT_S: [u32; 14] = [8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160];

struct Frame {
    size_bytes: u32,
    sample_count: u32,
    sample_rate: u32,
}

/// Fails unless the last frame is whole. Returns `None` for another format, which shows at the first bytes that are no
/// tag, and for unknown bytes after an MP3 or AC-3 frame, which players skip.
pub(crate) fn read_duration(file: &mut (impl Read + Seek), size_bytes: u64) -> Result<Option<Duration>, MediaError> {
    let end = find_ape_tag(file, size_bytes)?.unwrap_or(size_bytes);
    let (mut offset, mut duration, mut is_adts) = (0, None::<Duration>, false);
    while offset < end {
        let header = read_range(file, offset..end.min(offset + HEADER_BYTES))?;
        let adts_frame = parse_adts_frame(&header);
        is_adts |= adts_frame.is_some();
        let frame = adts_frame.or_else(|| parse_mp3_frame(&header)).or_else(|| parse_ac3_frame(&header));
        let byte_count = match (&header[..], frame) {
            // Each byte of the size has 7 bits. A flag announces a footer.
            (&[b'I', b'D', b'3', _, _, flags, ref size @ ..], _) => {
                let body_bytes = size.iter().fold(0, |sum, &byte| sum << 7 | u64::from(byte & 0x7f));
                HEADER_BYTES * if flags & 0x10 == 0 { 1 } else { 2 } + body_bytes
            }
            (_, Some(frame)) => {
                *duration.get_or_insert_default() += Duration::from_secs(frame.sample_count.into()) / frame.sample_rate;
                frame.size_bytes.into()
            }
            (_, None) if duration.is_none() && (offset == 0 || !is_zeroed(file, offset..end)?) => return Ok(None),
            ([b'T', b'A', b'G', ..], _) => ID3V1_BYTES,
            _ if is_zeroed(file, offset..end)? => {
                // The zeros of an unfinished copy start within a frame.
                let is_padding = end - offset < MAX_PADDING_BYTES && !is_zeroed(file, offset - 1..offset)?;
                return duration.filter(|_| is_padding).map(Some).ok_or(MediaError::PackedAudio { offset });
            }
            _ if !is_adts && end - offset >= MIN_FRAME_BYTES => return Ok(None),
            _ => 0,
        };
        if !(MIN_FRAME_BYTES..=end - offset).contains(&byte_count) {
            return Err(MediaError::PackedAudio { offset });
        }
        offset += byte_count;
    }
    Ok(Some(duration.unwrap_or_default()))
}

/// Reads at most [`MAX_PADDING_BYTES`] of `range`.
fn is_zeroed(file: &mut (impl Read + Seek), range: std::ops::Range<u64>) -> std::io::Result<bool> {
    Ok(read_range(file, range.start..range.end.min(range.start + MAX_PADDING_BYTES))?.iter().all(|&byte| byte == 0))
}

/// Returns the offset of an APE tag that ends the file, or precedes its ID3v1 tag.
fn find_ape_tag(file: &mut (impl Read + Seek), size_bytes: u64) -> std::io::Result<Option<u64>> {
    for start in [0, ID3V1_BYTES].into_iter().filter_map(|bytes| size_bytes.checked_sub(bytes + APE_FOOTER_BYTES)) {
        let footer = read_range(file, start..start + APE_FOOTER_BYTES)?;
        if footer.starts_with(b"APETAGEX") {
            // The size covers the items and the footer. The highest flag announces a header.
            let tag_bytes = u64::from(u32::from_le_bytes([footer[12], footer[13], footer[14], footer[15]]));
            return Ok(
                (start + APE_FOOTER_BYTES).checked_sub(tag_bytes + APE_FOOTER_BYTES * u64::from(footer[23] >> 7))
            );
        }
    }
    Ok(None)
}

fn parse_adts_frame(header: &[u8]) -> Option<Frame> {
    let &[0xff, 0xf0 | 0xf1 | 0xf8 | 0xf9, format, high, middle, low, blocks, ..] = header else { return None };
    Some(Frame {
        // The size has 13 bits.
        size_bytes: u32::from_be_bytes([0, high & 3, middle, low]) >> 5,
        sample_count: 1024 * (u32::from(blocks & 3) + 1),
        sample_rate: *ADTS_SAMPLE_RATES.get(usize::from(format >> 2 & 15))?,
    })
}

/// Reads layer III of MPEG-1, MPEG-2 and MPEG-2.5, except with a free bit rate.
fn parse_mp3_frame(header: &[u8]) -> Option<Frame> {
    let &[0xff, version, rates, ..] = header else { return None };
    let (kbit_rates, sample_count, divisor) = match version & 0xfe {
        0xfa => (MPEG1_KBIT_S, 1152, 1),
        0xf2 => (MPEG2_KBIT_S, 576, 2),
        0xe2 => (MPEG2_KBIT_S, 576, 4),
        _ => return None,
    };
    let kbit_s = kbit_rates.get(usize::from(rates >> 4).checked_sub(1)?)?;
    let sample_rate = MPEG1_SAMPLE_RATES.get(usize::from(rates >> 2 & 3))? / divisor;
    let size_bytes = sample_count * kbit_s * 125 / sample_rate + u32::from(rates >> 1 & 1);
    Some(Frame { size_bytes, sample_count, sample_rate })
}

/// Sizes are in words of 2 bytes. The bitstream ID distinguishes AC-3 from E-AC-3.
fn parse_ac3_frame(header: &[u8]) -> Option<Frame> {
    let &[0x0b, 0x77, high, low, rates, bitstream, ..] = header else { return None };
    let sample_rate = *AC3_SAMPLE_RATES.get(usize::from(rates >> 6))?;
    let (word_count, block_count) = match bitstream >> 3 {
        0..=8 => {
            let kbit_s = AC3_KBIT_S.get(usize::from(rates >> 1 & 31))?;
            (kbit_s * 96_000 / sample_rate + u32::from(sample_rate == 44_100 && rates & 1 == 1), 6)
        }
        11..=16 => {
            // The other substreams cover the same time as the first independent one.
            let is_first_substream = high & 0x78 == 0;
            let block_count = if is_first_substream { [1, 2, 3, 6][usize::from(rates >> 4 & 3)] } else { 0 };
            (u32::from_be_bytes([0, 0, high & 7, low]) + 1, block_count)
        }
        _ => return None,
    };
    Some(Frame { size_bytes: 2 * word_count, sample_count: 256 * block_count, sample_rate })
}
