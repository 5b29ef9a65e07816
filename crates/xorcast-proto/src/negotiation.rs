//! The protocol version and the capabilities that two peers exchange when they connect.

use std::ops::RangeInclusive;

use minicbor::{Decode, Encode};

/// Changes only if an earlier peer would misread a message. A new field or kind needs at most a [`Capability`].
pub const PROTOCOL_VERSION: u16 = 5;
pub const SUPPORTED_VERSIONS: RangeInclusive<u16> = 5..=PROTOCOL_VERSION;

/// Something that a peer may rely on only if the other one has announced it. Numbers are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub enum Capability {
    /// The peer opens a datagram path with a [`crate::DatagramKey`].
    Datagrams = 0,
}

/// The numbers of a peer's capabilities, including those that this release does not know.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Capabilities(#[n(0)] Vec<u32>);

impl Capabilities {
    /// Returns the capabilities of this release.
    pub fn list_own() -> Self {
        <Capability as strum::VariantArray>::VARIANTS.iter().copied().collect()
    }

    pub fn contains(&self, capability: Capability) -> bool {
        self.0.contains(&(capability as u32))
    }
}

impl FromIterator<Capability> for Capabilities {
    fn from_iter<I: IntoIterator<Item = Capability>>(capabilities: I) -> Self {
        Self(capabilities.into_iter().map(|capability| capability as u32).collect())
    }
}

/// The result of a handshake.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct PeerProtocol {
    /// The highest version that both sides support.
    #[n(0)]
    pub version: u16,
    #[n(1)]
    pub capabilities: Capabilities,
    #[n(2)]
    #[cbor(default)]
    pub release: crate::ReleaseVersion,
}

impl PeerProtocol {
    /// Returns what this release announces if both sides use `version`.
    pub fn describe_own(version: u16) -> Self {
        Self { version, capabilities: Capabilities::list_own(), release: crate::ReleaseVersion::get_own() }
    }
}

/// Returns the highest version that is in `peer_versions` and in [`SUPPORTED_VERSIONS`].
pub fn select_version(peer_versions: &RangeInclusive<u16>) -> Option<u16> {
    SUPPORTED_VERSIONS.rev().find(|version| peer_versions.contains(version))
}
