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
mod fetching;
mod guesses;
mod notices;
mod pace;
pub mod pieces;
mod resync;
mod sums;
mod tasks;

use std::time::Duration;

use spareline_protocol::{Digest, Incarnation, Now, Pace, Rank, Slot, Step, Timeouts};

use self::{checkpoint::Load, guesses::Guesses, pace::Lag, resync::Resync, sums::Sums};
pub use self::{checkpoint::ShardLocations, discard::Discard, pieces::ReceivedChunk};
use super::{task::Layout, view::ClusterView};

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
