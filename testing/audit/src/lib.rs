//! The checker of a run's record.
//!
//! [`audit`] reads what the nodes of a run wrote down, replays the step log with its own copy of
//! the workload, and gives a verdict on each of the five promises. It depends on no other
//! Spareline crate, so a mistake in the system cannot be repeated here by sharing code.
//!
//! Nodes' clocks may disagree, so their events are ordered by log index and by their order in
//! one file. Times serve only the figures, and to place the faults that a drill inflicted.

mod checks;
mod error;
mod figures;
mod incidents;
mod log;
mod record;
mod replay;
mod report;
mod run;
#[cfg(test)]
mod tests;
mod timeline;

use std::path::Path;

pub use checks::{Check, Promise, Verdict};
pub use error::Error;
pub use figures::{CheckpointAge, Expectation, Figures};
pub use incidents::{Eviction, FaultKind, Incident, Spread};
pub use report::Report;
pub use run::{Expect, Pace, Run, Workload};

/// Audits the record in `dir`. A broken promise is a finding in the report, not an error.
pub fn audit(dir: &Path, run: &Run) -> Result<Report, Error> {
    run.validate()?;
    let record = record::Record::read(dir)?;
    Ok(Report::new(run, &record))
}
