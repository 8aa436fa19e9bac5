//! The checker's own replay of the committed steps.

use spareline_coordinator_core::run_state::MadeUp;
use spareline_protocol::{
    Digest, GlobalBatch, GroupId, GroupSet, LogId, Part, PlanEventKind, Rank, Step,
};

use crate::{
    model::{MICROBATCHES, Slice},
    record::deck::Deck,
    shape::Shape,
};

/// The state after every step, worked out from the step log alone.
#[derive(Clone, Default)]
pub struct Replay {
    /// The log entry and the groups of each step, beginning with step 1.
    log: Vec<(LogId, GroupSet)>,
    /// The state of each rank after each step, beginning with step 0.
    states: Vec<Vec<Slice>>,
    digests: Vec<Vec<Digest>>,
    deck: Deck,
    /// The deck after each step, beginning with step 0, and before each entry that has changed it.
    decks: Vec<Deck>,
    earlier_decks: Vec<(LogId, Deck)>,
    /// For each step, the batches that it used.
    parts: Vec<Vec<Part>>,
    /// Whether the update depends on the norm of the whole gradient.
    has_norm: bool,
    global_batch: GlobalBatch,
    initial_groups: u32,
    /// The changes of plan, with their log entries and their first steps.
    events: Vec<(LogId, Step, PlanEventKind)>,
    /// The log entry, the group and the number of each skipped batch.
    skips: Vec<(LogId, GroupId, u64)>,
}

impl Replay {
    pub fn new(shape: &Shape) -> Self {
        let deck = Deck::new(shape.spec.groups, shape.counts_epochs);
        let mut replay = Self {
            deck,
            has_norm: shape.own_exchange,
            global_batch: shape.spec.global_batch,
            initial_groups: shape.spec.groups,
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

    /// Each group's next batch after this step, unless the run had been resized by then.
    pub fn batches_after(&self, step: Step) -> Option<&[u64]> {
        self.decks.get(step.0 as usize)?.counts()
    }

    pub fn next_batch(&self, group: GroupId) -> u64 {
        self.part(group, 0).batch
    }

    /// Passes over a batch. Returns false if that entry has been seen to do so.
    pub fn skip(&mut self, log_id: LogId, group: GroupId, batch: u64) -> bool {
        let is_news = !self.skips.contains(&(log_id, group, batch));
        if is_news {
            self.skips.push((log_id, group, batch));
            if self.change_deck(log_id).part(group, 0).batch == batch {
                self.deck.take(group);
            }
            self.deck.spend([self.position_of(group, batch)]);
        }
        is_news
    }

    pub fn position_of(&self, group: GroupId, batch: u64) -> u64 {
        self.position(self.deck.nth(group, batch))
    }

    /// Whether a run without faults would have had a batch that this one has neither used nor skipped.
    pub fn is_behind(&self) -> bool {
        self.deck.takers().any(|it| self.position(self.part(it, 0)) < self.deck.due)
    }

    fn change_deck(&mut self, log_id: LogId) -> &mut Deck {
        self.earlier_decks.push((log_id, self.deck.clone()));
        &mut self.deck
    }

    fn note(&mut self, state: Vec<Slice>) {
        self.digests.push(state.iter().map(Slice::digest).collect());
        self.states.push(state);
        self.decks.push(self.deck.clone());
    }

    /// The batch that the group uses after this many others from now on.
    pub fn part(&self, group: GroupId, ahead: usize) -> Part {
        self.deck.part(group, ahead)
    }

    /// Where a batch is in the data.
    pub fn position(&self, part: Part) -> u64 {
        self.deck.position(part)
    }

    /// `groups` have computed the step. With a constant batch, its result must not depend on them.
    /// With a balanced one, the groups that it `began_with` decide only how the samples are added up.
    /// In a run that counts epochs, those have a batch each, and some may be `made_up`.
    pub fn push(
        &mut self,
        log_id: LogId,
        groups: &GroupSet,
        began_with: &GroupSet,
        made_up: Option<&[MadeUp]>,
    ) {
        self.change_deck(log_id).begin_step();
        self.deck.due += u64::from(self.initial_groups);
        let all = GroupSet::from_iter(self.deck.takers());
        let used = match (self.global_batch, made_up) {
            (GlobalBatch::Elastic, None) => groups.clone(),
            (GlobalBatch::Elastic, Some(it)) => {
                began_with.without(&it.iter().map(|it| it.part).collect())
            }
            _ => all,
        };
        let mut batches = Vec::from_iter(used.iter().map(|group| self.deck.take(group)));
        batches.extend(made_up.into_iter().flatten().map(|it| self.deck.make_up(it.of, it.part)));
        batches.sort_by_key(|it| it.group);
        let is_whole = |it: &&Part| {
            self.global_batch != GlobalBatch::Balanced || began_with.contains(it.group)
        };
        let (parts, shared): (Vec<Part>, Vec<Part>) = batches.iter().partition(is_whole);
        let shared = Vec::from_iter(
            shared.iter().flat_map(|&it| (0..MICROBATCHES).map(move |nth| (it, nth))),
        );
        let edge = |nth: usize| shared.len() * nth / parts.len();
        let version =
            self.kinds().filter(|(_, it)| matches!(it, PlanEventKind::SettingsVersion(_))).count();
        let mut state = self.states[self.log.len()].clone();
        let sum_of = |it: &Slice| {
            let gradient =
                |nth| it.gradient_with(parts[nth], &shared[edge(nth)..edge(nth + 1)], 0.0);
            it.add_up((0..parts.len()).map(gradient))
        };
        let sums = Vec::from_iter(state.iter().map(sum_of));
        let norms = state.iter().zip(&sums).map(|(slice, sum)| slice.norm_squared(sum));
        let norm_squared = if self.has_norm { norms.sum() } else { 0.0 };
        for (slice, sum) in state.iter_mut().zip(&sums) {
            slice.update(sum, parts.len() as u32, norm_squared, version);
        }
        self.log.push((log_id, groups.clone()));
        self.parts.push(batches);
        self.note(state);
    }

    /// Whether the step trained nothing, because it is a rewind or a rollback.
    pub fn is_rewind(&self, step: Step) -> bool {
        self.entry(step).is_some_and(|(_, groups)| groups.is_empty())
    }

    pub fn is_operators_rewind(&self, step: Step) -> bool {
        self.kinds().any(|(at, kind)| at == step && matches!(kind, PlanEventKind::RewoundTo(_)))
    }

    /// The target of each rewind and rollback, oldest first.
    pub fn rewinds(&self) -> Vec<Step> {
        self.events.iter().filter_map(|&(.., kind)| target(kind)).collect()
    }

    pub fn change_plan(&mut self, log_id: LogId, step: Step, kind: PlanEventKind) {
        self.change_deck(log_id);
        match kind {
            PlanEventKind::RewoundTo(to) => {
                self.deck.begin_step();
                self.deck.spend(self.given_back_in(to));
            }
            PlanEventKind::RolledBackTo(to) => self.deck.roll_back(&self.decks[to.0 as usize]),
            PlanEventKind::ResizedTo(groups) => {
                self.deck.resize(groups);
                self.decks[self.log.len()] = self.deck.clone();
            }
            PlanEventKind::MinGroups(..) | PlanEventKind::SettingsVersion(_) => {}
        }
        self.events.push((log_id, step, kind));
        if let Some(to) = target(kind) {
            self.log.push((log_id, GroupSet::default()));
            self.parts.push(Vec::new());
            self.note(self.states[to.0 as usize].clone());
        }
    }

    /// The batches in this step's state that a rollback has given back.
    fn given_back_in(&self, step: Step) -> Vec<u64> {
        let is_rolled_back = |step: Step| {
            self.kinds().any(
                |it| matches!(it, (at, PlanEventKind::RolledBackTo(to)) if to < step && step < at),
            )
        };
        let current = self.ancestors();
        let steps = self.ancestors_of(step).into_iter();
        let revived = steps.filter(|it| is_rolled_back(*it) && !current.contains(it));
        revived.flat_map(|it| self.positions(it)).collect()
    }

    fn positions(&self, step: Step) -> impl Iterator<Item = u64> {
        let parts = (step.0 as usize).checked_sub(1).map(|it| &self.parts[it]);
        parts.into_iter().flatten().map(|&part| self.position(part))
    }

    /// Whether the last step has trained on a batch that its state had already been trained on.
    pub fn has_repeated_a_batch(&self) -> bool {
        let latest = Vec::from_iter(self.positions(self.last()));
        let earlier = self.ancestors_of(self.last().previous());
        earlier.into_iter().flat_map(|it| self.positions(it)).any(|it| latest.contains(&it))
    }

    /// Each change of plan with its first step, newest first.
    fn kinds(&self) -> impl Iterator<Item = (Step, PlanEventKind)> {
        self.events.iter().rev().map(|&(_, step, kind)| (step, kind))
    }

    pub fn groups(&self) -> u32 {
        self.deck.groups()
    }

    /// The run's `min_groups`, if it has been changed.
    pub fn min_groups(&self) -> Option<u32> {
        self.kinds().find_map(|(_, kind)| match kind {
            PlanEventKind::MinGroups(_, min) => Some(min),
            _ => None,
        })
    }

    /// The steps that the last state descends from, and itself, oldest first.
    pub fn ancestors(&self) -> Vec<Step> {
        self.ancestors_of(self.last())
    }

    fn ancestors_of(&self, step: Step) -> Vec<Step> {
        let parent = |&step: &Step| {
            let to = self.kinds().filter(|it| it.0 == step).find_map(|(_, kind)| target(kind));
            to.or(step.0.checked_sub(1).map(Step))
        };
        let mut steps: Vec<_> = std::iter::successors(Some(step), parent).collect();
        steps.reverse();
        steps
    }

    /// How many updates the state after this step has had.
    pub fn updates(&self, step: Step) -> u64 {
        self.ancestors_of(step)[1..].iter().filter(|&&it| !self.is_rewind(it)).count() as u64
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
        let later = self.earlier_decks.partition_point(|(log_id, _)| *log_id <= entry);
        if let Some((_, deck)) = self.earlier_decks.drain(later..).next() {
            self.deck = deck;
        }
        self.events.retain(|(log_id, ..)| *log_id <= entry);
        self.skips.retain(|(log_id, ..)| *log_id <= entry);
        self.parts.truncate(kept);
        self.states.truncate(kept + 1);
        self.digests.truncate(kept + 1);
        self.decks.truncate(kept + 1);
        lost.len()
    }
}

fn target(kind: PlanEventKind) -> Option<Step> {
    match kind {
        PlanEventKind::RewoundTo(to) | PlanEventKind::RolledBackTo(to) => Some(to),
        _ => None,
    }
}
