//! What the checks know about one file.

use std::time::Duration;

use xorcast_api::Clip;
use xorcast_media::{ContentClass, FileFacts};
use xorcast_proto::{Hash, MediaKind, MediaType};

#[derive(Clone, Debug, Default)]
pub struct FileSummary {
    /// For messages.
    pub name: String,
    pub clip_hash: Hash,
    pub size_bytes: u64,
    /// The type that the extension suggests.
    pub named_type: MediaType,
    /// The duration of the file's manifest. Unlike that of `facts`, it can be the editor's word.
    pub duration: Option<Duration>,
    pub facts: FileFacts,
    /// The files of an HLS video can lack a proven end, although their archive has one.
    pub member_truncation: Option<PossibleTruncation>,
}

/// A file that does not prove its end.
#[derive(Clone, Debug)]
pub struct PossibleTruncation {
    /// Names the file, and what it lacks.
    pub cause: String,
    /// The time for which there is media, if it can be measured.
    pub duration: Option<Duration>,
}

impl FileSummary {
    /// Without `facts`, the result has only what the catalog states.
    pub fn for_stored_clip(clip: &Clip, facts: Option<FileFacts>) -> Self {
        let mut facts = facts.unwrap_or_default();
        // A publication need not state a type.
        if clip.media_type != MediaType::Opaque {
            facts.media_type = clip.media_type;
        }
        Self {
            clip_hash: clip.clip_hash,
            size_bytes: clip.size_bytes,
            named_type: clip.named_type.unwrap_or_default(),
            duration: clip.duration_s.and_then(|duration_s| Duration::try_from_secs_f64(duration_s).ok()),
            facts,
            ..Self::default()
        }
    }

    pub(crate) fn find_possible_truncation(&self) -> Option<PossibleTruncation> {
        let unproven_end = (!self.facts.has_proven_end).then(|| PossibleTruncation {
            cause: format!("{} may be truncated: it does not prove its end", self.name),
            duration: self.facts.duration,
        });
        self.member_truncation.clone().or(unproven_end)
    }

    /// Returns whether the file is a video of a format whose layout is read.
    pub fn is_read_video(&self) -> bool {
        get_kind(self.facts.media_type) == MediaKind::Video && self.facts.content != ContentClass::AudioOnly
    }

    /// Content that was recognized must stay of its kind. The extension stands in for the type of opaque content.
    pub(crate) fn has_kind_of(&self, other: &Self) -> bool {
        let get_likely_kind = |file: &Self| {
            get_kind(if file.facts.media_type == MediaType::Opaque { file.named_type } else { file.facts.media_type })
        };
        match (other.facts.media_type, [self, other].map(get_likely_kind)) {
            (MediaType::Opaque, kinds) => kinds[0] == kinds[1] || kinds.contains(&MediaKind::Opaque),
            (recognized, _) => get_kind(self.facts.media_type) == get_kind(recognized),
        }
    }

    /// Returns what the file is instead, if `other` is a video and the file is known to be none. Audio can stand in for
    /// an unread video, because an Ogg or ASF file can be audio too.
    pub(crate) fn describe_missing_video(&self, other: &Self) -> Option<&'static str> {
        match (self.facts.content, self.facts.media_type.get_kind()) {
            (ContentClass::AudioOnly, _) => other.is_read_video().then_some("only audio"),
            _ if other.facts.content != ContentClass::UnreadVideo => None,
            (ContentClass::Text, _) => Some("text"),
            (ContentClass::Zeros, _) => Some("content that starts with zeros"),
            (_, MediaKind::Image | MediaKind::Subtitles) => Some(self.facts.media_type.as_str()),
            _ => None,
        }
    }

    pub(crate) fn format_type(&self) -> String {
        match (self.facts.media_type, self.named_type) {
            (MediaType::Opaque, MediaType::Opaque) => "content of no known format".to_owned(),
            (MediaType::Opaque, named) => format!("content of no known format, named .{}", named.get_extension()),
            (media_type, _) => media_type.to_string(),
        }
    }
}

fn get_kind(media_type: MediaType) -> MediaKind {
    match media_type.get_kind() {
        MediaKind::Playlist => MediaKind::Video,
        kind => kind,
    }
}
