//! Keeps a batch that ends processes from taking every group, in a step that must have it.
//!
//! Its part goes only to the groups that the leader names, the *takers*, and only while another group
//! has the state too. Otherwise the run pauses, until new processes of a taker have caught up.

use spareline_protocol::{GroupId, GroupSet};

use super::{Change, RunState};

impl RunState {
    /// Each group whose batches are withheld, with their takers.
    pub fn withheld(&self) -> impl Iterator<Item = (GroupId, &GroupSet)> {
        self.reviews.withheld.iter().map(|(&of, takers)| (of, takers))
    }

    /// Whether the step in flight must have a batch that is withheld.
    pub fn needs_withheld_batch(&self) -> bool {
        !self.reviews.withheld.is_empty()
            && self.position == self.committed()
            && self.are_batches_fixed()
    }

    /// Whether these groups are too few for such a batch, or lack a taker.
    pub fn withholds_from(&self, groups: &GroupSet) -> bool {
        let lacks_taker = |(_, takers): (_, &GroupSet)| takers.without(groups) == *takers;
        self.needs_withheld_batch() && (groups.len() < 2 || self.withheld().any(lacks_taker))
    }

    pub(super) fn withhold(&mut self, of: GroupId, takers: GroupSet, out: &mut Vec<Change>) {
        match takers.is_empty() {
            true => self.reviews.withheld.remove(&of),
            false => self.reviews.withheld.insert(of, takers),
        };
        if self.stand_ins().iter().any(|it| !self.may_take(it.of, it.by)) {
            self.set_participants(self.participants.clone(), true, out);
        }
    }

    pub(super) fn may_take(&self, part: GroupId, by: GroupId) -> bool {
        self.position < self.committed()
            || self
                .withheld()
                .all(|(of, takers)| takers.contains(by) || self.batch_in(part).0 != of)
    }

    /// Follows every entry, once the batches of the step are known.
    pub(super) fn pause_for_withheld(&mut self, out: &mut Vec<Change>) {
        if self.ending.is_some() {
            self.reviews.withheld.clear();
        } else if self.withholds_from(&self.participants) {
            self.set_participants(GroupSet::default(), false, out);
        }
    }
}
