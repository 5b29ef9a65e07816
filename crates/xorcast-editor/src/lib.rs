//! Publishing: turns an editor's files and CSV file into [`Draft`]s, checks them against the catalog, uploads them to
//! every origin, and commits them together.
//!
//! Nothing is uploaded unless every check has passed. A clip is committed only after an origin has synced it to disk.

mod batch;
mod catalog_index;
mod checked_clip;
mod clip_time;
mod columns;
mod commit;
mod content;
mod dashboard;
mod draft;
mod editor;
mod error;
mod file_filter;
mod generation;
mod hls;
mod http_download;
mod listing;
mod media_file;
mod poster;
mod publication;
mod remote_source;
mod selection;
mod similar_ids;
mod source_file;
mod subtitles;
mod table;
mod take_down;
mod temporary_file;
mod validation;

pub use batch::{Batch, CatalogFinding, InitialCatalog};
pub use checked_clip::count_clip_bytes;
pub use clip_time::{TimeZone, parse_clip_time};
pub use dashboard::{DashboardProxy, EDITING_PATH, build_editing_router, build_page_headers};
pub use draft::{Draft, parse_clock_duration};
pub use editor::{Editor, Segmentation};
pub use error::{DraftError, EditorError};
pub use hls::HlsError;
pub use publication::PublicationEvent;
pub use remote_source::{LocalCopies, STANDARD_INPUT};
pub use selection::{NewClips, Selection, select_new_clips, select_new_clips_with_known_ids, select_stored_clips};
pub use similar_ids::list_similar_id_warnings;
pub use subtitles::SubtitleFile;
pub use table::{read_forecast, read_forecasts};
