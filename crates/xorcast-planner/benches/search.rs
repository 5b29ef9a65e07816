//! Runs and times the planner on reference cells: `cargo bench -p xorcast-planner --bench search -- [KEY=VALUE]...`.

#[path = "../tests/support/mod.rs"]
mod support;

use rayon::prelude::*;
use support::{MockCell, create_reference_parameters};
use xorcast_planner::Tuning;
use xorcast_proto::{Geometry, MAX_TERMS, VenueParameters};

fn parse_option<T: std::str::FromStr<Err: std::fmt::Debug>>(key: &str, default: T) -> T {
    let value = std::env::args().find_map(|argument| Some(argument.strip_prefix(key)?.strip_prefix('=')?.parse()));
    value.map_or(default, |value| value.unwrap_or_else(|error| panic!("invalid value of {key}: {error:?}")))
}

fn run_cell(seed: u64) -> MockCell {
    let default = Tuning::default();
    let tuning = Tuning {
        counts_found_xors: parse_option("counts_found_xors", default.counts_found_xors),
        max_group_size: parse_option("max_group_size", default.max_group_size),
        is_paced: parse_option("is_paced", default.is_paced),
        uses_spare_origin: parse_option("uses_spare_origin", default.uses_spare_origin),
    };
    let geometry = Geometry { symbol_bytes: parse_option("piece_bytes", 1344), stripe_count: 1 };
    let scheme = parse_option("scheme", Default::default());
    let bus_turnaround_us = parse_option("turnaround_us", 0.0);
    let parameters = VenueParameters { scheme, geometry, bus_turnaround_us, ..create_reference_parameters() };
    let mut cell = MockCell::new(parameters, tuning, 600, geometry.count_source_pieces(3_000_000).unwrap(), seed);
    cell.playback.take_if(|_| !parse_option("segmented", true));
    cell.offers_completed_clips = parse_option("offers_completed_clips", true);
    cell.planner.set_search_effort(parse_option("effort", 1.0));
    cell.run_for(90.0, parse_option("demand", 1.0));
    cell.run_for(21.0, 0.0);
    cell
}

fn main() {
    let cells: Vec<MockCell> = (0..parse_option("cells", 8_u64)).into_par_iter().map(run_cell).collect();
    let sum = |count: &dyn Fn(&MockCell) -> f64| cells.iter().map(count).sum::<f64>();
    let request_count = sum(&|cell| cell.request_count as f64);
    let served = cells.iter().flat_map(|cell| &cell.finished).filter(|download| download.is_served());
    let coded = served.clone().filter(|download| download.xor_count > download.plain_count + download.origin_count);
    let mut startups: Vec<_> = served.clone().map(|download| download.startup_s).collect();
    startups.sort_by(f64::total_cmp);
    let served_count = served.count() as f64;
    let term_counts: [f64; MAX_TERMS] =
        std::array::from_fn(|index| sum(&|cell| cell.get_statistics().transmission_counts[index] as f64));
    let transmission_count: f64 = term_counts.iter().sum();
    let mut round_times: Vec<_> = cells.iter().flat_map(|cell| &cell.round_times).collect();
    round_times.sort();
    println!(
        "served {:.4}, coded {:.3}, late {}, startup p50 and p99 {:.2?} s, terms {:.2?}, {:.0} transmissions per cell, {:.2} per order, {:.2} us per transmission, round p99 {:.2?}",
        served_count / request_count,
        coded.count() as f64 / request_count,
        sum(&|cell| (cell.finished.len() + cell.open.len()) as f64) - served_count,
        [50, 99].map(|percent| startups[startups.len() * percent / 100]),
        term_counts.map(|count| count / transmission_count),
        transmission_count / cells.len() as f64,
        transmission_count / sum(&|cell| cell.order_count as f64),
        sum(&|cell| cell.planner_time.as_secs_f64()) * 1e6 / transmission_count,
        round_times[round_times.len() * 99 / 100],
    );
}
