//! The library that an app embeds. Start with [`Phone`]; docs/app-developer.md is the guide.
//!
//! ```no_run
//! # use xorcast_phone::{CellId, ClusterConfig, Phone, PhoneOptions};
//! # async fn run(config_text: &str, token: &str) -> Result<(), Box<dyn std::error::Error>> {
//! let cluster = ClusterConfig::parse_for_phone(config_text)?;
//! let options = PhoneOptions::new(cluster, token.into(), "xorcast-data".into(), CellId(7), 1_500_000_000);
//! let phone = Phone::start(options).await?;
//! phone.set_fill_allowed(true);
//! phone.set_consent(true).await?;
//!
//! let stream = phone.request_clip("opening-goal").wait_for_stream().await?;
//! println!("play {}", stream.url);
//! # Ok(())
//! # }
//! ```

mod buffer;
pub mod cache;
mod catalog;
mod confirmation;
pub mod console;
mod data_file;
mod driver;
mod error;
mod files;
pub mod gateway;
mod interrupted_writes;
mod messages;
mod options;
mod page_checksums;
mod phone;
mod request;
mod request_events;
mod settings;
mod status;
mod storage;
mod urls;
mod wait_limit;
mod wipe;

pub use buffer::create_buffer;
pub use cache::damage_cache;
pub use catalog::{
    Catalog, CatalogClip, CatalogEvent, CatalogEvents, CatalogRendition, CatalogSubtitles, Confirmation, Poster,
    PosterError,
};
pub use error::{CredentialError, FillError, InvalidOrigin, OfflineRefusal, RequestError, StartError};
pub use options::{PhoneOptions, PlacementRecord, RadioBackEnd};
pub use phone::Phone;
pub use request::{Clip, ClipRequest, ClipStream};
pub use settings::SharingLimits;
pub use status::Status;
pub use wipe::wipe_data;
pub use xorcast_config::ClusterConfig;
pub use xorcast_net::{ConnectionFault, InvalidProxy, Rejection, Token};
pub use xorcast_phone_core::placement::FillProgress;
pub use xorcast_phone_core::{Battery, ClipVersion, DownloadError};
pub use xorcast_proto::{CellId, ChannelId, MediaType, RefusalReason, Rendition, SourceBytes};
