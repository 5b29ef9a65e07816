//! Ends a run: checks its records, and writes its reports.

use std::path::Path;

use serde_json::Value;
use xorcast_proto::Scheme;

use crate::report::{FILE_NAME, Report};
use crate::{Workload, WorkloadError};

/// Ends a run: checks the records in `directory`, and writes report.json there.
pub fn write_report(
    workload: &Workload,
    scheme: Scheme,
    directory: &Path,
    statistics: Value,
) -> Result<Report, WorkloadError> {
    let report = Report::new(workload, scheme, directory, statistics)?;
    let path = directory.join(FILE_NAME);
    let text = serde_json::to_string_pretty(&report).map_err(|error| WorkloadError::from_write(&path, error))?;
    std::fs::write(&path, text + "\n").map_err(|error| WorkloadError::from_write(&path, error))?;
    crate::html_report::write_html_report(workload, &report, directory)?;
    Ok(report)
}
