//! Checkpoints: their shards, and the orders and reports that move them.

use serde::{Deserialize, Serialize};

use crate::{Digest, Peer, Rank, RestoreId, Step};

/// One of `of` near-equal pieces of a slice. The trainer decides where to cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Share {
    pub index: u32,
    pub of: u32,
}

/// Names a shard: one share of one slice after one step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId {
    pub step: Step,
    pub rank: Rank,
    pub share: Share,
}

/// A safetensors file that holds one share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub id: ShardId,
    /// The parameters in it, as indices into the whole model.
    pub start: u64,
    pub stop: u64,
    pub size_bytes: u64,
    /// Of the state in it. A slice's shards add up to the digest in the log.
    pub digest: Digest,
    /// BLAKE3 of the file.
    pub checksum: [u8; 32],
}

/// A shard and the hosts that have it on disk, nearest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub shard: Shard,
    pub holders: Vec<Peer>,
}

/// Checkpoint work that the leader gives to a host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duty {
    /// Snapshot this share once the state is at its step, and store it.
    Save(ShardId),
    /// Where the shards of the host's slice are. Sent again when that changes.
    Load { restore: RestoreId, sources: Vec<Source> },
    /// Work on files alone, which the host passes on to its keeper.
    Chore(Chore),
}

/// Work for a host's *keeper*, which looks after the shards on its disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Chore {
    /// Make a copy on this disk.
    Copy(Source),
}

/// What a keeper has on disk. Each inventory replaces the last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// Durable, and sound when last read.
    pub shards: Vec<Shard>,
}
