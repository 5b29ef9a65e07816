//! The coordinator's record matches the disk of a phone process that crashes, is wiped, is damaged or is full.

use std::process::Stdio;

use anyhow::{Context, Result};
use xorcast_harness::{LocalCluster, PhoneOptions, wait_until};
use xorcast_net::Scope;
use xorcast_phone::cache::PieceCache;
use xorcast_phone::console::{ClientEvent, Command, ConsoleClient, Event, ProcessOptions, TOKEN_VARIABLE};
use xorcast_phone::damage_cache;
use xorcast_proto::{CellId, Holding};

use super::*;

/// More than two download batches.
const QUOTA_BYTES: u64 = 25_000_000;
const CLIP_COUNT: u64 = 9;
/// Keeps a running phone from repairing its cache, so that the retraction stays in the record.
const FORBID_FILL: Command = Command::SetFill { is_allowed: false, fill_fraction: 1.0 };

/// Returns what the stopped phone's disk holds.
fn scrub_cache(cluster: &LocalCluster) -> Result<Vec<Holding>> {
    let piece_bytes = cluster.setup.config.venue.geometry.piece_bytes() as usize;
    let cache = PieceCache::open(&cluster.phone_launcher.get_data_directory(PHONE), piece_bytes)?;
    cache.scrub_pieces();
    Ok(cache.list_holdings())
}

async fn assert_record_is_on_disk(cluster: &LocalCluster) -> Result<()> {
    let stored_holdings = scrub_cache(cluster)?;
    for recorded in get_recorded_holdings(cluster).await? {
        let stored = stored_holdings.iter().find(|stored| stored.content == recorded.content).context("not stored")?;
        assert!(stored.prefix_length >= recorded.prefix_length && stored.retracted.is_empty(), "{stored:?}");
    }
    Ok(())
}

async fn assert_fill_completes(cluster: &LocalCluster) -> Result<()> {
    let mut phone = cluster.start_phone(PhoneOptions::new(PHONE, QUOTA_BYTES)).await?;
    let stored_bytes = phone.wait_for_fill().await?;
    phone.kill().await;
    assert!(stored_bytes > QUOTA_BYTES * 99 / 100 && count_disk_bytes(cluster)? <= QUOTA_BYTES, "{stored_bytes}");
    assert_eq!(count_recorded_bytes(cluster).await?, stored_bytes);
    assert_record_is_on_disk(cluster).await
}

#[tokio::test]
async fn fill_resumes_after_sigkill_and_a_wiped_phone_clears_its_record() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (cluster, options) = (start_cluster(CLIP_COUNT).await?, PhoneOptions::new(PHONE, QUOTA_BYTES));
    // A report is acknowledged while the next batch downloads.
    let mut phone = cluster.start_phone(options).await?;
    let is_growth = |event| matches!(event, ClientEvent::Phone(Event::PlacementRecorded { is_full: false, .. }));
    phone.wait_for_event(|event| is_growth(event).then_some(())).await?;
    phone.kill().await;
    let mut recorded_bytes = 1;
    for delay_ms in [5, 50, 200, 250, 300] {
        assert_record_is_on_disk(&cluster).await?;
        let previous_bytes = std::mem::replace(&mut recorded_bytes, count_recorded_bytes(&cluster).await?);
        assert!(recorded_bytes >= previous_bytes);
        let phone = cluster.start_phone(options).await?;
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        phone.kill().await;
    }
    assert_fill_completes(&cluster).await?;

    std::fs::remove_dir_all(cluster.phone_launcher.get_data_directory(PHONE))?;
    cluster.start_phone(PhoneOptions { fill_fraction: 0.0, ..options }).await?.wait_for_fill().await?;
    assert_eq!(count_recorded_bytes(&cluster).await?, 0);
    Ok(())
}

#[tokio::test]
async fn damage_is_retracted_in_bulk_and_repaired_at_the_next_start() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(CLIP_COUNT).await?;
    let mut phone = cluster.start_phone(PhoneOptions::new(PHONE, QUOTA_BYTES)).await?;
    let stored_bytes = phone.wait_for_fill().await?;
    phone.send_command(FORBID_FILL);
    let damaged_count = damage_cache(&cluster.phone_launcher.get_data_directory(PHONE), 0.05, 1)?;

    let event = phone.request_clip("0").await?;
    let expected_hash = xorcast_coding::hash_bytes(&generate_clip("0", 0).content);
    assert!(matches!(event, ClientEvent::Received(clip) if clip.hash == expected_hash), "{event:?}");
    let intact_bytes = stored_bytes - damaged_count * cluster.setup.config.venue.geometry.piece_bytes();
    wait_until("the retraction", TIMEOUT, || async { Ok(count_recorded_bytes(&cluster).await? == intact_bytes) })
        .await?;
    phone.kill().await;
    assert_eq!(get_recorded_holdings(&cluster).await?, scrub_cache(&cluster)?);
    assert_fill_completes(&cluster).await
}

#[tokio::test]
async fn write_failure_is_reported_and_only_stored_pieces_are_recorded() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    const MAX_FILE_BYTES: u64 = 5_120_000;
    let cluster = start_cluster(CLIP_COUNT).await?;
    let options = ProcessOptions {
        config_path: cluster.get_config_path(),
        data_directory: cluster.phone_launcher.get_data_directory(PHONE),
        ticket_cell: CellId(0),
        quota_bytes: QUOTA_BYTES,
        consent: None,
        fill_fraction: 1.0,
    };
    // The file size limit cuts a write short, as a full disk does.
    let script = format!("trap '' XFSZ; ulimit -f {}; exec \"$@\"", MAX_FILE_BYTES / 512);
    let mut command = tokio::process::Command::new("sh");
    command.args(["-c", &script, "sh", XORCAST]).args(options.to_arguments());
    command.env(TOKEN_VARIABLE, cluster.setup.issue_token(Scope::Phone(PHONE)).as_str());
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
    let (sender, mut events) = tokio::sync::mpsc::unbounded_channel();
    let (stdin, stdout) = child.stdin.take().zip(child.stdout.take()).context("no pipes")?;
    let _console = ConsoleClient::attach(stdin, stdout, move |event| {
        if let ClientEvent::Phone(Event::Error { message }) = event {
            _ = sender.send(message);
        }
    });
    let message = tokio::time::timeout(TIMEOUT, events.recv()).await?.context("the phone has exited")?;
    assert!(message.starts_with("the disk is full"), "{message}");
    wait_until("the report", TIMEOUT, || async { Ok(count_recorded_bytes(&cluster).await? > MAX_FILE_BYTES * 9 / 10) })
        .await?;
    child.kill().await?;
    assert_record_is_on_disk(&cluster).await?;
    assert_fill_completes(&cluster).await
}

#[tokio::test]
async fn files_that_are_truncated_under_a_running_phone_are_logged_and_repaired() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster(CLIP_COUNT).await?;
    let mut phone = cluster.start_phone(PhoneOptions::new(PHONE, QUOTA_BYTES)).await?;
    phone.wait_for_fill().await?;
    phone.send_command(FORBID_FILL);
    for entry in std::fs::read_dir(cluster.phone_launcher.get_data_directory(PHONE))? {
        std::fs::File::options().write(true).open(entry?.path())?.set_len(7)?;
    }
    let event = phone.request_clip("0").await?;
    let expected_hash = xorcast_coding::hash_bytes(&generate_clip("0", 0).content);
    assert!(matches!(event, ClientEvent::Received(clip) if clip.hash == expected_hash), "{event:?}");
    wait_until("the retraction", TIMEOUT, || async { Ok(count_recorded_bytes(&cluster).await? == 0) }).await?;
    assert!(std::fs::read_to_string(cluster.get_directory().join("phones.log"))?.contains("damaged pieces"));
    phone.kill().await;
    assert_fill_completes(&cluster).await
}
