//! When the [`ZoneLog`](super::zone_log::ZoneLog) follows the zones that the groups' hosts have named.

use spareline_protocol::{GlobalBatch, GroupId, Step, Zones};

use super::RunState;

impl RunState {
    /// Follows an entry that makes the lanes connect anew. Their ranks are sorted by zone, so the
    /// zones can change at no other time.
    pub(super) fn update_zones(&mut self) {
        // A run that began without zones keeps its bits, and a constant batch promises the same
        // weights whichever machines fail.
        let is_fixed = self.committed() > Step(0)
            && (self.zones.is_empty() || self.spec.global_batch == GlobalBatch::Constant);
        if is_fixed || self.participants.is_empty() || self.position < self.committed() {
            return;
        }
        let (step, former) = (self.position.next(), self.zones.latest());
        let zone_of = |group| {
            let first = self.assignments.members(group).iter().flatten().next();
            (group, first.map_or_else(|| former.of(group), |&it| &self.assignments.host(it).zone))
        };
        let zones = Zones::from_iter((0..self.spec.groups).map(GroupId).map(zone_of));
        self.zones.set_from(step, zones);
    }
}
