//! What the trainer answers.

use spareline_protocol::{Digest, Now, Request, Slot, Step, TroubleKind, Vote};

use super::{Done, Host, Job, Record, Running, State, exchange::Exchange};

impl Host {
    pub(super) fn on_done(&mut self, now: Now, done: Done) {
        let Some(Running { job, is_void, cancelled_at, began }) = self.running.take() else {
            return;
        };
        if job.is_preparation() {
            self.prepared_in = self.prepared_in.max(now.saturating_sub(began.1));
        }
        self.progress = self.progress.wrapping_add(1);
        match (job, done) {
            (Job::Prepare(rank), Done::Prepared(layout)) => {
                let slot =
                    self.seat.as_ref().map(|seat| seat.slot).filter(|slot| slot.rank == rank);
                self.prepared = slot.map(|slot| (slot, layout));
            }
            (Job::WarmAlone(slot), Done::Warm { after }) => {
                (self.warm_alone, self.warm_at) = (Some(slot), now + after);
            }
            (Job::WarmCrew(version), Done::Warm { after }) => {
                (self.warm_crew, self.warm_at) = (Some(version), self.warm_at.max(now + after));
                self.warmed_in = now.saturating_sub(began.1);
            }
            // Another attempt takes another version, which the leader gives in answer to this.
            (Job::WarmCrew(version), _)
                if self.shift().is_some_and(|now| now.crew_version == version) =>
            {
                self.complain(TroubleKind::Failed);
            }
            _ if is_void || cancelled_at.is_some() => {}
            // If the run took its first step meanwhile, the seed is no longer its state.
            (Job::Seed, Done::Changed) if self.round.loading => self.state = State::Seeded,
            (Job::Seed | Job::Install, Done::Changed) => {}
            (Job::Verify, Done::Digest(digest)) => self.on_digest(now, digest),
            (Job::Compute(_, group), Done::Computed { gradient, finite, digest, loss }) => {
                let size = self.layout().map(|layout| layout.gradient_bytes());
                assert_eq!(Some(gradient.len()), size, "a gradient is as large as its layout says");
                let took = now.saturating_sub(began.1);
                self.quickest_compute = Some(self.quickest_compute.unwrap_or(took).min(took));
                if !self.is_intact(digest) {
                    self.drop_corrupt_state("it changed between two updates");
                } else if !finite {
                    self.complain(TroubleKind::NonFinite);
                } else if let Some(work) = &mut self.work {
                    work.gradients.push((group, gradient));
                    work.loss = loss.or(work.loss);
                }
            }
            (Job::Exchange(..), Done::Exchanged(sum)) => {
                self.exchange.iter_mut().for_each(|exchange| exchange.adopt(now, &sum));
            }
            (Job::Exchange(..), Done::Overflowed) => self.complain(TroubleKind::Overflow),
            // Some peer has failed, or a link has. The next heartbeat tells the leader.
            (Job::Exchange(..), _) => {
                self.exchange.iter_mut().for_each(Exchange::on_given_up);
            }
            (Job::Measure(..), Done::Measured(norm_squared)) => self.cast_vote(norm_squared),
            (Job::Apply(step), Done::Applied { before, after }) => {
                self.on_applied(now, step, before, after)
            }
            (Job::Seed | Job::Install | Job::Verify | Job::Apply(_), _) => {
                self.drop_state_keeping_sums("the trainer failed while changing it");
                self.complain(TroubleKind::Failed);
            }
            _ => self.complain(TroubleKind::Failed),
        }
    }

    fn is_intact(&self, found: Digest) -> bool {
        matches!(self.state, State::Whole { digest, .. } if digest == found)
    }

    /// A state counts as whole only once its digest has been checked.
    fn on_digest(&mut self, now: Now, digest: Digest) {
        self.verified_at = now;
        self.donor.on_checked();
        let Some((slot, _)) = self.prepared else { return };
        let head = self.round.step.previous();
        let (step, record) = match &self.state {
            State::Whole { .. } if self.is_intact(digest) => return,
            State::Whole { .. } => {
                return self.drop_corrupt_state("it changed while the run was paused");
            }
            State::Seeded => (head, Record::Restored { step: head, slot, digest }),
            State::Loading(load) if load.expected(self.sources(load.of)) == Some(digest) => {
                (head, Record::Restored { step: head, slot, digest })
            }
            State::Joining(resync) if resync.expected == digest => (
                resync.step,
                Record::Resynced { step: resync.step, slot, digest, bytes: resync.bytes },
            ),
            _ => return self.drop_state("it was put together wrongly"),
        };
        self.state = State::Whole { step, digest };
        self.record(record);
    }

    fn on_applied(&mut self, now: Now, step: Step, before: Digest, after: Digest) {
        if let State::Joining(resync) = &mut self.state {
            return resync.advance_to(step);
        }
        if !self.is_intact(before) {
            return self.drop_corrupt_state("it changed between the vote and the update");
        }
        (self.state, self.verified_at) = (State::Whole { step, digest: after }, now);
        self.donor.on_checked();
        let settled = self.sums.get(step);
        let own = settled.and_then(|settled| settled.voted_as);
        let is_listed =
            |slot: Slot| settled.is_some_and(|settled| settled.record.groups.contains(slot.group));
        let contributed = own.is_some_and(is_listed);
        if let Some(slot) = own.or(self.prepared.map(|(slot, _)| slot)) {
            self.record(Record::Applied { step, slot, digest: after, contributed });
        }
    }

    pub(super) fn cast_vote(&mut self, norm_squared: f64) {
        if let (Some(slot), Some(work), &State::Whole { digest, .. }) =
            (self.working_slot(), &self.work, &self.state)
        {
            let (epoch, step, took) =
                (self.round.epoch, self.round.step, work.took.unwrap_or_default());
            let waited = self.exchange.as_ref().and_then(|exchange| exchange.waited());
            let (loss, excused, blocked) = (work.loss, work.held_up, Default::default());
            let vote =
                Vote { epoch, step, digest, norm_squared, loss, took, excused, blocked, waited };
            self.vote = Some((slot, vote));
            self.uplink.send(Request::Vote(vote), &mut self.out);
        }
    }
}
