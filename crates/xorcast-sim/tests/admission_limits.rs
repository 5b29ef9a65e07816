//! Each limit of admission, as fans see it. Counts are in clips, which all have the same size.

use std::ops::Range;

use rayon::prelude::*;
use xorcast_proto::{CellId, Scheme};
use xorcast_sim::{SimulationOptions, simulate};
use xorcast_workload::*;

const CELL_SIZE: usize = 100;
const CLIP_MB: f64 = 50.0;
/// The clips with the lowest indexes are in every cache, so no test requests them.
const FIRST_PLACED_CLIP: usize = 4;
/// A cell's phones hold the clips from `FIRST_PLACED_CLIP` to here between them. The others are published at time 0.
const FIRST_NEW_CLIP: usize = 30;
/// The rate that carries one clip in a deadline.
const CLIP_MBIT_S: f64 = CLIP_MB * 8.0 / 20.0;

/// Every phone shares. Phone `index` is in cell `index / CELL_SIZE`.
#[derive(Clone)]
struct Venue(Workload);

impl Venue {
    /// Each bus carries `bus_clip_count` clips in a deadline, and the origin `origin_clip_count`.
    fn new(cell_count: u32, bus_clip_count: f64, origin_clip_count: f64) -> Self {
        let options = GeneratorOptions {
            cell_count,
            cell_size: CELL_SIZE as u32,
            clip_count: FIRST_NEW_CLIP as u32,
            zipf_exponent: 0.0,
            min_clip_mb: CLIP_MB,
            max_clip_mb: CLIP_MB,
            storage_mb: 0.1 * CLIP_MB * FIRST_NEW_CLIP as f64,
            refusal_share: 0.0,
            burst_s: 2.0,
            bus_mbit_s: bus_clip_count * CLIP_MBIT_S,
            origin_mbit_s: Some(origin_clip_count * CLIP_MBIT_S),
            ..GeneratorOptions::from_preset(Preset::Demo)
        };
        let mut workload = generate_workload(&options).unwrap();
        let template = Clip { published_at_s: Some(0.0), ..workload.clips[0].clone() };
        workload.clips.extend((0..40).map(|index| Clip { id: format!("new-{index}"), ..template.clone() }));
        workload.phones.sort_by_key(|phone| phone.ticket_cell);
        workload.events.clear();
        Self(workload)
    }

    fn add_event(&mut self, time_s: f64, kind: EventKind) {
        self.0.events.insert(self.0.events.partition_point(|event| event.time_s <= time_s), Event { time_s, kind });
    }

    fn add_requests(&mut self, time_s: f64, phones: Range<usize>, get_clip: impl Fn(usize) -> usize) {
        phones
            .enumerate()
            .for_each(|(index, phone)| self.add_event(time_s, EventKind::Request { phone, clip: get_clip(index) }));
    }

    fn stop_radio(&mut self, time_s: f64, cell: u32) {
        self.add_event(time_s, EventKind::BusRate { cell: Some(CellId(cell)), mbit_s: 0.0 });
    }

    /// Returns the report, and the count of accepted requests for each of `request_times`.
    fn simulate<const N: usize>(self, request_times: [f64; N]) -> (Report, [usize; N]) {
        let (workload, directory) = (self.0.apply_scale(DEFAULT_SCALE).unwrap(), tempfile::tempdir().unwrap());
        let options = SimulationOptions { scheme: Scheme::Multicast, ..Default::default() };
        let report = simulate(&workload, &options, directory.path()).unwrap();
        let records = read_records::<RequestRecord>(directory.path()).unwrap();
        let count_accepted = |request_s| {
            let requests = workload.list_requests().zip(&records);
            requests.filter(|((time_s, ..), record)| *time_s == request_s && record.outcome != Outcome::Refused).count()
        };
        (report, request_times.map(count_accepted))
    }

    /// Asserts every promise, and that the count of accepted requests at each time is in its range.
    /// That holds with the default stall reserve, and without one, which would hide a delay.
    #[track_caller]
    fn assert_accepted_counts<const N: usize>(self, expected: [(f64, Range<usize>); N]) {
        for tolerated_stall_s in [self.0.scenario.tolerated_stall_s, 0.0] {
            let mut venue = self.clone();
            venue.0.scenario.tolerated_stall_s = tolerated_stall_s;
            let (report, counts) = venue.simulate(expected.clone().map(|(time_s, _)| time_s));
            let is_expected = counts.iter().zip(&expected).all(|(count, (_, range))| range.contains(count));
            assert!(
                report.has_passed() && is_expected,
                "tolerated_stall_s {tolerated_stall_s}: accepted {counts:?}; expected {expected:?}\n{report}"
            );
        }
    }
}

#[test]
fn distinct_clips_are_limited_by_the_airtime() {
    let mut venue = Venue::new(1, 16.0, 2.0);
    venue.add_requests(1.0, 0..26, |index| FIRST_PLACED_CLIP + index);
    venue.assert_accepted_counts([(1.0, 11..20)]);
}

#[test]
fn work_beyond_the_airtime_goes_to_the_origin() {
    let mut venue = Venue::new(1, 0.5, 20.0);
    venue.add_requests(1.0, 0..1, |_| FIRST_NEW_CLIP - 1);
    venue.assert_accepted_counts([(1.0, 1..2)]);
}

#[test]
fn requesters_of_one_clip_cost_one_copy() {
    for clip in [FIRST_PLACED_CLIP, FIRST_NEW_CLIP] {
        let mut venue = Venue::new(1, 4.0, 4.0);
        venue.add_requests(1.0, 0..60, |_| clip);
        venue.assert_accepted_counts([(1.0, 60..61)]);
    }
}

#[test]
fn tolerated_outages_limit_the_requesters_of_one_clip() {
    [1, 2, 4].into_par_iter().for_each(|outage_count| {
        let mut venue = Venue::new(4, 16.0, 40.0);
        venue.0.scenario.tolerated_cell_outages = Some(outage_count);
        for cell in 0..outage_count {
            let first_phone = cell as usize * CELL_SIZE;
            venue.add_requests(1.0, first_phone..first_phone + 60, |_| FIRST_PLACED_CLIP);
            venue.stop_radio(1.5, cell);
        }
        venue.assert_accepted_counts([(1.0, 20..45)]);
    });
}

#[test]
fn tolerated_loss_of_every_sharer_costs_a_copy_for_each_requester() {
    let mut venue = Venue::new(1, 16.0, 10.0);
    venue.0.scenario.tolerated_sharer_loss = 1.0;
    venue.add_requests(1.0, 0..60, |_| FIRST_PLACED_CLIP);
    (0..CELL_SIZE).for_each(|phone| venue.add_event(1.5, EventKind::OptOut { phone }));
    venue.assert_accepted_counts([(1.0, 5..12)]);
}

#[test]
fn cells_share_the_origin_and_get_it_back_as_their_requests_progress() {
    let mut venue = Venue::new(4, 16.0, 10.0);
    venue.0.scenario.tolerated_moving_share = 0.0;
    for (wave, time_s) in [1.0, 16.0].into_iter().enumerate() {
        for cell in 0..4 {
            let first_phone = cell * CELL_SIZE + wave * 5;
            venue.add_requests(time_s, first_phone..first_phone + 5, |index| {
                FIRST_NEW_CLIP + wave * 20 + cell * 5 + index
            });
        }
    }
    venue.assert_accepted_counts([(1.0, 4..10), (16.0, 3..10)]);
}

#[test]
fn full_origin_refuses_only_the_requests_that_need_it() {
    let mut venue = Venue::new(2, 16.0, 4.0);
    // A request that could move, or whose sharers could leave, would need the origin too.
    (venue.0.scenario.tolerated_moving_share, venue.0.scenario.tolerated_sharer_loss) = (0.0, 0.0);
    venue.add_requests(1.0, 0..10, |index| FIRST_NEW_CLIP + index);
    venue.add_requests(1.4, CELL_SIZE..CELL_SIZE + 5, |index| FIRST_NEW_CLIP + 10 + index);
    venue.add_requests(1.5, CELL_SIZE + 5..CELL_SIZE + 10, |index| FIRST_PLACED_CLIP + index);
    venue.assert_accepted_counts([(1.0, 1..4), (1.4, 0..1), (1.5, 5..6)]);
}

#[test]
fn work_that_no_admission_has_booked_closes_the_origin() {
    let mut venue = Venue::new(2, 16.0, 4.0);
    venue.0.scenario.tolerated_moving_share = 0.0;
    venue.add_requests(1.0, 0..10, |index| FIRST_PLACED_CLIP + index);
    // The venue tolerates no outage, so those requests are late.
    venue.stop_radio(2.0, 0);
    venue.add_requests(6.0, CELL_SIZE..CELL_SIZE + 1, |_| FIRST_NEW_CLIP);
    venue.add_requests(100.0, CELL_SIZE + 1..CELL_SIZE + 2, |_| FIRST_NEW_CLIP + 1);
    assert_eq!(venue.simulate([1.0, 6.0, 100.0]).1, [10, 0, 1]);
}

#[test]
fn only_an_empty_cell_makes_the_origin_refuse_requests_for_movers() {
    for (has_empty_cell, expected) in [(false, 20..21), (true, 1..20)] {
        let mut venue = Venue::new(2, 40.0, 2.0);
        venue.0.phones.truncate(if has_empty_cell { CELL_SIZE } else { 2 * CELL_SIZE });
        venue.add_requests(1.0, 0..20, |index| FIRST_PLACED_CLIP + index);
        venue.add_event(2.0, EventKind::Move { phone: 0, cell: CellId(1), channel: None });
        venue.assert_accepted_counts([(1.0, expected)]);
    }
}
