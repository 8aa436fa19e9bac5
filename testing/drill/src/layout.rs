//! The machines of a scenario: their names, their domains, and where they start.

use std::{collections::HashMap, ops::Range};

use rand::seq::SliceRandom;
use spareline_protocol::{GroupId, Rank, Slot};

use crate::{scenario::Scenario, schedule::rng_for};

/// A machine's place in the [`Layout`]. Coordinators come first, then the hosts, by domain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId(pub usize);

#[derive(Debug)]
pub struct Machine {
    /// `c0` for a coordinator; `d3h1` for the second host of domain `d3`, whatever slot it holds.
    pub name: String,
    /// `None` for a coordinator.
    pub domain: Option<u32>,
    /// Where a host starts. `None` for a spare or a coordinator.
    pub first_slot: Option<Slot>,
    /// 1 for the machine that a skewed storm picks most often, 2 for the next, and so on.
    pub failure_rank: usize,
}

#[derive(Debug)]
pub struct Layout {
    machines: Vec<Machine>,
    by_name: HashMap<String, NodeId>,
    coordinators: usize,
    machines_per_domain: usize,
}

impl Layout {
    pub fn new(scenario: &Scenario) -> Self {
        let cluster = &scenario.cluster;
        let machine =
            |name, domain, first_slot| Machine { name, domain, first_slot, failure_rank: 0 };
        let mut machines: Vec<_> =
            (0..cluster.coordinators).map(|nth| machine(format!("c{nth}"), None, None)).collect();
        let machines_per_domain = cluster.hosts_per_domain + cluster.spares_per_domain;
        for domain in 0..cluster.domains() {
            for nth in 0..machines_per_domain {
                let index = domain * cluster.hosts_per_domain + nth;
                let first_slot = (nth < cluster.hosts_per_domain).then_some(Slot {
                    group: GroupId(index / cluster.hosts_per_group),
                    rank: Rank(index % cluster.hosts_per_group),
                });
                machines.push(machine(format!("d{domain}h{nth}"), Some(domain), first_slot));
            }
        }
        let coordinators = cluster.coordinators as usize;
        let (first, hosts) = machines.split_at_mut(coordinators);
        for kind in [first, hosts] {
            let mut order: Vec<_> = kind.iter_mut().collect();
            order.shuffle(&mut rng_for(scenario.seed, "frailty"));
            order.into_iter().zip(1..).for_each(|(machine, place)| machine.failure_rank = place);
        }
        let names = machines.iter().map(|machine| machine.name.clone());
        let by_name = names.zip((0..).map(NodeId)).collect();
        Self { machines, by_name, coordinators, machines_per_domain: machines_per_domain as usize }
    }

    pub fn machine(&self, node: NodeId) -> &Machine {
        &self.machines[node.0]
    }

    pub fn name(&self, node: NodeId) -> &str {
        &self.machine(node).name
    }

    pub fn named(&self, name: &str) -> Option<NodeId> {
        self.by_name.get(name).copied()
    }

    pub fn is_host(&self, node: NodeId) -> bool {
        node.0 >= self.coordinators
    }

    pub fn nodes(&self) -> Nodes {
        ids(0..self.machines.len())
    }

    pub fn coordinators(&self) -> Nodes {
        ids(0..self.coordinators)
    }

    pub fn hosts(&self) -> Nodes {
        ids(self.coordinators..self.machines.len())
    }

    /// The hosts of a domain, spares included.
    pub fn domain(&self, domain: u32) -> Nodes {
        let first = self.coordinators + domain as usize * self.machines_per_domain;
        ids(first..first + self.machines_per_domain)
    }
}

pub type Nodes = std::iter::Map<Range<usize>, fn(usize) -> NodeId>;

fn ids(range: Range<usize>) -> Nodes {
    range.map(NodeId)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::tests::with;

    #[test]
    fn domains_are_numbered_group_by_group_and_end_with_their_spares() {
        let layout = Layout::new(&with(""));
        let describe =
            |node| format!("{} {:?}", layout.name(node), layout.machine(node).first_slot);
        assert_eq!(
            layout.domain(3).map(describe).collect::<Vec<_>>(),
            ["d3h0 Some(g1r2)", "d3h1 Some(g1r3)", "d3h2 None"]
        );
    }
}
