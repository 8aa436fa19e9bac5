//! A coordinator's runtime: its disk, its connections, its admin API and its status page.
//!
//! [`Coordinator`](spareline_coordinator_core::machine::Coordinator) makes every decision. A
//! [`Server`] runs one, with three threads:
//!
//! ```text
//! hosts ── links ──┐                ┌── disk
//! peers ── peers ──┼──── driver ────┤
//! operators ─ admin┘        ▲       └── recorder: history, log, timeline
//!                           │
//! browsers ── http ─────────┤  (the second thread; the driver never waits for it)
//! the store ─ store_watch ──┘  (the third, likewise)
//! ```

#![warn(missing_docs)]

pub mod admin;
mod at_rest;
mod connection_limit;
mod contain;
mod disk;
mod driver;
mod first_origin;
pub mod first_term;
mod grown;
mod http;
mod inbox;
mod links;
mod machine_claims;
mod peers;
mod place;
mod recorder;
mod redo;
mod saved_totals;
mod secured;
mod server;
mod store_watch;
mod upgrade;

pub use at_rest::RunAtRest;
#[cfg(fuzzing)]
pub use disk::Disk;
pub use disk::has_logged_origin;
pub use first_origin::first_origin;
pub use grown::resized_groups;
pub use place::{assume_former_place, check_place};
pub use secured::check_secured;
pub use server::{Config, Error, Server, check_bad_disks};
pub use spareline_monitor::status;
pub use upgrade::check_upgrade;
