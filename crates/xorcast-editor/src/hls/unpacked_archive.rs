//! Turns a stored HLS video into files again, so that it can be divided like a new one.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Component, Path, PathBuf};

use tempfile::TempDir;
use xorcast_media::{MediaError, read_archive_index};

use crate::temporary_file::TemporaryFile;

pub(crate) struct UnpackedArchive {
    /// The playlist that a player opens.
    pub(crate) entry_path: PathBuf,
    /// Has only symbolic links to `_files`.
    _directory: TempDir,
    _files: Vec<TemporaryFile>,
}

impl UnpackedArchive {
    /// Returns `None` if the file at `path` is no archive.
    pub(crate) fn unpack(path: &Path) -> Result<Option<Self>, MediaError> {
        let mut archive = File::open(path)?;
        let Some(members) = read_archive_index(&mut archive)? else { return Ok(None) };
        let directory = TempDir::with_prefix("xorcast-")?;
        let mut files = Vec::new();
        for (_, member) in &members {
            if !Path::new(&member.path).components().all(|component| matches!(component, Component::Normal(_))) {
                return Err(io::Error::other(format!("its file {:?} is outside of its directory", member.path)).into());
            }
            let file = TemporaryFile::new()?;
            io::copy(&mut (&mut archive).take(member.size_bytes), &mut File::create(file.get_path())?)?;
            let link_path = directory.path().join(&member.path);
            std::fs::create_dir_all(link_path.with_file_name(""))?;
            std::os::unix::fs::symlink(file.get_path(), link_path)?;
            files.push(file);
        }
        let entry_path = members.first().map(|(_, entry)| directory.path().join(&entry.path));
        Ok(entry_path.map(|entry_path| Self { entry_path, _directory: directory, _files: files }))
    }
}
