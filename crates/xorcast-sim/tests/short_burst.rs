//! A burst that ends long before its configured length, because nearly every phone of a small cell has made its request.

use rayon::prelude::*;
use xorcast_sim::simulate_without_files;
use xorcast_workload::*;

const REQUEST_COUNT: usize = 20;

/// Each requester wants another clip. Plain multicast needs 13.5 s for all of them.
#[test]
fn requests_that_fit_the_bus_are_not_refused_for_arrivals_that_cannot_come() {
    [0.075, 0.1, 0.15].into_par_iter().for_each(|interval_s| {
        let options = GeneratorOptions {
            cell_size: 22,
            clip_count: REQUEST_COUNT as u32,
            zipf_exponent: 0.0,
            min_clip_mb: 8.0,
            max_clip_mb: 8.0,
            storage_mb: 16.0,
            bus_mbit_s: 90.0,
            origin_mbit_s: Some(9.0),
            refusal_share: 0.0,
            burst_s: 90.0,
            ..GeneratorOptions::from_preset(Preset::Demo)
        };
        let mut workload = generate_workload(&options).unwrap();
        workload.scenario.forecast_request_share = 1.0;
        (workload.scenario.tolerated_sharer_loss, workload.scenario.tolerated_moving_share) = (0.0, 0.0);
        let build_request =
            |phone| Event { time_s: interval_s * phone as f64, kind: EventKind::Request { phone, clip: phone } };
        workload.events = (0..REQUEST_COUNT).map(build_request).collect();
        let report =
            simulate_without_files(&workload.apply_scale(DEFAULT_SCALE).unwrap(), &Default::default()).unwrap();
        assert!(report.has_passed() && report.figures.served_share == 1.0, "interval_s {interval_s}:\n{report}");
    });
}
