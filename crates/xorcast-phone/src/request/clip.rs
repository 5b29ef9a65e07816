//! A completed clip.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use xorcast_phone_core::{Buffer, ClipVersion};
use xorcast_proto::{Rendition, SourceBytes};

use super::owner::AppHold;

/// A whole clip that matches its published hash. Its storage is freed when the last clone is dropped and the phone
/// no longer offers the clip to peers.
#[derive(Clone, Debug)]
pub struct Clip {
    pub version: ClipVersion,
    pub rendition: Rendition,
    pub source_bytes: SourceBytes,
    /// The gateway serves exactly this version at this URL, without network traffic, while the clip exists.
    pub url: String,
    pub(crate) buffer: Arc<dyn Buffer>,
    pub(crate) duration: Option<Duration>,
    /// `None` in the state of its request, which the gateway's readers share.
    pub(super) _hold: Option<AppHold>,
}

impl Clip {
    /// Returns up to `max_bytes` from `offset` on; fewer only at the clip's end.
    pub fn read_bytes(&self, offset: u64, max_bytes: usize) -> io::Result<Vec<u8>> {
        let offset = offset.min(self.version.size_bytes);
        let mut bytes = vec![0; (self.version.size_bytes - offset).min(max_bytes as u64) as usize];
        self.buffer.read_at(offset, &mut bytes).map(|()| bytes)
    }
}
