//! Loading a slice from the shards of a checkpoint.
//!
//! The leader logs a restore only once it is sure of every shard, which takes as long as reading
//! them. A host with nothing in its memory has nothing to lose, so it takes a *head start* on the
//! checkpoint that the leader expects to choose. That is no state: it is never reported, and it
//! counts only if the log then names that very checkpoint. Meanwhile the host goes on asking its
//! lane for a live copy, and the first share of one ends the head start.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use spareline_protocol::{Digest, Now, Peer, Round, ShardId, Source, StateId};

use super::{Effect, Host, State};

/// Beyond two shards at a time, so that one is read while another is installed.
const WINDOW_BYTES: u64 = 32 << 20;
const WINDOW_SHARDS_MAX: usize = 8;
const RETRY_AFTER: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub(super) struct Load {
    pub of: StateId,
    /// Each with the holders that the leader vouched for when it began. In a head start, none.
    fetching: BTreeMap<ShardId, Vec<Peer>>,
    /// The log has named this checkpoint.
    is_chosen: bool,
    arrived: Vec<Bytes>,
    /// Arrived or installed.
    done: BTreeSet<ShardId>,
    retry_at: Now,
}

impl Load {
    pub fn new(of: StateId) -> Self {
        let (fetching, arrived, done) = Default::default();
        Self { of, fetching, is_chosen: false, arrived, done, retry_at: Now::ZERO }
    }

    /// Hosts of a lane begin at different shards, by `turn`, so that all holders serve at once.
    fn fetch(&mut self, now: Now, sources: &[Source], turn: usize, out: &mut Vec<Effect>) {
        // The leader gives up on a holder that fell silent long before a connection does.
        for Source { shard, holders } in sources.iter().filter(|it| !it.holders.is_empty()) {
            let is_outdated = |asked: &Vec<_>| asked.iter().any(|peer| !holders.contains(peer));
            if self.fetching.get(&shard.id).is_some_and(is_outdated) {
                self.fetching.remove(&shard.id);
            }
        }
        let (early, late) = sources.split_at(turn % sources.len().max(1));
        for source in late.iter().chain(early) {
            let window = (WINDOW_BYTES / source.shard.size_bytes.max(1)) as usize;
            let busy = self.fetching.len() + self.arrived.len();
            if now < self.retry_at || busy >= window.clamp(2, WINDOW_SHARDS_MAX) {
                return;
            }
            let id = source.shard.id;
            let is_wanted = !self.done.contains(&id) && !self.fetching.contains_key(&id);
            if is_wanted && !source.holders.is_empty() {
                let vouched = if self.is_chosen { source.holders.clone() } else { Vec::new() };
                self.fetching.insert(id, vouched);
                out.push(Effect::Fetch(source.clone()));
            }
        }
    }

    fn on_fetched(&mut self, now: Now, id: ShardId, bytes: Option<Bytes>) {
        if self.fetching.remove(&id).is_none() {
            return;
        }
        if let Some(bytes) = bytes {
            self.done.insert(id);
            self.arrived.push(bytes);
        } else {
            self.retry_at = now + RETRY_AFTER;
        }
    }

    pub fn take_installable(&mut self) -> Vec<Bytes> {
        std::mem::take(&mut self.arrived)
    }

    /// What the state's digest must be, once every shard is installed.
    pub fn expected(&self, sources: &[Source]) -> Option<Digest> {
        let shards = sources.iter().map(|source| &source.shard);
        let is_complete = !sources.is_empty()
            && self.arrived.is_empty()
            && shards.clone().all(|shard| self.done.contains(&shard.id));
        is_complete.then(|| shards.map(|shard| shard.digest).sum())
    }

    pub fn permille(&self) -> u16 {
        let of = self.done.first().map_or(1, |id| id.share.of.max(1));
        (self.done.len() * 1000 / of as usize) as u16
    }
}

impl Host {
    /// Whether the log has named a checkpoint for the run to load.
    pub fn is_loading(&self) -> bool {
        self.round.loading
    }

    /// The state that the leader's directions lead to.
    fn directed_to(&self) -> Option<StateId> {
        let (restore, sources) = self.directions.as_ref()?;
        let ShardId { step, rank, .. } = sources.first()?.shard.id;
        Some(StateId { restore: *restore, rank, step })
    }

    /// The shards of a state, if the leader has said where they are.
    pub(super) fn sources(&self, of: StateId) -> &[Source] {
        let directions = self.directions.as_ref().filter(|_| self.directed_to() == Some(of));
        directions.map_or(&[], |(_, sources)| sources)
    }

    /// Shards can be fetched while the trainer is still making room for them.
    pub(super) fn fetch_shards(&mut self, now: Now) {
        self.review_head_start();
        let Some(of) = self.load().map(|load| load.of) else { return };
        let turn = self.seat.as_ref().map_or(0, |seat| seat.slot.group.index());
        let (sources, mut fetches) = (self.sources(of).to_vec(), Vec::new());
        let is_chosen = self.round.loading;
        if let Some(load) = self.load() {
            load.is_chosen = is_chosen;
            load.fetch(now, &sources, turn, &mut fetches);
        }
        self.out.append(&mut fetches);
    }

    pub(super) fn on_fetched(&mut self, now: Now, id: ShardId, bytes: Option<Bytes>) {
        if let Some(load) = self.load() {
            load.on_fetched(now, id, bytes);
        }
    }

    fn load(&mut self) -> Option<&mut Load> {
        match &mut self.state {
            State::Loading(load) => Some(load),
            _ => self.head_start.as_mut(),
        }
    }

    /// Begins a head start, or ends one that something else may overwrite or that leads nowhere.
    fn review_head_start(&mut self) {
        let is_blank = match &self.state {
            State::Nothing => true,
            State::Joining(resync) => resync.is_blank(),
            State::Seeded | State::Loading(_) | State::Whole { .. } => false,
        };
        let Round { restore, step, loading, ref roster, .. } = self.round;
        let expected = self.directed_to().filter(|to| {
            let is_ahead = if loading {
                (to.restore, to.step.next()) == (restore, step)
            } else {
                to.restore > restore && roster.is_empty()
            };
            is_blank && is_ahead && self.seat.as_ref().is_some_and(|it| it.slot.rank == to.rank)
        });
        if self.head_start.as_ref().map(|load| load.of) != expected {
            self.head_start = expected.map(Load::new);
        }
    }
}

#[cfg(test)]
mod tests {
    use spareline_protocol::*;

    use super::{super::*, Bytes};

    const SLOT: Slot = Slot { group: GroupId(0), rank: Rank(0) };
    const DIGEST: Digest = Digest(7);

    fn peer(nth: u64) -> Peer {
        Peer { incarnation: Incarnation(nth), address: ([127, 0, 0, 1], 1).into(), trainer_port: 0 }
    }

    /// A new host in a run that is paused after step 25. It has installed the checkpoint of step 20.
    fn with_head_start() -> Host {
        let (name, domain, wish) = Default::default();
        let identity =
            Identity { name, domain, run_name: None, peer: peer(0), wish, last_step: None };
        let model = Model { parameters: 1, facts: Vec::new() };
        let mut host = Host::new(Config { identity, model, remembered: None });
        host.spec = Some(RunSpec::default());
        host.seat = Some(Seat { slot: SLOT, since: Some(Epoch(0)), crew: vec![], crew_version: 0 });
        host.lane.peers = vec![Some(peer(0)), Some(peer(1))];
        let layout = Layout { state_bytes: 4 << 20, shares_max: 4, ..Layout::default() };
        (host.prepared, host.warm_alone) = (Some((SLOT, layout)), Some(SLOT));
        host.round.step = Step(26);

        let id = ShardId { step: Step(20), rank: SLOT.rank, share: Share { index: 0, of: 1 } };
        let shard =
            Shard { id, start: 0, stop: 1, size_bytes: 1, digest: DIGEST, checksum: [0; 32] };
        let sources = vec![Source { shard, holders: vec![peer(1)] }];
        let effects = tell(&mut host, Notice::Duty(Duty::Load { restore: RestoreId(1), sources }));
        assert!(effects.iter().any(|effect| matches!(effect, Effect::Fetch(_))));
        let effects = host.handle(Now::ZERO, Event::Fetched(id, Some(Bytes::new())));
        assert!(matches!(task(effects), Some(Task::Install(_))));
        assert!(task(host.handle(Now::ZERO, Event::Done(Done::Changed))).is_none());
        assert_eq!(host.holds(), None);
        host
    }

    fn tell(host: &mut Host, notice: Notice) -> Vec<Effect> {
        host.on_notice(Now::ZERO, notice);
        host.handle(Now::ZERO, Event::Wake)
    }

    fn task(effects: Vec<Effect>) -> Option<Task> {
        effects
            .into_iter()
            .find_map(|it| if let Effect::Task(task) = it { Some(task) } else { None })
    }

    fn restore(host: &mut Host, step: u64) -> Vec<Effect> {
        let (restore, epoch, step) = (RestoreId(1), Epoch(1), Step(step).next());
        let round = Round { restore, epoch, step, loading: true, ..Round::default() };
        tell(host, Notice::Advance { mark: Mark::default(), records: Vec::new(), round })
    }

    #[test]
    fn a_head_start_is_a_state_once_the_log_names_it_and_its_digest_is_right() {
        for digest in [DIGEST, Digest(8)] {
            let mut host = with_head_start();
            assert!(matches!(task(restore(&mut host, 20)), Some(Task::Digest)));
            host.handle(Now::ZERO, Event::Done(Done::Digest(digest)));
            assert_eq!(host.holds().is_some(), digest == DIGEST);
        }
    }

    #[test]
    fn a_shard_is_fetched_anew_when_a_holder_is_given_up() {
        let mut host = with_head_start();
        let (_, mut sources) = host.directions.take().unwrap();
        let mut load = super::Load::new(host.head_start.unwrap().of);
        load.is_chosen = true;
        let mut fetches = |holders: &[u64]| {
            sources[0].holders = holders.iter().copied().map(peer).collect();
            let mut out = Vec::new();
            load.fetch(Now::ZERO, &sources, 0, &mut out);
            out.len()
        };
        assert_eq!([&[1][..], &[1, 2], &[2], &[2]].map(&mut fetches), [1, 0, 1, 0]);
    }

    #[test]
    fn a_head_start_on_another_checkpoint_is_worth_nothing() {
        assert!(task(restore(&mut with_head_start(), 10)).is_none());
        assert!(matches!(task(restore(&mut with_head_start(), 0)), Some(Task::Seed)));
    }

    #[test]
    fn a_share_of_a_live_copy_ends_the_head_start() {
        let mut host = with_head_start();
        let (at, share) = (host.state_id(Step(25)).unwrap(), Share { index: 0, of: 4 });
        let message = PeerMessage::State { at, share, digest: Digest(9) };
        host.handle(Now::ZERO, Event::FromPeer { peer: peer(1), message, payload: Bytes::new() });
        host.handle(Now::ZERO, Event::Done(Done::Changed));
        let effects = restore(&mut host, 20);
        assert!(effects.iter().any(|effect| matches!(effect, Effect::Fetch(_))));
    }
}
