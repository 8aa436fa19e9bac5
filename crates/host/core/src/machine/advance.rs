//! Then the host does whatever follows from all that it knows, no matter what the event was.

use spareline_protocol::{
    Generation, Now, Reception, Request, SaveBudget, StepPhase, Ties, TroubleKind,
};

use super::Host;
use super::SAVE_BUFFER_BYTES_MIN;
use crate::{
    io::Effect,
    slice::Discard,
    step::{Stage, roster},
    task::{Layout, Task},
    trainer::{InFlight, Job, Order, Status},
};

impl Host {
    pub(super) fn advance(&mut self, now: Now) {
        self.slice.record_move(&self.view, self.step.vote().is_some(), &mut self.out);
        self.review_step(now);
        let (is_running, waited) = (self.lifecycle.is_running(), self.activity.wait_for_turn());
        self.reporter.has_urgent_news |=
            self.hooks.review(&self.view, is_running, waited, &mut self.out);
        let awaits_transfer = self.puts_off_resync();
        if !self.must_meet_before_resync(now)
            && let Err(reason) = self.slice.fetch(now, &self.view, awaits_transfer, &mut self.out)
        {
            self.discard(reason);
        }
        // This comes after every possible discard, because a discard makes a pass useless.
        self.cancel_useless_task(now);
        let stripe = || self.stored_sums.stripe();
        self.step.announce_roster(&self.view, self.slice.layout(), stripe, &mut self.out);
        self.exchange_and_vote(now);
        // A save is of one exact step, so it must start before the next update does.
        if let Some((at, _)) = self.holds() {
            self.snapshots.start_saves(at, self.save_budget(now), &mut self.out);
        }
        if self.trainer.is_idle()
            && let Some(order) = self.next_task(now)
        {
            self.activity.on_task_started(now, order.0);
            self.trainer.start(now, self.view.round.step, order, &mut self.out);
        }
        self.stored_sums.sender.release(now, &self.view, &mut self.out);
        self.step.preconnect(&self.view, self.slice.layout(), &mut self.out);
        self.serve_resyncs(now);
        self.move_next_sum(now, awaits_transfer);
        if self.trainer.is_idle() {
            self.activity.set_waiting(now, self.waiting());
        }
        let round = (self.view.round.generation, self.view.round.step);
        self.step.stopwatch.observe(now, round, self.phase_after_pass());
        if !self.view.is_participant() {
            self.step.stopwatch.hold();
        }
        if (!self.slice.has_update_ready() || self.is_stuck(now) || self.lifecycle.is_failing())
            && let Some(ending) = self.lifecycle.end()
        {
            self.out.extend(self.final_state());
            self.out.push(Effect::End(ending));
            // Nothing frees a trainer from a native collective with a rank that has gone.
            if self.mates.ties() == Ties::Broken && !self.trainer.is_idle() {
                let at = now + self.view.spec().map(|it| it.timeouts.stall).unwrap_or_default();
                self.lifecycle.start_over(at, "it still waits for a rank that has gone".into());
            }
        }
    }

    fn phase_after_pass(&self) -> Option<StepPhase> {
        match self.step.stage()? {
            Stage::Computing => None,
            Stage::Reducing => Some(StepPhase::Exchange),
            Stage::Reduced if self.stored_sums.vote_delayed_until().is_some() => {
                Some(StepPhase::Disk)
            }
            Stage::Reduced => Some(StepPhase::Standby),
            Stage::Voted => Some(StepPhase::Commit),
        }
    }

    fn final_state(&self) -> Option<Effect> {
        let (settled, (at, digest)) = (self.lifecycle.final_state.as_ref()?, self.holds()?);
        let is_final =
            at.step == settled.step && settled.digests.get(at.rank.index()) == Some(&digest);
        let is_main_group = self.view.member_of().is_some_and(|it| Some(it) == settled.main_group);
        let (finished_after, is_owed) = (settled.finished_after, settled.is_owed);
        let is_preempted = settled.is_preempted;
        is_final.then_some(Effect::FinalState {
            is_main_group,
            finished_after,
            is_owed,
            is_preempted,
        })
    }

    /// If the optimizer calls collectives, a rank cannot apply steps until its process group has
    /// formed. Its resync waits for that, so all ranks also begin together and fetch the same step.
    fn must_meet_before_resync(&self, now: Now) -> bool {
        self.update_needs_group()
            && self.slice.is_empty()
            && !self.view.round.loading
            && self.rendezvous.ready_for(now) != self.view.group_version()
    }

    pub(super) fn reception(&self) -> Reception {
        self.transfers.reception(
            &self.view,
            self.slice.layout(),
            self.rendezvous.has_met(&self.view),
        )
    }

    /// Whether a host without the state must not begin a resync.
    fn awaits_transfer(&self) -> bool {
        self.reception() != Reception::Unwanted
            || matches!(self.trainer.job(), Some(Job::Receive(_)))
    }

    pub(super) fn puts_off_resync(&self) -> bool {
        self.awaits_transfer()
            || self
                .reporter
                .trouble()
                .is_some_and(|it| matches!(it.kind, TroubleKind::OffTheLog { .. }))
    }

    pub(super) fn update_needs_group(&self) -> bool {
        self.slice.layout().is_some_and(Layout::update_needs_group)
    }

    /// Whether an update is ready, but would only wait in vain for another rank of the group.
    pub(super) fn awaits_late_rank(&self) -> bool {
        self.slice.verified().is_some_and(|it| self.late_ranks.is_any_fetching(it.step.next()))
            && self.slice.has_update_ready()
            && self.lifecycle.is_running()
    }

    fn review_step(&mut self, now: Now) {
        if self.follow_ups.holds_back(&self.view) {
            self.step.drop_gradients();
        } else {
            self.step.update_gradients(now, &self.view);
        }
        if self.slice.verified().is_some() {
            let is_behind = !self.slice.is_current(&self.view);
            self.step.set_waiting_for_snapshot(now, is_behind && self.snapshots.is_copying());
        }
        // The host has lost its state and recovered it before the leader noticed. Its attempt was
        // dropped with the state, so the round cannot finish and the leader must start another.
        let has_no_attempt = self.view.is_participant() && self.step.stage().is_none();
        if has_no_attempt && self.holds().is_some() && !self.reporter.has_trouble() {
            self.reporter.raise(&self.view, TroubleKind::Failed);
        }
    }

    fn cancel_useless_task(&mut self, now: Now) {
        let Some(task) = self.trainer.cancellable() else { return };
        // A pass can be blocked in a collective for as long as the run is paused. If peers have
        // been getting bad chunks from this host, the pass must make way for the checksum.
        let blocks_checksum = matches!(task.job, Job::Compute(..))
            && self.snapshots.suspects_corruption()
            && self.is_checksum_due(now);
        if blocks_checksum || !self.is_useful(task) {
            self.trainer.cancel(now, &mut self.out);
        }
    }

    pub(super) fn is_useful(&self, task: InFlight) -> bool {
        match task.job {
            Job::Compute(pass, ..) => {
                task.status == Status::Wanted && self.step.pass() == Some(pass)
            }
            Job::Repeat(..) => self.follow_ups.due_job(&self.view) == Some(task.job),
            Job::Exchange(generation, step) | Job::Gather(generation, step) => {
                self.step.round() == Some((generation, step))
            }
            // A process group stays useful even if the host has to resync in the meantime.
            // A host that is leaving is not told that its group has changed, and would wait for it.
            Job::Rendezvous(version) => {
                self.view.group_version() == Some(version) && self.lifecycle.is_running()
            }
            Job::Send(name) => self.is_transfer(name) && self.step.reduced().is_some(),
            Job::Connect(name) | Job::Receive(name) => {
                self.is_transfer(name)
                    && self.reception() != Reception::Unwanted
                    && self.lifecycle.is_running()
            }
            // The other tasks cannot be interrupted.
            Job::Prepare(_)
            | Job::WarmUp(_)
            | Job::Seed
            | Job::Install
            | Job::Verify
            | Job::Apply(_) => true,
        }
    }

    /// Whether the log still has this transfer. It has none beyond the round in which that is due.
    fn is_transfer(&self, name: Generation) -> bool {
        self.view.round.transfer.is_some() && self.view.round.next_generation == name
    }

    /// Whether the host has the state that the round starts from, and no trouble that stops it.
    fn can_contribute(&self) -> bool {
        self.slice.is_current(&self.view) && !self.reporter.is_blocked()
    }

    /// Whether the sum is staged, and nothing holds back the vote.
    fn is_ready_to_vote(&self) -> bool {
        self.step.stage() == Some(Stage::Reduced)
            && self.can_contribute()
            && !self.backpressure.delays_vote(&self.view)
            && !self.transfers.delays_vote(&self.view)
            && self.stored_sums.vote_delayed_until().is_none()
    }

    fn exchange_and_vote(&mut self, now: Now) {
        if self.can_contribute()
            && !self.trainer.is_computing()
            && let Err(trouble) = self.step.send_gradients(now, &self.view, &mut self.out)
        {
            self.reporter.raise(&self.view, trouble);
        }
        self.step.reserve_link(now, self.view.heartbeat() * 2, &mut self.out);
        self.store_or_load_sum(now);
        if self.is_ready_to_vote() {
            self.vote(now);
        }
    }

    fn store_or_load_sum(&mut self, now: Now) {
        let (sums, out) = (&mut self.stored_sums, &mut self.out);
        if let Some(sum) = sums.load(now, &self.view, out) {
            self.step.on_loaded(sum);
        }
        let is_whole = self.step.stage() == Some(Stage::Reduced);
        sums.store(now, &self.view, |block| self.step.block(block), is_whole, out);
        // The leader must hear of an overdue file before the vote, or it would not wait for that.
        self.report_sums();
    }

    pub(super) fn report_sums(&mut self) {
        for report in self.stored_sums.take_reports(&self.view, &mut self.out) {
            self.control.send(Request::Sums(report), &mut self.out);
        }
    }

    fn vote(&mut self, now: Now) {
        let has_transferred = self.transfers.has_sent(&self.view);
        let later_sums = self.stored_sums.loader.later_sums();
        if let (Some(slot), Some(state)) = (self.view.active_slot(), self.slice.verified())
            && let Some(vote) =
                self.step.cast_vote(now, slot, state.digest, has_transferred, later_sums)
        {
            // A relay sends its batch with the last vote, and a replayed step needs this report too.
            self.send_report(now, false);
            self.control.vote(now, vote, &mut self.out);
            self.reporter.on_voted();
        }
    }

    /// The model state comes first, then the rendezvous, and then the current round.
    fn next_task(&mut self, now: Now) -> Option<Order> {
        // A checksum only reads, so it does not wait for snapshots. If it did, peers that keep
        // retrying a corrupt copy would keep the corruption from being found.
        if self.is_checksum_due(now) {
            return Some((Job::Verify, Task::Digest));
        }
        let has_trouble = self.reporter.has_trouble();
        if !self.snapshots.is_copying() && !self.awaits_late_rank() {
            match self.slice.next_task(&self.view, !has_trouble) {
                Ok(None) => {}
                Ok(order) => return order,
                Err(reason) => {
                    self.discard(reason);
                    return None;
                }
            }
        }
        if !self.lifecycle.is_running() || self.slice.layout().is_none() {
            return None;
        }
        // A snapshot holds up this update. After a rendezvous, the host would wait in it for ranks
        // that have long left it.
        if self.update_needs_group() && self.slice.has_update_ready() {
            return None;
        }
        // Only simulated hosts get the state before they meet, unless they update it together.
        let may_meet = self.slice.verified().is_some()
            || self.update_needs_group()
            || self.config.exchange.is_none();
        let may_meet = may_meet && self.mates.ties() != Ties::Broken;
        if !has_trouble && let Some(order) = self.rendezvous.next_task(&self.view, may_meet) {
            return Some(order);
        }
        // A fenced host hears of its group's new version before it hears of the new round. This
        // check keeps it from computing in between.
        if self.rendezvous.ready_for(now)? != self.view.group_version()? {
            return None;
        }
        if let Some(order) = self.transfers.receiver_task(&self.view, self.slice.layout()) {
            if order.0.changes_state() {
                if self.snapshots.is_copying() {
                    return None;
                }
                self.discard(Discard::Overwritten);
            }
            return Some(order);
        }
        if !self.can_contribute() {
            return None;
        }
        if self.follow_ups.holds_back(&self.view) {
            return self.follow_ups.next_task(&self.view).filter(|_| self.view.is_participant());
        }
        let order = self.step.compute_task(now, &self.view).or_else(|| self.gather_task());
        order.or_else(|| self.transfers.sender_task(&self.view, self.step.reduced()?))
    }

    fn gather_task(&self) -> Option<Order> {
        let (generation, step) = self.step.round()?;
        let share = self.stored_sums.loader.share()?;
        let task = Task::Gather { roster: Box::new(roster(&self.view, true)), share };
        Some((Job::Gather(generation, step), task))
    }

    fn is_checksum_due(&self, now: Now) -> bool {
        self.lifecycle.is_running() && self.slice.is_checksum_due(now, &self.view)
    }

    /// A standby gets the sum of the step that admits it while that is being made.
    fn move_next_sum(&mut self, now: Now, awaits_transfer: bool) {
        let (view, out) = (&self.view, &mut self.out);
        let has_own_exchange = self.config.exchange.is_none();
        self.slice.send_next_sum(view, has_own_exchange, |block| self.step.block(block), out);
        let gets_transfer = awaits_transfer && view.round.transfer.is_some();
        let has_met = self.rendezvous.ready_for(now).is_some() && self.rendezvous.has_met(view);
        if has_met && !gets_transfer && !view.is_participant() {
            self.slice.fetch_next_sum(now, view, out);
        }
    }

    fn serve_resyncs(&mut self, now: Now) {
        if self.slice.verified().is_none() {
            self.snapshots.refuse_all(&mut self.out);
        } else if let Some((at, digest)) = self.holds()
            // A snapshot for a peer must never delay an update that is ready.
            && !self.slice.has_update_ready()
        {
            self.snapshots.serve_peers(at, digest, &mut self.out);
        }
        // A new leader that has heard of no state assumes a blackout.
        if self.control.leader_silent_for(now) > self.control.heartbeat_timeout() {
            self.snapshots.put_off_peers(&mut self.out);
        }
    }

    /// A host has memory for four gradients, and the exchange needs three. A save keeps within the
    /// fourth during the first half of the pass. Then it takes what it needs to finish in time.
    fn save_budget(&self, now: Now) -> SaveBudget {
        let gradient_bytes = self.slice.layout().map_or(0, Layout::gradient_bytes);
        let half_a_pass = self.trainer.fastest_pass().unwrap_or_default() / 2;
        SaveBudget {
            room_bytes: gradient_bytes.max(SAVE_BUFFER_BYTES_MIN),
            time: half_a_pass.saturating_sub(self.step.elapsed(now)),
        }
    }
}
