//! One line of a playlist (RFC 8216, section 4.1). It keeps its bytes, so a playlist is never serialized again.

use std::borrow::Cow;
use std::path::Path;

use super::error::HlsError;

#[derive(Clone, Debug)]
pub(super) struct Line {
    /// From 1.
    pub(super) number: usize,
    /// With the line ending.
    pub(super) bytes: Vec<u8>,
}

impl Line {
    pub(super) fn split_text(text: &[u8]) -> Vec<Self> {
        let lines = text.split_inclusive(|&byte| byte == b'\n').zip(1..);
        lines.map(|(bytes, number)| Self { number, bytes: bytes.into() }).collect()
    }

    /// Returns a tag's name without `#`, such as `EXTINF`. It is empty for a comment, a URI or a blank line.
    pub(super) fn get_tag(&self) -> &str {
        let name = self.bytes.trim_ascii().split(|&byte| byte == b':').next().unwrap_or_default();
        str::from_utf8(name).ok().filter(|name| name.starts_with("#EXT")).map_or("", |name| &name[1..])
    }

    /// Returns the text after a tag's name.
    pub(super) fn get_value(&self) -> Cow<'_, str> {
        String::from_utf8_lossy(self.bytes.trim_ascii().splitn(2, |&byte| byte == b':').nth(1).unwrap_or_default())
    }

    /// Returns `None` unless the line is a URI.
    pub(super) fn get_uri(&self) -> Option<String> {
        let text = self.bytes.trim_ascii();
        (*text.first()? != b'#').then(|| String::from_utf8_lossy(text).into_owned())
    }

    /// Returns the value of a tag's attribute, without quotes.
    pub(super) fn find_attribute(&self, name: &str) -> Option<String> {
        let (text, mut is_quoted) = (self.get_value(), false);
        let attributes = text.split(|character| {
            is_quoted ^= character == '"';
            character == ',' && !is_quoted
        });
        let (_, value) = attributes.filter_map(|text| text.split_once('=')).find(|(other, _)| other.trim() == name)?;
        Some(value.trim().trim_matches('"').to_owned())
    }

    pub(super) fn has_open_quote(&self) -> bool {
        self.bytes.iter().filter(|&&byte| byte == b'"').count() % 2 == 1
    }
}

pub(super) struct LineError {
    line_number: usize,
    cause: &'static str,
}

impl LineError {
    pub(super) fn new(line: &Line, cause: &'static str) -> Self {
        Self { line_number: line.number, cause }
    }

    pub(super) fn report_missing_uri(line: &Line) -> Self {
        Self::new(line, "expected a URI after this tag")
    }

    pub(super) fn add_path(self, path: &Path) -> HlsError {
        HlsError::InvalidLine { path: path.to_owned(), line_number: self.line_number, cause: self.cause }
    }
}

pub(super) fn has_scheme(uri: &str) -> bool {
    uri.split_once(':').is_some_and(|(scheme, _)| scheme.chars().all(|character| character.is_ascii_alphabetic()))
}
