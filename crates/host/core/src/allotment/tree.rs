//! The tree of zones in which a round's gradients are added.

use std::collections::{BTreeMap, BTreeSet};

use spareline_protocol::{GroupId, Round};

/// The zones at one depth of the tree, numbered in the order of their names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Level {
    /// By rank.
    pub of_hosts: Vec<usize>,
    /// In ascending order of group.
    pub of_gradients: Vec<usize>,
}

impl Level {
    fn zones_with_hosts(&self) -> BTreeSet<usize> {
        self.of_hosts.iter().copied().collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Allotment {
    /// For each gradient, in ascending order of group, the rank that computes it.
    pub(super) workers: Vec<usize>,
    /// The levels whose zones each add up in a stage of their own, from the whole lane inwards.
    pub(super) staged: Vec<Level>,
    /// The levels further in, which only set the order of addition in the first stage. For example,
    /// a pod whose machines have all failed still has batches if the global batch is constant.
    pub(super) unstaged: Vec<Level>,
}

impl Allotment {
    /// The groups that take part in the round, by rank.
    pub fn ranks(round: &Round) -> Vec<GroupId> {
        round.zones.sorted(round.participants.iter())
    }

    pub fn of(round: &Round) -> Self {
        let (groups, of_step) = (Self::ranks(round), round.earlier_zones.as_ref());
        let ranks = BTreeMap::from_iter(groups.iter().copied().zip(0..));
        let gradients = round.parts().filter_map(|(part, worker)| {
            Some((*ranks.get(&worker)?, of_step.unwrap_or(&round.zones).of(part.group)))
        });
        let hosts = Vec::from_iter(groups.iter().map(|&group| round.zones.of(group)));
        Self::new(&hosts, &Vec::from_iter(gradients))
    }

    /// `hosts` has the zone of each rank, sorted as in [`Self::ranks`]. `gradients` has the rank that
    /// computes each gradient, and the zone in which that gradient is added.
    pub fn new(hosts: &[&str], gradients: &[(usize, &str)]) -> Self {
        let zones = || hosts.iter().chain(gradients.iter().map(|(_, zone)| zone));
        let depth_max = zones().map(|it| it.split_terminator('/').count()).max().unwrap_or(0);
        let level = |depth| {
            let prefixes = zones().map(|it| Vec::from_iter(it.split('/').take(depth)));
            let prefixes = Vec::from_iter(prefixes);
            let numbers = BTreeMap::from_iter(BTreeSet::from_iter(&prefixes).into_iter().zip(0..));
            let mut of_hosts = Vec::from_iter(prefixes.iter().map(|it| numbers[it]));
            Level { of_gradients: of_hosts.split_off(hosts.len()), of_hosts }
        };
        let (mut staged, mut unstaged) = (vec![level(0)], Vec::new());
        for level in (1..=depth_max).map(level) {
            let zones = level.zones_with_hosts();
            let has_adders = level.of_gradients.iter().all(|it| zones.contains(it));
            if !has_adders || zones.len() == hosts.len() {
                unstaged.push(level);
            } else if zones.len() > staged[staged.len() - 1].zones_with_hosts().len() {
                staged.push(level);
            }
        }
        Self { workers: gradients.iter().map(|&(worker, _)| worker).collect(), staged, unstaged }
    }

    /// For each gradient, in ascending order of group, the rank that computes it.
    pub fn workers(&self) -> &[usize] {
        &self.workers
    }

    /// Whether there are several stages, so that a host has only some of the others as partners.
    pub fn is_staged(&self) -> bool {
        self.staged.len() > 1
    }

    pub fn hosts(&self) -> usize {
        self.staged[0].of_hosts.len()
    }
}
