//! The record of which groups took part in which step.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use spareline_protocol::{Digest, GroupId, GroupSet, Rewind, Rewinds, Step};

use super::{catch_up::MadeUp, review::SkippedBatch};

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
    /// By group, the steps of the same, and of the batches that were passed over after a rollback.
    skipped_at: BTreeMap<GroupId, Vec<Step>>,
    #[serde(default)]
    rollbacks: Vec<Rollback>,
    /// The steps whose batch numbers do not follow from the steps and the skips before them.
    #[serde(default)]
    jumps: BTreeSet<Step>,
    /// Like `spans`. A span has `None` if each of its batches was computed by its own group.
    #[serde(default)]
    turnouts: Vec<(Step, Option<Turnout>)>,
    /// By group, how many of its batches had been made up after each step that has changed that.
    #[serde(default)]
    made_up_counts: BTreeMap<GroupId, Vec<(Step, u64)>>,
    /// Like `spans`, for how many samples a step has had. A script's `on_step` may depend on that.
    #[serde(default)]
    samples: Vec<(Step, u64)>,
}

/// Who computed a step that has batches of absent groups, or made-up ones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Turnout {
    contributors: GroupSet,
    parts: GroupSet,
    #[serde(default)]
    made_up: Vec<MadeUp>,
}

/// One of the rewinds, from which the groups count their batches as they did at its target.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Rollback {
    rewind: Rewind,
    /// By group, how many of its batches had been used, and how many skipped.
    used: Vec<u64>,
    skips: Vec<u64>,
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

    /// The groups that computed a committed step.
    pub fn contributors(&self, step: Step) -> Option<&GroupSet> {
        self.groups(step).map(|all| self.turnout(step).map_or(all, |it| &it.contributors))
    }

    /// The groups that had [a part](spareline_protocol::Round::groups) in its sum.
    pub fn parts(&self, step: Step) -> Option<&GroupSet> {
        self.groups(step).map(|all| self.turnout(step).map_or(all, |it| &it.parts))
    }

    fn turnout(&self, step: Step) -> Option<&Turnout> {
        self.turnouts[..self.turnouts.partition_point(|it| it.0 <= step)].last()?.1.as_ref()
    }

    /// The batches that a committed step has made up.
    pub fn made_up(&self, step: Step) -> &[MadeUp] {
        self.turnout(step).map_or(&[], |it| &it.made_up)
    }

    /// How many of the group's batches the steps up to `step` have made up, or have skipped among those.
    pub fn made_up_until(&self, step: Step, group: GroupId) -> u64 {
        self.made_up_counts.get(&group).map_or(0, |it| count_after(it, step))
    }

    /// How many of the steps up to `step` have used batches that no rollback has given back.
    pub(super) fn steps_with_batches(&self, step: Step) -> u64 {
        let rollback = self.rollback_before(step).map(|it| it.rewind);
        let from = rollback.map_or(Step(0), |it| it.step);
        let rewinds = self.rewinds.0.iter().filter(|it| from < it.step && it.step <= step);
        let earlier = rollback.map_or(0, |it| self.steps_with_batches(it.to));
        earlier + step.0 - from.0 - rewinds.count() as u64
    }

    /// Follows each `append`.
    pub(super) fn note_turnout(
        &mut self,
        contributors: &GroupSet,
        parts: &GroupSet,
        made_up: Vec<MadeUp>,
    ) {
        // Each group's batches are in order, so its furthest is left.
        for (group, ahead) in BTreeMap::from_iter(made_up.iter().map(|it| (it.of, it.ahead))) {
            let counts = self.made_up_counts.entry(group).or_default();
            counts.push((self.last, count_after(counts, self.last) + ahead));
            self.jumps.extend([self.last, self.last.next()]);
        }
        let turnout = (self.groups(self.last) != Some(contributors) || !made_up.is_empty())
            .then(|| Turnout { contributors: contributors.clone(), parts: parts.clone(), made_up });
        if self.turnout(self.last) != turnout.as_ref() {
            self.turnouts.push((self.last, turnout));
        }
    }

    /// How many samples a committed step has had, unless the log has no count.
    pub(super) fn samples(&self, step: Step) -> Option<u64> {
        Some(self.samples[..self.samples.partition_point(|it| it.0 <= step)].last()?.1)
    }

    /// Those of the last step.
    pub(super) fn note_samples(&mut self, samples: u64) {
        if self.samples(self.last) != Some(samples) {
            self.samples.push((self.last, samples));
        }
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
        let nobody = GroupSet::default();
        self.append(rewind.step, &nobody);
        self.note_turnout(&nobody, &nobody, Vec::new());
        self.rewinds.0.push(rewind);
        // The digests of the last steps before it are not known. An empty list stands for each.
        if !self.digests.is_empty() {
            self.digests.resize((rewind.step.0 - self.first_digested.0) as usize, Vec::new());
        }
        self.note_digests(rewind.step, digests);
    }

    /// The rewinds that have given their batches back, oldest first.
    pub fn rollbacks(&self) -> impl DoubleEndedIterator<Item = Rewind> {
        self.rollbacks.iter().map(|it| it.rewind)
    }

    /// Whether some rollback has abandoned this step.
    pub fn is_rolled_back(&self, step: Step) -> bool {
        self.rollbacks().any(|it| it.to < step && step < it.step)
    }

    /// The steps whose batch numbers do not follow from the steps and the skips before them.
    pub fn jumps(&self) -> &BTreeSet<Step> {
        &self.jumps
    }

    pub(super) fn roll_back(&mut self, rewind: Rewind, digests: &[Digest], group_count: usize) {
        let used =
            self.absences(rewind.to, group_count).iter().map(|it| rewind.to.0 - it).collect();
        let skips = (0..group_count as u32).map(|it| self.skips_until(rewind.to, GroupId(it)));
        self.rollbacks.push(Rollback { rewind, used, skips: skips.collect() });
        self.jumps.insert(rewind.step);
        for counts in self.made_up_counts.values_mut() {
            counts.push((rewind.step, count_after(counts, rewind.to)));
        }
        self.rewind(rewind, digests);
    }

    fn rollback_before(&self, step: Step) -> Option<&Rollback> {
        self.rollbacks.iter().rfind(|it| it.rewind.step <= step)
    }

    /// The spans up to `step`, with no groups in the steps whose batches a rollback has given back.
    pub fn spans_with_batches(&self, step: Step) -> Vec<(Step, GroupSet)> {
        let (mut spans, mut end) = (self.spans_until(step).to_vec(), step);
        while let Some(&Rollback { rewind: Rewind { step, to }, .. }) = self.rollback_before(end) {
            let after = |step| spans.partition_point(|(first, _)| *first <= step);
            let given_back = after(to)..after(step);
            spans.splice(given_back, [(to.next(), GroupSet::default())]);
            end = to;
        }
        spans
    }

    /// For each of `group_count` groups, how many of the steps up to `step` have used no batch of it.
    pub(super) fn absences(&self, step: Step, group_count: usize) -> Vec<u64> {
        let (mut absences, mut from) = (vec![step.0; group_count], Step(0));
        if let Some(Rollback { rewind, used, .. }) = self.rollback_before(step) {
            absences.iter_mut().zip(used).for_each(|(it, used)| *it -= used);
            from = rewind.step;
        }
        let spans = &self.spans_until(step)[self.spans_until(from).len()..];
        let ends = spans.iter().skip(1).map(|(first, _)| *first).chain([step.next()]);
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
        let steps = self.skipped_at.get(&group).map_or(&[][..], Vec::as_slice);
        let until = |step| steps.partition_point(|&it| it <= step) as u64;
        let Some(Rollback { rewind, skips, .. }) = self.rollback_before(step) else {
            return until(step);
        };
        skips.get(group.index()).unwrap_or(&0) + until(step) - until(rewind.step)
    }

    /// Leaves out the group's next batch, which the log has skipped or used before.
    pub(super) fn pass_over(&mut self, group: GroupId) {
        self.skipped_at.entry(group).or_default().push(self.last.next());
        self.jumps.insert(self.last.next());
    }

    /// A batch that is not its group's next is passed over later.
    pub(super) fn skip(&mut self, batch: SkippedBatch, is_next: bool) {
        assert_eq!(batch.step, self.last.next(), "a committed step keeps its batches");
        self.skipped_at
            .entry(batch.as_counted().0)
            .or_default()
            .extend(is_next.then_some(batch.step));
        self.jumps.extend((!is_next).then_some(batch.step));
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

    /// The log has dropped the digests of the steps before this one.
    pub(super) fn first_digested(&self) -> Step {
        self.first_digested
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

fn count_after(counts: &[(Step, u64)], step: Step) -> u64 {
    counts[..counts.partition_point(|it| it.0 <= step)].last().map_or(0, |it| it.1)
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
