//! Opens connections to the lane before the exchange needs them.
//!
//! A reducer has two connections with every host of its lane. If the first frames opened them,
//! their handshakes would fall into the exchange, and the whole run would wait for them.

use std::collections::BTreeSet;

use spareline_host_core::{Blocks, ClusterView, Effect, Layout};
use spareline_protocol::{Generation, GroupId, GroupSet, RunSpec, Slot};

#[derive(Debug, Default)]
pub struct Preconnect {
    /// The generation, the lane's version and the slot that the host last connected for. Its
    /// partners depend on nothing else.
    done_for: Option<(Generation, u64, Slot)>,
}

impl Preconnect {
    pub fn update(&mut self, view: &ClusterView, layout: &Layout, out: &mut Vec<Effect>) {
        let (Some(slot), Some(spec), lane) = (view.slot(), view.spec(), view.lane()) else {
            return;
        };
        let current = Some((view.round.generation, lane.version, slot));
        if self.done_for != current && lane.rank == slot.rank {
            let partners = partners(slot, &view.round.participants, lane.peers.len(), layout, spec)
                .into_iter();
            out.push(Effect::Connect(partners.filter_map(|it| view.lane_peer(it)).collect()));
            self.done_for = current;
        }
    }
}

/// The groups that a slot exchanges with now, after one more fault, or once all groups are back.
fn partners(
    slot: Slot,
    participants: &GroupSet,
    group_count: usize,
    layout: &Layout,
    spec: &RunSpec,
) -> BTreeSet<GroupId> {
    let (all, current): (Vec<_>, Vec<_>) =
        ((0..group_count as u32).map(GroupId).collect(), participants.iter().collect());
    // Reducers are adjacent participants, so losing the first or the last group moves them furthest.
    let shorter = [current.split_first(), current.split_last()].into_iter().flatten();
    let mut partners = BTreeSet::new();
    for groups in shorter.map(|(_, rest)| rest).chain([&current[..], &all[..]]) {
        let blocks = Blocks::new(layout, groups.len(), spec.link_mbit)
            .staggered(slot.rank, spec.hosts_per_group);
        partners.extend(blocks.reducers().filter_map(|index| groups.get(index)));
    }
    // A reducer exchanges with every group.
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
            let connected =
                partners(slot, &spec.group_ids().collect(), spec.groups as usize, &layout, &spec);
            let blocks = Blocks::new(&layout, 47, 0).staggered(slot.rank, 8);
            for lost in spec.group_ids().filter(|&lost| lost != slot.group) {
                let survivors: Vec<_> = spec.group_ids().filter(|&group| group != lost).collect();
                for reducer in blocks.reducers().map(|index| survivors[index]) {
                    let is_ready = connected.len() == 47 || connected.contains(&reducer);
                    assert!(is_ready, "{slot} lacks {reducer} without {lost}");
                }
            }
        }
    }
}
