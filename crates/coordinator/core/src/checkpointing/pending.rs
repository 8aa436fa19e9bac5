//! The state of the saves, the upload and the search for a checkpoint that are in progress.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use spareline_protocol::{
    CheckpointCommand, Digest, HostId, Incarnation, Now, Shard, ShardId, Step, StorageTask,
};

use crate::run_state::Tier;

pub struct Save {
    pub step: Step,
    pub pieces: Vec<PendingShard>,
    pub began: Now,
    pub half_took: Option<Duration>,
    pub digests: Option<Vec<Digest>>,
    /// Whether the save is late. It then no longer blocks the next save, but may still finish
    /// first.
    pub late: bool,
    /// Whether a stop has begun to wait for it.
    pub is_for_stop: bool,
}

pub struct PendingShard {
    pub id: ShardId,
    pub writer: HostId,
    pub incarnation: Incarnation,
    pub shard: Option<Shard>,
    /// When the writer first reported it.
    pub written_at: Option<Now>,
    /// A disk error that the writer has reported since the save began, even if it has recovered
    /// since.
    pub disk_error: Option<&'static str>,
    /// Whether some host has been told to make the second copy.
    pub was_copy_tried: bool,
    /// Whether the writer keeps it in memory, because its disk fails.
    pub is_for_memory: bool,
    /// The host that writes the shard too, because the first is late, and since when.
    pub second_writer: Option<(HostId, Incarnation, Now)>,
}

impl PendingShard {
    pub fn new(id: ShardId, writer: HostId, incarnation: Incarnation) -> Self {
        let (shard, written_at, disk_error, second_writer) = (None, None, None, None);
        Self {
            id,
            writer,
            incarnation,
            shard,
            written_at,
            disk_error,
            was_copy_tried: false,
            is_for_memory: false,
            second_writer,
        }
    }

    /// What the writer is told.
    pub fn commands(&self) -> impl Iterator<Item = (HostId, CheckpointCommand)> {
        let to_memory = CheckpointCommand::StorageTask(StorageTask::SaveToMemory(self.id));
        let commands = self.is_for_memory.then_some(to_memory).into_iter();
        commands.chain([CheckpointCommand::Save(self.id)]).map(|it| (self.writer, it))
    }
}

impl Save {
    pub fn on_disk_error(&mut self, host: HostId, what: &'static str) {
        let own = self.pieces.iter_mut().filter(|it| it.writer == host && !it.is_for_memory);
        own.for_each(|piece| piece.disk_error = Some(what));
    }

    /// The commands that hosts may have missed while they had no session.
    pub fn open_commands(&self) -> impl Iterator<Item = (HostId, CheckpointCommand)> {
        let unwritten = self.pieces.iter().filter(|piece| piece.shard.is_none());
        unwritten.flat_map(PendingShard::commands)
    }
}

pub struct Upload {
    pub step: Step,
    pub began: Now,
    pub sent: BTreeSet<ShardId>,
    /// When the store first and last refused a shard, unless it has taken one since.
    pub refused: Option<(Now, Now)>,
    /// Whether it has refused one since a read for the scrub last ended.
    pub is_scrubs_turn: bool,
    /// Whether it has refused one since a host was last told to remove torn uploads.
    pub wants_room: bool,
}

/// The result of looking for a checkpoint that hosts can load. It may depend on jobs, so
/// the manager must be polled while it is undecided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Choice {
    /// Live hosts have a verified copy of every shard of this checkpoint.
    Usable(Step),
    /// Shards are being read, or are worth waiting for.
    Undecided,
    /// No checkpoint in question can be loaded at present.
    Nothing,
}

/// The state of looking for a checkpoint that hosts can load.
#[derive(Default)]
pub struct Search {
    pub began: Now,
    pub last_asked: Now,
    pub purpose: Purpose,
    /// The holders that have verified a checkpoint, or are doing so.
    pub verified: BTreeSet<(Step, HostId)>,
    /// The checkpoint that has been found, or that will be if it proves readable.
    pub candidate: Option<Step>,
    pub wait: Option<ShardWait>,
    /// When a host last looked for the run's origin, and why it cannot be loaded, if it cannot.
    pub origin: Option<(Now, Result<(), String>)>,
}

/// Why the leader looks for a checkpoint.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Purpose {
    /// The run cannot go on without one. Only such a search waits for absent hosts or the store.
    #[default]
    Restore,
    /// The run has a state in every lane, and a checkpoint would only save it time.
    Shortcut,
    Rewind,
}

/// The store was there, and a shard was not or had the wrong bytes.
#[derive(Clone, Copy)]
pub struct BadRead {
    pub since: Now,
    /// When the shard was last tried.
    pub last: Now,
    pub is_damaged: bool,
}

/// A reading of the checkpoints in whose favour retention would delete others from the store.
#[derive(Default)]
pub struct Scrub {
    /// In ascending order.
    pub steps: Vec<Step>,
    pub unread: BTreeSet<Shard>,
    /// The shards that one read has found missing or damaged.
    pub doubted: BTreeSet<ShardId>,
    pub began: Now,
    /// A shard whose read has shown nothing, with the warning. No other is tried until it has been read.
    pub trouble: Option<(Shard, String)>,
    pub retry_at: Now,
    /// Whether it goes before the next upload.
    pub is_urgent: bool,
    /// Whether a stop no longer waits for it.
    pub is_long: bool,
}

/// What the store has said of a checkpoint that the log does not list there.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SoughtUpload {
    AskedAt(Now),
    /// The store has failed, and is asked again.
    Unknown,
    Absent,
}

/// A restore is waiting for shards from a store that is absent or failing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardWait {
    /// The checkpoint that the shards belong to.
    pub step: Step,
    /// The older checkpoint that is restored instead if the wait runs out.
    pub fallback: Step,
    /// How long the wait may still last, or `None` if it has no limit.
    pub time_left: Option<Duration>,
}

/// When a checkpoint last got further towards a tier than it had been. Writing the same shards
/// again does not count, so a stop cannot wait for ever on a disk or a store that loses them.
#[derive(Default)]
pub struct SaveProgress {
    /// For each tier, the most shards that each recent checkpoint has had there.
    furthest: BTreeMap<Tier, BTreeMap<Step, usize>>,
    /// The most bytes that any upload has sent of each shard of one checkpoint.
    uploaded_bytes: BTreeMap<ShardId, u64>,
    pub at: Now,
    /// How many shards, and reported parts of shards, all of that progress comes to.
    pub shards: usize,
}

impl SaveProgress {
    const STEPS_MAX: usize = 64;

    pub fn note(&mut self, now: Now, tier: Tier, step: Step, shards: usize) {
        let furthest = self.furthest.entry(tier).or_default();
        if furthest.get(&step).is_none_or(|&before| shards > before) {
            if furthest.len() == Self::STEPS_MAX {
                furthest.pop_first();
            }
            self.shards += shards - furthest.insert(step, shards).unwrap_or(0);
            self.at = now;
        }
    }

    /// Returns whether that is progress. An upload that fails again and again makes none.
    pub fn note_bytes(&mut self, now: Now, id: ShardId, bytes: u64) -> bool {
        if self.uploaded_bytes.keys().next().is_some_and(|it| it.step != id.step) {
            self.uploaded_bytes.clear();
        }
        let furthest = self.uploaded_bytes.entry(id).or_default();
        let is_further = bytes > *furthest;
        if is_further {
            (*furthest, self.at, self.shards) = (bytes, now, self.shards + 1);
        }
        is_further
    }

    /// A shard has been read back for a command, which happens once for each.
    pub fn note_read(&mut self, now: Now) {
        (self.at, self.shards) = (now, self.shards + 1);
    }

    pub fn forget(&mut self, tier: Tier, step: Step) {
        self.uploaded_bytes.retain(|it, _| it.step != step);
        self.furthest.entry(tier).or_default().remove(&step);
    }
}

/// What is known of the shards on hosts that are leaving.
#[derive(Default)]
pub struct Departures {
    pub next_pass_at: Now,
    /// Since when every pass has found shards that are still being copied.
    pub copying_since: Option<Now>,
    /// The shards of which no host that stays could take another copy at the last pass.
    pub without_taker: BTreeSet<Shard>,
}
