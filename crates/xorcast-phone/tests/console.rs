//! The order and the fields of the console's events.

use serde_json::{Value, json};
use xorcast_cluster::{ClusterSetup, Topology};
use xorcast_net::Scope;
use xorcast_phone::console::Console;
use xorcast_phone::{CellId, Phone, PhoneOptions};
use xorcast_proto::{PhoneId, VenueParameters};

async fn start_offline_phone() -> (tempfile::TempDir, Phone) {
    let (directory, venue) = (tempfile::tempdir().unwrap(), VenueParameters::reference(50));
    let topology = Topology::allocate_loopback(3, 1, venue.cell_count).unwrap();
    let setup = ClusterSetup::generate(venue, topology).unwrap();
    let token = setup.issue_token(Scope::Phone(PhoneId(1)));
    let phone = Phone::start(PhoneOptions::new(setup.config, token, directory.path().into(), CellId(0), 0)).await;
    (directory, phone.unwrap())
}

fn create_console(phone: &Phone) -> Console<'_> {
    let placement_records = tokio::sync::mpsc::unbounded_channel().1;
    Console { phone, placement_records, is_supervised: false, is_fault_injection_enabled: false }
}

/// Passes `commands` at once to an offline phone, and returns its events of the kind `event_name`.
async fn run_commands(commands: impl Iterator<Item = Value>, event_name: &str) -> Vec<Value> {
    let (_directory, phone) = start_offline_phone().await;
    let console = create_console(&phone);
    let commands: Vec<_> = commands.map(|command| format!("{command}\n")).collect();
    let (input, (output, events)) = (commands.concat(), tokio::io::duplex(4096));
    let read_events = async {
        let (mut lines, mut events) = (tokio::io::AsyncBufReadExt::lines(tokio::io::BufReader::new(events)), vec![]);
        while events.len() < commands.len() {
            let event: Value = serde_json::from_str(&lines.next_line().await.unwrap().unwrap()).unwrap();
            events.extend(Some(event).filter(|event| event["event"] == event_name));
        }
        events
    };
    tokio::select! {
        result = console.run(input.as_bytes(), output, std::future::pending()) => panic!("the console ended: {result:?}"),
        events = read_events => events,
    }
}

#[tokio::test]
async fn consent_events_have_the_order_of_their_commands() {
    let expected = Vec::from_iter((0..200).map(|index| index % 2 == 1));
    let commands = expected.iter().map(|is_sharing| json!({"command": "set_consent", "is_sharing": is_sharing}));
    let events = run_commands(commands, "consent_changed").await;
    assert_eq!(Vec::from_iter(events.iter().map(|event| event["is_sharing"] == true)), expected);
}

#[tokio::test]
async fn refusal_has_a_retry_time_only_if_a_retry_can_succeed() {
    let clip_ids = ["x".repeat(256), "goal".to_owned()];
    let commands = (0..2).map(|tag| json!({"command": "request", "tag": tag, "clip_id": clip_ids[tag]}));
    let events = run_commands(commands, "refused").await;
    assert_eq!(events[0].get("retry_after_ms"), None, "{events:?}");
    assert!(events[1]["retry_after_ms"].as_u64() > Some(0), "{events:?}");
}

#[tokio::test]
async fn opt_out_takes_effect_while_the_parent_reads_no_events() {
    let (_directory, phone) = start_offline_phone().await;
    phone.set_consent(true).await.unwrap();
    let build_request = |tag| json!({"command": "request", "tag": tag, "clip_id": "x".repeat(256)});
    let commands = (0..1000).flat_map(|tag| [build_request(tag), json!("invalid")]);
    let commands = commands.chain([json!({"command": "set_consent", "is_sharing": false})]);
    let input = String::from_iter(commands.map(|command| format!("{command}\n")));
    let ((output, _unread_events), mut status) = (tokio::io::duplex(64), phone.watch_status());
    let opt_out =
        tokio::time::timeout(std::time::Duration::from_secs(20), status.wait_for(|status| !status.has_consent));
    tokio::select! {
        result = create_console(&phone).run(input.as_bytes(), output, std::future::pending()) => panic!("the console ended: {result:?}"),
        result = opt_out => assert!(result.is_ok(), "the console has not read the opt-out"),
    }
}

/// journal/bugs/console-drops-errors.md
#[tokio::test]
async fn each_invalid_command_yields_an_error_while_the_parent_reads() {
    let ((_directory, phone), command_count) = (start_offline_phone().await, 200_000);
    let input = format!("{}{}\n", "?\n".repeat(command_count), json!({"command": "set_consent", "is_sharing": false}));
    let (output, events) = tokio::io::duplex(256);
    let count_errors = async {
        let (mut lines, mut error_count) = (tokio::io::AsyncBufReadExt::lines(tokio::io::BufReader::new(events)), 0);
        while let Some(line) = lines.next_line().await.unwrap().filter(|line| !line.contains("consent_changed")) {
            error_count += usize::from(line.contains("invalid command"));
        }
        error_count
    };
    tokio::select! {
        result = create_console(&phone).run(input.as_bytes(), output, std::future::pending()) => panic!("the console ended: {result:?}"),
        error_count = count_errors => assert_eq!(error_count, command_count, "the console has dropped errors"),
    }
}
