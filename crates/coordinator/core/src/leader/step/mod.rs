//! One step, from its votes to the next round. The methods are in the order in which they run.
//!
//! 1. `on_section_vote` counts each lead's vote, and `on_vote` any single one. The last wakes the leader.
//! 2. `propose` has the passes reviewed, and waits if a disk or a transfer is not done.
//! 3. `tally_votes` compares the digests, `commit_if_stored` sees that the sum is on the disks, and
//!    `commit` makes the entry, which also names the participants of the next step.
//! 4. Once the log has applied that entry, `announce` tells the hosts, and opens the next round.
//! 5. `on_wake` does what need not delay that announcement.
//!
//! Every host is idle from the last vote until the announcement, so all work between them counts.

use spareline_protocol::{
    Digest, Down, FailedDisks, Generation, HostId, Now, Round, SectionVote, Step, Vote,
};

use super::{
    View,
    action::Action,
    context::Context,
    faults::Faults,
    hosts::{Announcement, LinkId, votes::DigestCheck},
    membership::Roster,
    recovery::Recovery,
    storage::{Storage, SumVerdict},
    verification::{
        Verification, replays,
        review::{self, Need, StepResults},
        states::outvote,
    },
};
use crate::run_state::{Change, Entry, VoteResult};

#[derive(Default)]
pub(super) struct StepInFlight {
    /// `None` if it began under another leader, or was interrupted by a pause.
    began: Option<Now>,
    /// When the latest vote of this round arrived, on the coordinator's clock.
    voted_at: Option<Now>,
    /// Whether a round's last vote has come since the last wake.
    has_last_vote: bool,
    /// Whether it has been announced since the last wake.
    is_new: bool,
    /// When the leads were last asked for the single votes of this round.
    asked_at: Option<Now>,
    /// The round that this leader has last announced.
    announced: Round,
    /// The latest generation that was to end only for the sake of the disks. No exchange has failed in it.
    redone_for_disks: Option<Generation>,
}

/// The parts that have a say in a commit.
pub(super) struct Parts<'a> {
    pub faults: &'a mut Faults,
    pub verification: &'a mut Verification,
    pub membership: &'a mut Roster,
    pub recovery: &'a Recovery,
}

impl StepInFlight {
    pub fn on_vote(&mut self, cx: &mut Context, host: HostId, vote: Vote) {
        let run_state = cx.run_state;
        let slot = run_state.assignments().host(host).slot();
        let Some(slot) = slot.filter(|slot| run_state.participants().contains(slot.group)) else {
            let why = "its group is not among the participants";
            return cx.act(Action::Rejected { from: host, step: vote.step, why });
        };
        #[cfg(feature = "sabotage")]
        let vote = Vote {
            generation: crate::sabotage::generation_of(vote.generation, run_state.generation()),
            ..vote
        };
        // This vote was sent before its host heard that the round was aborted. The host will vote
        // again.
        if (vote.generation, vote.step) != (run_state.generation(), run_state.position().next()) {
            return;
        }
        cx.hosts.note_vote(cx.now, run_state, host, slot, vote);
        // The lead of a host that has taken another route would wait for this vote.
        if let Some(lead) =
            run_state.spec().uses_relays().then(|| run_state.relay_of(host)).flatten()
            && let Some(link) = cx.hosts[lead].link.filter(|&it| Some(it) != cx.hosts[host].link)
        {
            cx.act(Action::Send(link, Down::WantVotes(vote.generation, vote.step)));
        }
        self.note_progress(cx);
    }

    pub fn on_section_vote(&mut self, cx: &mut Context, link: LinkId, vote: SectionVote) {
        let run_state = cx.run_state;
        if (vote.generation, vote.step) != (run_state.generation(), run_state.position().next()) {
            return;
        }
        // What a rank has said before its vote was ignored here, if it has begun a session elsewhere.
        if !cx.view().is_section_on(vote.first, link) {
            return cx.act(Action::Send(link, Down::WantVotes(vote.generation, vote.step)));
        }
        cx.hosts.note_section_vote(cx.now, run_state, vote);
        self.note_progress(cx);
    }

    fn note_progress(&mut self, cx: &mut Context) {
        self.voted_at = Some(cx.clock.time());
        if cx.hosts.votes().is_complete() {
            self.has_last_vote = true;
            cx.clock.wake_now();
        }
    }

    /// The entry that ends the round in flight, if that is over.
    pub fn propose(&mut self, cx: &mut Context, parts: Parts) -> Option<Entry> {
        cx.storage.sums.writes.observe_wait(cx.hosts.view(cx.now, cx.run_state));
        let view = cx.view();
        let Some(results) = StepResults::gather(view) else { return self.ask_for_ranks(cx) };
        let end_of_trials = match parts.verification.review(view, &results) {
            Need::Entry(entry) => return Some(*entry),
            Need::Time => return None,
            _ if !view.votes().is_complete() => return None,
            Need::CommitOr(entry) => Some(*entry),
            Need::Nothing => None,
        };
        let entry = if cx.storage.delays_commit(view) {
            parts.verification.sample_beside_sync(cx, &results)?
        } else if parts.membership.delays_commit(view) {
            return None;
        } else {
            self.tally_votes(cx, &results, parts).or_else(|| self.ask_for_ranks(cx))?
        };
        end_of_trials.filter(|_| !matches!(entry, Entry::Commit { .. })).or(Some(entry))
    }

    /// If every section has voted and that does not settle the round, it takes each rank's own vote.
    fn ask_for_ranks(&mut self, cx: &mut Context) -> Option<Entry> {
        let run_state = cx.run_state;
        let is_due = self.asked_at.is_none_or(|at| cx.now > at + run_state.spec().heartbeat());
        if is_due && run_state.spec().uses_relays() && cx.hosts.votes().is_complete() {
            self.asked_at = Some(cx.now);
            let wanted = Down::WantVotes(run_state.generation(), run_state.position().next());
            cx.act(Action::Broadcast(wanted));
        }
        None
    }

    /// Ends a round in which every host has voted: with a commit, or with what must come first.
    fn tally_votes(
        &mut self,
        cx: &mut Context,
        results: &StepResults,
        parts: Parts,
    ) -> Option<Entry> {
        let run_state = cx.run_state;
        let step = run_state.position();
        Some(match cx.hosts.votes().check_digests(run_state)? {
            // The step is dropped only now that every host has finished its pass, so that the end
            // of the run interrupts no collective.
            DigestCheck::Agreed(_)
                if run_state.is_finish_due()
                    || cx
                        .hosts
                        .votes()
                        .stop_asked_in()
                        .is_some_and(|it| run_state.accepts_stop(it)) =>
            {
                Entry::Finish(step)
            }
            DigestCheck::Agreed(_) if review::is_in_extra_step(run_state) => Entry::StopAfter(step),
            DigestCheck::Agreed(_)
                if let Some(it) = replays::check_recomputed(cx.view(), results) =>
            {
                // The time of the passes must not count as time spent waiting for the sum.
                cx.storage.sums.reset_wait();
                it
            }
            DigestCheck::Agreed(digests) => parts
                .verification
                .last_check(cx.view(), results, &digests, self.began)
                .or_else(|| self.commit_if_stored(cx, digests, results, parts))?,
            DigestCheck::Outvoted(hosts) => outvote(cx.view(), hosts),
            DigestCheck::Diverged(rank) => replays::on_wrong_state(step, rank),
        })
    }

    /// The commit, unless a power cut would undo it.
    fn commit_if_stored(
        &mut self,
        cx: &mut Context,
        digests: Vec<Digest>,
        results: &StepResults,
        parts: Parts,
    ) -> Option<Entry> {
        let (view, run_state) = (cx.hosts.view(cx.now, cx.run_state), cx.run_state);
        let is_noisy = run_state.is_noisy()
            || results.passes().iter().any(|it| it.1.may_be_noisy || it.1.extras_may_differ);
        let Storage { disk_failures, sums, .. } = &mut *cx.storage;
        match disk_failures.judge(view, &sums.writes, !is_noisy, &digests) {
            SumVerdict::Commit => Some(self.commit(cx, digests, results, parts, None)),
            SumVerdict::CommitAndMove(failed) => {
                Some(self.commit(cx, digests, results, parts, Some(failed)))
            }
            SumVerdict::Wait => None,
            SumVerdict::Redo(entry) => {
                self.redone_for_disks = Some(run_state.generation());
                Self::regroup(view, &digests, results, parts).or(Some(*entry))
            }
        }
    }

    /// A retry with other hosts, if no disk takes the step's sum. One that comes may have the room for it.
    fn regroup(
        view: View,
        digests: &[Digest],
        results: &StepResults,
        parts: Parts,
    ) -> Option<Entry> {
        let run_state = view.run_state;
        if !run_state.stored_sums().lacks_disk() {
            return None;
        }
        let mut membership = parts.membership.next_try(view, digests, parts.recovery);
        (membership.tried, membership.redo) = (review::passed(view, results), true);
        review::keep_an_older_group(view, &mut membership);
        let has_changed = membership.participants != *run_state.participants()
            || membership.moves.len() + membership.replacements.len() > 0;
        has_changed.then(|| Entry::Reconfigure { generation: run_state.generation(), membership })
    }

    /// The entry that commits the step, and that lets groups rejoin or leave between two steps.
    fn commit(
        &self,
        cx: &mut Context,
        digests: Vec<Digest>,
        results: &StepResults,
        parts: Parts,
        failed_disks: Option<FailedDisks>,
    ) -> Entry {
        let Context { now, run_state, .. } = *cx;
        let Parts { faults, verification, membership, recovery } = parts;
        // A loaded sum says nothing about how long steps take.
        if run_state.sum_handling().is_load() {
            cx.storage.sums.reset_wait();
        } else {
            let (took, timing) =
                (self.began.map(|at| now.saturating_sub(at)), &mut cx.hosts.timing);
            if let Some(took) = took {
                verification.note_step(run_state, took, timing.step.get());
            }
            timing.end_exchange(run_state.participants());
            timing.end_step(took, run_state.transfer().is_some_and(|it| it.is_due));
        }
        cx.hosts.timing.commit_proposed_at = now;
        faults.note_step(cx);

        let (view, votes) = (cx.hosts.view(now, run_state), cx.hosts.votes());
        let mut next = membership.next_step(view, &digests, faults, recovery);
        (next.tried, next.failed_disks) = (review::passed(view, results), failed_disks);
        review::keep_an_older_group(view, &mut next);
        next.trials = verification.trials(view, results, &next);
        next.hands_over_debt = super::owed::is_handover_due(view);
        let vote_result = VoteResult {
            generation: run_state.generation(),
            step: run_state.position().next(),
            digests,
            norm_squared: votes.norm_squared(),
            loss: results.loss(cx.view()),
            batch_norms: results.norm_range(),
            fingerprint: results.fingerprint(),
            passes: results.passes(),
            written_sums: cx.storage.sums.unlogged(run_state, run_state.position().next()),
            timings: view.timing().summary(),
            evaluated: view.evaluated(),
            transfer: membership.transfer_at_commit(view, &next.participants),
            later_steps: replays::later_steps(view),
        };
        Entry::Commit { vote_result, membership: next }
    }

    /// Takes note of one of an applied entry's `changes`.
    pub fn on_change(&mut self, cx: &mut Context, change: &Change, changes: &[Change]) {
        if let Change::Participants { participants, left, entered, .. } = change {
            let before = participants.without(entered).iter().chain(left.iter()).collect();
            let is_review = matches!(changes[0], Change::Reviewed { .. })
                || self.redone_for_disks == Some(self.announced.generation);
            cx.hosts.timing.begin_round(cx.now, &before, participants, is_review);
            self.began = self.began.filter(|_| !participants.is_empty());
        }
    }

    /// Tells the hosts of the round that follows from an applied entry, and opens it if it is new.
    pub fn announce(&mut self, cx: &mut Context, changes: &[Change]) {
        let Context { now, run_state, .. } = *cx;
        let steps = changes.iter().filter(|it| ends_a_step(it)).count() as u64;
        let is_new_step = steps > 0;
        if is_new_step || changes.iter().any(|it| matches!(it, Change::Participants { .. })) {
            let heard = Step(run_state.position().0.saturating_sub(steps));
            self.send_round(cx, heard, is_routine(changes));
            cx.hosts.begin_round(run_state);
            (self.voted_at, self.asked_at) = (None, None);
        } else if let [
            Change::TransferBegun(_) | Change::TransferCancelled(_) | Change::Debt { .. },
        ] = changes
        {
            self.send_round(cx, run_state.position(), false);
        } else if run_state.participants().len() == 1
            && self.announced.is_awaited != run_state.is_step_awaited()
        {
            // A lone group may be holding back its vote.
            self.send_round(cx, run_state.position(), false);
        }
        if is_new_step {
            cx.hosts.timing.begin_step(now);
            self.began = run_state.phase().is_working().then_some(now);
            self.is_new = true;
        }
    }

    /// Sends every host the round in flight, and the steps after `heard`. Unless the entry was routine, a
    /// host may have just lost the slot that it voted in, so nothing is left out.
    fn send_round(&mut self, cx: &mut Context, heard: Step, is_routine: bool) {
        let mut announcement = Announcement::new(cx.run_state, heard);
        let former = std::mem::replace(&mut self.announced, announcement.round.clone());
        if is_routine {
            announcement.shorten(cx.view(), &former);
        }
        cx.act(Action::Announce(Box::new(announcement)));
    }

    /// Tells the storage of a step that has just been announced.
    pub fn on_wake(&mut self, cx: &mut Context) {
        self.has_last_vote = false;
        if std::mem::take(&mut self.is_new) {
            cx.drive_storage(Storage::on_step);
        }
    }

    pub fn has_last_vote(&self) -> bool {
        self.has_last_vote
    }

    pub fn voted_at(&self) -> Option<Now> {
        self.voted_at
    }
}

/// Whether an entry has done nothing but end a step, so that no host needs a message of its own.
pub(super) fn is_routine(changes: &[Change]) -> bool {
    changes.iter().all(ends_a_step)
}

fn ends_a_step(change: &Change) -> bool {
    matches!(change, Change::Committed { .. } | Change::Replayed { .. })
}
