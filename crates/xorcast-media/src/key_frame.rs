//! Recognizes a key frame of H.264, H.265, MPEG-2 or MPEG-4 video by its start codes.

pub(crate) const START_CODE_PREFIX: [u8; 3] = [0, 0, 1];

/// `frame_start` is a prefix of one frame. Returns `None` if it has only units that any frame can have.
///
/// The codec need not be known: no value that starts a key frame of one codec starts a dependent frame of another.
pub(crate) fn detect_key_frame(frame_start: &[u8]) -> Option<bool> {
    list_start_codes(frame_start).find_map(|code| match code {
        // The access unit delimiter and the supplemental information of H.264 and of H.265.
        0x09 | 0x06 | 0x46 | 0x4e => None,
        // An IDR slice or a sequence parameter set of H.264.
        0x25 | 0x45 | 0x65 | 0x27 | 0x47 | 0x67 => Some(true),
        // The video parameter set of H.265, and the sequence or group headers of MPEG-2 and MPEG-4.
        0x40 | 0xb0 | 0xb3 => Some(true),
        _ => Some(false),
    })
}

/// Returns whether a key frame is an H.264 recovery point, which is no IDR frame, or `None` if `frame_start` ends too
/// early to tell.
pub(crate) fn detect_recovery_point(frame_start: &[u8]) -> Option<bool> {
    list_start_codes(frame_start).find_map(|code| match code {
        // The access unit delimiter, the supplemental information and the parameter sets.
        0x09 | 0x06 | 0x27 | 0x47 | 0x67 | 0x28 | 0x48 | 0x68 => None,
        _ => Some(matches!(code, 0x01 | 0x21 | 0x41 | 0x61)),
    })
}

fn list_start_codes(bytes: &[u8]) -> impl Iterator<Item = u8> {
    bytes.windows(4).filter(|code| code.starts_with(&START_CODE_PREFIX)).map(|code| code[3])
}
