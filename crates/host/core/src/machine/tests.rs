//! One host, driven through its public interface. The simulator tests hosts together.

use bytes::Bytes;
use spareline_protocol::{
    Assignment, Blocker, BuiltModel, CheckpointCommand, Chunk, Down, Ending, Generation, HostPhase,
    Inventory, NeedsGroup, Notice, PeerMessage, Rank, Request, RestoreId, Round, ShortCommit, Step,
    StepRecord, SumHandling, TroubleKind, Up, Vote,
};

use super::*;
use crate::{
    io::Route,
    task::{Done, Layout, Reduced, Task},
    testing::*,
};

const LEADER: Route = Route::Coordinator(0);

/// A host in `g0r0` that has allocated its memory and has run its warm-up pass.
struct Fixture {
    host: Host,
    /// The task that the trainer has been given and has not answered.
    task: Option<Task>,
    /// The effects of the latest event, apart from a task.
    effects: Vec<Effect>,
    now: Now,
}

impl Fixture {
    fn new() -> Self {
        Self::with_layout(layout())
    }

    fn with_layout(layout: Layout) -> Self {
        let (name, domain, placement_hint) = Default::default();
        let identity = Identity {
            name,
            domain,
            machine: "m0".into(),
            zone: String::new(),
            machine_hosts: 1,
            run_name: None,
            peer: peer(0),
            placement_hint,
            last_step: None,
        };
        let model = Model { parameters: 1, facts: Vec::new() };
        let host = Host::new(Config {
            start_up: None,
            identity,
            model,
            remembered: None,
            job: Default::default(),
            exchange: None,
        });
        let mut it = Self { host, task: None, effects: Vec::new(), now: Now::ZERO };
        it.handle(Event::RouteOpened(LEADER));
        it.handle(Event::Down(LEADER, Down::NewLeader { term: 1, coordinators: Vec::new() }));
        let (run, spec) = (RunId(1), Box::new(spec()));
        it.tell(Notice::Welcome {
            host: spareline_protocol::HostId(0),
            session: 1,
            run,
            spec,
            settings: Vec::new(),
            log_id: LogId::default(),
            has_distinct_seeds: true,
            start_step: None,
            first_batch_size: None,
        });
        it.tell(Notice::Lane(lane(&[0, 1, 2])));
        it.tell(Notice::Assignment(Some(assignment())));
        it.tell(Notice::Resync { group_version: 1 });
        assert!(matches!(it.answer(Done::Prepared(layout)), Task::Prepare { .. }));
        assert!(matches!(it.answer(Done::Rendezvous { after: ms(0) }), Task::Rendezvous(_)));
        it
    }

    /// A new host in a run that is paused after step 25. It has prefetched the checkpoint of step 20.
    fn prefetched() -> Self {
        let (mut it, source) = (Self::new(), shard(20, &[1]));
        it.advance(&[], round(&[], 26));
        it.tell(Notice::CheckpointCommand(CheckpointCommand::Load {
            restore: RestoreId(1),
            sources: vec![source.clone()],
        }));
        assert!(it.fetches_a_shard());
        it.handle(Event::Fetched(source.shard.id, Some(Bytes::new())));
        assert!(matches!(it.answer(Done::Changed), Task::Install(_)));
        assert!(it.task.is_none() && it.host.holds().is_none());
        it
    }

    /// A host that has resynced to step 4 from the groups 1 and 2, and has met its group.
    fn resynced() -> Self {
        let mut it = Self::new();
        it.advance(&[], round(&[1, 2], 5));
        for index in 0..4 {
            assert_eq!(it.activity(), (HostPhase::Resync, Some(Blocker::Peers)));
            it.send_chunk(4, index);
            assert!(matches!(it.answer(Done::Changed), Task::Install(_)));
        }
        assert!(matches!(it.answer(Done::Digest(DIGEST)), Task::Digest));
        it.tell(Notice::Rendezvous { group_version: 1 });
        assert!(matches!(it.answer(Done::Rendezvous { after: ms(0) }), Task::Rendezvous(_)));
        it
    }

    fn handle(&mut self, event: Event) {
        self.effects.clear();
        for effect in self.host.handle(self.now, event) {
            match effect {
                Effect::Task(task) => assert!(self.task.replace(task).is_none()),
                effect => self.effects.push(effect),
            }
        }
        assert_eq!(self.host.check_invariants(), Ok(()));
    }

    fn tell(&mut self, notice: Notice) {
        self.handle(Event::Down(LEADER, Down::All(notice)));
    }

    fn advance(&mut self, commits: &[StepRecord], round: Round) {
        self.tell(Notice::Advance {
            first_rank: Rank(0),
            log_id: LogId::default(),
            records: commits.to_vec(),
            round: round.into(),
        });
    }

    fn restore(&mut self, step: u64) {
        let (restore, generation) = (RestoreId(1), Generation(2));
        self.advance(&[], Round { restore, generation, loading: true, ..round(&[], step + 1) });
    }

    /// Answers the task in flight, and returns it.
    fn answer(&mut self, done: Done) -> Task {
        let task = self.task.take().expect("a task");
        self.handle(Event::Done(done));
        task
    }

    fn send(&mut self, from: u64, message: PeerMessage, value: f32) {
        self.handle(Event::FromPeer { peer: peer(from), message, payload: float(value) });
    }

    fn send_chunk(&mut self, step: u64, index: u32) {
        let at = at(step);
        self.send(
            1,
            PeerMessage::State {
                at,
                chunk: Chunk { index, of: 4 },
                piece: Chunk { index: 0, of: 1 },
                digest: DIGEST,
            },
            0.0,
        );
    }

    /// Ends the trainer's exchange with this sum.
    fn exchange(&mut self, sum: f32) {
        let done = Done::Exchanged(Reduced { sum: float(sum), ..Reduced::default() });
        assert!(matches!(self.answer(done), Task::Exchange { .. }));
    }

    fn compute(&mut self, value: f32) {
        let done = Done::Computed {
            gradient: float(value),
            summary: Default::default(),
            digest: DIGEST,
            loss: None,
            stop_asked_in: None,
            is_last_batch: false,
        };
        assert!(matches!(self.answer(done), Task::Compute { .. }));
    }

    fn fetches_a_shard(&self) -> bool {
        self.effects.iter().any(|effect| matches!(effect, Effect::Fetch(_)))
    }

    fn vote(&self) -> Option<Vote> {
        self.effects.iter().find_map(|effect| match effect {
            Effect::Up(_, Up::Requests(requests)) => match requests[..] {
                [(_, Request::Vote(vote))] => Some(vote),
                _ => None,
            },
            _ => None,
        })
    }

    fn activity(&self) -> (HostPhase, Option<Blocker>) {
        let activity = self.host.report(Now::ZERO).activity;
        (activity.phase, activity.waits_for)
    }

    /// The sum that the trainer has been told to apply.
    fn update(&self) -> Option<Bytes> {
        if let Some(Task::Apply { sum, .. }) = &self.task {
            Some(sum.blocks[0].clone())
        } else {
            None
        }
    }
}

#[test]
fn a_step_is_computed_reduced_and_voted_on_and_applied_only_after_its_commit() {
    let mut it = Fixture::resynced();
    it.advance(&[], Round { generation: Generation(2), ..round(&[0, 1], 5) });
    assert_eq!(it.activity(), (HostPhase::Compute, None));
    it.compute(1.0);
    assert_eq!(it.activity(), (HostPhase::Reduce, Some(Blocker::Peers)));
    it.exchange(3.0);
    assert_eq!(it.vote(), Some(vote(2, 5)));
    assert_eq!((it.activity(), it.update()), ((HostPhase::Idle, Some(Blocker::Leader)), None));

    let commit = StepRecord { generation: Generation(2), ..commit(&[0, 1], 5) };
    it.advance(&[commit], Round { generation: Generation(2), ..round(&[0, 1], 6) });
    assert_eq!((it.activity(), it.update()), ((HostPhase::Update, None), Some(float(3.0))));
}

#[test]
fn a_short_commit_is_applied_only_to_its_own_round_and_a_gap_opens_a_new_session() {
    for (generation, step, is_own) in [(2, 5, true), (3, 5, false), (2, 6, false)] {
        let (mut it, generation) = (Fixture::resynced(), Generation(generation));
        it.advance(&[], Round { generation: Generation(2), ..round(&[0, 1], 5) });
        it.compute(1.0);
        it.exchange(3.0);
        let [former, next] = [step, step + 1].map(|it| Round { generation, ..round(&[0, 1], it) });
        let record = StepRecord { generation, ..commit(&[0, 1], step) };
        let short = ShortCommit::new(LogId::default(), &former, &record, &next).unwrap();
        it.tell(Notice::Committed(short.into()));
        assert_eq!((it.update(), it.host.control.is_open()), (is_own.then(|| float(3.0)), is_own));
    }
}

#[test]
fn a_redone_step_has_nothing_of_the_fenced_group() {
    let mut it = Fixture::resynced();
    it.advance(&[], Round { generation: Generation(2), ..round(&[0, 1, 2], 5) });
    it.compute(1.0);
    it.advance(&[], Round { generation: Generation(3), ..round(&[0, 1], 5) });
    // The exchange with group 2 in it ends just after the fence.
    it.exchange(103.0);
    assert_eq!(it.vote(), None);
    it.exchange(3.0);
    assert_eq!(it.vote(), Some(vote(3, 5)));

    let commit = StepRecord { generation: Generation(3), ..commit(&[0, 1], 5) };
    it.advance(&[commit], Round { generation: Generation(3), ..round(&[0, 1], 6) });
    assert_eq!(it.update(), Some(float(3.0)));
}

#[test]
fn a_group_that_rejoins_fetches_the_sum_that_it_missed_and_then_computes() {
    for is_redone in [false, true] {
        let mut it = Fixture::resynced();
        let [(source, PeerMessage::WantNextSum { at, .. })] = sent(&mut it.effects)[..] else {
            panic!()
        };
        let commit =
            StepRecord { generation: Generation(1 + u64::from(is_redone)), ..commit(&[1, 2], 5) };
        it.advance(&[commit], Round { generation: Generation(3), ..round(&[0, 1, 2], 6) });
        let again = (source, PeerMessage::WantSum { at, blocks: vec![0] });
        assert_eq!(sent(&mut it.effects), Vec::from_iter(is_redone.then_some(again)));
        it.send(source.incarnation.0, PeerMessage::Sum { at, block: 0 }, 5.0);
        assert_eq!(it.update(), Some(float(5.0)));
        it.answer(Done::Applied { before: DIGEST, after: Digest(8) });
        assert!(matches!(it.task, Some(Task::Compute { step: Step(6), .. })));
    }
}

#[test]
fn a_bad_copy_is_tried_again_in_one_chunk_until_that_proves_too_slow() {
    let chunks_wanted = |it: &mut Fixture| {
        sent(&mut it.effects).into_iter().find_map(|(_, message)| match message {
            PeerMessage::WantState { chunk, .. } => Some(chunk.of),
            _ => None,
        })
    };
    let summed_bytes = 4 << 20;
    let mut it =
        Fixture::with_layout(Layout { summed_bytes, update_may_span_chunks: true, ..layout() });
    it.advance(&[], round(&[1, 2], 5));
    for index in 0..4 {
        it.send_chunk(4, index);
        it.answer(Done::Changed);
    }
    it.answer(Done::Digest(Digest(8)));
    assert_eq!(chunks_wanted(&mut it), Some(1));
    for step in 5..8 {
        it.advance(&[commit(&[1, 2], step)], round(&[1, 2], step + 1));
    }
    assert_eq!(chunks_wanted(&mut it), Some(4));
}

#[test]
fn a_prefetch_becomes_the_state_once_the_log_names_it_and_its_digest_is_right() {
    for digest in [DIGEST, Digest(8)] {
        let mut it = Fixture::prefetched();
        it.restore(20);
        assert!(matches!(it.answer(Done::Digest(digest)), Task::Digest));
        assert_eq!(it.host.holds().is_some(), digest == DIGEST);
    }
}

#[test]
fn a_prefetch_of_another_checkpoint_is_ignored() {
    let mut it = Fixture::prefetched();
    it.restore(10);
    assert!(it.task.is_none());
    let mut it = Fixture::prefetched();
    it.restore(0);
    assert!(matches!(it.task, Some(Task::Seed)));
}

#[test]
fn a_chunk_of_a_live_copy_ends_the_prefetch() {
    let mut it = Fixture::prefetched();
    it.send_chunk(25, 0);
    it.answer(Done::Changed);
    it.restore(20);
    assert!(it.fetches_a_shard());
}

#[test]
fn a_rank_whose_update_needs_its_group_meets_it_before_it_resyncs() {
    let built = BuiltModel { needs_group: NeedsGroup::ToUpdate, ..BuiltModel::default() };
    let mut it = Fixture::with_layout(Layout { built: Some(built), chunks_max: 1, ..layout() });
    let asks_for_state = |it: &Fixture| {
        let is_request = |effect: &Effect| {
            matches!(effect, Effect::ToPeer { message: PeerMessage::WantState { .. }, .. })
        };
        it.effects.iter().any(is_request)
    };
    it.advance(&[], round(&[1, 2], 5));
    assert!(!asks_for_state(&it));
    it.tell(Notice::Rendezvous { group_version: 1 });
    assert!(matches!(it.answer(Done::Rendezvous { after: ms(0) }), Task::Rendezvous(_)));
    assert!(asks_for_state(&it));
}

#[test]
fn a_refused_host_does_not_wait_for_its_update() {
    let mut it = Fixture::resynced();
    it.advance(&[], Round { generation: Generation(2), ..round(&[0, 1], 5) });
    it.compute(1.0);
    it.exchange(3.0);
    let commit = StepRecord { generation: Generation(2), ..commit(&[0, 1], 5) };
    it.advance(&[commit], Round { generation: Generation(2), ..round(&[0, 1], 6) });
    it.tell(Notice::Refused(spareline_protocol::Refusal::new("its log is behind", "restart it")));
    assert!(it.effects.iter().any(|effect| matches!(effect, Effect::End(_))));
}

#[test]
fn a_dismissed_host_gives_up_its_rendezvous() {
    let built = BuiltModel { needs_group: NeedsGroup::ToUpdate, ..BuiltModel::default() };
    let mut it = Fixture::with_layout(Layout { built: Some(built), ..layout() });
    it.advance(&[], round(&[1, 2], 5));
    it.tell(Notice::Rendezvous { group_version: 1 });
    it.tell(Notice::End(Ending::Drained, None));
    assert!(it.effects.iter().any(|effect| matches!(effect, Effect::Cancel)));
}

/// Nobody tells such a host that its slot is another's, and the rounds reach it until it has exited.
#[test]
fn a_dismissed_host_stores_and_offers_no_sum_of_a_later_round() {
    for is_dismissed in [false, true] {
        let mut it = Fixture::new();
        it.tell(Notice::SumKeeper(Some(peer(9))));
        if is_dismissed {
            it.tell(Notice::End(Ending::Drained, None));
        }
        it.advance(&[], Round { sum: SumHandling::Store, ..round(&[0], 1) });
        let stores = it.effects.iter().any(|it| matches!(it, Effect::SumDisk(_)));
        let offers = it
            .effects
            .iter()
            .any(|it| matches!(it, Effect::ToPeer { message: PeerMessage::KeepStripe { .. }, .. }));
        assert_eq!([stores, offers], [!is_dismissed; 2]);
    }
}

/// The other ranks have given that update up. In the new process group it would never end.
#[test]
fn a_rank_whose_update_waits_for_a_snapshot_does_not_meet_its_group_first() {
    let built = BuiltModel { needs_group: NeedsGroup::ToUpdate, ..BuiltModel::default() };
    let mut it = Fixture::with_layout(Layout { built: Some(built), ..layout() });
    it.advance(&[], round(&[1, 2], 5));
    it.tell(Notice::Rendezvous { group_version: 1 });
    it.answer(Done::Rendezvous { after: ms(0) });
    for index in 0..4 {
        it.send_chunk(4, index);
        it.answer(Done::Changed);
    }
    it.answer(Done::Digest(DIGEST));
    it.advance(&[], Round { generation: Generation(2), ..round(&[0, 1], 5) });
    it.compute(1.0);
    it.exchange(3.0);
    it.send(2, PeerMessage::WantState { at: at(4), chunk: Chunk { index: 0, of: 4 } }, 0.0);
    assert!(it.effects.iter().any(|effect| matches!(effect, Effect::Snapshot(..))));

    let commit = StepRecord { generation: Generation(2), ..commit(&[0, 1], 5) };
    it.tell(Notice::Assignment(Some(Assignment { group_version: 2, ..assignment() })));
    it.advance(&[commit], Round { generation: Generation(3), ..round(&[1], 6) });
    it.tell(Notice::Rendezvous { group_version: 2 });
    assert!(it.task.is_none(), "{:?}", it.task);
}

#[test]
fn a_copy_that_arrives_while_a_host_loads_a_checkpoint_counts_as_progress() {
    let mut it = Fixture::new();
    it.restore(20);
    let inventory = Inventory { shards: vec![shard(15, &[1]).shard], ..Inventory::default() };
    it.host.handle(ms(90), Event::Inventory(inventory));
    let activity = it.host.report(ms(95)).activity;
    assert_eq!((activity.phase, activity.elapsed), (HostPhase::Resync, ms(5)));
}

/// Its mates have finished that pass, and would leave a second one blocked in its collectives.
#[test]
fn a_pass_that_ends_just_after_it_was_cancelled_for_a_checksum_makes_its_group_start_over() {
    let mut it = Fixture::resynced();
    let members = vec![peer(0), peer(9)];
    it.tell(Notice::Assignment(Some(spareline_protocol::Assignment { members, ..assignment() })));
    it.advance(&[], Round { generation: Generation(2), ..round(&[0, 1, 2], 5) });
    let want = PeerMessage::WantState { at: at(4), chunk: Chunk { index: 0, of: 4 } };
    (0..2).for_each(|_| it.send(1, want.clone(), 0.0));
    it.now = ms(4000);
    it.advance(&[], Round { generation: Generation(3), ..round(&[], 5) });
    it.compute(1.0);
    assert_eq!(it.host.report(it.now).trouble.map(|it| it.kind), Some(TroubleKind::Failed));
}
