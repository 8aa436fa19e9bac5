//! The outcome of a seed: the rule that it broke, or counts of what happened.

use std::{fmt, ops::AddAssign};

use crate::time::Time;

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
    /// Only a fault destroys what an operator was told is kept.
    Confirmed,
    /// A run rolls back only what it cannot replay, after its wait and within its bounds. Noise alone
    /// halts no replay.
    Rollback,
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
    /// Ranks that must share a machine or a domain do.
    Blocks,
    /// A drain with a spare at hand costs no step and no group.
    Drain,
    /// No further step commits once `run.stop()` has returned or a vote carries the request, and
    /// nothing else finishes a run.
    Stop,
    /// The last step is in the store before a pre-empted job is killed.
    Preemption,
    /// No step commits before a group has finished what follows the step before it.
    Owed,
    /// No restart undoes a hold, a stop, a finish or a halt.
    Restart,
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
    /// The replayed steps that applied a stored sum.
    pub loaded_steps: u64,
    pub fences: u64,
    pub resyncs: u64,
    /// Those of them that came over the trainers' own network.
    pub transfers: u64,
    pub restores: u64,
    pub checkpoints: u64,
    pub rewinds: u64,
    /// How often a replay has had to skip the steps that a rewind abandoned.
    pub abandoned_skips: u64,
    pub resizes: u64,
    pub settings_changes: u64,
    pub pins: u64,
    /// Machines that were taken away after a drain.
    pub drains: u64,
    /// Pre-emptions under faults, after which the store had to have the last step.
    pub preemptions: u64,
    /// Replays that came to another result than the log has, and halted.
    pub halts: u64,
    pub rollbacks: u64,
    /// Those of them that an operator had ordered.
    pub ordered_rollbacks: u64,
    pub redone_steps: u64,
    pub elections: u64,
    /// Runs in which several ranks had to share a machine.
    pub runs_with_blocks: u64,
    /// Runs in which more disks were bad at once than the run is promised to survive.
    pub runs_over_budget: u64,
    /// How often such a run then lost entries, either undetectably or through `accept-loss`.
    pub losses_over_budget: u64,
    /// A hash of the time of every event, which shows whether two runs took the same course.
    pub fingerprint: u64,
}

impl AddAssign for Counts {
    fn add_assign(&mut self, other: Self) {
        self.simulated += other.simulated;
        self.events += other.events;
        self.faults += other.faults;
        self.steps += other.steps;
        self.replayed_steps += other.replayed_steps;
        self.loaded_steps += other.loaded_steps;
        self.fences += other.fences;
        self.resyncs += other.resyncs;
        self.transfers += other.transfers;
        self.restores += other.restores;
        self.checkpoints += other.checkpoints;
        self.rewinds += other.rewinds;
        self.abandoned_skips += other.abandoned_skips;
        self.resizes += other.resizes;
        self.settings_changes += other.settings_changes;
        self.pins += other.pins;
        self.drains += other.drains;
        self.preemptions += other.preemptions;
        self.halts += other.halts;
        self.rollbacks += other.rollbacks;
        self.ordered_rollbacks += other.ordered_rollbacks;
        self.redone_steps += other.redone_steps;
        self.elections += other.elections;
        self.runs_with_blocks += other.runs_with_blocks;
        self.runs_over_budget += other.runs_over_budget;
        self.losses_over_budget += other.losses_over_budget;
        self.fingerprint ^= other.fingerprint;
    }
}
