//! A clip's bytes as parts of the editor's files, which are joined only for the upload.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::{Path, PathBuf};

use xorcast_media::Edit;

#[derive(Clone, Debug)]
pub(crate) enum Part {
    Bytes(Vec<u8>),
    File { path: PathBuf, range: Range<u64> },
}

/// Reads its parts as one file.
#[derive(Debug, Default)]
pub(crate) struct Concatenation {
    /// Each part with its end.
    parts: Vec<(u64, Part)>,
    position: u64,
}

impl Part {
    pub(crate) fn count_bytes(&self) -> u64 {
        match self {
            Self::Bytes(bytes) => bytes.len() as u64,
            Self::File { range, .. } => range.end - range.start,
        }
    }
}

impl Concatenation {
    /// `edits` must be in file order.
    pub(crate) fn edit_file(path: &Path, size_bytes: u64, edits: Vec<Edit>) -> Self {
        let (mut parts, mut start) = (Vec::new(), 0);
        for Edit { range, bytes } in edits {
            parts.extend([Part::File { path: path.to_owned(), range: start..range.start }, Part::Bytes(bytes)]);
            start = range.end;
        }
        parts.into_iter().chain([Part::File { path: path.to_owned(), range: start..size_bytes }]).collect()
    }

    pub(crate) fn clone_from_start(&self) -> Self {
        Self { parts: self.parts.clone(), position: 0 }
    }

    pub(crate) fn count_bytes(&self) -> u64 {
        self.parts.last().map_or(0, |(end, _)| *end)
    }
}

impl FromIterator<Part> for Concatenation {
    fn from_iter<I: IntoIterator<Item = Part>>(parts: I) -> Self {
        let mut result = Self::default();
        parts.into_iter().for_each(|part| result.parts.push((result.count_bytes() + part.count_bytes(), part)));
        result
    }
}

impl Read for Concatenation {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some((end, part)) = self.parts.get(self.parts.partition_point(|(end, _)| *end <= self.position)) else {
            return Ok(0);
        };
        let remaining_bytes = end - self.position;
        let (offset, length) =
            (part.count_bytes() - remaining_bytes, remaining_bytes.min(buffer.len() as u64) as usize);
        match part {
            Part::Bytes(bytes) => buffer[..length].copy_from_slice(&bytes[offset as usize..][..length]),
            Part::File { path, range } => {
                let mut file = File::open(path)?;
                file.seek(SeekFrom::Start(range.start + offset))?;
                file.read_exact(&mut buffer[..length])?;
            }
        }
        self.position += length as u64;
        Ok(length)
    }
}

impl Seek for Concatenation {
    fn seek(&mut self, target: SeekFrom) -> io::Result<u64> {
        self.position = match target {
            SeekFrom::Start(position) => position,
            SeekFrom::End(distance) => self.count_bytes().saturating_add_signed(distance),
            SeekFrom::Current(distance) => self.position.saturating_add_signed(distance),
        };
        Ok(self.position)
    }
}
