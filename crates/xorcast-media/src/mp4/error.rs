//! What can be wrong with an MP4 or MOV file.

use std::time::Duration;

use mp4_atom::FourCC;

use crate::MAX_DURATION;

/// Limit on a `moov`, `moof` or `sidx` box, which is read into memory. An hour of video and audio needs about 4 MB.
pub const MAX_INDEX_BOX_BYTES: u64 = 64 << 20;

#[derive(Debug, thiserror::Error)]
pub enum Mp4Error {
    #[error("the {kind} box ends at byte {end}, but the file has {size_bytes} bytes")]
    BoxExceedsFile { kind: FourCC, end: u64, size_bytes: u64 },
    #[error("there is no valid box at byte {0}")]
    InvalidHeader(u64),
    #[error("it has no moov box, which describes the tracks")]
    MissingMovie,
    #[error("the {kind} box has {size_bytes} bytes; the limit is {MAX_INDEX_BOX_BYTES}")]
    BoxTooLarge { kind: FourCC, size_bytes: u64 },
    #[error("the {kind} box exceeds its {parent} box")]
    BoxExceedsParent { kind: FourCC, parent: FourCC },
    #[error("the {parent} box has no {kind} box")]
    MissingBox { kind: FourCC, parent: FourCC },
    #[error("the {kind} box is invalid ({cause})")]
    InvalidBox { kind: FourCC, cause: mp4_atom::Error },
    #[error("track {id} has {cause}")]
    InvalidTrack { id: u32, cause: &'static str },
    #[error("a sample of track {id} ends at byte {end}, but the file has {size_bytes} bytes")]
    SampleExceedsFile { id: u32, end: u64, size_bytes: u64 },
    #[error("track {id} has zeros instead of a sample at byte {offset}, as in an unfinished copy")]
    ZeroedSamples { id: u32, offset: u64 },
    #[error("the sidx box describes fragments up to byte {end}, but the file has {size_bytes} bytes")]
    IndexExceedsFile { end: u64, size_bytes: u64 },
    #[error("its last moof box has no mdat box")]
    MissingMediaData,
    #[error("it states a duration of {stated_s:.1} s, but its fragments end after {actual_s:.1} s")]
    MissingFragments { stated_s: f64, actual_s: f64 },
    #[error("it has no samples")]
    NoSamples,
    #[error("its duration is {} s; the limit is {} s", .0.as_secs(), MAX_DURATION.as_secs())]
    TooLong(Duration),
}
