//! The replicated log, pieced together from what the coordinators wrote.
//!
//! Where coordinators disagree, the first one's entry is used here, and the checks report the
//! difference.

use std::collections::BTreeMap;

use crate::record::{Event, Group, Index, Kind, Record, Shard, Step};

#[derive(Default)]
pub struct Log<'a> {
    pub commits: BTreeMap<Step, Commit>,
    /// Each complete checkpoint as it was first announced.
    pub checkpoints: BTreeMap<Step, (Seen, &'a [Shard])>,
    /// The checkpoints that reached the durable store.
    pub durable: BTreeMap<Step, Seen>,
    /// In the order of the log.
    pub restores: Vec<Restore>,
    /// The steps that trained nothing, each with the earlier step whose state it has.
    pub rewinds: BTreeMap<Step, Step>,
    /// Those of `rewinds` that keep the batches of the steps that they abandon.
    pub rollbacks: BTreeMap<Step, Rollback>,
    /// The number of groups that the run began with, if its global batch is constant.
    pub constant_groups: Option<u32>,
    /// The groups whose batches a step has, if others have computed it.
    pub batches_of: BTreeMap<Step, &'a Vec<Group>>,
    /// The group of each further batch in a step, with which a run makes up what it has missed.
    pub made_up: BTreeMap<Step, &'a Vec<Group>>,
    /// The number of groups from each of these steps on.
    pub resizes: BTreeMap<Step, u32>,
    /// The run's `min_groups` before each of these steps, and from it on.
    pub min_groups: BTreeMap<Step, (u32, u32)>,
    /// The batches that were skipped, by group and batch number.
    pub skipped: BTreeMap<(Group, u64), Seen>,
}

/// When and at which index an entry was first recorded.
#[derive(Clone, Copy)]
pub struct Seen {
    pub index: Index,
    pub t: f64,
}

pub struct Commit {
    /// Ascending.
    pub groups: Vec<Group>,
    /// `None` for a step that only `steps.jsonl` has.
    pub seen: Option<Seen>,
}

pub struct Restore {
    pub id: String,
    pub step: Step,
    pub seen: Seen,
    /// The last step committed before it: the end of its replay.
    pub head: Step,
}

pub struct Rollback {
    pub to: Step,
    pub seen: Seen,
}

impl Seen {
    pub fn of(event: &Event) -> Seen {
        Seen { index: event.index, t: event.t }
    }

    fn merge(&mut self, other: Seen) {
        self.t = self.t.min(other.t);
        if other.index.is_before(self.index) {
            self.index = other.index;
        }
    }

    /// Compares by log index. Only a record without indices falls back on clocks.
    pub fn precedes(self, other: Seen) -> bool {
        match (self.index.0, other.index.0) {
            (Some(this), Some(other)) => this < other,
            _ => self.t < other.t,
        }
    }
}

impl Commit {
    pub fn index(&self) -> Index {
        self.seen.map(|seen| seen.index).unwrap_or_default()
    }

    pub fn lists(&self, group: Group) -> bool {
        self.groups.binary_search(&group).is_ok()
    }
}

impl<'a> Log<'a> {
    pub fn new(record: &'a Record) -> Log<'a> {
        let mut log = Log::default();
        for (_, event) in record.events() {
            log.learn(event);
        }
        for logged in record.steps.iter().flatten() {
            log.commit(logged.step, &logged.groups);
        }
        log.restores.sort_by(|a, b| {
            a.seen.index.0.cmp(&b.seen.index.0).then(a.seen.t.total_cmp(&b.seen.t))
        });
        for restore in &mut log.restores {
            let before = |commit: &Commit| commit.seen.is_some_and(|at| !restore.seen.precedes(at));
            let head = log.commits.iter().rfind(|(_, commit)| before(commit));
            restore.head = head.map_or(0, |(&step, _)| step);
        }
        log
    }

    fn learn(&mut self, event: &'a Event) {
        let seen = Seen::of(event);
        match &event.kind {
            Kind::Committed { step, groups, batches_of, made_up } => {
                self.batches_of.extend((!batches_of.is_empty()).then_some((*step, batches_of)));
                self.made_up.extend((!made_up.is_empty()).then_some((*step, made_up)));
                self.commit(*step, groups).seen.get_or_insert(seen).merge(seen);
            }
            Kind::Checkpoint { step, shards } => {
                let first = self.checkpoints.entry(*step).or_insert((seen, shards));
                if seen.index.is_before(first.0.index) {
                    first.1 = shards;
                }
                first.0.merge(seen);
            }
            &Kind::Plan { step, rewound_to, rolled_back_to, resized_to, min_groups } => {
                if let Some(to) = rolled_back_to {
                    self.rollbacks.entry(step).or_insert(Rollback { to, seen }).seen.merge(seen);
                }
                if let Some(to) = rewound_to.or(rolled_back_to) {
                    self.rewinds.insert(step, to);
                    self.commit(step, &[]).seen.get_or_insert(seen).merge(seen);
                }
                self.resizes.extend(resized_to.map(|groups| (step, groups)));
                if let Some((before, after)) = min_groups {
                    self.min_groups.entry(step).or_insert((before, after)).1 = after;
                }
            }
            Kind::Skipped { group, batch } => {
                self.skipped.entry((*group, *batch)).or_insert(seen).merge(seen)
            }
            Kind::Durable { step } => self.durable.entry(*step).or_insert(seen).merge(seen),
            Kind::Restore { id, step } => {
                let id = id.to_string();
                match self.restores.iter_mut().find(|restore| restore.id == id) {
                    Some(restore) => restore.seen.merge(seen),
                    None => self.restores.push(Restore { id, step: *step, seen, head: 0 }),
                }
            }
            _ => {}
        }
    }

    fn commit(&mut self, step: Step, groups: &[Group]) -> &mut Commit {
        self.commits.entry(step).or_insert_with(|| Commit { groups: sorted(groups), seen: None })
    }

    pub fn head(&self) -> Step {
        self.commits.keys().next_back().copied().unwrap_or(0)
    }

    /// The batches of steps 1, 2, ... up to the first gap.
    pub fn unbroken(&self) -> Vec<Batches> {
        let steps = Vec::from_iter((1..).map_while(|step| self.groups_with_batches(step)));
        self.number_batches(steps.iter().map(Vec::as_slice))
    }

    /// The groups whose batches a committed step must have.
    pub fn groups_with_batches(&self, step: Step) -> Option<Vec<Group>> {
        let present = &self.commits.get(&step)?.groups;
        let resized = self.resizes.range(..=step).next_back().map(|it| *it.1);
        Some(match self.constant_groups.filter(|_| !present.is_empty()) {
            Some(at_first) => (0..resized.unwrap_or(at_first)).collect(),
            None => sorted(self.batches_of.get(&step).unwrap_or(&present)),
        })
    }

    /// Whether no part of the step's sum goes by this group's name, as at a stream's end. Made-up
    /// batches take the first names that are free.
    pub fn has_no_part(&self, step: Step, group: Group) -> bool {
        let made_up = self.made_up.get(&step).map_or(0, |it| it.len());
        let is_left = |of: &[Group]| (0..group).filter(|it| !of.contains(it)).count() >= made_up;
        self.batches_of.get(&step).is_some_and(|of| is_left(of) && !of.contains(&group))
    }

    /// Gives each group of the steps 1, 2, ... the next of its batches that was not skipped.
    pub fn number_batches<'g>(&self, steps: impl Iterator<Item = &'g [Group]>) -> Vec<Batches> {
        let mut next = BTreeMap::<Group, u64>::new();
        let mut after_targets = BTreeMap::from([(0, next.clone())]);
        let mut numbered = Vec::new();
        for (step, groups) in (1..).zip(steps) {
            if let Some(then) = self.rewinds.get(&step).and_then(|to| after_targets.get(to)) {
                if self.rollbacks.contains_key(&step) {
                    next.clear();
                }
                // A rewind's target may be ahead, if a rollback had abandoned it.
                for (&group, &batch) in then {
                    next.entry(group).and_modify(|it| *it = batch.max(*it)).or_insert(batch);
                }
            }
            let mut take = |&group: &Group| {
                let next = next.entry(group).or_default();
                while self.is_skipped((group, *next), step) {
                    *next += 1;
                }
                *next += 1;
                (group, *next - 1)
            };
            numbered.push(groups.iter().map(&mut take).collect());
            self.made_up.get(&step).copied().into_iter().flatten().for_each(|it| _ = take(it));
            if self.rewinds.values().any(|&to| to == step) {
                after_targets.insert(step, next.clone());
            }
        }
        numbered
    }

    /// A step may have used a batch that was skipped after a rollback had given it back.
    fn is_skipped(&self, batch: (Group, u64), step: Step) -> bool {
        let mut rollbacks = self.rollbacks.range(step..).filter(|(_, it)| it.to < step);
        let skip = self.skipped.get(&batch);
        skip.is_some_and(|&skip| !rollbacks.any(|(_, it)| it.seen.precedes(skip)))
    }

    pub fn is_rolled_back(&self, step: Step) -> bool {
        self.rollbacks.range(step..).any(|(_, rollback)| rollback.to < step)
    }

    /// Whether the state after `later` descends from that after `step`, or is the same.
    pub fn descends_from(&self, later: Step, step: Step) -> bool {
        match self.rewinds.range(..=later).next_back() {
            Some((&rewind, &to)) if step < rewind => to < rewind && self.descends_from(to, step),
            _ => step <= later,
        }
    }

    /// The step whose update made the state after `step`. That is `step` itself, except for a
    /// rewind or a rollback.
    pub fn origin_of(&self, step: Step) -> Step {
        self.rewinds.get(&step).filter(|&&to| to < step).map_or(step, |&to| self.origin_of(to))
    }

    /// Whether `step` was in the log by `index`. Step 0 always is.
    pub fn had_committed(&self, step: Step, index: Index) -> bool {
        step == 0 || self.commits.get(&step).is_some_and(|commit| !index.is_before(commit.index()))
    }

    /// The restore in force when a host wrote `event`, if there has been one.
    pub fn restore_at(&self, event: &Event) -> Option<&Restore> {
        self.restores.iter().rfind(|restore| !Seen::of(event).precedes(restore.seen))
    }
}

/// The groups of one step in ascending order, each with the number of its batch.
pub type Batches = Vec<(Group, u64)>;

pub fn sorted(groups: &[Group]) -> Vec<Group> {
    let mut groups = groups.to_vec();
    groups.sort_unstable();
    groups
}
