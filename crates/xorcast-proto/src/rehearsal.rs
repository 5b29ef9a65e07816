//! A rehearsal makes phones request clips before a match. They report these requests only here, so none counts as demand.

use minicbor::{Decode, Encode};

use crate::CellId;

/// Several replicas can send the same one. The phone answers only the first.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct RehearsalInvitation {
    #[n(0)]
    pub rehearsal_id: u64,
    #[n(1)]
    pub clip_id: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct RehearsalReport {
    #[n(0)]
    pub rehearsal_id: u64,
    #[n(1)]
    pub cell: CellId,
    #[n(2)]
    pub stage: RehearsalStage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
pub enum RehearsalStage {
    /// The phone has no consent, or its app permits no download.
    Declined = 0,
    Requested = 1,
    Refused = 2,
    /// The original has completed by the deadline.
    Served = 3,
    /// The low rendition has completed by the deadline.
    Low = 4,
    /// The request has failed or missed its deadline after its acceptance.
    Late = 5,
}

crate::impl_value_enum!(RehearsalStage, Requested);
