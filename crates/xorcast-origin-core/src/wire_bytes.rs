//! The bytes that a message takes on a TLS connection.

/// A message's length prefix (4), kind (3), fetch ID (up to 9), offset (up to 3) and data length (up to 5).
pub(crate) const MESSAGE_HEADER_BYTES: u64 = 24;

/// A TLS 1.3 record's header, content type and authentication tag.
pub(crate) const TLS_RECORD_OVERHEAD_BYTES: u64 = 22;

pub(crate) const TLS_RECORD_BYTES: u64 = 16_384;

/// A keepalive has only a length prefix and a variant.
pub(crate) const KEEPALIVE_BYTES: u64 = 5 + TLS_RECORD_OVERHEAD_BYTES;

/// Returns an upper bound on the bytes that a message with `payload_bytes` adds to a TLS stream.
pub(crate) fn count_wire_bytes(payload_bytes: u64) -> u64 {
    let message_bytes = payload_bytes + MESSAGE_HEADER_BYTES;
    message_bytes + message_bytes.div_ceil(TLS_RECORD_BYTES) * TLS_RECORD_OVERHEAD_BYTES
}
