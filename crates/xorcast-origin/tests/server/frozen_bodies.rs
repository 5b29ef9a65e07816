//! JSON bodies as the servers of release 0.5.0 send them. Never change one: give a new field a default instead.

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use xorcast_cluster::RadioReport;
use xorcast_origin_client::{Inspection, InspectionQuery};
use xorcast_origin_core::ShareVote;

fn contains_fields(actual: &Value, expected: &Value) -> bool {
    match expected {
        Value::Object(fields) => fields.iter().all(|(key, field)| contains_fields(&actual[key], field)),
        Value::Array(items) => items.iter().enumerate().all(|(index, item)| contains_fields(&actual[index], item)),
        _ => actual == expected,
    }
}

/// A type with defaults would also read a body whose fields it ignores.
fn assert_fields_are_read<T: Serialize + DeserializeOwned>(body: Value) {
    let actual = serde_json::to_value(serde_json::from_value::<T>(body.clone()).unwrap()).unwrap();
    assert!(contains_fields(&actual, &body), "{body} is read as {actual}");
}

#[test]
fn frozen_bodies_are_read() {
    let (duration, backlog) = (json!({"secs": 1, "nanos": 2}), json!({"usable_rate": 9, "required_rate": 8}));
    let request = json!({"origin_index": 1, "started_at": 2, "sent_at": 3,
        "cap": {"bytes_per_second": 4, "config_revision": 5},
        "claim": {"claimed_shares": 7, "held_shares": 3, "max_share_count": 6, "demand": [backlog, backlog, backlog, backlog]}});
    assert_fields_are_read::<ShareVote>(json!({"granted_shares": 3, "requests": [[duration, request]]}));

    assert_fields_are_read::<InspectionQuery>(json!({"encoding_hash": "aa", "named_type": "video/mp4"}));
    let facts = json!({"media_type": "video/mp4", "content": "audio_only", "duration": duration,
        "duration_with_gaps": null, "has_proven_end": true});
    assert_fields_are_read::<Vec<Inspection>>(json!([{"facts": facts}, {"invalid": "truncated"}, "missing"]));
    assert_fields_are_read::<RadioReport>(json!({"radio_index": 1, "certificate": "a", "signature": "b"}));
}
