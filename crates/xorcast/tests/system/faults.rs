//! Faults under peak load, on real processes.
//!
//! The `compact` tests combine several faults in a small venue. The `full` tests take one fault each in a venue of
//! 600 phones:
//! `cargo test --release -p xorcast --test system faults::full -- --ignored --test-threads 4 --nocapture`.

use std::ops::Range;
use std::path::{Path, PathBuf};

use xorcast_harness::{Run, RunOptions};
use xorcast_workload::{
    EventKind, Fault, FrameRecord, GeneratorOptions, Outcome, Preset, Promise, Report, RequestRecord, Workload,
    generate_workload, read_records,
};

use crate::{XORCAST, acquire_cluster_permit};

pub const SCALE: u64 = 50;

/// Three overloaded cells, so that each replica plans one.
fn get_full_venue() -> GeneratorOptions {
    GeneratorOptions { cell_count: 3, demand: 2.5, burst_s: 45.0, ..GeneratorOptions::from_preset(Preset::Demo) }
}

pub fn get_compact_venue() -> GeneratorOptions {
    GeneratorOptions {
        cell_size: 40,
        clip_count: 24,
        min_clip_mb: 18.0,
        max_clip_mb: 22.0,
        storage_mb: 160.0,
        demand: 3.0,
        burst_s: 25.0,
        bus_mbit_s: 30.0,
        origin_mbit_s: Some(50.0),
        ..get_full_venue()
    }
}

pub fn build_workload(venue: GeneratorOptions, faults: &str) -> Workload {
    let faults = faults.split_whitespace().map(|fault| fault.parse::<Fault>().unwrap()).collect();
    generate_workload(&GeneratorOptions { faults, ..venue }).unwrap()
}

struct Results {
    directory: PathBuf,
    workload: Workload,
    report: Report,
    /// The start time and the record of each request.
    requests: Vec<(f64, RequestRecord)>,
}

/// The workload, the records and the logs stay in the target directory, under the test's name.
fn run_workload(workload: Workload, replicas_per_phone: Option<usize>) -> Results {
    let name = std::thread::current().name().unwrap().replace("::", "-");
    let directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join(&name);
    if directory.exists() {
        std::fs::remove_dir_all(&directory).unwrap();
    }
    workload.save(&directory.join("workload")).unwrap();
    let workload = workload.apply_scale(SCALE).unwrap();
    let defaults = RunOptions { replicas_per_phone, ..RunOptions::new(XORCAST) };
    let options = RunOptions { output_directory: Some(directory.clone()), trace_frames: true, ..defaults };
    // Like `xorcast run`, for this thread and the runtime that it creates.
    xorcast_harness::raise_priority();
    let execute = async {
        let _permit = acquire_cluster_permit().await;
        Run::start(workload.clone(), options).await?.replay_workload().await
    };
    let report = tokio::runtime::Runtime::new().unwrap().block_on(execute).unwrap().unwrap();
    println!("{name}\n{report}\n");
    let requests = workload.list_requests().map(|(time_s, ..)| time_s).zip(read_records(&directory).unwrap()).collect();
    Results { directory, workload, report, requests }
}

impl Results {
    /// Checks that the first fault met accepted requests, and that requests were served after the last recovery.
    fn check_load_and_recovery(&self) {
        use EventKind::*;
        let list_times = |is_selected: fn(EventKind) -> bool| {
            self.workload.events.iter().filter(move |event| is_selected(event.kind)).map(|event| event.time_s)
        };
        let is_fault = |kind| !matches!(kind, Request { .. } | Cancel { .. } | OptIn { .. } | OptOut { .. });
        let is_recovery = |kind| matches!(kind, CoordinatorRecover { .. } | CoordinatorHeal | OriginRecover);
        let mut completed = self.requests.iter().filter(|(_, record)| record.outcome == Outcome::Completed);
        if let Some(fault_s) = list_times(is_fault).find(|time_s| *time_s >= 5.0) {
            let is_open =
                |(start_s, record): &(f64, RequestRecord)| (*start_s..record.finished_at_s.unwrap()).contains(&fault_s);
            assert!(completed.clone().any(is_open), "no request was open at {fault_s} s");
        }
        let last_request_s = self.requests.last().unwrap().0;
        let recovery_s = list_times(is_recovery).fold(0.0, f64::max).clamp(last_request_s - 10.0, last_request_s - 5.0);
        let is_served_afterwards = |(start_s, record): &(f64, RequestRecord)| {
            *start_s > recovery_s && record.finished_at_s.unwrap() <= start_s + self.workload.scenario.deadline_s
        };
        assert!(completed.any(is_served_afterwards), "no request was served after {recovery_s} s");
    }

    /// Checks that the paused phones transmit and finish requests after `pause_s`, but not during it.
    fn check_suspension(&self, pause_s: Range<f64>) {
        let pauses = self.workload.events.iter().filter(|event| matches!(event.kind, EventKind::PhonePause { .. }));
        let phone_ids: Vec<_> = pauses.map(|event| self.workload.phones[event.kind.get_phone().unwrap()].id).collect();
        let frames = read_records::<FrameRecord>(&self.directory).unwrap();
        let frame_times = frames.iter().filter(|frame| phone_ids.contains(&frame.sender)).map(|frame| frame.time_s);
        let requests = self.requests.iter().filter(|(_, record)| phone_ids.contains(&record.phone_id));
        let finish_times = requests.filter_map(|(_, record)| record.finished_at_s);
        // The bus still sends the frames that were queued before the pause.
        let silence_s = pause_s.start + 1.0..pause_s.end;
        for times in [frame_times.collect::<Vec<_>>(), finish_times.collect()] {
            assert_eq!(times.iter().find(|time_s| silence_s.contains(time_s)), None);
            assert!(times.iter().any(|&time_s| time_s >= pause_s.end), "no activity after {} s", pause_s.end);
        }
    }
}

/// Every promise holds, and not because admission refuses everything.
fn check_all_promises(results: Results) {
    assert!(results.report.has_passed());
    assert!(results.report.figures.served_share > 0.4);
    results.check_load_and_recovery();
}

fn check_inside_envelope(workload: Workload) {
    check_all_promises(run_workload(workload, None));
}

/// Requests can be late; every other promise holds.
fn check_beyond_envelope(workload: Workload) {
    let results = run_workload(workload, None);
    for promise in Promise::ALL.into_iter().filter(|promise| *promise != Promise::Deadline) {
        assert_eq!(results.report.count_violations(promise), 0, "{promise:?}");
    }
    results.check_load_and_recovery();
}

mod compact {
    use super::*;

    #[test]
    fn leader_wipe_with_mass_crash_breaks_no_promise() {
        check_inside_envelope(build_workload(get_compact_venue(), "leader-wipe@8+6 mass-crash@8+10"));
    }

    #[test]
    fn pause_then_one_way_partition_with_mass_opt_out_breaks_no_promise() {
        let faults = "leader-pause@5+4 leader-partition-inbound@14+6 mass-opt-out@14+8";
        check_inside_envelope(build_workload(get_compact_venue(), faults));
    }

    #[test]
    fn origin_crash_with_malicious_senders_damage_and_churn_breaks_no_promise() {
        let venue = GeneratorOptions {
            malicious_share: 0.02,
            corrupt_share: 0.05,
            moving_share: 0.1,
            cancel_share: 0.1,
            lossy_share: 0.02,
            republish_count: 1,
            ..get_compact_venue()
        };
        check_inside_envelope(build_workload(venue, "origin-crash@10+8"));
    }

    /// Five cells, so that the leader plans one.
    #[test]
    fn leader_crash_and_moves_with_two_replicas_per_phone_break_no_promise() {
        let venue =
            GeneratorOptions { cell_count: 5, moving_share: 0.2, origin_mbit_s: Some(80.0), ..get_compact_venue() };
        let mut workload = build_workload(venue, "leader-crash@8+8");
        workload.scenario.coordinator_count = 5;
        check_all_promises(run_workload(workload, Some(2)));
    }

    #[test]
    fn paused_phones_are_silent_and_finish_their_requests_afterwards() {
        let results = run_workload(build_workload(get_compact_venue(), "phone-pause@10+8"), None);
        results.check_suspension(10.0..18.0);
        check_all_promises(results);
    }

    #[test]
    fn quorum_loss_drops_nothing() {
        check_beyond_envelope(build_workload(get_compact_venue(), "quorum-loss@6+6"));
    }
}

mod full {
    use super::*;

    macro_rules! define_tests {
        ($($name:ident: $check:ident($workload:expr),)*) => {$(
            #[test]
            #[ignore = "runs 600 phone processes for over a minute"]
            fn $name() {
                $check($workload);
            }
        )*};
    }

    fn inject(faults: &str) -> Workload {
        build_workload(get_full_venue(), faults)
    }

    fn crash_origin(origin: u8) -> Workload {
        let mut workload = inject("origin-crash@18+15");
        let crash = workload.events.iter_mut().find(|event| matches!(event.kind, EventKind::OriginCrash { .. }));
        crash.unwrap().kind = EventKind::OriginCrash { origin };
        workload
    }

    fn add_malicious_senders_and_damage() -> Workload {
        build_workload(GeneratorOptions { malicious_share: 0.02, corrupt_share: 0.05, ..get_full_venue() }, "")
    }

    /// Admission accepts only what the origin alone can deliver, so this venue has a larger origin.
    fn tolerate_total_loss() -> Workload {
        let venue = GeneratorOptions { origin_mbit_s: Some(800.0), ..get_full_venue() };
        let mut workload = build_workload(venue, "total-opt-out@18+25");
        workload.scenario.tolerated_sharer_loss = 1.0;
        workload
    }

    define_tests! {
        no_fault: check_inside_envelope(inject("")),
        leader_crash: check_inside_envelope(inject("leader-crash@18+15")),
        leader_wipe: check_inside_envelope(inject("leader-wipe@18+15")),
        leader_pause: check_inside_envelope(inject("leader-pause@18+15")),
        leader_partition: check_inside_envelope(inject("leader-partition@18+15")),
        leader_partition_inbound: check_inside_envelope(inject("leader-partition-inbound@18+15")),
        leader_partition_outbound: check_inside_envelope(inject("leader-partition-outbound@18+15")),
        follower_crash: check_inside_envelope(inject("follower-crash@18+15")),
        follower_pause: check_inside_envelope(inject("follower-pause@18+15")),
        follower_partition: check_inside_envelope(inject("follower-partition@18+15")),
        follower_partition_inbound: check_inside_envelope(inject("follower-partition-inbound@18+15")),
        follower_partition_outbound: check_inside_envelope(inject("follower-partition-outbound@18+15")),
        rolling_restart: check_inside_envelope(inject("rolling-restart@15")),
        first_origin_crash: check_inside_envelope(crash_origin(0)),
        second_origin_crash: check_inside_envelope(crash_origin(1)),
        sender_crash: check_inside_envelope(inject("sender-crash")),
        mass_opt_out: check_inside_envelope(inject("mass-opt-out")),
        mass_crash: check_inside_envelope(inject("mass-crash")),
        cell_outage: check_inside_envelope(inject("cell-outage")),
        leader_crash_with_mass_opt_out: check_inside_envelope(inject("leader-crash mass-opt-out")),
        leader_crash_with_mass_crash: check_inside_envelope(inject("leader-crash mass-crash")),
        leader_crash_with_cell_outage: check_inside_envelope(inject("leader-crash cell-outage")),
        malicious_senders_and_damaged_caches: check_inside_envelope(add_malicious_senders_and_damage()),
        tolerated_total_opt_out: check_inside_envelope(tolerate_total_loss()),
        quorum_loss: check_beyond_envelope(inject("quorum-loss@12+12")),
        total_opt_out: check_beyond_envelope(inject("total-opt-out@10+12")),
        total_crash: check_beyond_envelope(inject("total-crash@10+12")),
    }
}
