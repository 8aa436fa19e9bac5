//! Who [owes](spareline_protocol::Owed) what follows the latest step, and whether that group is lost.

use spareline_protocol::{GroupId, GroupSet, Owed, Step};

use super::{Change, Debt, Membership, RunState, Settlement};

impl RunState {
    /// The debt for the step whose weights the hosts have, if there is one.
    pub fn debt(&self) -> Option<&Debt> {
        self.debt.as_ref().filter(|it| it.step == self.position && it.step == self.committed())
    }

    /// The same, as hosts are told it.
    pub(super) fn owed(&self) -> Option<Owed> {
        self.debt().map(|&Debt { owner, is_lost, handovers, .. }| Owed {
            owner: (!is_lost).then_some(owner),
            handovers,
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
            is_lost: false,
            handovers: 0,
            since: (self.restore, self.assignments.group_version(owner)),
        }
    }

    /// Follows every entry. A pause loses no owner, since no step commits in it.
    pub(super) fn note_lost_owner(&mut self) {
        let Some(debt) = self.debt.as_mut().filter(|it| !it.is_lost) else { return };
        debt.is_lost = debt.owner.0 >= self.spec.groups
            || !self.participants.is_empty() && !self.participants.contains(debt.owner)
            || debt.since != (self.restore, self.assignments.group_version(debt.owner));
    }

    pub(super) fn settle_debt(&mut self, step: Step, how: Settlement, out: &mut Vec<Change>) {
        let Some(debt) = self.debt().filter(|it| it.step == step) else { return };
        match how {
            Settlement::HandedOver(to) => {
                if !debt.is_lost || !self.participants.contains(to) {
                    return;
                }
                self.debt = Some(Debt { handovers: debt.handovers + 1, ..self.new_debt(step, to) });
            }
            _ => self.debt = None,
        }
        out.push(Change::Debt { step, how });
        // A new owner may have voted already.
        self.set_participants(self.participants.clone(), self.debt.is_some(), out);
    }
}
