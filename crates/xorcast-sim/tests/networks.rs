//! The default scheme on other networks than the reference venue's: many small cells, and cells without a radio.

use xorcast_proto::Scheme;
use xorcast_sim::{SimulationOptions, simulate_without_files};
use xorcast_workload::*;

/// Returns a third of the reference burst, with the reference venue's origin cap and request rate per phone.
fn build_options(cell_count: u32, cell_size: u32, bus_mbit_s: f64) -> GeneratorOptions {
    let origin_mbit_s = Some(f64::from(cell_count * cell_size) / 4.0);
    let reference = GeneratorOptions::from_preset(Preset::Reference);
    GeneratorOptions { cell_count, cell_size, bus_mbit_s, origin_mbit_s, burst_s: 30.0, demand: 1.0 / 3.0, ..reference }
}

fn simulate_venue(options: &GeneratorOptions, scheme: Scheme) -> Figures {
    let mut workload = generate_workload(options).unwrap().apply_scale(DEFAULT_SCALE).unwrap();
    workload.scenario.forecast_request_share *= options.demand;
    let report = simulate_without_files(&workload, &SimulationOptions { scheme, ..Default::default() }).unwrap();
    assert!(report.has_passed(), "{report}");
    report.figures
}

/// journal/outage-reserve.md
#[test]
fn requests_for_the_origin_do_not_keep_many_small_cells_from_their_buses() {
    let options = build_options(100, 40, 400.0);
    let [coded, origin] = [Scheme::Coded, Scheme::Origin].map(|scheme| simulate_venue(&options, scheme).served_share);
    assert!(coded > origin + 0.23, "coded serves {coded}, and origin {origin}");
}

#[test]
fn low_renditions_play_without_a_radio_and_a_faster_origin_adds_originals() {
    let [slow, fast] = [1000.0, 4000.0].map(|mbit_s| {
        let options = build_options(4, 1000, 0.0);
        simulate_venue(
            &GeneratorOptions { low_rendition_ratio: 0.125, origin_mbit_s: Some(mbit_s), ..options },
            Scheme::Coded,
        )
    });
    assert!(slow.played_share > 0.97 && fast.played_share > 0.97, "{slow:?}\n{fast:?}");
    assert!(fast.served_share > slow.served_share + 0.2, "{slow:?}\n{fast:?}");
}

#[test]
fn radio_in_half_of_the_cells_gives_at_least_a_third_of_its_gain() {
    let [all, half, none] = [0, 10, 20].map(|wifi_cell_count| {
        simulate_venue(&GeneratorOptions { wifi_cell_count, ..build_options(20, 100, 400.0) }, Scheme::Coded)
            .served_share
    });
    assert!(all > none + 0.2 && half > none + (all - none) / 3.0, "served {all}, {half} and {none}");
}
