//! Describes an admitted request to the planner.

use xorcast_planner::RequestSpec;
use xorcast_proto::{PlayTerms, RequestId, Timestamp};

use crate::ClipVersion;

pub(super) fn build_request_spec(
    id: RequestId,
    version: &ClipVersion,
    deadline: Timestamp,
    play: Option<PlayTerms>,
) -> RequestSpec {
    let manifest = &version.manifest.payload;
    let spec = RequestSpec::new(id, version.content, xorcast_coding::hash_encoding(manifest), manifest, deadline);
    RequestSpec { rendition: version.rendition, play, ..spec }
}
