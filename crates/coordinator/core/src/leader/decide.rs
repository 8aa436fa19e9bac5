//! The one entry that the log needs most, given what the leader knows now.

use spareline_protocol::{Digest, Ending, GroupId, Notice, Now, Refusal, Step};

use super::{
    Leader, View,
    ballot::Verdict,
    detector::{Severity, Suspicion, detect, is_reduction_stalled},
    recovery::{lost_lane, ready_groups, settled_digests},
    response::{evict, evict_above_quorum, ready_replacements, respond},
    staffing::Staffing,
};
use crate::ledger::{Cause, Entry, Fault, Ledger, Lineup, Phase, Role, Tally};

impl Leader {
    pub(super) fn decide(&mut self, now: Now, ledger: &Ledger) -> Option<Entry> {
        if let Some(ending) = ledger.ending() {
            self.halt = None;
            return self.reopen(ledger, ending);
        }
        if let Some(refusal) = self.halt.take() {
            return Some(Entry::End(Ending::Failed(refusal)));
        }
        if let Some(entry) = self.built.entry(ledger) {
            return Some(entry);
        }
        if self.ballot.is_complete() {
            return Some(self.count(now, ledger));
        }
        self.recovery.observe(self.sessions.view(now, ledger));
        let mut suspicions = detect(self.sessions.view(now, ledger), &self.stragglers);
        match self.non_finite.judge(self.sessions.view(now, ledger)) {
            Err(refusal) => return Some(Entry::End(Ending::Failed(refusal))),
            Ok(faults) => suspicions.extend(
                faults.into_iter().map(|fault| Suspicion { fault, severity: Severity::Failed }),
            ),
        }
        self.fence(now, ledger, &mut suspicions)
            .or_else(|| self.admit(now, ledger))
            .or_else(|| self.wind_down(now, ledger))
            .or_else(|| self.restore(now, ledger))
            .or_else(|| self.staff(now, ledger, &suspicions))
            .or_else(|| self.unpause(now, ledger))
    }

    fn count(&mut self, now: Now, ledger: &Ledger) -> Entry {
        let step = ledger.position();
        match self.ballot.verdict(ledger) {
            // The step is dropped only now that every host has finished its pass, so that the end
            // of the run interrupts no collective.
            Verdict::Agreed(_)
                if self.ballot.stop_asked_in().is_some_and(|it| ledger.accepts_stop(it)) =>
            {
                Entry::Finish(step)
            }
            Verdict::Agreed(digests) => self.commit(now, ledger, digests),
            Verdict::Outvoted(hosts) => {
                let mut lineup = unchanged(ledger);
                for (host, digest) in hosts {
                    self.tell(ledger, host, Notice::Discard { step, digest });
                    self.sessions[host].report.holding = None;
                    evict(
                        self.sessions.view(now, ledger),
                        &mut lineup,
                        Fault::new(host, Cause::Corrupt),
                    );
                }
                reshape(ledger, lineup)
            }
            Verdict::Diverged(rank) => Entry::End(Ending::Failed(Refusal::halted(
                format!(
                    "replaying step {step} gave rank {} another state than the log has",
                    rank.0
                ),
                "the training step is not deterministic; use \
                 torch.use_deterministic_algorithms(True) with CUBLAS_WORKSPACE_CONFIG=:4096:8 and \
                 the same kind of hardware throughout, or set accept_divergence to go on from the \
                 replayed state",
            ))),
        }
    }

    fn commit(&mut self, now: Now, ledger: &Ledger, digests: Vec<Digest>) -> Entry {
        if let Some(began) = self.step_began {
            self.sessions.timing.step.push(now.saturating_sub(began));
        }
        self.stragglers.record(ledger, &self.ballot, &mut self.sessions.timing);
        let view = self.sessions.view(now, ledger);
        let agrees = |host| {
            view.holding(host)
                .is_some_and(|held| digests.get(held.rank.index()) == Some(&held.digest))
        };

        let mut lineup = unchanged(ledger);
        lineup.roster.extend(view.absent_groups().filter(|&group| {
            view.is_group_ready(group)
                && view.crew(group).all(|host| agrees(host) && !view.is_leaving(host))
        }));
        lineup.moves = ready_replacements(view).filter(|relief| agrees(relief.host)).collect();
        for straggler in self.stragglers.suspicions(view) {
            evict_above_quorum(view, &mut lineup, &[straggler.fault]);
        }
        // A host that wants to leave, and for which there is no understudy, takes its group out.
        for group in self.unrelieved.iter() {
            if is_unrelieved(view, group) && lineup.roster.len() > view.quorum() {
                lineup.roster.remove(group);
            }
        }

        let tally = Tally {
            epoch: ledger.epoch(),
            step: ledger.position().next(),
            digests,
            norm_squared: self.ballot.norm_squared(),
            loss: self.ballot.loss(),
            step_time: self.sessions.timing.step.get(),
        };
        Entry::Commit { tally, lineup }
    }

    /// Gives up the round in flight, if it cannot finish or is not worth waiting for.
    fn fence(&self, now: Now, ledger: &Ledger, suspicions: &mut Vec<Suspicion>) -> Option<Entry> {
        let (view, mut lineup) = (self.sessions.view(now, ledger), unchanged(ledger));
        respond(view, suspicions, &mut lineup);
        // A lone group has no peer to be compared with, until it is given one.
        if lineup.faults.is_empty()
            && lineup.roster.len() == 1
            && !lineup.roster.iter().all(|group| view.has_gradients(group))
            && view.is_long_overdue()
        {
            lineup.roster.extend(view.reserve());
        }
        let has_change = !lineup.faults.is_empty() || lineup.roster != *ledger.roster();
        lineup.redo = !has_change && is_reduction_stalled(view);
        (has_change || lineup.redo).then(|| reshape(ledger, lineup))
    }

    /// Brings a held run to rest and, if it is to stop, to its end.
    fn wind_down(&mut self, now: Now, ledger: &Ledger) -> Option<Entry> {
        let view = self.sessions.view(now, ledger);
        let step = ledger.position();
        let stop = Entry::Hold { after: ledger.committed(), then_stop: true };
        let is_asked_to_stop = ledger.hold().is_some_and(|hold| hold.then_stop);
        if !ledger.is_held() {
            // The step that a stop waits for will not come while the run is paused.
            if is_asked_to_stop && view.is_paused() {
                let is_replay = step < ledger.committed();
                let end = Entry::End(Ending::Stopped(ledger.committed()));
                return Some(if is_replay { end } else { stop });
            }
            self.stopping_since = None;
            return (!is_asked_to_stop && is_everyone_leaving(view)).then_some(stop);
        }
        let digests = settled_digests(view);
        if let Some(digests) = digests.clone().filter(|_| ledger.steps().digests(step).is_none()) {
            return Some(Entry::Seal { step, digests });
        }
        if ledger.phase() != Phase::Stopping {
            return is_everyone_leaving(view).then_some(stop);
        }
        // A script that has run to its end expects to find the final state in its model, even if
        // that takes a restore. An operator's stop waits for nothing but the save.
        let view = self.sessions.view(now, ledger);
        let is_arriving = ledger.is_gathering() && self.recovery.roster(view).is_none();
        if !is_asked_to_stop && (is_arriving || digests.is_none()) {
            return None;
        }
        self.archivist.request_save();
        let began = *self.stopping_since.get_or_insert(now);
        let waited = now.saturating_sub(began.max(self.archivist.upload_progressed_at()));
        let mut staying = ledger.seating().hosts().filter(|(_, host)| host.role != Role::Dismissed);
        let can_save = digests.is_some() && staying.nth(1).is_some();
        let patience = if can_save { view.timeouts().final_save } else { view.patience * 2 };
        let is_saved = self.with_scene(now, ledger, |archivist, scene| archivist.is_saved(scene));
        let is_over = is_saved || waited > patience + self.sessions.timing.step.get() * 2;
        let ending = if ledger.is_finishing() { Ending::Finished } else { Ending::Stopped };
        is_over.then_some(Entry::End(ending(step)))
    }

    /// Falls back to a checkpoint if a lane is lost, or to an older one if that cannot be read.
    fn restore(&mut self, now: Now, ledger: &Ledger) -> Option<Entry> {
        let view = self.sessions.view(now, ledger);
        let is_loading = ledger.is_loading() && ledger.position() > Step(0);
        let is_wanted = self.recovery.needs_restore(view)
            || is_loading && view.is_paused() && ready_groups(view).len() < view.quorum();
        // With most hosts away, so are their disks, and a good checkpoint would look lost.
        if !is_wanted || !view.has_hands_for_quorum() {
            return None;
        }
        let step =
            self.with_scene(now, ledger, |archivist, scene| archivist.choose_restore(now, scene))?;
        if is_loading && step >= ledger.position() {
            None
        } else if is_loading && lost_lane(self.sessions.view(now, ledger)).is_none() {
            Some(Entry::Loaded)
        } else {
            Some(Entry::Restore { step })
        }
    }

    fn staff(&mut self, now: Now, ledger: &Ledger, suspicions: &[Suspicion]) -> Option<Entry> {
        let view = self.sessions.view(now, ledger);
        let staffing = Staffing {
            view,
            suspicions,
            gathering: self.recovery.is_gathering(view),
            expects_returns: self.recovery.expects_returns(now),
        };
        let mut lineup = unchanged(ledger);
        if staffing.plan(&mut lineup) {
            return Some(reshape(ledger, lineup));
        }
        self.unrelieved =
            ledger.roster().iter().filter(|&group| is_unrelieved(view, group)).collect();
        None
    }

    fn unpause(&mut self, now: Now, ledger: &Ledger) -> Option<Entry> {
        if !matches!(ledger.phase(), Phase::Starting | Phase::BelowQuorum | Phase::Loading(_)) {
            return None;
        }
        let view = self.sessions.view(now, ledger);
        let roster = self.recovery.roster(view)?;
        // A leader that has stopped hearing the hosts pauses the run, and would then resume it with
        // whichever group it heard last. So each host must have reported since the pause began.
        let is_heard = |host| view.session(host).heard_at >= view.timing().round_began_at;
        if !roster.iter().all(|group| view.crew(group).all(is_heard)) {
            return None;
        }
        if !self.tell_lanes(ledger) {
            self.hurry();
            return None;
        }
        Some(reshape(ledger, Lineup { roster, ..Lineup::default() }))
    }
}

fn unchanged(ledger: &Ledger) -> Lineup {
    Lineup { roster: ledger.roster().clone(), ..Lineup::default() }
}

fn reshape(ledger: &Ledger, lineup: Lineup) -> Entry {
    Entry::Reshape { epoch: ledger.epoch(), lineup }
}

/// Whether a host of the group wants to leave, and no replacement is on its way.
fn is_unrelieved(view: View, group: GroupId) -> bool {
    let seating = view.ledger.seating();
    let mut slots =
        view.ledger.spec().crew(group).filter(|it| !seating.understudies().contains_key(it));
    slots.any(|slot| seating.holder(slot).is_some_and(|host| view.is_leaving(host)))
}

/// A scheduler that ends the job asks every host to stop at once. That is a clean stop, unless
/// enough spares stay to carry on.
fn is_everyone_leaving(view: View) -> bool {
    let alive = view
        .ledger
        .seating()
        .hosts()
        .filter(|&(host, record)| record.role != Role::Dismissed && view.is_alive(host));
    let (mut has_leavers, mut staying) = (false, 0);
    for (host, record) in alive {
        match (view.session(host).report.leaving, record.slot()) {
            (false, Some(_)) => return false,
            (false, None) => staying += 1,
            (true, slot) => has_leavers |= slot.is_some(),
        }
    }
    has_leavers && staying < view.ledger.spec().quorum_hosts()
}
