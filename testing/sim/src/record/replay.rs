//! The judge's own replay of the committed steps.

use spareline_protocol::{Digest, GroupSet, LogId, Part, Rank, Step};

use crate::{model::Slice, shape::Shape};

/// The state after every step, worked out from the step log alone.
#[derive(Clone, Default)]
pub struct Replay {
    /// The log entry and the groups of each step, beginning with step 1.
    log: Vec<(LogId, GroupSet)>,
    /// The state of each rank after each step, beginning with step 0.
    states: Vec<Vec<Slice>>,
    digests: Vec<Vec<Digest>>,
    /// By group, how many steps list it.
    batches: Vec<u64>,
}

impl Replay {
    pub fn new(shape: &Shape) -> Self {
        let mut replay = Self { batches: vec![0; shape.spec.groups as usize], ..Self::default() };
        replay.note(shape.spec.ranks().map(|rank| Slice::seeded(shape, rank)).collect());
        replay
    }

    pub fn last(&self) -> Step {
        Step(self.log.len() as u64)
    }

    pub fn state(&self, step: Step) -> Option<&[Slice]> {
        self.states.get(step.0 as usize).map(Vec::as_slice)
    }

    pub fn digest(&self, step: Step, rank: Rank) -> Option<Digest> {
        self.digests.get(step.0 as usize).map(|digests| digests[rank.index()])
    }

    pub fn entry(&self, step: Step) -> Option<&(LogId, GroupSet)> {
        self.log.get((step.0 as usize).checked_sub(1)?)
    }

    fn note(&mut self, state: Vec<Slice>) {
        self.digests.push(state.iter().map(Slice::digest).collect());
        self.states.push(state);
    }

    pub fn push(&mut self, log_id: LogId, groups: &GroupSet, has_norm: bool) {
        let mut state = self.states[self.log.len()].clone();
        let parts = groups.iter().map(|group| Part { group, batch: self.batches[group.index()] });
        let sum_of = |slice: &Slice| slice.add_up(parts.clone().map(|part| slice.gradient(part)));
        let sums: Vec<_> = state.iter().map(sum_of).collect();
        let norms = state.iter().zip(&sums).map(|(slice, sum)| slice.norm_squared(sum));
        let norm_squared = if has_norm { norms.sum() } else { 0.0 };
        for (slice, sum) in state.iter_mut().zip(&sums) {
            slice.update(sum, groups.len() as u32, norm_squared);
        }
        groups.iter().for_each(|group| self.batches[group.index()] += 1);
        self.log.push((log_id, groups.clone()));
        self.note(state);
    }

    /// Takes back the steps that were committed after this entry, and returns their number.
    pub fn rewind_to(&mut self, entry: LogId) -> usize {
        let kept = self.log.partition_point(|(log_id, _)| *log_id <= entry);
        let lost = self.log.split_off(kept);
        for group in lost.iter().flat_map(|(_, groups)| groups.iter()) {
            self.batches[group.index()] -= 1;
        }
        self.states.truncate(kept + 1);
        self.digests.truncate(kept + 1);
        lost.len()
    }
}
