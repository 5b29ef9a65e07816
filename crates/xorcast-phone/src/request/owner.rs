//! For whom a request and its completed clip are held.

use std::sync::atomic::{AtomicBool, Ordering};

/// Shared by a request and the clones of its [`super::Clip`], but not by the copy that the phone offers to peers.
/// It is the app unless the gateway has made the request for a URL.
#[derive(Debug, Default)]
pub(crate) struct Owner {
    is_gateway: AtomicBool,
}

impl Owner {
    pub fn assign_to_gateway(&self) {
        self.is_gateway.store(true, Ordering::Relaxed);
    }

    pub fn is_app(&self) -> bool {
        !self.is_gateway.load(Ordering::Relaxed)
    }
}
