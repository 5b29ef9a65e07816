//! The variants and alternative renditions of a master playlist.

use super::line::{Line, LineError, has_scheme};

/// The tags that name a playlist of key frames or thumbnails.
const PREVIEW_TAGS: [&str; 2] = ["EXT-X-I-FRAME-STREAM-INF", "EXT-X-IMAGE-STREAM-INF"];

#[derive(Clone, Debug, Default)]
pub(super) struct MasterPlaylist {
    pub(super) lines: Vec<Line>,
    pub(super) variants: Vec<Variant>,
    /// The `EXT-X-MEDIA` tags.
    pub(super) alternatives: Vec<Line>,
    /// The playlists of the variants, previews and alternatives.
    pub(super) playlist_uris: Vec<String>,
    /// The files of session keys and session data.
    pub(super) session_uris: Vec<String>,
}

#[derive(Clone, Debug)]
pub(super) struct Variant {
    pub(super) tag: Line,
    uri_line_number: usize,
}

impl MasterPlaylist {
    pub(super) fn parse(lines: Vec<Line>) -> Result<Self, LineError> {
        let (mut master, mut variant_tag) = (Self::default(), None);
        for line in &lines {
            let uri = line.find_attribute("URI").filter(|uri| !uri.is_empty());
            match line.get_tag() {
                "EXT-X-STREAM-INF" => {
                    variant_tag.replace(line).map_or(Ok(()), |earlier| Err(LineError::report_missing_uri(earlier)))?;
                }
                "EXT-X-MEDIA" if get_group(line).is_none() => {
                    return Err(LineError::new(line, "expected the attributes TYPE and GROUP-ID"));
                }
                "EXT-X-MEDIA" => master.alternatives.push(line.clone()),
                "EXT-X-SESSION-KEY" | "EXT-X-SESSION-DATA" => {
                    master.session_uris.extend(uri.filter(|uri| !has_scheme(uri)));
                }
                "EXTINF" => return Err(LineError::new(line, "expected no segment in a master playlist")),
                tag if PREVIEW_TAGS.contains(&tag) => master.playlist_uris.extend(uri),
                _ => {}
            }
            if let Some(uri) = line.get_uri() {
                let error = LineError::new(line, "expected an EXT-X-STREAM-INF tag before this URI");
                master
                    .variants
                    .push(Variant { tag: variant_tag.take().ok_or(error)?.clone(), uri_line_number: line.number });
                master.playlist_uris.push(uri);
            }
        }
        variant_tag.map_or(Ok(()), |line| Err(LineError::report_missing_uri(line)))?;
        let alternative_uris = master.alternatives.iter().filter_map(|line| line.find_attribute("URI"));
        master.playlist_uris.extend(alternative_uris.filter(|uri| !uri.is_empty()));
        Ok(Self { lines, ..master })
    }

    /// Returns all lines but those of the previews, of the other variants, and of the alternatives of only those.
    pub(super) fn select_lines(&self, variant: &Variant) -> Vec<Line> {
        let is_selected = |line: &&Line| match line.get_tag() {
            "EXT-X-STREAM-INF" => line.number == variant.tag.number,
            "EXT-X-MEDIA" => get_group(line).is_some_and(|(kind, id)| variant.tag.find_attribute(&kind) == Some(id)),
            _ if line.get_uri().is_some() => line.number == variant.uri_line_number,
            tag => !PREVIEW_TAGS.contains(&tag),
        };
        self.lines.iter().filter(is_selected).cloned().collect()
    }
}

/// Returns an alternative's type, which is the name of a variant's attribute, and its group ID, which is the value.
fn get_group(alternative: &Line) -> Option<(String, String)> {
    Some((alternative.find_attribute("TYPE")?.to_uppercase(), alternative.find_attribute("GROUP-ID")?))
}
