//! How long a replay that cannot go on exactly waits for hosts, before it rolls back.

use std::collections::BTreeSet;

use spareline_protocol::{HostId, Now, Refusal, Step};

use crate::leader::View;

/// The clocks of the wait. They begin anew when the run trains again, when the hosts lose the state
/// of their replay, as in a second blackout, and with a new leader.
#[derive(Debug, Default)]
pub(crate) struct ImpasseWait {
    began: Option<Now>,
    /// The step that is waited for, and since when.
    step: Option<(Step, Now)>,
    /// Since when live hosts have listed all of that step's sum.
    pub at_hand_since: Option<Now>,
    /// Every absent host that has been waited for, and those of them that have returned.
    awaited: BTreeSet<HostId>,
    returned: BTreeSet<HostId>,
    last_return: Now,
    /// What the status says.
    pub shown: Option<Refusal>,
}

/// The hosts that may yet bring what the replay lacks.
#[derive(Default)]
pub(crate) struct Holders {
    /// They are absent, and had a shard of a newer checkpoint or a slot in the step.
    pub booting: BTreeSet<HostId>,
    /// They have yet to list their disks, or could have only a spare's sum or an unlisted shard.
    pub others: BTreeSet<HostId>,
}

impl ImpasseWait {
    pub fn has_begun(&self) -> bool {
        self.began.is_some()
    }

    /// Returns since when this step has been waited for.
    pub fn observe(&mut self, view: View, step: Step, holders: &Holders) -> Now {
        self.began.get_or_insert(view.now);
        if self.step.take_if(|it| it.0 != step).is_some() {
            self.at_hand_since = None;
        }
        for &host in self.awaited.iter().filter(|&&it| view.is_alive(it)) {
            if self.returned.insert(host) {
                self.last_return = view.now;
            }
        }
        self.awaited.extend(&holders.booting);
        self.step.get_or_insert((step, view.now)).1
    }

    /// When the run gives up on these hosts.
    pub fn end(&self, view: View, since: Now, holders: &Holders) -> Now {
        let (timeouts, began) = (view.timeouts(), self.began.unwrap_or(since));
        let booted = match is_elsewhere(view) {
            true => began + timeouts.sum_holder.min(timeouts.boot_wait),
            false => (began.max(self.last_return) + timeouts.boot_wait)
                .min(began + timeouts.boot_wait * 2),
        };
        // A host that returns at the last moment still gets to list its disk.
        let listed = |&host: &HostId| {
            let came_at = view.session(host).since.min(began + timeouts.boot_wait * 2).max(since);
            timeouts.sum_holder + if view.is_alive(host) { came_at } else { began }
        };
        let ends = holders.others.iter().map(listed).chain(holders.booting.first().map(|_| booted));
        ends.max().unwrap_or_default()
    }
}

/// Whether the job has been started again on other machines, so that the earlier ones will not come.
fn is_elsewhere(view: View) -> bool {
    let run_state = view.run_state;
    let mut hosts = run_state.assignments().hosts().map(|(host, _)| host);
    run_state.spec().group_ids().all(|group| view.is_every_rank(group, |it| view.is_alive(it)))
        && !hosts.any(|it| run_state.is_earlier_host(it) && view.is_alive(it))
}
