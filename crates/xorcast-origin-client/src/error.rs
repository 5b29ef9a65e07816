//! The failures of an editor's uploads and downloads.

use std::path::PathBuf;

use xorcast_coding::ManifestError;

#[derive(Debug, thiserror::Error)]
pub enum PublishError {
    #[error("cannot read {}: {cause}", path.display())]
    Read { path: PathBuf, cause: std::io::Error },
    #[error(transparent)]
    Manifest(#[from] ManifestError),
    #[error("no origin stored the clip: {}", causes.join("; "))]
    Upload { causes: Vec<String> },
    #[error(
        "only one origin stored the clip, so the loss of its disk would lose it ({}). \
         Repeat the command when another origin has recovered, or now with --allow-single-copy",
        causes.join("; ")
    )]
    SingleCopy { causes: Vec<String> },
    #[error("no origin sent the clip: {}", causes.join("; "))]
    Download { causes: Vec<String> },
    #[error("no origin could inspect the files: {}", causes.join("; "))]
    Inspection { causes: Vec<String> },
}
