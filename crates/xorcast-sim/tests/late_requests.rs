//! Workloads that have had late requests within the envelope. Those that are fixed reserve for no cell outage,
//! which would hide them. Each floor only rules out keeping the promises by refusing.

mod late_workloads;
mod lateness;
mod support;

use rayon::prelude::*;
use xorcast_proto::Scheme;
use xorcast_sim::simulate_without_files;
use xorcast_workload::{DEFAULT_SCALE, Promise, Workload};

use self::late_workloads::define_late_workloads;
use self::support::{SEED_COUNT, assert_promises_and_share, compute_mean};

fn load_workload(name: &str, overrides: &[String]) -> Workload {
    let directory = format!("{}/tests/workloads/traced/{name}", env!("CARGO_MANIFEST_DIR"));
    Workload::load(directory.as_ref(), overrides, DEFAULT_SCALE).unwrap()
}

fn assert_workload(name: &str, min_served_share: f64) {
    let workload = load_workload(name, &[]);
    assert_eq!(workload.scenario.tolerated_cell_outages, Some(0));
    assert_promises_and_share(&workload, Scheme::Coded, SEED_COUNT, min_served_share, name);
}

#[test]
fn movers_of_a_crowd_get_an_uncached_clip_in_cells_that_have_not_fetched_it() {
    assert_workload("movers-of-crowd-2000721", 0.35);
}

#[test]
fn request_that_is_stalled_during_a_takeover_keeps_its_capacity() {
    assert_workload("stall-at-takeover-2002614", 0.15);
}

#[test]
fn bus_with_a_high_configured_loss_delivers_what_it_has_admitted() {
    assert_workload("very-lossy-bus-1996", 0.2);
}

#[test]
fn departure_of_the_last_relay_makes_no_request_late() {
    assert_workload("last-relay-leaves-1556", 0.6);
}

/// The origin of seed 300115 needs 40 s for a clip, so with the reserve it accepts no request that could be checked.
#[test]
fn outage_reserve_covers_a_small_cell_that_loses_most_of_its_sharers() {
    [(60120, 0.2), (409162, 0.35)].into_par_iter().for_each(|(seed, min_served_share)| {
        let workload = load_workload(&format!("small-cell-{seed}"), &["tolerated_cell_outages=1".to_owned()]);
        assert_promises_and_share(&workload, Scheme::Coded, SEED_COUNT, min_served_share, seed);
    });
}

/// This bus has no loss, so the seed varies almost nothing, whereas one admission at the origin's limit moves the
/// served share by 3 points. The runs therefore differ in the origin's cap, by up to 4%.
#[test]
fn outage_reserve_covers_a_small_cell_with_a_long_turnaround() {
    let simulate_cap = |step: u32| {
        let overrides = ["tolerated_cell_outages=1".to_owned(), format!("origin_mbit_s={}", 192 + 2 * step)];
        assert_promises_and_share(&load_workload("small-cell-409087", &overrides), Scheme::Coded, 1, 0.0, step)
    };
    let reports: Vec<_> = (0..9).into_par_iter().flat_map(simulate_cap).collect();
    let served_share = compute_mean(&reports, |report| report.figures.served_share);
    assert!(served_share > 0.35, "served {served_share}; expected more than 0.35");
}

/// journal/bugs/turnaround-cell-misses-floor.md
#[test]
fn small_cell_with_a_long_turnaround_serves_its_floor_at_its_own_cap() {
    let workload = load_workload("small-cell-409087", &["tolerated_cell_outages=1".to_owned()]);
    assert_promises_and_share(&workload, Scheme::Coded, SEED_COUNT, 0.35, 409087);
}

define_late_workloads! {
    "known bug: a small cell loses more than its share of the sharers",
    small_cell_that_loses_more_than_its_share_of_the_sharers_makes_no_request_late_60120:
        load_workload("small-cell-60120", &[]),
    small_cell_that_loses_more_than_its_share_of_the_sharers_makes_no_request_late_409087:
        load_workload("small-cell-409087", &[]),
    small_cell_that_loses_more_than_its_share_of_the_sharers_makes_no_request_late_409162:
        load_workload("small-cell-409162", &[]),
}

#[test]
fn small_cell_with_a_slow_origin_makes_no_request_late() {
    assert!(!has_late_request(&load_workload("small-cell-300115", &[])));
}

/// Both cells lose less than 85% of their forecast sharers.
#[test]
fn small_cell_has_no_late_request_if_its_sharer_loss_is_tolerated() {
    ["small-cell-4000302", "small-cell-12001213"].into_par_iter().for_each(|name| {
        let workload = load_workload(name, &["tolerated_sharer_loss=0.85".to_owned()]);
        assert_promises_and_share(&workload, Scheme::Coded, 1, 0.15, name);
    });
}

define_late_workloads! {
    "known bug: a small cell has late requests after opt-outs beyond tolerated_sharer_loss",
    small_cell_with_more_opt_outs_than_tolerated_makes_no_request_late_4000302:
        load_workload("small-cell-4000302", &[]),
    small_cell_with_more_opt_outs_than_tolerated_makes_no_request_late_12001213:
        load_workload("small-cell-12001213", &[]),
}

// journal/bugs/stalls-with-tolerated-sharer-loss.md
define_late_workloads! {
    "known bug: stalls with a sharer loss at its limit",
    stalls_with_a_sharer_loss_at_its_limit_make_no_request_late: load_workload("stalls-and-loss-14200999", &[]),
}

#[test]
fn resume_that_a_partition_has_delayed_postpones_no_request() {
    assert_workload("stale-resume-3000246", 0.6);
}

#[test]
fn overflow_of_a_saturated_bus_delays_no_uncached_clip() {
    let is_late = |offset| {
        let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/workloads/stress/two-stalls-700666");
        let mut workload = Workload::load(directory.as_ref(), &[], DEFAULT_SCALE).unwrap();
        workload.scenario.seed += offset;
        has_late_request(&workload)
    };
    let has_failed = (0..100_u64).into_par_iter().any(is_late);
    assert!(!has_failed, "known bug: the overflow of a saturated bus makes the requests of an uncached clip late");
}

/// Returns whether the workload has a late request with its own seed. It must keep every other promise.
fn has_late_request(workload: &Workload) -> bool {
    let report = simulate_without_files(workload, &Default::default()).unwrap();
    let mut failed_verdicts = report.verdicts.iter().filter(|verdict| !verdict.violations.is_empty());
    assert!(failed_verdicts.all(|verdict| verdict.promise == Promise::Deadline), "{report}");
    !report.has_passed()
}

/// The relays of a republished clip wait at an origin of 15 Mbit/s, which sends each of them keepalives.
#[test]
fn waiting_fetches_of_placement_make_no_play_late() {
    (0..SEED_COUNT).into_par_iter().for_each(|offset| {
        let mut workload = load_workload("placement-keepalives-910013", &[]);
        workload.scenario.seed += offset;
        let report = simulate_without_files(&workload, &Default::default()).unwrap();
        assert!(report.has_passed() && report.figures.plays.refused_play_share < 0.4, "{report}");
    });
}

#[test]
fn queued_playback_fetch_delays_no_rescue() {
    assert!(
        !has_late_request(&load_workload("playback-fetch-4000313", &[])),
        "known bug: a playback fetch holds a request's last piece"
    );
}

#[test]
fn mover_that_leaves_a_crowd_completes_in_time() {
    assert!(
        !has_late_request(&load_workload("waiting-mover-4001503", &[])),
        "known bug: a mover waits for a saturated origin"
    );
}

#[test]
fn pacing_of_earlier_grants_does_not_delay_the_last_piece() {
    [20, 36, 39, 63, 65, 75, 80, 89].into_par_iter().for_each(|seed| {
        let workload = load_workload("last-piece-5000013", &[format!("seed={seed}")]);
        assert_promises_and_share(&workload, Scheme::Coded, 1, 0.6, seed);
    });
}

/// Each seed has a late request if ordered transmissions count as supply after the delivery deadline.
#[test]
fn transmissions_on_a_failed_radio_delay_no_rescue() {
    [56, 79, 122, 129, 153, 177].into_par_iter().for_each(|seed| {
        let workload = load_workload("playback-fetch-4000313", &[format!("seed={seed}")]);
        assert_promises_and_share(&workload, Scheme::Coded, 1, 0.25, seed);
    });
}

#[test]
fn requester_that_stalls_during_a_shared_delivery_completes_in_time() {
    assert!(
        !has_late_request(&load_workload("stalled-crowd-8000977", &[])),
        "known bug: a stalled requester waits for a saturated origin"
    );
}

/// Each seed has a late request if a flow keeps the bus while one of its requesters is stalled.
#[test]
fn consecutive_stalls_on_a_saturated_bus_make_no_request_late() {
    let workload = load_workload("stalled-crowd-8000977", &["seed=1".to_owned()]);
    assert_promises_and_share(&workload, Scheme::Coded, 6, 0.4, "stalled-crowd-8000977");
}

/// Two requests are late if they wait for a stalled requester beyond their delivery deadlines.
#[test]
fn request_that_waits_for_a_stalled_requester_keeps_its_stall_reserve() {
    assert_promises_and_share(&load_workload("deferred-flow-9200091", &[]), Scheme::Coded, 1, 0.5, 9200091);
}

/// Each cell has 4 sharers, and 9 other phones that request 24 nearly uncached clips in groups of three.
#[test]
fn full_relay_buffers_make_no_request_late() {
    let workload = load_workload("full-relay-buffers", &[]);
    assert_promises_and_share(&workload, Scheme::Coded, 1, 0.55, "full-relay-buffers");
}

/// The largest relayed grant needs an empty buffer, and each of the 32 sharers soon holds a smaller one.
#[test]
fn partly_full_relay_buffers_make_no_request_late() {
    assert_workload("partly-full-relay-buffers", 0.55);
}
