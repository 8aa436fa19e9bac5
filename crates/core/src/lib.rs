//! Every decision that Spareline makes, without I/O, threads, clocks or randomness.
//!
//! Time arrives as an argument and actions leave as values, so the real runtimes, the simulator
//! and the planner all drive the same code.

pub mod archive;
pub mod coordinator;
pub mod host;
pub mod leader;
pub mod ledger;
pub mod placement;
#[cfg(feature = "sabotage")]
pub mod sabotage;
