//! The record of which groups took part in which step.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use spareline_protocol::{Digest, GroupId, GroupSet, Rewind, Rewinds, Step};

use super::review::SkippedBatch;

/// How many steps' digests are kept. A replay from further back is checked only once it reaches
/// them. That is enough, because a state that has diverged stays different.
const DIGESTED_STEPS_MAX: usize = 10_000;

/// The groups of every committed step, which are kept for the whole run, and the digests of the
/// recent ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StepLog {
    last: Step,
    /// The first step of each span of steps with the same groups. The size therefore grows with the
    /// number of faults, and not with the number of steps.
    spans: Vec<(Step, GroupSet)>,
    /// By rank, the digests of the state after `first_digested` and the steps that follow it.
    digests: VecDeque<Vec<Digest>>,
    first_digested: Step,
    rewinds: Rewinds,
    /// Every batch that was skipped, oldest first.
    skipped: Vec<SkippedBatch>,
    /// The steps of the same, by group.
    skipped_at: BTreeMap<GroupId, Vec<Step>>,
}

impl StepLog {
    /// The last committed step.
    pub fn last(&self) -> Step {
        self.last
    }

    /// The first step of each span of steps with the same groups, with those groups.
    pub fn spans(&self) -> &[(Step, GroupSet)] {
        &self.spans
    }

    /// The spans that begin no later than `step`.
    pub fn spans_until(&self, step: Step) -> &[(Step, GroupSet)] {
        &self.spans[..self.spans.partition_point(|(first, _)| *first <= step)]
    }

    /// The groups whose batches are in a committed step.
    pub fn groups(&self, step: Step) -> Option<&GroupSet> {
        self.spans_until(step).last().filter(|_| step <= self.last).map(|(_, groups)| groups)
    }

    /// The digest of each rank's state after `step`, if it is known and still kept.
    pub fn digests(&self, step: Step) -> Option<&[Digest]> {
        let offset = step.0.checked_sub(self.first_digested.0)?;
        self.digests
            .get(usize::try_from(offset).ok()?)
            .map(Vec::as_slice)
            .filter(|it| !it.is_empty())
    }

    /// Whether the log has no digest of the state after `step`, and has not just dropped it for its age.
    pub fn is_undigested(&self, step: Step) -> bool {
        step >= self.first_digested && self.digests(step).is_none()
    }

    /// The steps that trained nothing, and went back to an earlier state.
    pub fn rewinds(&self) -> &Rewinds {
        &self.rewinds
    }

    /// Appends a step without groups, whose state has these digests.
    pub(super) fn rewind(&mut self, rewind: Rewind, digests: &[Digest]) {
        self.append(rewind.step, &GroupSet::default());
        self.rewinds.0.push(rewind);
        // The digests of the last steps before it are not known. An empty list stands for each.
        if !self.digests.is_empty() {
            self.digests.resize((rewind.step.0 - self.first_digested.0) as usize, Vec::new());
        }
        self.note_digests(rewind.step, digests);
    }

    /// For each of `group_count` groups, how many of the steps up to `step` it missed.
    pub(super) fn absences(&self, step: Step, group_count: usize) -> Vec<u64> {
        let spans = self.spans_until(step);
        let ends = spans.iter().skip(1).map(|(first, _)| *first).chain([step.next()]);
        let mut absences = vec![step.0; group_count];
        for ((first, groups), end) in spans.iter().zip(ends) {
            groups.iter().for_each(|group| absences[group.index()] -= end.0 - first.0);
        }
        absences
    }

    /// Every batch that was skipped, oldest first.
    pub fn skipped(&self) -> &[SkippedBatch] {
        &self.skipped
    }

    /// How many of the group's batches were skipped in the steps up to `step`.
    pub(crate) fn skips_until(&self, step: Step, group: GroupId) -> u64 {
        self.skipped_at.get(&group).map_or(0, |steps| steps.partition_point(|&it| it <= step))
            as u64
    }

    pub(super) fn skip(&mut self, batch: SkippedBatch) {
        assert_eq!(batch.step, self.last.next(), "a committed step keeps its batches");
        self.skipped_at.entry(batch.group).or_default().push(batch.step);
        self.skipped.push(batch);
    }

    pub(super) fn append(&mut self, step: Step, groups: &GroupSet) {
        assert_eq!(step, self.last.next(), "steps commit once, in order");
        if self.spans.last().is_none_or(|(_, latest)| latest != groups) {
            self.spans.push((step, groups.clone()));
        }
        self.last = step;
    }

    /// Records the digests after `step`, if that is the next step to lack them.
    pub(super) fn note_digests(&mut self, step: Step, digests: &[Digest]) {
        if self.digests.is_empty() {
            self.first_digested = step;
        }
        let Some(offset) = step.0.checked_sub(self.first_digested.0) else { return };
        if offset == self.digests.len() as u64 {
            self.digests.push_back(digests.to_vec());
        } else if let Some(unknown) =
            self.digests.get_mut(offset as usize).filter(|it| it.is_empty())
        {
            *unknown = digests.to_vec();
        }
    }

    pub(super) fn forget_digests_from(&mut self, step: Step) {
        // The places stay, because a replay that skips abandoned steps leaves a gap.
        let kept = step.0.saturating_sub(self.first_digested.0) as usize;
        self.digests.iter_mut().skip(kept).for_each(Vec::clear);
    }

    pub(super) fn forget_digests_before(&mut self, step: Step) {
        while self.digests.len() > DIGESTED_STEPS_MAX
            || (self.first_digested < step && !self.digests.is_empty())
        {
            self.digests.pop_front();
            self.first_digested = self.first_digested.next();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn log(steps: &[&[u32]]) -> StepLog {
        let mut log = StepLog::default();
        for groups in steps {
            log.append(log.last().next(), &groups.iter().copied().map(GroupId).collect());
        }
        log
    }

    #[test]
    fn equal_steps_share_a_span() {
        let log = log(&[&[0, 1], &[0, 1], &[0], &[0, 1]]);
        assert_eq!(log.spans().len(), 3);
        let sizes: Vec<_> = (0..6).map(|step| log.groups(Step(step)).map(GroupSet::len)).collect();
        assert_eq!(sizes, [None, Some(2), Some(2), Some(1), Some(2), None]);
    }

    #[test]
    fn absences_count_up_to_any_step() {
        let log = log(&[&[0, 1], &[0], &[0], &[1, 2]]);
        assert_eq!(log.absences(Step(0), 3), [0, 0, 0]);
        assert_eq!(log.absences(Step(2), 3), [0, 1, 2]);
        assert_eq!(log.absences(Step(4), 3), [1, 2, 3]);
    }

    #[test]
    #[should_panic(expected = "steps commit once")]
    fn a_step_cannot_commit_twice() {
        log(&[&[0]]).append(Step(1), &GroupSet::default());
    }
}
