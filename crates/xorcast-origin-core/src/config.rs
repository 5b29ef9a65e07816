//! The origin's configuration.

use xorcast_proto::{Geometry, VenueParameters, to_bytes_per_second};

#[derive(Clone, Debug)]
pub struct OriginConfig {
    /// The cap of all origins together.
    pub cap_bytes_per_second: f64,
    /// The revision of the cluster configuration that has this cap.
    pub config_revision: u64,
    /// The size at which symbols are charged. A simulator's clips can have smaller symbols.
    pub charged_geometry: Geometry,
    pub origin_index: u8,
    pub origin_count: u8,
    pub replica_count: u8,
    /// What this origin's link carries. `None` stands for no limit.
    pub link_bytes_per_second: Option<f64>,
    /// The configured goodput of each Wi-Fi channel. `None` ignores channels.
    pub channel_bytes_per_second: Option<f64>,
    /// A connection gets no chunks while it has this many charged bytes that the driver has not reported to
    /// [`Origin::handle_flush`]. `None` disables flow control.
    pub connection_window_bytes: Option<u64>,
}

impl OriginConfig {
    /// Returns a configuration of revision 0 without flow control.
    pub fn new(parameters: &VenueParameters, origin_index: u8, origin_count: u8, replica_count: u8) -> Self {
        Self {
            cap_bytes_per_second: to_bytes_per_second(parameters.origin_mbit_s),
            config_revision: 0,
            charged_geometry: parameters.geometry,
            origin_index,
            origin_count,
            replica_count,
            link_bytes_per_second: None,
            channel_bytes_per_second: Some(to_bytes_per_second(parameters.channel_mbit_s)).filter(|&rate| rate > 0.0),
            connection_window_bytes: None,
        }
    }
}
