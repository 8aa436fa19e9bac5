//! What the judge remembers of a run. The checks that use it are in `checker`.

pub mod branches;
pub mod log;
pub mod replay;
pub mod verdict;

use std::collections::{BTreeMap, BTreeSet};

use spareline_protocol::{Digest, Generation, LogId, RestoreId, Shard, Slot, Step};

use crate::{
    record::{
        log::LogRecord,
        replay::Replay,
        verdict::{Breach, Counts},
    },
    shape::Shape,
    state::process::Node,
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
    pub replay: Replay,
    /// The latest entry that any coordinator has applied, and the process that applied it first.
    pub latest: (LogId, Option<u64>),
    /// The step that the hosts' state is at.
    pub position: Step,
    pub restore: RestoreId,
    pub settled_by: LogId,
    pub votes: BTreeMap<(Generation, Step, Slot), Digest>,
    pub checkpoints: BTreeMap<Step, Vec<Shard>>,
    /// Checkpoints that a crash has at some time left without any copy of a shard.
    pub lost_checkpoints: BTreeSet<Step>,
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
    pub has_seen_nans: bool,

    /// How many of the last steps have had every group.
    pub full_steps: u64,
    /// Counts elections, resyncs and changes in the log. Faults are often timed just after one.
    pub moments: u64,
    pub last_mentioned: Option<Node>,
    pub restarts_exits: bool,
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
