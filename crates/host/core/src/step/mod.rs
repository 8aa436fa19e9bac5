//! A participant's work on the current step: compute, reduce, vote.
//!
//! Two things have different lifetimes here. [`Gradients`] last as long as the step does. An
//! [`Attempt`] lasts for one round, and a step takes a new round whenever the participants change.

mod attempt;
mod early_frames;
mod gradients;
mod host_exchange;
mod participants;
mod roster;
mod stopwatch;

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use spareline_protocol::{
    Digest, Generation, GroupId, Incarnation, Now, PassId, PassOutcome, Passes, Peer, PeerMessage,
    Slot, Step, StepPhase, StepRecord, TroubleKind, Vote,
};

pub use self::{
    attempt::Stage,
    host_exchange::{AllReduce, HostExchange},
    participants::Participants,
    roster::roster,
};
use self::{
    attempt::{Attempt, CastVote},
    early_frames::{EarlyFrames, Frame},
    gradients::Gradients,
    roster::RosterAnnouncer,
    stopwatch::Stopwatch,
};
use super::{
    io::Effect,
    task::{Layout, Purpose, Reduced, Sum, Task, TaskProgress},
    trainer::{Job, Order},
    view::ClusterView,
};

#[derive(Debug, Default)]
pub struct CurrentStep {
    gradients: Option<Gradients>,
    attempt: Option<Attempt>,
    early_frames: EarlyFrames,
    /// `None` if the trainer exchanges gradients itself, as PyTorch does.
    host_exchange: Option<Box<dyn HostExchange>>,
    rosters: RosterAnnouncer,
    pub stopwatch: Stopwatch,
    /// What the runtime was last told with [`Effect::Exchanging`].
    holds_link: bool,
}

impl CurrentStep {
    pub fn new(host_exchange: Option<Box<dyn HostExchange>>) -> Self {
        Self { host_exchange, ..Self::default() }
    }

    /// How far the host has come in the current round, or `None` if it has no part in it.
    pub fn stage(&self) -> Option<Stage> {
        self.attempt.as_ref().map(Attempt::stage)
    }

    /// The round of the attempt.
    pub fn round(&self) -> Option<(Generation, Step)> {
        self.attempt.as_ref().map(|attempt| attempt.round)
    }

    /// The pass whose gradients the host wants or has.
    pub fn pass(&self) -> Option<PassId> {
        self.gradients.as_ref().map(|gradients| gradients.passes.id)
    }

    /// What has come of the host's passes, once it has finished one.
    pub fn passes(&self) -> Option<&Passes> {
        let passes = &self.gradients.as_ref()?.passes;
        (passes.own.len() + passes.checks.len() > 0).then_some(passes)
    }

    /// Whether the host cannot exchange gradients until the leader has reviewed the round.
    pub fn awaits_review(&self, view: &ClusterView) -> bool {
        view.round.is_only_for_checks || self.passes().is_some_and(Passes::has_failed)
    }

    pub fn vote(&self) -> Option<Vote> {
        Some(self.attempt.as_ref()?.vote()?.vote)
    }

    /// The step for which the host has its whole gradient.
    pub fn computed(&self) -> Option<Step> {
        let gradients = self.gradients.as_ref()?;
        gradients.took.map(|_| gradients.passes.id.step)
    }

    /// How long ago the host heard that it has to compute this step.
    pub fn elapsed(&self, now: Now) -> Duration {
        self.gradients.as_ref().map_or(Duration::ZERO, |it| now.saturating_sub(it.requested_at))
    }

    /// Starts an attempt if the host takes part in the new round. It starts before the host has
    /// its gradient, because faster peers may send theirs at any moment.
    ///
    /// Returns the frames that were deferred, for the caller to handle again.
    pub fn begin_round(&mut self, view: &ClusterView, layout: Option<&Layout>) -> Vec<Frame> {
        let host_exchange = self.host_exchange.as_deref();
        self.attempt = layout.and_then(|layout| Attempt::new(view, layout, host_exchange));
        self.early_frames.take()
    }

    /// Keeps a frame whose sender has heard of a round before this host has.
    pub fn defer(
        &mut self,
        layout: Option<&Layout>,
        peer: Peer,
        message: PeerMessage,
        payload: Bytes,
    ) {
        if let Some(layout) = layout {
            self.early_frames.keep(layout, peer, message, payload);
        }
    }

    pub fn preconnect(
        &mut self,
        view: &ClusterView,
        layout: Option<&Layout>,
        out: &mut Vec<Effect>,
    ) {
        if let (Some(exchange), Some(layout)) = (&mut self.host_exchange, layout) {
            exchange.connect(view, layout, out);
        }
    }

    pub fn announce_roster(
        &mut self,
        view: &ClusterView,
        layout: Option<&Layout>,
        stripe: impl FnOnce() -> Option<Vec<Range<usize>>>,
        out: &mut Vec<Effect>,
    ) {
        if layout.is_some() && self.host_exchange.is_none() {
            // A round of checks exchanges nothing.
            let has_attempt = self.attempt.is_some() && !view.round.is_only_for_checks;
            self.rosters.update(view, has_attempt, stripe, out);
        }
    }

    /// Ends the attempt if the host voted for exactly this commit, and returns the staged sum with
    /// the slot of the vote. A staged sum leaves this module in no other way, so a host never
    /// applies a sum that the log does not have.
    pub fn take_committed(&mut self, commit: &StepRecord) -> Option<(Slot, Sum)> {
        let is_committed =
            |it: &mut Attempt| it.vote().is_some() && it.round == (commit.generation, commit.step);
        let attempt = self.attempt.take_if(is_committed)?;
        Some((attempt.vote()?.slot, attempt.sum()?))
    }

    /// The round has ended without committing this attempt, so its staged sum is void.
    pub fn abort_round(&mut self, out: &mut Vec<Effect>) {
        if self.attempt.take().is_some() {
            out.push(Effect::Abandon);
        }
    }

    /// Drops everything that was computed from the model state.
    pub fn on_state_discarded(&mut self, keep_attempt: bool) {
        self.gradients = None;
        self.attempt.take_if(|_| !keep_attempt);
        self.attempt.iter_mut().for_each(|attempt| attempt.set_vote(None));
    }

    /// Drops gradients that are of no more use, and notes when a new step is requested. A pause
    /// keeps the gradients, because the same step resumes after it.
    pub fn update_gradients(&mut self, now: Now, view: &ClusterView) {
        let is_needed = view.is_participant() || view.is_paused();
        self.gradients.take_if(|it| Some(it.passes.id) != view.pass_id() || !is_needed);
        // A group that has had all that it needed may be given a further part. Its clock then goes on,
        // since the leader takes a vote's time for that of all parts.
        if let Some(it) = self.gradients.as_mut()
            && let Some(took) = it.took
            && !it.is_complete(view)
        {
            (it.took, it.took_before, it.requested_at) = (None, took, now);
        }
        if self.gradients.is_none() && view.is_participant() {
            self.gradients = view.pass_id().map(|pass| Gradients::new(now, pass));
        }
    }

    pub fn set_waiting_for_snapshot(&mut self, now: Now, is_waiting: bool) {
        self.gradients.iter_mut().for_each(|it| it.set_waiting_for_snapshot(now, is_waiting));
    }

    /// Notes how a finished task has spent the time that it `took`, for the vote.
    pub fn charge(&mut self, job: Job, took: Duration, progress: &TaskProgress) {
        progress.connect.into_iter().for_each(|it| self.stopwatch.on_connected(it));
        let Some(gradients) = self.gradients.as_mut().filter(|it| it.took.is_none()) else {
            return;
        };
        let times = &mut gradients.times;
        times.add(StepPhase::Script, progress.user_code);
        times.add(StepPhase::Load, progress.load_batch);
        times.add(StepPhase::HeldUp, progress.held_up + progress.wait_for_turn);
        let own = took.saturating_sub(progress.script_time());
        match job {
            Job::Compute(pass, ..) if pass == gradients.passes.id => {
                times.add(StepPhase::Collectives, progress.blocked);
                times.add(StepPhase::Checks, progress.checks);
            }
            Job::Apply(_) => times.add(StepPhase::Update, own),
            Job::Verify => times.add(StepPhase::Checks, own),
            _ => {}
        }
    }

    pub fn on_outcome(&mut self, group: GroupId, purpose: Purpose, outcome: PassOutcome) {
        self.gradients.iter_mut().for_each(|it| it.note_outcome(group, purpose, outcome));
    }

    pub fn on_loss(&mut self, group: GroupId, loss: f32) {
        // Reports are compared, and a NaN would make each look new.
        let loss = if loss.is_nan() { f32::INFINITY } else { loss };
        self.gradients.iter_mut().for_each(|it| it.passes.losses.push((group, loss)));
    }

    pub fn on_source_down(&mut self, group: GroupId, purpose: Purpose) {
        self.on_outcome(group, purpose, PassOutcome::Raised);
        self.gradients.iter_mut().for_each(|it| it.passes.awaiting_data.push(group));
    }

    /// Keeps a finite gradient for the sum.
    pub fn on_computed(
        &mut self,
        group: GroupId,
        gradient: Bytes,
        loss: Option<f32>,
        stop_asked_in: Option<Step>,
    ) {
        if let Some(gradients) = &mut self.gradients {
            gradients.add(group, gradient, loss);
            gradients.stop_asked_in = gradients.stop_asked_in.max(stop_asked_in);
        }
    }

    /// Notes whether the pass has had a stream's last batch or has found none, whatever its gradient.
    pub fn on_place_in_stream(
        &mut self,
        group: GroupId,
        stop_asked_in: Option<Step>,
        is_last_batch: bool,
    ) {
        if let Some(gradients) = &mut self.gradients {
            let is_past_end = stop_asked_in == Some(gradients.passes.id.step);
            gradients.passes.past_end.extend(is_past_end.then_some(group));
            gradients.passes.at_end.extend(is_last_batch.then_some(group));
        }
    }

    /// Hands the gradients to the exchange, if the host has all of them and has not done so yet.
    pub fn send_gradients(
        &mut self,
        now: Now,
        view: &ClusterView,
        out: &mut Vec<Effect>,
    ) -> Result<(), TroubleKind> {
        let (Some(attempt), Some(gradients)) = (&mut self.attempt, &mut self.gradients) else {
            return Ok(());
        };
        if attempt.stage() != Stage::Computing || !gradients.is_complete(view) {
            return Ok(());
        }
        gradients
            .took
            .get_or_insert(gradients.took_before + now.saturating_sub(gradients.requested_at));
        gradients.weigh_losses(view);
        if !view.round.is_only_for_checks && gradients.next_pass(view).is_none() {
            attempt.send(now, gradients.for_round(view), out);
        }
        if attempt.has_overflowed() { Err(TroubleKind::Overflow) } else { Ok(()) }
    }

    /// Tells the runtime when the exchange starts or stops needing the network link.
    pub fn reserve_link(&mut self, now: Now, lull: Duration, out: &mut Vec<Effect>) {
        let needs_link = self.attempt.as_ref().is_some_and(|it| it.needs_link(now, lull));
        if std::mem::replace(&mut self.holds_link, needs_link) != needs_link {
            out.push(Effect::Exchanging(needs_link));
        }
    }

    /// The forward and backward pass, or the trainer's own exchange after it.
    pub fn compute_task(&mut self, now: Now, view: &ClusterView) -> Option<Order> {
        let awaits_review = self.awaits_review(view);
        let attempt = self.attempt.as_mut().filter(|it| it.stage() == Stage::Computing)?;
        let (gradients, (generation, step)) = (self.gradients.as_ref()?, attempt.round);
        if let Some((part, purpose)) = gradients.next_pass(view) {
            let task = Task::Compute {
                step,
                unused_steps: view.round.unused_steps,
                part,
                pieces: view.round.pieces(part.group),
                stream_resizes: view.round.stream_resizes.clone(),
                purpose,
                is_compared: view.round.is_compared,
                members: view.group()?.clone(),
            };
            return Some((Job::Compute(gradients.passes.id, part.group, purpose), task));
        }
        (!awaits_review && attempt.hand_to_trainer(now)).then(|| {
            let task = Task::Exchange {
                roster: Box::new(roster(view, true)),
                parts: gradients.for_round(view),
            };
            (Job::Exchange(generation, step), task)
        })
    }

    pub fn on_exchanged(&mut self, outcome: Result<Reduced, Vec<Incarnation>>) {
        if let Some(attempt) = &mut self.attempt {
            attempt.on_exchanged(outcome);
        }
    }

    /// The staged sum of the trainer's own exchange.
    pub fn reduced(&self) -> Option<&Bytes> {
        Some(&self.attempt.as_ref()?.reduced()?.sum)
    }

    /// A block of the sum that the current round computes, as soon as it is final.
    pub fn block(&self, block: usize) -> Option<Bytes> {
        self.attempt.as_ref()?.block(block)
    }

    pub fn on_loaded(&mut self, sum: &[Bytes]) {
        self.attempt.iter_mut().for_each(|attempt| attempt.on_loaded(sum));
    }

    /// The step's passes must be made again, and its time counts from then.
    pub fn drop_gradients(&mut self) {
        self.gradients = None;
    }

    /// Votes for the staged sum. `digest` is that of the state that the gradient was computed from.
    pub fn cast_vote(
        &mut self,
        now: Now,
        slot: Slot,
        digest: Digest,
        has_transferred: bool,
        later_sums: u8,
    ) -> Option<Vote> {
        let attempt = self.attempt.as_mut().filter(|it| it.stage() == Stage::Reduced)?;
        let (gradients, (generation, step)) = (self.gradients.as_ref()?, attempt.round);
        // Only a report says which part has met the end of a stream, so the leader must wait for that.
        let own =
            gradients.passes.own_outcome(slot.group).filter(|_| !gradients.passes.has_met_end());
        let vote = Vote {
            generation,
            step,
            digest,
            norm_squared: attempt.reduced().map_or(0.0, |it| it.norm_squared),
            summary: own.and_then(PassOutcome::summary),
            loss: gradients.loss,
            times: self.stopwatch.on_vote(now, attempt.round, gradients.phases()),
            waited: attempt.straggler(),
            stop_asked_in: gradients.stop_asked_in,
            has_transferred,
            is_sum_partial: attempt.reduced().is_some_and(|it| it.is_partial),
            later_sums,
        };
        attempt.set_vote(Some(CastVote { slot, vote }));
        Some(vote)
    }

    /// Takes a gradient frame of the current round.
    pub fn receive(
        &mut self,
        now: Now,
        view: &ClusterView,
        peer: Peer,
        message: &PeerMessage,
        payload: Bytes,
        out: &mut Vec<Effect>,
    ) -> Result<(), TroubleKind> {
        let Some(attempt) = &mut self.attempt else { return Ok(()) };
        if !attempt.receive(now, peer.incarnation, message, payload, out) {
            self.reject(view, peer, (view.round.generation, view.round.step), out);
        } else if attempt.has_overflowed() {
            return Err(TroubleKind::Overflow);
        }
        Ok(())
    }

    /// Drops a gradient frame that must not get into any sum.
    pub fn reject(
        &mut self,
        view: &ClusterView,
        peer: Peer,
        round: (Generation, Step),
        out: &mut Vec<Effect>,
    ) {
        self.host_exchange.iter_mut().for_each(|it| it.on_dropped(view, peer, round, out));
    }

    pub fn on_connection_lost(&mut self, peer: Incarnation) {
        self.attempt.iter_mut().for_each(|attempt| attempt.on_connection_lost(peer));
    }

    /// Resends what may have been lost, and returns the peers that the exchange has long waited for.
    pub fn check_exchange(
        &mut self,
        now: Now,
        view: &ClusterView,
        timeout: Duration,
        out: &mut Vec<Effect>,
    ) -> Vec<Peer> {
        self.attempt
            .as_mut()
            .map(|it| it.check_exchange(now, view, timeout, out))
            .unwrap_or_default()
    }

    /// What the leader must know, given the awaited peers that do not answer pings.
    pub fn link_trouble(&self, silent: Vec<Incarnation>) -> Option<TroubleKind> {
        self.attempt.as_ref()?.link_trouble(silent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{DIGEST, SLOT, commit, layout, ms, round, view};

    /// Begins the view's round, and computes if the step needs that. Returns whether it did.
    fn work(step: &mut CurrentStep, view: &ClusterView) -> bool {
        step.begin_round(view, Some(&layout()));
        step.update_gradients(ms(0), view);
        let computes = step.computed().is_none() && step.compute_task(ms(0), view).is_some();
        if computes {
            step.on_outcome(SLOT.group, Purpose::Train, PassOutcome::Finite(Default::default()));
            step.on_computed(SLOT.group, Bytes::from_static(&[0; 4]), None, None);
        }
        step.send_gradients(ms(0), view, &mut Vec::new()).unwrap();
        assert!(matches!(step.compute_task(ms(0), view), Some((_, Task::Exchange { .. }))));
        computes
    }

    fn finish_exchange(step: &mut CurrentStep) {
        step.on_exchanged(Ok(Reduced { sum: Bytes::from_static(&[0; 4]), ..Reduced::default() }));
    }

    #[test]
    fn a_survivor_redoes_the_exchange_but_not_the_pass() {
        let (mut step, mut view) = (CurrentStep::default(), view(&[0, 1], 5));
        assert!(work(&mut step, &view));
        assert_eq!(step.stage(), Some(Stage::Reducing));
        step.abort_round(&mut Vec::new());

        view.round = spareline_protocol::Round { generation: Generation(2), ..round(&[0], 5) };
        assert!(!work(&mut step, &view));
        finish_exchange(&mut step);
        assert_eq!(step.stage(), Some(Stage::Reduced));
    }

    #[test]
    fn a_staged_sum_is_released_only_by_the_commit_of_its_own_round() {
        let (mut step, commit) = (CurrentStep::default(), commit(&[0], 5));
        work(&mut step, &view(&[0], 5));
        finish_exchange(&mut step);
        assert!(step.take_committed(&commit).is_none());
        step.cast_vote(ms(0), SLOT, DIGEST, false, 0).unwrap();
        assert!(
            step.take_committed(&StepRecord { generation: Generation(2), ..commit.clone() })
                .is_none()
        );
        assert!(step.take_committed(&commit).is_some());
    }
}
