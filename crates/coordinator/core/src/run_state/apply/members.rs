//! How hosts join, take and leave slots, and which groups take part in a step.

use spareline_protocol::{Check, GroupSet, HostId, Identity, Slot, Step};

use crate::placement::Move;
use crate::run_state::{Change, Evidence, Fault, FaultRecord, Membership, Role, RunState};

const FAULTS_KEPT_MAX: usize = 256;

impl RunState {
    pub(super) fn join(&mut self, identity: Identity, out: &mut Vec<Change>) {
        self.set_last_step(identity.last_step.or(self.last_step));
        let before =
            self.assignments.named(&identity.name).map(|it| self.assignments.host(it).clone());
        let host = self.assignments.join(identity, self.script_version(), self.log_id.index);
        out.push(Change::Joined(host));
        self.reviews.late_batches.note_new_process(host);
        self.assignments.set_untried(host, self.has_begun_training());
        // Hosts that cannot read the run's origin exit, perhaps before they have verified any shard.
        // So when one comes back, the leader chooses again what to restore.
        let loads_origin = self.spec.origin.is_some() && self.restored_from == Step(0);
        if self.loading && loads_origin && self.catalog.restorable().next().is_some() {
            self.loading = false;
            self.set_participants(self.participants.clone(), true, out);
        }
        // A restarted process has lost its state, so its group cannot stay among the participants.
        let mut participants = self.participants.clone();
        if let Some(slot) = self.assignments.host(host).slot() {
            participants.remove(slot.group);
        }
        self.set_participants(participants, false, out);
        let record = self.assignments.host(host);
        if record.role != Role::Spare && before.is_some_and(|it| !self.is_in_place(&it, record)) {
            self.release(host, out);
        }
    }

    pub(super) fn change_membership(&mut self, membership: Membership, out: &mut Vec<Change>) {
        let Membership {
            participants,
            redo,
            faults,
            cut_off,
            moves,
            replacements,
            dismissed,
            tried,
            trials: _,
            ends_trials: _,
            hiccups,
            hands_over_debt: _,
            cleared,
            failed_disks,
        } = membership;
        let redo = redo || failed_disks.is_some();
        failed_disks.into_iter().for_each(|it| self.stored_sums.set_failed_disks(it));
        for host in cleared {
            self.assignments.clear_of_slowness(host);
            out.push(Change::Cleared(host));
        }
        hiccups.into_iter().for_each(|host| self.assignments.count_failure(host, self.position));
        tried.iter().for_each(|group| self.assignments.set_group_untried(group, false));
        let index = self.log_id.index;
        for fault in faults {
            let slot = self.assignments.host(fault.host).slot();
            let group = slot.map(|slot| slot.group);
            let batches = group.map(|it| self.batches_in_hand(it)).unwrap_or_default();
            if self.reviews.late_batches.excuse(fault, group, &batches) {
                self.assignments.excuse(fault, self.position);
            } else {
                self.assignments.blame(fault, self.position);
            }
            self.assignments.note_if_slow(fault.host, self.committed());
            self.record_fault(fault);
            if let Evidence::Recomputed { pinned: Some(step), .. } = fault.evidence {
                self.catalog.set_pinned(step, true);
            }
            if fault.cause.is_wrong_result() {
                self.reviews.counts.caught += 1;
                self.reviews.opinions.retain(|it| !it.hosts.contains(&fault.host));
            }
            if let Some(group) = group {
                self.assignments.bump_group_version(group, index);
            }
            let fenced = group.filter(|&group| {
                self.participants.contains(group) && !participants.contains(group)
            });
            out.push(Change::Fault { fault, slot, fenced });
        }
        if !cut_off.is_empty() {
            out.push(Change::Outage { groups: cut_off });
        }
        let replaces_participant =
            moves.iter().any(|Move { slot, .. }| participants.contains(slot.group));
        self.set_participants(participants, redo || replaces_participant, out);
        for Move { host, slot } in moves {
            self.assign(host, slot, out);
        }
        for (slot, host) in replacements {
            if let Some(&former) = self.assignments.replacements().get(&slot) {
                self.release(former, out);
            }
            if let Some(host) = host {
                self.assignments.set_role(host, Role::Replacement(slot), index);
                out.push(Change::Replacement { host, slot });
            }
        }
        for host in dismissed {
            self.assignments.set_role(host, Role::Dismissed, index);
            out.push(Change::Dismissed(host));
        }
        let is_whole = |group| self.assignments.members(group).iter().all(Option::is_some);
        assert!(
            self.participants.iter().all(is_whole),
            "only whole groups are among the participants"
        );
    }

    pub(super) fn has_begun_training(&self) -> bool {
        self.committed() > Step(0) || !self.loading && !self.starting_up
    }

    pub(super) fn record_fault(&mut self, fault: Fault) {
        let number = 1 + self.faults.back().map_or(0, |last| last.number);
        let slot = self.assignments.host(fault.host).role.target_slot();
        if self.faults.len() == FAULTS_KEPT_MAX {
            self.faults.pop_front();
        }
        self.faults.push_back(FaultRecord { number, after: self.committed(), slot, fault });
    }

    pub(super) fn assign(&mut self, host: HostId, slot: Slot, out: &mut Vec<Change>) {
        if let Some(former) = self.assignments.holder(slot) {
            self.release(former, out);
        }
        self.assignments.set_role(
            host,
            Role::Assigned { slot, since: self.generation },
            self.log_id.index,
        );
        self.assignments.note_unchecked(host, self.committed().next());
        self.assignments.set_untried(host, self.has_begun_training());
        // This host's next step cannot show that the host before it was sound when it checked a batch.
        self.reviews.deferred.retain(|it| it.check.by != slot.group);
        out.push(Change::Assigned { host, slot: Some(slot) });
    }

    pub(in crate::run_state) fn release(&mut self, host: HostId, out: &mut Vec<Change>) {
        self.assignments.note_leaving(host, self.restore, self.position);
        self.assignments.set_role(host, Role::Spare, self.log_id.index);
        out.push(Change::Assigned { host, slot: None });
    }

    /// Starts a new generation if the participants change or `redo` is set. If they are fewer than
    /// `min_groups`, or the run is held or has ended, there are none and the run pauses.
    pub(in crate::run_state) fn set_participants(
        &mut self,
        mut participants: GroupSet,
        redo: bool,
        out: &mut Vec<Change>,
    ) {
        if participants.len() < self.spec.min_groups as usize
            || self.is_held()
            || self.is_before_abandoned_steps()
            || self.impasse().is_some()
            || self.ending.is_some()
        {
            participants = GroupSet::default();
        }
        if participants == self.participants && !redo && !self.end_trials_for_quorum(&participants)
        {
            return;
        }
        let (left, entered) =
            (self.participants.without(&participants), participants.without(&self.participants));
        entered.iter().for_each(|group| self.assignments.note_at_work(group, self.committed()));
        // A group that leaves proves nothing, and one that returns tries its batch again.
        let is_open = |Check { of, by }| participants.contains(by) && !participants.contains(of);
        self.reviews.deferred.retain(|it| is_open(it.check));
        // Some ranks may have begun a check that ends here and others not, so its group restarts and
        // loses its own gradient. A check therefore goes on for as long as its checker does, even if
        // nobody needs the result, except in a replay.
        let is_replay = self.position < self.committed();
        // A trial that can show nothing any more must not hold up the group's own pass either.
        let on_trial = &self.reviews.on_trial;
        let is_short = participants.without(on_trial).len() < self.spec.min_groups as usize;
        let ends = |&mut Check { of, by }: &mut Check| {
            let is_in_the_way = is_short && on_trial.contains(by) && !participants.contains(of);
            is_replay || is_in_the_way || !participants.contains(by)
        };
        for check in self.reviews.checks.extract_if(.., ends) {
            self.assignments.bump_group_version(check.by, self.log_id.index);
        }
        self.reviews.on_trial = self.reviews.on_trial.without(&left);
        self.end_trials_for_quorum(&participants);
        // Groups keep their gradients through a pause. Once the run goes on without a group, that
        // group gets a new version, which makes its hosts abort their work.
        if !participants.is_empty() {
            for group in self.participants_before_pause.without(&participants).iter() {
                self.assignments.bump_group_version(group, self.log_id.index);
            }
            (self.participants_before_pause, self.starting_up) = (participants.clone(), false);
        }
        self.cancel_transfer(out);
        (self.generation, self.cancelled_transfers) = (self.next_generation(), 0);
        self.connected_in = self.generation;
        self.participants = participants.clone();
        out.push(Change::Participants { generation: self.generation, participants, left, entered });
    }
}
