//! Projects the share of plain PyTorch's throughput that a run keeps, if it is too large to try.
//!
//! Faults are simulated against the coordinator's real placement code. What a step and a fault cost
//! comes from a table of [`Input`]s, so the result is a projection and not a measurement.
//! `docs/PLANNING.md` describes the model and how it compares with drills and real machines.

#![warn(missing_docs)]

mod costs;
mod faults;
mod file;
mod inputs;
mod losses;
mod network;
mod overhead;
mod plan;
mod policy;
mod presets;
mod projection;
mod render;
mod rollback;
mod run;
mod saves;
mod step;
mod timing;
mod trace;
mod units;

pub use costs::Costs;
pub use faults::{Fault, Kind, Target};
pub use inputs::{Input, Source};
pub use losses::Loss;
pub use overhead::Overhead;
pub use plan::{Cluster, Network, Plan, Preset, ProcessGroups, Rates, Rival};
pub use policy::Policy;
pub use projection::{Breakdown, Outcome, Projection};
pub use saves::{Restore, Restores};
pub use step::{Footprint, StepParts};
pub use trace::Trace;
