//! The segments of a media playlist, and the files that each needs.

use std::time::Duration;

use super::line::{Line, LineError, has_scheme};

#[derive(Clone, Debug, Default)]
pub(super) struct MediaPlaylist {
    pub(super) segments: Vec<Segment>,
    pub(super) has_end_tag: bool,
    /// The playlist declares that it is complete.
    pub(super) is_vod: bool,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Segment {
    /// The key files and initialization sections that are named after the previous segment.
    pub(super) key_uris: Vec<String>,
    pub(super) maps: Vec<Resource>,
    pub(super) media: Resource,
    pub(super) duration: Duration,
    /// Players do not request it.
    pub(super) is_gap: bool,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Resource {
    pub(super) uri: String,
    /// An offset and a length, or `None` for the whole file.
    pub(super) range: Option<(u64, u64)>,
    pub(super) encryption: Encryption,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) enum Encryption {
    /// Also if only the samples are encrypted, which leaves the container readable.
    #[default]
    None,
    /// AES-128 with the key in the file at this URI.
    KeyFile(String),
    /// AES-128 with a key that only a player can get.
    ExternalKey,
    /// Another method.
    Other,
}

impl MediaPlaylist {
    pub(super) fn parse(lines: &[Line]) -> Result<Self, LineError> {
        let (mut playlist, mut segment, mut encryption) = (Self::default(), Segment::default(), Encryption::None);
        let (mut duration_line, mut range_end) = (None, 0_u64);
        for line in lines {
            let parse_range = |text: &str, default_offset| {
                parse_byte_range(text, default_offset).ok_or(LineError::new(line, "expected a range LENGTH[@OFFSET]"))
            };
            match line.get_tag() {
                "EXTINF" => {
                    let error = LineError::new(line, "expected a duration in seconds");
                    segment.duration = parse_duration(&line.get_value()).ok_or(error)?;
                    duration_line
                        .replace(line)
                        .map_or(Ok(()), |earlier| Err(LineError::report_missing_uri(earlier)))?;
                }
                "EXT-X-BYTERANGE" => segment.media.range = Some(parse_range(&line.get_value(), range_end)?),
                "EXT-X-KEY" => {
                    // A key server is the app's to reach.
                    let uri = line.find_attribute("URI").filter(|uri| !uri.is_empty() && !has_scheme(uri));
                    let is_identity = line.find_attribute("KEYFORMAT").is_none_or(|format| format == "identity");
                    encryption = match (line.find_attribute("METHOD").as_deref(), &uri) {
                        (Some("NONE"), _) => {
                            encryption = Encryption::None;
                            continue;
                        }
                        (Some(method), _) if method.starts_with("SAMPLE-") => Encryption::None,
                        (Some("AES-128"), Some(uri)) if is_identity => Encryption::KeyFile(uri.clone()),
                        // A tag of another format names the same key.
                        _ if !is_identity && encryption != Encryption::None => encryption,
                        (Some("AES-128"), _) if is_identity => Encryption::ExternalKey,
                        _ => Encryption::Other,
                    };
                    segment.key_uris.extend(uri);
                }
                "EXT-X-MAP" => segment.maps.push(Resource {
                    uri: line.find_attribute("URI").ok_or(LineError::new(line, "expected the attribute URI"))?,
                    range: line.find_attribute("BYTERANGE").map(|text| parse_range(&text, 0)).transpose()?,
                    encryption: encryption.clone(),
                }),
                "EXT-X-GAP" => segment.is_gap = true,
                "EXT-X-ENDLIST" => playlist.has_end_tag = true,
                "EXT-X-PLAYLIST-TYPE" => playlist.is_vod = line.get_value().trim() == "VOD",
                _ => {}
            }
            if let Some(uri) = line.get_uri() {
                duration_line.take().ok_or(LineError::new(line, "expected an EXTINF tag before this URI"))?;
                range_end = segment.media.range.map_or(0, |(offset, length)| offset.saturating_add(length));
                (segment.media.uri, segment.media.encryption) = (uri, encryption.clone());
                playlist.segments.push(std::mem::take(&mut segment));
            }
        }
        duration_line.map_or(Ok(playlist), |line| Err(LineError::report_missing_uri(line)))
    }
}

/// A title can follow the number.
fn parse_duration(text: &str) -> Option<Duration> {
    let number = text.trim_start().split([',', ' ', '\t']).next()?;
    let duration_s: f32 =
        number.parse().ok().filter(|duration_s: &f32| duration_s.is_finite() && *duration_s >= 0.0)?;
    // The rounding determines the order of an archive's files, and so its hash.
    Some(Duration::from_micros((f64::from(duration_s) * 1e5).round() as u64).saturating_mul(10))
}

/// Returns the offset and the length.
fn parse_byte_range(text: &str, default_offset: u64) -> Option<(u64, u64)> {
    match text.trim().split_once('@') {
        Some((length, offset)) => Some((offset.parse().ok()?, length.parse().ok()?)),
        None => Some((default_offset, text.trim().parse().ok()?)),
    }
}
