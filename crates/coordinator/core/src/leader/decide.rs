//! Decides which entry the leader proposes next. `decide` tries the candidates in order of urgency.
//!
//! - **A step** ends in `tally_votes`, which calls `commit` if the digests agree.
//! - **An eviction** is `fence`: it starts a new generation of the same step without the group.
//! - **A rejoin** begins in `schedule`, which gives a spare the slot. `transfers` decides how its
//!   group gets the state. It ends in `commit`, which adds each group that has the current state to
//!   the participants of the next step.

use std::time::Duration;

use spareline_protocol::{Digest, Ending, GroupId, GroupSet, HostId, HostPhase, Now, Refusal};

use super::{
    Leader, View,
    faults::{
        detector::{
            Suspicion, blame_hiccups, detect, is_reduction_stalled, own_passes, standstill,
            time_in_exchange,
        },
        response::{evict, evict_stragglers, ready_replacements, respond},
    },
    hosts::{copies::Copies, votes::DigestCheck},
    job::last_replay::LastReplay,
    membership::scheduling::Scheduler,
    owed,
    recovery::failed_loads,
    verification::{
        last_vote, replays,
        review::{self, Need, StepResults},
    },
};
use crate::run_state::{
    Baseline, Cause, DeferredSkip, Entry, Evidence, Fault, Membership, Phase, Review, RunState,
    VoteResult,
};

/// A fault during a sampled step must not put off the next sample without end.
const SAMPLE_COST_MAX: f64 = 200.0;
/// A step that has been held up for longer is not sampled, or one fault could cost over 30 s.
const SAMPLE_DELAY_MAX: Duration = Duration::from_secs(10);
/// For this long after a stop has begun, it waits for a pass that the next job can be compared with.
/// An operator's stop waits a step longer.
const NEXT_PASS_WAIT: Duration = Duration::from_secs(10);
/// A step whose update has no majority is replayed. The run halts once a host has failed this often
/// and loses that vote again. By then spares have had their turn.
const LOST_VOTES_MAX: u32 = 4;

impl Leader {
    pub(super) fn decide(&mut self, now: Now, run_state: &RunState) -> Option<Entry> {
        let entry = self.most_urgent(now, run_state)?;
        if matches!(entry, Entry::Review { .. }) && self.sessions.timing.own_passes.is_empty() {
            self.sessions.timing.own_passes =
                own_passes(self.sessions.view(now, run_state), &self.votes);
        }
        // A stop ends like this only if it gives up its replay.
        if matches!(entry, Entry::End(Ending::Stopped(_))) {
            self.checkpoint_manager.stop_without_a_look();
        }
        Some(entry)
    }

    fn most_urgent(&mut self, now: Now, run_state: &RunState) -> Option<Entry> {
        if self.has_unlogged_loss(run_state) {
            return Some(Entry::LossAccepted);
        }
        // An operator's stop may end the run during the evaluation that leads to this request.
        if let Some(entry) = self.log_finish_request(run_state) {
            return Some(entry);
        }
        if let Some(ending) = run_state.ending() {
            return self.reopen(run_state, ending);
        }
        if let Some(entry) =
            self.halt_after_hangs(run_state).or_else(|| self.fatal_batches.halt(now, run_state))
        {
            return Some(entry);
        }
        if let Some(failed) = self.failed_update.take().filter(|it| run_state.is_new_failure(it)) {
            return Some(Entry::UpdateFailed(failed));
        }
        // Hosts of a sharded model join before they have a model, and describe it later.
        if let Some(entry) =
            self.log_last_step(now, run_state).or_else(|| self.log_settings(run_state))
        {
            return Some(entry);
        }
        let view = self.sessions.view(now, run_state);
        if let Some(entry) = owed::decide(view) {
            return Some(entry);
        }
        if view.is_paused() {
            if let Some(entry) =
                failed_loads::halt(view).or_else(|| review::restart_failed_groups(view))
            {
                return Some(entry);
            }
        } else if let Some(results) = StepResults::gather(view) {
            match review::review(view, &results) {
                Need::Entry(entry) => return Some(self.fatal_batches.after_trials(view, *entry)),
                Need::Nothing if self.votes.is_complete() && self.sums.delays_commit(view) => {
                    if let Some(entry) = self.sample_beside_sync(view, &results) {
                        return Some(entry);
                    }
                }
                Need::Nothing
                    if self.votes.is_complete()
                        && !self.transfers.delays_commit(view, &self.votes) =>
                {
                    return Some(self.tally_votes(now, run_state, &results));
                }
                Need::Nothing | Need::Time => {}
            }
        }
        self.recovery.observe(self.sessions.view(now, run_state));
        let view = self.sessions.view(now, run_state);
        if view.is_paused() && !Copies::of(view).has_every_rank() || view.puts_off_an_update() {
            self.sessions.timing.lacked_copy_at = now;
        }
        // A wait for a disk or for a checker says nothing about exchanges.
        let view = self.sessions.view(now, run_state);
        let is_checking = !run_state.reviews().checks.is_empty()
            && view.workers().any(|(_, it)| view.activity(it).phase == HostPhase::Compute);
        if !self.votes.is_complete() && !is_checking {
            let (still_for, exchange) = (standstill(view), time_in_exchange(view));
            self.sessions.timing.note_standstill(still_for);
            self.sessions.timing.note_exchange(exchange);
        }
        let mut suspicions = detect(self.sessions.view(now, run_state), &self.stragglers);
        let fence = self.fence(now, run_state, &mut suspicions);
        if let Some(Entry::Reconfigure { membership, .. }) = &fence {
            self.fatal_batches.note_faults(self.sessions.view(now, run_state), &membership.faults);
        }
        fence
            .or_else(|| self.transfers.decide(self.sessions.view(now, run_state)))
            .or_else(|| review::check_early(self.sessions.view(now, run_state)))
            .or_else(|| {
                let groups = self.fatal_batches.proven(run_state);
                review::skip_fatal(self.sessions.view(now, run_state), groups)
            })
            .or_else(|| self.take_back_stop(now, run_state))
            .or_else(|| self.log_script(now, run_state))
            .or_else(|| self.admit(now, run_state))
            .or_else(|| self.review_sums(now, run_state))
            .or_else(|| self.finish_hold(now, run_state))
            .or_else(|| self.restore(now, run_state))
            .or_else(|| {
                let membership = self.fatal_batches.trade(self.sessions.view(now, run_state))?;
                Some(reconfigure(run_state, membership))
            })
            .or_else(|| {
                suspicions.extend(review::wants_spares(self.sessions.view(now, run_state)));
                suspicions.extend(self.fatal_batches.wants_spares(run_state));
                self.schedule(now, run_state, &suspicions)
            })
            .or_else(|| self.leave_impasse(now, run_state))
            .or_else(|| self.unpause(now, run_state))
            .or_else(|| review::log_next_passes(self.sessions.view(now, run_state)))
    }

    /// Ends a round in which every host has voted: with a commit, or with what must come first.
    fn tally_votes(&mut self, now: Now, run_state: &RunState, results: &StepResults) -> Entry {
        let step = run_state.position();
        match self.votes.check_digests(run_state) {
            // The step is dropped only now that every host has finished its pass, so that the end
            // of the run interrupts no collective.
            DigestCheck::Agreed(_)
                if run_state.is_finish_due()
                    || self.votes.stop_asked_in().is_some_and(|it| run_state.accepts_stop(it)) =>
            {
                Entry::Finish(step)
            }
            DigestCheck::Agreed(_) if review::is_in_extra_step(run_state) => Entry::StopAfter(step),
            DigestCheck::Agreed(_)
                if let Some(it) = replays::check_recomputed(run_state, results) =>
            {
                // The time of the passes must not count as time spent waiting for the sum.
                self.sums.reset_wait();
                it
            }
            DigestCheck::Agreed(digests) => {
                let view = self.sessions.view(now, run_state);
                let figures = Baseline::of_step(results.norm_range(), self.votes.loss());
                let usual = view.timing().step.get();
                let has_time = self.step_began.is_none_or(|at| now < at + usual + SAMPLE_DELAY_MAX);
                review::compare_next_passes(view, results, &digests)
                    .or_else(|| review::skip_spike(view, figures))
                    .or_else(|| review::compare_with_log(view))
                    .or_else(|| review::sample(view, results, self.sample_cost, has_time))
                    .unwrap_or_else(|| self.commit(now, run_state, digests, results))
            }
            DigestCheck::Outvoted(hosts) => outvote(self.sessions.view(now, run_state), hosts),
            DigestCheck::Diverged(rank) => replays::on_wrong_state(run_state, rank),
        }
    }

    /// A round that owes the first check of a new process commits nothing, so its sum need not be on a
    /// disk. But the next sum would queue behind it, so the check begins only once its pass covers the
    /// rest of the wait.
    fn sample_beside_sync(&self, view: View, results: &StepResults) -> Option<Entry> {
        let run_state = view.run_state;
        let is_only_for_disk = !run_state.is_finish_due()
            && self.votes.stop_asked_in().is_none()
            && run_state.transfer().is_none_or(|it| !it.is_due);
        let pass_end = view.now + review::longest_pass(view);
        if !is_only_for_disk || self.sums.awaited_disk(view, pass_end).is_some() {
            return None;
        }
        let DigestCheck::Agreed(_) = self.votes.check_digests(run_state) else { return None };
        review::sample(view, results, self.sample_cost, false)
            .filter(|it| matches!(it, Entry::Review { review: Review::Sample { .. }, .. }))
    }

    /// The entry that commits the step, and that lets groups rejoin or leave between two steps.
    fn commit(
        &mut self,
        now: Now,
        run_state: &RunState,
        digests: Vec<Digest>,
        results: &StepResults,
    ) -> Entry {
        // A loaded sum says nothing about how long steps take.
        if run_state.sum_handling().is_load() {
            self.sums.reset_wait();
        } else {
            let took = self.step_began.map(|began| now.saturating_sub(began));
            let usual = self.sessions.timing.step.get();
            if let Some(took) = took
                && run_state.reviews().sampled_at == run_state.position().next()
                && !usual.is_zero()
            {
                self.sample_cost = (took.div_duration_f64(usual) - 1.0).clamp(1.0, SAMPLE_COST_MAX);
            }
            self.sessions.timing.end_exchange(run_state.participants());
            self.sessions.timing.end_step(took);
        }
        self.stragglers.record(run_state, &self.votes, &mut self.sessions.timing);
        let view = self.sessions.view(now, run_state);
        let agrees = |host| {
            view.holding(host)
                .is_some_and(|held| digests.get(held.rank.index()) == Some(&held.digest))
        };

        let mut membership = Membership::of(run_state);
        membership.participants.extend(view.absent_groups().filter(|&group| {
            // A deferred skip takes effect at the commit after the one of its own step.
            let is_due =
                |it: &DeferredSkip| it.check.of != group || it.step <= run_state.position();
            view.is_group_ready(group)
                && run_state.reviews().deferred.iter().all(is_due)
                && view.members(group).all(|host| agrees(host) && !view.is_leaving(host))
        }));
        let ready = ready_replacements(view).filter(|it| it.iter().all(|to| agrees(to.host)));
        // A replacement that came only during this round may be unable to fetch its sum.
        let ready = ready.filter(|_| !self.votes.is_sum_partial());
        membership.moves = ready.flatten().collect();
        let has_faster_spare = |slot| self.scheduler(view, &[]).has_faster_spare(slot);
        evict_stragglers(view, &self.stragglers, has_faster_spare, &mut membership);
        for fault in blame_hiccups(view, &self.votes, &mut membership) {
            evict(view, &mut membership, fault);
        }
        // If a host wants to leave and has no replacement, its group leaves the participants, as
        // long as a quorum remains.
        for group in self.unreplaced.iter() {
            if is_unreplaced(view, group) && membership.participants.len() > view.quorum() {
                membership.participants.remove(group);
            }
        }
        self.scheduler(view, &[]).hand_over_in_a_pause(&self.unreplaced, &mut membership);
        membership.trials = review::trials(view, results, &membership, &self.doubted(run_state));

        let vote_result = VoteResult {
            generation: run_state.generation(),
            step: run_state.position().next(),
            digests,
            norm_squared: self.votes.norm_squared(),
            loss: self.votes.loss(),
            batch_norms: results.norm_range(),
            fingerprint: results.fingerprint(),
            passes: results.passes(),
            written_sums: self.sums.unlogged(run_state, run_state.position().next()),
            timings: self.sessions.timing.summary(),
            transfer: self.transfers.on_commit(view, &self.votes, &membership.participants),
        };
        Entry::Commit { vote_result, membership }
    }

    /// The groups whose own batches may be at fault, so that only another shows what their hosts can do.
    fn doubted(&self, run_state: &RunState) -> GroupSet {
        let mut groups = self.fatal_batches.groups(run_state);
        groups.extend(run_state.late_batches().groups().iter());
        groups
    }

    pub(super) fn scheduler<'a>(
        &'a self,
        view: View<'a>,
        suspicions: &'a [Suspicion],
    ) -> Scheduler<'a> {
        Scheduler {
            view,
            suspicions,
            leavers: &self.leavers,
            starting_up: self.recovery.is_starting_up(view),
            expects_returns: self.recovery.expects_returns(view.now),
        }
    }

    /// Logs the sums that were written after their commits, or gives up on loading a sum.
    fn review_sums(&mut self, now: Now, run_state: &RunState) -> Option<Entry> {
        let late = self.sums.unlogged(run_state, run_state.position());
        if !late.is_empty() {
            return Some(Entry::SumsWritten(late));
        }
        let view = self.sessions.view(now, run_state);
        self.sums.give_up(view, self.recovery.has_arrivals(now))
    }

    /// Aborts the round in flight, if it cannot finish or is not worth waiting for.
    fn fence(
        &self,
        now: Now,
        run_state: &RunState,
        suspicions: &mut Vec<Suspicion>,
    ) -> Option<Entry> {
        let (view, mut membership) =
            (self.sessions.view(now, run_state), Membership::of(run_state));
        respond(view, suspicions, &mut membership);
        // If the only participant is overdue, the ready standby groups are admitted, so that the
        // detector has peers to compare it with.
        if membership.faults.is_empty()
            && membership.participants.len() == 1
            && !membership.participants.iter().all(|group| view.has_gradients(group))
            && view.is_long_overdue()
        {
            membership.participants.extend(view.able_standbys());
        }
        let has_change =
            !membership.faults.is_empty() || membership.participants != *run_state.participants();
        let awaits_disk = self.votes.is_complete() && self.sums.delays_commit(view);
        membership.redo = !has_change && !awaits_disk && is_reduction_stalled(view);
        (has_change || membership.redo).then(|| reconfigure(run_state, membership))
    }

    /// Logs the digests of a held run and, if the run is to stop, saves a checkpoint and ends it.
    fn finish_hold(&mut self, now: Now, run_state: &RunState) -> Option<Entry> {
        let view = self.sessions.view(now, run_state);
        let step = run_state.position();
        let stop = Entry::StopAfter(run_state.committed());
        let is_asked_to_stop = view.is_asked_to_stop();
        if !is_asked_to_stop {
            (self.last_replay, self.starting_hosts.awaited_since) = (None, None);
        }
        if !run_state.is_held() {
            self.stopping_since = None;
            if !is_asked_to_stop {
                return self.is_job_ending(now, run_state).then_some(stop);
            }
            if step < run_state.committed() {
                let lacks_sum = self.sums.holds_up_replay(view);
                let is_late = |(by, until)| run_state.ended_by() == Some(by) && now > until;
                // The time that hosts take to start is no standstill of their replay.
                if let Some(wait) = &mut self.last_replay
                    && self.starting_hosts.are_awaited(view)
                {
                    wait.since = now;
                }
                let is_awaited = !self.inherited_stop.is_some_and(is_late)
                    && LastReplay::is_awaited(&mut self.last_replay, view, lacks_sum)
                    || self.starting_hosts.are_awaited(view);
                return (!is_awaited).then(|| Entry::End(Ending::Stopped(run_state.committed())));
            }
            // A paused run will not reach the step that a stop is waiting for, so it stops where it
            // is.
            let is_due = review::is_in_extra_step(run_state) && review::are_passes_under_way(view);
            let is_paused = view.is_paused() || run_state.reviews().awaits_data;
            return (is_paused || is_due).then_some(stop);
        }
        let vote = self.last_vote(now, run_state);
        let is_settled = vote.is_some();
        if let Some(entry) = vote.and_then(|it| self.settle(now, run_state, it)) {
            return Some(entry);
        }
        let (is_saved, is_retired) = self.with_cluster(now, run_state, |it, cluster| {
            (it.is_saved(cluster), it.has_retired_replaced(cluster))
        });
        let view = self.sessions.view(now, run_state);
        // Nothing is saved until a restore has ended, which it normally does with its first step.
        if run_state.is_loading() && is_settled && !is_saved {
            return Some(Entry::Loaded);
        }
        if run_state.phase() != Phase::Stopping {
            return self.is_job_ending(now, run_state).then_some(stop);
        }
        // A script that has reached its last step expects the final state in its model, even if
        // that needs a restore. A stop waits only for a time.
        let is_arriving = run_state.is_starting_up() && self.recovery.participants(view).is_none();
        if !is_asked_to_stop && (is_arriving || !is_settled) {
            return None;
        }
        // A short run can end before the host that would keep the second copy has started.
        if run_state.assignments().hosts().len() < 2
            && match is_asked_to_stop {
                true => self.starting_hosts.are_awaited(view),
                false => self.recovery.has_arrivals(now),
            }
        {
            return None;
        }
        self.checkpoint_manager.request_save();
        let is_new = self.stopping_since.is_none();
        let is_store_settled = self.with_cluster(now, run_state, |it, cluster| {
            if is_new {
                it.begin_stop(cluster);
            }
            it.has_settled_store(cluster)
        });
        let view = self.sessions.view(now, run_state);
        let since = *self.stopping_since.get_or_insert(now);
        let began = self.checkpoint_manager.progressed_at().max(since);
        // Nothing is saved without the vote. So it is waited for like the save if it can still be had,
        // and until a host that hangs or is silent has been given up if a restore could follow.
        let timeout = if !is_settled && view.has_hosts_for_quorum() {
            view.timeouts().final_save + view.after_hangs(view.timeouts().outage)
        } else if is_settled || last_vote::has_voters(view) {
            view.timeouts().final_save
        } else {
            view.heartbeat_timeout * 2
        };
        let is_over = is_saved && is_settled && is_retired && is_store_settled
            || now > began + timeout + view.timing().step.get() * 2
                && (is_settled || !self.starting_hosts.are_awaited(view));
        if !is_over {
            return None;
        }
        // The save has come first, and a process could not exit before its pass is over anyway.
        let steps = if run_state.is_job_ending() { 0 } else { 1 };
        let awaits_pass = now < since + NEXT_PASS_WAIT + view.timing().step.get() * steps
            && review::awaits_next_pass(view);
        review::log_next_passes(view).or_else(|| (!awaits_pass).then(|| last_vote::stop(view)))
    }

    pub(super) fn last_vote(&mut self, now: Now, run_state: &RunState) -> Option<DigestCheck> {
        // The hosts' state is known to be wrong, and a restore is due.
        if run_state.must_retry_replay() {
            return None;
        }
        // A report from before its host heard of a tie could otherwise win the next vote alone.
        if run_state.steps().digests(run_state.position()).is_none() {
            let hosts = run_state.assignments().hosts();
            hosts.for_each(|(host, _)| self.discard_if_outvoted(run_state, host));
        }
        let state = (run_state.restore(), run_state.position());
        self.last_vote_began.take_if(|(other, _)| *other != state);
        let (_, since) = *self.last_vote_began.get_or_insert((state, now));
        let view = self.sessions.view(now, run_state);
        last_vote::tally(view, now > since + view.heartbeat_timeout + view.timing().step.get())
    }

    /// Gives vacant slots to spares, and prepares replacements for hosts that are to leave.
    fn schedule(
        &mut self,
        now: Now,
        run_state: &RunState,
        suspicions: &[Suspicion],
    ) -> Option<Entry> {
        let view = self.sessions.view(now, run_state);
        let mut membership = Membership::of(run_state);
        self.scheduler(view, suspicions).schedule(&mut membership);
        let leavers = std::mem::take(&mut membership.dismissed);
        membership.dismissed = self.release_disks(now, run_state, leavers);
        if !membership.dismissed.is_empty() {
            self.leavers.going.extend(&membership.dismissed);
            return Some(reconfigure(run_state, membership));
        }
        if membership.moves.len() + membership.replacements.len() > 0 {
            let moves = membership.moves.iter().map(|to| (to.host, to.slot));
            let replacements =
                membership.replacements.iter().filter_map(|&(slot, host)| Some((host?, slot)));
            let moves: Vec<_> = moves.chain(replacements).collect();
            let may_move = self.with_cluster(now, run_state, |checkpoint_manager, cluster| {
                checkpoint_manager.may_move(now, cluster, &moves)
            });
            return may_move.then(|| reconfigure(run_state, membership));
        }
        let view = self.sessions.view(now, run_state);
        self.unreplaced =
            run_state.participants().iter().filter(|&group| is_unreplaced(view, group)).collect();
        None
    }

    /// Starts a generation in a run that has no participants, once enough groups are ready.
    fn unpause(&mut self, now: Now, run_state: &RunState) -> Option<Entry> {
        if !matches!(run_state.phase(), Phase::Starting | Phase::BelowQuorum | Phase::Loading(_))
            || run_state.must_retry_replay()
            || run_state.impasse().is_some()
            || self.may_choose_again
            // The run may be at a script's last step already.
            || !self.built.last_steps.is_empty()
        {
            return None;
        }
        if run_state.is_before_abandoned_steps() {
            // A host that has not applied the step yet would lose its state.
            let vote = self.last_vote(now, run_state)?;
            let is_logged = run_state.steps().digests(run_state.position()).is_some();
            let objection = self
                .settle(now, run_state, vote)
                .filter(|entry| is_logged || !matches!(entry, Entry::LogDigests { .. }));
            return Some(objection.unwrap_or(Entry::SkipAbandonedSteps(run_state.position())));
        }
        let view = self.sessions.view(now, run_state);
        let participants = self.recovery.participants(view)?;
        // A leader that has stopped hearing the hosts pauses the run, and would then resume it with
        // whichever group it heard last. So each host must have reported since the pause began.
        let is_heard = |host| view.session(host).heard_at >= view.timing().round_began_at;
        if !participants.iter().all(|group| view.members(group).all(is_heard)) {
            return None;
        }
        if !self.tell_lanes(run_state) {
            self.wake_now();
            return None;
        }
        let (view, may_die) =
            (self.sessions.view(now, run_state), self.fatal_batches.groups(run_state));
        let trials = review::trials_after_pause(view, &participants, &may_die);
        Some(reconfigure(run_state, Membership { participants, trials, ..Membership::default() }))
    }

    /// What follows from the vote on a state from which no step is computed. Returns `None` if every
    /// voter has the state that the log has.
    pub(super) fn settle(
        &self,
        now: Now,
        run_state: &RunState,
        vote: DigestCheck,
    ) -> Option<Entry> {
        let (view, step) = (self.sessions.view(now, run_state), run_state.position());
        match vote {
            DigestCheck::Agreed(digests) if run_state.steps().digests(step) == Some(&digests) => {
                None
            }
            DigestCheck::Agreed(digests) => Some(Entry::LogDigests { step, digests }),
            DigestCheck::Outvoted(hosts) => Some(outvote(view, hosts)),
            DigestCheck::Diverged(rank) => Some(replays::on_wrong_state(run_state, rank)),
        }
    }
}

/// Evicts the hosts that have lost a vote. They discard their states once the log has this entry.
fn outvote(view: View, hosts: Vec<(HostId, Digest)>) -> Entry {
    let (step, mut membership) = (view.run_state.position(), Membership::of(view.run_state));
    for (host, digest) in hosts {
        let record = view.run_state.assignments().host(host);
        let is_again =
            matches!(record.evidence, Evidence::Outvoted { step: last, .. } if last == step);
        if is_again && record.failure_count >= LOST_VOTES_MAX {
            return Entry::End(Ending::Failed(Refusal::bad_script(
                format!(
                    "the groups' states differ after step {step}, however often it is replayed"
                ),
                "the optimizer, the schedulers and on_step must do the same on every host: look for \
                 clocks, unseeded random numbers and is_main in them, or replace the machines",
            )));
        }
        let evidence = Evidence::Outvoted { step, digest };
        evict(view, &mut membership, Fault { host, cause: Cause::Corrupt, evidence });
    }
    reconfigure(view.run_state, membership)
}

fn reconfigure(run_state: &RunState, membership: Membership) -> Entry {
    Entry::Reconfigure { generation: run_state.generation(), membership }
}

/// Whether a host of the group wants to leave, and no replacement is preparing for its slot.
fn is_unreplaced(view: View, group: GroupId) -> bool {
    let assignments = view.run_state.assignments();
    let mut slots = view
        .run_state
        .spec()
        .members(group)
        .filter(|it| !assignments.replacements().contains_key(it));
    slots.any(|slot| assignments.holder(slot).is_some_and(|host| view.is_leaving(host)))
}
