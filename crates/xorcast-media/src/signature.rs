//! Identifies a format by a file's leading bytes.
//!
//! Random bytes must stay opaque, so a signature of fewer than 28 bits counts only if the file's extension agrees.

use xorcast_proto::transport_stream::{PACKET_BYTES, SIGNATURE_BYTES, find_prefix_bytes};
use xorcast_proto::{MediaType, hls_archive};

pub(crate) const PREFIX_BYTES: u64 = SIGNATURE_BYTES;

pub(crate) enum Signature {
    /// A sequence of MP4 or MOV boxes.
    Boxes(MediaType),
    Other(MediaType),
}

pub(crate) fn identify_file(prefix: &[u8], size_bytes: u64, named_type: Option<MediaType>) -> Signature {
    let Some((size, rest)) = prefix.split_first_chunk::<4>().filter(|(_, rest)| rest.len() >= 4) else {
        return Signature::Other(identify_other_format(prefix, named_type));
    };
    match (&rest[..4], rest.get(4..8).unwrap_or_default()) {
        (b"ftyp", b"avif" | b"avis") => Signature::Other(MediaType::Avif),
        (b"ftyp", b"heic" | b"heix" | b"mif1" | b"msf1") => Signature::Other(MediaType::Heif),
        (b"ftyp", b"qt  ") | (b"moov" | b"mdat", _) => Signature::Boxes(MediaType::QuickTime),
        (b"ftyp", _) => Signature::Boxes(MediaType::Mp4),
        (b"styp" | b"sidx" | b"moof" | b"emsg", _) => Signature::Boxes(MediaType::Mp4Segment),
        // A text can have these words at this offset, but its first 4 bytes are then at least 2^29.
        (b"wide" | b"free" | b"skip" | b"pnot", _)
            if u64::from(u32::from_be_bytes(*size)) < size_bytes.min(1 << 24) =>
        {
            Signature::Boxes(MediaType::QuickTime)
        }
        _ => Signature::Other(identify_other_format(prefix, named_type)),
    }
}

fn identify_other_format(prefix: &[u8], named_type: Option<MediaType>) -> MediaType {
    let text = prefix.strip_prefix("\u{feff}".as_bytes()).unwrap_or(prefix);
    let is_transport_stream = find_prefix_bytes(prefix).is_some_and(|gap_bytes| {
        prefix.len() > 3 * (PACKET_BYTES + gap_bytes) + gap_bytes || named_type == Some(MediaType::MpegTs)
    });
    match (prefix, named_type) {
        ([0xff, 0xd8, 0xff, 0xc0 | 0xc4 | 0xdb | 0xe0..=0xe2 | 0xed | 0xee | 0xfe, ..], _) => MediaType::Jpeg,
        _ if prefix.starts_with(b"\x89PNG\r\n\x1a\n") => MediaType::Png,
        _ if prefix.starts_with(b"GIF87a") || prefix.starts_with(b"GIF89a") => MediaType::Gif,
        _ if prefix.starts_with(b"RIFF") && prefix.get(8..12) == Some(b"WEBP") => MediaType::WebP,
        ([0x1a, 0x45, 0xdf, 0xa3, header @ ..], _) => {
            let is_webm = header.windows(4).take(64).any(|window| window == b"webm");
            if is_webm { MediaType::WebM } else { MediaType::Matroska }
        }
        _ if text.starts_with(b"#EXTM3U") || hls_archive::parse_prefix(prefix).is_some() => MediaType::HlsPlaylist,
        _ if text.starts_with(b"WEBVTT") => MediaType::WebVtt,
        _ if is_transport_stream => MediaType::MpegTs,
        ([b'I', b'D', b'3', ..] | [0xff, 0xe0..=0xff, ..], Some(audio @ (MediaType::Aac | MediaType::Mp3))) => audio,
        _ => MediaType::Opaque,
    }
}
