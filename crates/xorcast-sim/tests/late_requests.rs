//! Workloads that have had late requests within the envelope. None reserves for a cell outage,
//! which would hide them. Each floor only rules out keeping the promises by refusing.

mod support;

use rayon::prelude::*;
use xorcast_proto::Scheme;
use xorcast_workload::{DEFAULT_SCALE, Workload};

use self::support::{SEED_COUNT, assert_promises_and_share};

fn assert_workload(name: &str, min_served_share: f64) {
    let directory = format!("{}/tests/workloads/traced/{name}", env!("CARGO_MANIFEST_DIR"));
    let workload = Workload::load(directory.as_ref(), &[], DEFAULT_SCALE).unwrap();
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

#[test]
fn small_cell_that_loses_more_than_its_share_of_the_sharers_makes_no_request_late() {
    // The origin of the last one needs 40 s for a clip, so its cell serves little more than cache hits.
    [("small-cell-60120", 0.2), ("small-cell-409087", 0.4), ("small-cell-409162", 0.35), ("small-cell-300115", 0.01)]
        .into_par_iter()
        .for_each(|(name, min_served_share)| assert_workload(name, min_served_share));
}

#[test]
fn resume_that_a_partition_has_delayed_postpones_no_request() {
    assert_workload("stale-resume-3000246", 0.6);
}
