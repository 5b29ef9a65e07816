//! Reads subtitles, and converts SubRip to WebVTT, the format that players take.

mod conversion;
mod language_codes;

use std::io::Read;
use std::path::PathBuf;

use xorcast_api::Subtitles;
use xorcast_proto::{MAX_SUBTITLE_BYTES, MediaType, is_language_tag};

use self::conversion::convert_to_webvtt;
use self::language_codes::is_three_letter_code;
use crate::DraftError;

/// BCP 47's tag for an unknown language.
const UNDETERMINED_LANGUAGE: &str = "und";
/// What can follow the language in a file's name. `hi` stands for "hearing impaired" only there.
const TRACK_FLAGS: [&str; 6] = ["sdh", "cc", "hi", "forced", "foreign", "default"];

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
        let path = if text.contains("://") { text.split(['?', '#']).next()? } else { text };
        let language = find_language(path.rsplit(['/', '\\']).next()?).unwrap_or(UNDETERMINED_LANGUAGE.to_owned());
        (text != "none").then(|| Self { language, path: text.into() })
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
        let text = convert_to_webvtt(&text).map_err(wrap_error)?;
        Ok(Subtitles { language: self.language.clone(), text })
    }
}

fn find_language(file_name: &str) -> Option<String> {
    let (_, suffixes) = file_name.rsplit_once('.')?.0.split_once('.')?;
    let is_flag = |suffix: &&str| TRACK_FLAGS.iter().any(|flag| flag.eq_ignore_ascii_case(suffix));
    let is_language =
        |tag: &String| is_language_tag(tag) && (tag.len() == 2 || MediaType::from_extension(tag).is_none());
    let language = suffixes.rsplit('.').find(|suffix| !is_flag(suffix)).map(|suffix| suffix.replace('_', "-"));
    let hindi = suffixes.rsplit('.').take_while(is_flag).find(|flag| flag.eq_ignore_ascii_case("hi"));
    // Almost any word of three letters has the shape of a language tag, so only a known code turns `hi` into a flag.
    let precedes_hindi = |tag: &String| hindi.is_some() && tag.len() == 3 && !is_three_letter_code(tag);
    language.filter(|tag| is_language(tag) && !precedes_hindi(tag)).or(hindi.map(str::to_owned))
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
    fn query_flag_and_extension_are_no_language() {
        for (text, expected) in [
            ("https://host/a.en.vtt?type=text/vtt&name=b.de.vtt#c", "en"),
            ("why?.en.sdh.srt", "en"),
            ("a.en_US.hi.forced.srt", "en-US"),
            ("a.hi.srt", "hi"),
            ("fcb.vs.bvb.hi.srt", "hi"),
            ("a.sdh.srt", "und"),
            ("a.mov.srt", "und"),
            ("en.srt", "und"),
        ] {
            assert_eq!(SubtitleFile::parse_argument(text).unwrap().language, expected, "{text}");
        }
    }

    /// See journal/bugs/regressions-of-publishing-fixes.md.
    #[test]
    fn hi_is_a_flag_after_a_code_of_three_letters() {
        for code in ["eng", "ger", "DEU", "zul"] {
            assert_eq!(SubtitleFile::parse_argument(&format!("goal.{code}.hi.srt")).unwrap().language, code);
        }
    }

    #[test]
    fn subrip_becomes_webvtt_and_other_text_is_refused() {
        let converted = convert_to_webvtt("\u{feff}1\r\n00:00:01,000 --> 00:00:02,500\r\nGoal, 1:0\r\n");
        assert_eq!(converted.unwrap(), "WEBVTT\n\n1\n00:00:01.000 --> 00:00:02.500\nGoal, 1:0\n");
        assert!(convert_to_webvtt("<html>\n<!-- a -->").is_err());
    }
}
