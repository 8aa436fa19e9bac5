//! How the slice fetches what its state lacks, from peers or from a checkpoint.

use std::time::Duration;

use bytes::Bytes;
use spareline_protocol::{Chunk, Incarnation, Now, ShardId, StateId, Step, Timeouts};

use super::{
    Discard, Memory, ReceivedChunk, ShardLocations, Slice, State, checkpoint::Load,
    guesses::blocks_of_next_sum, resync::Resync, sums::Sums,
};
use crate::{io::Effect, trees::state_sources, view::ClusterView};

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
                resync.request(now, at, &state_sources(view), out);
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
