//! The shards of a checkpoint, and the commands and reports by which the leader moves them.

use serde::{Deserialize, Serialize};

use crate::{
    Digest, GroupSet, LogId, Origin, Peer, Rank, RestoreId, Rewinds, RunId, RunSpec, Step,
};

/// A shard that is larger than this moves to and from the store in parts of this size or more. S3
/// requires at least 5 MiB in each part.
pub const STORE_PART_BYTES: u64 = 8 << 20;

/// One of `of` pieces of a rank's state, all of about the same size. The trainer decides where to
/// cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Chunk {
    /// Which piece this is, from 0.
    pub index: u32,
    /// How many pieces the state is cut into.
    pub of: u32,
}

/// Identifies a shard: one chunk of one rank's state after one step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId {
    /// The last step that the state includes.
    pub step: Step,
    /// The rank whose state the shard holds.
    pub rank: Rank,
    /// The piece of that rank's state.
    pub chunk: Chunk,
}

/// A safetensors file that holds one chunk.
///
/// All of this is the file's name, so a file never changes. A disk may have several with one ID,
/// as when a replay has saved a step again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shard {
    /// Which piece of state the file holds.
    pub id: ShardId,
    /// The index, in the whole model, of the first parameter in the file.
    pub start: u64,
    /// One past the index of the last parameter in the file.
    pub stop: u64,
    /// The size of the file.
    pub size_bytes: u64,
    /// The digest of the state in the file. The digests of a rank's shards add up to the digest in
    /// the log.
    pub digest: Digest,
    /// The BLAKE3 hash of the file.
    pub checksum: [u8; 32],
}

/// Identifies a checkpoint. The step alone does not, because a log that has lost its last entries
/// can save the same step again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CheckpointId {
    /// The last step that the checkpoint includes.
    pub step: Step,
    /// The Raft term in which it was saved. Two branches of a log never share a term.
    pub term: u64,
}

/// A shard and the hosts that have it, nearest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// The shard to fetch.
    pub shard: Shard,
    /// The hosts to ask for it, in this order.
    pub holders: Vec<Peer>,
}

/// Checkpoint work that the leader gives to a host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CheckpointCommand {
    /// Take a snapshot of this chunk when the state reaches its step, and write it to disk.
    Save(ShardId),
    /// Load the host's state from these shards. The leader repeats this when their holders change.
    /// It may send it before the log has the restore, so that hosts can start on the likely
    /// checkpoint.
    Load {
        /// The restore that the shards are for.
        restore: RestoreId,
        /// Each shard of the host's rank, with the hosts that have it.
        sources: Vec<Source>,
    },
    /// Work that involves only files. The host passes it on to its shard store.
    StorageTask(StorageTask),
}

/// A command for a host's *shard store*, which manages the shards on that host's disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StorageTask {
    /// The complete list of jobs that the shard store should have. It starts the new ones and
    /// cancels any that are not listed. Repeating the list is therefore harmless, and a new leader
    /// cancels its predecessor's jobs.
    Jobs {
        /// The jobs, each with the ID under which its outcome is reported.
        jobs: Vec<(JobId, Job)>,
        /// The checkpoints that the store has according to the log. If the store shows none of them
        /// and no newer one, it counts as absent: a job then neither writes to it nor reports a
        /// missing shard as damage.
        in_store: Vec<Step>,
        /// The store's location. It may have changed since the host joined.
        store: Option<String>,
        /// Whether the upload has taken so long that it no longer yields the link to gradients.
        is_upload_late: bool,
    },
    /// Remove these shards from the disk. Nothing else removes a shard's file.
    Remove(Vec<Shard>),
    /// Move these shards, which the log does not know, to a folder where nothing removes them.
    SetAside(Vec<Shard>),
    /// Drop the shards of [`Inventory::in_memory`].
    FreeMemory,
    /// Send the inventory again.
    SendInventory,
    /// Keep the next snapshot of this shard in memory, because a stop needs it and the disk is full or
    /// hangs. Other hosts' disks and the store get it from there.
    SaveToMemory(ShardId),
}

/// Identifies one attempt at a [`Job`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct JobId {
    /// The leader's Raft term, so that two leaders never use the same ID.
    pub term: u64,
    /// Counts the jobs of that leader.
    pub serial: u64,
}

/// Work that takes a while, and whose [`Outcome`] the leader waits for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Job {
    /// Fetch a shard from another host, and write it to this host's disk.
    Copy(Source),
    /// Read this step's shards back from the disk, to find those that are damaged.
    Verify(Step),
    /// Copy a shard from this host's disk or memory to the store.
    Upload {
        /// The shard to upload.
        shard: Shard,
        /// The rate limit, or 0 for none.
        bytes_per_s: u64,
    },
    /// Copy a shard from the store to this host's disk, or into memory if the disk write fails.
    Download {
        /// The shard to download.
        shard: Shard,
        /// The rate limit, or 0 for none.
        bytes_per_s: u64,
    },
    /// Read a shard in the store, and check its checksum. With a checkpoint's first shard, read its
    /// manifest too.
    Scrub {
        /// The shard to read.
        shard: Shard,
        /// The rate limit, or 0 for none.
        bytes_per_s: u64,
    },
    /// Write the manifest, if the store has every shard that it lists. It replaces the manifest of
    /// another checkpoint only if that is among the `retired`.
    Publish {
        /// The manifest to write.
        manifest: Box<Manifest>,
        /// The checkpoints of this step that may be overwritten.
        retired: Vec<CheckpointId>,
        /// The entry of the latest accepted loss, or divergence up to this step. Any other checkpoint
        /// of this step from before it was given up, and is set aside.
        loss: Option<LogId>,
    },
    /// Remove unfinished uploads and `retired` checkpoints from the store, among the steps before
    /// the last of `keep`.
    Sweep {
        /// The steps of the checkpoints that the log lists in the store.
        keep: Vec<Step>,
        /// The checkpoints that the log has retired.
        retired: Vec<CheckpointId>,
    },
    /// Write the run's record to the store.
    Record {
        /// The record to write.
        record: Box<RunRecord>,
        /// Whether it may go to a store that shows nothing of the run.
        is_new_store: bool,
    },
    /// Find out whether the checkpoint that this run began from still exists.
    FindOrigin(Origin),
    /// Find out whether the store still has this manifest, and an object for each of its shards.
    /// Read those that have changed since the manifest was written.
    Confirm(Box<Manifest>),
    /// Remove the unfinished uploads between two steps, which no sweep reaches yet.
    ClearTorn {
        /// The newest checkpoint in the store.
        after: Step,
        /// The checkpoint that is being uploaded.
        before: Step,
    },
}

/// How a [`Job`] ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The job succeeded.
    Done,
    /// The store has the whole object, and its bytes are wrong.
    Damaged(#[serde(deserialize_with = "crate::received_text")] String),
    /// The store is there, but the object is absent or too short. It may still be on its way, as
    /// when the store is being copied back.
    Missing(#[serde(deserialize_with = "crate::received_text")] String),
    /// The store has another checkpoint of this step, which the log does not know.
    Occupied,
    /// The store is absent, did not answer, or refused. That says nothing about any checkpoint.
    StoreFailed(#[serde(deserialize_with = "crate::received_text")] String),
    /// This host's disk or network failed.
    Failed(#[serde(deserialize_with = "crate::received_text")] String),
}

/// What a shard store has on disk. Each inventory replaces the previous one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// The shards that are synced to disk, and were intact when they were last read.
    pub shards: Vec<Shard>,
    /// The shards that this process has made from its own state, the latest for each ID. They tell
    /// the file of a save from others of the same ID.
    pub saved: Vec<Shard>,
    /// The shards whose files were wrong or unreadable when they were last read. They do not count
    /// as copies, but they stay on the disk, and count again if a later read succeeds.
    pub damaged: Vec<Shard>,
    /// Whether the disk may have more intact shards, because a listing or a read has failed in a way
    /// that [shows nothing](crate::ReadFailure::Unknown).
    pub may_have_more: bool,
    /// Shards that could not be written to disk: downloads, and those of [`StorageTask::SaveToMemory`].
    /// Other hosts can fetch them, but they do not count as copies.
    pub in_memory: Vec<Shard>,
    /// The latest [`StorageTask::Jobs`], with the outcomes of those that have ended.
    pub jobs: Vec<(JobId, Option<Outcome>)>,
    /// How many bytes those of them have got through that are long uploads.
    pub uploaded_bytes: Vec<(JobId, u64)>,
    /// Why writes to the disk fail at present, if they do.
    #[serde(default, deserialize_with = "crate::received_option")]
    pub disk_trouble: Option<String>,
    /// The [`Manifest::log_id`]s that the store had when this host last looked. The coordinators
    /// read them too, but may not see the store that the hosts see.
    pub store_log_ids: Vec<LogId>,
}

/// Describes a checkpoint in the store. It is written last, so shards without a manifest are an
/// unfinished upload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The run that saved the checkpoint.
    pub run: RunId,
    /// That run's name.
    pub run_name: String,
    /// The checkpoint of another run that this run started from, if any.
    pub origin: Option<Origin>,
    /// The log entry that made the checkpoint complete. A coordinator whose log lacks that entry
    /// has lost commits. It is no later entry, so that a log can sweep only proof that it agrees
    /// with.
    pub log_id: LogId,
    /// The last step that the checkpoint includes.
    pub step: Step,
    /// How many updates the model has had, those of a continued run included. Earlier releases
    /// left it out.
    pub updates: Option<u64>,
    /// See [`CheckpointId::term`].
    pub saved_in_term: u64,
    /// The run's [`seed`](crate::RunSpec::seed).
    pub seed: u64,
    /// The number of groups in the run.
    pub groups: u32,
    /// The number of hosts in each group.
    pub ranks: u32,
    /// The number of parameters in the whole model.
    pub parameters: u64,
    /// The checkpoint's shards, ordered by rank and then by chunk.
    pub shards: Vec<Shard>,
    /// The step log up to `step`. Each item is the first step of a span, with the groups that took
    /// part in that span.
    pub step_log: Vec<(Step, GroupSet)>,
    /// How many of each group's batches were skipped or made up, up to `step`. Earlier releases left it
    /// empty.
    pub skipped_batches: Vec<u64>,
    /// Empty unless the run has been resized. For each of the groups that it began with, the number
    /// of a batch from which on none had been dealt to any group.
    pub undealt_batches: Vec<u64>,
    /// Empty unless the run has been resized. How many batches each group used before the first
    /// resize, and after each one. That tells which batches before the undealt ones are unused.
    pub used_batches: Vec<Vec<u64>>,
}

impl Manifest {
    /// For each group, the number of the first batch that the run had not come to at `step`.
    pub fn next_batches(&self) -> Vec<u64> {
        if !self.undealt_batches.is_empty() {
            return self.undealt_batches.clone();
        }
        let mut batches = self.skipped_batches.clone();
        batches.resize(self.groups as usize, 0);
        let ends = self.step_log.iter().skip(1).map(|(first, _)| *first).chain([self.step.next()]);
        for ((first, groups), end) in self.step_log.iter().zip(ends) {
            groups.iter().for_each(|group| batches[group.index()] += end.0.saturating_sub(first.0));
        }
        batches
    }

    /// How far the run had come in its data at `step`.
    pub fn data_position(&self) -> DataPosition {
        DataPosition { next_batches: self.next_batches(), used_batches: self.used_batches.clone() }
    }

    /// The [`updates`](Self::updates). If the manifest lacks them, they follow from the rewinds in
    /// the run's record. `None` if that does not have every rewind of the step log.
    pub fn count_updates(&self, record: Option<&RunRecord>) -> Option<u64> {
        self.updates.or_else(|| {
            let rewinds = record.map(|it| it.rewinds.clone()).unwrap_or_default();
            let ends = self.step_log.iter().skip(1).map(|it| it.0).chain([self.step.next()]);
            let spans = self.step_log.iter().zip(ends).filter(|((_, groups), _)| groups.is_empty());
            let mut of_rewinds = spans.flat_map(|((first, _), end)| first.0..end.0);
            let are_known = of_rewinds.all(|step| rewinds.0.iter().any(|it| it.step.0 == step));
            are_known.then(|| self.step.0 - rewinds.unused_steps(self.step))
        })
    }

    /// The identity of the checkpoint that this manifest describes.
    pub fn id(&self) -> CheckpointId {
        CheckpointId { step: self.step, term: self.saved_in_term }
    }
}

/// How far a run has come in its data.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataPosition {
    /// See [`Manifest::next_batches`].
    pub next_batches: Vec<u64>,
    /// See [`Manifest::used_batches`].
    pub used_batches: Vec<Vec<u64>>,
}

/// What a trainer needs beside a checkpoint's state, to go on from that without Spareline.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunProgress {
    /// See [`Manifest::updates`].
    pub updates: u64,
    /// The run's [`seed`](crate::RunSpec::seed).
    pub seed: u64,
    /// Where the data goes on.
    pub data: DataPosition,
}

/// Marks a store as the one that a run uses, from before the run's first checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunRecord {
    /// The run's id, which also names its folder in the store.
    pub run: RunId,
    /// The name from the run's configuration.
    pub run_name: String,
    /// The run whose checkpoint this one started from.
    pub origin: Option<RunId>,
    /// False while `spareline init` is at work. If it is interrupted, the run may never begin.
    pub has_begun: bool,
    /// They show which checkpoints have abandoned weights.
    pub rewinds: Rewinds,
    /// Where the data goes on after each of those. The target's manifest is older than its rewind, so
    /// it lacks the batches that were left out. Earlier releases left this empty.
    #[serde(default)]
    pub positions: Vec<DataPosition>,
    /// They show which checkpoints have weights that the run's log no longer leads to.
    #[serde(default)]
    pub divergences: Vec<Divergence>,
    /// The end of the log that has those, if a leader has written the record. A coordinator whose
    /// log lacks this entry does not lead, and a record never replaces one with a later entry.
    pub log_id: Option<LogId>,
}

impl RunRecord {
    /// The record of a run that has begun.
    pub fn new(run: RunId, spec: &RunSpec) -> Self {
        let origin = spec.origin.as_ref().map(|origin| origin.run);
        Self {
            run,
            run_name: spec.name.clone(),
            origin,
            has_begun: true,
            rewinds: Rewinds::default(),
            positions: Vec::new(),
            divergences: Vec::new(),
            log_id: None,
        }
    }

    /// Where the data goes on after the rewind that took this step.
    pub fn position_after(&self, rewind: Step) -> Option<&DataPosition> {
        self.positions.get(self.rewinds.0.iter().position(|it| it.step == rewind)?)
    }

    /// How often the record has had to change: once for each rewind and each divergence.
    pub fn revision(&self) -> usize {
        self.rewinds.0.len() + self.divergences.len()
    }

    /// Whether the run has gone on from other weights than this checkpoint has.
    pub fn is_diverged(&self, manifest: &Manifest) -> bool {
        self.is_lost(manifest) || self.after(manifest).any(|it| it.step <= manifest.step)
    }

    /// Whether `accept-loss` has given up this checkpoint. Its step does not show that, because the
    /// log that was kept may have passed the lost steps again before the loss was noticed.
    pub fn is_lost(&self, manifest: &Manifest) -> bool {
        self.after(manifest).any(|it| it.is_loss && !it.kept.contains(&manifest.id()))
    }

    fn after(&self, manifest: &Manifest) -> impl Iterator<Item = &Divergence> {
        self.divergences.iter().filter(move |it| manifest.log_id < it.log_id)
    }
}

/// From some step on, the run has other weights than it once had. Either `accept-loss` gave up the
/// log's end, or a replay of an earlier release reached another state and went on from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Divergence {
    /// The first step that was found to differ, or was given up.
    pub step: Step,
    /// The entry that accepted it. Checkpoints that were completed later have the new weights.
    pub log_id: LogId,
    /// Whether `accept-loss` is the cause.
    #[serde(default)]
    pub is_loss: bool,
    /// If so, the checkpoints that the log still listed. All other earlier ones were given up.
    #[serde(default)]
    pub kept: Vec<CheckpointId>,
}
