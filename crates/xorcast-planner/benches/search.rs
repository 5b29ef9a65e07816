//! Times the planner on reference cells: `cargo bench -p xorcast-planner -- [CELL_COUNT] [DEMAND] [EFFORT] [SCHEME]`.

#[path = "../tests/support/mod.rs"]
mod support;

use rayon::prelude::*;
use support::{MockCell, create_reference_parameters};
use xorcast_proto::{MAX_TERMS, VenueParameters};

fn parse_argument<T: std::str::FromStr<Err: std::fmt::Debug>>(index: usize, default: T) -> T {
    let mut arguments = std::env::args().filter(|argument| argument != "--bench");
    arguments.nth(index).map_or(default, |argument| argument.parse().expect("invalid argument"))
}

fn main() {
    let run_cell = |seed| {
        let parameters =
            VenueParameters { scheme: parse_argument(4, Default::default()), ..create_reference_parameters() };
        let mut cell = MockCell::new(parameters, 600, 2233, seed);
        cell.planner.set_search_effort(parse_argument(3, 1.0));
        cell.run_for(90.0, parse_argument(2, 1.0));
        cell.run_for(21.0, 0.0);
        cell
    };
    let cells: Vec<MockCell> = (0..parse_argument(1, 8_u64)).into_par_iter().map(run_cell).collect();
    let sum = |count: &dyn Fn(&MockCell) -> f64| cells.iter().map(count).sum::<f64>();
    let request_count = sum(&|cell| cell.request_count as f64);
    let served = cells.iter().flat_map(|cell| &cell.finished).filter(|download| download.is_served());
    let coded = served.clone().filter(|download| download.xor_count > download.plain_count + download.origin_count);
    let served_count = served.count() as f64;
    let term_counts: [f64; MAX_TERMS] =
        std::array::from_fn(|index| sum(&|cell| cell.get_statistics().transmission_counts[index] as f64));
    let transmission_count: f64 = term_counts.iter().sum();
    let mut round_times: Vec<_> = cells.iter().flat_map(|cell| &cell.round_times).collect();
    round_times.sort();
    println!(
        "served {:.4}, coded {:.3}, late {}, terms {:.2?}, {:.0} transmissions per cell, {:.2} per order, {:.2} us per transmission, round p99 {:.2?}",
        served_count / request_count,
        coded.count() as f64 / request_count,
        sum(&|cell| (cell.finished.len() + cell.open.len()) as f64) - served_count,
        term_counts.map(|count| count / transmission_count),
        transmission_count / cells.len() as f64,
        transmission_count / sum(&|cell| cell.order_count as f64),
        sum(&|cell| cell.planner_time.as_secs_f64()) * 1e6 / transmission_count,
        round_times[round_times.len() * 99 / 100],
    );
}
