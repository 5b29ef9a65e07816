//! Navigation in container boxes.
//!
//! Only the boxes that are asked for are decoded, so an unusual codec description or metadata box refuses no file.

use mp4_atom::{Atom, Decode, FourCC, Header};

use super::Mp4Error;

/// The children of a container box.
pub(super) struct Container<'a> {
    pub(super) kind: FourCC,
    pub(super) children: Vec<(FourCC, &'a [u8])>,
}

impl<'a> Container<'a> {
    pub(super) fn parse(kind: FourCC, mut body: &'a [u8]) -> Result<Self, Mp4Error> {
        let mut children = Vec::new();
        // QuickTime can end a container with 4 zero bytes.
        while body.len() >= 8 {
            let header = Header::decode(&mut body).map_err(|cause| Mp4Error::InvalidBox { kind, cause })?;
            let overrun = Mp4Error::BoxExceedsParent { kind: header.kind, parent: kind };
            let (child, rest) = body.split_at_checked(header.size.unwrap_or(body.len())).ok_or(overrun)?;
            children.push((header.kind, child));
            body = rest;
        }
        Ok(Self { kind, children })
    }

    pub(super) fn list_bodies(&self, kind: FourCC) -> impl Iterator<Item = &'a [u8]> {
        self.children.iter().filter(move |child| child.0 == kind).map(|child| child.1)
    }

    pub(super) fn list_containers(&self, kind: &[u8; 4]) -> impl Iterator<Item = Result<Self, Mp4Error>> {
        let kind = FourCC::new(kind);
        self.list_bodies(kind).map(move |body| Self::parse(kind, body))
    }

    pub(super) fn require_container(&self, kind: &[u8; 4]) -> Result<Self, Mp4Error> {
        self.list_containers(kind).next().ok_or_else(|| self.report_missing_box(FourCC::new(kind)))?
    }

    pub(super) fn list_boxes<T: Atom>(&self) -> impl Iterator<Item = Result<T, Mp4Error>> {
        self.list_bodies(T::KIND).map(decode_box)
    }

    pub(super) fn find_box<T: Atom>(&self) -> Result<Option<T>, Mp4Error> {
        self.list_boxes().next().transpose()
    }

    pub(super) fn require_box<T: Atom>(&self) -> Result<T, Mp4Error> {
        self.find_box()?.ok_or_else(|| self.report_missing_box(T::KIND))
    }

    fn report_missing_box(&self, kind: FourCC) -> Mp4Error {
        Mp4Error::MissingBox { kind, parent: self.kind }
    }
}

pub(super) fn decode_box<T: Atom>(mut body: &[u8]) -> Result<T, Mp4Error> {
    T::decode_body(&mut body).map_err(|cause| Mp4Error::InvalidBox { kind: T::KIND, cause })
}
