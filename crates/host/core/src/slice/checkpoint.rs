//! Loads the model state from the shards of a checkpoint.
//!
//! The leader logs a restore only once it is sure of every shard, which takes as long as reading
//! them. A host with empty memory has nothing to lose, so it *prefetches* the checkpoint that the
//! leader expects to choose. A prefetch is never reported as state, and counts only if the log then
//! names that same checkpoint. Meanwhile the host keeps asking its lane for a live copy, and the
//! first chunk of one ends the prefetch.
//!
//! A sharded model's host joins before its trainer builds the model and warms up. The shards wait in host
//! memory meanwhile.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use spareline_protocol::{Digest, Now, Peer, RestoreId, Round, ShardId, Source, StateId};

use super::fetcher::Fetcher;
use crate::{io::Effect, view::ClusterView};

/// The limits on shards that are requested or wait to be installed. Two are always allowed, so
/// that one is read while another is installed.
const WINDOW_BYTES: u64 = 32 << 20;
const WINDOW_SHARDS_MAX: usize = 8;
/// So many gradients' worth of shards may wait for a trainer that warms up. A returning host may take as
/// much memory, and Adam's state has three.
const EARLY_GRADIENTS: u64 = 4;
const RETRY_AFTER: Duration = Duration::from_millis(100);

fn window(shard_bytes: u64) -> usize {
    ((WINDOW_BYTES / shard_bytes.max(1)) as usize).clamp(2, WINDOW_SHARDS_MAX)
}

/// The leader's latest word on where the shards of a checkpoint are.
#[derive(Debug, Default)]
pub struct ShardLocations(Option<(StateId, Vec<Source>)>);

impl ShardLocations {
    pub fn new(restore: RestoreId, sources: Vec<Source>) -> Self {
        let first = sources.first().map(|source| source.shard.id);
        Self(first.map(|ShardId { step, rank, .. }| (StateId { restore, rank, step }, sources)))
    }

    /// If the run goes on without the restore that the leader expected, a live copy has turned up
    /// and the restore is off.
    pub fn on_round(&mut self, round: &Round) {
        self.0
            .take_if(|(state, _)| state.restore > round.restore && !round.participants.is_empty());
    }

    /// The checkpoint that this host is to load, or that the leader expects it to load soon.
    pub fn expected(&self, view: &ClusterView) -> Option<StateId> {
        let (&(state, _), round) = (self.0.as_ref()?, &view.round);
        let is_next = if round.loading {
            (state.restore, state.step) == (round.restore, view.checkpoint())
        } else {
            state.restore > round.restore && view.is_paused()
        };
        (is_next && view.slot()?.rank == state.rank).then_some(state)
    }

    fn of(&self, state: StateId) -> &[Source] {
        self.0.as_ref().filter(|(of, _)| *of == state).map_or(&[], |(_, sources)| sources)
    }
}

#[derive(Debug)]
pub struct Load {
    pub of: StateId,
    /// Each request remembers the holders that the leader had confirmed when it was sent.
    requests: Fetcher<ShardId, Vec<Peer>>,
    arrived: Vec<Bytes>,
    /// How many of those came while the trainer was warming up, and their size.
    early: (usize, u64),
    /// The shards that have arrived or are installed.
    fetched: BTreeSet<ShardId>,
}

impl Load {
    pub fn new(of: StateId) -> Self {
        let (arrived, fetched) = (Vec::new(), BTreeSet::new());
        Self { of, requests: Fetcher::new(), arrived, early: (0, 0), fetched }
    }

    /// Call this while the trainer cannot install anything. Shards that fit then leave the window.
    pub fn set_aside(&mut self, view: &ClusterView) {
        let (count, bytes) = &mut self.early;
        while let Some(size) = self.arrived.get(*count).map(|it| it.len() as u64)
            && *bytes + size <= EARLY_GRADIENTS.saturating_mul(view.logged_sum_bytes())
        {
            (*count, *bytes) = (*count + 1, *bytes + size);
        }
    }

    pub fn request(
        &mut self,
        now: Now,
        view: &ClusterView,
        locations: &ShardLocations,
        out: &mut Vec<Effect>,
    ) {
        let sources = locations.of(self.of);
        // The leader gives up on a silent holder long before a connection to it would time out.
        for Source { shard, holders } in sources.iter().filter(|it| !it.holders.is_empty()) {
            let is_outdated = |asked: &Vec<_>| asked.iter().any(|peer| !holders.contains(peer));
            if self.requests.get(&shard.id).is_some_and(is_outdated) {
                self.requests.remove(&shard.id);
            }
        }
        // The hosts of a lane start at different shards, so that all holders serve at once.
        let turn = view.slot().map_or(0, |slot| slot.group.index());
        let (later, first) = sources.split_at(turn % sources.len().max(1));
        for source in first.iter().chain(later) {
            let busy = self.requests.in_flight() + self.arrived.len() - self.early.0;
            if now < self.requests.ready_at() || busy >= window(source.shard.size_bytes) {
                return;
            }
            let id = source.shard.id;
            let is_wanted = !self.fetched.contains(&id) && self.requests.get(&id).is_none();
            if is_wanted && !source.holders.is_empty() {
                // During a prefetch the leader has not confirmed any holder yet.
                let confirmed =
                    if view.round.loading { source.holders.clone() } else { Vec::new() };
                self.requests.start(now, id, confirmed);
                out.push(Effect::Fetch(source.clone()));
            }
        }
    }

    pub fn on_fetched(&mut self, now: Now, id: ShardId, bytes: Option<Bytes>) {
        if !self.requests.remove(&id) {
            return;
        }
        if let Some(bytes) = bytes {
            self.fetched.insert(id);
            self.arrived.push(bytes);
        } else {
            self.requests.wait_until(now + RETRY_AFTER);
        }
    }

    /// At most a window's worth, because the leader times each task.
    pub fn take_installable(&mut self) -> Vec<Bytes> {
        let count = self.arrived.first().map_or(0, |it| window(it.len() as u64));
        let count = if self.early.0 == 0 { self.arrived.len() } else { count.min(self.early.0) };
        self.early.0 = self.early.0.saturating_sub(count);
        self.arrived.drain(..count).collect()
    }

    /// The digest that the state must have, or `None` until every shard is installed.
    pub fn expected_digest(&self, locations: &ShardLocations) -> Option<Digest> {
        let sources = locations.of(self.of);
        let shards = sources.iter().map(|source| &source.shard);
        let is_complete = !sources.is_empty()
            && self.arrived.is_empty()
            && shards.clone().all(|shard| self.fetched.contains(&shard.id));
        is_complete.then(|| shards.map(|shard| shard.digest).sum())
    }

    pub fn permille(&self) -> u16 {
        let of = self.fetched.first().map_or(1, |id| id.chunk.of.max(1));
        (self.fetched.len() * 1000 / of as usize) as u16
    }
}

#[cfg(test)]
mod tests {
    use spareline_protocol::{Chunk, RunId, Settings, SettingsVersion, Step};

    use super::*;
    use crate::testing::{SLOT, ms, peer, shard, spec, view};

    #[test]
    fn a_shard_is_requested_again_when_the_leader_gives_up_on_a_holder() {
        let mut view = view(&[], 21);
        view.round.loading = true;
        let mut load = Load::new(view.state_id(SLOT.rank, Step(20)));
        let requests = |holders: &[u64]| {
            let (locations, mut out) =
                (ShardLocations::new(RestoreId(0), vec![shard(20, holders)]), vec![]);
            load.request(ms(0), &view, &locations, &mut out);
            out.len()
        };
        assert_eq!([&[1][..], &[1, 2], &[2], &[2]].map(requests), [1, 0, 1, 0]);
    }

    #[test]
    fn four_gradients_of_shards_wait_for_a_trainer_that_warms_up() {
        let by_rank = vec![(Vec::new(), Settings { sum_bytes: 5, ..Settings::default() })];
        let version = SettingsVersion { after: Step(0), first_batch: 0, by_rank }.outline();
        let mut view = ClusterView::new(peer(0), None);
        view.join(RunId(1), Box::new(spec()), vec![version], &mut Vec::new());
        let source = |index| {
            let mut source = shard(20, &[1]);
            source.shard.id.chunk = Chunk { index, of: 40 };
            source
        };
        let locations = ShardLocations::new(RestoreId(0), (0..40).map(source).collect());
        let mut load = Load::new(view.state_id(SLOT.rank, Step(20)));
        for _ in 0..40 {
            let mut out = Vec::new();
            load.set_aside(&view);
            load.request(ms(0), &view, &locations, &mut out);
            for effect in out {
                let Effect::Fetch(source) = effect else { panic!("it only fetches") };
                load.on_fetched(ms(0), source.shard.id, Some(vec![0].into()));
            }
        }
        assert_eq!([(); 5].map(|()| load.take_installable().len()), [8, 8, 4, 8, 0]);
    }
}
