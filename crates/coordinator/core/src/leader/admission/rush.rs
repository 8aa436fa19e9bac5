//! A *rush* is the time in which a paused run's hosts arrive in crowds: a launch, or the end of a blackout.
//!
//! It takes hundreds of entries, and in a pause no host is simply at work. So the leader only admits and
//! places, and looks at the rest of the run now and then instead of after each entry. Hosts
//! outside the groups that change hear of their new lanes and relays when it ends.

use std::time::Duration;

use spareline_protocol::Now;

use crate::{leader::View, run_state::Change};

/// So many waiting hosts begin a rush, or half of the run's slots if that is less.
const CROWD: usize = 256;
/// It ends once none has come for this long.
const LULL: Duration = Duration::from_millis(200);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// After a blackout, a look takes 2 µs for each host that has yet to return.
const REST_PER_SPEAKER: Duration = Duration::from_micros(40);

#[derive(Default)]
pub(crate) struct Rush {
    ends_at: Option<Now>,
    look_at: Now,
    /// Whether the latest decision was the rush's, and so has displaced nobody.
    has_decided: bool,
}

impl Rush {
    /// Call this when a host has begun to wait.
    pub fn note_waiting(&mut self, view: View, waiting: usize) {
        let (now, spec) = (view.now, view.run_state.spec());
        let needed = if self.is_on(view) { 1 } else { CROWD.min(spec.slot_count().div_ceil(2)) };
        if view.is_paused() && spec.uses_relays() && waiting >= needed {
            self.ends_at = Some(now + LULL);
        }
    }

    pub fn is_on(&self, view: View) -> bool {
        view.is_paused() && self.ends_at.is_some_and(|at| view.now < at)
    }

    /// Returns true once after each rush.
    pub fn take_end(&mut self, view: View) -> bool {
        !self.is_on(view) && self.ends_at.take().is_some()
    }

    /// Whether a rush is on, and no look at the rest of the run is due.
    pub fn is_busy(&self, view: View) -> bool {
        self.is_on(view) && view.now < self.look_at
    }

    /// Whether this decision is only about the hosts that arrive. Ask once for each.
    pub fn takes_decision(&mut self, view: View) -> bool {
        let takes = self.is_busy(view);
        if !takes {
            self.look_at =
                view.now + LOOK_EVERY.max(REST_PER_SPEAKER * view.speaker_count() as u32);
        }
        self.has_decided = takes;
        takes
    }

    /// Whether these changes are the rush's own, and so have taken no host's slot.
    pub fn has_made(&self, view: View, changes: &[Change]) -> bool {
        let is_arrival = |it: &Change| matches!(it, Change::Joined(_) | Change::Assigned { .. });
        self.is_on(view) && self.has_decided && changes.iter().all(is_arrival)
    }
}

#[cfg(test)]
mod tests {
    use spareline_protocol::{GroupId, HostId, Identity, LogId, PlacementHint, RunId, RunSpec};

    use super::*;
    use crate::{
        leader::{
            Leader,
            testing::{Cluster, NOW, identity, ms},
        },
        placement::Move,
        run_state::{Entry, Membership, RunState},
    };

    /// Of eight groups of four, only the first has come, and four spares with it.
    fn starting() -> Cluster {
        let spec =
            RunSpec { groups: 8, hosts_per_group: 4, relays: Some(true), ..RunSpec::default() };
        let run_state = RunState::new(RunId(1), spec.clone(), LogId::default());
        let mut cluster = Cluster { leader: Leader::new(Now::ZERO, 1, &run_state, 0), run_state };
        let spare = |n| Identity { placement_hint: PlacementHint::Spare, ..identity(n) };
        let hosts = (0..4).map(identity).chain((4..8).map(spare)).collect();
        cluster.append(Entry::Join { hosts, model: None });
        let moves = spec.members(GroupId(0)).map(|slot| Move { host: HostId(slot.rank.0), slot });
        let membership = Membership { moves: moves.collect(), ..Membership::default() };
        cluster
            .append(Entry::Reconfigure { generation: cluster.run_state.generation(), membership });
        cluster
    }

    #[test]
    fn a_crowd_begins_a_rush_that_leaves_a_decision_a_second_to_the_rest_and_ends_in_a_lull() {
        let (cluster, mut rush) = (starting(), Rush::default());
        let at = |millis| cluster.leader.view(NOW + ms(millis), &cluster.run_state);
        rush.note_waiting(at(0), 15);
        assert!(!rush.is_on(at(0)));
        rush.note_waiting(at(0), 16);
        let looks = (0..2500).step_by(100).filter(|&millis| {
            rush.note_waiting(at(millis), 1);
            !rush.takes_decision(at(millis))
        });
        assert_eq!(Vec::from_iter(looks), [0, 1000, 2000]);
        assert_eq!([2500, 2600, 2700].map(|it| rush.take_end(at(it))), [false, true, false]);
        assert!(!rush.takes_decision(at(2700)));
    }

    #[test]
    fn an_early_spare_gets_a_relay_although_most_groups_are_vacant() {
        let run_state = starting().run_state;
        assert!((4..8).all(|spare| run_state.relay_of(HostId(spare)).is_some()));
    }
}
