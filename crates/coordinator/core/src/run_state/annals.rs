//! What the run state keeps only for operators: times, counts and stacks. No decision reads it.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use spareline_protocol::{HostId, Step};

use super::{Cause, Change, FaultRecord, StepLog};

/// It begins empty in a run from a release that kept none. Times are Unix seconds, by the leaders' clocks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Annals {
    /// That of the entry which is being applied.
    #[serde(skip)]
    pub(super) unix_s: u64,
    /// For each fault that the run state still lists, by its number.
    notes: BTreeMap<u64, FaultNote>,
    /// When each step was committed that has other groups than the one before, or follows a skip.
    steps: BTreeMap<Step, u64>,
    by_cause: Vec<(Cause, u64)>,
    by_host: BTreeMap<HostId, u32>,
    /// The samples of all committed steps, those that were taken back later included.
    #[serde(default)]
    pub samples: u64,
    /// Their tokens, as far as the script has counted them.
    #[serde(default)]
    pub tokens: u64,
}

/// What goes with a [`FaultRecord`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultNote {
    /// When the fault was logged.
    pub unix_s: u64,
    /// Where the host's trainer was just afterwards, if it was asked and could say.
    pub frames: Option<String>,
}

impl Annals {
    /// What is known of the fault with this number.
    pub fn note(&self, number: u64) -> Option<&FaultNote> {
        self.notes.get(&number)
    }

    /// When the step was committed, if it begins a line of `spareline log`.
    pub fn time_of(&self, step: Step) -> Option<u64> {
        self.steps.get(&step).copied()
    }

    /// How many faults of each cause the whole run has had.
    pub fn faults_by_cause(&self) -> &[(Cause, u64)] {
        &self.by_cause
    }

    /// How many faults each host has had in the whole run. Those with none are left out.
    pub fn faults_by_host(&self) -> &BTreeMap<HostId, u32> {
        &self.by_host
    }

    /// Takes the changes of an entry, which `steps` and `faults` have already.
    pub(super) fn follow(
        &mut self,
        changes: &[Change],
        steps: &StepLog,
        faults: &VecDeque<FaultRecord>,
    ) {
        let mut new_faults = 0;
        for change in changes {
            match *change {
                Change::Committed { step, .. }
                    if steps.spans().last().is_some_and(|it| it.0 == step)
                        || steps.skipped().last().is_some_and(|it| it.step == step) =>
                {
                    self.steps.insert(step, self.unix_s);
                }
                Change::Fault { fault, .. } => {
                    new_faults += 1;
                    *self.by_host.entry(fault.host).or_default() += 1;
                    match self.by_cause.iter_mut().find(|it| it.0 == fault.cause) {
                        Some((_, count)) => *count += 1,
                        None => self.by_cause.push((fault.cause, 1)),
                    }
                }
                _ => {}
            }
        }
        for record in faults.iter().rev().take(new_faults) {
            self.notes.insert(record.number, FaultNote { unix_s: self.unix_s, frames: None });
        }
        while self.notes.len() > faults.len() {
            self.notes.pop_first();
        }
    }

    pub(super) fn add_frames(&mut self, frames: BTreeMap<u64, String>) {
        for (number, frames) in frames {
            self.notes.entry(number).and_modify(|it| it.frames = Some(frames));
        }
    }
}
