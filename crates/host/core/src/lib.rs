//! What a host decides. The same code runs under PyTorch, under the simulated worker and in the
//! simulator.
//!
//! [`Host::handle`] takes an [`Event`] and returns [`Effect`]s. The event only updates what the host
//! knows. The host then works out from that knowledge what to do next, so there is no transition to
//! forget: a host that wakes from a pause or reconnects follows the same rules as any other.
//!
//! A *lane* is the set of hosts that have the same rank in every data-parallel group. It is what
//! PyTorch calls the replicate dimension. Gradients and model state move only within a lane.
//!
//! # One step
//!
//! 1. The leader announces a round: a step, a generation, and the groups that take part (`view`).
//! 2. The trainer runs the forward and backward pass (`trainer`).
//! 3. The hosts of the lane all-reduce their gradients (`step`). PyTorch does that itself, by the
//!    round's `allotment`, and begins during the backward pass. The sum is *staged*: it is kept,
//!    but not applied.
//! 4. The host writes its part of the sum to its disk (`stored_sums`), and votes.
//! 5. The leader commits the step to the Raft log. Only now does the host apply the sum (`slice`).
//!
//! If a group fails, the leader announces a new round without it. That is called *fencing* the
//! group, and operators see it as an eviction. The other hosts drop their part of the exchange, keep
//! their gradients, and go back to 3.
//!
//! # One rejoin
//!
//! 1. The leader assigns a spare to the failed host's slot. The trainer allocates its memory.
//! 2. The hosts of the group form their process group and warm up (`rendezvous`).
//! 3. In one round, the trainers of the lane send the host the state and the sum (`transfer`).
//! 4. It verifies the digest of the state, and reports the state to the leader (`reporter`).
//! 5. That round's commit names the group as a participant again.
//!
//! Where that is not possible, the host copies the state from its lane in chunks (`slice::resync`,
//! served by `snapshots`). The run goes on meanwhile, so the host also fetches and applies each
//! committed sum (`slice::sums`).
//!
//! Start reading at `io` and `task`, which are the interface, and then at `Host::advance`.

mod activity;
mod allotment;
mod backpressure;
mod blocks;
mod control;
mod deputy;
mod follow_up;
mod io;
mod late_ranks;
mod lifecycle;
mod machine;
mod pings;
mod rendezvous;
mod reporter;
#[cfg(feature = "sabotage")]
pub mod sabotage;
mod slice;
mod snapshots;
mod step;
mod stored_sums;
mod task;
#[cfg(test)]
mod testing;
mod ties;
mod trainer;
mod transfer;
mod trees;
mod view;

pub use self::{
    allotment::{Allotment, Order, Stage},
    blocks::Blocks,
    control::{BallotBox, Section},
    io::*,
    machine::{Config, Host},
    step::{AllReduce, HostExchange, Participants},
    task::*,
    ties::TieNews,
    view::ClusterView,
};
