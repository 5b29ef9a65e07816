//! The values of a clip's details that have their own syntax.

use std::fmt;
use std::str::FromStr;

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;
use serde_json::{Map, Value};
use xorcast_proto::{MAX_METADATA_BYTES, Timestamp};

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

/// A listing adds levels, and JSON parsers limit them, such as to 128.
const MAX_METADATA_DEPTH: usize = 100;
/// Limit on the text with its white space and escapes. A parsed value takes up to 32 bytes for each byte of it.
const MAX_METADATA_TEXT_BYTES: usize = 32 * MAX_METADATA_BYTES;
/// serde_json's `Value` gives a key with this prefix another meaning.
const RESERVED_KEY_PREFIX: &str = "$serde_json::private::";

#[derive(Debug, thiserror::Error)]
pub enum InvalidMetadata {
    #[error("the metadata is not a JSON object: {0}")]
    Syntax(#[from] serde_json::Error),
    #[error("the metadata has the integer {0:.100}, which an app would get rounded; expected 64 bits, or a string")]
    LargeInteger(String),
    #[error("the metadata has a string that starts with the reserved {RESERVED_KEY_PREFIX:?}")]
    ReservedKey,
    #[error("the metadata has more than {MAX_METADATA_DEPTH} levels")]
    TooDeep,
    #[error("the metadata has {0} bytes; the limit is {MAX_METADATA_BYTES} as compact JSON")]
    TooLarge(usize),
}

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
        if text.len() > MAX_METADATA_TEXT_BYTES {
            return Err(InvalidMetadata::TooLarge(text.len()));
        }
        check_json_tokens(serde_json::from_str::<&RawValue>(text)?.get())?;
        Ok(serde_json::from_str::<Map<_, _>>(text)?.into())
    }
}

/// Fails if a `Value` would not be what the valid JSON `text` states.
fn check_json_tokens(mut text: &str) -> Result<(), InvalidMetadata> {
    let mut depth = 0;
    while let Some(first) = text.chars().next() {
        let mut token_bytes = first.len_utf8();
        match first {
            '{' | '[' if depth == MAX_METADATA_DEPTH => return Err(InvalidMetadata::TooDeep),
            '{' | '[' => depth += 1,
            '}' | ']' => depth -= 1,
            '"' => {
                let mut strings = serde_json::Deserializer::from_str(text).into_iter::<String>();
                if strings.next().transpose()?.is_some_and(|string| string.starts_with(RESERVED_KEY_PREFIX)) {
                    return Err(InvalidMetadata::ReservedKey);
                }
                token_bytes = strings.byte_offset();
            }
            '-' | '0'..='9' => {
                token_bytes = text.find([',', '}', ']']).unwrap_or(text.len());
                let number = text[..token_bytes].trim_end();
                if !number.contains(['.', 'e', 'E']) && number.parse::<i64>().is_err() && number.parse::<u64>().is_err()
                {
                    return Err(InvalidMetadata::LargeInteger(number.to_owned()));
                }
            }
            _ => {}
        }
        text = &text[token_bytes..];
    }
    Ok(())
}

/// The replicated log stores the text, so that every replica has the same bytes. JSON gets it verbatim, so that the
/// depth of a stored value cannot fail a listing.
impl Serialize for ClipMetadata {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => {
                serde_json::from_str::<&RawValue>(&self.0).map_err(serde::ser::Error::custom)?.serialize(serializer)
            }
            false => self.0.serialize(serializer),
        }
    }
}

/// Takes a stored value of any depth. A write has the checks of [`deserialize_new_metadata`].
impl<'de> Deserialize<'de> for ClipMetadata {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => Box::<RawValue>::deserialize(deserializer).map(|json| Self(json.get().to_owned())),
            false => String::deserialize(deserializer).map(Self),
        }
    }
}

/// Checks the metadata of a request, but not that of the replicated log.
pub(crate) fn deserialize_new_metadata<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<ClipMetadata>, D::Error> {
    let is_request = deserializer.is_human_readable();
    match Option::<ClipMetadata>::deserialize(deserializer)? {
        Some(metadata) if is_request => metadata.0.parse().map(Some).map_err(serde::de::Error::custom),
        metadata => Ok(metadata),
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Clip, ClipDetails};

    fn parse_request(metadata: &str) -> Result<String, String> {
        let details = serde_json::from_str::<ClipDetails>(&format!(r#"{{"metadata": {metadata}}}"#));
        Ok(details.map_err(|error| error.to_string())?.metadata.unwrap().0)
    }

    #[test]
    fn metadata_is_stored_as_given_or_refused() {
        let text = r#"{"a":[985.6906946328695,18446744073709551615,-1,true],"b":"\"[ 12345678901234567890123"}"#;
        assert_eq!(parse_request(text).unwrap(), text);
        let deep_text = format!(r#"{{"a": {}{}}}"#, "[".repeat(100), "]".repeat(100));
        for (text, cause) in [
            (r#"{"a": [12345678901234567890123 ]}"#, "12345678901234567890123"),
            (r#"{"a": {"b": 1, "\u0024serde_json::private::RawValue": "[]"}}"#, "reserved"),
            (&deep_text, "100 levels"),
            (&format!(r#"{{"a":[{}0]}}"#, "0,".repeat(50_000)), "has 100009 bytes"),
            ("[]", "not a JSON object"),
        ] {
            let error = parse_request(text).unwrap_err();
            assert!(error.contains(cause), "{error}");
        }
    }

    #[test]
    fn stored_metadata_of_any_depth_is_listed() {
        let metadata = Some(ClipMetadata(format!(r#"{{"a":{}{}}}"#, "[".repeat(180), "]".repeat(180))));
        let clip = Clip { metadata, ..Clip::default() };
        assert_eq!(serde_json::from_str::<Clip>(&serde_json::to_string(&clip).unwrap()).unwrap(), clip);
    }
}
