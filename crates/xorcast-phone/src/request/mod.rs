//! Requests, their streams and clips, and the registry in which the gateway finds them.

mod clip;
mod clip_request;
mod handle;
mod owner;
mod publisher;
mod registry;
mod stream;

pub use clip::Clip;
pub use clip_request::ClipRequest;
pub use handle::RequestControl;
pub(crate) use handle::{RequestHandle, RequestState};
pub use publisher::RequestPublisher;
pub use registry::Registry;
pub(crate) use registry::VersionData;
pub use stream::ClipStream;
