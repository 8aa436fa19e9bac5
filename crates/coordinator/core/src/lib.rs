//! Every decision that a coordinator makes, without I/O, threads, clocks or randomness.
//!
//! Time arrives as an argument and actions leave as values, so the real runtime, the simulator
//! and the planner all drive the same code.

pub mod archive;
pub mod coordinator;
pub mod leader;
pub mod ledger;
pub mod placement;
#[cfg(feature = "sabotage")]
pub mod sabotage;
