//! The replicated log: Raft, and the gate that a restarted replica must pass.
//!
//! A [`Replica`] does no I/O and reads no clock. Its driver feeds it the time, messages and
//! proposals, and then carries out the [`Output`]s of [`Replica::drain`] in order.
//!
//! Raft assumes that a disk never loses a write. Ours may come back empty or old, and a replica
//! cannot tell an old disk from a current one. So these layers stand between a message and the
//! `raft` crate:
//!
//! - `peer` tells the successive processes of a replica apart, and listens only to the latest;
//! - `gate` and `replica::rejoin` keep a restarted replica from voting until it has caught up;
//! - `replica::veto` stops a log that a host, the store or another replica shows to be behind;
//! - `replica::inbound` refuses whatever contradicts a committed entry.
//!
//! `journal/counting-disks.md` gives the reasoning, and lists what is not covered.

#![warn(missing_docs)]

mod clock;
mod gate;
mod ids;
mod image;
mod io;
mod message;
mod peer;
mod replica;
mod status;
mod storage;
mod summary;
#[cfg(test)]
mod tests;

pub use clock::TICK;
pub use ids::{CommitEvidence, ReplicaId};
pub use image::{HardState, Image, LogEntry, Provenance, Snapshot, Write};
pub use io::{Config, Declined, InitError, Output};
pub use message::Message;
pub use replica::Replica;
pub use status::{Gated, PeerStatus, ReplicaRole, ReplicaStatus};
