//! Who [owes](spareline_protocol::Owed) what follows the latest step, and whether that group is lost.

use spareline_protocol::{GroupId, GroupSet, Hook, HostId, Owed, Step, StepRecord};

use super::{Change, Debt, Membership, Role, RunState, Settlement, Unfinished};

/// One lost step is enough to fail the job, so further ones need not all be named.
const LOST_MAX: usize = 16;

impl RunState {
    /// The debt for the step whose weights the hosts have, if there is one.
    pub fn debt(&self) -> Option<&Debt> {
        self.debt.as_ref().filter(|it| it.step == self.position && it.step == self.committed())
    }

    /// The debt for the step that the replay in flight is about to end with, if there is one.
    pub(crate) fn debt_after_replay(&self) -> Option<&Debt> {
        self.debt
            .as_ref()
            .filter(|it| it.step == self.position.next() && it.step == self.committed())
    }

    /// The group that would take over a lost debt.
    pub(crate) fn next_owner(&self) -> Option<GroupId> {
        self.contributors().iter().min_by_key(|&it| self.assignments.precedence(it))
    }

    /// The groups that wait in the hook of the latest step.
    pub(crate) fn deputies(&self) -> impl Iterator<Item = GroupId> + '_ {
        let deputies = self.latest_record().into_iter().flat_map(|it| it.deputies());
        deputies.filter(|it| it.0 < self.spec.groups)
    }

    /// The group that has applied the latest step as the main one. In a replay it need not be the owner.
    pub(crate) fn latest_main_group(&self) -> Option<GroupId> {
        self.latest_record()?.main_group.filter(|it| it.0 < self.spec.groups)
    }

    /// Whether the host has had its slot since the generation in which the latest step committed.
    pub(crate) fn had_slot_in_latest_step(&self, host: HostId) -> bool {
        let Role::Assigned { since, .. } = self.assignments.host(host).role else { return false };
        self.latest_record().is_some_and(|it| since <= it.generation)
    }

    /// `None` if the hosts have loaded the step.
    fn latest_record(&self) -> Option<&StepRecord> {
        self.recent.back().filter(|it| (it.restore, it.step) == (self.restore, self.position))
    }

    /// The debts that the run has gone on without, oldest first.
    pub fn unfinished(&self) -> &[Unfinished] {
        &self.unfinished
    }

    /// Names the steps whose work is lost, as the script counts them.
    pub fn lost_work(&self) -> Option<String> {
        let lost = self.unfinished.iter().filter(|it| it.is_lost);
        let steps = Vec::from_iter(lost.map(|it| self.updates_after(it.step).to_string()));
        (!steps.is_empty()).then(|| {
            format!(
                "no group has finished the script's work after step {}, such as an evaluation or \
                 an export",
                steps.join(", ")
            )
        })
    }

    /// The hosts that may yet finish such a debt, by name, each with its step as the script counts it.
    pub fn late_owners(&self) -> impl Iterator<Item = (String, u64)> {
        self.unfinished.iter().filter(|it| !it.is_lost).flat_map(|it| {
            let processes = it.owners.iter().flatten();
            let hosts = processes.filter_map(|&it| self.assignments.by_incarnation(it));
            hosts
                .map(|host| (self.assignments.host(host).name.clone(), self.updates_after(it.step)))
        })
    }

    /// The latest debt, as hosts are told it.
    pub(super) fn owed(&self) -> Option<Owed> {
        self.debt().map(|&Debt { owner, is_lost, handovers, is_with_deputy, hook, .. }| Owed {
            owner: (!is_lost).then_some(owner),
            handovers,
            is_with_deputy,
            hook,
        })
    }

    /// The main group of a step. One that its commit drains or evicts would be lost as an owner.
    pub(super) fn first_owner(&self, groups: &GroupSet, next: &Membership) -> Option<GroupId> {
        groups.iter().min_by_key(|&group| {
            let is_moved = next.moves.iter().any(|it| it.slot.group == group);
            (is_moved || !next.participants.contains(group), self.assignments.precedence(group))
        })
    }

    pub(super) fn new_debt(&self, step: Step, owner: GroupId) -> Debt {
        let members = self.assignments.members(owner).iter().flatten();
        Debt {
            step,
            owner,
            processes: members.map(|&it| self.assignments.host(it).peer.incarnation).collect(),
            earlier: Vec::new(),
            is_lost: false,
            handovers: 0,
            is_with_deputy: false,
            hook: Hook::Open,
            since: (self.restore, self.assignments.group_version(owner)),
        }
    }

    /// Follows every entry. A pause loses no owner, since no step commits in it.
    pub(super) fn note_lost_owner(&mut self) {
        self.forget_unfinished();
        let Some(debt) = self.debt.as_mut().filter(|it| !it.is_lost) else { return };
        debt.is_lost = debt.owner.0 >= self.spec.groups
            || !self.participants.is_empty() && !self.participants.contains(debt.owner)
            || debt.since != (self.restore, self.assignments.group_version(debt.owner));
    }

    /// The launchers of a job see to its late owners when it ends. A loss stands until the run finishes.
    fn forget_unfinished(&mut self) {
        let (has_ended, is_finished) = (self.ending.is_some(), self.is_finished());
        let (rewinds, mut lost) = (self.steps.rewinds(), 0);
        self.unfinished.retain_mut(|it| {
            it.is_judged |= has_ended && (is_finished || !it.is_lost);
            lost += usize::from(it.is_lost);
            (has_ended || !it.is_judged)
                && (lost <= LOST_MAX || !it.is_lost)
                && !rewinds.is_abandoned(it.step)
        });
    }

    fn settle_unfinished(&mut self, step: Step, how: Settlement) {
        self.unfinished.retain_mut(|it| {
            it.is_lost |= (it.step, how) == (step, Settlement::GivenUp);
            (it.step, how) != (step, Settlement::Finished)
        });
    }

    pub(super) fn settle_debt(&mut self, step: Step, how: Settlement, out: &mut Vec<Change>) {
        if self.debt().is_none_or(|it| it.step != step) {
            self.settle_unfinished(step, how);
        } else if self.settle_latest(how, out) {
            // An owner that is given the step again may have voted already.
            let is_given = matches!(how, Settlement::HandedOver(_) | Settlement::RestToDeputy);
            self.set_participants(self.participants.clone(), is_given, out);
        }
    }

    /// No host has begun the round, so it need not be aborted.
    pub(super) fn hand_over_before_round(&mut self, out: &mut Vec<Change>) {
        if let Some(to) = self.next_owner() {
            self.settle_latest(Settlement::HandedOver(to), out);
        }
    }

    /// Returns whether that was possible.
    fn settle_latest(&mut self, how: Settlement, out: &mut Vec<Change>) -> bool {
        let Some(debt @ &Debt { step, hook, .. }) = self.debt() else { return false };
        let owners = debt.owners().cloned().collect();
        match how {
            Settlement::HandedOver(to) | Settlement::ToDeputy(to) => {
                let is_with_deputy = matches!(how, Settlement::ToDeputy(_));
                // A pause can end only once the deputies have left their update.
                let is_for_pause = is_with_deputy && self.participants.is_empty();
                if !(is_for_pause || debt.is_lost && self.participants.contains(to)) {
                    return false;
                }
                let (handovers, earlier) = (debt.handovers + 1, owners);
                let new = self.new_debt(step, to);
                self.debt = Some(Debt { handovers, earlier, is_with_deputy, hook, ..new });
            }
            Settlement::RestToDeputy => {
                self.debt.iter_mut().for_each(|it| it.is_with_deputy = false)
            }
            Settlement::Hook(hook) => {
                if hook == Hook::Lost {
                    let owners = debt.earlier.clone();
                    self.unfinished.push(Unfinished {
                        step,
                        owners,
                        is_hook: true,
                        is_lost: true,
                        is_judged: false,
                    });
                } else if hook == Hook::Finished {
                    self.settle_unfinished(step, Settlement::Finished);
                }
                self.debt.iter_mut().for_each(|it| it.hook = hook)
            }
            Settlement::Finished => self.debt = None,
            Settlement::LeftToOwner | Settlement::GivenUp => {
                let is_lost = how == Settlement::GivenUp;
                self.unfinished.push(Unfinished {
                    step,
                    owners,
                    is_hook: false,
                    is_lost,
                    is_judged: false,
                });
                self.debt = None;
            }
        }
        out.push(Change::Debt { step, how });
        true
    }
}
