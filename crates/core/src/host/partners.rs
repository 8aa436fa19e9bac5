//! Connecting to the lane ahead of need.
//!
//! A reducer has two connections with every host of its lane. Opened by their first frames, their
//! handshakes would fall into the exchange, for which the whole run waits.

use std::collections::BTreeSet;

use spareline_protocol::{Epoch, GroupId, GroupSet, RunSpec, Slot};

use super::{Blocks, Effect, Host, Layout};

/// All that a host's partners depend on: the roster's epoch, the lane's version and its own slot.
pub(super) type Occasion = (Epoch, u64, Slot);

impl Host {
    pub(super) fn connect_ahead(&mut self) {
        let (Some(seat), Some(layout), Some(spec)) = (&self.seat, self.layout(), &self.spec) else {
            return;
        };
        let occasion = Some((self.round.epoch, self.lane.version, seat.slot));
        if self.connected_for != occasion
            && self.lane.rank == seat.slot.rank
            && !layout.own_exchange
        {
            let partners = partners(seat.slot, &self.round.roster, layout, spec).into_iter();
            let peers = partners.filter_map(|group| *self.lane.peers.get(group.index())?);
            self.out.push(Effect::Connect(peers.collect()));
            self.connected_for = occasion;
        }
    }
}

/// The groups that a slot exchanges with now, or after one more fault, or once all are back.
fn partners(slot: Slot, roster: &GroupSet, layout: &Layout, spec: &RunSpec) -> BTreeSet<GroupId> {
    let (all, roster): (Vec<_>, Vec<_>) = (spec.group_ids().collect(), roster.iter().collect());
    // Reducers are neighbours in the roster, so the loss of either end moves them furthest.
    let shorter = [roster.split_first(), roster.split_last()].into_iter().flatten();
    let mut partners = BTreeSet::new();
    for roster in shorter.map(|(_, rest)| rest).chain([&roster[..], &all[..]]) {
        let blocks = Blocks::new(layout, roster.len(), spec.link_mbit)
            .staggered(slot.rank, spec.hosts_per_group);
        partners.extend(blocks.reducers().filter_map(|place| roster.get(place)));
    }
    if partners.contains(&slot.group) {
        partners.extend(all);
    }
    partners.remove(&slot.group);
    partners
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_loss_of_any_group_needs_no_new_connection() {
        let spec = RunSpec { groups: 48, hosts_per_group: 8, ..RunSpec::default() };
        let layout = Layout { summed_bytes: 500_000, ..Layout::default() };
        for slot in spec.slots() {
            let connected = partners(slot, &spec.group_ids().collect(), &layout, &spec);
            let blocks = Blocks::new(&layout, 47, 0).staggered(slot.rank, 8);
            for lost in spec.group_ids().filter(|&lost| lost != slot.group) {
                let roster: Vec<_> = spec.group_ids().filter(|&group| group != lost).collect();
                for reducer in blocks.reducers().map(|place| roster[place]) {
                    let is_ready = connected.len() == 47 || connected.contains(&reducer);
                    assert!(is_ready, "{slot} lacks {reducer} without {lost}");
                }
            }
        }
    }
}
