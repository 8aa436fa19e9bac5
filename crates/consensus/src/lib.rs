//! The replicated log: Raft, and the gate that a restarted replica must pass.
//!
//! A [`Replica`] does no I/O and reads no clock. Its driver feeds it the time, messages and
//! proposals, and then carries out the [`Output`]s of [`Replica::drain`] in order.
//!
//! Raft assumes that a disk never forgets. Ours may come back empty or old, and a replica cannot
//! tell, so every start is suspect. Three layers stand between a message and the `raft` crate:
//!
//! - `peer` tells the lives of a replica apart, so that an earlier one cannot speak for it;
//! - `gate` keeps a replica out until it knows all that it may have promised;
//! - `replica::inbound` refuses whatever contradicts a committed entry.
//!
//! `journal/rejoin-gate.md` gives the reasoning, and lists what is not covered.

mod clock;
mod gate;
mod image;
mod io;
mod message;
mod outline;
mod peer;
mod replica;
mod status;
mod storage;
#[cfg(test)]
mod tests;

pub use clock::TICK;
pub use image::{Entry, HardState, Image, Snapshot, Write};
pub use io::{Config, Declined, Output, ReplicaId, Testimony};
pub use message::Message;
pub use replica::{Replica, has_leapt};
pub use status::{Gated, PeerStatus, Role, Status};
