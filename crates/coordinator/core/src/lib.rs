//! Every decision that a coordinator makes, without I/O, threads, clocks or randomness.
//!
//! Time arrives as an argument and actions leave as values, so the real runtime, the simulator
//! and the planner all drive the same code.

pub mod checkpointing;
pub mod leader;
pub mod machine;
pub mod placement;
pub mod run_state;
#[cfg(feature = "sabotage")]
pub mod sabotage;
