//! Finds the stored clip that an editor's name means.

use xorcast_api::Clip;
use xorcast_csv::IdIndex;
use xorcast_proto::MediaType;

use crate::file_filter::is_unread_video_extension;

pub(crate) struct CatalogIndex<'a> {
    catalog: &'a [Clip],
    indexes: IdIndex,
}

impl<'a> CatalogIndex<'a> {
    pub(crate) fn new(catalog: &'a [Clip]) -> Self {
        Self { catalog, indexes: catalog.iter().map(|clip| &clip.clip_id).collect() }
    }

    /// `name` is a clip's ID, or else its ID with an extension of its file's type.
    pub(crate) fn find_index(&self, name: &str) -> Option<usize> {
        self.indexes.find_index(name).or_else(|| {
            let (clip_id, extension) = name.rsplit_once('.')?;
            self.indexes.find_index(clip_id).filter(|&index| is_extension_of(extension, &self.catalog[index]))
        })
    }

    /// Returns the ID of the clip that `name` means, as the catalog spells it.
    pub(crate) fn find_id(&self, name: &str) -> Option<String> {
        self.find_index(name).map(|index| self.catalog[index].clip_id.clone())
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
