//! The values of a clip's details that have their own syntax.

use std::fmt;
use std::str::FromStr;

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::{Map, Value};
use xorcast_proto::Timestamp;

/// A time in RFC 3339, or `none`, which removes a clip's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ClipTime(pub Option<Timestamp>);

#[derive(Debug, thiserror::Error)]
#[error("the time is {0:?}; expected one with its UTC offset, such as 2030-05-31T18:00+02:00, or `none`")]
pub struct InvalidTime(String);

impl From<jiff::Timestamp> for ClipTime {
    fn from(time: jiff::Timestamp) -> Self {
        Self(Some(Timestamp(time.as_microsecond().max(0) as u64)))
    }
}

impl FromStr for ClipTime {
    type Err = InvalidTime;

    fn from_str(text: &str) -> Result<Self, InvalidTime> {
        if text.eq_ignore_ascii_case("none") {
            return Ok(Self(None));
        }
        text.parse::<jiff::Timestamp>().map(Self::from).map_err(|_| InvalidTime(text.chars().take(100).collect()))
    }
}

impl fmt::Display for ClipTime {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(time) = self.0 else { return formatter.write_str("none") };
        let time = i64::try_from(time.0).ok().and_then(|time| jiff::Timestamp::from_microsecond(time).ok());
        time.unwrap_or(jiff::Timestamp::MAX).fmt(formatter)
    }
}

impl TryFrom<String> for ClipTime {
    type Error = InvalidTime;

    fn try_from(text: String) -> Result<Self, InvalidTime> {
        text.parse()
    }
}

impl From<ClipTime> for String {
    fn from(time: ClipTime) -> Self {
        time.to_string()
    }
}

/// A JSON object for the app, which xorcast does not interpret.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClipMetadata(String);

#[derive(Debug, thiserror::Error)]
#[error("the metadata is not a JSON object: {0}")]
pub struct InvalidMetadata(serde_json::Error);

impl ClipMetadata {
    /// Returns the object as compact JSON.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0 == "{}"
    }
}

impl From<Map<String, Value>> for ClipMetadata {
    fn from(object: Map<String, Value>) -> Self {
        Self(Value::Object(object).to_string())
    }
}

impl FromStr for ClipMetadata {
    type Err = InvalidMetadata;

    fn from_str(text: &str) -> Result<Self, InvalidMetadata> {
        serde_json::from_str::<Map<_, _>>(text).map(Self::from).map_err(InvalidMetadata)
    }
}

/// The replicated log stores the text, so that every replica has the same bytes.
impl Serialize for ClipMetadata {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => serde_json::from_str::<Value>(&self.0).map_err(serde::ser::Error::custom)?.serialize(serializer),
            false => self.0.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for ClipMetadata {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => Map::deserialize(deserializer).map(Self::from),
            false => String::deserialize(deserializer).map(Self),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Subtitles {
    /// A BCP 47 tag.
    pub language: String,
    /// A WebVTT file.
    pub text: String,
}

xorcast_proto::define_schemas! {
    ClipTime => {"type": "string", "description": "A time in RFC 3339, or `none`."},
    ClipMetadata => {"type": "object"},
}
