//! A cordoned host gets no slot, and hands over the one that it has as soon as a spare can take it.
//!
//! Unlike a drained host, it works on until then, and its process stays afterwards. So no number of
//! cordons takes a group out of the run. A borrowed host hands its slot over in the same way.

use std::time::Duration;

use spareline_protocol::{NeedsGroup, Now, Slot};

use super::{scheduling::Scheduler, strays};
use crate::{
    leader::{View, hosts::copies::Copies},
    placement::Move,
    run_state::{Membership, Phase},
};

/// A search for a successor looks at every host, and there may be none for days.
const SEARCH_GAP: Duration = Duration::from_millis(500);
const SEARCH_GAP_PER_HOST: Duration = Duration::from_micros(100);
const SLOTS_PER_SEARCH_MAX: usize = 16;

#[derive(Default)]
pub(super) struct Cordoned {
    next_search: Now,
    next_search_for_strays: Now,
    /// How many of the slots the latest searches have found no successor for.
    passed_over: usize,
    /// Whether a successor has been found that cannot prepare while its group trains.
    awaits_commit: bool,
}

impl Cordoned {
    /// Has a spare prepare for the slot of a cordoned host.
    pub fn propose(&mut self, scheduler: &Scheduler, membership: &mut Membership) {
        let view = scheduler.view;
        if view.now < self.next_search {
            return;
        }
        let gap =
            SEARCH_GAP + SEARCH_GAP_PER_HOST * view.run_state.assignments().hosts().len() as u32;
        let seeks_strays = view.now >= self.next_search_for_strays;
        let moves = self.successors(scheduler, seeks_strays);
        if seeks_strays {
            self.next_search_for_strays = view.now + gap;
        }
        let participants = view.run_state.participants();
        self.awaits_commit = moves
            .iter()
            .any(|to| participants.contains(to.slot.group) && !view.can_prepare_alone(to));
        if !moves.is_empty() && !self.awaits_commit {
            return membership.replacements.extend(moves.iter().map(|to| (to.slot, Some(to.host))));
        }
        let count = slots(view).count();
        if moves.is_empty() {
            self.passed_over =
                Some(self.passed_over + SLOTS_PER_SEARCH_MAX).filter(|&it| it < count).unwrap_or(0);
        }
        if count > 0 || self.awaits_commit {
            self.next_search = view.now + gap;
        }
    }

    /// Takes a group out at a commit, if it must set up again with the successor.
    pub fn at_commit(&self, scheduler: &Scheduler, membership: &mut Membership) {
        let is_routine = membership.moves.len() + membership.replacements.len() == 0
            && membership.participants == *scheduler.view.run_state.participants();
        // Only a run without slack pauses for it, and only while another group has the state.
        let groups = scheduler.view.run_state.spec().groups as usize;
        let needed = (scheduler.view.quorum() + 1).min(groups).max(2);
        if self.awaits_commit && is_routine && membership.participants.len() >= needed {
            let moves = self.successors(scheduler, true);
            if moves.iter().any(|to| !scheduler.view.can_prepare_alone(to)) {
                membership.participants.remove(moves[0].slot.group);
                membership.replacements.extend(moves.iter().map(|to| (to.slot, Some(to.host))));
            }
        }
    }

    /// The best spares for one slot, or for its whole machine block. Cordons go before loans.
    fn successors(&self, scheduler: &Scheduler, seeks_strays: bool) -> Vec<Move> {
        let view = scheduler.view;
        if slots(view).next().is_none() {
            return if seeks_strays { strays::homecomings(scheduler) } else { Vec::new() };
        }
        let slots = Vec::from_iter(slots(view).skip(self.passed_over).take(SLOTS_PER_SEARCH_MAX));
        let is_held = view.run_state.phase() == Phase::Held && !view.run_state.is_suspended();
        if slots.is_empty() || view.is_paused() && !is_held {
            return Vec::new();
        }
        let (occupancy, mut copies) = (scheduler.without_leaving_spares(), Copies::of(view));
        let mut options = slots.into_iter().map(|slot| occupancy.replacements(slot));
        let mut keeps_copies = |to: &Move| copies.release(to.host, Some(to.slot.rank));
        options.find(|it| !it.is_empty() && it.iter().all(&mut keeps_copies)).unwrap_or_default()
    }
}

/// The slots of cordoned hosts for which no successor is preparing.
fn slots(view: View<'_>) -> impl Iterator<Item = Slot> {
    let assignments = view.run_state.assignments();
    let held = assignments.cordoned_holders().iter().filter_map(|&it| assignments.host(it).slot());
    held.filter(|slot| !assignments.replacements().contains_key(slot))
}

pub(super) fn warnings(view: View) -> impl Iterator<Item = String> {
    let run_state = view.run_state;
    let holder = slots(view).next().and_then(|slot| run_state.assignments().holder(slot));
    let unreplaced = holder.map(|host| {
        let name = &run_state.assignments().host(host).name;
        let is_bound =
            run_state.spec().groups == 1 && view.needs_group(host) != NeedsGroup::ToCompute;
        let until = match is_bound {
            true => "the run stops, because no spare can take over in the only group",
            false => "a spare can take over; `spareline drain` does not wait for one",
        };
        match slots(view).count() - 1 {
            0 => format!("{name} is cordoned, but works until {until}"),
            more => format!("{name} and {more} more are cordoned, but work until {until}"),
        }
    });
    let ignored = run_state.cordons().ignored_failure().map(|it| {
        let (name, reason) = (&it.name, &it.reason);
        format!(
            "the health check fails on so many machines that it is ignored; on {name}: {reason}"
        )
    });
    unreplaced.into_iter().chain(ignored)
}
