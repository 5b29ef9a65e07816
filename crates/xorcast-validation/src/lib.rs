//! The checks of a publication. The editor's command applies them to its files before it uploads anything, and a
//! replica to the facts that an origin has read from the uploaded files (journal/one-validation.md).

mod change;
mod error;
mod file_summary;
mod panic_boundary;
mod poster;

pub use change::{ClipChange, check_low_rendition};
pub use error::ValidationError;
pub use file_summary::{FileSummary, PossibleTruncation};
pub use panic_boundary::install_abort_hook;
pub use poster::{DecodedPoster, MAX_POSTER_SIDE_PIXELS, PosterError, check_poster, decode_poster};
