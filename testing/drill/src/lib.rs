//! Drills: a cluster of real processes on this machine, real faults, and a checked record.
//!
//! [`run`] takes a [`Scenario`] from launch to report. The `director` decides when each fault
//! strikes and whom, and the `stage` injects it: by signals through the `fleet`, by hooks through
//! the `hook_server`, and on `disk`. The `status_poller` and the `histories` tell both what the run
//! is doing. `docs/DRILLS.md` describes scenarios, and `testing/drill/README.md` records.

mod aim;
mod director;
mod disk;
mod final_state;
mod fleet;
mod forecast;
mod histories;
mod hook_server;
mod inject;
mod launch;
mod layout;
mod progress;
mod record;
mod runner;
mod scenario;
mod schedule;
mod stage;
mod status_poller;
mod usage;

pub use runner::{Interrupted, run};
pub use scenario::Scenario;
