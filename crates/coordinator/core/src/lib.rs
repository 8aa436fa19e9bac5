//! Every decision that a coordinator makes, without I/O, threads, clocks or randomness.
//!
//! Time arrives as an argument and actions leave as values, so the real runtime, the simulator and
//! the planner all drive the same code.
//!
//! [`run_state`] is the replicated state machine, and [`leader`] decides which entry to propose to
//! it, with the help of [`placement`] and [`checkpointing`]. [`machine`] connects them to Raft.

#![warn(missing_docs)]

pub mod checkpointing;
pub mod leader;
pub mod machine;
pub mod placement;
pub mod run_state;
#[cfg(feature = "sabotage")]
pub mod sabotage;
