//! A part of a venue that is small enough to simulate many times, built only from what the operator knows before the match.

use xorcast_proto::{Scheme, VenueParameters};
use xorcast_workload::{
    Clip, EventKind, GeneratorOptions, Preset, Scenario, Workload, WorkloadError, generate_workload,
};

/// Returns the options of a sample with the forecast of `venue`, and its typical quota and channel.
pub(crate) fn build_sample_options(venue: &Workload, seed: u64, cell_count: u32, cell_size: u32) -> GeneratorOptions {
    let parameters = venue.get_venue_parameters(Scheme::default());
    GeneratorOptions {
        seed,
        cell_count,
        cell_size,
        demand: parameters.forecast_request_share.max(1.0 / f64::from(cell_count * cell_size))
            / VenueParameters::reference(1).forecast_request_share,
        burst_s: parameters.forecast_burst_s,
        bus_mbit_s: parameters.bus_mbit_s,
        storage_mb: parameters.typical_quota_bytes as f64 / 1e6,
        refusal_share: parameters.forecast_refusal_share,
        channel_size: if venue.has_channels() { parameters.phones_per_channel } else { 0 },
        ..GeneratorOptions::from_preset(Preset::Reference)
    }
}

/// Returns the phones and arrivals of `options` with the clips of `venue`, and with their share of its origin cap.
pub(crate) fn generate_sample(venue: &Workload, options: &GeneratorOptions) -> Result<Workload, WorkloadError> {
    let (mut workload, scenario) = (generate_workload(options)?, &venue.scenario);
    let phone_count = workload.phones.len() as f64;
    // A channel of which the sample has only some phones has only their share of its rate.
    let channel_count = phone_count / f64::from(options.channel_size.max(1));
    workload.scenario = Scenario {
        seed: options.seed,
        cell_count: options.cell_count,
        bus_mbit_s: options.bus_mbit_s,
        cells_without_radio: Default::default(),
        origin_mbit_s: scenario.origin_mbit_s * (phone_count / venue.phones.len() as f64).min(1.0),
        channel_mbit_s: scenario.channel_mbit_s * channel_count.min(1.0),
        tolerated_cell_outages: workload.scenario.tolerated_cell_outages,
        warm_up_s: if options.partial_fill_share > 0.0 { scenario.warm_up_s } else { 0.0 },
        ..scenario.clone()
    };
    workload.clips = venue.clips.iter().map(|clip| Clip { published_at_s: None, ..clip.clone() }).collect();
    draw_requested_clips(&mut workload);
    Ok(workload)
}

/// Redraws each request's clip from the forecast. Stratified sampling lowers the variance between bursts.
pub fn draw_requested_clips(workload: &mut Workload) {
    workload.clips.sort_by(|left, right| right.forecast_weight.total_cmp(&left.forecast_weight));
    let mut total_weight = 0.0;
    let accumulate_weight = |clip: &Clip| {
        total_weight += clip.forecast_weight.max(f64::MIN_POSITIVE);
        total_weight
    };
    let cumulative_weights: Vec<_> = workload.clips.iter().map(accumulate_weight).collect();
    let mut rng = fastrand::Rng::with_seed(!workload.scenario.seed);
    let mut requested_clips: Vec<_> = (workload.events.iter_mut())
        .filter_map(|event| if let EventKind::Request { clip, .. } = &mut event.kind { Some(clip) } else { None })
        .collect();
    rng.shuffle(&mut requested_clips);
    let stratum_weight = total_weight / requested_clips.len() as f64;
    for (stratum, clip) in requested_clips.into_iter().enumerate() {
        let drawn_weight = (stratum as f64 + rng.f64()) * stratum_weight;
        *clip = cumulative_weights.partition_point(|&weight| weight <= drawn_weight).min(cumulative_weights.len() - 1);
    }
}
