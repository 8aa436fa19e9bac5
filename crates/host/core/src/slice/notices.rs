//! How the slice follows what the leader says: assignments, commits and new rounds.

use bytes::Bytes;
use spareline_protocol::{Now, Rank, Round, Slot, Step, StepRecord};

use super::{Discard, Memory, Slice, State, Verified, pace::Lag, sums::Sums};
use crate::{
    io::{Effect, Record},
    task::Sum,
    view::ClusterView,
};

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
