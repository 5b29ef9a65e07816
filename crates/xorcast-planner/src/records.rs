//! The committed records of the cell's phones, as handles that share the memory of the replicated state.
//!
//! A clip's first request reads a record of every phone. Through [`PlacementView::get_record`], that is a chain of about
//! seven cache misses for each. Through a handle it is one, and those of successive phones overlap.

use std::sync::Arc;

use xorcast_proto::{ClipOffer, ContentId, Layout, PhoneId};

use crate::{PlacementRecord, PlacementView, SharedRecords, bits};

const FILTER_BITS: usize = 256;

/// A Bloom filter with one bit for each key.
#[derive(Clone, Copy, Debug, Default)]
struct Filter([u64; FILTER_BITS / 64]);

impl Filter {
    fn new(keys: impl Iterator<Item = u32>) -> Self {
        let mut filter = Self::default();
        keys.for_each(|key| bits::insert(&mut filter.0, key as usize % FILTER_BITS));
        filter
    }

    fn from_offers(offers: &[ClipOffer]) -> Self {
        Self::new(offers.iter().map(|offer| offer.content.0))
    }

    fn may_contain(&self, key: u32) -> bool {
        bits::contains(&self.0, key as usize % FILTER_BITS)
    }
}

/// Locates the records of one clip version.
#[derive(Clone, Copy, Debug)]
pub struct RecordKey {
    pub content: ContentId,
    /// See [`PlacementView::find_record_index`].
    pub index: Option<u32>,
}

/// What a clip reads of one phone.
#[derive(Debug)]
pub struct PhoneRecords {
    phone: PhoneId,
    /// If `None`, the records are read from the view.
    shared: Option<SharedRecords>,
    /// The keys of [`SharedRecords::kept_lengths`].
    withdrawn_indexes: Filter,
    offered_contents: Filter,
    /// Whether the phone is new, or its offers have changed since the last [`Self::update_shared`].
    has_new_offers: bool,
}

impl PhoneRecords {
    pub fn new(phone: PhoneId, offers: &[ClipOffer]) -> Self {
        let (withdrawn_indexes, offered_contents) = (Filter::default(), Filter::from_offers(offers));
        Self { phone, shared: None, withdrawn_indexes, offered_contents, has_new_offers: true }
    }

    pub fn set_offers(&mut self, offers: &[ClipOffer]) {
        self.offered_contents = Filter::from_offers(offers);
        self.has_new_offers = true;
    }

    pub fn may_offer(&self, content: ContentId) -> bool {
        self.offered_contents.may_contain(content.0)
    }

    /// Takes the current records from `view`. Returns false if no record and no offer has changed since the last call.
    pub fn update_shared(&mut self, view: &dyn PlacementView) -> bool {
        let shared = view.share_records(self.phone);
        // The old handles keep their memory allocated and unchanged, so equal addresses imply equal contents.
        let is_unchanged = self.shared.as_ref().zip(shared.as_ref()).is_some_and(|(old, new)| {
            (old.role, old.allocation_revision) == (new.role, new.allocation_revision)
                && std::ptr::eq(&*old.prefix_lengths, &*new.prefix_lengths)
                && Arc::ptr_eq(&old.kept_lengths, &new.kept_lengths)
        });
        if !is_unchanged {
            self.withdrawn_indexes = Filter::new(shared.iter().flat_map(|shared| shared.kept_lengths.keys().copied()));
        }
        self.shared = shared;
        std::mem::take(&mut self.has_new_offers) || !is_unchanged
    }

    /// Returns the handle's prefix length, or 0 without a handle.
    pub fn get_prefix_length(&self, key: RecordKey) -> u32 {
        let Some(shared) = &self.shared else { return 0 };
        // The index of a later version can be that of a purged one, whose length the handle still has.
        let index = key.index.filter(|_| key.content < shared.next_content);
        let length = index.and_then(|index| shared.prefix_lengths.as_chunks().0.get(index as usize));
        length.map_or(0, |&bytes| u16::from_le_bytes(bytes).into())
    }

    /// Returns [`PlacementView::get_record`], given [`Self::get_prefix_length`] and the view's current layout.
    pub fn build_record<'a>(
        &self,
        view: &'a dyn PlacementView,
        key: RecordKey,
        prefix_length: u32,
        get_layout: impl Fn() -> Option<Layout>,
    ) -> Option<PlacementRecord<'a>> {
        let Some(shared) = self.shared.as_ref().filter(|shared| !shared.has_retractions) else {
            return view.get_record(self.phone, key.content);
        };
        let index = key.index.filter(|&index| self.withdrawn_indexes.may_contain(index));
        let get_kept_length = || shared.kept_lengths.get(&index?).copied();
        PlacementRecord::new(shared.role, prefix_length, get_layout, get_kept_length)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use bytes::Bytes;
    use xorcast_admission::{ArrivalHistory, OriginLedger};
    use xorcast_proto::{Role, SubsetFamily};

    use super::*;

    const LAYOUT: Layout = Layout {
        content: ContentId(1),
        source_piece_count: 20,
        placed_piece_count: 30,
        family: SubsetFamily::Balanced { role_count: 4 },
    };
    const RETRACTED_RECORD: PlacementRecord =
        PlacementRecord { role: Role(2), prefix_length: 9, kept_length: 9, retracted: &[5] };

    impl PlacementView for SharedRecords {
        fn get_layout(&self, _: ContentId) -> Option<Layout> {
            Some(LAYOUT)
        }

        fn get_forecast_share(&self, _: ContentId) -> f64 {
            unreachable!("records need no forecast")
        }

        fn get_record(&self, _: PhoneId, _: ContentId) -> Option<PlacementRecord<'_>> {
            Some(RETRACTED_RECORD)
        }

        fn share_records(&self, _: PhoneId) -> Option<SharedRecords> {
            Some(self.clone())
        }

        fn get_origin_ledger(&self) -> &OriginLedger {
            unreachable!("records need no ledger")
        }

        fn get_arrival_history(&self) -> &ArrivalHistory {
            unreachable!("records need no history")
        }
    }

    fn create_view() -> SharedRecords {
        SharedRecords {
            role: Role(2),
            prefix_lengths: Bytes::from(vec![20, 0, 0, 1, 0, 0]),
            kept_lengths: Arc::new(BTreeMap::from([(0, 7)])),
            has_retractions: false,
            next_content: ContentId(3),
            allocation_revision: 1,
        }
    }

    /// Returns the prefix length and the kept length.
    fn read_lengths(view: &SharedRecords, content: u32, index: u32) -> Option<(u32, u32)> {
        let (mut records, content) = (PhoneRecords::new(PhoneId(0), &[]), ContentId(content));
        records.update_shared(view);
        let key = RecordKey { content, index: Some(index) };
        let record = records.build_record(view, key, records.get_prefix_length(key), || Some(LAYOUT))?;
        Some((record.prefix_length, record.kept_length))
    }

    #[test]
    fn record_has_its_withdrawal_and_is_limited_by_the_layout() {
        let lengths = [0, 1, 2, FILTER_BITS as u32].map(|index| read_lengths(&create_view(), 0, index));
        assert_eq!(lengths, [Some((20, 7)), Some((30, 30)), None, None]);
    }

    #[test]
    fn version_that_reuses_an_index_has_no_record_in_an_older_handle() {
        assert_eq!(read_lengths(&create_view(), 3, 0), None);
    }

    #[test]
    fn phone_with_a_retraction_is_read_from_the_view() {
        assert_eq!(read_lengths(&SharedRecords { has_retractions: true, ..create_view() }, 0, 0), Some((9, 9)));
    }

    #[test]
    fn update_reports_each_change_once() {
        let (mut records, mut view) = (PhoneRecords::new(PhoneId(0), &[]), create_view());
        let changes: [fn(&mut PhoneRecords, &mut SharedRecords); 6] = [
            |_, _| (),
            |records, _| records.set_offers(&[]),
            |_, view| view.prefix_lengths = Bytes::from(vec![19, 0, 0, 1, 0, 0]),
            |_, view| Arc::make_mut(&mut view.kept_lengths).clear(),
            |_, view| view.role = Role(3),
            |_, view| view.allocation_revision += 1,
        ];
        for (index, apply_change) in changes.into_iter().enumerate() {
            apply_change(&mut records, &mut view);
            assert_eq!([(); 2].map(|()| records.update_shared(&view)), [true, false], "change {index}");
        }
    }
}
