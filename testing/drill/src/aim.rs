//! Resolves a fault's targets to machines, given the cluster's current state.

use std::collections::{BTreeMap, BTreeSet};

use rand::SeedableRng;
use spareline_protocol::Slot;

use crate::{
    layout::{Layout, NodeId, Nodes},
    scenario::Target,
    schedule::{SeededRng, exponential},
};

/// Who does what in the run, as far as the drill knows.
#[derive(Clone, Debug, Default)]
pub struct ClusterView {
    pub leader: Option<NodeId>,
    pub assigned_slots: BTreeMap<NodeId, Slot>,
    /// The hosts of the groups among the participants.
    pub training: BTreeSet<NodeId>,
    pub joiners: BTreeSet<NodeId>,
    pub recovery_sources: BTreeSet<NodeId>,
}

/// What a given fault would do to a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fitness {
    /// Nothing, as with a hang on a coordinator.
    Immune,
    /// The machine is dead, but the fault would outlast its restart. It is included only together
    /// with live machines.
    Dead,
    /// It is paused, or already has this fault. It is struck only if named.
    AlreadyFaulty,
    Fit,
}

pub struct Aim<'a> {
    pub layout: &'a Layout,
    pub cluster_view: &'a ClusterView,
    pub fitness: &'a dyn Fn(NodeId) -> Fitness,
    pub seed: u64,
    /// The Zipf exponent of random choices; 0 makes them uniform.
    pub skew: f64,
}

impl Aim<'_> {
    /// The machines to strike, or `None` if one of the targets is not there at present.
    ///
    /// Random choices avoid `taken` and each other, so `["any-host", "any-host"]` makes two.
    pub fn at(&self, targets: &[Target], taken: &BTreeSet<NodeId>) -> Option<BTreeSet<NodeId>> {
        let mut rng = SeededRng::seed_from_u64(self.seed);
        let mut chosen = BTreeSet::new();
        // Named machines go first, so that no random choice falls on one of them.
        let mut drawn = Vec::new();
        for &target in targets {
            match self.named(target) {
                Some(nodes) => chosen.extend(self.worth_striking(nodes)?),
                None => drawn.push(target),
            }
        }
        for target in drawn {
            let is_free = |node| !chosen.contains(&node) && !taken.contains(&node);
            let node = self.draw(target, &is_free, &mut rng)?;
            match (target, self.layout.machine(node).domain) {
                (Target::AnyDomain, Some(domain)) => {
                    chosen.extend(self.worth_striking(self.layout.domain(domain).collect())?);
                }
                _ => chosen.extend([node]),
            }
        }
        Some(chosen)
    }

    /// `None` for a target that is drawn at random.
    fn named(&self, target: Target) -> Option<Vec<NodeId>> {
        let assigned = |wanted: &dyn Fn(Slot) -> bool| {
            let assigned_slots = self.cluster_view.assigned_slots.iter();
            assigned_slots.filter(|&(_, &slot)| wanted(slot)).map(|(&node, _)| node).collect()
        };
        Some(match target {
            Target::Slot(wanted) => assigned(&|slot| slot == wanted),
            Target::Group(group) => assigned(&|slot| slot.group == group),
            Target::Lane(rank) => assigned(&|slot| slot.rank == rank),
            Target::Domain(domain) => self.layout.domain(domain).collect(),
            Target::Coordinator(nth) => vec![NodeId(nth as usize)],
            Target::Leader => self.cluster_view.leader.into_iter().collect(),
            Target::AllHosts => self.layout.hosts().collect(),
            Target::AllCoordinators => self.layout.coordinators().collect(),
            Target::Everything => self.layout.nodes().collect(),
            Target::Follower
            | Target::AnyHost
            | Target::AnySpare
            | Target::AnyDomain
            | Target::AnyCoordinator
            | Target::Joiner
            | Target::ResyncSource => return None,
        })
    }

    /// A fault on dead machines only would pass without testing anything, so it waits instead.
    fn worth_striking(&self, nodes: Vec<NodeId>) -> Option<Vec<NodeId>> {
        let mut rated: Vec<_> =
            nodes.into_iter().map(|node| (node, (self.fitness)(node))).collect();
        rated.retain(|&(_, fitness)| fitness > Fitness::Immune);
        let has_effect = rated.iter().any(|&(_, fitness)| fitness > Fitness::Dead);
        has_effect.then(|| rated.into_iter().map(|(node, _)| node).collect())
    }

    fn draw(
        &self,
        target: Target,
        is_free: &dyn Fn(NodeId) -> bool,
        rng: &mut SeededRng,
    ) -> Option<NodeId> {
        let cluster_view = self.cluster_view;
        let qualifies = |node: NodeId| match target {
            Target::Follower => cluster_view.leader.is_some_and(|leader| leader != node),
            Target::AnyHost => cluster_view.assigned_slots.contains_key(&node),
            Target::AnySpare => {
                !cluster_view.assigned_slots.contains_key(&node)
                    && !cluster_view.joiners.contains(&node)
            }
            Target::Joiner => cluster_view.joiners.contains(&node),
            Target::ResyncSource => cluster_view.recovery_sources.contains(&node),
            _ => true,
        };
        let pool =
            if target.can_be_host() { self.layout.hosts() } else { self.layout.coordinators() };
        let is_fit = |node| (self.fitness)(node) == Fitness::Fit;
        self.race(pool, rng).find(|&node| qualifies(node) && is_free(node) && is_fit(node))
    }

    /// Orders the machines by a random time to failure, which is shorter for those that fail more
    /// often.
    ///
    /// The first eligible machine is then a weighted draw among the eligible ones. The order
    /// depends only on the seed, so two runs choose alike even if some other machine is down in one
    /// of them.
    fn race(&self, pool: Nodes, rng: &mut SeededRng) -> impl Iterator<Item = NodeId> + use<> {
        let sturdiness = |node| (self.layout.machine(node).failure_rank as f64).powf(self.skew);
        let mut line: Vec<_> =
            pool.map(|node| (exponential(rng) * sturdiness(node), node)).collect();
        line.sort_by(|a, b| a.0.total_cmp(&b.0));
        line.into_iter().map(|(_, node)| node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::tests::with;

    /// `d0h0` has died, and the spare `d0h2` is resyncing its slot from `d2h0`.
    fn aim(targets: &str, seed: u64, skew: f64) -> Option<String> {
        let layout = Layout::new(&with(""));
        let node = |name| layout.named(name).unwrap();
        let assignment = |node| Some((node, layout.machine(node).first_slot?));
        let mut assigned_slots: BTreeMap<_, _> = layout.hosts().filter_map(assignment).collect();
        let slot = assigned_slots.remove(&node("d0h0")).unwrap();
        assigned_slots.insert(node("d0h2"), slot);
        let (joiners, recovery_sources) = ([node("d0h2")].into(), [node("d2h0")].into());
        let cluster_view = ClusterView {
            leader: Some(node("c1")),
            assigned_slots,
            joiners,
            recovery_sources,
            ..ClusterView::default()
        };
        let fitness = |it| match layout.name(it) {
            "d0h0" | "c2" => Fitness::Dead,
            _ => Fitness::Fit,
        };
        let targets: Vec<_> = targets.split(' ').map(|word| word.parse().unwrap()).collect();
        let aim =
            Aim { layout: &layout, cluster_view: &cluster_view, fitness: &fitness, seed, skew };
        let nodes = aim.at(&targets, &BTreeSet::new())?;
        Some(nodes.into_iter().map(|node| layout.name(node)).collect::<Vec<_>>().join(" "))
    }

    #[test]
    fn targets_follow_slots_and_domains_follow_machines() {
        for (targets, expected) in [
            ("g0r0", "d0h2"),
            ("g0", "d0h1 d0h2 d1h0 d1h1"),
            ("r0", "d0h2 d2h0 d4h0 d6h0"),
            ("d0", "d0h0 d0h1 d0h2"),
            ("joiner resync-source leader", "c1 d0h2 d2h0"),
            ("follower", "c0"),
            ("any-coordinator c0", "c0 c1"),
        ] {
            assert_eq!(aim(targets, 0, 0.0).as_deref(), Some(expected), "{targets}");
        }
    }

    #[test]
    fn a_fault_waits_while_any_of_its_targets_is_missing() {
        assert_eq!(aim("g1 c2", 0, 0.0), None);
        assert_eq!(aim("follower follower", 0, 0.0), None);
    }

    #[test]
    fn skew_gives_a_few_machines_most_of_the_faults() {
        let most_struck = |skew| {
            let mut counts = BTreeMap::new();
            for seed in 0..400 {
                *counts.entry(aim("any-host", seed, skew).unwrap()).or_insert(0) += 1;
            }
            assert!(!counts.contains_key("d0h0") && !counts.contains_key("d1h2"));
            counts.into_values().max().unwrap()
        };
        assert!(most_struck(0.0) < 50);
        assert!(most_struck(2.0) > 100);
    }
}
