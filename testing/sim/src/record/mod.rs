//! What the checker remembers of a run. The checks that use it are in `checker`.

pub mod branches;
pub mod log;
pub mod replay;
pub mod verdict;

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use spareline_protocol::{Generation, GroupId, LogId, RestoreId, Shard, Slot, Step, Vote};

use crate::{
    record::{
        log::LogRecord,
        replay::Replay,
        verdict::{Breach, Counts},
    },
    shape::Shape,
    state::{fault::Flaw, node::Node},
    time::Time,
};

/// The most that the current faults are allowed to cost the run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Expect {
    #[default]
    Anything,
    NoRollback,
    NoLoss,
}

#[derive(Default)]
pub struct Checker {
    pub expect: Expect,
    pub counts: Counts,
    pub breach: Option<Breach>,
    pub log: LogRecord,
    pub store: StoreRecord,
    /// The replay of the branch that the run is on.
    pub replay: Replay,
    /// The replays of the branches that the run has left, by their last entry.
    pub lost_replays: BTreeMap<LogId, Replay>,
    /// What the record said after each committed entry, on all branches.
    pub bookmarks: BTreeMap<LogId, Bookmark>,
    /// The latest entry that any coordinator has applied, and the process that applied it first.
    pub latest: (LogId, Option<u64>),
    /// The step that the hosts' state is at.
    pub position: Step,
    pub restore: RestoreId,
    pub settled_by: LogId,
    pub votes: BTreeMap<(Generation, Step, Slot), Vote>,
    /// A script's request to stop no longer counts if it was made in this step or before, because
    /// the run has finished there once, or has gone past it and is replaying.
    pub stops_outdated_until: Step,
    pub checkpoints: Rc<BTreeMap<Step, Vec<Shard>>>,
    /// Checkpoints that a crash has at some time left without any copy of a shard.
    pub lost_checkpoints: BTreeSet<Step>,
    /// When a host last wrote a shard of each step.
    pub written_at: BTreeMap<Step, Time>,
    /// A shard whose copies are all in one rank or domain, and since when.
    pub crowded: Option<(Shard, Time)>,
    /// Shards that a host has made durable, and has not been told to remove.
    pub copies: BTreeSet<(Shard, Node)>,

    /// When a fault last began or ended.
    pub troubled_at: Option<Time>,
    pub store_troubled_at: Option<Time>,
    pub elected_at: Time,
    /// How many steps have had every group since a host died or lost its state to a fault.
    pub steps_since_loss: u64,
    /// How many times a host has begun or ceased to compute wrongly.
    pub arithmetic_faults: u64,
    /// Whether a coordinator was ever configured with another `min_groups`.
    pub has_lowered_quorum: bool,
    /// The bad batches, by group and batch number.
    pub flaws: BTreeMap<(GroupId, u64), Flaw>,
    /// The latest entry with which the leader reviewed the gradients of a step.
    pub reviewed_by: LogId,
    /// The steps that a nondeterministic trainer has computed again, with another result. A host
    /// may hold the wrong state after such a step, but no further step may be settled on top of it.
    pub miscomputed_steps: BTreeSet<Step>,

    /// How many of the last steps have had every group.
    pub full_steps: u64,
    /// Counts elections, resyncs and changes in the log. Faults are often timed just after one.
    pub moments: u64,
    pub last_mentioned: Option<Node>,
    pub restarts_exits: bool,
    /// Whether an operator has begun to change the plan of the run.
    pub changes_plan: bool,
    /// The entry of the latest rewind.
    pub rewound_by: LogId,
    /// Whether random faults may make more disks bad than the run is promised to survive.
    pub may_exceed_budget: bool,
}

impl Checker {
    pub fn new(shape: &Shape) -> Self {
        Self { replay: Replay::new(shape), ..Self::default() }
    }

    pub fn committed(&self) -> Step {
        self.replay.last()
    }

    /// The replay by which to check a host that has heard the log up to this entry.
    pub fn replay_of(&self, heard: LogId) -> &Replay {
        let lost = self.log.nearest_tip(heard).and_then(|tip| self.lost_replays.get(&tip));
        lost.unwrap_or(&self.replay)
    }

    pub fn add_bookmark(&mut self, log_id: LogId) {
        let Self { position, restore, stops_outdated_until, .. } = *self;
        let checkpoints = self.checkpoints.clone();
        self.bookmarks
            .insert(log_id, Bookmark { position, restore, stops_outdated_until, checkpoints });
    }

    /// Makes the record that of the branch which `next` continues, as it was where `next` leaves
    /// it. Returns how many steps that takes back.
    pub fn switch_to_branch_of(&mut self, next: LogId) -> usize {
        let tip = self.log.nearest_tip(next).unwrap_or_default();
        let (fork, replay) = (self.log.branches.common(tip, next), self.replay_of(tip).clone());
        let left = std::mem::replace(&mut self.replay, replay);
        self.lost_replays.extend(self.log.tips.last().map(|&current| (current, left)));
        let mut bookmarks = self.bookmarks.range(..=fork).rev();
        let found = bookmarks.find(|&(&log_id, _)| self.log.branches.holds(fork, log_id));
        Bookmark {
            position: self.position,
            restore: self.restore,
            stops_outdated_until: self.stops_outdated_until,
            checkpoints: self.checkpoints,
        } = found.map(|(_, bookmark)| bookmark.clone()).unwrap_or_default();
        // The branch that was left may have swept the checkpoint that this one knows as durable.
        self.store.durable = None;
        self.replay.rewind_to(fork)
    }
}

/// The part of the record that follows from the log, and must go back when the log does.
#[derive(Clone, Default)]
pub struct Bookmark {
    position: Step,
    restore: RestoreId,
    stops_outdated_until: Step,
    checkpoints: Rc<BTreeMap<Step, Vec<Shard>>>,
}

#[derive(Default)]
pub struct StoreRecord {
    /// For each manifest in the store, the log entry that it was made from.
    pub manifests: BTreeMap<Step, LogId>,
    /// The newest checkpoint that the log has called durable, unless a fault has damaged it since.
    pub durable: Option<Step>,
    /// The manifests that a fault has deleted.
    pub deleted: BTreeSet<Step>,
}
