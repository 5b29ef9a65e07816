//! A listing of the catalog in hashed buckets, as the coordinator sends it and as phones store it.

use bytes::Bytes;
use xorcast_proto::cbor::{decode_cbor, encode_cbor};
use xorcast_proto::{LISTING_BUCKET_COUNT, ListedClip, ListingDigest};

use crate::hash_bytes;

/// It stays encoded, which takes a fifth of the memory. Clones share the buckets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    buckets: Vec<Bytes>,
    digests: Vec<ListingDigest>,
}

impl Default for Listing {
    fn default() -> Self {
        Self::from_iter([])
    }
}

/// Equal catalogs give equal listings if their clips come in the same order.
impl FromIterator<ListedClip> for Listing {
    fn from_iter<I: IntoIterator<Item = ListedClip>>(clips: I) -> Self {
        let mut buckets = vec![Vec::new(); LISTING_BUCKET_COUNT];
        clips.into_iter().for_each(|clip| buckets[find_bucket(&clip.clip_id)].push(clip));
        let buckets: Vec<Bytes> = buckets.iter().map(|clips| encode_cbor(clips).into()).collect();
        Self { digests: buckets.iter().map(|bucket| compute_digest(bucket)).collect(), buckets }
    }
}

impl Listing {
    pub fn get_bucket_digests(&self) -> &[ListingDigest] {
        &self.digests
    }

    pub fn compute_digest(&self) -> ListingDigest {
        compute_digest(self.digests.as_flattened())
    }

    /// Lists, with its index, each bucket whose digest is not at that index of `digests`.
    pub fn list_other_buckets(&self, digests: &[ListingDigest]) -> impl Iterator<Item = (u8, Bytes)> {
        let differs = |&index: &usize| digests.get(index) != Some(&self.digests[index]);
        (0..LISTING_BUCKET_COUNT).filter(differs).map(|index| (index as u8, self.buckets[index].clone()))
    }

    /// Skips a bucket whose index is out of range.
    pub fn replace_buckets(&mut self, buckets: Vec<(u8, Bytes)>) {
        for (index, bucket) in buckets.into_iter().filter(|&(index, _)| usize::from(index) < LISTING_BUCKET_COUNT) {
            self.digests[usize::from(index)] = compute_digest(&bucket);
            self.buckets[usize::from(index)] = bucket;
        }
    }

    pub fn find_clip(&self, clip_id: &str) -> Option<ListedClip> {
        decode_bucket(&self.buckets[find_bucket(clip_id)]).into_iter().find(|clip| clip.clip_id == clip_id)
    }

    /// In the order of the buckets.
    pub fn list_clips(&self) -> impl Iterator<Item = ListedClip> {
        self.buckets.iter().flat_map(|bucket| decode_bucket(bucket))
    }

    /// Like [`Self::list_clips`], and also lists the placeholders of embargoed clips.
    pub fn list_entries(&self) -> impl Iterator<Item = ListedClip> {
        self.buckets.iter().flat_map(|bucket| decode_entries(bucket))
    }

    /// Lists the clips of the buckets that differ from those of `other`.
    pub fn list_clips_of_other_buckets(&self, other: &Self) -> impl Iterator<Item = ListedClip> {
        self.list_other_buckets(&other.digests).flat_map(|(_, bucket)| decode_bucket(&bucket))
    }
}

fn decode_bucket(bucket: &[u8]) -> Vec<ListedClip> {
    decode_entries(bucket).into_iter().filter(|clip| !clip.is_placeholder()).collect()
}

/// A bucket that does not decode counts as empty.
fn decode_entries(bucket: &[u8]) -> Vec<ListedClip> {
    decode_cbor(bucket).ok().flatten().unwrap_or_default()
}

fn find_bucket(clip_id: &str) -> usize {
    usize::from(hash_bytes(clip_id.as_bytes())[0]) % LISTING_BUCKET_COUNT
}

fn compute_digest(bytes: &[u8]) -> ListingDigest {
    *hash_bytes(bytes).first_chunk().expect("a digest is shorter than a hash")
}
