//! Follows a trainer that is not deterministic through its replays.
//!
//! Such a trainer gets another gradient whenever it computes a committed step again. The
//! difference follows from the number of the restore, so the checker can work out the exact state
//! that the hosts must then have, and whether the run may go on from it.

use std::collections::{BTreeMap, BTreeSet};

use spareline_protocol::{Digest, Generation, Rank, Step};

use crate::{model::Slice, record::replay::Replay};

#[derive(Default)]
pub struct Drift {
    /// The state that the hosts must have now.
    live: Vec<Slice>,
    /// The replay has passed a step with another state than the one that stands.
    is_astray: bool,
    /// The steps on which nothing has been built, so that any result of theirs may yet stand.
    open: BTreeSet<Step>,
    /// Every state that the hosts have had after each step.
    results: BTreeMap<Step, Vec<Vec<Slice>>>,
    /// The sum of each rank in each round that has settled a step.
    sums: BTreeMap<(Step, Generation), Vec<Vec<u32>>>,
}

impl Drift {
    pub fn new(replay: &Replay) -> Self {
        Self { live: replay.state(Step(0)).unwrap_or_default().to_vec(), ..Self::default() }
    }

    pub fn is_open(&self, step: Step) -> bool {
        self.open.contains(&step)
    }

    pub fn live_digest(&self, rank: Rank) -> Digest {
        self.live[rank.index()].digest()
    }

    pub fn has_had(&self, step: Step, is_meant: impl Fn(&[Slice]) -> bool) -> bool {
        self.results.get(&step).into_iter().flatten().any(|state| is_meant(state))
    }

    /// Whether the latest result of this step differs from every earlier one.
    pub fn has_changed(&self, step: Step) -> bool {
        let results = self.results.get(&step).and_then(|it| it.split_last());
        results.is_some_and(|(latest, earlier)| !earlier.contains(latest))
    }

    pub fn sum(&self, step: Step, generation: Generation) -> Option<&[Vec<u32>]> {
        self.sums.get(&(step, generation)).map(Vec::as_slice)
    }

    /// The hosts have loaded this state, or have kept theirs under the number of a rewind.
    pub fn move_to(&mut self, step: Step, loaded: Option<Vec<Slice>>) {
        if let Some(state) = loaded {
            (self.live, self.is_astray) = (state, false);
        }
        self.results.entry(step).or_default().push(self.live.clone());
    }

    /// The hosts have voted from their state after this step, which makes that stand if none did.
    pub fn build_on(&mut self, replay: &mut Replay, step: Step) {
        if !self.is_astray && self.open.remove(&step) {
            replay.set_state(step, self.live.clone());
        }
        self.is_astray = replay.state(step) != Some(&self.live);
    }

    /// A checkpoint with this state is complete, which makes the state stand if none did.
    pub fn save(&mut self, replay: &mut Replay, step: Step, state: &[Slice]) {
        let is_result = if self.is_astray { state != self.live } else { true };
        if is_result && self.has_had(step, |it| it == state) && self.open.remove(&step) {
            replay.set_state(step, state.to_vec());
        }
    }

    /// A round has settled this step by computing it, with this noise.
    pub fn compute(&mut self, replay: &Replay, step: Step, generation: Generation, noise: f32) {
        self.sums.insert((step, generation), replay.sums(step, &self.live, noise));
        self.load(replay, step, generation);
    }

    /// A round has settled this step with the sum of the round of `generation`.
    pub fn load(&mut self, replay: &Replay, step: Step, generation: Generation) {
        if let Some(sums) = self.sums.get(&(step, generation)) {
            replay.update(step, &mut self.live, sums);
        }
        self.move_to(step, None);
    }

    pub fn commit(&mut self, replay: &Replay, step: Step, generation: Generation) {
        self.compute(replay, step, generation, 0.0);
        self.open.insert(step);
    }

    /// The run has accepted the hosts' state after this step, so no later result stands any more.
    pub fn diverge(&mut self, replay: &mut Replay, step: Step) {
        self.open.extend((step.0..=replay.last().0).map(Step));
        self.is_astray = false;
        self.build_on(replay, step);
    }
}
