//! `xorcast init`, `run`, `simulate` and `merge` as a user calls them.

use std::collections::BTreeSet;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Output, Stdio};
use std::time::{Duration, SystemTime};

use rustix::process::{Pid, Signal};
use tempfile::TempDir;
use tokio::process::Command;
use xorcast_cluster::{ClusterSetup, Topology, reserve_loopback_address};
use xorcast_config::{ClusterConfig, RadioConfig};
use xorcast_harness::{Run, RunOptions, wait_until};
use xorcast_proto::VenueParameters;
use xorcast_workload::{
    DEFAULT_SCALE, Event, EventKind, FrameRecord, GeneratorOptions, PlacementStateRecord, PlaybackRecord, Preset,
    ReplayRecord, RequestRecord, Workload, check_results, generate_workload, read_records,
};

use crate::{XORCAST, acquire_cluster_permit};

const RUN_ARGUMENTS: &str = "run workload --work-directory work --trace-frames";

fn create_command(directory: &TempDir, arguments: &str) -> Command {
    let mut command = Command::new(XORCAST);
    command.current_dir(directory).args(arguments.split_whitespace()).stderr(Stdio::piped()).kill_on_drop(true);
    command
}

async fn run_command(directory: &TempDir, arguments: &str) -> Output {
    create_command(directory, arguments).output().await.unwrap()
}

#[track_caller]
fn assert_success(output: &Output) {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()));
}

#[track_caller]
fn assert_error(output: &Output, expected: &str) {
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && message.contains(expected), "{}: {message}", output.status);
}

/// Returns a directory with a workload of 24 phones in two cells.
fn create_workload(adjust: impl FnOnce(&mut GeneratorOptions)) -> TempDir {
    let mut options = GeneratorOptions {
        cell_count: 2,
        cell_size: 12,
        clip_count: 6,
        min_clip_mb: 10.0,
        max_clip_mb: 10.0,
        storage_mb: 30.0,
        burst_s: 2.0,
        demand: 2.0,
        origin_mbit_s: Some(400.0),
        unplaced_share: 0.2,
        moving_share: 0.5,
        absent_share: 0.1,
        partial_fill_share: 0.2,
        ..GeneratorOptions::from_preset(Preset::Demo)
    };
    adjust(&mut options);
    let directory = tempfile::tempdir().unwrap();
    generate_workload(&options).unwrap().save(&directory.path().join("workload")).unwrap();
    directory
}

/// Gives the phones negative, extreme and zero-padded IDs, and the clips IDs with a leading space.
fn rewrite_ids(directory: &TempDir) {
    for (file_name, phone_column) in [("phones.csv", Some(0)), ("events.csv", Some(2)), ("clips.csv", None)] {
        let rewrite_field = |(column, field): (usize, &str)| match field.parse::<u64>() {
            Ok(id) if Some(column) == phone_column => match id % 4 {
                0 => format!("-{id}"),
                1 => (i64::MIN + (id as i64 - 1)).to_string(),
                2 => (u64::MAX - (id - 2)).to_string(),
                _ => format!("00{id}"),
            },
            _ => field.replace("clip-", " clip-"),
        };
        let rewrite_line = |line: &str| Vec::from_iter(line.split(',').enumerate().map(rewrite_field)).join(",") + "\n";
        let path = directory.path().join("workload").join(file_name);
        let text: String = std::fs::read_to_string(&path).unwrap().lines().map(rewrite_line).collect();
        std::fs::write(path, text).unwrap();
    }
}

/// Compares the IDs as text, as an independent reader does.
fn assert_results_have_workload_ids(directory: &TempDir) {
    let read_column = |path: &str, column| -> BTreeSet<_> {
        let text = std::fs::read_to_string(directory.path().join(path)).unwrap();
        text.lines().skip(1).map(|line| line.split(',').nth(column).unwrap().to_owned()).collect()
    };
    assert_eq!(read_column("results/versions.csv", 0), read_column("workload/clips.csv", 0));
    let expected = read_column("workload/phones.csv", 0);
    for (name, column) in
        [("requests", 0), ("frames", 2), ("orders", 2), ("senders", 0), ("placement_acks", 0), ("placement_records", 0)]
    {
        let actual = read_column(&format!("results/{name}.csv"), column);
        assert!(!actual.is_empty() && actual.is_subset(&expected), "{name}: {actual:?}");
    }
}

#[tokio::test]
async fn unknown_column_of_a_workload_is_reported() {
    let directory = create_workload(|_| {});
    let path = directory.path().join("workload/phones.csv");
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replacen("sharing", "sharing,Link Mbps", 1)).unwrap();
    let output = run_command(&directory, "simulate workload --output results").await;
    assert_success(&output);
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(message.contains("phones.csv: the unknown column \"link_mbps\" has no effect"), "{message}");
}

#[tokio::test]
async fn real_phones_get_their_clips_through_their_links() {
    let _permit = acquire_cluster_permit().await;
    let directory = create_workload(|options| {
        (options.link_mbit_s, options.link_sigma, options.link_rtt_ms, options.link_rtt_sigma) =
            (40.0, 0.0, 150.0, 0.0);
        (options.cell_count, options.bus_mbit_s, options.storage_mb, options.unplaced_share) = (1, 0.0, 10.0, 0.0);
    });
    // The check fails for bytes above a link's rate.
    assert_success(&run_command(&directory, &format!("{RUN_ARGUMENTS} --output results")).await);
    let workload = Workload::load(&directory.path().join("workload"), &[], DEFAULT_SCALE).unwrap();
    let records: Vec<RequestRecord> = read_records(&directory.path().join("results")).unwrap();
    let fetches = workload.list_requests().zip(&records).filter(|(_, record)| record.get_source_bytes().origin > 0);
    let delays_s = Vec::from_iter(fetches.map(|((time_s, ..), record)| record.decided_at_s.unwrap() - time_s));
    assert!(!delays_s.is_empty() && delays_s.iter().all(|&delay_s| delay_s >= 0.15), "{delays_s:?}");
}

#[tokio::test]
async fn cancelled_plays_have_their_version_and_their_sources_and_pass_the_check() {
    let _permit = acquire_cluster_permit().await;
    let directory = create_workload(|options| {
        (options.min_clip_mb, options.max_clip_mb, options.storage_mb) = (150.0, 150.0, 300.0);
        (options.play_share, options.cancel_share, options.unplaced_share) = (1.0, 1.0, 0.0);
    });
    for command in ["run workload --work-directory work", "simulate workload"] {
        assert_success(&run_command(&directory, &format!("{command} --output results")).await);
        let records: Vec<RequestRecord> = read_records(&directory.path().join("results")).unwrap();
        let has_partial_delivery = |record: &RequestRecord| {
            record.outcome == xorcast_workload::Outcome::Cancelled && record.version == Some(1) && record.hash.is_none()
        };
        assert!(records.iter().any(has_partial_delivery), "{command}: {records:?}");
    }
}

#[tokio::test]
async fn simulated_results_have_the_ids_of_the_workload_and_pass_the_check() {
    let directory = create_workload(|_| {});
    rewrite_ids(&directory);
    assert_success(
        &run_command(&directory, "simulate workload --output results --trace-frames --trace-phone -4").await,
    );
    assert_results_have_workload_ids(&directory);
    assert_success(&run_command(&directory, "check workload results").await);
}

#[tokio::test]
async fn init_writes_private_secrets_and_never_overwrites() {
    let directory = tempfile::tempdir().unwrap();
    assert_success(&run_command(&directory, "init venue --coordinators a,b,c --radios a,[::1] --cells 5").await);
    let config_path = directory.path().join("venue/cluster.toml");
    let config = ClusterSetup::load(&config_path).unwrap().config;
    assert_eq!(config.coordinators[1].api_address.to_string(), "b:7400");
    assert_eq!(config.radios[1], RadioConfig { address: "[::1]:7400".parse().unwrap(), cells: 2..5 });
    assert!(!config.to_toml().contains("PRIVATE"));
    for entry in directory.path().join("venue/secrets").read_dir().unwrap() {
        assert_eq!(entry.unwrap().metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }

    assert_error(&run_command(&directory, "init venue").await, "exists");
    assert_eq!(ClusterSetup::load(&config_path).unwrap().config, config);
    assert_error(&run_command(&directory, "init other --cells 0").await, "`venue.cell_count` is 0");

    let text = config.to_toml();
    let edited_text = format!("\u{feff}{}", text.replace("deadline_s = 20.0", "deadline_s = 20").replace('\n', "\r\n"));
    assert_eq!(ClusterConfig::parse(&edited_text).unwrap().venue, config.venue);
    for (old, new, expected) in [
        ("bus_loss = 0.05", "bus_loss = 5", "`venue.bus_loss` is 5"),
        ("bus_loss = 0.05", "bus_loss = nan", "`venue.bus_loss` is NaN"),
        ("bus_loss", "bus_los", "unknown field `bus_los`"),
        ("b:7400", "b", "expected HOST:PORT"),
        ("b:7400", "a:7400", "a:7400 twice"),
    ] {
        let message = ClusterConfig::parse(&text.replace(old, new)).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[tokio::test]
async fn insufficient_disk_and_file_limit_are_reported_before_starting() {
    let directory = create_workload(|options| {
        (options.clip_count, options.min_clip_mb, options.max_clip_mb) = (9_000, 20_000.0, 20_000.0);
    });
    assert_error(&run_command(&directory, &format!("{RUN_ARGUMENTS} --output results --scale 1")).await, "GB is free");

    let directory = create_workload(|_| {});
    let script = format!(r#"ulimit -n 100; exec "$0" {RUN_ARGUMENTS} --output results"#);
    let output = Command::new("sh").args(["-c", &script, XORCAST]).current_dir(&directory).output();
    assert_error(&output.await.unwrap(), "the hard limit is 100");
    assert!(!directory.path().join("results").exists());
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn interrupted_or_killed_run_leaves_no_process_or_file() {
    /// Every process of the run inherits its working directory.
    fn count_processes(directory: &Path) -> usize {
        let links =
            std::fs::read_dir("/proc").unwrap().flatten().flat_map(|entry| entry.path().join("cwd").read_link());
        links.filter(|link| link == directory).count()
    }

    let _permit = acquire_cluster_permit().await;
    for signal in ["INT", "KILL"] {
        let directory = create_workload(|options| options.burst_s = 600.0);
        let path = directory.path().canonicalize().unwrap();
        let child = create_command(&directory, &format!("{RUN_ARGUMENTS} --output results")).spawn().unwrap();
        let timeout = Duration::from_secs(60);
        wait_until("the phones", timeout, || async { Ok(count_processes(&path) > 20) }).await.unwrap();
        let script = format!("kill -s {signal} {}", child.id().unwrap());
        assert_success(&Command::new("sh").args(["-c", &script]).output().await.unwrap());
        let output = child.wait_with_output().await.unwrap();
        let is_clean = || async { Ok(count_processes(&path) == 0 && path.join("work").read_dir()?.count() == 0) };
        if signal == "INT" {
            assert_error(&output, "interrupted");
        }
        wait_until("the cleanup", if signal == "INT" { Duration::ZERO } else { timeout }, is_clean).await.unwrap();
    }
}

fn write_two_host_cluster(directory: &TempDir) {
    let mut topology = Topology::allocate_loopback(3, 2, 1).unwrap();
    topology.radios.push(RadioConfig { address: reserve_loopback_address().unwrap(), cells: 1..2 });
    // Two names of the loopback address emulate two hosts.
    for address in [
        &mut topology.coordinators[2].api_address,
        &mut topology.origins[1].http_address,
        &mut topology.radios[1].address,
    ] {
        address.host = "localhost".to_owned();
    }
    ClusterSetup::generate(VenueParameters::reference(1), topology).unwrap().write_directory(directory.path()).unwrap();
}

#[tokio::test]
async fn results_of_two_hosts_merge_and_pass_the_check() {
    let _permit = acquire_cluster_permit().await;
    let directory = create_workload(|options| {
        (options.segmented_delivery, options.low_rendition_ratio, options.seek_share) = (true, 0.125, 0.5);
        options.faults.push("total-opt-out@20+1".parse().unwrap());
    });
    rewrite_ids(&directory);
    write_two_host_cluster(&directory);

    let start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 20;
    let run_host = async |host: &str| {
        let host_arguments = format!("--config cluster.toml --start-time {start_time} --host {host} --output {host}");
        assert_success(&run_command(&directory, &format!("{RUN_ARGUMENTS} {host_arguments}")).await);
    };
    tokio::join!(run_host("127.0.0.1"), run_host("localhost"));

    assert_error(&run_command(&directory, "merge workload localhost --output results").await, "missing");
    assert_success(&run_command(&directory, "merge workload localhost 127.0.0.1 --output results").await);
    let report = check_results(&directory.path().join("workload"), &directory.path().join("results"), &[]).unwrap();
    assert!(report.has_passed() && report.verdicts.iter().all(|verdict| verdict.is_checked), "{report}");
    assert!(report.figures.served_share > 0.9 && report.figures.seek_count > 0, "{report}");
    // The check has compared each row with its request.
    let playback = read_records::<PlaybackRecord>(&directory.path().join("results")).unwrap();
    let request_indexes: BTreeSet<_> = playback.iter().map(|row| row.request_index).collect();
    assert!(request_indexes.len() as u64 >= report.figures.played_count && playback.len() > request_indexes.len());
    let workload = Workload::load(&directory.path().join("workload"), &[], 1).unwrap();
    let mut replays = read_records::<ReplayRecord>(&directory.path().join("results")).unwrap();
    assert_eq!(replays.len(), workload.events.iter().filter(|event| event.kind.get_phone().is_some()).count());
    assert!(replays.iter().all(|replay| replay.replayed_at_s >= workload.events[replay.event_index].time_s));
    replays.retain(|replay| replay.confirmed_at_s > Some(replay.replayed_at_s));
    assert!(replays.iter().any(|replay| matches!(workload.events[replay.event_index].kind, EventKind::OptOut { .. })));
    assert_results_have_workload_ids(&directory);
}

#[tokio::test]
async fn placement_records_are_read_after_a_late_host_has_ended() {
    let _permit = acquire_cluster_permit().await;
    let directory = create_workload(|options| (options.unplaced_share, options.moving_share) = (0.0, 0.0));
    write_two_host_cluster(&directory);
    let workload = Workload::load(&directory.path().join("workload"), &[], 1).unwrap();
    let start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 20;
    let [operator_host, late_host] = ["127.0.0.1", "localhost"].map(|host| {
        let host_arguments = format!("--config cluster.toml --start-time {start_time} --host {host} --output {host}");
        create_command(&directory, &format!("{RUN_ARGUMENTS} {host_arguments}")).stdout(Stdio::null()).spawn().unwrap()
    });
    let signal_late_host = async |signal: &str| {
        let script = format!("kill -s {signal} {}", late_host.id().unwrap());
        assert_success(&Command::new("sh").args(["-c", &script]).output().await.unwrap());
    };
    let pause_time_s = start_time as f64 + workload.get_last_deadline_s() - workload.get_start_time_s();
    let pause_time = SystemTime::UNIX_EPOCH + Duration::from_secs_f64(pause_time_s);
    tokio::time::sleep(pause_time.duration_since(SystemTime::now()).unwrap()).await;
    signal_late_host("STOP").await;
    let has_result = |name: &str| directory.path().join("127.0.0.1").join(name).exists();
    let has_ended = async || Ok(has_result("senders.csv"));
    let wait_result = wait_until("the operator's host", Duration::from_secs(60), has_ended).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    let has_read_early = has_result("placement_records.csv");
    signal_late_host("CONT").await;
    assert!(wait_result.is_ok() && !has_read_early, "{wait_result:?}");

    for host in [operator_host, late_host] {
        assert_success(&host.wait_with_output().await.unwrap());
    }
    assert_success(&run_command(&directory, "merge workload localhost 127.0.0.1 --output results").await);
    let report = check_results(&directory.path().join("workload"), &directory.path().join("results"), &[]).unwrap();
    assert!(report.has_passed(), "{report}");
}

#[tokio::test]
async fn phones_that_are_killed_during_placement_over_the_radio_store_what_the_simulator_does() {
    const WARM_UP_S: f64 = 35.0;
    let _permit = acquire_cluster_permit().await;
    let directory = create_workload(|options| {
        (options.cell_count, options.bus_mbit_s, options.refusal_share, options.warm_up_s) = (1, 150.0, 0.0, WARM_UP_S);
        (options.unplaced_share, options.absent_share, options.moving_share, options.demand) = (0.0, 0.0, 0.0, 0.3);
    });
    let path = directory.path().join("workload");
    let mut workload = Workload::load(&path, &[], 1).unwrap();
    workload.clips[0].published_at_s = Some(1.0 - WARM_UP_S);
    workload.phones.iter_mut().take(6).for_each(|phone| phone.fill_fraction = 0.1);
    let mut events = vec![Event { time_s: -WARM_UP_S, kind: EventKind::PhoneMalicious { phone: 11 } }];
    for phone in 0..4 {
        let time_s = 2.0 + phone as f64 - WARM_UP_S;
        events.push(Event { time_s, kind: EventKind::PhoneCrash { phone } });
        events.push(Event { time_s: time_s + 0.5, kind: EventKind::PhoneRestart { phone } });
    }
    workload.events.splice(..0, events);
    workload.save(&path).unwrap();

    assert_success(&run_command(&directory, "simulate workload --output simulated").await);
    assert_success(&run_command(&directory, &format!("{RUN_ARGUMENTS} --output results")).await);
    let [simulated, actual] = ["simulated", "results"].map(|name| {
        let records = read_records::<PlacementStateRecord>(&directory.path().join(name)).unwrap();
        records.iter().map(|record| record.piece_count).collect::<Vec<_>>()
    });
    let full_count = simulated.iter().max().unwrap();
    for piece_counts in [&simulated, &actual] {
        assert!(piece_counts.iter().all(|count| count * 100 >= full_count * 99), "{piece_counts:?}");
    }
    let frames = read_records::<FrameRecord>(&directory.path().join("results")).unwrap();
    assert!(frames.iter().filter(|frame| frame.time_s < 0.0).count() as u64 > *full_count / 2);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn tolerant_run_reaches_halftime_after_a_replica_and_a_phone_have_died_during_placement() {
    /// Returns whether it has found a process of `run` with the subcommand `role`.
    fn kill_process(run_directory: &Path, role: &str) -> bool {
        let is_selected = |entry: &std::fs::DirEntry| {
            let text = std::fs::read_to_string(entry.path().join("cmdline")).unwrap_or_default();
            text.split('\0').nth(1) == Some(role) && text.contains(run_directory.to_str().unwrap())
        };
        let entry = std::fs::read_dir("/proc").unwrap().flatten().find(is_selected);
        let pid = entry.and_then(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?));
        pid.is_some_and(|pid| rustix::process::kill_process(pid, Signal::KILL).is_ok())
    }

    let _permit = acquire_cluster_permit().await;
    let directory = create_workload(|options| options.deadline_s = 10.0);
    let workload = Workload::load(&directory.path().join("workload"), &[], DEFAULT_SCALE).unwrap();
    let options = RunOptions { tolerates_exits: true, ..RunOptions::new(XORCAST) };
    let mut run = Run::start(workload, options).await.unwrap();
    let (run_directory, mut report_text) = (run.cluster.get_directory().to_owned(), String::new());
    assert!(kill_process(&run_directory, "coordinator"));
    let kill_phone = async {
        while !kill_process(&run_directory, "phone") {
            tokio::task::yield_now().await;
        }
    };
    let (result, ()) = tokio::join!(run.execute_and_show(|report| report_text = report.to_string()), kill_phone);
    let message = format!("{:#}", result.unwrap_err());
    assert!(report_text.contains("pass") && !report_text.contains("FAIL"), "{report_text}");
    assert!(message.contains("2 error(s)") && message.contains("exited unexpectedly"), "{message}");
}
