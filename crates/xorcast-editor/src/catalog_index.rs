//! Finds the stored clip that an editor's name means.

use std::collections::HashSet;

use xorcast_api::Clip;
use xorcast_csv::{IdIndex, normalize_id};
use xorcast_proto::MediaType;

use crate::file_filter::is_unread_video_extension;

pub(crate) struct CatalogIndex<'a> {
    catalog: &'a [Clip],
    indexes: IdIndex,
    known_ids: HashSet<&'a str>,
    normalized_known_ids: HashSet<String>,
}

impl<'a> CatalogIndex<'a> {
    /// `known_ids` includes the IDs of the taken-down clips, which never mean another clip.
    pub(crate) fn new(catalog: &'a [Clip], known_ids: &'a [String]) -> Self {
        Self {
            catalog,
            indexes: catalog.iter().map(|clip| &clip.clip_id).collect(),
            known_ids: known_ids.iter().map(String::as_str).collect(),
            normalized_known_ids: known_ids.iter().map(|clip_id| normalize_id(clip_id)).collect(),
        }
    }

    /// `name` is a clip's ID, or else its ID with an extension of its file's type.
    pub(crate) fn find_index(&self, name: &str) -> Option<usize> {
        self.find_index_of_id(name).or_else(|| {
            let is_known = self.normalized_known_ids.contains(&normalize_id(name));
            let (clip_id, extension) = name.rsplit_once('.').filter(|_| !is_known)?;
            self.find_index_of_id(clip_id).filter(|&index| is_extension_of(extension, &self.catalog[index]))
        })
    }

    fn find_index_of_id(&self, clip_id: &str) -> Option<usize> {
        let index = self.indexes.find_index(clip_id)?;
        (self.catalog[index].clip_id == clip_id || !self.known_ids.contains(clip_id)).then_some(index)
    }

    /// Returns the ID of the stored or taken-down clip that `name` means, as the catalog spells it.
    pub(crate) fn find_id(&self, name: &str) -> Option<String> {
        let stored_id = self.find_index(name).map(|index| self.catalog[index].clip_id.as_str());
        stored_id.or(self.known_ids.get(name).copied()).map(str::to_owned)
    }
}

/// The catalog does not store the extension of opaque content. Any other suffix can be part of another clip's ID.
fn is_extension_of(extension: &str, clip: &Clip) -> bool {
    let types = [clip.media_type, clip.named_type.unwrap_or(clip.media_type)];
    match MediaType::from_extension(extension) {
        Some(MediaType::Opaque) => types == [MediaType::Opaque; 2],
        Some(named_type) => types.contains(&named_type),
        None => types == [MediaType::Opaque; 2] && is_unread_video_extension(extension),
    }
}
