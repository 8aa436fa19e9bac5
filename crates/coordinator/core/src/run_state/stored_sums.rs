//! The log's record of which steps have a stored sum, and of how a replay has used those sums.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use spareline_protocol::{FailedDisks, Generation, Step, StepRecord, StoredLane, StoredSum};

/// The run stores no sum of a step that is further than this from its newest checkpoint. That bounds
/// the list without giving up a sum that it has.
const STEPS_MAX: u64 = 10_000;
/// The bits of a fingerprint that depend only on the norms and sums.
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
    /// Whether the next step is over [`STEPS_MAX`] from the newest checkpoint.
    #[serde(default)]
    is_full: bool,
    #[serde(default)]
    trailing: Option<TrailingSum>,
    #[serde(default)]
    failed_disks: FailedDisks,
    #[serde(default)]
    lacks_disk: bool,
    #[serde(default)]
    has_lacked_disk: bool,
}

/// The sum of the last committed step, while hosts may be writing it and the log does not list it.
/// This outlives a restore, so that it can still be listed if the disks turn out to have it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TrailingSum {
    /// The step.
    pub step: Step,
    /// The generation in which it committed.
    pub generation: Generation,
    /// How many groups took part in that round.
    pub participants: u32,
    norm_squared: f64,
}

impl TrailingSum {
    /// The step and the generation, which name the sum's files.
    pub fn round(self) -> (Step, Generation) {
        (self.step, self.generation)
    }
}

impl From<&StepRecord> for TrailingSum {
    fn from(record @ &StepRecord { step, generation, norm_squared, .. }: &StepRecord) -> Self {
        Self { step, generation, participants: record.participants.len() as u32, norm_squared }
    }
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

    /// The sum that trails its commit, if one does.
    pub fn trailing(&self) -> Option<TrailingSum> {
        self.trailing
    }

    /// Hosts may delete the sums of the steps up to this one.
    pub fn retired(&self) -> Step {
        self.retired
    }

    /// Whether this replay has given up on the stored sum of the step in flight or the one before.
    pub fn is_recomputed(&self, step: Step) -> bool {
        self.recomputed.contains(&step)
    }

    /// The disks that the stripes avoid.
    pub fn failed_disks(&self) -> &FailedDisks {
        &self.failed_disks
    }

    /// Whether the next step cannot commit, because no disk has taken some part of its sum.
    pub fn lacks_disk(&self) -> bool {
        self.lacks_disk
    }

    /// Whether that has been so since the last restore.
    pub(super) fn has_lacked_disk(&self) -> bool {
        self.has_lacked_disk
    }

    pub(super) fn set_failed_disks(&mut self, failed: FailedDisks) {
        self.failed_disks = failed;
    }

    pub(super) fn note_lack_of_disk(&mut self) {
        (self.lacks_disk, self.has_lacked_disk) = (true, true);
    }

    pub(super) fn has_room_for(&self, step: Step) -> bool {
        step > self.retired && !self.is_full
    }

    pub(super) fn norm_squared(&self, step: Step) -> Option<f64> {
        self.steps.get(&step).map(|&(_, norm_squared)| norm_squared)
    }

    /// The log's last step has been computed. `trails` says whether its sum may still be on its way.
    pub(super) fn on_computed(&mut self, record: &StepRecord, trails: bool) {
        self.trailing = (trails && self.get(record.step).is_none()).then(|| record.into());
        self.lacks_disk = false;
    }

    /// `record` is that of the sum's round, if the run state still has it.
    pub(super) fn list(&mut self, written: WrittenSum, record: Option<&StepRecord>) {
        let WrittenSum { step, generation, lanes } = written;
        let trailing = self.trailing.take_if(|it| it.round() == (step, generation));
        if let Some(it) = trailing.or(record.map(Into::into)).filter(|_| step > self.retired) {
            let sum = StoredSum { generation, participants: it.participants, lanes };
            self.steps.insert(step, (sum, it.norm_squared));
        }
    }

    /// Forgets sums that no longer lead to the run's state.
    pub(super) fn forget_from(&mut self, step: Step) {
        self.steps.split_off(&step);
        self.trailing.take_if(|it| it.step >= step);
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

    pub(super) fn on_restore(&mut self) {
        self.recomputed.clear();
        (self.is_full, self.lacks_disk, self.has_lacked_disk) = (false, false, false);
    }
}
