//! Prometheus metrics.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

/// Declares each metric once; its comment is its help text.
macro_rules! define_metrics {
    ($(#[doc = $help:literal] $name:ident: $metric:ty,)*) => {
        #[derive(Clone, Default)]
        pub struct Metrics {
            $(#[doc = $help] pub $name: $metric,)*
        }

        impl Metrics {
            fn build_registry(&self) -> Registry {
                let mut registry = Registry::with_prefix("xorcast_origin");
                $(registry.register(stringify!($name), $help.trim_matches([' ', '.']), self.$name.clone());)*
                registry
            }
        }
    };
}

define_metrics! {
    /// Bytes sent under the cap.
    capped_bytes: Counter,
    /// Bytes of fills sent outside the cap, in the placement phase.
    free_fill_bytes: Counter,
    /// Bytes of fill objects sent to a CDN.
    cdn_fill_bytes: Counter,
    /// Rejected fetches and capped fills.
    rejections: Family<[(&'static str, String); 1], Counter>,
    /// The egress cap of all origins together.
    cap_bytes_per_second: Gauge,
    /// 1 while this origin can lease shares of the cap.
    holds_lease: Gauge,
    /// How many of the cap's 64 shares it holds.
    cap_shares: Gauge,
    /// Queued and running fetches and capped fills.
    open_transfers: Gauge,
    /// Clips on disk at the last comparison with the catalog.
    stored_clips: Gauge,
    /// Clips of the catalog that are absent or damaged on this origin.
    missing_clips: Gauge,
    /// Clips whose file is new or has changed, and awaits verification.
    unverified_clips: Gauge,
    /// Large clips of the catalog whose recovery pieces are not encoded yet.
    unencoded_clips: Gauge,
}

impl Metrics {
    pub fn encode_text(&self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.build_registry())
            .expect("a String accepts any write");
        text
    }
}
