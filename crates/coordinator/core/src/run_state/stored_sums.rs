//! The log's record of which steps have a stored sum, and of how a replay has used those sums.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use spareline_protocol::{Digest, Generation, Step, StepRecord, StoredLane, StoredSum};

/// The run stores no sum of a step that is further than this from its newest checkpoint. That bounds
/// the list without giving up a sum that it has.
const STEPS_MAX: u64 = 10_000;
/// The bits of a fingerprint that depend only on the norms and sums, as all did up to log format 35.
pub const ROUNDED_BITS: u64 = u64::MAX << 32;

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
    /// Whether the next step is over [`STEPS_MAX`] from the newest checkpoint.
    #[serde(default)]
    is_full: bool,
    /// The last committed step and its [fingerprint](super::VoteResult::fingerprint).
    #[serde(default)]
    last_fingerprint: Option<(Step, Digest)>,
    /// False if that fingerprint was carried over from log format 35 or earlier.
    #[serde(default)]
    is_fingerprint_exact: bool,
    /// The latest step that was computed again with another fingerprint, under `accept_divergence`.
    #[serde(default)]
    changed: Option<Step>,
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

    /// Whether `step` is the last committed one, and its batches first gave other gradients.
    pub fn differs(&self, step: Step, fingerprint: Digest) -> bool {
        let compared = if self.is_fingerprint_exact { u64::MAX } else { ROUNDED_BITS };
        self.last_fingerprint
            .is_some_and(|(last, first)| last == step && (first.0 ^ fingerprint.0) & compared != 0)
    }

    /// The latest step whose weights a replay has changed before the log had a digest of them.
    pub fn changed(&self) -> Option<Step> {
        self.changed
    }

    /// Notes what the last committed step was computed from. Returns whether that has changed.
    pub(super) fn note_fingerprint(&mut self, step: Step, fingerprint: Digest) -> bool {
        let has_changed = self.differs(step, fingerprint);
        self.changed = has_changed.then_some(step).or(self.changed);
        (self.last_fingerprint, self.is_fingerprint_exact) = (Some((step, fingerprint)), true);
        has_changed
    }

    pub(super) fn has_room_for(&self, step: Step) -> bool {
        step > self.retired && !self.is_full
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

    /// Retires the sums that a replay from the `fallback` checkpoint does not need. The run's state is
    /// at `position`, and the sums after that always stay.
    pub(super) fn retire(&mut self, fallback: Step, newest: Step, position: Step) {
        self.is_full = position.0 >= newest.0 + STEPS_MAX;
        self.retired = self.retired.max(fallback.min(position));
        while let Some(entry) = self.steps.first_entry().filter(|it| *it.key() <= self.retired) {
            entry.remove();
        }
        self.recomputed.retain(|&step| step >= position);
    }

    pub(super) fn recompute(&mut self, step: Step) {
        self.recomputed.insert(step);
    }

    pub(super) fn try_again(&mut self, step: Step) {
        self.recomputed.remove(&step);
    }

    pub(super) fn await_sum(&mut self, step: Step) {
        self.try_again(step);
        self.recomputation = Recomputation::Inexact;
    }

    pub(super) fn on_diverged(&mut self) {
        self.recomputation = Recomputation::Diverged;
    }

    pub(super) fn on_restore(&mut self) {
        self.recomputed.clear();
        self.is_full = false;
        if self.recomputation == Recomputation::Diverged {
            self.recomputation = Recomputation::Inexact;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fingerprint_from_an_earlier_format_is_compared_by_its_norms_and_sums() {
        let (step, first) = (Step(1), Digest(0x1234_5678_9abc_def0));
        let mut sums = StoredSums { last_fingerprint: Some((step, first)), ..Default::default() };
        let others = [Digest(first.0 ^ 1), Digest(first.0 ^ 1 << 32)];
        assert_eq!(others.map(|it| sums.differs(step, it)), [false, true]);
        sums.note_fingerprint(step, first);
        assert_eq!(others.map(|it| sums.differs(step, it)), [true, true]);
    }
}
