//! Which hosts have the run's state, and the rule that keeps a change of membership from discarding
//! the last copy.
//!
//! A host loses its copy only by taking another rank or by being dismissed. A host that merely
//! loses its slot keeps the copy until the run moves on, and serves as a recovery source meanwhile.

use std::collections::BTreeSet;

use spareline_protocol::{HostId, Rank};

use super::View;
use crate::run_state::Role;

/// The live copies of each slice.
pub(crate) struct Copies<'a> {
    view: View<'a>,
    by_rank: Vec<BTreeSet<HostId>>,
}

impl<'a> Copies<'a> {
    pub fn of(view: View<'a>) -> Self {
        let mut by_rank = vec![BTreeSet::new(); view.run_state.spec().hosts_per_group as usize];
        for (host, _) in
            view.run_state.assignments().hosts().filter(|&(host, _)| view.is_alive(host))
        {
            if let Some(lane) = view.copy(host).and_then(|rank| by_rank.get_mut(rank.index())) {
                lane.insert(host);
            }
        }
        Self { view, by_rank }
    }

    pub fn has_every_rank(&self) -> bool {
        self.by_rank.iter().all(|lane| !lane.is_empty())
    }

    /// Whether some other host has a copy of this rank.
    pub fn has_other(&self, rank: Rank, host: HostId) -> bool {
        self.by_rank[rank.index()].iter().any(|&other| other != host)
    }

    /// Whether `host` may take the rank `next`, or be dismissed if `next` is `None`. If so, its
    /// copy is counted as gone, so that two hosts cannot each be released because of the other's
    /// copy.
    ///
    /// The host that keeps a copy must have applied the latest step. If it has not, its `reach` may
    /// rest on a vote in a generation that has ended without its knowing.
    pub fn release(&mut self, host: HostId, next: Option<Rank>) -> bool {
        let view = self.view;
        let lost =
            view.copy(host).filter(|&rank| Some(rank) != next && !view.run_state.is_loading());
        let Some(lane) = lost.and_then(|rank| self.by_rank.get_mut(rank.index())) else {
            return true;
        };
        let has_applied = |&other: &HostId| {
            view.holding(other).is_some_and(|held| held.step == view.run_state.position())
        };
        let may_go = !lane.contains(&host) || lane.iter().filter(|&&h| h != host).any(has_applied);
        if may_go {
            lane.remove(&host);
        }
        may_go
    }

    /// The hosts that have a copy and no slot, if no assigned host has one.
    pub fn unassigned_sources(&self, rank: Rank) -> impl Iterator<Item = HostId> {
        let lane = &self.by_rank[rank.index()];
        let is_assigned = |&host| self.view.run_state.assignments().host(host).slot().is_some();
        let is_needed = !lane.iter().any(is_assigned);
        lane.iter().copied().filter(move |_| is_needed)
    }
}

impl View<'_> {
    /// The rank whose current state the host has or can reach without help, whether or not it has a
    /// slot.
    pub(crate) fn copy(&self, host: HostId) -> Option<Rank> {
        let held = self.holding(host).filter(|held| held.reach >= self.run_state.position())?;
        let role = self.run_state.assignments().host(host).role;
        let is_kept = role.target_slot().map_or(role == Role::Spare, |slot| slot.rank == held.rank);
        is_kept.then_some(held.rank)
    }
}
