//! The one entry that the log needs most, given what the leader knows now.

use std::time::Duration;

use spareline_protocol::{Digest, Ending, GroupId, HostId, Notice, Now, Refusal, Step};

use super::{
    Leader, View,
    ballot::Verdict,
    lateness::took,
    links::deaf,
    recovery::{hung_alone, lost_lane, settled_digests},
    staffing::Staffing,
    trouble::casualties,
};
use crate::{
    ledger::{Cause, Entry, Fault, Ledger, Lineup, Phase, Role, Tally},
    placement::Move,
};

/// A stop gives up its last checkpoint when that has made no progress for this long.
const LAST_SAVE_MAX: Duration = Duration::from_secs(120);

impl Leader {
    pub(super) fn decide(&mut self, now: Now, ledger: &Ledger) -> Option<Entry> {
        if let Some(ending) = ledger.ending() {
            self.halt = None;
            return self.reopen(ledger, ending);
        }
        if let Some(refusal) = self.halt.take() {
            return Some(Entry::End(Ending::Failed(refusal)));
        }
        if self.ballot.is_complete() {
            return Some(self.count(now, ledger));
        }
        self.fence(now, ledger)
            .or_else(|| self.admit(now, ledger))
            .or_else(|| self.wind_down(now, ledger))
            .or_else(|| self.restore(now, ledger))
            .or_else(|| self.staff(now, ledger))
            .or_else(|| self.unpause(now, ledger))
    }

    fn count(&mut self, now: Now, ledger: &Ledger) -> Entry {
        let step = ledger.position();
        match self.ballot.verdict(ledger) {
            Verdict::Agreed(digests) => self.commit(now, ledger, digests),
            Verdict::Outvoted(hosts) => {
                let mut lineup = unchanged(ledger);
                for (host, digest) in hosts {
                    self.tell(ledger, host, Notice::Discard { step, digest });
                    self.sessions[host].report.holding = None;
                    evict(ledger, &mut lineup, Fault { host, cause: Cause::Corrupt });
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
            self.tempo.step.push(now.saturating_sub(began));
        }
        let stragglers = self.lateness.stragglers(ledger, &self.ballot, &mut self.tempo);
        let view = self.sessions.view(now, ledger);
        let agrees = |host| {
            view.holding(host)
                .is_some_and(|held| digests.get(held.rank.index()) == Some(&held.digest))
        };

        let mut lineup = unchanged(ledger);
        let absent = ledger.spec().group_ids().filter(|&group| !ledger.roster().contains(group));
        lineup.roster.extend(absent.filter(|&group| {
            view.is_group_ready(group)
                && view.crew(group).all(|host| agrees(host) && !view.is_leaving(host))
        }));
        lineup.moves = handovers(view).filter(|relief| agrees(relief.host)).collect();
        self.unfit.clear();
        for fault in stragglers {
            if !evict_by_choice(view, &mut lineup, &[fault]) {
                self.unfit.insert(fault.host);
            }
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
            step_time: self.tempo.step.get(),
        };
        Entry::Commit { tally, lineup }
    }

    /// Gives up the round in flight, if it cannot finish or is not worth waiting for.
    fn fence(&mut self, now: Now, ledger: &Ledger) -> Option<Entry> {
        let view = self.sessions.view(now, ledger);
        let mut lineup = unchanged(ledger);
        let mut faults = casualties(view, self.lateness.is_overdue(view, &self.tempo));
        if faults.is_empty() {
            faults = hung_alone(view);
        }
        match self.non_finite.judge(view) {
            Ok(mut found) => faults.append(&mut found),
            Err(refusal) => return Some(Entry::End(Ending::Failed(refusal))),
        }
        if !faults.is_empty() {
            faults.into_iter().for_each(|fault| evict(ledger, &mut lineup, fault));
            // Silence that stops the whole run is an outage, and nobody is blamed for one: not even
            // the hosts whose last report happened to be the oldest.
            if lineup.roster.without(&view.quiet_groups(view.patience / 2)).len() < view.quorum() {
                lineup.faults.retain(|fault| fault.cause != Cause::Silent);
            }
            return Some(reshape(ledger, lineup));
        }
        if ledger.roster().is_empty() {
            return None;
        }

        self.get_past_blockers(now, ledger, &mut lineup);

        // A lone group has no peer to be judged against, until it is given one.
        let view = self.sessions.view(now, ledger);
        let is_unfinished = || view.workers().any(|(_, host)| took(view, host).is_none());
        if lineup.faults.is_empty()
            && lineup.roster.len() == 1
            && is_unfinished()
            && self.lateness.is_long_overdue(view, &self.tempo)
        {
            lineup.roster.extend(view.reserve());
        }

        let has_change = !lineup.faults.is_empty() || lineup.roster != *ledger.roster();
        lineup.redo = !has_change && self.links.wants_redo(view, self.opened_at, &self.tempo);
        (has_change || lineup.redo).then(|| reshape(ledger, lineup))
    }

    /// Evicts or relieves the hosts that keep the round from finishing, as far as the quorum allows.
    fn get_past_blockers(&mut self, now: Now, ledger: &Ledger, lineup: &mut Lineup) {
        let view = self.sessions.view(now, ledger);
        let mut blockers = self.lateness.quiet(view, &self.tempo);
        if blockers.is_empty() || lineup.roster.len() == view.quorum() {
            blockers = self.lateness.late(view, &self.tempo);
        }
        blockers.extend(deaf(view).into_iter().chain(self.links.culprits(view)));
        blockers.append(&mut self.links.quitters(view, self.opened_at));
        let group = |fault: &Fault| ledger.seating().host(fault.host).slot().map(|slot| slot.group);
        blockers.sort_by_key(|fault| (group(fault), fault.host));
        blockers.dedup_by_key(|fault| fault.host);
        for crew in blockers.chunk_by(|a, b| group(a) == group(b)) {
            // Groups come back at a commit, which a blocker may keep from ever coming.
            if lineup.roster.len() == view.quorum() {
                lineup.roster.extend(view.reserve().find(|&group| !lineup.roster.contains(group)));
            }
            if !evict_by_choice(view, lineup, crew) {
                self.unfit.extend(crew.iter().map(|fault| fault.host));
            }
        }
        // The next commit would be the time for a handover, but these hosts keep it from coming.
        let blocks = |host| blockers.iter().any(|fault| fault.host == host);
        let holder = |relief: &Move| ledger.seating().holder(relief.slot);
        lineup.moves =
            handovers(view).filter(|relief| holder(relief).is_some_and(blocks)).collect();
        let relieved = lineup.moves.iter().filter_map(holder).collect::<Vec<_>>();
        let unblamed = blockers.iter().filter(|fault| relieved.contains(&fault.host));
        let unblamed: Vec<_> = unblamed.filter(|fault| !lineup.faults.contains(fault)).collect();
        lineup.faults.extend(unblamed);
    }

    /// Brings a held run to rest and, if it is to stop, to its end.
    fn wind_down(&mut self, now: Now, ledger: &Ledger) -> Option<Entry> {
        let view = self.sessions.view(now, ledger);
        let step = ledger.position();
        let stop = Entry::Hold { after: ledger.committed(), then_stop: true };
        let is_asked_to_stop = ledger.hold().is_some_and(|hold| hold.then_stop);
        if !ledger.is_held() {
            // The step that a stop waits for will not come while the run is paused.
            if is_asked_to_stop && ledger.roster().is_empty() {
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
        let patience = if can_save { LAST_SAVE_MAX } else { view.patience * 2 };
        let is_saved = self.with_scene(now, ledger, |archivist, scene| archivist.is_saved(scene));
        let is_over = is_saved || waited > patience + self.tempo.step.get() * 2;
        is_over.then_some(Entry::End(Ending::Stopped(step)))
    }

    /// Falls back to a checkpoint if a lane is lost, or to an older one if that cannot be read.
    fn restore(&mut self, now: Now, ledger: &Ledger) -> Option<Entry> {
        let view = self.sessions.view(now, ledger);
        let is_loading = ledger.is_loading() && ledger.position() > Step(0);
        let ready = ledger.spec().group_ids().filter(|&group| view.is_group_ready(group));
        let is_wanted = self.recovery.needs_restore(view)
            || is_loading && ledger.roster().is_empty() && ready.count() < view.quorum();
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

    fn staff(&mut self, now: Now, ledger: &Ledger) -> Option<Entry> {
        let view = self.sessions.view(now, ledger);
        let staffing = Staffing {
            view,
            step_time: self.tempo.step.get(),
            unfit: &self.unfit,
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
        if !ledger.roster().is_empty() || ledger.is_held() {
            return None;
        }
        let view = self.sessions.view(now, ledger);
        let roster = self.recovery.roster(view)?;
        // A leader that has stopped hearing the hosts pauses the run, and would then resume it with
        // whichever group it heard last. So each host must have reported since the pause began.
        let is_heard = |host| view.session(host).heard_at >= self.opened_at;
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

fn evict(ledger: &Ledger, lineup: &mut Lineup, fault: Fault) {
    if let Some(slot) = ledger.seating().host(fault.host).slot() {
        lineup.roster.remove(slot.group);
    }
    lineup.faults.push(fault);
}

/// Evicts hosts of one group that could still do the work, unless that would stop the run.
fn evict_by_choice(view: View, lineup: &mut Lineup, faults: &[Fault]) -> bool {
    let is_affordable = lineup.roster.len() > view.quorum();
    if is_affordable {
        faults.iter().for_each(|&fault| evict(view.ledger, lineup, fault));
    }
    is_affordable
}

/// The understudies that are ready to take over in the roster.
fn handovers(view: View<'_>) -> impl Iterator<Item = Move> + '_ {
    let understudies = view.ledger.seating().understudies().iter();
    understudies.map(|(&slot, &host)| Move { host, slot }).filter(move |relief| {
        view.ledger.roster().contains(relief.slot.group)
            && view.is_ready(relief.host, relief.slot.group)
    })
}

fn is_unrelieved(view: View, group: GroupId) -> bool {
    view.crew(group).any(|host| view.is_leaving(host) && !has_understudy(view.ledger, host))
}

fn has_understudy(ledger: &Ledger, host: HostId) -> bool {
    let seating = ledger.seating();
    seating.host(host).slot().is_some_and(|slot| seating.understudies().contains_key(&slot))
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
