//! A value that changes at given times.

use std::ops::Range;

/// Holds the initial value, then each change in time order.
#[derive(Clone)]
pub(crate) struct Timeline<T>(Vec<(f64, T)>);

impl<T: Copy> Timeline<T> {
    pub fn new(initial_value: T) -> Self {
        Self(vec![(f64::NEG_INFINITY, initial_value)])
    }

    /// `time_s` must not precede the last change.
    pub fn push(&mut self, time_s: f64, value: T) {
        self.0.push((time_s, value));
    }

    pub fn get_value(&self, time_s: f64) -> T {
        self.0[self.find_index(time_s)].1
    }

    /// Returns every value that is in force at some time from `start_s` to `end_s`.
    pub fn list_values(&self, start_s: f64, end_s: f64) -> impl Iterator<Item = T> {
        self.0[self.find_index(start_s)..=self.find_index(end_s)].iter().map(|&(_, value)| value)
    }

    pub fn list_change_times(&self) -> impl Iterator<Item = f64> {
        self.0[1..].iter().map(|&(time_s, _)| time_s)
    }

    /// Returns the values of the timelines that `select` returns, each while the value that selects it is in force.
    pub fn select_values<'a, U: Copy + 'a>(&self, select: impl Fn(T) -> &'a Timeline<U>) -> Timeline<U> {
        let mut changes = Vec::new();
        for (index, &(start_s, value)) in self.0.iter().enumerate() {
            let (selected, end_s) = (select(value), self.0.get(index + 1).map_or(f64::INFINITY, |next| next.0));
            changes.push((start_s, selected.get_value(start_s)));
            changes.extend(selected.0.iter().filter(|&&(time_s, _)| start_s < time_s && time_s < end_s));
        }
        Timeline(changes)
    }

    fn find_index(&self, time_s: f64) -> usize {
        self.0.partition_point(|&(change_s, _)| change_s <= time_s).saturating_sub(1)
    }
}

impl Timeline<f64> {
    /// Returns the integral of the value over `period`; 0 if that is empty.
    pub fn integrate_over(&self, period: Range<f64>) -> f64 {
        let end_times = self.list_change_times().chain([f64::INFINITY]);
        let parts = self.0.iter().zip(end_times).map(|(&(start_s, value), end_s)| {
            let duration_s = end_s.min(period.end) - start_s.max(period.start);
            if duration_s > 0.0 { value * duration_s } else { 0.0 }
        });
        parts.sum()
    }

    pub fn list_decrease_times(&self) -> impl Iterator<Item = f64> {
        self.0.windows(2).filter(|pair| pair[1].1 < pair[0].1).map(|pair| pair[1].0)
    }
}
