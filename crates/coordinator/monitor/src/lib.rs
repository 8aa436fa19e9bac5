//! What operators see of a run: its [`status`], its [`timeline`] and its [`metrics`].
//!
//! This crate only reads a coordinator, and no decision depends on it. It has no I/O and no clock,
//! so the simulator runs it on every log, where a panic fails the seed. A real coordinator catches
//! such a panic and goes on.

#![warn(missing_docs)]

pub mod durations;
pub mod metrics;
#[cfg(any(test, feature = "rig"))]
#[doc(hidden)]
pub mod rig;
pub mod status;
pub mod timeline;
