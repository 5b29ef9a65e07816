//! The bodies of the catalog's endpoints. The replicated log stores the requests.

use bytes::Bytes;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use xorcast_proto::{
    ClipError, ContentId, Hash, MAX_METADATA_BYTES, Manifest, MediaType, Signed, validate_subtitles, validate_title,
};

use crate::{ClipMetadata, ClipTime, Subtitles};

/// The path at which an origin takes encoding hashes, restarts their retention times, and returns those that it stores.
pub const RETENTION_PATH: &str = "/v1/retention";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Publication {
    pub clip_id: String,
    /// If it describes the file of the current version, the clip keeps that version and its segments.
    pub manifest: Signed<Manifest>,
    /// `None` keeps the clip's last weight, and gives a new clip the catalog's mean weight.
    #[serde(default)]
    pub forecast_weight: Option<f64>,
    #[serde(default)]
    pub details: ClipDetails,
    #[serde(default)]
    #[schemars(with = "crate::expected_version::JsonVersion")]
    pub expected_version: crate::ExpectedVersion,
}

/// An origin answers 200 here if the token may upload, and its disk has not stalled.
pub const UPLOAD_CHECK_PATH: &str = "/v1/upload-permission";
/// An origin's endpoint for a publication in one request.
pub const PUBLICATIONS_PATH: &str = "/v1/publications/{clip_id}";

/// The query of a publication in one request, whose body is the file. The fields are the command's options.
#[derive(Clone, Debug, Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct UploadQuery {
    pub title: Option<String>,
    pub forecast_weight: Option<f64>,
    /// For a file that states none: seconds, `M:SS` or `H:MM:SS`.
    pub duration: Option<String>,
    /// A JSON object.
    pub metadata: Option<String>,
    pub available_from: Option<ClipTime>,
    pub expires_at: Option<ClipTime>,
    pub allow_shorter: bool,
    pub allow_type_change: bool,
    pub allow_single_copy: bool,
    /// Leaves a video without a poster and a low rendition.
    pub no_generate: bool,
}

/// The response to a publication in one request.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct UploadResult {
    pub clip: Clip,
    pub warnings: Vec<String>,
}

/// The query of a request that is one of several, which commit all of their clips or none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct BatchPart {
    /// Random, and equal in all parts.
    pub batch_id: u64,
    /// Counted from 0.
    pub part_index: u32,
    /// The last part commits the batch, and gets the clips of all parts. Any other is only stored, and gets none.
    pub is_last: bool,
}

/// Like [`crate::RETENTION_PATH`], but the origin first copies the files that it lacks from the others.
pub const COPIES_PATH: &str = "/v1/copies";
/// With several origins, a publication succeeds only if it survives the loss of one.
pub const MIN_COPY_COUNT: usize = 2;
/// With the value `true`, a publication or an update needs only one stored copy of each file.
pub const SINGLE_COPY_HEADER: &str = "xorcast-allow-single-copy";
/// With the value `true`, it sets [`Overrides::allows_shorter`].
pub const ALLOW_SHORTER_HEADER: &str = "xorcast-allow-shorter";
/// With the value `true`, it sets [`Overrides::allows_type_change`].
pub const ALLOW_TYPE_CHANGE_HEADER: &str = "xorcast-allow-type-change";

/// The replacements that the editor has confirmed. They apply to all clips of a request or batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Overrides {
    /// A file that does not prove its end may replace a longer one.
    pub allows_shorter: bool,
    /// A file may replace another kind of content.
    pub allows_type_change: bool,
}

impl Overrides {
    pub const ALL: Self = Self { allows_shorter: true, allows_type_change: true };
}

/// A change to a stored version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ClipUpdate {
    pub clip_id: String,
    /// The update is refused unless this is the current version.
    pub version: u32,
    /// The same file with other segments. Phones replace their pieces of it.
    #[serde(default)]
    pub manifest: Option<Signed<Manifest>>,
    #[serde(default)]
    pub details: ClipDetails,
}

/// `None` changes nothing. A new version inherits the title, a poster that is not generated, the metadata and the times.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ClipDetails {
    pub media_type: Option<MediaType>,
    /// The type that the file's extension suggests.
    pub named_type: Option<MediaType>,
    /// An empty title removes it.
    pub title: Option<String>,
    pub poster: Option<Poster>,
    pub low_rendition: Option<LowRendition>,
    /// `low_rendition` can only give the current low rendition's file other segments. Another file is ignored.
    pub keeps_low_file: bool,
    /// Replaces all of the version's subtitles.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub subtitles: Option<Vec<Subtitles>>,
    /// An empty object removes it.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "crate::deserialize_new_metadata")]
    pub metadata: Option<ClipMetadata>,
    /// Until then, the clip is placed, but neither listed nor played.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub available_from: Option<ClipTime>,
    /// The clip is then taken down.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<ClipTime>,
}

impl ClipDetails {
    /// Checks the title, the subtitles and the metadata.
    pub fn validate_texts(&self) -> Result<(), ClipError> {
        self.title.as_deref().map_or(Ok(()), validate_title)?;
        validate_subtitles(
            self.subtitles.as_deref().unwrap_or_default().iter().map(|file| (&*file.language, &*file.text)),
        )?;
        match self.metadata.as_ref().map_or(0, |metadata| metadata.as_str().len()) {
            0..=MAX_METADATA_BYTES => Ok(()),
            byte_count => Err(ClipError::MetadataTooLarge(byte_count)),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Poster {
    pub media_type: MediaType,
    #[serde(with = "base64_in_json")]
    #[schemars(with = "String")]
    pub data: Bytes,
}

impl Poster {
    /// A JPEG comment segment that ends a generated poster's image, before the end marker (journal/generated-files.md).
    pub const GENERATED_MARK: &[u8] = b"\xff\xfe\x00\x16generated by xorcast";
    const JPEG_END_MARKER: &[u8] = b"\xff\xd9";

    /// Returns whether the poster is a frame that no editor has chosen.
    pub fn is_generated(&self) -> bool {
        self.strip_generated_mark().is_some()
    }

    /// Changes only a JPEG file.
    pub fn add_generated_mark(self) -> Self {
        let Some(image) = self.data.strip_suffix(Self::JPEG_END_MARKER) else { return self };
        Self { data: [image, Self::GENERATED_MARK, Self::JPEG_END_MARKER].concat().into(), ..self }
    }

    pub fn remove_generated_mark(self) -> Self {
        let Some(image) = self.strip_generated_mark() else { return self };
        Self { data: [image, Self::JPEG_END_MARKER].concat().into(), ..self }
    }

    fn strip_generated_mark(&self) -> Option<&[u8]> {
        self.data.strip_suffix(Self::JPEG_END_MARKER)?.strip_suffix(Self::GENERATED_MARK)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct LowRendition {
    pub manifest: Signed<Manifest>,
    #[serde(default)]
    pub media_type: MediaType,
}

/// The current version of a clip.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Clip {
    pub clip_id: String,
    pub version: u32,
    pub content: ContentId,
    pub size_bytes: u64,
    #[serde(with = "hex")]
    #[schemars(with = "String")]
    pub clip_hash: Hash,
    /// The name of the clip at the origins. It equals `clip_hash` if the clip has no segments.
    #[serde(with = "hex")]
    #[schemars(with = "String")]
    pub encoding_hash: Hash,
    pub forecast_weight: f64,
    /// The fraction of the clip that the allocation assigns to a phone with the typical quota.
    pub stored_fraction: f64,
    /// Phones with a committed placement record of this version.
    pub holder_count: usize,
    pub media_type: MediaType,
    /// `None` if the publication did not state it.
    pub named_type: Option<MediaType>,
    /// `None` for content that is one segment without a duration.
    pub duration_s: Option<f64>,
    pub title: Option<String>,
    pub poster_bytes: Option<usize>,
    /// The poster is a frame of this version, so the next version does not inherit it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_generated_poster: bool,
    /// It has the original's `clip_id`, `version` and `forecast_weight`.
    pub low_rendition: Option<Box<Clip>>,
    #[serde(default)]
    pub subtitle_languages: Vec<String>,
    #[serde(default)]
    pub metadata: Option<ClipMetadata>,
    #[serde(default)]
    pub available_from: Option<ClipTime>,
    #[serde(default)]
    pub expires_at: Option<ClipTime>,
    /// The coordinator has not yet reached `available_from`.
    #[serde(default)]
    pub is_embargoed: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Forecast {
    pub clip_id: String,
    pub forecast_weight: f64,
}

mod base64_in_json {
    use base64::prelude::{BASE64_STANDARD, Engine};
    use bytes::Bytes;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(data: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            BASE64_STANDARD.encode(data).serialize(serializer)
        } else {
            data.serialize(serializer)
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
        if deserializer.is_human_readable() {
            BASE64_STANDARD.decode(String::deserialize(deserializer)?).map(Bytes::from).map_err(D::Error::custom)
        } else {
            Bytes::deserialize(deserializer)
        }
    }
}
