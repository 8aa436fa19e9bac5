//! The tasks that the slice gives the trainer, and what their answers change.

use spareline_protocol::{Digest, Now, Rank, Step};

use super::{Discard, Memory, Slice, State, Verified, checkpoint::Load};
use crate::{
    io::{Effect, Record},
    task::{Layout, Task},
    trainer::{Job, Order},
    view::ClusterView,
};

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
                first_batches_of_settings: view.first_batches_of_settings(),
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
