//! Each message names the cause, and the remedy where there is one.

use xorcast_proto::{ClipError, MediaType};

#[derive(Debug, thiserror::Error)]
pub enum ValidationError {
    #[error(transparent)]
    Invalid(#[from] ClipError),
    #[error("{name} is {new}, but the current version is {current}; choose another ID, or pass --allow-type-change")]
    TypeChange { name: String, current: String, new: String },
    #[error(
        "{cause}, and it has {new}, but the current version has {current}; if it is complete, pass --allow-shorter"
    )]
    Shorter { cause: String, current: String, new: String },
    #[error("its low rendition {0} has no video track, but the original has one")]
    LowRenditionWithoutVideo(String),
    #[error("its low rendition {name} is {low}, but the original is {original}")]
    LowRenditionType { name: String, original: MediaType, low: MediaType },
    #[error("its low rendition {name} lasts {low_s:.1} s, but the original lasts {original_s:.1} s")]
    LowRenditionDuration { name: String, original_s: f64, low_s: f64 },
}
