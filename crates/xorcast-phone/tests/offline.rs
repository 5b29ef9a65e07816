//! A phone whose cluster is configured but not running.

use std::fs;
use std::path::Path;
use std::time::Duration;

use tempfile::tempdir;
use tokio::io::{AsyncBufReadExt, BufReader};
use xorcast_cluster::{ClusterSetup, Topology};
use xorcast_net::Scope;
use xorcast_phone::console::{Console, Event};
use xorcast_phone::{CellId, Phone, PhoneOptions, RefusalReason, RequestError, SharingLimits};
use xorcast_proto::{MAX_OPEN_REQUESTS_PER_PHONE, PhoneId, VenueParameters};

fn build_options(directory: &Path, scope: Scope) -> PhoneOptions {
    let venue = VenueParameters::reference(50);
    let topology = Topology::allocate_loopback(3, 1, venue.cell_count).unwrap();
    let setup = ClusterSetup::generate(venue, topology).unwrap();
    PhoneOptions::new(setup.config.clone(), setup.issue_token(scope), directory.to_owned(), CellId(0), 1 << 20)
}

async fn start_phone(directory: &Path) -> Phone {
    Phone::start(build_options(directory, Scope::Phone(PhoneId(1)))).await.unwrap()
}

#[tokio::test]
async fn consent_is_off_until_given_and_survives_restarts() {
    let directory = tempdir().unwrap();
    for (expected_consent, next_consent) in [(false, true), (true, false), (false, true)] {
        let phone = start_phone(directory.path()).await;
        assert_eq!(phone.get_status().has_consent, expected_consent);
        phone
            .set_sharing_limits(SharingLimits { min_battery_percent: 30, upload_budget_bytes: Some(5) })
            .await
            .unwrap();
        phone.set_consent(next_consent).await.unwrap();
        phone.stop().await.unwrap();
    }
    let path = directory.path().join("settings");
    let mut bytes = fs::read(&path).unwrap();
    let settings_record = b"XCPS\x17\xd2\xc5\x9a\x01\x05\x01\x1e\x01\x05\x00";
    let owner_record = b"XCPO\xf2\xb2\x9f\x90\x01\x01\x01";
    assert_eq!(bytes, [&settings_record[..], &[0; 241], owner_record].concat());
    bytes[11] ^= 1;
    fs::write(path, bytes).unwrap();
    assert!(!start_phone(directory.path()).await.get_status().has_consent);
}

#[tokio::test]
async fn start_errors_name_their_cause() {
    let directory = tempdir().unwrap();
    let _running_phone = start_phone(directory.path()).await;
    let valid = build_options(directory.path(), Scope::Phone(PhoneId(2)));
    let cases = [
        (valid.clone(), "another phone is using it"),
        (PhoneOptions { token: "text".into(), ..valid.clone() }, "invalid phone token"),
        (build_options(directory.path(), Scope::Operator), "scope"),
        (PhoneOptions { ticket_cell: CellId(40), ..valid.clone() }, "ticket_cell is 40"),
        (PhoneOptions { fill_fraction: f64::NAN, ..valid }, "fill_fraction is NaN"),
    ];
    for (options, expected_text) in cases {
        let message = Phone::start(options).await.err().unwrap().to_string();
        assert!(message.contains(expected_text), "{message}");
    }
}

#[tokio::test]
async fn every_request_ends_with_a_typed_error() {
    let directory = tempdir().unwrap();
    let phone = start_phone(directory.path()).await;
    let error = phone.fetch_clip("goal", Duration::ZERO).await.unwrap_err();
    assert!(matches!(error, RequestError::Refused { reason: RefusalReason::Unavailable, .. }));
    assert!(error.get_retry_delay().is_some());
    let error = phone.fetch_clip(&"x".repeat(256), Duration::MAX).await.unwrap_err();
    assert!(matches!(error, RequestError::Refused { reason: RefusalReason::UnknownClip, .. }));

    let requests: Vec<_> = (0..=MAX_OPEN_REQUESTS_PER_PHONE).map(|_| phone.request_clip("goal")).collect();
    requests[0].cancel();
    phone.stop().await.unwrap();
    assert!(matches!(requests[0].wait_for_clip().await, Err(RequestError::Cancelled)));
    assert!(matches!(requests[1].wait_for_acceptance().await, Err(RequestError::Stopped)));
    let result = requests[MAX_OPEN_REQUESTS_PER_PHONE].wait_for_clip().await;
    assert!(matches!(result, Err(RequestError::Refused { reason: RefusalReason::TooManyRequests, .. })));
}

#[tokio::test]
async fn console_reports_invalid_commands_and_continues() {
    let directory = tempdir().unwrap();
    let phone = start_phone(directory.path()).await;
    let placement_records = tokio::sync::mpsc::unbounded_channel().1;
    let console = Console { phone: &phone, placement_records, is_supervised: false, is_fault_injection_enabled: false };
    let oversized_line =
        format!("{{\"command\": \"request\", \"tag\": 1, \"clip_id\": \"{}\"}}\n", "x".repeat(200_000));
    let other_lines =
        b"\xff\r\n\r\n{\"command\": \"corrupt_payloads\"}\n{\"command\": \"set_consent\", \"is_sharing\": true}";
    let input = [oversized_line.as_bytes(), other_lines].concat();
    let (output, events) = tokio::io::duplex(4096);
    let read_errors = async {
        let (mut lines, mut messages) = (BufReader::new(events).lines(), Vec::new());
        loop {
            match serde_json::from_str(&lines.next_line().await.unwrap().unwrap()).unwrap() {
                Event::Error { message } => messages.push(message),
                Event::ConsentChanged { is_sharing: true, .. } => return messages,
                _ => {}
            }
        }
    };
    let messages = tokio::select! {
        result = console.run(&input[..], output, std::future::pending()) => panic!("the console ended with {result:?}"),
        messages = read_errors => messages,
    };
    assert_eq!(messages[0], "a command line exceeds the limit of 65536 bytes");
    assert!(messages[1].starts_with("invalid command"));
    assert_eq!(messages[2..], ["corrupt_payloads requires --enable-fault-injection"]);
}

#[tokio::test]
async fn console_ends_open_requests_when_its_input_closes_or_at_a_signal() {
    for is_supervised in [false, true] {
        let directory = tempdir().unwrap();
        let phone = start_phone(directory.path()).await;
        let placement_records = tokio::sync::mpsc::unbounded_channel().1;
        let console = Console { phone: &phone, placement_records, is_supervised, is_fault_injection_enabled: false };
        let (input, mut output) = (br#"{"command": "request", "tag": 7, "clip_id": "goal"}"#, Vec::new());
        console.run(&input[..], &mut output, tokio::time::sleep(Duration::from_millis(100))).await.unwrap();
        let last_event: Event = serde_json::from_str(str::from_utf8(&output).unwrap().lines().last().unwrap()).unwrap();
        assert_eq!(last_event, Event::Failed { tag: 7, message: RequestError::Stopped.to_string() });
    }
}
