//! The log's record of which steps have a stored sum, and of how a replay has used those sums.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use spareline_protocol::{Generation, Step, StepRecord, StoredLane, StoredSum};

/// While no checkpoint completes, the sums of older steps than this are retired anyway.
const STEPS_MAX: u64 = 10_000;

/// The stored sums that a replay may use.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StoredSums {
    /// Each sum with its squared norm, which gradient clipping needs again in a replay.
    steps: BTreeMap<Step, (StoredSum, f64)>,
    /// The sums of the steps up to this one are no longer needed.
    retired: Step,
    /// The latest steps that this replay computes again although they have a stored sum.
    recomputed: BTreeSet<Step>,
    recomputation: Recomputation,
}

/// What the run has learnt about computing a step again when its stored sum is out of reach.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recomputation {
    /// It has never given another state than the log has, so waiting for a sum would be a waste.
    #[default]
    Exact,
    /// It has just given another state. The run is paused until it has restored once more.
    Diverged,
    /// It has given another state before, so a replay waits for the hosts that may have the sum.
    Inexact,
}

/// Says that every stripe of one round's sum has been written to at least one disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WrittenSum {
    /// The step of the round.
    pub step: Step,
    /// The generation of the round.
    pub generation: Generation,
    /// One entry for each rank.
    pub lanes: Vec<StoredLane>,
}

impl StoredSums {
    /// The stored sum of a step, if it has one.
    pub fn get(&self, step: Step) -> Option<&StoredSum> {
        self.steps.get(&step).map(|(sum, _)| sum)
    }

    /// The stored sums of the steps after this one, oldest first.
    pub fn after(&self, step: Step) -> impl Iterator<Item = (Step, &StoredSum)> {
        self.steps.range(step.next()..).map(|(&step, (sum, _))| (step, sum))
    }

    /// How many of the steps after `after`, up to and including `until`, have no stored sum.
    pub fn missing_count(&self, after: Step, until: Step) -> u64 {
        let stored = self.steps.range(after.next()..).take_while(|(step, _)| **step <= until);
        until.0.saturating_sub(after.0) - stored.count() as u64
    }

    /// Hosts may delete the sums of the steps up to this one.
    pub fn retired(&self) -> Step {
        self.retired
    }

    /// Whether this replay has given up on the stored sum of the step in flight or the one before.
    pub fn is_recomputed(&self, step: Step) -> bool {
        self.recomputed.contains(&step)
    }

    /// What the run has learnt about computing a step again.
    pub fn recomputation(&self) -> Recomputation {
        self.recomputation
    }

    pub(super) fn norm_squared(&self, step: Step) -> Option<f64> {
        self.steps.get(&step).map(|&(_, norm_squared)| norm_squared)
    }

    pub(super) fn insert(&mut self, record: &StepRecord, lanes: Vec<StoredLane>) {
        let participants = record.participants.len() as u32;
        let sum = StoredSum { generation: record.generation, participants, lanes };
        if record.step > self.retired {
            self.steps.insert(record.step, (sum, record.norm_squared));
        }
    }

    pub(super) fn forget(&mut self, step: Step) {
        self.steps.remove(&step);
    }

    /// Forgets sums that no longer lead to the run's state.
    pub(super) fn forget_from(&mut self, step: Step) {
        self.steps.split_off(&step);
    }

    /// Retires the sums that a replay from `checkpoint` does not need. The run's state is at
    /// `position`, and the sums after that always stay.
    pub(super) fn retire(&mut self, checkpoint: Step, position: Step) {
        let oldest = Step(position.0.saturating_sub(STEPS_MAX));
        self.retired = self.retired.max(checkpoint.clamp(oldest, position));
        while let Some(entry) = self.steps.first_entry().filter(|it| *it.key() <= self.retired) {
            entry.remove();
        }
        self.recomputed.retain(|&step| step >= position);
    }

    pub(super) fn recompute(&mut self, step: Step) {
        self.recomputed.insert(step);
    }

    pub(super) fn on_diverged(&mut self) {
        self.recomputation = Recomputation::Diverged;
    }

    pub(super) fn on_restore(&mut self) {
        self.recomputed.clear();
        if self.recomputation == Recomputation::Diverged {
            self.recomputation = Recomputation::Inexact;
        }
    }
}
