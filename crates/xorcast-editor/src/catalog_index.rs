//! Finds the stored clip that an editor's name means.

use std::path::Path;

use xorcast_api::Clip;
use xorcast_csv::IdIndex;
use xorcast_proto::MediaType;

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
            let index = self.indexes.find_index(name.rsplit_once('.')?.0)?;
            let (clip, named_type) = (&self.catalog[index], MediaType::from_path(Path::new(name)));
            (clip.named_type == Some(named_type) || clip.media_type == named_type).then_some(index)
        })
    }

    /// Returns the ID of the clip that `name` means, as the catalog spells it.
    pub(crate) fn find_id(&self, name: &str) -> Option<String> {
        self.find_index(name).map(|index| self.catalog[index].clip_id.clone())
    }
}
