//! The library that makes a trainer a host of a run.
//!
//! [`Host::start`] runs the protocol on a thread of its own, so heartbeats, gradients and resyncs
//! go on while the trainer computes. The trainer's thread takes [`Task`]s and answers them:
//!
//! ```no_run
//! # use std::time::Duration;
//! # use spareline_host::{Done, Host, Next, Task};
//! # fn train(host: Host, mut perform: impl FnMut(Task) -> Done) {
//! let ending = loop {
//!     match host.next_task(Duration::from_secs(1)) {
//!         Next::Task(task) => host.finish(perform(task)),
//!         Next::Idle => {}
//!         Next::End(ending) => break ending,
//!     }
//! };
//! # }
//! ```
//!
//! All decisions are made by [`spareline_host_core::Host`]. This crate only carries them out.

#![warn(missing_docs)]

mod allocator;
mod diagnostics;
mod early_blocks;
mod error;
mod handle;
mod options;
mod progress;
mod runtime;
mod snapshotter;
mod summary;
mod task_queue;

pub use diagnostics::{Diagnostics, Stacks};
pub use handle::Host;
pub use options::Options;
pub use progress::Progress;
pub use snapshotter::Snapshotter;
pub use spareline_host_core::{
    Allotment, Done, GroupMembers, Layout, Order, Purpose, Reduced, Roster, ScriptPhase, Stage,
    StepRole, Sum, SumShare, Task, TieNews, Turn,
};
pub use summary::summarize;
pub use task_queue::{Cancel, Next, Rosters, RunResult};
