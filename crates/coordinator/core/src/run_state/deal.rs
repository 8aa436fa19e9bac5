//! Who computes which batch of the step in flight, if it has batches of groups that are absent.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use spareline_protocol::{GroupId, GroupSet, RestoreId, StandIn, Step};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Deal {
    /// The step that it is for, and the try at that step.
    pub step: (RestoreId, Step),
    pub retry: u32,
    /// See [`spareline_protocol::Round::groups`].
    pub groups: GroupSet,
    /// See [`spareline_protocol::Round::stand_ins`].
    pub stand_ins: Vec<StandIn>,
    /// The latest new step that a pause has interrupted. A restore does not reset this.
    pub paused_in: Step,
}

impl Deal {
    /// Gives each part whose own group is not `present` to the one with the least work. A part stays
    /// where it is, unless its own group is back or that is no longer allowed. Returns the groups that
    /// have lost a part that way.
    ///
    /// Among equals, the stand-in of the `former` deal has the data open, and the last group is the
    /// least likely to be the main one.
    pub fn give_out(
        &mut self,
        present: &GroupSet,
        former: &[StandIn],
        is_allowed: impl Fn(&StandIn) -> bool,
    ) -> GroupSet {
        let is_void = |it: &mut StandIn| {
            present.contains(it.of)
                || !present.contains(it.by)
                || !is_allowed(it) && present.iter().any(|by| is_allowed(&StandIn { by, ..*it }))
        };
        let void = self.stand_ins.extract_if(.., is_void);
        let relieved = void.map(|it| it.by).filter(|&by| present.contains(by)).collect();
        for of in self.groups.without(present).iter() {
            if self.stand_ins.iter().all(|it| it.of != of) {
                let cost = |it: &StandIn| {
                    (!is_allowed(it), self.load(it.by), !former.contains(it), Reverse(it.by))
                };
                let best = present.iter().map(|by| StandIn { of, by }).min_by_key(cost);
                self.stand_ins.extend(best);
            }
        }
        relieved
    }

    fn load(&self, group: GroupId) -> usize {
        let others = self.stand_ins.iter().filter(|it| it.by == group).count();
        usize::from(self.groups.contains(group)) + others
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(groups: &[u32]) -> GroupSet {
        groups.iter().copied().map(GroupId).collect()
    }

    fn pairs(deal: &Deal) -> Vec<(u32, u32)> {
        deal.stand_ins.iter().map(|it| (it.of.0, it.by.0)).collect()
    }

    #[test]
    fn idle_groups_get_absent_parts_first() {
        let mut deal = Deal { groups: set(&[0, 1, 2, 3]), ..Deal::default() };
        deal.give_out(&set(&[0, 4]), &[], |_| true);
        assert_eq!(pairs(&deal), [(1, 4), (2, 4), (3, 0)]);
    }

    #[test]
    fn a_loss_moves_only_the_lost_groups_parts_and_a_return_only_its_own() {
        let mut deal = Deal { groups: set(&[0, 1, 2, 3, 4]), ..Deal::default() };
        deal.give_out(&set(&[0, 3, 4]), &[], |_| true);
        assert_eq!(pairs(&deal), [(1, 4), (2, 3)]);
        assert_eq!(deal.give_out(&set(&[0, 3]), &[], |_| true), set(&[]));
        assert_eq!(pairs(&deal), [(2, 3), (1, 0), (4, 3)]);
        assert_eq!(deal.give_out(&set(&[0, 1, 3]), &[], |_| true), set(&[0]));
        assert_eq!(pairs(&deal), [(2, 3), (4, 3)]);
    }

    #[test]
    fn a_stand_in_keeps_its_group_from_step_to_step() {
        let mut deal = Deal { groups: set(&[0, 1, 2]), ..Deal::default() };
        deal.give_out(&set(&[0, 2]), &[StandIn { of: GroupId(1), by: GroupId(0) }], |_| true);
        assert_eq!(pairs(&deal), [(1, 0)]);
    }
}
