//! Publishing: turns an editor's files and CSV file into [`Draft`]s, checks them against the catalog, uploads them to
//! every origin, and commits them together.
//!
//! Nothing is uploaded unless every check has passed. A clip is committed only after an origin has synced it to disk.

mod batch;
mod draft;
mod editor;
mod error;
mod media_file;
mod poster;
mod selection;
mod table;

pub use batch::Batch;
pub use draft::{Draft, parse_clock_duration};
pub use editor::{Editor, Segmentation};
pub use error::{DraftError, EditorError};
pub use selection::{Selection, select_new_clips, select_stored_clips};
pub use table::read_forecast;
