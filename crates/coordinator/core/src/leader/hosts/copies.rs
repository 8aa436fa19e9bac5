//! Which hosts have the run's state, and the rule that keeps a change of membership from discarding
//! the last copy.
//!
//! A host loses its copy only by taking another rank or by being dismissed. A host that merely
//! loses its slot keeps the copy until the run moves on, and serves as a recovery source meanwhile.

use std::{
    cell::{LazyCell, OnceCell, RefCell},
    collections::{BTreeMap, BTreeSet},
    iter,
};

use spareline_protocol::{HostId, Rank};

use super::View;
use crate::run_state::Role;

/// The live copies of each slice. Most questions are settled by the first hosts of a lane.
pub(crate) struct Copies<'a> {
    view: View<'a>,
    unassigned: OnceCell<BTreeMap<Rank, Vec<HostId>>>,
    released: BTreeSet<HostId>,
    /// After a blackout, each host would otherwise search its whole lane in vain.
    first_two: RefCell<BTreeMap<Rank, Vec<HostId>>>,
}

impl<'a> Copies<'a> {
    pub fn of(view: View<'a>) -> Self {
        Self {
            view,
            unassigned: OnceCell::new(),
            released: BTreeSet::new(),
            first_two: RefCell::default(),
        }
    }

    fn live_copy(&self, host: HostId) -> Option<Rank> {
        let stays = self.view.is_alive(host) && !self.view.session(host).told.start_over;
        self.view.copy(host).filter(|_| stays)
    }

    /// The hosts that have a copy of this rank, those with a slot first.
    fn lane(&self, rank: Rank) -> impl Iterator<Item = HostId> {
        let assignments = self.view.run_state.assignments();
        let by_rank = || {
            let mut lanes = BTreeMap::<_, Vec<_>>::new();
            for (host, _) in assignments.unassigned() {
                self.live_copy(host)
                    .into_iter()
                    .for_each(|it| lanes.entry(it).or_default().push(host));
            }
            lanes
        };
        let assigned = assignments.lane_hosts(rank).filter(|&it| self.live_copy(it).is_some());
        let unassigned = iter::once_with(move || self.unassigned.get_or_init(by_rank).get(&rank));
        assigned
            .chain(unassigned.flatten().flatten().copied())
            .filter(|it| !self.released.contains(it))
    }

    pub fn has_every_rank(&self) -> bool {
        self.view.run_state.spec().ranks().all(|rank| self.lane(rank).next().is_some())
    }

    /// Whether some other host has a copy of this rank.
    pub fn has_other(&self, rank: Rank, host: HostId) -> bool {
        let mut lanes = self.first_two.borrow_mut();
        let first_two = lanes.entry(rank).or_insert_with(|| self.lane(rank).take(2).collect());
        first_two.iter().any(|&other| other != host)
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
        let Some(rank) = lost.filter(|rank| rank.0 < view.run_state.spec().hosts_per_group) else {
            return true;
        };
        let has_applied =
            |other| view.holding(other).is_some_and(|held| held.step == view.run_state.position());
        let may_go = !view.is_alive(host)
            || self.released.contains(&host)
            || self.lane(rank).filter(|&other| other != host).any(has_applied);
        self.first_two.get_mut().remove(&rank);
        self.released.extend(may_go.then_some(host));
        may_go
    }

    /// The hosts that have a copy and no slot, if no assigned host has one.
    pub fn unassigned_sources(&self, rank: Rank) -> impl Iterator<Item = HostId> {
        let assignments = self.view.run_state.assignments();
        self.lane(rank).take_while(|&host| assignments.host(host).slot().is_none())
    }

    /// Each live host that needs a copy of this rank, with two that have one. All of those get their turn.
    pub fn sources_in_turn(&self, rank: Rank) -> Vec<(HostId, [HostId; 2])> {
        let assignments = self.view.run_state.assignments();
        let replacements = assignments.replacements().iter().filter(|(at, _)| at.rank == rank);
        let hosts = assignments.lane_hosts(rank).chain(replacements.map(|(_, &host)| host));
        let needy = hosts.filter(|&it| self.view.is_alive(it) && self.view.copy(it).is_none());
        let sources = LazyCell::new(|| Vec::from_iter(self.lane(rank)));
        let source = |nth: usize| Some(sources[nth.checked_rem(sources.len())?]);
        let pair = |(nth, host)| Some((host, [source(2 * nth)?, source(2 * nth + 1)?]));
        needy.enumerate().map_while(pair).collect()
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
