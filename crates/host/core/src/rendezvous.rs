//! Getting the trainer ready to compute, so that the run never waits for it to start up.
//!
//! A host that is given a slot first runs a warm-up pass alone. Once every host of its group is
//! there, the leader calls for a rendezvous, in which they form their process group. The group's
//! version changes whenever its hosts do, and each version needs a new rendezvous.

use spareline_protocol::{Now, Slot};

use super::{
    task::{GroupMembers, Task},
    trainer::{Job, Order},
    view::{ClusterView, Role},
};

#[derive(Clone, Copy, Debug, Default)]
enum Stage {
    #[default]
    Cold,
    WarmedUp(Slot),
    /// The trainer has formed its process group with this version of the group.
    Joined {
        slot: Slot,
        version: u64,
    },
}

#[derive(Debug, Default)]
pub struct Rendezvous {
    stage: Stage,
    /// A trainer may answer a task early, and say how much longer it needs to be ready.
    ready_at: Now,
    /// The version of the group for which the leader has called a rendezvous.
    called: Option<u64>,
}

impl Rendezvous {
    pub fn on_called(&mut self, version: u64) {
        self.called = Some(version);
    }

    /// Two groups can have the same version, so a process group does not outlast a change of slot.
    pub fn on_assigned(&mut self, assigned: Option<Slot>) {
        if let Stage::Joined { slot, .. } = self.stage
            && assigned != Some(slot)
        {
            self.stage = Stage::WarmedUp(slot);
        }
    }

    pub fn on_warmed_up(&mut self, slot: Slot, ready_at: Now) {
        (self.stage, self.ready_at) = (Stage::WarmedUp(slot), ready_at);
    }

    pub fn on_joined(&mut self, version: u64, ready_at: Now) {
        if let Some(slot) = self.warmed_up_for() {
            self.stage = Stage::Joined { slot, version };
            self.ready_at = self.ready_at.max(ready_at);
        }
    }

    /// The version of the group with which the trainer can compute now.
    pub fn ready_for(&self, now: Now) -> Option<u64> {
        self.joined().filter(|_| now >= self.ready_at)
    }

    pub fn has_met(&self, view: &ClusterView) -> bool {
        self.joined().is_some_and(|version| view.group_version() == Some(version))
    }

    pub fn next_task(&mut self, view: &ClusterView, may_meet: bool) -> Option<Order> {
        let group = view.group()?;
        let GroupMembers { slot, version, .. } = *group;
        if self.warmed_up_for() != Some(slot) {
            let alone = GroupMembers { slot, version, peers: Vec::new() };
            return Some((Job::WarmUp(slot), Task::Rendezvous(alone)));
        }
        // A replacement has no group to meet yet, so the warm-up pass makes it ready. Taking over
        // the slot changes the group's version, and it then has its rendezvous like any member.
        if let Role::Replacement(_) = view.role() {
            self.stage = Stage::Joined { slot, version };
            return None;
        }
        let is_due = may_meet && self.called == Some(version) && self.joined() != Some(version);
        is_due.then(|| (Job::Rendezvous(version), Task::Rendezvous(group.clone())))
    }

    fn warmed_up_for(&self) -> Option<Slot> {
        match self.stage {
            Stage::Cold => None,
            Stage::WarmedUp(slot) | Stage::Joined { slot, .. } => Some(slot),
        }
    }

    fn joined(&self) -> Option<u64> {
        match self.stage {
            Stage::Cold | Stage::WarmedUp(_) => None,
            Stage::Joined { version, .. } => Some(version),
        }
    }
}

#[cfg(test)]
mod tests {
    use spareline_protocol::Assignment;

    use super::*;
    use crate::testing::{SLOT, assignment, ms, view};

    fn job(rendezvous: &mut Rendezvous, view: &ClusterView, has_state: bool) -> Option<Job> {
        rendezvous.next_task(view, has_state).map(|(job, _)| job)
    }

    #[test]
    fn a_host_that_changes_its_slot_is_not_ready_for_another_group_of_the_same_version() {
        let (mut it, slot) = (Rendezvous::default(), "g0r0".parse().unwrap());
        it.on_warmed_up(slot, Now::ZERO);
        it.on_joined(7, Now::ZERO);
        it.on_assigned(Some(slot));
        assert_eq!(it.ready_for(Now::ZERO), Some(7));
        it.on_assigned("g1r0".parse().ok());
        assert_eq!(it.ready_for(Now::ZERO), None);
    }

    #[test]
    fn a_member_meets_its_group_once_it_has_the_state_and_the_leader_calls() {
        let (mut rendezvous, view) = (Rendezvous::default(), view(&[1], 5));
        assert_eq!(job(&mut rendezvous, &view, false), Some(Job::WarmUp(SLOT)));
        rendezvous.on_warmed_up(SLOT, ms(500));
        assert_eq!(job(&mut rendezvous, &view, true), None);
        rendezvous.on_called(1);
        assert_eq!(job(&mut rendezvous, &view, false), None);
        assert_eq!(job(&mut rendezvous, &view, true), Some(Job::Rendezvous(1)));
        rendezvous.on_joined(1, ms(100));
        assert_eq!([499, 500].map(|now| rendezvous.ready_for(ms(now))), [None, Some(1)]);
    }

    #[test]
    fn a_replacement_is_ready_alone_and_meets_its_group_after_the_handover() {
        let (mut rendezvous, mut view) = (Rendezvous::default(), view(&[0, 1], 5));
        view.assign(Some(Assignment { since: None, ..assignment() }));
        rendezvous.on_warmed_up(SLOT, ms(0));
        assert_eq!(job(&mut rendezvous, &view, true), None);
        assert_eq!(rendezvous.ready_for(ms(0)), Some(1));

        view.assign(Some(Assignment { group_version: 2, ..assignment() }));
        rendezvous.on_called(2);
        assert_eq!(job(&mut rendezvous, &view, true), Some(Job::Rendezvous(2)));
    }
}
