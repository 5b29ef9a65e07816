//! Counts the connected phones by the version of their library.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use parking_lot::Mutex;
use xorcast_proto::ReleaseVersion;

/// Each phone states its own version, so only this many of the most frequent become rows and metric labels.
const MAX_LISTED_VERSION_COUNT: usize = 32;

#[derive(Default)]
pub struct PhoneVersions(Mutex<BTreeMap<ReleaseVersion, usize>>);

/// Its drop ends the count of one connection.
pub struct CountedConnection<'a>(&'a PhoneVersions, ReleaseVersion);

impl PhoneVersions {
    pub fn add_connection(&self, version: ReleaseVersion) -> CountedConnection<'_> {
        *self.0.lock().entry(version).or_default() += 1;
        CountedConnection(self, version)
    }

    pub fn list_counts(&self) -> BTreeMap<ReleaseVersion, usize> {
        let mut counts = Vec::from_iter(self.0.lock().clone());
        counts.sort_by_key(|&(_, count)| Reverse(count));
        counts.into_iter().take(MAX_LISTED_VERSION_COUNT).collect()
    }
}

impl Drop for CountedConnection<'_> {
    fn drop(&mut self) {
        let mut counts = self.0.0.lock();
        match counts[&self.1] {
            1 => counts.remove(&self.1),
            count => counts.insert(self.1, count - 1),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn most_frequent_versions_are_listed_while_their_phones_are_connected() {
        let (versions, common) = (PhoneVersions::default(), ReleaseVersion([9, 0, 0]));
        let rare = Vec::from_iter((0..100).map(|patch| versions.add_connection(ReleaseVersion([0, 5, patch]))));
        let [first, _second] = [common; 2].map(|version| versions.add_connection(version));
        assert_eq!((versions.list_counts().len(), versions.list_counts()[&common]), (MAX_LISTED_VERSION_COUNT, 2));
        drop((rare, first));
        assert_eq!(versions.list_counts(), [(common, 1)].into());
    }
}
