//! Projects the goodput of a run that is too large or too long to try.
//!
//! Faults are simulated against the coordinator's real placement code. What each one costs comes
//! from a table of [`Costs`], so the result is a projection and not a measurement.
//! `docs/PLANNING.md` describes the model and how it compares with drills.

#![warn(missing_docs)]

mod costs;
mod faults;
mod losses;
mod plan;
mod policy;
mod projection;
mod render;
mod rollback;
mod run;
mod saves;
mod timing;
mod trace;
mod units;

pub use costs::Costs;
pub use faults::{Fault, Kind, Target};
pub use losses::Loss;
pub use plan::{Cluster, Plan, Rates, Rollback};
pub use policy::Policy;
pub use projection::{Breakdown, Outcome, Projection};
pub use saves::{Restore, Restores};
pub use trace::Trace;
