//! Each message names the cause, and the remedy where there is one.

use std::path::PathBuf;

use xorcast_api::{ApiError, ErrorCode};
use xorcast_coding::ManifestError;
use xorcast_csv::CsvError;
use xorcast_media::MediaError;
use xorcast_origin_client::PublishError;
use xorcast_proto::{ClipError, MAX_CLIP_COUNT, MAX_TOTAL_POSTER_BYTES, MediaType, format_unknown_clips};
use xorcast_validation::ValidationError;

use crate::HlsError;

#[derive(Debug, thiserror::Error)]
pub enum EditorError {
    #[error("clip {clip_id:?}: {cause}")]
    Clip { clip_id: String, cause: Box<DraftError> },
    #[error("{0}")]
    Walk(walkdir::Error),
    #[error("{} has no files to publish", .0.display())]
    NoFiles(PathBuf),
    #[error("the name of {} is not UTF-8, so it cannot be a clip ID", .0.display())]
    InvalidName(PathBuf),
    #[error("{} and {} would both belong to clip {clip_id:?}; rename one of them", paths[0].display(), paths[1].display())]
    DuplicateId { clip_id: String, paths: [PathBuf; 2] },
    #[error("{:?} and {:?} name one clip, but give it different values; remove one of them", .0[0], .0[1])]
    ConflictingValues([String; 2]),
    #[error("{option} is for one clip, but the paths hold {file_count} files")]
    NotOneClip { option: &'static str, file_count: usize },
    #[error("{0} is for one clip; name its ID")]
    MissingClipId(&'static str),
    #[error("{} names clips that are not among the files to publish: {}", path.display(), format_ids(.clip_ids))]
    UnselectedClips { path: PathBuf, clip_ids: Vec<String> },
    #[error("{}", format_unknown_clips(.0))]
    UnknownClips(Vec<String>),
    #[error("clip {0:?} is not in the catalog, because it was taken down during the command; nothing has changed")]
    LaterTakedown(String),
    #[error("clip {0:?} was taken down during the command, and may have been published again; nothing has changed")]
    LaterRepublication(String),
    #[error(
        "clip {0:?} was replaced during the command, which has its earlier file; nothing has changed. \
         Omit that file, or repeat the command to revert the replacement"
    )]
    LaterReplacement(String),
    #[error("{} has no rows below its header", .0.display())]
    EmptyTable(PathBuf),
    #[error("{} has none of the columns {}", .0.display(), crate::columns::VALUE_COLUMNS.join(", "))]
    NoValueColumn(PathBuf),
    #[error("the catalog would have {0} clips; the limit is {MAX_CLIP_COUNT}")]
    CatalogFull(usize),
    #[error(
        "the posters would have more than the limit of {MAX_TOTAL_POSTER_BYTES} bytes in total; use smaller images"
    )]
    PostersTooLarge,
    #[error(transparent)]
    Limit(ClipError),
    #[error("the named clips are taken down, but the files of their playlists remain in `clip list`: {0}")]
    FilesRemain(Box<Self>),
    #[error("{} is a DASH manifest; publish an HLS playlist of its segments, as from `ffmpeg -hls_playlist 1`", .0.display())]
    DashManifest(PathBuf),
    #[error("the match is live, and phones would lose their pieces; run the command in another phase")]
    MatchIsLive,
    #[error("cannot read {name}: {cause}")]
    Source { name: String, cause: std::io::Error },
    #[error("the CSV file names clips that are not among the files to publish: {0}")]
    OtherWeights(Box<Self>),
    #[error(transparent)]
    Csv(#[from] CsvError),
    #[error(transparent)]
    Api(#[from] ApiError),
    #[error(transparent)]
    Origin(#[from] PublishError),
}

/// What is wrong with one clip.
#[derive(Debug, thiserror::Error)]
pub enum DraftError {
    #[error(transparent)]
    Invalid(#[from] ClipError),
    #[error("{cause} ({})", path.display())]
    Size { path: PathBuf, cause: ManifestError },
    #[error("cannot read {}: {cause}", path.display())]
    Media { path: PathBuf, cause: MediaError },
    #[error("cannot use {} as a poster: {cause}; expected a JPEG, PNG, WebP or GIF image", path.display())]
    Poster { path: PathBuf, cause: image::ImageError },
    #[error("cannot use {} as subtitles: {cause}", path.display())]
    Subtitles { path: PathBuf, cause: String },
    #[error(transparent)]
    Validation(#[from] ValidationError),
    #[error("{} has changed during the command; repeat the command when the file is complete", .0.display())]
    Changed(PathBuf),
    #[error(
        "{name} is named like {named_type}, but is a text that starts with {start:?}; if that is intended, pass --allow-type-change"
    )]
    Document { name: String, named_type: MediaType, start: String },
    #[error("the ID comes from a URL that names no media file, and another file has it; pass --id")]
    GenericId,
    #[error("cannot write a temporary file: {0}")]
    TemporaryFile(std::io::Error),
    #[error(transparent)]
    Hls(#[from] HlsError),
    #[error(transparent)]
    Transfer(#[from] PublishError),
}

impl EditorError {
    /// Returns whether a commit changed nothing because another editor had changed one of its clips since the check.
    pub fn is_version_conflict(&self) -> bool {
        matches!(self, Self::Api(ApiError::Rejected { code: Some(ErrorCode::VersionConflict), .. }))
    }

    /// Returns a function that adds `clip_id` to an error.
    pub(crate) fn for_clip<E: Into<DraftError>>(clip_id: &str) -> impl Fn(E) -> Self {
        move |cause| Self::Clip { clip_id: clip_id.to_owned(), cause: Box::new(cause.into()) }
    }
}

fn format_ids(clip_ids: &[String]) -> String {
    clip_ids.iter().map(|clip_id| format!("{clip_id:?}")).collect::<Vec<_>>().join(", ")
}
