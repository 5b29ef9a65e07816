//! A value that changes at given times.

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

    fn find_index(&self, time_s: f64) -> usize {
        self.0.partition_point(|&(change_s, _)| change_s <= time_s).saturating_sub(1)
    }
}
