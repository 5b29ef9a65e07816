//! A workload's phone IDs are signed or unsigned 64-bit integers; the nodes' IDs are unsigned.
//!
//! The nodes get the two's complement of a negative ID. Files and reports have the workload's own text.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use xorcast_csv::Field;
use xorcast_proto::PhoneId;

/// A phone ID that was parsed from a workload, a result file or an option.
#[derive(Clone, Copy, Debug)]
pub struct ParsedPhoneId(pub PhoneId);

impl Field for ParsedPhoneId {
    const EXPECTED: &'static str = "an integer from -9223372036854775808 to 18446744073709551615 in plain digits";

    fn parse_text(text: &str, allows_decimal_comma: bool) -> Option<Self> {
        let parse_magnitude = |digits| u64::parse_text(digits, allows_decimal_comma);
        let id = match text.strip_prefix('-') {
            Some(digits) => 0i64.checked_sub_unsigned(parse_magnitude(digits)?)?.cast_unsigned(),
            None => parse_magnitude(text)?,
        };
        Some(Self(PhoneId(id)))
    }
}

impl std::str::FromStr for ParsedPhoneId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Self::parse_text(text, false).ok_or_else(|| format!("the phone ID is {text:?}; expected {}", Self::EXPECTED))
    }
}

pub(crate) fn deserialize_phone_id<'de, D: Deserializer<'de>>(deserializer: D) -> Result<PhoneId, D::Error> {
    <&str>::deserialize(deserializer)?.parse().map(|ParsedPhoneId(id)| id).map_err(D::Error::custom)
}

/// The text of each ID that phones.csv writes with a sign or with leading zeros. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PhoneLabels(Arc<FxHashMap<PhoneId, String>>);

/// A phone ID as the workload writes it.
#[derive(Clone, Copy, Serialize)]
#[serde(untagged)]
pub enum PhoneLabel<'a> {
    Number(PhoneId),
    Text(&'a str),
}

impl PhoneLabels {
    pub fn get_label(&self, id: PhoneId) -> PhoneLabel<'_> {
        self.0.get(&id).map_or(PhoneLabel::Number(id), |text| PhoneLabel::Text(text))
    }

    /// `text` is a field that parses as `id`. Digit grouping and the suffix `.0` are not kept.
    pub(crate) fn insert_label(&mut self, id: PhoneId, text: &str) {
        let label = match text.parse::<i128>() {
            Ok(_) if text != id.to_string() => text.to_owned(),
            Err(_) if text.starts_with('-') => id.0.cast_signed().to_string(),
            _ => return,
        };
        Arc::make_mut(&mut self.0).insert(id, label);
    }
}

impl std::fmt::Display for PhoneLabel<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Number(id) => id.fmt(formatter),
            Self::Text(text) => text.fmt(formatter),
        }
    }
}
