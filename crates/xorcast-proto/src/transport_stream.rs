//! The packets of an MPEG transport stream, which the editor and a phone's gateway both recognize.

pub const PACKET_BYTES: usize = 188;
/// An M2TS file has an arrival time before each packet.
pub const M2TS_PREFIX_BYTES: usize = 4;
/// [`find_prefix_bytes`] needs this much of a file's start.
pub const SIGNATURE_BYTES: u64 = 1024;
const SYNC_BYTE: u8 = 0x47;

/// Returns the number of bytes before each packet, or `None` if `start` is not the start of a transport stream.
pub fn find_prefix_bytes(start: &[u8]) -> Option<usize> {
    [0, M2TS_PREFIX_BYTES].into_iter().find(|&prefix_bytes| {
        let stride = prefix_bytes + PACKET_BYTES;
        start.len() >= stride && start.iter().skip(prefix_bytes).step_by(stride).all(|&byte| byte == SYNC_BYTE)
    })
}
