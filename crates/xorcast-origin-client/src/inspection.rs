//! Asks the origins what their stored files hold, so that no check of a publication needs a download.

use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use xorcast_api::Clip;
use xorcast_coding::format_hash;
use xorcast_config::Address;
use xorcast_media::FileFacts;
use xorcast_proto::{Hash, MediaType};

use crate::PublishError;
use crate::protocol::send_request;

/// Takes [`InspectionQuery`]s, and returns an [`Inspection`] for each.
pub const INSPECTIONS_PATH: &str = "/v1/inspections";
/// An origin continues afterwards and keeps the results, so a repeated request gets further.
const INSPECTION_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InspectionQuery {
    /// In hexadecimal.
    pub encoding_hash: String,
    pub named_type: MediaType,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Inspection {
    Facts(FileFacts),
    /// The published bytes are a truncated or damaged container, for this cause.
    Invalid(String),
    /// The origin has no intact copy.
    #[default]
    Missing,
}

impl InspectionQuery {
    pub fn new(encoding_hash: &Hash, named_type: Option<MediaType>) -> Self {
        Self { encoding_hash: format_hash(encoding_hash), named_type: named_type.unwrap_or_default() }
    }

    pub fn for_clip(clip: &Clip) -> Self {
        Self::new(&clip.encoding_hash, clip.named_type)
    }
}

impl Inspection {
    pub fn get_facts(&self) -> Option<FileFacts> {
        if let Self::Facts(facts) = self { Some(*facts) } else { None }
    }
}

/// Returns one result for each of `queries`. It is [`Inspection::Missing`] only if every origin has answered so.
pub async fn inspect_files(
    http_client: &reqwest::Client,
    addresses: &[Address],
    queries: &[InspectionQuery],
) -> Result<Vec<Inspection>, PublishError> {
    let ask_origin = async |index: usize| {
        let request = http_client.post(addresses[index].format_url(INSPECTIONS_PATH)).json(queries);
        let response = send_request(request.timeout(INSPECTION_TIMEOUT)).await?;
        response.json::<Vec<Inspection>>().await.map_err(|error| error.to_string())
    };
    let mut responses = FuturesUnordered::new();
    (0..addresses.len()).for_each(|index| responses.push(async move { (index, ask_origin(index).await) }));
    let (mut results, mut causes) = (vec![Inspection::Missing; queries.len()], Vec::new());
    while results.contains(&Inspection::Missing) {
        match responses.next().await {
            Some((_, Ok(inspections))) => {
                let pairs = results.iter_mut().zip(inspections).filter(|(result, _)| **result == Inspection::Missing);
                pairs.for_each(|(result, inspection)| *result = inspection);
            }
            Some((index, Err(cause))) => causes.push(format!("{}: {cause}", addresses[index])),
            None if causes.is_empty() => break,
            None => return Err(PublishError::Inspection { causes }),
        }
    }
    Ok(results)
}
