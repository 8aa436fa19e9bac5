//! This host's copy of its rank's model state: how it gets one, and how it keeps it current.
//!
//! ```text
//!            ┌─► Seeded ─────┐   the run starts
//!    Empty ──┼─► Loading ────┼─► Verified ◄─┐ applies each committed sum
//!      ▲     ├─► Resyncing ──┤      │ └─────┘
//!      │     └── a transfer ─┘      │
//!      └────────── Discard ─────────┘
//! ```
//!
//! The bytes live in the trainer. This module knows what they hold, and chooses the tasks that
//! change them. A method that finds the state unusable returns a [`Discard`], and the caller then
//! drops everything else that depends on the state.

mod checkpoint;
mod discard;
mod download;
mod fetcher;
mod guesses;
mod pace;
pub mod pieces;
mod resync;
mod sums;

use std::time::Duration;

use bytes::Bytes;
use spareline_protocol::{
    Chunk, Digest, Incarnation, Now, Pace, Rank, Round, ShardId, Slot, StateId, Step, StepRecord,
    Timeouts,
};

use self::{
    checkpoint::Load,
    guesses::{Guesses, blocks_of_next_sum},
    pace::Lag,
    resync::Resync,
    sums::Sums,
};
pub use self::{checkpoint::ShardLocations, discard::Discard, pieces::ReceivedChunk};
use super::{
    io::{Effect, Record},
    task::{Layout, Sum, Task},
    trainer::{Job, Order},
    view::ClusterView,
};

/// What the trainer's memory holds.
#[derive(Debug)]
enum State {
    Empty,
    /// The initial state of the run, whose digest has not been taken yet.
    Seeded,
    Loading(Load),
    Resyncing(Box<Resync>),
    Verified(Verified),
}

/// A complete state whose digest has been checked. Only such a state is reported, copied or
/// computed from.
#[derive(Clone, Copy, Debug)]
pub struct Verified {
    pub step: Step,
    pub digest: Digest,
    /// Whether the host got this state by an update, and not from a checkpoint or a peer.
    pub is_applied: bool,
    verified_at: Now,
    /// The host has taken this state to another group, and its history does not say so yet.
    has_unrecorded_move: bool,
}

impl Verified {
    fn new(now: Now, step: Step, digest: Digest) -> Self {
        Self { step, digest, is_applied: false, verified_at: now, has_unrecorded_move: false }
    }
}

/// The memory that the trainer has allocated for one rank.
#[derive(Debug)]
struct Memory {
    /// The host's latest slot. A spare keeps its memory, because its lane may yet need the state.
    slot: Slot,
    layout: Layout,
    state: State,
}

#[derive(Debug, Default)]
pub struct Slice {
    memory: Option<Memory>,
    pub sums: Sums,
    pub guesses: Guesses,
    /// The version of the host's group, and the first step at whose commit that could have been admitted.
    ready_since: Option<(Option<u64>, Step)>,
    pub shard_locations: ShardLocations,
    /// A checkpoint that is being fetched before the log names it. It can start even before the
    /// trainer has allocated the memory.
    prefetch: Option<Load>,
    /// For the next resync only, because a large state may not arrive in time as one chunk. See
    /// [`Layout::update_may_span_chunks`].
    resyncs_in_one_chunk: bool,
    /// Each resync asks another peer first, in case the last one was cut short before it timed out.
    resyncs_begun: usize,
    lag: Lag,
    /// When a peer last sent a part of a sum or of the state, since the latest resync began.
    data_at: Option<Now>,
    /// The host has fallen too far behind, and answers to its requests are still coming. A new resync
    /// would queue behind those, and each would keep more gradients alive on the sources.
    is_draining: bool,
}

/// What the slice holds.
impl Slice {
    fn state(&self) -> &State {
        self.memory.as_ref().map_or(&State::Empty, |memory| &memory.state)
    }

    fn state_mut(&mut self) -> Option<&mut State> {
        self.memory.as_mut().map(|memory| &mut memory.state)
    }

    fn resync_mut(&mut self) -> Option<&mut Resync> {
        if let State::Resyncing(resync) = self.state_mut()? { Some(resync) } else { None }
    }

    fn verified_mut(&mut self) -> Option<&mut Verified> {
        if let State::Verified(verified) = self.state_mut()? { Some(verified) } else { None }
    }

    pub fn layout(&self) -> Option<&Layout> {
        self.memory.as_ref().map(|memory| &memory.layout)
    }

    pub fn rank(&self) -> Option<Rank> {
        self.memory.as_ref().map(|memory| memory.slot.rank)
    }

    pub fn verified(&self) -> Option<Verified> {
        if let State::Verified(verified) = self.state() { Some(*verified) } else { None }
    }

    pub fn is_empty(&self) -> bool {
        matches!(self.state(), State::Empty)
    }

    /// Whether a resync that began anew would only ask for the same state again. Its answer would
    /// queue behind the first one.
    pub fn is_fetching_latest(&self, view: &ClusterView) -> bool {
        matches!(self.state(), State::Resyncing(it) if it.step() == view.last_committed())
    }

    /// While a standby's state or sums are arriving, the last step that it could apply.
    pub fn arrived_up_to(&self, now: Now, view: &ClusterView) -> Option<Step> {
        match self.state() {
            State::Resyncing(resync) => resync.is_arriving(now).then_some(Step(0)),
            State::Verified(state) if !view.is_participant() => {
                let is_flowing = self.has_data_within(now, Timeouts::CHUNK_REPLY);
                Some(self.sums.reach(state.step))
                    .filter(|&it| is_flowing && it < view.last_committed())
            }
            _ => None,
        }
    }

    fn has_data_within(&self, now: Now, time: Duration) -> bool {
        self.data_at.is_some_and(|at| now < at + time)
    }

    pub fn has_digest(&self, digest: Digest) -> bool {
        self.verified().is_some_and(|verified| verified.digest == digest)
    }

    /// Whether this is the state that the current round starts from.
    pub fn is_current(&self, view: &ClusterView) -> bool {
        self.verified().is_some_and(|verified| verified.step.next() == view.round.step)
    }

    /// Whether the state is verified, and the sum of its next step is at hand.
    pub fn has_update_ready(&self) -> bool {
        self.verified().is_some_and(|Verified { step, .. }| self.sums.reach(step) > step)
    }

    /// While the run is paused no step checks the state, but peers and checkpoints still copy it.
    pub fn is_checksum_due(&self, now: Now, view: &ClusterView) -> bool {
        let is_old = |it: Verified| now > it.verified_at + Timeouts::IDLE_CHECKSUM;
        view.is_paused() && self.verified().is_some_and(is_old)
    }

    /// How far this host's sums reach, if a single participant must slow down for it to catch up.
    pub fn lags_at(&self, view: &ClusterView) -> Option<Step> {
        let (step, is_starved) = match self.state() {
            // A standby is admitted only if it has applied one step by the time the next commits.
            State::Verified(verified) => (verified.step, false),
            // Sums that came any faster would fill the link, and leave no room for chunks.
            State::Resyncing(resync) => (resync.step(), resync.is_starved()),
            State::Empty | State::Seeded | State::Loading(_) => return None,
        };
        (step < view.last_committed() || is_starved).then(|| self.sums.reach(step))
    }

    /// See [`spareline_protocol::Report::pace`].
    pub fn pace(&self, view: &ClusterView) -> Option<Pace> {
        let step = self.step().filter(|_| !view.is_spare() && !view.is_participant())?;
        let pace = self.lag.pace(self.layout()?, step, self.sums.reach(step));
        // At an eviction, this would be news from each of the group's ranks.
        (pace.to_gain.is_some() || !self.is_current(view)).then_some(pace)
    }

    /// How many thousandths of the state have been fetched, and the peer of the latest chunk.
    pub fn fetch_progress(&self) -> (u16, Option<Incarnation>) {
        match self.state() {
            State::Resyncing(resync) => (resync.permille(), resync.last_source()),
            State::Loading(load) => (load.permille(), None),
            State::Empty | State::Seeded | State::Verified(_) => (0, None),
        }
    }

    /// When the next chunk is to be requested.
    pub fn wake_at(&self, view: &ClusterView) -> Option<Now> {
        let State::Resyncing(resync) = self.state() else { return None };
        resync.due_at().filter(|_| !view.is_spare())
    }

    /// Whether the memory holds nothing that a prefetched shard could overwrite.
    fn is_blank(&self) -> bool {
        match self.state() {
            State::Empty => true,
            State::Resyncing(resync) => !resync.has_chunks(),
            State::Seeded | State::Loading(_) | State::Verified(_) => false,
        }
    }

    /// The step that the state's next update starts from, if the state follows the run.
    fn step(&self) -> Option<Step> {
        match self.state() {
            State::Verified(verified) => Some(verified.step),
            State::Resyncing(resync) => Some(resync.step()),
            State::Empty | State::Seeded | State::Loading(_) => None,
        }
    }

    /// Returns the first rule that does not hold. `applying` is the update whose result is wanted.
    pub fn broken_invariant(
        &self,
        view: &ClusterView,
        applying: Option<Step>,
    ) -> Option<&'static str> {
        let slots = self.memory.as_ref().map(|memory| memory.slot).zip(view.slot());
        let rules = [
            (
                slots.is_none_or(|(own, assigned)| own == assigned),
                "the memory is for the assigned slot",
            ),
            (
                self.step().is_none_or(|it| it <= view.last_committed()),
                "the state is of a committed step",
            ),
            (
                self.step().is_none_or(|it| self.sums.are_consecutive_after(it)),
                "no update is skipped",
            ),
            (applying.is_none_or(|it| self.step() == Some(it.previous())), "updates run in order"),
            (self.prefetch.is_none() || self.is_blank(), "a prefetch overwrites no state"),
            (
                !matches!(self.state(), State::Resyncing(it) if !it.accounts_for_every_chunk()),
                "a resync loses track of no chunk",
            ),
        ];
        rules.into_iter().find(|(holds, _)| !holds).map(|(_, rule)| rule)
    }
}

/// What the leader says.
impl Slice {
    pub fn on_assigned(&mut self, slot: Slot) -> Result<(), Discard> {
        let Some(memory) = &mut self.memory else { return Ok(()) };
        if memory.slot.rank != slot.rank {
            return Err(Discard::RankChanged);
        }
        if std::mem::replace(&mut memory.slot, slot) != slot {
            self.verified_mut().into_iter().for_each(|it| it.has_unrecorded_move = true);
        }
        Ok(())
    }

    /// Records that the state now serves another group. A step that the host has voted for is
    /// recorded under its former slot, so the move is recorded after that step.
    pub fn record_move(&mut self, view: &ClusterView, has_voted: bool, out: &mut Vec<Effect>) {
        let Some(Memory { slot, state: State::Verified(state), .. }) = &mut self.memory else {
            return;
        };
        let is_voted = |step| self.sums.get(step).is_some_and(|next| next.voted_as.is_some());
        if state.has_unrecorded_move && !has_voted && !is_voted(state.step.next()) {
            state.has_unrecorded_move = false;
            let Verified { step, digest, .. } = *state;
            view.record(
                Record::Resynced { step, slot: *slot, digest, bytes: 0, is_transfer: false },
                out,
            );
        }
    }

    /// Queues a committed step. `staged` is its sum, if this host voted for the step in that slot.
    /// It may also have been `transferred`.
    pub fn on_commit(
        &mut self,
        now: Now,
        view: &ClusterView,
        mut commit: StepRecord,
        first_rank: Rank,
        staged: Option<(Slot, Sum)>,
        transferred: Option<Bytes>,
    ) -> Result<(), Discard> {
        if staged.is_none() && view.is_spare() {
            return Err(Discard::Outdated);
        }
        let Some(Memory { slot, layout, state }) = &self.memory else { return Ok(()) };
        if let State::Empty | State::Loading(_) = state {
            return Ok(());
        }
        let at = view.state_id(slot.rank, commit.step);
        let index = slot.rank.index().checked_sub(first_rank.index());
        commit.digests = Vec::from_iter(index.and_then(|it| commit.digests.get(it).copied()));
        if let Some((voted_as, sum)) = staged {
            self.sums.push_staged(commit, at, Some(voted_as), sum);
        } else if let Some(blocks) = view.blocks(layout, slot.rank, commit.participants.len()) {
            match transferred {
                Some(sum) => {
                    let sum = Sum::whole(blocks.cut(&sum), commit.groups.len() as u32);
                    self.sums.push_staged(commit, at, None, sum)
                }
                None => self.sums.push_missed(now, commit, at, blocks),
            }
        }
        Ok(())
    }

    /// Whether a new round only gives the state another step number. That happens when a replay skips
    /// the steps that a rewind has abandoned.
    pub fn is_renumbered_by(&self, view: &ClusterView, round: &Round) -> bool {
        let step = self.verified().map(|verified| verified.step);
        step.is_some()
            && step == round.rewound_to
            && !round.loading
            && round.restore.0 == view.round.restore.0 + 1
    }

    /// Gives the state the number of the step that the current round starts from.
    pub fn renumber(&mut self, view: &ClusterView, out: &mut Vec<Effect>) {
        self.sums.clear();
        if let Some(Memory { slot, state: State::Verified(state), .. }) = &mut self.memory {
            (state.step, state.has_unrecorded_move) = (view.last_committed(), false);
            view.record(
                Record::Restored { step: state.step, slot: *slot, digest: state.digest },
                out,
            );
        }
    }

    /// Checks that the state can still catch up with the run.
    pub fn on_new_round(
        &mut self,
        now: Now,
        view: &ClusterView,
        has_missed_commits: bool,
        is_applying: bool,
    ) -> Result<(), Discard> {
        self.sums.on_new_round();
        let Some(Memory { layout, state, .. }) = &mut self.memory else { return Ok(()) };
        let (committed, backlog_max) = (view.last_committed(), self.lag.max(layout));
        let backlog = |step: Step| committed.0.saturating_sub(step.0);
        let on_the_way = |step| backlog(self.sums.reach(step));
        let is_outrun =
            |step| backlog(step) > backlog_max || on_the_way(step) > Sums::backlog_max(layout);
        // A lone group waits ever longer for a host that keeps asking, until a whole sum gets through.
        let may_pile_up = !view.has_one_participant();
        let is_lost = match state {
            State::Empty => false,
            // The run has taken a step, so the seed or the checkpoint is no longer its state.
            State::Seeded | State::Loading(_) => !view.round.loading,
            State::Verified(verified) => {
                has_missed_commits || is_outrun(verified.step.max(self.sums.last_loaded()))
            }
            State::Resyncing(resync) => {
                if !is_applying {
                    resync.restart_if_cheaper(committed);
                }
                let is_backlog_full = backlog(resync.step()) >= backlog_max;
                if is_backlog_full {
                    resync.stop_waiting();
                }
                // A state that is too large to arrive in one chunk must be tried in chunks again.
                let is_too_large = layout.update_may_span_chunks && resync.is_one_chunk();
                has_missed_commits
                    || match resync.has_chunks() {
                        true => is_outrun(resync.step()),
                        false if is_backlog_full => {
                            is_too_large || may_pile_up && on_the_way(resync.step()) > 1
                        }
                        false => is_outrun(resync.step()),
                    }
            }
        };
        if is_lost {
            self.is_draining =
                may_pile_up && !has_missed_commits && self.has_data_within(now, view.heartbeat());
            self.sums.avoid_silent_sources(now);
            return Err(Discard::TooFarBehind);
        }
        Ok(())
    }

    pub fn discard(&mut self, view: &ClusterView, reason: Discard, out: &mut Vec<Effect>) {
        if let Some(Verified { step, .. }) = self.verified() {
            view.record(Record::Discarded { step, why: reason.why() }, out);
        }
        (self.ready_since, self.lag) = (None, Lag::default());
        self.memory.take_if(|_| reason == Discard::RankChanged);
        self.state_mut().into_iter().for_each(|state| *state = State::Empty);
        if reason.keeps_sums() { self.sums.stop_fetching() } else { self.sums.clear() }
    }
}

/// Fetching what the state lacks.
impl Slice {
    /// Starts a load or a resync if the state is empty, and sends the requests that are due.
    pub fn fetch(
        &mut self,
        now: Now,
        view: &ClusterView,
        awaits_transfer: bool,
        out: &mut Vec<Effect>,
    ) -> Result<(), Discard> {
        self.fetch_shards(now, view, out);
        self.is_draining &= self.has_data_within(now, view.heartbeat() * 2);
        let (Some(Memory { slot, layout, state }), Some(spec)) = (&mut self.memory, view.spec())
        else {
            return Ok(());
        };
        let at = view.state_id(slot.rank, view.last_committed());
        let has_heard_of_round = view.round.step > Step(0);
        if matches!(state, State::Empty)
            && !self.is_draining
            && !view.is_spare()
            && has_heard_of_round
            && !awaits_transfer
        {
            if !view.round.loading {
                let mut layout = *layout;
                if std::mem::take(&mut self.resyncs_in_one_chunk) {
                    layout.chunks_max = 1;
                }
                let turn = slot.group.index() + self.resyncs_begun;
                (self.resyncs_begun, self.data_at) = (self.resyncs_begun + 1, None);
                let resync = Resync::new(now, at.step, &layout, spec, turn);
                *state = State::Resyncing(Box::new(resync));
            } else if view.checkpoint() > Step(0) {
                let checkpoint = view.state_id(slot.rank, view.checkpoint());
                *state =
                    State::Loading(self.prefetch.take().unwrap_or_else(|| Load::new(checkpoint)));
            }
        }
        if let State::Resyncing(resync) = state {
            resync.skip_to(at.step);
            if resync.is_due(now) && !view.is_spare() {
                resync.request(now, at, &view.recovery_sources(), out);
            }
        }
        let layout = *layout;
        if let Some(step) = self.step() {
            self.sums.trim(step, &layout, spec.link_mbit);
        }
        if self.sums.needs_requests() && !self.sums.request(now, &view.recovery_sources(), out) {
            return Err(Discard::SumUnavailable);
        }
        Ok(())
    }

    /// Moves the sum of the round in flight to the standbys that its commit may admit. `ready` gives the
    /// blocks that this host has of it.
    pub fn send_next_sum(
        &mut self,
        view: &ClusterView,
        has_own_exchange: bool,
        ready: impl Fn(usize) -> Option<Bytes>,
        out: &mut Vec<Effect>,
    ) {
        let layout = self.layout().copied().unwrap_or_default();
        let exists = |block| blocks_of_next_sum(view, &layout).is_some_and(|it| block < it.count());
        self.guesses.advance(view, &self.sums, |it| exists(it).then(|| ready(it))?, out);
        if has_own_exchange && self.memory.is_some() {
            self.guesses.watch_trainer(view, &layout, out);
        }
    }

    /// For a standby whose group has met. It stops asking if the leader keeps it out, as in a quarantine,
    /// because an early sum shares the links with the exchange.
    pub fn fetch_next_sum(&mut self, now: Now, view: &ClusterView, out: &mut Vec<Effect>) {
        if self.is_current(view)
            && let Some(blocks) = self.layout().and_then(|it| blocks_of_next_sum(view, it))
        {
            self.ready_since.take_if(|(version, _)| *version != view.group_version());
            let (_, since) =
                *self.ready_since.get_or_insert((view.group_version(), view.round.step));
            if view.round.step <= since.next() {
                self.sums.ask_for_next(now, view, blocks, out);
            }
        }
    }

    fn fetch_shards(&mut self, now: Now, view: &ClusterView, out: &mut Vec<Effect>) {
        let expected = self.shard_locations.expected(view).filter(|_| self.is_blank());
        if self.prefetch.as_ref().map(|load| load.of) != expected {
            self.prefetch = expected.map(Load::new);
        }
        if let Some(prefetch) = self.prefetch.as_mut().filter(|_| self.memory.is_none()) {
            prefetch.set_aside(view);
        }
        if let (Some(load), locations) = self.load() {
            load.request(now, view, locations, out);
        }
    }

    /// The checkpoint that is being loaded or prefetched, and where its shards are.
    fn load(&mut self) -> (Option<&mut Load>, &ShardLocations) {
        let load = match &mut self.memory {
            Some(Memory { state: State::Loading(load), .. }) => Some(load),
            _ => self.prefetch.as_mut(),
        };
        (load, &self.shard_locations)
    }

    pub fn on_shard(&mut self, now: Now, id: ShardId, bytes: Option<Bytes>) {
        if let (Some(load), _) = self.load() {
            load.on_fetched(now, id, bytes);
        }
    }

    /// A peer has sent a chunk. `applying` is the step that the trainer is applying, if any.
    pub fn on_chunk(
        &mut self,
        now: Now,
        view: &ClusterView,
        source: Incarnation,
        (piece, chunk): (Chunk, ReceivedChunk),
        applying: Option<Step>,
    ) {
        self.data_at = Some(now);
        let Some(Memory { slot, layout, state: State::Resyncing(resync) }) = &mut self.memory
        else {
            return;
        };
        let at = chunk.at;
        if view.state_id(slot.rank, at.step) != at {
            return;
        }
        self.lag.on_piece(resync.unfinished_bytes());
        let Some(chunk) = resync.on_piece(now, source, piece, chunk) else { return };
        // A single participant waits for hosts that resync, so its chunks are never late.
        let age = view.last_committed().0.saturating_sub(at.step.0);
        let age = if view.has_one_participant() { 0 } else { age };
        resync.adapt_window(now, source, age, Sums::backlog_max(layout));
        // During an update the memory has already left the step that `resync` still names. A chunk
        // of that step could never be installed, and would hold up all later ones.
        if applying.is_none_or(|step| at.step >= step) {
            resync.on_chunk(chunk);
        }
    }

    /// A peer has sent a block of the sum that leads to `at`.
    pub fn on_sum(&mut self, now: Now, source: Incarnation, at: StateId, block: u32, bytes: Bytes) {
        self.data_at = Some(now);
        self.sums.on_block(now, source, at, block as usize, bytes);
    }

    pub fn on_chunk_refused(&mut self, source: Incarnation) {
        self.resync_mut().into_iter().for_each(|resync| resync.on_source_failed(source));
    }

    pub fn on_chunk_promised(&mut self, source: Incarnation) {
        self.resync_mut().into_iter().for_each(|resync| resync.promised_by = Some(source));
    }

    pub fn on_connection_lost(&mut self, peer: Incarnation) {
        self.sums.on_connection_lost(peer);
        self.resync_mut().into_iter().for_each(|resync| resync.on_connection_lost(peer));
    }

    /// Gives up on the requests that have timed out.
    pub fn expire(&mut self, now: Now, heartbeat_timeout: Duration) {
        self.sums.expire(now, heartbeat_timeout, Timeouts::PEER_BACKOFF);
        self.resync_mut().into_iter().for_each(|resync| resync.expire(now, Timeouts::CHUNK_REPLY));
    }

    /// The source is sending a long frame, behind which its answers wait.
    pub fn on_heard(&mut self, now: Now, source: Incarnation) {
        self.data_at = Some(now);
        self.sums.on_heard(now, source);
        self.resync_mut().into_iter().for_each(|resync| resync.on_heard(now, source));
    }
}

/// The trainer's tasks, and its answers.
impl Slice {
    /// The task that brings the state closer to the current one. A host with an unanswered trouble
    /// passes `may_start = false`, so that a failing trainer is not asked again in a loop.
    pub fn next_task(
        &mut self,
        view: &ClusterView,
        may_start: bool,
    ) -> Result<Option<Order>, Discard> {
        let Some(Memory { state, .. }) = &mut self.memory else {
            let (Some(run), Some(slot), Some(spec), true) =
                (view.run(), view.slot(), view.spec(), may_start)
            else {
                return Ok(None);
            };
            let task = Task::Prepare {
                run,
                slot,
                spec: Box::new(spec.clone()),
                earlier_settings: view.earlier_settings(slot.rank),
                optional_settings: view.optional_settings(),
                has_distinct_seeds: view.has_distinct_seeds,
                start_step: view.start_step,
                first_batch_size: view.first_batch_size.clone(),
            };
            return Ok(Some((Job::Prepare(slot.rank), task)));
        };
        let verify = Some((Job::Verify, Task::Digest));
        let install = |it: Vec<_>| (!it.is_empty()).then_some((Job::Install, Task::Install(it)));
        let apply = |step, whole| {
            let committed = self.sums.get(step)?;
            let (sum, norm_squared) = (committed.sum()?, committed.record.norm_squared);
            let role = committed.role(view.slot());
            Some((
                Job::Apply(step),
                Task::Apply {
                    step,
                    unused_steps: view.round.unused_steps,
                    sum,
                    norm_squared,
                    size: committed.record.size,
                    whole,
                    role,
                },
            ))
        };
        Ok(match state {
            State::Empty => {
                let is_first_step = view.round.loading && view.checkpoint() == Step(0);
                (is_first_step && !view.is_spare() && may_start).then_some((Job::Seed, Task::Seed))
            }
            State::Seeded => verify,
            State::Loading(load) if load.expected_digest(&self.shard_locations).is_some() => verify,
            State::Loading(load) => install(load.take_installable()),
            State::Resyncing(resync) if resync.is_complete() => verify,
            State::Resyncing(resync) => {
                let mut chunks = resync.take_installable();
                // The first chunk of a live copy ends a prefetch.
                self.prefetch.take_if(|_| resync.has_chunks());
                chunks.extend(self.prefetch.iter_mut().flat_map(Load::take_installable));
                install(chunks).or_else(|| apply(resync.next_update()?, false))
            }
            State::Verified(Verified { step, digest, .. }) => {
                // Each commit has the digest of the state that its gradients were computed from.
                let logged = self.sums.get(step.next()).map(|next| &next.record.digests);
                if logged.is_some_and(|digests| *digests != [*digest]) {
                    return Err(Discard::CorruptByLog(*step));
                }
                apply(step.next(), true)
            }
        })
    }

    /// The memory is of no use if the host was assigned to another rank in the meantime.
    pub fn on_allocated(&mut self, view: &ClusterView, rank: Rank, layout: Layout) {
        let slot = view.slot().filter(|slot| slot.rank == rank);
        self.memory = slot.map(|slot| Memory { slot, layout, state: State::Empty });
    }

    /// The seed is of no use if the run has taken its first step in the meantime.
    pub fn on_seeded(&mut self, view: &ClusterView) {
        if let Some(state) = self.state_mut().filter(|_| view.round.loading) {
            *state = State::Seeded;
        }
    }

    /// The trainer has taken the state's digest. Only a digest makes a state verified.
    pub fn on_digest(
        &mut self,
        now: Now,
        view: &ClusterView,
        digest: Digest,
        out: &mut Vec<Effect>,
    ) -> Result<(), Discard> {
        let Some(Memory { slot, layout, state }) = &mut self.memory else { return Ok(()) };
        let (slot, committed) = (*slot, view.last_committed());
        let restored = (committed, Record::Restored { step: committed, slot, digest });
        let (step, record) = match state {
            State::Verified(verified) if verified.digest == digest => {
                verified.verified_at = now;
                return Ok(());
            }
            State::Verified(_) => return Err(Discard::CorruptWhilePaused),
            State::Seeded => restored,
            State::Loading(load) if load.expected_digest(&self.shard_locations) == Some(digest) => {
                restored
            }
            State::Resyncing(resync) if resync.expected_digest() == digest => {
                let (step, bytes) = (resync.step(), resync.received_bytes());
                (step, Record::Resynced { step, slot, digest, bytes, is_transfer: false })
            }
            State::Resyncing(_) if layout.update_may_span_chunks => {
                self.resyncs_in_one_chunk = true;
                return Err(Discard::BadCopy);
            }
            State::Empty | State::Loading(_) | State::Resyncing(_) => return Err(Discard::BadCopy),
        };
        *state = State::Verified(Verified::new(now, step, digest));
        view.record(record, out);
        Ok(())
    }

    /// A transfer has brought the state that the round starts from, with the digest that its senders
    /// vote with. The leader compares that with the vote before it admits the host.
    pub fn on_transferred(
        &mut self,
        now: Now,
        view: &ClusterView,
        (digest, bytes): (Digest, u64),
        out: &mut Vec<Effect>,
    ) {
        let Some(Memory { slot, state, .. }) = &mut self.memory else { return };
        let step = view.last_committed();
        *state = State::Verified(Verified::new(now, step, digest));
        self.prefetch = None;
        view.record(Record::Resynced { step, slot: *slot, digest, bytes, is_transfer: true }, out);
    }

    /// The trainer has applied `step`, and has taken the state's digest before and after.
    pub fn on_applied(
        &mut self,
        now: Now,
        view: &ClusterView,
        step: Step,
        (before, digest): (Digest, Digest),
        out: &mut Vec<Effect>,
    ) -> Result<(), Discard> {
        let Some(Memory { slot, state, .. }) = &mut self.memory else { return Ok(()) };
        match state {
            State::Resyncing(resync) => resync.on_applied(step),
            State::Verified(verified) if verified.digest == before => {
                let has_unrecorded_move = verified.has_unrecorded_move;
                let updated = Verified::new(now, step, digest);
                *verified = Verified { is_applied: true, has_unrecorded_move, ..updated };
                self.lag.on_applied(step, view.last_committed(), view.is_participant());
                let voted = self.sums.get(step).and_then(|it| Some((it.voted_as?, &it.record)));
                let contributed =
                    voted.is_some_and(|(slot, it)| !it.is_loaded && it.groups.contains(slot.group));
                let slot = voted.map_or(*slot, |(slot, _)| slot);
                view.record(Record::Applied { step, slot, digest, contributed }, out);
            }
            _ => return Err(Discard::CorruptBeforeUpdate),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use spareline_protocol::PeerMessage;

    use super::*;
    use crate::testing::{DIGEST, SLOT, layout, ms, sent, view};

    /// Starts a resync whose digest then turns out wrong. Returns how many chunks it was cut into.
    fn fail_a_resync(slice: &mut Slice, view: &ClusterView) -> u32 {
        let mut out = Vec::new();
        slice.fetch(ms(0), view, false, &mut out).unwrap();
        let Some((_, PeerMessage::WantState { chunk, .. })) = sent(&mut out).pop() else {
            panic!("no chunk was requested");
        };
        let reason = slice.on_digest(ms(0), view, DIGEST, &mut out).unwrap_err();
        slice.discard(view, reason, &mut out);
        chunk.of
    }

    #[test]
    fn an_update_that_may_span_chunks_gets_one_chunk_after_a_failed_resync() {
        for (update_may_span_chunks, expected) in [(false, 4), (true, 1)] {
            let (mut slice, view) = (Slice::default(), view(&[1, 2], 8));
            slice.on_allocated(&view, SLOT.rank, Layout { update_may_span_chunks, ..layout() });
            assert_eq!(fail_a_resync(&mut slice, &view), 4);
            assert_eq!(fail_a_resync(&mut slice, &view), expected);
        }
    }
}
