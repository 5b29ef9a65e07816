//! Startup times, low renditions and slow decoders, in a reduced venue.

use xorcast_sim::{SimulationOptions, simulate};
use xorcast_workload::*;

fn simulate_demo(adjust: impl FnOnce(&mut GeneratorOptions)) -> (Figures, Vec<RequestRecord>) {
    let (mut options, directory) = (GeneratorOptions::from_preset(Preset::Demo), tempfile::tempdir().unwrap());
    adjust(&mut options);
    let workload = generate_workload(&options).unwrap().apply_scale(DEFAULT_SCALE).unwrap();
    let report = simulate(&workload, &SimulationOptions::default(), directory.path()).unwrap();
    assert!(report.has_passed() && report.figures.served_count > 0, "{report}");
    (report.figures, read_records(directory.path()).unwrap())
}

#[test]
fn only_segmented_clips_play_before_they_are_complete() {
    let (segmented, _) = simulate_demo(|options| options.segmented_delivery = true);
    assert!(segmented.startup_p50_s < 0.5 && segmented.latency_p50_s > 5.0, "{segmented:?}");
    let (whole, _) = simulate_demo(|options| options.segmented_delivery = false);
    assert_eq!((whole.startup_p50_s, whole.startup_max_s), (whole.latency_p50_s, whole.latency_max_s));
}

#[test]
fn overload_plays_low_renditions_instead_of_refusing() {
    let (without, _) = simulate_demo(|options| options.demand = 3.0);
    let (figures, records) = simulate_demo(|options| (options.demand, options.low_rendition_ratio) = (3.0, 0.125));
    let low_count = records.iter().filter(|record| record.rendition == xorcast_proto::Rendition::Low).count();
    assert_eq!(figures.played_count, figures.served_count + low_count as u64);
    assert!(without.played_share < 0.8 && figures.played_share > 0.95, "{without:?}\n{figures:?}");
}

/// A clip of 60 MB takes 3 s to decode at 20 MB/s, at any scale.
#[test]
fn slow_decoders_wait_longer_and_are_never_late() {
    let simulate_rate = |demand, mb_s| {
        simulate_demo(|options| {
            (options.demand, options.slow_decoder_share, options.slow_decode_mb_s) = (demand, 1.0, mb_s)
        })
        .0
    };
    let (fast, slow) = (simulate_rate(0.1, 10_000.0), simulate_rate(0.1, 20.0));
    assert!(fast.latency_p50_s < 2.0 && slow.latency_p50_s > 2.5, "{fast:?}\n{slow:?}");
    assert!(simulate_rate(2.0, 20.0).served_share > 0.4);
}

#[test]
fn seeks_continue_playback_long_before_the_clip_is_complete() {
    let (figures, _) = simulate_demo(|options| options.seek_share = 0.1);
    assert!(figures.seek_count > 0 && figures.seek_p50_s < 0.5 && figures.latency_p50_s > 5.0, "{figures:?}");
}

#[test]
fn each_seek_of_an_accepted_request_is_recorded_and_is_verified_despite_malicious_senders() {
    for demand in [0.1, 1.0] {
        let (figures, records) = simulate_demo(|options| {
            (options.demand, options.seek_share, options.malicious_share) = (demand, 1.0, 0.05);
        });
        let accepted_count = records.iter().filter(|record| record.outcome != Outcome::Refused).count();
        assert_eq!(figures.seek_count, accepted_count as u64);
    }
}
