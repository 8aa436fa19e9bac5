//! How each entry changes the ledger.

use spareline_protocol::{
    Ending, GroupId, GroupSet, HostId, Identity, Mark, Slot, Step, StepRecord,
};

use super::{
    CatalogEntry, Change, Entry, Fault, FaultRecord, Hold, Ledger, Lineup, Placed, Role, Tally,
};
use crate::placement::Move;

/// A host that has missed more steps than this resyncs.
const RECENT_STEPS_MAX: usize = 64;
const FAULTS_KEPT_MAX: usize = 256;

impl Ledger {
    /// Applies the next entry of the log. One that was overtaken by another changes nothing.
    pub fn apply(&mut self, mark: Mark, entry: Entry) -> Vec<Change> {
        assert!(mark.index > self.mark.index, "entries are applied once, in order");
        self.mark = mark;
        let mut changes = Vec::new();
        let out = &mut changes;
        match entry {
            Entry::Join { hosts, model } => {
                self.model = self.model.take().or(model);
                hosts.into_iter().for_each(|identity| self.join(identity, out));
            }
            Entry::Reshape { epoch, lineup } if epoch == self.epoch => self.line_up(lineup, out),
            Entry::Commit { tally, lineup } if self.admits(&tally) => {
                self.settle(tally, out);
                self.line_up(lineup, out);
            }
            Entry::Seal { step, digests } if step == self.position => {
                self.steps.note_digests(step, &digests);
            }
            Entry::Restore { step } if step <= self.committed() => self.fall_back(step, out),
            Entry::Loaded => {
                self.loading = false;
                self.set_roster(self.roster.clone(), true, out);
            }
            // A change of seat, or the first host of a second domain, can overtake the entry.
            Entry::Catalog(CatalogEntry::Complete { shards, .. }) if !self.are_apart(&shards) => {}
            Entry::ForgetStore => self.catalog.forget_store(),
            Entry::Catalog(entry) => out.extend(self.catalog.apply(entry).map(Change::Catalog)),
            Entry::Drain(host) => self.seating.drain(host),
            Entry::LastStep(step) => {
                self.last_step = Some(step);
                self.set_roster(self.roster.clone(), false, out);
            }
            Entry::Hold { after, then_stop } => {
                self.hold = Some(Hold { after, then_stop });
                self.set_roster(self.roster.clone(), false, out);
            }
            Entry::Finish(step) if step == self.committed() => {
                (self.finishing, self.stops_outdated_until) = (true, step);
                self.set_roster(GroupSet::default(), true, out);
            }
            Entry::Amend(wanted) => self.spec = self.spec.amended(&wanted),
            Entry::End(ending) => self.end(ending, out),
            Entry::Resume => {
                if let Some(ending) = self.ending.take() {
                    self.last_step = None;
                    self.finishing &= !matches!(ending, Ending::Finished(_));
                }
                self.hold = None;
                out.push(Change::Resumed);
            }
            Entry::Begin { .. }
            | Entry::Reshape { .. }
            | Entry::Commit { .. }
            | Entry::Seal { .. }
            | Entry::Finish(_)
            | Entry::Restore { .. } => {}
        }
        changes
    }

    /// The rule behind the first promise: only the round in flight can commit.
    fn admits(&self, tally: &Tally) -> bool {
        tally.epoch == self.epoch
            && tally.step == self.position.next()
            && !self.roster.is_empty()
            && (self.spec.accept_divergence || !self.contradicts(tally))
    }

    fn are_apart(&self, shards: &[Placed]) -> bool {
        let hosts =
            self.seating.hosts().map(|(_, it)| (it.domain, it.role.place().map(|at| at.rank)));
        super::are_apart(shards, self.spec.hosts_per_group, &Vec::from_iter(hosts))
    }

    fn contradicts(&self, tally: &Tally) -> bool {
        self.steps.digests(self.position).is_some_and(|logged| logged != tally.digests)
    }

    fn settle(&mut self, tally: Tally, out: &mut Vec<Change>) {
        if self.contradicts(&tally) {
            // Whatever was logged or saved from here on describes a state that is no more.
            self.steps.forget_digests_from(self.position);
            self.catalog.forget_after(self.position.previous());
            self.diverged.push(self.position);
            out.push(Change::Diverged { step: self.position });
        }
        let Tally { epoch, step, digests, norm_squared, loss, step_time } = tally;
        self.steps.note_digests(self.position, &digests);
        self.steps.forget_digests_before(self.catalog.oldest_step().unwrap_or_default());

        let roster = self.roster.clone();
        let groups = if let Some(logged) = self.steps.groups(step) {
            out.push(Change::Replayed { step });
            logged.clone()
        } else {
            self.steps.append(step, &roster);
            out.push(Change::Committed { step, groups: roster.clone(), loss });
            roster.clone()
        };
        for absent in self.spec.group_ids().filter(|&group| !groups.contains(group)) {
            self.absences[absent.index()] += 1;
        }
        (self.position, self.loading, self.loss, self.step_time) = (step, false, loss, step_time);

        if self.recent.len() == RECENT_STEPS_MAX {
            self.recent.pop_front();
        }
        let restore = self.restore;
        let record = StepRecord { restore, step, epoch, roster, groups, digests, norm_squared };
        self.recent.push_back(record);
    }

    fn join(&mut self, identity: Identity, out: &mut Vec<Change>) {
        self.last_step = identity.last_step.or(self.last_step);
        let host = self.seating.join(identity, self.mark.index);
        out.push(Change::Joined(host));
        // A new process has no state, whatever the one before it had.
        let mut roster = self.roster.clone();
        if let Some(slot) = self.seating.host(host).slot() {
            roster.remove(slot.group);
        }
        self.set_roster(roster, false, out);
    }

    fn line_up(&mut self, lineup: Lineup, out: &mut Vec<Change>) {
        let Lineup { roster, redo, faults, cut_off, moves, understudies, dismissed } = lineup;
        let index = self.mark.index;
        for fault in faults {
            let slot = self.seating.host(fault.host).slot();
            let group = slot.map(|slot| slot.group);
            self.seating.blame(fault, self.position);
            self.remember(fault);
            if let Some(group) = group {
                self.seating.renew_crew(group, index);
            }
            let fenced =
                group.filter(|&group| self.roster.contains(group) && !roster.contains(group));
            out.push(Change::Fault { fault, slot, fenced });
        }
        if !cut_off.is_empty() {
            out.push(Change::Outage { groups: cut_off });
        }
        let relieves = moves.iter().any(|Move { slot, .. }| roster.contains(slot.group));
        self.set_roster(roster, redo || relieves, out);
        for Move { host, slot } in moves {
            self.seat(host, slot, out);
        }
        for (slot, host) in understudies {
            if let Some(&former) = self.seating.understudies().get(&slot) {
                self.release(former, out);
            }
            if let Some(host) = host {
                self.seating.cast(host, Role::Understudy(slot), index);
                out.push(Change::Understudy { host, slot });
            }
        }
        for host in dismissed {
            self.seating.cast(host, Role::Dismissed, index);
            out.push(Change::Dismissed(host));
        }
        let is_whole = |group| self.seating.crew(group).iter().all(Option::is_some);
        assert!(self.roster.iter().all(is_whole), "only whole groups are in the roster");
    }

    fn remember(&mut self, fault: Fault) {
        let number = 1 + self.faults.back().map_or(0, |last| last.number);
        let slot = self.seating.host(fault.host).role.place();
        if self.faults.len() == FAULTS_KEPT_MAX {
            self.faults.pop_front();
        }
        self.faults.push_back(FaultRecord { number, after: self.committed(), slot, fault });
    }

    fn seat(&mut self, host: HostId, slot: Slot, out: &mut Vec<Change>) {
        if let Some(former) = self.seating.holder(slot) {
            self.release(former, out);
        }
        self.seating.cast(host, Role::Seated { slot, since: self.epoch }, self.mark.index);
        out.push(Change::Seated { host, slot: Some(slot) });
    }

    fn release(&mut self, host: HostId, out: &mut Vec<Change>) {
        self.seating.cast(host, Role::Spare, self.mark.index);
        out.push(Change::Seated { host, slot: None });
    }

    /// The rule behind the last promise: a roster below quorum is no roster at all.
    fn set_roster(&mut self, mut roster: GroupSet, redo: bool, out: &mut Vec<Change>) {
        if roster.len() < self.spec.min_groups as usize || self.is_held() || self.ending.is_some() {
            roster = GroupSet::default();
        }
        if roster == self.roster && !redo {
            return;
        }
        let (left, entered) = (self.roster.without(&roster), roster.without(&self.roster));
        entered.iter().for_each(|group| self.pardon(group));
        // Through a pause, crews keep their gradients. Once the run moves on without one, its
        // hosts break off their work.
        if !roster.is_empty() {
            let before = &self.roster_before_pause;
            // In a replay, the parts of absent groups are dealt out anew. The hosts of a crew may
            // have begun on different ones, by the rounds that each has heard of.
            let logged = self.steps.groups(self.position.next()).filter(|_| *before != roster);
            let is_dealt_anew = logged.is_some_and(|logged| {
                [before, &roster].iter().any(|roster| !logged.without(roster).is_empty())
            });
            let interrupted = if is_dealt_anew { before.clone() } else { before.without(&roster) };
            for group in interrupted.iter() {
                self.seating.renew_crew(group, self.mark.index);
            }
            (self.roster_before_pause, self.gathering) = (roster.clone(), false);
        }
        self.epoch.0 += 1;
        self.roster = roster.clone();
        out.push(Change::Roster { epoch: self.epoch, roster, left, entered });
    }

    fn pardon(&mut self, group: GroupId) {
        for host in self.seating.crew(group).to_vec().into_iter().flatten() {
            self.seating.pardon(host);
        }
    }

    fn fall_back(&mut self, step: Step, out: &mut Vec<Change>) {
        self.restore.0 += 1;
        self.restored_from = step;
        self.stops_outdated_until = self.stops_outdated_until.max(self.committed().previous());
        (self.position, self.loading) = (step, true);
        self.absences = self.steps.absences(step, self.absences.len());
        self.recent.clear();
        self.roster_before_pause = GroupSet::default();
        for group in self.spec.group_ids() {
            self.seating.renew_crew(group, self.mark.index);
        }
        out.push(Change::Restore { id: self.restore, step });
        self.set_roster(GroupSet::default(), true, out);
    }

    fn end(&mut self, ending: Ending, out: &mut Vec<Change>) {
        self.ending = Some(ending.clone());
        self.farewell = Some(ending.clone());
        self.gathering = true;
        self.set_roster(GroupSet::default(), false, out);
        let count = self.seating.hosts().len() as u32;
        for host in (0..count).map(HostId) {
            self.seating.cast(host, Role::Dismissed, self.mark.index);
        }
        out.push(Change::Ended(ending));
    }
}
