//! What one job shows about the rate of decoding.

/// A smaller codeword decodes faster per byte, so its jobs are no samples.
pub(crate) const MIN_SAMPLE_SOURCE_PIECES: u32 = 512;

/// What the duration of a job measures, with the bytes that the job has processed.
#[derive(Clone, Copy, Debug)]
pub(crate) enum RateSample {
    Decoding(u64),
    /// The check of the whole file's hash.
    Hashing(u64),
}
