//! Reads subtitles, and converts SubRip to WebVTT, the format that players take.

use std::io::Read;
use std::path::PathBuf;

use xorcast_api::Subtitles;
use xorcast_proto::{MAX_SUBTITLE_BYTES, is_language_tag};

use crate::DraftError;

/// BCP 47's tag for an unknown language.
const UNDETERMINED_LANGUAGE: &str = "und";

#[derive(Clone, Debug, PartialEq)]
pub struct SubtitleFile {
    pub language: String,
    pub path: PathBuf,
}

impl SubtitleFile {
    /// Takes `LANGUAGE=PATH`, or a path whose name may have the language before its extension, as `goal.en.vtt` has.
    /// `none` stands for no file.
    pub fn parse_argument(text: &str) -> Option<Self> {
        if let Some((language, path)) = text.split_once('=').filter(|(language, _)| is_language_tag(language)) {
            return Some(Self { language: language.to_owned(), path: path.into() });
        }
        let stem = text.rsplit(['/', '\\']).next()?.rsplit_once('.').unwrap_or_default().0;
        let language = stem
            .rsplit_once('.')
            .map(|(_, part)| part)
            .filter(|part| is_language_tag(part))
            .unwrap_or(UNDETERMINED_LANGUAGE);
        (text != "none").then(|| Self { language: language.to_owned(), path: text.into() })
    }

    pub(crate) fn load_subtitles(&self) -> Result<Subtitles, DraftError> {
        let wrap_error = |cause: String| DraftError::Subtitles { path: self.path.clone(), cause };
        let mut bytes = Vec::new();
        let file = std::fs::File::open(&self.path);
        file.and_then(|file| file.take(MAX_SUBTITLE_BYTES as u64 + 1).read_to_end(&mut bytes))
            .map_err(|error| wrap_error(error.to_string()))?;
        if bytes.len() > MAX_SUBTITLE_BYTES {
            return Err(wrap_error(format!("it has more than {MAX_SUBTITLE_BYTES} bytes")));
        }
        let text = String::from_utf8(bytes).map_err(|_| wrap_error("it is not UTF-8".to_owned()))?;
        let text = convert_to_webvtt(&text).ok_or_else(|| wrap_error("expected WebVTT or SubRip".to_owned()))?;
        Ok(Subtitles { language: self.language.clone(), text })
    }
}

/// Returns `None` if `text` is neither format.
fn convert_to_webvtt(text: &str) -> Option<String> {
    let text = text.trim_start_matches('\u{feff}').trim_start();
    if text.starts_with("WEBVTT") {
        return Some(text.to_owned());
    }
    let is_timing = |line: &str| line.starts_with(|first: char| first.is_ascii_digit()) && line.contains("-->");
    let convert_line = |line: &str| if is_timing(line) { line.replace(',', ".") } else { line.to_owned() } + "\n";
    text.lines()
        .nth(1)
        .is_some_and(is_timing)
        .then(|| format!("WEBVTT\n\n{}", String::from_iter(text.lines().map(convert_line))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn language_comes_from_the_prefix_or_the_name() {
        let get_language = |text| SubtitleFile::parse_argument(text).map(|file| file.language);
        for (text, expected) in
            [("de=a.en.vtt", "de"), ("a.pt-BR.srt", "pt-BR"), ("v1.de/win.vtt", "und"), ("a.final.vtt", "und")]
        {
            assert_eq!(get_language(text).unwrap(), expected);
        }
        assert_eq!(get_language("none"), None);
    }

    #[test]
    fn subrip_becomes_webvtt_and_other_text_is_refused() {
        let converted = convert_to_webvtt("\u{feff}1\r\n00:00:01,000 --> 00:00:02,500\r\nGoal, 1:0\r\n");
        assert_eq!(converted.unwrap(), "WEBVTT\n\n1\n00:00:01.000 --> 00:00:02.500\nGoal, 1:0\n");
        assert_eq!(convert_to_webvtt("<html>\n<!-- a -->"), None);
    }
}
