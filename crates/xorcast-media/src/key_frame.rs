//! Recognizes a key frame of H.264, H.265, MPEG-2 or MPEG-4 video by its start codes.

pub(crate) const START_CODE_PREFIX: [u8; 3] = [0, 0, 1];

/// `frame_start` is a prefix of one frame. Returns `None` if it has only units that any frame can have.
///
/// The codec need not be known: no value that starts a key frame of one codec starts a dependent frame of another.
pub(crate) fn detect_key_frame(frame_start: &[u8]) -> Option<bool> {
    let mut codes = frame_start.windows(4).filter(|code| code.starts_with(&START_CODE_PREFIX));
    codes.find_map(|code| match code[3] {
        // The access unit delimiter and the supplemental information of H.264 and of H.265.
        0x09 | 0x06 | 0x46 | 0x4e => None,
        // An IDR slice or a sequence parameter set of H.264.
        0x25 | 0x45 | 0x65 | 0x27 | 0x47 | 0x67 => Some(true),
        // The video parameter set of H.265, and the sequence or group headers of MPEG-2 and MPEG-4.
        0x40 | 0xb0 | 0xb3 => Some(true),
        _ => Some(false),
    })
}
