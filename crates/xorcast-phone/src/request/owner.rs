//! Whether the app still holds a request or its completed clip. A player's open read keeps the bytes, but is no hold.

use std::sync::Arc;

/// Shared by a request and its completed clip, but not by the copy that the phone offers to peers.
#[derive(Debug, Default)]
pub(crate) struct Owner {
    /// Each [`AppHold`] has a further reference.
    holds: Arc<()>,
}

/// Part of each value through which the app holds a request or a clip.
#[derive(Clone, Debug)]
pub(crate) struct AppHold {
    _reference: Arc<()>,
    _owner: Arc<Owner>,
}

impl Owner {
    pub fn create_hold(self: &Arc<Self>) -> AppHold {
        AppHold { _reference: self.holds.clone(), _owner: self.clone() }
    }

    pub fn is_app(&self) -> bool {
        Arc::strong_count(&self.holds) > 1
    }
}
