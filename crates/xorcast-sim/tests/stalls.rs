//! Random fault schedules together with stalls of requesters and radios, and with the outage of the busiest cells.

use rayon::prelude::*;
use xorcast_sim::{has_schedule_failed, simulate_schedule};
use xorcast_workload::*;

fn assert_schedules_pass(
    seeds: impl IntoParallelIterator<Item = u64>,
    is_inside_envelope: bool,
    build_options: impl Fn(u64) -> GeneratorOptions + Sync,
) {
    seeds.into_par_iter().for_each(|seed| {
        let options = build_options(seed);
        assert!(options.stalled_requester_share > 0.0);
        let report = simulate_schedule(&options).unwrap();
        let has_served = report.figures.served_count > 0;
        assert!(has_served && !has_schedule_failed(&report, is_inside_envelope), "seed {seed}:\n{report}");
    });
}

#[test]
fn random_faults_and_stalls_make_no_request_late() {
    let seeds: Vec<_> = (1..=8).chain([18, 41, 91, 96, 129, 183, 241, 363]).collect();
    assert_schedules_pass(seeds, true, |seed| {
        GeneratorOptions::from_seeded_preset(Preset::Random, seed).remove_links().remove_plays()
    });
}

#[test]
fn excessive_faults_and_stalls_break_no_promise_but_the_deadline() {
    assert_schedules_pass(1..=4, false, |seed| {
        GeneratorOptions::from_seeded_preset(Preset::RandomExcessive, seed).remove_links().remove_plays()
    });
}

#[test]
fn resumed_phones_and_stalls_make_no_other_request_late() {
    let seeds = [234, 305, 545, 756, 924, 582];
    assert_schedules_pass(seeds, true, |seed| {
        GeneratorOptions::from_seeded_preset(Preset::RandomPauses, seed).remove_links().remove_plays()
    });
}

#[test]
fn outage_of_the_busiest_cell_and_stalls_make_no_request_late() {
    assert_schedules_pass(1..=8, true, |seed| {
        let mut options = GeneratorOptions::from_seeded_preset(Preset::Random, seed).remove_links().remove_plays();
        let peer_fault = options.faults.iter_mut().find(|fault| FaultKind::PEER_FAULTS.contains(&fault.kind));
        peer_fault.unwrap().kind = FaultKind::BusiestCellOutage;
        options
    });
}

#[test]
fn random_faults_and_stalls_make_no_play_late() {
    (1..=8).into_par_iter().for_each(|seed| {
        let options = GeneratorOptions {
            play_share: 0.7,
            ..GeneratorOptions::from_seeded_preset(Preset::Random, seed).remove_links()
        };
        let report = simulate_schedule(&options).unwrap();
        let has_accepted = report.figures.plays.play_count > 0 && report.figures.plays.refused_play_share < 1.0;
        assert!(has_accepted && !has_schedule_failed(&report, true), "seed {seed}:\n{report}");
    });
}
