//! Prints the results.

use std::collections::BTreeMap;
use std::time::Duration;

use xorcast_workload::{Promise, Report};

use crate::sample::{CpuTime, Sample};

/// A run is invalid if the 99th percentile of a delay of the load generator exceeds this.
const MAX_GENERATOR_DELAY: Duration = Duration::from_millis(100);

pub struct Measurement {
    pub cell_count: u32,
    pub request_count: usize,
    /// At the burst's start, after its first seconds, and at the end of the measurement.
    pub samples: [Sample; 3],
    pub generator: GeneratorStatistics,
    pub report: Report,
}

/// All but `failure_counts` cover the measured time.
#[derive(Default)]
pub struct GeneratorStatistics {
    /// For each millisecond, the length of the window that contains it.
    pub window_lengths: Vec<Duration>,
    pub relay_delays: Vec<Duration>,
    pub handshake_count: u64,
    /// Unlike the replica's counters, it includes every kind.
    pub message_count: u64,
    pub failure_counts: BTreeMap<String, u64>,
}

/// Returns the median and the 99th percentile.
fn compute_percentiles(durations: &mut [Duration]) -> [Duration; 2] {
    durations.sort_unstable();
    [50, 99].map(|percent| durations.get(durations.len() * percent / 100).copied().unwrap_or(Duration::MAX))
}

impl Measurement {
    fn get_duration_s(&self) -> f64 {
        self.samples[2].time.seconds_since(self.samples[0].time)
    }

    /// Returns the increase of a counter up to the sample with index `end`.
    fn get_increase(&self, name: &str, end: usize) -> f64 {
        self.samples[end].get_metric(name) - self.samples[0].get_metric(name)
    }

    fn get_commit_ms(&self, end: usize) -> f64 {
        1000.0 * self.get_increase("commit_seconds_sum", end) / self.get_increase("commit_seconds_count", end)
    }

    /// Returns the process's cores.
    fn print_threads(&self) -> f64 {
        let ([first, _, last], duration_s) = (&self.samples, self.get_duration_s());
        let subtract_time = |end: CpuTime, start: CpuTime| [end.user_s - start.user_s, end.kernel_s - start.kernel_s];
        let mut times_by_name = BTreeMap::<&str, [f64; 2]>::new();
        for (id, (name, end)) in &last.threads {
            let times = subtract_time(*end, first.threads.get(id).map(|(_, start)| *start).unwrap_or_default());
            let sums = times_by_name.entry(name).or_default();
            *sums = [sums[0] + times[0], sums[1] + times[1]];
        }
        let total = subtract_time(last.cpu_time, first.cpu_time);
        println!("{:<24}{:>8}{:>8}{:>10}", "Cores by thread", "user", "kernel", "per cell");
        for (name, times) in times_by_name.into_iter().chain([("the process", total)]) {
            let [user, kernel] = times.map(|time_s| time_s / duration_s);
            println!("{name:<24}{user:8.3}{kernel:8.3}{:10.4}", (user + kernel) / f64::from(self.cell_count));
        }
        let round_cores = self.get_increase("round_cpu_seconds_sum", 2) / duration_s;
        println!("{:<24}{round_cores:16.3}{:10.4}\n", "of which rounds", round_cores / f64::from(self.cell_count));
        (total[0] + total[1]) / duration_s
    }

    /// Returns the messages per request.
    fn print_messages(&self) -> f64 {
        let first_duration_s = self.samples[1].time.seconds_since(self.samples[0].time);
        println!("{:<24}{:>12}{:>12}{:>18}", "Messages by kind", "per request", "per second", "in the first 5 s");
        let mut total_count = 0.0;
        for name in self.samples[2].metrics.keys() {
            let Some(label) = name.strip_prefix("control_messages_by_kind_total{kind=\"") else { continue };
            let (kind, count) = (label.trim_end_matches("\"}"), self.get_increase(name, 2));
            let (rate, first_rate) = (count / self.get_duration_s(), self.get_increase(name, 1) / first_duration_s);
            if count > 0.0 {
                println!("{kind:<24}{:12.2}{rate:12.0}{first_rate:18.0}", count / self.request_count as f64);
            }
            total_count += count;
        }
        println!("{:<24}{:24.0}\n", "all", total_count / self.get_duration_s());
        total_count / self.request_count as f64
    }

    /// Returns whether the run is valid.
    pub fn print_summary(mut self) -> bool {
        println!("\n{}\n", self.report);
        let (cores, message_count) = (self.print_threads(), self.print_messages());
        let [window_p50, window_p99] = compute_percentiles(&mut self.generator.window_lengths);
        let [relay_p50, relay_p99] = compute_percentiles(&mut self.generator.relay_delays);
        let (duration_s, figures, last) = (self.get_duration_s(), &self.report.figures, &self.samples[2]);
        let get_minimum = |name| self.samples.iter().map(|sample| sample.get_metric(name)).fold(f64::MAX, f64::min);
        let has_all_cells = get_minimum("planned_cells") >= f64::from(self.cell_count);
        let is_valid = has_all_cells && window_p99.max(relay_p99) <= MAX_GENERATOR_DELAY;
        self.generator.failure_counts.iter().for_each(|(error, count)| println!("{count} failed connections: {error}"));
        println!(
            "load: {} cells, {:.0} requests/s, {:.0} handshakes/s, {:.0} commits/s; the replica {} and {}",
            self.cell_count,
            self.request_count as f64 / duration_s,
            self.generator.handshake_count as f64 / duration_s,
            self.get_increase("commit_seconds_count", 2) / duration_s,
            if get_minimum("leader") > 0.0 { "leads" } else { "follows" },
            if has_all_cells { "plans every cell" } else { "HAS LOST CELLS" },
        );
        println!(
            "generator: window p50 {window_p50:.1?}, p99 {window_p99:.1?}; relay round trip p50 {relay_p50:.1?}, p99 {relay_p99:.1?}"
        );
        println!(
            "requests: served {:.1}%, played {:.1}%, late {}, startup p50 {:.2} s, p99 {:.2} s; checker {}",
            100.0 * figures.served_share,
            100.0 * figures.played_share,
            self.report.count_violations(Promise::Deadline),
            figures.startup_p50_s,
            figures.startup_p99_s,
            if self.report.has_passed() { "passed" } else { "FAILED" },
        );
        println!(
            "replica: commit {:.0} ms in the first 5 s, {:.0} ms overall; peak memory {} MB; open files {}; {:.0} packets/s on loopback",
            self.get_commit_ms(1),
            self.get_commit_ms(2),
            last.peak_resident_bytes / 1_000_000,
            self.samples.iter().map(|sample| sample.open_file_count).max().unwrap_or(0),
            (last.packet_count - self.samples[0].packet_count) as f64 / duration_s,
        );
        println!(
            "{}: {:.4} cores per cell, {message_count:.1} messages per request ({:.1} at the phones)",
            if is_valid { "valid run" } else { "INVALID RUN" },
            cores / f64::from(self.cell_count),
            self.generator.message_count as f64 / self.request_count as f64,
        );
        is_valid
    }
}
