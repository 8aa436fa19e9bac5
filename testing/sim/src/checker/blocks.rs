//! Checks that ranks which must share a machine or a domain do.

use std::collections::BTreeSet;

use crate::{record::verdict::Rule, state::node::Node, world::World};

impl World {
    /// The hosts on this host's machine, itself included.
    pub fn machine_of(&self, node: Node) -> Vec<Node> {
        let place = |node: Node| (self.hosts[node.0].domain, self.hosts[node.0].chassis);
        self.host_nodes().filter(|&it| place(it) == place(node)).collect()
    }

    /// How many of these hosts could hold slots at once, in whole blocks on their machines.
    pub(crate) fn usable(&self, is_fit: impl Fn(Node) -> bool) -> usize {
        let size = self.shape.machine_block() as usize;
        let machines: BTreeSet<_> = self.host_nodes().map(|it| self.machine_of(it)).collect();
        let fit = machines.into_iter().map(|hosts| hosts.into_iter().filter(|&it| is_fit(it)));
        fit.map(|hosts| hosts.count() / size * size).sum()
    }

    /// A machine block is together at all times, and a domain's whenever its group trains. The
    /// sizes and the places are the simulator's own, and not what the coordinator makes of them.
    pub(super) fn check_blocks(&mut self, by: Node) {
        self.checker.counts.runs_with_blocks = (self.shape.machine_block() > 1).into();
        let Some(run_state) = self.run_state_of(by) else { return };
        let (spec, assignments) = (&self.shape.spec, run_state.assignments());
        let is_split = |group, size: u32, by_machine: bool| {
            assignments.members(group).chunks(size as usize).any(|block| {
                let nodes =
                    block.iter().flatten().filter_map(|&it| self.named(&assignments.host(it).name));
                let hosts = nodes.map(|node| &self.hosts[node.0]);
                let places = hosts.map(|it| (it.domain, by_machine.then_some(it.chassis)));
                places.collect::<BTreeSet<_>>().len() > 1
            })
        };
        let split = run_state.spec().group_ids().find(|&group| {
            // Hosts that all name one domain have told the run of no other.
            let is_bound = !spec.borrow_spares
                && !self.shape.names_one_domain
                && run_state.participants().contains(group);
            self.shape.machine_block() > 1 && is_split(group, self.shape.machine_block(), true)
                || is_bound && is_split(group, spec.hosts_per_domain, false)
        });
        if let Some(group) = split {
            self.breach(Rule::Blocks, format!("ranks of {group} that belong together are apart"));
        }
    }
}
