//! A deterministic simulation of whole clusters.
//!
//! The coordinators and hosts are the real ones from the two core crates, with Raft and its gate.
//! Around them stand models of what their runtimes provide: connections, disks, clocks and a tiny
//! trainer. A seed decides the cluster's [`Shape`], every delay and every [`Fault`]. A checker that
//! replays the log by itself, and keeps its own ledger of what the run has confirmed, checks the
//! promises throughout. Then the world is healed, and must return to full strength.
//!
//! ```text
//! cargo run --release -p spareline-sim -- --seeds 0..10000
//! cargo run --release -p spareline-sim -- --seed 4711 --trace
//! ```
//!
//! | Module | Holds |
//! |---|---|
//! | `campaign`, `scenario`, `nemesis` | What happens in a seed, and which faults it draws. |
//! | `runtime`, `checker` | How the cluster behaves, and the checks of what it does. |
//! | `world` | The cluster and its event loop. |
//! | `state`, `record` | The data of the cluster, and of the checker. |
//! | `shape`, `model`, `event_queue`, `rng`, `time` | Configuration, arithmetic, scheduling and randomness. |
//!
//! A module imports only from its own row and from the rows below.

mod campaign;
mod checker;
mod event_queue;
mod model;
mod nemesis;
mod preemption;
mod record;
mod restarts;
mod rng;
mod runtime;
mod scenario;
mod shape;
mod state;
mod time;
mod world;

pub use self::{
    campaign::{
        Campaign, Failure, SEEDS_WITH_EPOCHS, SEEDS_WITH_NATIVE_GROUPS, SEEDS_WITH_PREEMPTION,
        campaign, has_long_steps, simulate,
    },
    record::verdict::{Breach, Counts, Rule},
    shape::{Determinism, Script, Shape},
    state::{
        fault::{Disk, Fault, Flaw},
        node::Node,
        trace::{Detail, Line},
        trainer::ScriptResult,
    },
    time::Time,
    world::World,
};
