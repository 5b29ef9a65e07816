//! During an upgrade, a server reads the JSON of an earlier one. Never edit these bodies, which are those of protocol
//! version 5: give a new field a default instead.

use serde_json::from_str;
use xorcast_api::{OriginClip, OriginPolicy, OriginReport, Phase};
use xorcast_rollout::NodeReport;

#[test]
fn bodies_of_protocol_version_5_are_read() {
    let policy = r#"{"applied_log_index": 303, "phase": "live", "revoked_token_ids": [7],
        "unconfirmed_restore_time": null, "write_revision": 12}"#;
    assert_eq!(from_str::<OriginPolicy>(policy).unwrap().phase, Phase::Live);

    let clip = r#"{"clip_id": "goal", "content": 0, "size_bytes": 1076979, "forecast_weight": 1.0,
        "encoding_hash": "d13641e146f4ec81cb5930aaa4ccbc7a8047d5ddabd4b68ef78657ee63971589"}"#;
    assert_eq!(from_str::<OriginClip>(clip).unwrap().size_bytes, 1_076_979);

    let report = r#"{"origin_index": 1, "missing_contents": [3]}"#;
    assert_eq!(from_str::<OriginReport>(report).unwrap().origin_index, 1);

    let node = r#"{"version": "0.4.0", "protocol_version": 5, "command_level": 0, "config_revision": 0, "needs_restart":
        false, "latest_config": "", "timestamp": 1799579680259715, "system_clock_offset_s": 7e-06,
        "is_clock_confirmed": false, "agreeing_origin_count": 0, "is_ready": true, "started_at":
        1799579443609911, "is_admission_paused": false, "token_id": 1460392022878575, "token_key":
        "34ecfe343e0a0851c6442913069ad2bb30c00ec697da53406435e382f451f2bf", "connected_replicas": [],
        "is_origin_alive": [], "archive_fault": null, "abandoned_logs": [], "applied_log_index": 0,
        "log_write_s": 0.0, "disk_fault": null, "reached_at": 1799579547091713, "failover_times": [null, null]}"#;
    assert!(from_str::<NodeReport>(node).unwrap().is_ready);
}
