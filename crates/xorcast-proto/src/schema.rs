//! The JSON schemas of the types that the HTTP API's bodies contain.

use crate::{
    CellId, ChannelId, ContentId, Manifest, MediaType, PhoneId, Playback, ReleaseVersion, ReplicaIndex, Role, Signed,
    Timestamp,
};

/// Implements `JsonSchema` for each type, with its literal schema.
#[macro_export]
macro_rules! define_schemas {
    ($($name:ty => $schema:tt),* $(,)?) => {$(
        impl schemars::JsonSchema for $name {
            fn schema_name() -> std::borrow::Cow<'static, str> {
                stringify!($name).into()
            }

            fn inline_schema() -> bool {
                true
            }

            fn json_schema(_: &mut schemars::SchemaGenerator) -> schemars::Schema {
                schemars::json_schema!($schema)
            }
        }
    )*};
}

define_schemas! {
    CellId => {"type": "integer", "minimum": 0},
    ChannelId => {"type": "integer", "format": "uint64", "minimum": 0},
    ContentId => {"type": "integer", "minimum": 0},
    PhoneId => {"type": "integer", "format": "uint64", "minimum": 0},
    ReplicaIndex => {"type": "integer", "minimum": 0},
    ReleaseVersion => {"type": "string"},
    Role => {"type": "integer", "minimum": 0},
    Timestamp => {"type": "integer", "format": "uint64", "description": "Microseconds since the Unix epoch."},
    MediaType => {"type": "string", "description": "A media type, such as video/mp4."},
    Playback => {"type": "object", "description": "A file's segments. Pass it on unchanged."},
    Signed<Manifest> => {"type": "object", "description": "An origin's response to an upload. Pass it on unchanged."},
}
