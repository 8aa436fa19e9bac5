//! What a replay does at a committed step whose very bits it cannot reach.
//!
//! A step without a loadable sum is computed once more. If that gives the logged bits, the replay goes
//! on. If not, nobody applies it, and the replay is at an [`Impasse`]. The leader then waits for what may
//! still come, and in the end rolls back: the later steps are abandoned, and their batches are trained
//! again under new step numbers. So no committed step ever gets other weights.

use spareline_protocol::{
    Digest, Ending, FailedDisks, Generation, GroupId, GroupSet, HostId, PlanEventKind, Reduction,
    Refusal, Rewind, Step, StoredSumsMode, SumHandling, Summary,
};

use super::{
    Change, Checkpoint, Impasse, LoggedPasses, Role, RunState, Site, rollback_state::seal,
};

/// A fault that comes back at the same update would otherwise be rolled back without end.
const ROLLBACKS_FROM_ONE_UPDATE_MAX: usize = 3;

impl RunState {
    /// What the passes of a committed step first came to, if that is still kept.
    pub fn logged_passes(&self, step: Step) -> Option<&LoggedPasses> {
        self.rollbacks.passes.get(&step)
    }

    /// Whether the step in flight was committed with passes that have these hashes, if that is known.
    pub fn are_passes_as_logged(&self, fingerprint: Digest, extras: Digest) -> Option<bool> {
        let step = self.position.next();
        let Some(logged) = self.logged_passes(step) else {
            return self.rollbacks.seal_of(step).map(|it| it == seal(fingerprint, extras));
        };
        // Where the log lacks a hash, only the digests that the replay comes to can show a difference.
        let is_digested = !self.steps.is_undigested(step);
        Some(
            logged.fingerprint == fingerprint
                && logged.extras.map_or(is_digested, |it| it == extras),
        )
    }

    /// The step that the replay can neither load nor compute. The run is paused meanwhile.
    pub fn impasse(&self) -> Option<Impasse> {
        let (step, it) = (self.position.next(), &self.rollbacks);
        if step > self.committed() || self.ending.is_some() || self.is_before_abandoned_steps() {
            return None;
        }
        // A replay has shown that even the stored sums lead to other weights.
        let distrusted = (it.is_ordered && it.has_replay_differed)
            .then_some(Impasse { step, has_changed: true });
        distrusted.or(it.impasse.filter(|it| it.step == step && self.loadable_sum().is_none()))
    }

    /// Whether the hosts hold a state that a replay has made differ from the logged one.
    pub fn must_retry_replay(&self) -> bool {
        self.rollbacks.must_restore
    }

    /// Whether an operator has said that the next rollback waits for nothing, and has no bounds.
    pub fn is_rollback_ordered(&self) -> bool {
        self.rollbacks.is_ordered
    }

    /// Whether a rollback is ordered, and the log has yet to learn what became of the hosts' state.
    pub(crate) fn may_order_be_needless(&self) -> bool {
        let it = &self.rollbacks;
        it.is_ordered
            && !(it.has_caught_up || self.loading || self.ending.is_some())
            && self.position == self.committed()
    }

    pub(super) fn note_surviving_state(&mut self) {
        self.rollbacks.has_caught_up |= self.may_order_be_needless();
    }

    /// Whether the run has told its operator of a step that it cannot replay, and has not got past it.
    pub fn has_met_impasse(&self) -> bool {
        !self.rollbacks.found_by.is_empty() || self.rollbacks.has_replay_differed
    }

    /// How long the impasse has been waited out, as far as leaders have logged it.
    pub fn waited_at_impasse(&self) -> std::time::Duration {
        self.rollbacks.waited
    }

    /// Whether the host had joined by the last commit, and so may bring a disk from before.
    pub fn is_earlier_host(&self, host: HostId) -> bool {
        host.index() < self.rollbacks.known_hosts
    }

    /// The last committed step when the run last ended.
    pub fn ended_at(&self) -> Step {
        self.rollbacks.ended_at
    }

    /// Whether the host may have had a slot in this committed step.
    pub fn may_have_worked_in(&self, host: HostId, step: Step) -> bool {
        let left_at = self.rollbacks.left_slot_at.get(&host).copied().unwrap_or_default();
        self.is_earlier_host(host)
            && (self.assignments.host(host).slot().is_some()
                || left_at.max(self.rollbacks.ended_at) >= step)
    }

    /// The steps that a replay from the newest checkpoint goes through.
    pub(super) fn steps_to_replay(&self) -> impl Iterator<Item = Step> {
        self.steps_after(self.replay_start())
    }

    fn steps_after(&self, saved: Step) -> impl Iterator<Item = Step> {
        let after = |step: Step| self.steps.rewinds().resumes_at(step).next();
        std::iter::successors(Some(after(saved)), move |&it| Some(after(it)))
            .take_while(|&it| it <= self.committed())
    }

    /// The last step that a replay from the checkpoint `saved` reaches with these sums.
    pub fn reach_of_replay(&self, saved: Step, has_sum: impl Fn(Step) -> bool) -> Step {
        self.steps_after(saved).find(|&it| !has_sum(it)).map_or(self.committed(), Step::previous)
    }

    /// The last step whose very bits a restore can reach if every disk is there. Only the leader knows
    /// which are, and [`Leader::durable_step`](crate::leader::Leader::durable_step) goes by that.
    pub fn durable_step(&self) -> Step {
        self.reach_of_replay(self.replay_start(), |it| self.stored_sums.get(it).is_some())
    }

    /// The same for a run that has ended. If its stop has found the newest checkpoints short of copies,
    /// the sums that they cover are in doubt too.
    pub fn durable_step_at_end(&self) -> Step {
        let mut saved = self.catalog.restorable().rev().map(|it| it.step).peekable();
        let is_fragile = |step: &Step| self.catalog.fragile_at_end().contains(step);
        match saved.peek().is_some_and(is_fragile) {
            true => saved.find(|it| !is_fragile(it)).unwrap_or_default(),
            false => self.durable_step(),
        }
    }

    /// What the host has in common with others that may fail with it.
    pub fn site(&self, host: HostId) -> Site {
        let it = self.assignments.host(host);
        Site {
            domain: it.domain,
            machine: it.machine,
            rank: it.role.target_slot().map(|at| at.rank),
            is_dismissed: it.role == Role::Dismissed,
            is_gone: self.catalog.gone().contains(&it.peer.incarnation),
        }
    }

    /// Whether hosts may still be writing a sum that its commit does not list.
    pub(super) fn do_sums_trail(&self) -> bool {
        matches!(self.spec.stored_sums, StoredSumsMode::Auto | StoredSumsMode::Trailing)
    }

    /// Which copies of its sum the round in flight waits for. Nothing trails the run's last step.
    pub(super) fn way_to_store(&self) -> SumHandling {
        let step = self.position.next();
        let has_next = step > self.committed() && self.last_step().is_none_or(|last| step < last);
        match self.spec.stored_sums {
            StoredSumsMode::Auto if has_next => SumHandling::StoreFirstCopy,
            StoredSumsMode::Trailing if has_next => SumHandling::StoreBehind,
            _ => SumHandling::Store,
        }
    }

    /// Whether the round in flight is a new step, which a power cut must not undo once it has committed.
    pub fn awaits_own_sum(&self) -> bool {
        matches!(self.spec.stored_sums, StoredSumsMode::Auto | StoredSumsMode::Sync)
            && self.position == self.committed()
    }

    pub(super) fn failed_disks_of_round(&self) -> FailedDisks {
        match self.spec.stored_sums {
            StoredSumsMode::Auto | StoredSumsMode::Sync => self.stored_sums.failed_disks().clone(),
            StoredSumsMode::Trailing | StoredSumsMode::Off => FailedDisks::default(),
        }
    }

    /// No disk takes the next sum, so the run gives up those that its newest checkpoint covers.
    pub(super) fn make_room_for_sum(&mut self) {
        let saved = self.catalog.restorable().rfind(|it| it.is_complete()).map(|it| it.step);
        let saved = self.steps.rewinds().resumes_at(saved.unwrap_or_default());
        self.stored_sums.note_lack_of_disk();
        self.stored_sums.retire(saved, self.replay_start(), self.position);
    }

    /// Whether the log shows that computing a step again may give other bits.
    pub fn is_noisy(&self) -> bool {
        self.rollbacks.is_noisy || self.steps.rollbacks().next().is_some() || self.uses_backend()
    }

    /// See [`spareline_protocol::Round::sought_sum`].
    pub fn sought_sum(&self) -> Option<(Step, Generation)> {
        self.stored_sums.trailing().filter(|it| it.step > self.position).map(|it| it.round())
    }

    /// Pauses the replay, and has the hosts drop their passes and gradients, whatever it does next.
    pub(super) fn drop_passes(&mut self, out: &mut Vec<Change>) {
        for group in self.participants.iter() {
            self.assignments.bump_group_version(group, self.log_id.index);
        }
        self.set_participants(GroupSet::default(), true, out);
    }

    /// Whether a restore would have to roll steps back, even if every disk were there.
    pub fn would_restore_roll_back(&self) -> bool {
        self.is_noisy() && self.durable_step() < self.committed()
    }

    /// How many updates this rollback has taken back.
    pub fn redone_by(&self, Rewind { step, to }: Rewind) -> u64 {
        self.updates_after(step.previous()) - self.updates_after(to)
    }

    /// Whether a vote can show that the hosts have the logged state. A replay from far back passes steps
    /// whose digests the log has dropped.
    pub fn is_position_verified(&self) -> bool {
        self.steps.digests(self.position).is_some()
            || self.position == self.steps.rewinds().resumes_at(self.restored_from)
    }

    /// Why only an operator may roll back to the hosts' present state, if that is so.
    pub fn rollback_bound(&self) -> Option<String> {
        #[cfg(feature = "sabotage")]
        if crate::sabotage::Safeguard::RollbackBounds.is_removed() {
            return None;
        }
        let (to, rewinds) = (self.position, self.steps.rewinds());
        let later = || self.catalog.restorable().rev().take_while(|it| it.step > to);
        let mut rewound = self.plan.events.iter().filter(|it| {
            matches!(it.kind, PlanEventKind::RewoundTo(_))
                && it.step > to
                && !rewinds.is_abandoned(it.step)
        });
        if self.rollbacks.is_ordered {
            None
        } else if let Some(it) = later().find(|it| it.in_store) {
            Some(format!("checkpoint {}, which is in the store", it.step))
        } else if let Some(it) = later().find(|it| it.is_pinned) {
            Some(format!("checkpoint {}, which is pinned", it.step))
        } else if self.rollbacks.confirmed > to {
            Some(format!("step {}, which a save or a stop has confirmed", self.rollbacks.confirmed))
        } else if let Some(it) = rewound.next_back() {
            Some(format!("the rewind of step {}", it.step))
        } else if !self.is_position_verified() {
            Some("every checkpoint of which the log still has the digests".into())
        } else {
            (self.updates_after(to) == self.updates_after(Step(0))
                && self.catalog.has_ever_listed())
            .then(|| "every step of the run".into())
        }
    }

    /// Whether the run has been rolled back from its present count of updates too often.
    pub fn is_rollback_loop(&self) -> bool {
        let reached = self.updates_after(self.committed());
        let same =
            self.steps.rollbacks().filter(|it| self.updates_after(it.step.previous()) == reached);
        same.count() >= ROLLBACKS_FROM_ONE_UPDATE_MAX
    }

    /// Whether the run's sums are added in the backend's own order, which no replay can repeat.
    pub fn uses_backend(&self) -> bool {
        match self.spec.reduction {
            Reduction::Auto => self.rollbacks.wants_backend == Some(true),
            chosen => chosen == Reduction::Backend,
        }
    }

    /// Call this when a step commits.
    pub(super) fn log_passes(&mut self, fingerprint: Digest, passes: &[(GroupId, Summary)]) {
        let norms = passes.iter().map(|(_, it)| it.norm_squared.sqrt()).collect();
        let (steps, catalog, it) = (&self.steps, &self.catalog, &mut self.rollbacks);
        let Summary { samples, tokens, .. } = passes.iter().map(|it| it.1).sum();
        it.note_seal(steps.last(), seal(fingerprint, LoggedPasses::extras_of(passes)));
        let extras = Some(LoggedPasses::extras_of(passes));
        it.passes.insert(steps.last(), LoggedPasses { fingerprint, extras, norms, samples });
        it.is_noisy = passes.iter().any(|(_, it)| it.may_be_noisy);
        let begins_replay = |step: Step| {
            let mut starts = catalog.iter().map(|it| it.step).chain([Step(0)]);
            starts.any(|it| steps.rewinds().resumes_at(it).next() == step)
        };
        it.passes.extract_if(..steps.first_digested(), |&step, _| !begins_replay(step)).count();
        self.steps.note_samples(samples);
        self.annals.samples = self.annals.samples.saturating_add(samples);
        self.annals.tokens = self.annals.tokens.saturating_add(tokens);
    }

    /// Call this with the consequences of every entry.
    pub(super) fn follow_for_rollbacks(&mut self, changes: &[Change]) {
        let (committed, hosts) = (self.committed(), self.assignments.hosts().len());
        for change in changes {
            let is_kept = matches!(change, Change::Ended(ending) if ending.is_clean())
                && (self.is_finished() && self.position == committed || self.is_last_step_saved());
            let it = &mut self.rollbacks;
            let is_restore = matches!(change, Change::Restore { .. });
            if is_restore
                || matches!(change, Change::Replayed { .. } | Change::SkippedAbandonedSteps { .. })
            {
                it.note_replay(is_restore, self.position == committed);
            }
            match *change {
                Change::Committed { .. } => {
                    (it.known_hosts, it.is_ordered, it.has_replay_differed) = (hosts, false, false);
                    it.found_by = GroupSet::default();
                }
                // A new process may run another script, so the step is compared again.
                Change::Joined(host) | Change::Assigned { host, slot: Some(_) } => {
                    let slot = self.assignments.host(host).slot();
                    it.impasse.take_if(|_| slot.is_some_and(|at| it.found_by.contains(at.group)));
                    it.waited = <_>::default();
                }
                Change::Assigned { host, slot: None } | Change::Dismissed(host) => {
                    it.left_slot_at.insert(host, committed);
                }
                Change::Restore { .. } => (it.impasse, it.must_restore) = (None, false),
                Change::Ended(_) => {
                    (it.impasse, it.ended_at) = (None, committed);
                    self.catalog.note_end();
                    if is_kept {
                        self.confirm_save(committed);
                    }
                }
                _ => {}
            }
        }
        self.pass_over_spent_batches();
    }

    fn is_last_step_saved(&self) -> bool {
        let (newest, fragile) =
            (self.catalog.restorable().next_back(), self.catalog.fragile_at_end());
        // A job whose store lacks the step exits with an error, and so has confirmed nothing.
        let is_kept = |it: &Checkpoint| match self.spec.store {
            Some(_) => it.is_durable(),
            None => it.is_complete() && !fragile.contains(&it.step),
        };
        self.replay_start() == self.committed() && newest.is_some_and(is_kept)
    }

    /// An earlier order to roll back cannot have meant this step, and lapses.
    pub(super) fn confirm_save(&mut self, step: Step) {
        self.rollbacks.confirmed = self.rollbacks.confirmed.max(step);
        (self.rollbacks.is_ordered, self.rollbacks.found_by) = Default::default();
    }

    /// Releases without rollbacks have not recorded what was confirmed, nor who has worked in a step.
    /// So their newest checkpoint counts as confirmed, and every host as a holder.
    pub(crate) fn bound_rollbacks_of_earlier_release(&mut self) {
        if self.rollbacks.known_hosts > 0 || self.committed() == Step(0) {
            return;
        }
        let saved = self.catalog.restorable().rfind(|it| it.is_complete()).map(|it| it.step);
        let finished = self.is_finished().then(|| self.committed());
        self.confirm_save(finished.or(saved).unwrap_or_default());
        self.rollbacks.known_hosts = self.assignments.hosts().len();
        self.rollbacks.ended_at = self.committed();
    }

    pub(super) fn order_rollback(&mut self, out: &mut Vec<Change>) {
        (self.rollbacks.is_ordered, self.rollbacks.has_caught_up) = (true, false);
        out.push(Change::RollbackOrdered);
        self.set_participants(self.participants.clone(), false, out);
    }

    pub(super) fn note_impasse(&mut self, impasse: Impasse, out: &mut Vec<Change>) {
        (self.rollbacks.impasse, self.rollbacks.waited) = (Some(impasse), <_>::default());
        self.rollbacks.found_by = self.participants.clone();
        out.push(Change::Impasse(impasse));
        self.drop_passes(out);
    }

    /// Halts the run, unless an operator has ordered a rollback. That then replays nothing.
    pub(super) fn note_wrong_replay(&mut self, why: Refusal, out: &mut Vec<Change>) {
        (self.rollbacks.has_replay_differed, self.rollbacks.must_restore) = (true, true);
        match self.rollbacks.is_ordered {
            true => self.set_participants(GroupSet::default(), true, out),
            false => self.end(Ending::Failed(why), out),
        }
    }

    /// Abandons the steps after the hosts' state, which has these digests, and keeps their batches.
    pub(super) fn roll_back(&mut self, digests: &[Digest], out: &mut Vec<Change>) {
        let (to, last, before) = (self.position, self.committed(), self.steps.rewinds().clone());
        let rollback = Rewind { step: last.next(), to };
        let abandoned =
            self.catalog.restorable().next_back().map(|it| it.step).filter(|&it| it > to);
        self.give_back_batches(rollback, digests);
        let kept = self.catalog.restorable().map(|it| it.step).rfind(|&it| it <= to);
        self.catalog.note_rewind(kept.unwrap_or_default(), self.steps.rewinds());
        abandoned.into_iter().for_each(|step| self.catalog.set_pinned(step, true));
        self.stored_sums.forget_from(to.next());
        self.note_event(rollback.step, PlanEventKind::RolledBackTo(to), out);

        // What a script has asked for, or has failed at, belongs to an update and not to a step number.
        let unused = self.steps.rewinds().unused_steps(rollback.step);
        let again = |step: Step| Step(step.0 - before.unused_steps(step) + unused);
        let finish = std::mem::take(&mut self.finishing).then_some(last).or(self.finish_asked_in);
        self.finish_asked_in = finish.map(again);
        self.failed_update.iter_mut().for_each(|it| it.step = again(it.step));

        let it = &mut self.rollbacks;
        (it.impasse, it.is_ordered, it.has_replay_differed) = (None, false, false);
        (it.confirmed, it.found_by) = (it.confirmed.min(to), GroupSet::default());
        self.reviews.deferred.clear();
        self.forget_usual_steps();
        // The hosts keep their state, and those that lack it resync.
        self.loading = false;
        self.skip_abandoned_steps(out);
    }
}
