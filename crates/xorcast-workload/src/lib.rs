//! Workload and result formats, the workload generator and the promise checker. docs/workloads.md defines the files.
//!
//! A run reads a [`Workload`], writes one file for each [`Record`] type, and ends with [`write_report`].

mod check;
mod error;
mod event;
mod files;
mod fill_setting;
mod generator;
mod html_report;
mod phone_labels;
mod process_state;
mod records;
mod report;
mod results;
mod scenario;
mod seek_log;
mod timeline;
mod workload;

pub use check::figures::{Figures, PlayFigures};
pub use check::{Promise, Verdict, Violation};
pub use error::WorkloadError;
pub use event::{Event, EventKind, PartitionDirection, ReplicaTarget};
pub use fill_setting::FillSetting;
pub use generator::{
    ArrivalShape, BackgroundState, Fault, FaultKind, GeneratorOptions, HighlightWeight, Preset, generate_workload,
};
pub use phone_labels::{ParsedPhoneId, PhoneLabel, PhoneLabels};
pub use records::*;
pub use report::{LateCounts, Report, check_results};
pub use results::write_report;
pub use scenario::Scenario;
pub use seek_log::SeekLog;
pub use workload::{Clip, DEFAULT_SCALE, Phone, Workload};
