//! When the [`ZoneLog`](super::zone_log::ZoneLog) follows the zones that the groups' hosts have named.

use spareline_protocol::{GlobalBatch, GroupId, Step, Zones};

use super::RunState;

impl RunState {
    /// Follows an entry that makes the lanes connect anew. Their ranks are sorted by zone, so the
    /// zones can change at no other time.
    pub(super) fn update_zones(&mut self) {
        let (has_begun, is_constant) =
            (self.committed() > Step(0), self.spec.global_batch == GlobalBatch::Constant);
        // A run that began without zones keeps its bits. A constant batch promises the same weights
        // whichever machines fail, so its order follows only the numbers of the groups.
        let follows_hosts = !is_constant && (!has_begun || self.zones.has_names());
        let is_fixed = has_begun && !follows_hosts && !self.has_teams;
        if is_fixed || self.participants.is_empty() || self.position < self.committed() {
            return;
        }
        let (step, former) = (self.position.next(), self.zones.latest());
        let blocks = self.spec.group_ids().map(|it| self.spec.zone_block(it).map(Zones::team_name));
        let blocks = Vec::from_iter(blocks.map(Option::unwrap_or_default));
        let zone_of = |group: GroupId| match self.assignments.members(group).iter().flatten().next()
        {
            _ if !follows_hosts => (group, blocks[group.index()].as_str()),
            Some(&first) => (group, self.assignments.host(first).zone.as_str()),
            None => (group, former.named_by(group)),
        };
        let named = (0..self.spec.groups).map(GroupId).map(zone_of);
        let zones = if self.has_teams { Zones::in_teams(named) } else { named.collect() };
        self.zones.set_from(step, zones);
    }
}
