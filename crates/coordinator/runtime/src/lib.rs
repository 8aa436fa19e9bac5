//! A coordinator's runtime: its disk, its connections, its admin API and its status page.
//!
//! Every decision is [`spareline_coordinator_core::machine::Coordinator`]'s. A [`Server`] runs one on three
//! threads:
//!
//! ```text
//! hosts ── links ──┐                ┌── disk
//! peers ── peers ──┼──── decider ───┤
//! operators ─ admin┘        ▲       └── chronicle: history, log, timeline
//!                           │
//! browsers ── http ─────────┤  (the second thread; the decider never waits for it)
//! the store ─ store_watch ───┘  (the third, likewise)
//! ```

pub mod admin;
mod disk;
mod driver;
mod http;
mod inbox;
mod links;
mod peers;
mod recorder;
#[cfg(test)]
mod rig;
mod server;
pub mod status;
mod store_watch;
mod timeline;

pub use server::{Config, Error, Server};
