//! What the checker remembers of a run. The checks that use it are in `checker`.

pub mod branches;
pub mod deck;
pub mod ledger;
pub mod log;
pub mod orders;
pub mod replay;
pub mod verdict;

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use spareline_protocol::{
    Divergence, Generation, GroupId, GroupSet, LogId, RestoreId, Shard, Slot, Step, StoredSum,
    SumFile, Vote,
};

use crate::{
    record::{
        ledger::Ledger,
        log::LogRecord,
        orders::Orders,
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

/// What has become of the work after one step.
#[derive(Default)]
pub struct FollowUps {
    pub begun: Vec<spareline_protocol::Slot>,
    pub finished: Vec<spareline_protocol::Slot>,
    pub handovers: u32,
    /// The log has let the run go on without it, for a reason that the rule allows.
    pub is_waived: bool,
    /// The slots whose hook has begun the main group's work, and those that have finished it.
    pub hook_begun: Vec<spareline_protocol::Slot>,
    pub hook_finished: Vec<spareline_protocol::Slot>,
    /// Whether a rank of a joint update has taken that work or left it out, by group and version.
    pub joint_answers: BTreeMap<(spareline_protocol::GroupId, u64), bool>,
    /// The job will fail for that work.
    pub is_hook_named: bool,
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
    pub latest_proposer: Option<Node>,
    pub elected_at: Time,
    /// The step that the hosts' state is at.
    pub position: Step,
    pub restore: RestoreId,
    /// When the latest restore was proposed.
    pub restored_at: Time,
    pub generation: Generation,
    pub participants: GroupSet,
    pub settled_by: LogId,
    /// The first step that this entry has settled, which is the one that hosts have voted for.
    pub voted_step: Step,
    pub votes: BTreeMap<(Generation, Step, Slot), Vote>,
    /// A script's request to stop no longer counts if it was made in this step or before, because
    /// the run has finished there once, or has gone past it and is replaying.
    pub stops_outdated_until: Step,
    /// The steps in which some script has called `run.stop()`.
    pub asked_stops: BTreeSet<Step>,
    pub follow_ups: BTreeMap<Step, FollowUps>,
    /// The step at which the run has finished, until an operator resumes it.
    pub finished_at: Option<Step>,
    /// The last step that may commit, now that such a call has returned.
    pub last_step_allowed: Option<Step>,
    pub rollbacks: Rollbacks,
    /// The steps at which the run has stopped.
    pub stops: BTreeSet<Step>,
    /// The run has ended, and no group has taken up work since.
    pub has_ended: bool,
    /// A replay has halted the run, and nobody has resumed it yet.
    pub is_halted: bool,
    /// A staged test halts the run for its script.
    pub expects_halt: bool,

    pub ledger: Rc<Ledger>,
    pub orders: Orders,
    /// The sums that were reported as stored.
    pub sums: BTreeMap<Step, StoredSum>,
    /// The shards that a host has made durable and has not been told to remove, each with the time
    /// since which the host has had it. A fault that destroys one leaves it here.
    pub copies: BTreeMap<(Shard, Node), Time>,
    /// The same for the files of stored sums.
    pub sum_copies: BTreeSet<(SumFile, Node)>,
    /// The snapshots that a host has kept in memory for want of a disk, and has not freed.
    pub in_memory: BTreeSet<(Shard, Node)>,
    /// When a checkpoint was last listed with two hosts for each shard.
    pub paired_at: Time,
    /// The files that some host has synced.
    pub synced_sums: BTreeSet<SumFile>,
    /// The files that a disk has refused or been late with, each with a step that this has affected.
    pub failed_sums: BTreeSet<(Step, SumFile)>,
    /// A shard whose copies are all in one rank or domain, and since when.
    pub crowded: Option<(Shard, Time)>,
    /// The processes that have got SIGTERM.
    pub terminated: BTreeSet<u64>,
    /// When the latest of those had its first.
    pub terminated_at: Option<Time>,
    /// The processes that were told to exit.
    pub dismissed: BTreeSet<Option<u64>>,

    /// When a fault last began or ended.
    pub troubled_at: Option<Time>,
    pub store_troubled_at: Option<Time>,
    /// When each shard last came into the store.
    pub uploaded_at: BTreeMap<Shard, Time>,
    /// When a host last found its copy of each shard damaged.
    pub found_damaged_at: BTreeMap<Shard, Time>,
    /// The shards of which a read from the store has gone wrong.
    pub misread: BTreeSet<Shard>,
    /// How many steps have had every group since a host died or lost its state to a fault.
    pub steps_since_loss: u64,
    /// How many times a host has begun or ceased to compute wrongly.
    pub arithmetic_faults: u64,
    /// How many steps have been committed or replayed since then.
    pub steps_since_arithmetic_fault: u64,
    /// The log has a halt for bad data that a fault explains.
    pub has_halted_for_data: bool,
    /// When each host was last refused after a loss of log entries.
    pub sent_away_at: BTreeMap<Node, Time>,
    /// Whether a coordinator was ever configured with another `min_groups`.
    pub has_lowered_quorum: bool,
    /// The bad batches, by their position in the data.
    pub flaws: BTreeMap<u64, Flaw>,
    /// How much longer than usual some batches take, by their position in the data.
    pub long_batches: BTreeMap<u64, Duration>,
    /// When the latest pass over one of those ends.
    pub long_pass_until: Option<Time>,
    /// The hosts that a test has made slow, and that may be blamed for that.
    pub slow_machines: BTreeSet<Node>,
    /// The steps whose update a fault spoils on some host. That host may hold the wrong state, but no
    /// further step may be settled on top of it.
    pub bad_updates: BTreeSet<Step>,
    /// The latest entry with which the leader reviewed the gradients of a step.
    pub reviewed_by: LogId,
    /// The latest entry that has dropped a step for its loss.
    pub spike_skipped_by: LogId,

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
    /// The entry and the target of every rewind, on any branch.
    pub rewinds: Vec<(LogId, Step)>,
    /// Whether random faults may make more disks bad than the run is promised to survive.
    pub may_exceed_budget: bool,
}

impl Checker {
    pub fn new(shape: &Shape) -> Self {
        Self { replay: Replay::new(shape), ..Self::default() }
    }

    /// Whether the group's next batch gives no gradient on any host.
    pub fn batch_fails(&self, group: GroupId, batch: u64) -> bool {
        self.flaws.get(&self.replay.position_of(group, batch)).is_some_and(|it| {
            !matches!(it, Flaw::LossSpike | Flaw::Outlier | Flaw::FirstOfOutliers | Flaw::Overflows)
        })
    }

    pub fn next_sum_overflows(&self) -> bool {
        self.participants.iter().any(|it| self.next_flaw(it) == Some(Flaw::Overflows))
    }

    fn next_flaw(&self, group: GroupId) -> Option<Flaw> {
        self.flaws.get(&self.replay.position(self.replay.part(group, 0))).copied()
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
        let ledger = self.ledger.clone();
        self.bookmarks.insert(log_id, Bookmark { position, restore, stops_outdated_until, ledger });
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
            ledger: self.ledger,
        } = found.map(|(_, bookmark)| bookmark.clone()).unwrap_or_default();
        self.last_step_allowed = None;
        self.replay.rewind_to(fork)
    }
}

/// What decides whether a rollback is allowed.
#[derive(Default)]
pub struct Rollbacks {
    /// An operator has ordered one since the last commit.
    pub is_ordered: bool,
    /// When a replay first came to a step that it could not reach, since the last commit.
    pub blocked_at: Option<Time>,
    /// The latest step that an operator was told is saved.
    pub confirmed: Step,
    /// The count of updates that each rollback has gone back from.
    pub reached: Vec<u64>,
}

/// The part of the record that follows from the log, and must go back when the log does.
#[derive(Clone, Default)]
pub struct Bookmark {
    position: Step,
    restore: RestoreId,
    stops_outdated_until: Step,
    ledger: Rc<Ledger>,
}

#[derive(Default)]
pub struct StoreRecord {
    /// For each manifest in the store, the log entry that it was made from.
    pub manifests: BTreeMap<Step, LogId>,
    /// How many rewinds the run's record has. `export` knows of no others.
    pub rewinds: usize,
    /// The latest accepted loss in that record.
    pub loss: Option<Divergence>,
    /// The log entry that the record was made from.
    pub log_id: Option<LogId>,
    /// The manifests that a fault has deleted.
    pub deleted: BTreeSet<Step>,
}
