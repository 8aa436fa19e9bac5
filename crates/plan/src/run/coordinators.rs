//! The coordinators: which of them work, and which one leads.

use rand::RngExt;
use rand::rngs::StdRng;

use crate::Target;

pub(super) struct Coordinators {
    /// For each coordinator, the number of its faults that are not yet repaired.
    faults: Vec<u32>,
    leader: usize,
}

impl Coordinators {
    pub fn new(size: u32) -> Self {
        Self { faults: vec![0; size as usize], leader: 0 }
    }

    /// The coordinators that a fault strikes.
    pub fn resolve(&self, target: Target, rng: &mut StdRng) -> Vec<usize> {
        let mut working: Vec<_> = self.working().collect();
        match target {
            Target::Coordinator(nth) => working.retain(|&it| it == nth as usize),
            Target::Leader => working.retain(|&it| it == self.leader),
            Target::Follower => working.retain(|&it| it != self.leader),
            Target::AnyCoordinator => {}
            Target::AllCoordinators => return (0..self.faults.len()).collect(),
            _ => working.clear(),
        }
        let drawn = (!working.is_empty()).then(|| working[rng.random_range(0..working.len())]);
        drawn.into_iter().collect()
    }

    /// Fails these coordinators, and returns whether the leader was among them.
    pub fn inject(&mut self, failed: &[usize]) -> bool {
        failed.iter().for_each(|&nth| self.faults[nth] += 1);
        let was_leader = failed.contains(&self.leader);
        self.elect();
        was_leader
    }

    /// Returns whether that brings back a majority.
    pub fn repair(&mut self, repaired: &[usize]) -> bool {
        let had_majority = self.has_majority();
        repaired.iter().for_each(|&nth| self.faults[nth] -= 1);
        self.elect();
        self.has_majority() && !had_majority
    }

    pub fn has_majority(&self) -> bool {
        self.working().count() * 2 > self.faults.len()
    }

    fn elect(&mut self) {
        if self.faults[self.leader] > 0 {
            let successor = self.working().next();
            self.leader = successor.unwrap_or(self.leader);
        }
    }

    fn working(&self) -> impl Iterator<Item = usize> + '_ {
        (0..self.faults.len()).filter(|&nth| self.faults[nth] == 0)
    }
}
