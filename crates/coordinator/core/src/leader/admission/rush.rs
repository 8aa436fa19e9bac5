//! A *rush* is the time in which a paused run's hosts arrive in crowds: a launch, or the end of a blackout.
//!
//! It takes hundreds of entries, and in a pause no host is simply at work. So the leader only admits and
//! places, and looks at the rest of the run now and then instead of after each entry. Hosts
//! outside the groups that change hear of their new lanes and relays when it ends.

use std::time::Duration;

use spareline_protocol::{GroupSet, HostId, Now};

use crate::{leader::View, run_state::Change};

/// So many waiting hosts begin a rush, or half of the run's slots if that is less.
const CROWD: usize = 256;
/// It ends once none has come for this long.
const LULL: Duration = Duration::from_millis(200);
const LOOK_EVERY: Duration = Duration::from_secs(1);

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

    /// Whether this decision is only about the hosts that arrive. Ask once for each.
    pub fn takes_decision(&mut self, view: View) -> bool {
        let now = view.now;
        let takes = self.is_on(view) && now < self.look_at;
        if !takes {
            self.look_at = now + LOOK_EVERY;
        }
        self.has_decided = takes;
        takes
    }

    /// The hosts that must hear at once of what these changes mean for them.
    pub fn audience(&self, view: View, changes: &[Change]) -> Vec<HostId> {
        let arrival = |change: &Change| match *change {
            Change::Joined(host) | Change::Assigned { host, .. } => Some(host),
            _ => None,
        };
        let arrivals: Option<Vec<_>> = changes.iter().map(arrival).collect();
        let Some(mut hosts) = arrivals.filter(|_| self.is_on(view) && self.has_decided) else {
            return view.run_state.assignments().hosts().map(|(host, _)| host).collect();
        };
        let groups: GroupSet = hosts.iter().filter_map(|&host| view.group(host)).collect();
        hosts.extend(groups.iter().flat_map(|group| view.members(group)));
        // These may have a relay now.
        hosts.extend(view.all_speakers().filter(|&host| !view.session(host).relayed));
        hosts
    }
}
