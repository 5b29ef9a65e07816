//! What plays gain over requests, in a reduced venue.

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
fn overloaded_cell_streams_more_clips_than_it_downloads() {
    let [requests, plays] =
        [0.0, 1.0].map(|share| simulate_demo(|options| (options.demand, options.play_share) = (2.0, share)).0);
    assert!(plays.plays.smooth_share > requests.served_share + 0.1, "plays gain too little: {requests:?}\n{plays:?}");
}

#[test]
fn idle_cell_delivers_a_play_only_ahead_of_its_player() {
    let (figures, records) = simulate_demo(|options| (options.demand, options.play_share) = (0.05, 1.0));
    assert_eq!(figures.plays.smooth_share, 1.0);
    let delivered: Vec<_> = records.iter().filter(|record| record.plain_bytes > Some(0)).collect();
    assert!(!delivered.is_empty());
    for record in delivered {
        let duration_s = record.finished_at_s.unwrap() - record.decided_at_s.unwrap();
        assert!(duration_s > 20.0, "delivered too early: {record:?}");
    }
}
