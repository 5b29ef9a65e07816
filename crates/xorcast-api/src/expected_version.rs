//! The condition of a publication, and its two encodings.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;
use xorcast_proto::ContentId;

/// An untagged enum buffers its input, in up to 32 bytes for each byte of JSON.
const MAX_JSON_BYTES: usize = 4096;

/// What the catalog must have under a clip's ID when its publication commits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum ExpectedVersion {
    #[default]
    Any,
    /// 0 stands for a clip that is not in the catalog.
    Current(u32),
    /// The clip is not in the catalog, and no later version than this has been taken down.
    TakenDown(u32),
    /// The content IDs of the original and the low rendition. New segments or another low rendition change them.
    Contents(ContentId, Option<ContentId>),
}

#[derive(Serialize, Deserialize, schemars::JsonSchema)]
#[schemars(rename = "ExpectedVersion")]
#[serde(
    untagged,
    deny_unknown_fields,
    expecting = "expected a version number, or an object with `taken_down` or `content`"
)]
pub(crate) enum JsonVersion {
    Current(Option<u32>),
    TakenDown { taken_down: u32 },
    Contents { content: ContentId, low_content: Option<ContentId> },
}

impl From<Option<u32>> for ExpectedVersion {
    fn from(version: Option<u32>) -> Self {
        version.map_or(Self::Any, Self::Current)
    }
}

impl Serialize for ExpectedVersion {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let version = match *self {
            _ if !serializer.is_human_readable() => return Self::serialize(self, serializer),
            Self::Any => JsonVersion::Current(None),
            Self::Current(version) => JsonVersion::Current(Some(version)),
            Self::TakenDown(taken_down) => JsonVersion::TakenDown { taken_down },
            Self::Contents(content, low_content) => JsonVersion::Contents { content, low_content },
        };
        version.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ExpectedVersion {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let value = Box::<RawValue>::deserialize(deserializer)?;
        let byte_count = value.get().len();
        if byte_count > MAX_JSON_BYTES {
            return Err(D::Error::custom(format_args!(
                "the value has {byte_count} bytes; the limit is {MAX_JSON_BYTES}"
            )));
        }
        Ok(match JsonVersion::deserialize(&*value).map_err(D::Error::custom)? {
            JsonVersion::Current(version) => version.into(),
            JsonVersion::TakenDown { taken_down } => Self::TakenDown(taken_down),
            JsonVersion::Contents { content, low_content } => Self::Contents(content, low_content),
        })
    }
}

#[cfg(test)]
mod tests {
    use xorcast_proto::ContentId;
    use xorcast_proto::wire::{decode_message, encode_message};

    use super::ExpectedVersion::{self, Any, Contents, Current, TakenDown};

    #[test]
    fn encodings_extend_those_of_an_optional_number() {
        for (text, expected) in [
            ("null", Any),
            ("3", Current(3)),
            (r#"{"taken_down":3}"#, TakenDown(3)),
            (r#"{"content":3,"low_content":4}"#, Contents(ContentId(3), Some(ContentId(4)))),
        ] {
            assert_eq!(serde_json::from_str::<ExpectedVersion>(text).unwrap(), expected);
            assert_eq!(serde_json::to_string(&expected).unwrap(), text);
        }
        assert!(serde_json::from_str::<ExpectedVersion>(r#"{"takenDown":3}"#).is_err());
        assert_eq!(decode_message::<ExpectedVersion>(&encode_message(&Some(3u32))).unwrap(), Current(3));
    }

    #[test]
    fn long_value_is_rejected_before_it_is_buffered() {
        let error = serde_json::from_str::<ExpectedVersion>(&format!("[{}0]", "0,".repeat(10_000))).unwrap_err();
        assert!(error.to_string().contains("the value has 20003 bytes"), "{error}");
    }
}
