//! Checks what nodes do against the promises, by a replay of the log that is the judge's own.

mod branches;
mod checkpoints;
mod conduct;
mod log;
mod steps;
mod store;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    ops::AddAssign,
};

use spareline_core::ledger::{CatalogChange, Change};
use spareline_protocol::{Digest, Epoch, Mark, RestoreId, Shard, Slot, Step};

use self::{log::LogRecord, steps::Replay, store::StoreRecord};
use crate::{Fault, Node, Shape, Time, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// No committed entry is lost while at most `bad_disks_max` disks are bad at a time.
    Commit,
    /// A log that is shown to be behind is not led from, and a run does not begin twice.
    Veto,
    /// What the log has lost is neither erased from a coordinator's disk nor swept from the store.
    Erased,
    /// The first promise: a step commits once, and parameters equal a replay of the log.
    Log,
    /// The second: two copies of every shard, and restores from the newest checkpoint.
    Checkpoint,
    /// The third: the loss of one group costs under 30 s, and no rollback.
    OneGroup,
    /// The fourth: only a host with the current state contributes.
    Fence,
    /// The fifth: no step without a quorum of groups and a majority of coordinators.
    Quorum,
    /// No restore while every slice has a live copy in reach.
    NeedlessRestore,
    /// No host is blamed, and no run is given up, without a fault.
    NeedlessBlame,
    /// A drain with a spare at hand costs no step and no group.
    Drain,
    /// A healed cluster returns to full strength, and saves.
    Progress,
    /// Queues, logs and disks stay small, and nothing spins.
    Bounds,
    /// A host keeps its side of the trainer's contract.
    Trainer,
    /// No decision depends on a wall clock.
    WallClock,
    /// An assertion failed.
    Panic,
}

impl Rule {
    /// Whether the rule is still checked once a run that was over budget has lost entries. The
    /// other rules compare with a single history, which the run then no longer has.
    fn outlasts_a_fork(self) -> bool {
        use Rule::*;
        matches!(self, Commit | Veto | Erased | Log | Progress | Bounds | Trainer)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Breach {
    pub rule: Rule,
    pub at: Time,
    pub what: String,
}

impl fmt::Display for Breach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} at {:.3} s: {}", self.rule, self.at.as_secs_f64(), self.what)
    }
}

/// What happened, to show that the checks had something to check.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    pub simulated: Time,
    pub events: u64,
    pub faults: u64,
    pub steps: u64,
    pub replayed_steps: u64,
    pub fences: u64,
    pub resyncs: u64,
    pub restores: u64,
    pub checkpoints: u64,
    pub elections: u64,
    /// Runs in which more disks were bad at once than the run is promised to survive.
    pub runs_over_budget: u64,
    /// How often such a run then lost entries of which its leader had been shown no proof.
    pub losses_over_budget: u64,
    /// Of the time of every event. Two runs that differ at all differ in this.
    pub fingerprint: u64,
}

impl AddAssign for Counts {
    fn add_assign(&mut self, other: Self) {
        self.simulated += other.simulated;
        self.events += other.events;
        self.faults += other.faults;
        self.steps += other.steps;
        self.replayed_steps += other.replayed_steps;
        self.fences += other.fences;
        self.resyncs += other.resyncs;
        self.restores += other.restores;
        self.checkpoints += other.checkpoints;
        self.elections += other.elections;
        self.runs_over_budget += other.runs_over_budget;
        self.losses_over_budget += other.losses_over_budget;
        self.fingerprint ^= other.fingerprint;
    }
}

/// What the faults that are being inflicted may cost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Expect {
    #[default]
    Anything,
    NoRollback,
    NoLoss,
}

#[derive(Default)]
pub struct Judge {
    pub expect: Expect,
    pub counts: Counts,
    breach: Option<Breach>,
    pub log: LogRecord,
    pub store: StoreRecord,
    replay: Replay,
    /// The latest entry that any coordinator has applied, and the life of the first that did.
    latest: (Mark, Option<u64>),
    /// The step that the hosts' state is at.
    position: Step,
    restore: RestoreId,
    settled_by: Mark,
    votes: BTreeMap<(Epoch, Step, Slot), Digest>,
    checkpoints: BTreeMap<Step, Vec<Shard>>,
    /// Checkpoints that a crash has at some time left without any copy of a shard.
    lost_checkpoints: BTreeSet<Step>,
    /// A shard whose copies are all in one rank or domain, and since when.
    crowded: Option<(Shard, Time)>,
    /// Shards that a host has made durable, and has not been told to remove.
    pub copies: BTreeSet<(Shard, Node)>,

    /// When a fault last began or ended.
    troubled_at: Option<Time>,
    store_troubled_at: Option<Time>,
    elected_at: Time,
    /// How many steps have had every group since a host died or lost its state to a fault.
    pub steps_since_loss: u64,
    has_seen_nans: bool,

    /// How many of the last steps have had every group.
    pub full_steps: u64,
    /// Counts the things that make a good moment for a fault.
    pub moments: u64,
    pub last_mentioned: Option<Node>,
    pub restarts_exits: bool,
    /// Whether random faults may make more disks bad than the run is promised to survive.
    pub may_exceed_budget: bool,
}

impl Judge {
    pub fn new(shape: &Shape) -> Self {
        Self { replay: Replay::new(shape), ..Self::default() }
    }

    pub fn committed(&self) -> Step {
        self.replay.last()
    }
}

impl World {
    pub(crate) fn breach(&mut self, rule: Rule, what: String) {
        if rule.outlasts_a_fork() || !self.judge.log.has_forked() {
            self.judge.breach.get_or_insert(Breach { rule, at: self.now, what });
        }
    }

    pub(crate) fn verdict(&self) -> Result<(), Breach> {
        self.judge.breach.clone().map_or(Ok(()), Err)
    }

    /// The last step that any coordinator has seen committed.
    pub fn committed(&self) -> Step {
        self.judge.committed()
    }

    /// A fault begins or ends.
    pub(crate) fn judge_fault(&mut self, fault: &Fault) {
        self.judge.troubled_at = Some(self.now);
        fault.victims().into_iter().for_each(|node| self.processes[node.0].calm_since = self.now);
        match *fault {
            Fault::StoreDown | Fault::StoreAbsent => self.judge.store_troubled_at = Some(self.now),
            Fault::Flip(_) | Fault::Flaky(_) => self.judge.steps_since_loss = 0,
            Fault::Nan(_) => self.judge.has_seen_nans = true,
            _ => {}
        }
    }

    pub(crate) fn judge_election(&mut self, node: Node) {
        self.trace_story(|_| "a new leader takes office".into());
        self.trace_event(|world| format!("{} leads", world.name(node)));
        self.judge.elected_at = self.now;
        self.judge.counts.elections += 1;
        self.judge.moments += 1;
    }

    /// Every coordinator reports every change, and some again after a restart.
    pub(crate) fn judge_change(&mut self, by: Node, mark: Mark, change: &Change) {
        self.judge_entry(mark, change);
        if let Change::Committed { step, groups, .. } = change
            && self.judge.log.is_replayed(mark)
        {
            self.judge_commit(mark, *step, groups);
        }
        let (life, (latest, first)) = (self.process(by).life, self.judge.latest);
        if mark < latest || mark == latest && life != first {
            return;
        }
        self.judge.latest = (mark, life);
        self.trace_change(by, change);
        if self.judge.log.has_forked() {
            return;
        }
        self.judge.moments += 1;
        match *change {
            Change::Committed { step, .. } | Change::Replayed { step } => {
                self.judge_spread();
                self.judge_round(by, mark, step);
                self.judge_catalog(by);
            }
            Change::Roster { ref left, .. } => self.judge_roster(mark, left),
            Change::Fault { fault, .. } => self.judge_blame(by, fault),
            Change::Restore { id, step } => {
                self.judge_restore(step);
                (self.judge.restore, self.judge.position) = (id, step);
            }
            Change::Catalog(CatalogChange::Complete { step, ref shards }) => {
                self.judge_holders(by, mark, shards);
                self.judge_checkpoint(step, shards.iter().map(|placed| placed.shard).collect());
            }
            Change::Catalog(CatalogChange::Durable { step }) => self.judge_durable(step),
            Change::Seated { host, .. } | Change::Understudy { host, .. } => {
                self.judge.last_mentioned = self.named(&self.host_name(by, host));
            }
            Change::Diverged { step } => {
                self.breach(Rule::Log, format!("the replay of step {step} diverged"));
            }
            _ => {}
        }
    }
}
