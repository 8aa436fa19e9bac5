//! The checker's own replay of the committed steps.

use std::collections::BTreeSet;

use spareline_protocol::{
    DealtBatch, Digest, GroupId, GroupSet, LogId, Part, PlanEvent, PlanEventKind, Rank, Step,
};

use crate::{model::Slice, shape::Shape};

/// The state after every step, worked out from the step log alone.
#[derive(Clone, Default)]
pub struct Replay {
    /// The log entry and the groups of each step, beginning with step 1.
    log: Vec<(LogId, GroupSet)>,
    /// The state of each rank after each step, beginning with step 0.
    states: Vec<Vec<Slice>>,
    digests: Vec<Vec<Digest>>,
    /// By group, how many of its batches were used or skipped.
    batches: Vec<u64>,
    /// For each step, the batches that it used and the version of its settings.
    inputs: Vec<(Vec<Part>, usize)>,
    /// Whether the update depends on the norm of the whole gradient.
    has_norm: bool,
    /// The changes of plan, with their log entries.
    events: Vec<(LogId, PlanEvent)>,
    /// The number of groups that the run began with.
    initial_groups: u32,
    /// The log entry, the group and the position in the data of each skipped batch.
    skips: Vec<(LogId, GroupId, u64)>,
}

impl Replay {
    pub fn new(shape: &Shape) -> Self {
        let mut replay = Self {
            batches: vec![0; shape.spec.groups as usize],
            initial_groups: shape.spec.groups,
            has_norm: shape.own_exchange,
            ..Self::default()
        };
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

    pub fn next_batch(&self, group: GroupId) -> u64 {
        self.batches[group.index()]
    }

    /// Passes over the group's next batch. Returns false if that entry has been seen to do so.
    pub fn skip(&mut self, log_id: LogId, group: GroupId) -> bool {
        let is_news = !self.skips.iter().any(|it| (it.0, it.1) == (log_id, group));
        if is_news {
            self.skips.push((log_id, group, self.position(self.part(group, 0))));
            self.batches[group.index()] += 1;
        }
        is_news
    }

    fn note(&mut self, state: Vec<Slice>) {
        self.digests.push(state.iter().map(Slice::digest).collect());
        self.states.push(state);
    }

    /// The batch that the group uses after this many others from now on.
    pub fn part(&self, group: GroupId, ahead: usize) -> Part {
        Part { group, batch: self.next_batch(group) + ahead as u64, dealt: self.deal(group, ahead) }
    }

    /// Where a batch is in the data.
    pub fn position(&self, part: Part) -> u64 {
        let plain = part.batch * u64::from(self.initial_groups) + u64::from(part.group.0);
        part.dealt.map_or(plain, |it| it.position)
    }

    pub fn push(&mut self, log_id: LogId, groups: &GroupSet) {
        let parts = groups.iter().map(|group| self.part(group, 0)).collect();
        let version =
            self.kinds().filter(|(_, it)| matches!(it, PlanEventKind::SettingsVersion(_))).count();
        self.inputs.push((parts, version));
        let (step, mut state) = (self.last().next(), self.states[self.log.len()].clone());
        let sums = self.sums(step, &state, 0.0);
        self.update(step, &mut state, &sums);
        groups.iter().for_each(|group| self.batches[group.index()] += 1);
        self.log.push((log_id, groups.clone()));
        self.note(state);
    }

    /// The sum of each rank in this step, if it begins from this state.
    pub fn sums(&self, step: Step, state: &[Slice], noise: f32) -> Vec<Vec<u32>> {
        let (parts, _) = &self.inputs[step.0 as usize - 1];
        let sum_of = |it: &Slice| it.add_up(parts.iter().map(|&part| it.gradient(part, noise)));
        state.iter().map(sum_of).collect()
    }

    pub fn update(&self, step: Step, state: &mut [Slice], sums: &[Vec<u32>]) {
        let (parts, version) = &self.inputs[step.0 as usize - 1];
        let norms = state.iter().zip(sums).map(|(slice, sum)| slice.norm_squared(sum));
        let norm_squared = if self.has_norm { norms.sum() } else { 0.0 };
        for (slice, sum) in state.iter_mut().zip(sums) {
            slice.update(sum, parts.len() as u32, norm_squared, *version);
        }
    }

    /// Lets another result of a step stand, which only a trainer that is not deterministic gets.
    pub fn set_state(&mut self, step: Step, state: Vec<Slice>) {
        self.digests[step.0 as usize] = state.iter().map(Slice::digest).collect();
        self.states[step.0 as usize] = state;
    }

    pub fn is_rewind(&self, step: Step) -> bool {
        self.entry(step).is_some_and(|(_, groups)| groups.is_empty())
    }

    /// The target of each rewind, oldest first.
    pub fn rewinds(&self) -> Vec<Step> {
        let targets = self.events.iter().filter_map(|(_, event)| match event.kind {
            PlanEventKind::RewoundTo(to) => Some(to),
            _ => None,
        });
        targets.collect()
    }

    pub fn change_plan(&mut self, log_id: LogId, event: PlanEvent) {
        self.events.push((log_id, event));
        match event.kind {
            PlanEventKind::RewoundTo(to) => {
                self.log.push((log_id, GroupSet::default()));
                self.inputs.push(Default::default());
                self.note(self.states[to.0 as usize].clone());
            }
            PlanEventKind::ResizedTo(groups) => {
                self.batches.resize(self.batches.len().max(groups as usize), 0)
            }
            PlanEventKind::MinGroups(..) | PlanEventKind::SettingsVersion(_) => {}
        }
    }

    /// Each change of plan with its first step, newest first.
    fn kinds(&self) -> impl Iterator<Item = (Step, PlanEventKind)> {
        self.events.iter().rev().map(|(_, event)| (event.step, event.kind))
    }

    /// The first step since the last resize, and the number of groups.
    fn last_resize(&self) -> Option<(Step, u32)> {
        self.kinds().find_map(|(step, kind)| match kind {
            PlanEventKind::ResizedTo(groups) => Some((step, groups)),
            _ => None,
        })
    }

    pub fn groups(&self) -> u32 {
        self.last_resize().map_or(self.initial_groups, |(_, groups)| groups)
    }

    /// The run's `min_groups`, if it has been changed.
    pub fn min_groups(&self) -> Option<u32> {
        self.kinds().find_map(|(_, kind)| match kind {
            PlanEventKind::MinGroups(_, min) => Some(min),
            _ => None,
        })
    }

    /// After a resize, the positions that no step had used are dealt to the groups in turn.
    fn deal(&self, group: GroupId, ahead: usize) -> Option<DealtBatch> {
        let (first, groups) = self.last_resize()?;
        let before = first.previous().0 as usize;
        let resized_by = self.log[before - 1].0;
        let (earlier, later): (Vec<_>, Vec<_>) =
            self.skips.iter().partition(|it| it.0 <= resized_by);
        let skipped = earlier.into_iter().map(|(_, _, position): &(_, _, u64)| *position);
        let parts = self.inputs[..before].iter().flat_map(|(parts, _)| parts);
        let used: BTreeSet<_> = parts.map(|&part| self.position(part)).chain(skipped).collect();
        let turns = self.log[before..].iter().filter(|(_, listed)| listed.contains(group)).count();
        let turns = turns + ahead + later.iter().filter(|it| it.1 == group).count();
        let mut unused = (0..).filter(|position| !used.contains(position));
        let position = unused.nth(turns * groups as usize + group.index())?;
        Some(DealtBatch { position, groups })
    }

    /// The steps that the last state descends from, and itself, oldest first.
    pub fn ancestors(&self) -> Vec<Step> {
        let parent = |&step: &Step| {
            let rewound_to = self.kinds().find_map(|(at, kind)| match kind {
                PlanEventKind::RewoundTo(to) if at == step => Some(to),
                _ => None,
            });
            rewound_to.or(step.0.checked_sub(1).map(Step))
        };
        let mut steps: Vec<_> = std::iter::successors(Some(self.last()), parent).collect();
        steps.reverse();
        steps
    }

    /// The step that the run goes on from after it has loaded this one: the last with its state.
    pub fn resumes_at(&self, step: Step) -> Step {
        if self.events.is_empty() {
            return step;
        }
        let later = self.ancestors().into_iter().filter(|&it| it > step);
        later.take_while(|&it| self.is_rewind(it)).last().unwrap_or(step)
    }

    /// Takes back the steps that were committed after this entry, and returns their number.
    pub fn rewind_to(&mut self, entry: LogId) -> usize {
        let kept = self.log.partition_point(|(log_id, _)| *log_id <= entry);
        let lost = self.log.split_off(kept);
        for group in lost.iter().flat_map(|(_, groups)| groups.iter()) {
            self.batches[group.index()] -= 1;
        }
        self.inputs.truncate(kept);
        self.events.retain(|(log_id, _)| *log_id <= entry);
        for (_, group, _) in self.skips.extract_if(.., |(log_id, ..)| *log_id > entry) {
            self.batches[group.index()] -= 1;
        }
        self.states.truncate(kept + 1);
        self.digests.truncate(kept + 1);
        lost.len()
    }
}
