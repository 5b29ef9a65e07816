//! Placement over the radio in one cell of 120 phones.

use std::path::Path;

use rayon::prelude::*;
use xorcast_proto::{CellId, Scheme};
use xorcast_sim::{SimulationOptions, simulate};
use xorcast_workload::*;

const WARM_UP_S: f64 = 120.0;
const PUBLISH_TIME_S: f64 = -100.0;

/// Every phone shares and has a full cache. The first clip is the most popular.
fn build_workload() -> Workload {
    let options = GeneratorOptions {
        cell_size: 120,
        clip_count: 20,
        min_clip_mb: 20.0,
        max_clip_mb: 20.0,
        storage_mb: 50.0,
        bus_mbit_s: 200.0,
        origin_mbit_s: Some(100.0),
        burst_s: 2.0,
        demand: 0.1,
        refusal_share: 0.0,
        ..GeneratorOptions::from_preset(Preset::Demo)
    };
    let mut workload = generate_workload(&options).unwrap();
    workload.clips[0].forecast_weight = 1.0;
    workload
}

fn build_highlight_workload() -> Workload {
    let mut workload = build_workload();
    workload.clips[0].published_at_s = Some(PUBLISH_TIME_S);
    workload
}

/// The first 40 phones have a fifth of their assignment.
fn build_unfinished_workload(warm_up_s: f64) -> Workload {
    let mut workload = build_workload();
    workload.scenario.warm_up_s = warm_up_s;
    workload.phones.iter_mut().take(40).for_each(|phone| phone.fill_fraction = 0.2);
    workload
}

fn add_events(workload: &mut Workload, events: impl IntoIterator<Item = (f64, EventKind)>) {
    workload.events.extend(events.into_iter().map(|(time_s, kind)| Event { time_s, kind }));
    workload.events.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
}

struct Results {
    report: Report,
    /// Each phone's recorded pieces, as a share of the most that any phone has.
    recorded_shares: Vec<f64>,
    /// What the origin sent before time 0, in copies of the first clip.
    origin_copy_count: f64,
    frames: Vec<FrameRecord>,
    requests: Vec<RequestRecord>,
}

impl Results {
    fn get_placement_time_s(&self) -> f64 {
        let times = self.report.statistics["placement_time_s_by_clip"].as_object().unwrap();
        times.values().next().expect("no phone has recorded the highlight").as_f64().unwrap()
    }

    fn get_statistic(&self, name: &str, field: &str) -> u64 {
        self.report.statistics[name][field].as_u64().unwrap()
    }

    #[track_caller]
    fn assert_full_caches(&self, phones: std::ops::Range<usize>) {
        assert!(self.recorded_shares[phones].iter().all(|&share| share > 0.98), "{:.2?}", self.recorded_shares);
    }
}

fn read_results(workload: &Workload, report: Report, directory: &Path) -> Results {
    let piece_counts: Vec<_> =
        read_records::<PlacementStateRecord>(directory).unwrap().iter().map(|record| record.piece_count).collect();
    let max_count = *piece_counts.iter().max().unwrap() as f64;
    let egress = read_records::<OriginRecord>(directory).unwrap();
    let origin_bytes: u64 = egress.iter().filter(|record| record.second < 0).map(|record| record.sent_bytes).sum();
    Results {
        report,
        recorded_shares: piece_counts.iter().map(|&count| count as f64 / max_count).collect(),
        origin_copy_count: origin_bytes as f64 / workload.clips[0].size_bytes as f64,
        frames: read_records(directory).unwrap(),
        requests: read_records(directory).unwrap(),
    }
}

#[track_caller]
fn run_workload(workload: Workload, scheme: Scheme, scale: u64) -> Results {
    let (workload, directory) = (workload.apply_scale(scale).unwrap(), tempfile::tempdir().unwrap());
    let options = SimulationOptions { scheme, is_tracing_frames: true, ..Default::default() };
    let report = simulate(&workload, &options, directory.path()).unwrap();
    assert!(report.has_passed(), "{scheme}:\n{report}");
    read_results(&workload, report, directory.path())
}

#[test]
fn highlight_costs_at_most_two_copies_and_thirty_seconds_in_every_scheme_that_uses_the_bus() {
    let schemes = Scheme::ALL.into_iter().filter(|&scheme| scheme != Scheme::Origin);
    // At scale 1, a piece has 7 frames.
    let cases: Vec<_> = schemes.flat_map(|scheme| [(scheme, 1), (scheme, DEFAULT_SCALE)]).collect();
    cases.into_par_iter().for_each(|(scheme, scale)| {
        let results = run_workload(build_highlight_workload(), scheme, scale);
        let (copy_count, time_s) = (results.origin_copy_count, results.get_placement_time_s());
        assert!(
            (1.0..=2.0).contains(&copy_count) && time_s < 30.0,
            "{scheme}, scale {scale}: {copy_count} copies, {time_s} s"
        );
        assert_eq!(results.get_statistic("placement_received_bytes", "phone_count"), 120, "{scheme}, scale {scale}");
        results.assert_full_caches(0..120);
        let utilization = results.report.statistics["bus_utilization"].as_f64().unwrap();
        assert!(utilization <= 1.0, "{scheme}, scale {scale}: {utilization}");
    });
}

#[test]
fn slow_and_distant_phones_do_not_delay_a_highlight() {
    let mut workload = build_highlight_workload();
    // That needs 16 full relays, and a slow link needs 130 s to fill one.
    workload.clips[0].size_bytes *= 4;
    for (index, phone) in workload.phones.iter_mut().enumerate() {
        phone.link_mbit_s = Some(if index % 3 == 0 { 0.5 } else { 40.0 });
        phone.link_rtt_ms = Some(if index % 4 == 0 { 250.0 } else { 40.0 });
    }
    let results = run_workload(workload, Scheme::Coded, DEFAULT_SCALE);
    let (copy_count, time_s) = (results.origin_copy_count, results.get_placement_time_s());
    assert!(copy_count <= 2.0 && time_s < 30.0, "{copy_count} copies, {time_s} s");
    results.assert_full_caches(0..120);
}

#[test]
fn phones_download_a_highlight_when_none_can_broadcast() {
    let results = run_workload(build_highlight_workload(), Scheme::Origin, DEFAULT_SCALE);
    assert!(results.frames.is_empty() && results.origin_copy_count > 10.0, "{}", results.origin_copy_count);
}

#[test]
fn unfinished_caches_are_completed_only_in_a_warm_up_and_only_on_sharing_phones() {
    let without_warm_up = run_workload(build_unfinished_workload(0.0), Scheme::Coded, DEFAULT_SCALE);
    assert!(without_warm_up.recorded_shares[..40].iter().all(|&share| share < 0.21));

    let mut workload = build_unfinished_workload(WARM_UP_S);
    workload.phones[0].is_sharing = false;
    let results = run_workload(workload, Scheme::Coded, DEFAULT_SCALE);
    assert!(results.recorded_shares[0] < 0.21);
    results.assert_full_caches(1..120);
    // The phones lack 78 copies' worth of pieces.
    assert!(results.origin_copy_count < 8.0, "{} copies", results.origin_copy_count);
    let quota_bytes = 50_000_000 / DEFAULT_SCALE;
    assert!(results.get_statistic("placement_received_bytes", "max") < quota_bytes);
}

#[test]
fn unfinished_caches_cost_few_copies_beside_two_whole_clips() {
    let mut workload = build_unfinished_workload(WARM_UP_S);
    workload
        .clips
        .iter_mut()
        .enumerate()
        .for_each(|(rank, clip)| clip.forecast_weight = if rank < 2 { 1.0 } else { 0.1 });
    let copy_count = run_workload(workload, Scheme::Coded, DEFAULT_SCALE).origin_copy_count;
    assert!(copy_count < 8.0, "known bug: the origin sends the missing pieces of spread clips: {copy_count} copies");
}

fn count_warm_up_copies(storage_bytes: u64, forecast_request_share: f64, scheme: Scheme) -> f64 {
    let mut workload = build_unfinished_workload(WARM_UP_S);
    workload.scenario.forecast_request_share = forecast_request_share;
    workload.phones.iter_mut().for_each(|phone| phone.storage_bytes = storage_bytes);
    run_workload(workload, scheme, DEFAULT_SCALE).origin_copy_count
}

/// The cell stores 4.2 copies of each clip, which is too few to code them.
#[test]
fn unfinished_caches_cost_few_copies_of_spread_clips_that_cannot_be_coded() {
    for (request_share, scheme) in [(0.375, Scheme::Coded), (1.5, Scheme::Coded), (0.375, Scheme::Multicast)] {
        let copy_count = count_warm_up_copies(14_000_000, request_share, scheme);
        assert!(copy_count < 8.0, "{scheme}, forecast_request_share = {request_share}: {copy_count} copies");
    }
}

/// The cell stores 2.4 copies of each clip. See journal/bugs/warm-up-of-tail-clips.md.
#[test]
#[should_panic(expected = "known bug: the origin sends the missing pieces of tail clips")]
fn unfinished_caches_cost_few_copies_of_tail_clips() {
    let copy_count = count_warm_up_copies(8_000_000, 0.04, Scheme::Coded);
    assert!(copy_count < 8.0, "known bug: the origin sends the missing pieces of tail clips: {copy_count} copies");
}

#[test]
fn lying_senders_and_lossy_receivers_do_not_prevent_placement() {
    let mut workload = build_unfinished_workload(WARM_UP_S);
    workload.clips[0].published_at_s = Some(PUBLISH_TIME_S);
    add_events(&mut workload, (100..120).map(|phone| (-WARM_UP_S, EventKind::PhoneMalicious { phone })));
    add_events(&mut workload, (0..3).map(|phone| (-WARM_UP_S, EventKind::PhoneLoss { phone, loss: 0.4 })));
    let results = run_workload(workload, Scheme::Coded, 1);
    results.assert_full_caches(0..120);
    let is_late_lie =
        |frame: &&FrameRecord| (PUBLISH_TIME_S + 30.0..0.0).contains(&frame.time_s) && frame.sender.0 > 100;
    assert_eq!(results.frames.iter().filter(is_late_lie).count(), 0);
}

#[test]
fn placement_resumes_after_faults_and_orders_no_phone_that_has_opted_out() {
    let get_time = |delay_s: f64| delay_s - WARM_UP_S;
    let mut workload = build_unfinished_workload(WARM_UP_S);
    for phone in 0..10 {
        let time_s = get_time(2.0 + phone as f64);
        add_events(
            &mut workload,
            [(time_s, EventKind::PhoneCrash { phone }), (time_s + 3.0, EventKind::PhoneRestart { phone })],
        );
    }
    add_events(&mut workload, (60..100).map(|phone| (get_time(phone as f64 / 20.0), EventKind::OptOut { phone })));
    add_events(
        &mut workload,
        [
            (get_time(5.0), EventKind::CoordinatorCrash { target: ReplicaTarget::Index(0) }),
            (get_time(8.0), EventKind::OriginCrash { origin: 0 }),
            (get_time(12.0), EventKind::OriginRecover),
            (get_time(14.0), EventKind::BusRate { cell: Some(CellId(0)), mbit_s: 0.0 }),
            (get_time(24.0), EventKind::BusRate { cell: Some(CellId(0)), mbit_s: 200.0 }),
        ],
    );
    run_workload(workload, Scheme::Coded, DEFAULT_SCALE).assert_full_caches(0..120);
}

#[test]
fn request_is_not_delayed_by_placement() {
    const REQUEST_TIME_S: f64 = 8.0 - WARM_UP_S;
    // The second bus is slower than its configured rate.
    for mbit_s in [200.0, 60.0] {
        let [idle_wait_s, wait_s] = [1.0, 0.2].map(|fill_fraction| {
            let mut workload = build_unfinished_workload(WARM_UP_S);
            workload.phones.iter_mut().take(40).for_each(|phone| phone.fill_fraction = fill_fraction);
            let request = EventKind::Request { phone: 50, clip: 2 };
            add_events(
                &mut workload,
                [(-WARM_UP_S, EventKind::BusRate { cell: None, mbit_s }), (REQUEST_TIME_S, request)],
            );
            let results = run_workload(workload, Scheme::Coded, DEFAULT_SCALE);
            let was_sending =
                results.frames.iter().any(|frame| (REQUEST_TIME_S - 0.5..REQUEST_TIME_S).contains(&frame.time_s));
            assert_eq!(was_sending, fill_fraction < 1.0);
            let first_frame =
                results.frames.iter().find(|frame| frame.time_s > REQUEST_TIME_S && frame.receiver_count > 0);
            assert_eq!(results.requests[0].outcome, Outcome::Completed);
            first_frame.unwrap().time_s - REQUEST_TIME_S
        });
        assert!(wait_s < idle_wait_s + 0.05, "{mbit_s} Mbit/s: {wait_s} s, against {idle_wait_s} s on an idle bus");
    }
}

#[test]
fn last_missing_pieces_outlast_long_bursts_of_losses() {
    let mut workload = build_highlight_workload();
    workload.scenario.bus_loss_burst_frames = 32.0;
    let results = run_workload(workload, Scheme::Coded, DEFAULT_SCALE);
    assert!(results.get_placement_time_s() < 15.0, "{} s", results.get_placement_time_s());
    results.assert_full_caches(0..120);
}

#[test]
fn highlight_is_fetched_once_although_the_cell_loses_every_frame_for_40_s() {
    let mut workload = build_highlight_workload();
    let set_loss = |loss| EventKind::BusLoss { cell: None, loss };
    add_events(&mut workload, [(PUBLISH_TIME_S, set_loss(1.0)), (PUBLISH_TIME_S + 40.0, set_loss(0.05))]);
    let results = run_workload(workload, Scheme::Coded, DEFAULT_SCALE);
    assert!(results.origin_copy_count <= 2.0, "{} copies", results.origin_copy_count);
    results.assert_full_caches(0..120);
}

/// The leases of a partitioned planner expire, so it concludes that the cell has no sharers.
#[test]
fn former_planner_sends_no_phone_to_the_origin() {
    let mut workload = build_unfinished_workload(WARM_UP_S);
    let partition =
        EventKind::CoordinatorPartition { target: ReplicaTarget::Index(0), direction: PartitionDirection::Both };
    add_events(&mut workload, [(5.0 - WARM_UP_S, partition), (15.0 - WARM_UP_S, EventKind::CoordinatorHeal)]);
    let results = run_workload(workload, Scheme::Coded, DEFAULT_SCALE);
    assert!(results.origin_copy_count < 8.0, "{} copies", results.origin_copy_count);
    results.assert_full_caches(0..120);
}

/// The relays restart between two broadcasts, so the answers do not change, and only test pieces are fetched.
#[test]
fn phones_that_receive_nothing_do_not_block_a_highlight_after_a_radio_outage() {
    [11.0, 15.0, 20.0].into_par_iter().for_each(|delay_s| {
        let (mut workload, crash_time_s) = (build_highlight_workload(), PUBLISH_TIME_S + delay_s);
        workload.clips[0].forecast_weight = 0.0;
        let set_loss = |loss| EventKind::BusLoss { cell: None, loss };
        add_events(&mut workload, [(PUBLISH_TIME_S, set_loss(1.0)), (crash_time_s + 2.0, set_loss(0.05))]);
        add_events(&mut workload, (0..100).map(|phone| (PUBLISH_TIME_S, EventKind::PhoneLoss { phone, loss: 1.0 })));
        add_events(&mut workload, (0..120).map(|phone| (crash_time_s, EventKind::PhoneCrash { phone })));
        add_events(&mut workload, (0..120).map(|phone| (crash_time_s + 1.0, EventKind::PhoneRestart { phone })));
        let results = run_workload(workload, Scheme::Coded, DEFAULT_SCALE);
        assert_eq!(results.get_statistic("placement_received_bytes", "phone_count"), 20, "crash after {delay_s} s");
        assert!(results.get_placement_time_s() < -PUBLISH_TIME_S, "crash after {delay_s} s");
        results.assert_full_caches(100..120);
    });
}

#[test]
fn new_planner_does_not_fetch_a_highlight_again() {
    for delay_s in [4.0, 6.0, 8.0] {
        let mut workload = build_highlight_workload();
        workload.scenario.bus_mbit_s = 30.0;
        let crash = EventKind::CoordinatorCrash { target: ReplicaTarget::Index(0) };
        add_events(&mut workload, [(PUBLISH_TIME_S + delay_s, crash)]);
        let results = run_workload(workload, Scheme::Coded, DEFAULT_SCALE);
        assert!(results.origin_copy_count < 1.5, "crash after {delay_s} s: {} copies", results.origin_copy_count);
        results.assert_full_caches(0..120);
    }
}

#[test]
fn first_half_demand_replaces_pieces_for_a_clip_that_the_forecast_has_missed() {
    let measure_cached_share = |first_half_requests| {
        let options = GeneratorOptions {
            cell_size: 120,
            clip_count: 100,
            zipf_exponent: 1.2,
            min_clip_mb: 5.0,
            max_clip_mb: 5.0,
            storage_mb: 40.0,
            bus_mbit_s: 400.0,
            burst_s: 2.0,
            refusal_share: 0.0,
            first_half_s: 400.0,
            first_half_requests,
            ..GeneratorOptions::from_preset(Preset::Demo)
        };
        let mut workload = generate_workload(&options).unwrap();
        let is_less_popular =
            |left: &&mut Clip, right: &&mut Clip| left.forecast_weight.total_cmp(&right.forecast_weight);
        let top_clip = workload.clips.iter_mut().max_by(is_less_popular).unwrap();
        top_clip.forecast_weight /= 300.0;
        let (clip_id, scaled_bytes) = (top_clip.id.clone(), top_clip.size_bytes as f64 / 20.0);
        let burst_index = workload.list_requests().take_while(|&(time_s, ..)| time_s < 0.0).count();
        let results = run_workload(workload, Scheme::Coded, 20);
        let requests = results.requests[burst_index..]
            .iter()
            .filter(|request| request.clip_id == clip_id && request.hash.is_some());
        requests.map(|request| request.cache_bytes.unwrap_or(0) as f64 / scaled_bytes).fold(f64::INFINITY, f64::min)
    };
    // A phone that has requested the clip before can have all of it, so the least share counts.
    let (forecast_share, learned_share) = rayon::join(|| measure_cached_share(0.0), || measure_cached_share(20.0));
    assert!(learned_share.is_finite() && learned_share > 3.0 * forecast_share, "{forecast_share}, {learned_share}");
}

#[test]
fn highlight_needs_no_request_for_an_assignment_and_no_signature_from_the_origin() {
    let results = run_workload(build_highlight_workload(), Scheme::Coded, DEFAULT_SCALE);
    results.assert_full_caches(0..120);
    let statistics = &results.report.statistics;
    assert_eq!(results.get_statistic("message_counts", "assignment_changed"), 120);
    assert!(statistics["message_counts"]["refresh_assignment"].is_null() && statistics["origin_fill_bytes"] == 0);
}
