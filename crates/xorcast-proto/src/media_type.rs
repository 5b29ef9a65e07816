//! The formats that a clip's file can have.

use serde::{Deserialize, Serialize};

/// What a file is to a fan. A new version of a clip normally has the kind of the previous one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MediaKind {
    Video,
    Audio,
    Image,
    Playlist,
    Subtitles,
    Opaque,
}

macro_rules! define_media_types {
    ($($(#[$attribute:meta])* $name:ident = $text:literal, $kind:ident, $extensions:expr;)*) => {
        /// The replicated state and the phones store a variant's index: append new variants.
        ///
        /// No variant is a format in which a browser runs scripts, so a clip cannot act as a page of the gateway.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, strum::FromRepr)]
        pub enum MediaType {
            $($(#[$attribute])* #[serde(rename = $text)] $name,)*
        }

        impl MediaType {
            const ALL: &[Self] = &[$(Self::$name),*];

            /// Returns the value of a `Content-Type` header.
            pub fn as_str(self) -> &'static str {
                match self {
                    $(Self::$name => $text,)*
                }
            }

            pub fn get_kind(self) -> MediaKind {
                match self {
                    $(Self::$name => MediaKind::$kind,)*
                }
            }

            fn list_extensions(self) -> &'static [&'static str] {
                match self {
                    $(Self::$name => &$extensions,)*
                }
            }
        }
    };
}

define_media_types! {
    /// Any other content.
    #[default]
    Opaque = "application/octet-stream", Opaque, ["bin"];
    Mp4 = "video/mp4", Video, ["mp4", "m4v", "3gp", "3g2", "f4v", "ismv"];
    QuickTime = "video/quicktime", Video, ["mov", "qt"];
    /// Fragments whose `moov` box is in another file.
    Mp4Segment = "video/iso.segment", Video, ["m4s", "cmfv"];
    MpegTs = "video/mp2t", Video, ["ts", "mts", "m2ts"];
    WebM = "video/webm", Video, ["webm"];
    Matroska = "video/matroska", Video, ["mkv"];
    Mp4Audio = "audio/mp4", Audio, ["m4a", "cmfa"];
    Aac = "audio/aac", Audio, ["aac"];
    Mp3 = "audio/mpeg", Audio, ["mp3"];
    HlsPlaylist = "application/vnd.apple.mpegurl", Playlist, ["m3u8", "m3u"];
    WebVtt = "text/vtt", Subtitles, ["vtt", "webvtt"];
    Jpeg = "image/jpeg", Image, ["jpg", "jpeg"];
    Png = "image/png", Image, ["png"];
    Gif = "image/gif", Image, ["gif"];
    WebP = "image/webp", Image, ["webp"];
    Avif = "image/avif", Image, ["avif"];
    Heif = "image/heif", Image, ["heic", "heif"];
}

crate::impl_value_enum!(MediaType, Opaque);

impl MediaType {
    /// Returns the usual file extension, without a dot.
    pub fn get_extension(self) -> &'static str {
        self.list_extensions()[0]
    }

    /// Returns the type that the extension of `path` suggests, or else [`Self::Opaque`].
    pub fn from_path(path: &std::path::Path) -> Self {
        path.extension().and_then(|extension| Self::from_extension(extension.to_str()?)).unwrap_or_default()
    }

    /// Returns the type that a file extension suggests, in any letter case.
    pub fn from_extension(extension: &str) -> Option<Self> {
        let is_listed = |other: &&str| other.eq_ignore_ascii_case(extension);
        Self::ALL.iter().copied().find(|media_type| media_type.list_extensions().iter().any(is_listed))
    }
}

impl std::fmt::Display for MediaType {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.as_str())
    }
}
