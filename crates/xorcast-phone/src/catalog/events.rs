//! Changes of the listing, as the difference between the one that a subscriber has seen and the current one.
//!
//! A slow subscriber therefore loses nothing and queues nothing: successive changes of one clip become one event.

use std::collections::{BTreeMap, VecDeque};

use serde::Serialize;
use tokio::sync::watch;
use xorcast_coding::Listing;

use super::{Catalog, CatalogClip, State};

#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum CatalogEvent {
    Published {
        clip: CatalogClip,
    },
    /// The clip has a new version.
    Replaced {
        clip: CatalogClip,
    },
    /// The version has other details, such as its title, or another low rendition or duration.
    Updated {
        clip: CatalogClip,
    },
    TakenDown {
        clip_id: String,
    },
}

pub struct CatalogEvents {
    catalog: Catalog,
    state: watch::Receiver<State>,
    /// The listing after all of `events`.
    listing: Listing,
    events: VecDeque<CatalogEvent>,
}

impl Drop for CatalogEvents {
    fn drop(&mut self) {
        self.catalog.0.subscriber_count.send_modify(|count| *count -= 1);
    }
}

impl CatalogEvents {
    pub(super) fn new(catalog: Catalog) -> Self {
        catalog.0.subscriber_count.send_modify(|count| *count += 1);
        Self { state: catalog.0.state.subscribe(), listing: catalog.get_listing(), catalog, events: VecDeque::new() }
    }

    /// Waits for the next event, and returns `None` when the phone has stopped. Cancelling it loses no event.
    pub async fn wait_for_event(&mut self) -> Option<CatalogEvent> {
        while self.events.is_empty() {
            let has_changed = |state: &State| state.listing.get_bucket_digests() != self.listing.get_bucket_digests();
            let state = self.state.wait_for(|state| state.is_stopped || has_changed(state)).await.ok()?.clone();
            if state.is_stopped {
                return None;
            }
            self.queue_differences(state.listing);
        }
        self.events.pop_front()
    }

    fn queue_differences(&mut self, listing: Listing) {
        let previous_clips = self.listing.list_clips_of_other_buckets(&listing);
        let mut previous_clips: BTreeMap<_, _> = previous_clips.map(|clip| (clip.clip_id.clone(), clip)).collect();
        for current in listing.list_clips_of_other_buckets(&self.listing) {
            let previous = previous_clips.remove(&current.clip_id);
            if previous.as_ref() != Some(&current) {
                let clip = self.catalog.describe_clip(current);
                self.events.push_back(match previous {
                    None => CatalogEvent::Published { clip },
                    Some(previous) if previous.version == clip.version => CatalogEvent::Updated { clip },
                    Some(_) => CatalogEvent::Replaced { clip },
                });
            }
        }
        self.events.extend(previous_clips.into_keys().map(|clip_id| CatalogEvent::TakenDown { clip_id }));
        self.listing = listing;
    }
}
