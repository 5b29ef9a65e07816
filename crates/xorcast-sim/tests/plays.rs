//! The read-ahead of plays, in a reduced venue.

use xorcast_sim::{SimulationOptions, simulate};
use xorcast_workload::*;

fn simulate_demo(adjust: impl FnOnce(&mut GeneratorOptions)) -> (Figures, Vec<RequestRecord>) {
    let (mut options, directory) = (GeneratorOptions::from_preset(Preset::Demo), tempfile::tempdir().unwrap());
    // Each clip lasts about 96 s.
    options.clip_mbit_s = 5.0;
    adjust(&mut options);
    let workload = generate_workload(&options).unwrap().apply_scale(DEFAULT_SCALE).unwrap();
    let report = simulate(&workload, &SimulationOptions::default(), directory.path()).unwrap();
    assert!(report.has_passed(), "{report}");
    (report.figures, read_records(directory.path()).unwrap())
}

#[test]
fn idle_cell_delivers_a_play_only_ahead_of_its_player() {
    let (figures, records) = simulate_demo(|options| (options.demand, options.play_share) = (0.05, 1.0));
    assert_eq!(figures.plays.smooth_share, 1.0);
    let delivered: Vec<_> = records.iter().filter(|record| record.plain_bytes > Some(0)).collect();
    assert!(!delivered.is_empty());
    // The last segment opens 5 s before the one that starts at 8 s.
    for record in delivered {
        assert!(record.finished_at_s.unwrap() > record.decided_at_s.unwrap() + 3.0, "{record:?}");
    }
}
