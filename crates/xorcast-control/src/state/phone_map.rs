//! A map by phone whose clones share their memory, so that a clone of the state does not take time per phone.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xorcast_proto::PhoneId;

/// The first write to a shard after a clone copies it: about 400 entries in the largest venues.
const SHARD_COUNT: usize = 256;

/// It serializes as one map.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct PhoneMap<V>(Vec<Arc<FxHashMap<PhoneId, V>>>);

impl<V> Default for PhoneMap<V> {
    fn default() -> Self {
        Self((0..SHARD_COUNT).map(|_| Arc::default()).collect())
    }
}

/// Operators choose the IDs, so they can have a common factor.
fn find_shard(phone: PhoneId) -> usize {
    (phone.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - SHARD_COUNT.ilog2())) as usize
}

impl<V: Clone> PhoneMap<V> {
    pub fn len(&self) -> usize {
        self.0.iter().map(|shard| shard.len()).sum()
    }

    pub fn get(&self, phone: &PhoneId) -> Option<&V> {
        self.0[find_shard(*phone)].get(phone)
    }

    pub fn contains_key(&self, phone: &PhoneId) -> bool {
        self.get(phone).is_some()
    }

    pub fn get_mut(&mut self, phone: &PhoneId) -> Option<&mut V> {
        Arc::make_mut(&mut self.0[find_shard(*phone)]).get_mut(phone)
    }

    pub fn entry(&mut self, phone: PhoneId) -> std::collections::hash_map::Entry<'_, PhoneId, V> {
        Arc::make_mut(&mut self.0[find_shard(phone)]).entry(phone)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&PhoneId, &V)> + Clone {
        self.0.iter().flat_map(|shard| shard.iter())
    }

    pub fn keys(&self) -> impl Iterator<Item = &PhoneId> {
        self.iter().map(|(phone, _)| phone)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.0.iter_mut().flat_map(|shard| Arc::make_mut(shard).values_mut())
    }
}

impl<V: Clone + Serialize> Serialize for PhoneMap<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len()))?;
        self.iter().try_for_each(|(phone, value)| map.serialize_entry(phone, value))?;
        map.end()
    }
}

impl<'de, V: Clone + Deserialize<'de>> Deserialize<'de> for PhoneMap<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut map = Self::default();
        for (phone, value) in FxHashMap::deserialize(deserializer)? {
            map.entry(phone).insert_entry(value);
        }
        Ok(map)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_after_a_clone_copies_one_shard_and_leaves_the_clone_unchanged() {
        let mut map = PhoneMap::default();
        (0..10_000).for_each(|index| _ = map.entry(PhoneId(1024 * index)).insert_entry(index));
        let clone = map.clone();
        *map.get_mut(&PhoneId(1024)).unwrap() = 0;
        assert_eq!(
            [&map, &clone].map(|map| (map.len(), map.get(&PhoneId(1024)))),
            [(10_000, Some(&0)), (10_000, Some(&1))]
        );
        let copied_shards = map.0.iter().zip(&clone.0).filter(|(own, other)| !Arc::ptr_eq(own, other));
        assert!((1..100).contains(&copied_shards.map(|(shard, _)| shard.len()).sum::<usize>()));
    }
}
