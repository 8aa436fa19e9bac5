//! A deterministic simulation of whole clusters.
//!
//! The coordinators and hosts are the real ones from `spareline-core`, with Raft and its gate.
//! Around them stand models of what their runtimes provide: connections, disks, clocks and a tiny
//! trainer. A seed decides the cluster's [`Shape`], every delay and every [`Fault`]. A judge that
//! replays the log by itself checks the promises throughout; then the world is healed, and must
//! return to full strength.
//!
//! ```text
//! cargo run --release -p spareline-sim -- --seeds 0..10000
//! cargo run --release -p spareline-sim -- --seed 4711 --trace
//! ```

mod agenda;
mod bandwidth;
mod campaign;
mod coordinator;
mod dice;
mod fault;
mod host;
mod judge;
mod model;
mod nemesis;
mod network;
mod plot;
mod process;
mod shape;
mod trace;
mod world;

pub use self::{
    campaign::{Campaign, Failure, campaign, simulate},
    fault::{Disk, Fault},
    judge::{Breach, Counts, Rule},
    process::Node,
    shape::Shape,
    trace::{Detail, Line},
    world::World,
};

/// The true time since the world began, which no node can read.
pub type Time = std::time::Duration;
