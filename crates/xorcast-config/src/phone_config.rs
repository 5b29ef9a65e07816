//! The configuration as a phone reads it. An app outlives server releases, so it skips what it does not know.
//!
//! A later release may add keys, schemes and forms of advertised addresses, and widen the range of any key that phones do not use.

use serde::de::value::{MapDeserializer, SeqDeserializer};
use serde::de::{Deserializer, IntoDeserializer, Visitor};
use toml::Value;
use xorcast_proto::{Scheme, VenueParameters};

use crate::{AdvertisedAddress, ClusterConfig, ConfigError, parse_toml, redact_secrets, validate_config};

impl ClusterConfig {
    /// Like [`Self::parse`], but also accepts the configuration of a later release.
    pub fn parse_for_phone(text: &str) -> Result<Self, ConfigError> {
        let mut table: toml::Table = parse_toml(text, |_| Ok(()))?;
        let scheme = table.get_mut("venue").and_then(|venue| venue.get_mut("scheme"));
        if let Some(scheme) = scheme.filter(|scheme| Value::clone(scheme).try_into::<Scheme>().is_err()) {
            *scheme = Scheme::default().as_str().into();
        }
        let lists = table.get_mut("advertised").and_then(Value::as_table_mut).into_iter().flatten();
        for addresses in lists.filter_map(|(_, list)| list.as_array_mut()) {
            addresses.retain(|address| address.clone().try_into::<AdvertisedAddress>().is_ok());
        }
        let config = read_known_keys(table)?;
        validate_config(&Self { venue: select_phone_parameters(&config.venue), ..config.clone() })?;
        Ok(config)
    }

    /// Like [`Self::parse`], for the text of another server. During an upgrade, that can have further keys, but only at
    /// their defaults.
    pub fn parse_known_keys(text: &str) -> Result<Self, ConfigError> {
        let config = read_known_keys(parse_toml(text, |_| Ok(()))?)?;
        validate_config(&config)?;
        Ok(config)
    }
}

fn read_known_keys(table: toml::Table) -> Result<ClusterConfig, ConfigError> {
    serde_path_to_error::deserialize(KnownKeys(table.into())).map_err(|error| {
        ConfigError::Syntax(format!("key `{}`: {}", error.path(), redact_secrets(error.inner().message())))
    })
}

/// Returns the parameters of `venue` that phones use, with valid values for the others.
fn select_phone_parameters(venue: &VenueParameters) -> VenueParameters {
    VenueParameters {
        deadline_s: venue.deadline_s,
        cell_count: venue.cell_count,
        typical_quota_bytes: venue.typical_quota_bytes,
        bus_mbit_s: venue.bus_mbit_s,
        origin_mbit_s: venue.origin_mbit_s,
        channel_mbit_s: venue.channel_mbit_s,
        control_rtt_ms: venue.control_rtt_ms,
        tolerated_stall_s: venue.tolerated_stall_s,
        geometry: venue.geometry,
        tolerated_cell_outages: 0,
        ..VenueParameters::reference(1)
    }
}

/// Gives each struct only the keys that it declares, so `deny_unknown_fields` has no effect.
struct KnownKeys(Value);

impl<'de> Deserializer<'de> for KnownKeys {
    type Error = toml::de::Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Self::Error> {
        match self.0 {
            Value::Table(table) => {
                visitor.visit_map(MapDeserializer::new(table.into_iter().map(|(key, value)| (key, Self(value)))))
            }
            Value::Array(values) => visitor.visit_seq(SeqDeserializer::new(values.into_iter().map(Self))),
            value => value.deserialize_any(visitor),
        }
    }

    fn deserialize_struct<V: Visitor<'de>>(
        mut self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Self::Error> {
        if let Value::Table(table) = &mut self.0 {
            table.retain(|key, _| fields.contains(&key));
        }
        self.deserialize_any(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Self::Error> {
        visitor.visit_some(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Self::Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Self::Error> {
        self.0.deserialize_enum(name, variants, visitor)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf unit unit_struct seq tuple tuple_struct
        map identifier ignored_any
    }
}

impl IntoDeserializer<'_, toml::de::Error> for KnownKeys {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::create_example_config;

    #[test]
    fn only_a_phone_skips_unknown_keys_tables_and_schemes() {
        let config = ClusterConfig { replicas_per_phone: Some(2), ..create_example_config(3, 2) };
        let extend_table =
            |line: &str| format!("{line}\n{}", if line.starts_with('[') { "later = [1, 2]\n" } else { "" });
        let text: String = config.to_toml().replace("\"coded\"", "\"later\"").lines().map(extend_table).collect();
        let text = format!("later = true\n{text}\n[[access_points]]\nrate = 1.5\n");
        assert_eq!(ClusterConfig::parse_for_phone(&text).unwrap(), config);
        assert!(ClusterConfig::parse(&text).is_err());
    }

    #[test]
    fn phone_validates_only_the_keys_that_it_uses() {
        let text = create_example_config(3, 2).to_toml();
        let parse_edited = |old, new| ClusterConfig::parse_for_phone(&text.replace(old, new));
        assert!(parse_edited("phones_per_cell = 1000", "phones_per_cell = 1000000").is_ok());
        for invalid_line in ["deadline_s = -1", "deadline_s = true"] {
            let error = parse_edited("deadline_s = 20.0", invalid_line).unwrap_err().to_string();
            assert!(error.contains("venue.deadline_s"), "{error}");
        }
    }
}
