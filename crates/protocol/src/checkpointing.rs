//! Checkpoints: their shards, and the orders and reports that move them.

use serde::{Deserialize, Serialize};

use crate::{Digest, GroupSet, LogId, Origin, Peer, Rank, RestoreId, RunId, Step};

/// A larger shard moves to and from the store in parts. S3 wants at least 5 MiB in each.
pub const STORE_PART_BYTES: u64 = 8 << 20;

/// One of `of` near-equal pieces of a slice. The trainer decides where to cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Chunk {
    pub index: u32,
    pub of: u32,
}

/// Names a shard: one chunk of one slice after one step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId {
    pub step: Step,
    pub rank: Rank,
    pub chunk: Chunk,
}

/// A safetensors file that holds one chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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

/// Tells a checkpoint from any other of the same step, such as one of a log that has lost its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CheckpointId {
    pub step: Step,
    /// The Raft term in which it was saved. Two branches of a log never share a term.
    pub term: u64,
}

/// A shard and the hosts that have it, nearest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub shard: Shard,
    pub holders: Vec<Peer>,
}

/// Checkpoint work that the leader gives to a host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CheckpointCommand {
    /// Snapshot this chunk once the state is at its step, and store it.
    Save(ShardId),
    /// Where the shards of the host's slice are. Sent again when that changes. For a restore that
    /// the log does not have yet, they are those that the leader expects it to need.
    Load { restore: RestoreId, sources: Vec<Source> },
    /// Work on files alone, which the host passes on to its shard store.
    StorageTask(StorageTask),
}

/// An order for a host's *shard store*, which looks after the shards on its disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StorageTask {
    /// All the jobs that the shard store should have. It starts the new ones and drops the rest, so a
    /// repeated list does no harm, and a new leader inherits no work that it does not know of.
    Jobs {
        jobs: Vec<(JobId, Job)>,
        /// The checkpoints that the log lists in the store. A store that shows none of them, nor a
        /// newer one, is absent: a job neither writes to it, nor takes what it lacks for damage.
        in_store: Vec<Step>,
    },
    /// Remove these shards from the disk.
    Remove(Vec<ShardId>),
    /// Move these shards, which the log does not know, to where nothing removes or replaces them.
    SetAside(Vec<ShardId>),
    /// Drop the shards of [`Inventory::in_memory`].
    FreeMemory,
    /// Send the inventory again.
    SendInventory,
}

/// Names one attempt at a [`Job`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct JobId {
    /// The leader's term, which tells its tickets from another's.
    pub term: u64,
    pub serial: u64,
}

/// Work that takes a while, and whose [`Outcome`] the leader waits for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Job {
    /// Make a copy on this disk.
    Copy(Source),
    /// Read this step's shards back, and remove those that have gone bad.
    Verify(Step),
    /// Put a shard from this disk in the store. A rate of 0 is no limit.
    Upload { shard: Shard, bytes_per_s: u64 },
    /// Bring a shard from the store to this disk, or into memory if the disk does not take it.
    Download { shard: Shard, bytes_per_s: u64 },
    /// Write the manifest, if the store has every shard that it lists. It replaces the manifest of
    /// another checkpoint only if that is among the `retired`.
    Publish { manifest: Box<Manifest>, retired: Vec<CheckpointId> },
    /// Among the steps before the last of `keep`, remove torn uploads and `retired` checkpoints.
    Sweep { keep: Vec<Step>, retired: Vec<CheckpointId> },
}

/// How a [`Job`] ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    /// The store is there, and the bytes in it are missing or wrong. Trying again will not help.
    Damaged(String),
    /// The store has another checkpoint of this step, which the log does not know.
    Occupied,
    /// The store is absent, did not answer, or refused. That says nothing about any checkpoint.
    StoreFailed(String),
    /// This host's disk or network failed.
    Failed(String),
}

/// What a shard store has on disk. Each inventory replaces the last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// Durable, and sound when last read.
    pub shards: Vec<Shard>,
    /// Downloads that the disk did not take. They serve a restore, and count as no copy.
    pub in_memory: Vec<Shard>,
    /// The latest [`StorageTask::Jobs`], with the outcomes of those that have ended.
    pub jobs: Vec<(JobId, Option<Outcome>)>,
    /// Why the disk takes no writes at present.
    pub disk_trouble: Option<String>,
    /// How many shards this process has found damaged, and removed.
    pub damaged_count: u64,
    /// The [`Manifest::log_id`]s that the store had when this host last looked. The coordinators read
    /// them too, but may not see the store that the hosts see.
    pub store_log_ids: Vec<LogId>,
}

/// Describes a checkpoint in the store. It is written last: shards without one are a torn upload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub run: RunId,
    pub run_name: String,
    pub origin: Option<Origin>,
    /// The log entry that made the checkpoint complete. A coordinator whose log lacks that entry has
    /// lost commits. It is no later entry, so that a log can sweep only proof that it agrees with.
    pub log_id: LogId,
    pub step: Step,
    /// See [`CheckpointId::term`].
    pub saved_in_term: u64,
    pub seed: u64,
    pub groups: u32,
    pub ranks: u32,
    pub parameters: u64,
    /// By rank, then by chunk.
    pub shards: Vec<Shard>,
    /// The step log up to `step`: each first step of a span, with the groups of that span.
    pub step_log: Vec<(Step, GroupSet)>,
}

impl Manifest {
    pub fn id(&self) -> CheckpointId {
        CheckpointId { step: self.step, term: self.saved_in_term }
    }
}
