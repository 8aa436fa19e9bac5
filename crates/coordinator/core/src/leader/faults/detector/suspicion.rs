//! What the failure detector returns.

use spareline_protocol::HostId;

use crate::run_state::{Cause, Evidence, Fault};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Suspicion {
    pub fault: Fault,
    pub severity: Severity,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Severity {
    /// The host cannot do its work. Its group is evicted even if the run must then pause.
    Failed,
    /// The host holds up the step, but may yet finish. Its group is evicted if a quorum remains.
    Blocking,
    /// The host is slow. A participant is evicted between two steps if a quorum remains. Any
    /// other host keeps its slot unless a spare is ready sooner.
    Slow,
}

impl Suspicion {
    pub fn new(severity: Severity, host: HostId, cause: Cause, evidence: Evidence) -> Self {
        Self { fault: Fault { host, cause, evidence }, severity }
    }

    /// Whether the detector keeps raising this suspicion of a standby until the host is replaced.
    pub fn is_lasting(&self) -> bool {
        self.severity == Severity::Failed && self.fault.cause.is_lasting()
    }
}
