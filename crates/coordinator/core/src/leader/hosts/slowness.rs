//! What the leader does about machines that work, but slowly.
//!
//! - `faults/stragglers` finds them. The log remembers a slow host, and counts its whole machine as slow once a second host of it
//!   has been. Such hosts do not replace another slow host, and are the last choice for a failed one.
//! - If no faster spare is at hand, a slow host keeps its slot and its group sits out, for twice as
//!   long each time. The group follows the run meanwhile, so it can return at once.
//! - No group sits out for slowness if one fault could then pause the run. All wait for it instead.
//! - Lateness on several machines at once is waited for, because it seldom is their fault.

use std::time::Duration;

use spareline_protocol::{GroupId, GroupSet, HostId};

use super::View;
use crate::run_state::Evidence;

/// A group sits out for at most two to the power of this many steps.
const DOUBLINGS_MAX: u32 = 10;
/// A machine counts as slow for this many times as long as its group would sit out.
const MEMORY_FACTOR: u32 = 16;
/// A host that is waited for counts as hung once it has taken this many times its limit.
const PATIENCE_FACTOR: u32 = 4;

impl View<'_> {
    /// Whether the host is expected to be slow.
    pub(crate) fn is_known_slow(&self, host: HostId) -> bool {
        self.was_slow_within(host, MEMORY_FACTOR)
    }

    /// Whether the host's group stays out of the run because of the host's slowness.
    pub(crate) fn sits_out(&self, host: HostId) -> bool {
        let record = self.run_state.assignments().host(host);
        record.is_blamed_for_slowness()
            && record.slot().is_some()
            && self.was_slow_within(host, 1)
            && (self.run_state.participants().len() >= self.groups_to_keep()
                || self.has_exhausted_patience(record.evidence))
    }

    fn was_slow_within(&self, host: HostId, factor: u32) -> bool {
        self.run_state.assignments().slowness(host).is_some_and(|slowness| {
            let step = self.timing().step.get();
            let steps_since = self.run_state.committed().0 - slowness.after.0;
            // A group stays out until its absence has cost as much as another try would.
            let retry = self.price_of_change() * self.run_state.spec().groups;
            let unit = step.max(self.timeouts().quarantine_min).max(retry);
            !slowness.is_cleared()
                && step.mul_f64(steps_since as f64)
                    < unit * (factor << slowness.count.min(DOUBLINGS_MAX))
        })
    }

    /// The quorum, and as many groups as the death of one machine can take out. A machine without
    /// which even a run at full strength would pause does not count.
    pub(crate) fn groups_to_keep(&self) -> usize {
        let spec = self.run_state.spec();
        let members = |group| self.members(group).map(move |host| (group, host));
        let losses = self.groups_by_machine(spec.group_ids().flat_map(members));
        let slack = spec.groups as usize - self.quorum();
        self.quorum() + losses.filter(|lost| (1..=slack).contains(lost)).max().unwrap_or(1)
    }

    /// In how many groups each machine has one of these hosts, which must be ordered by group.
    fn groups_by_machine(
        &self,
        hosts: impl Iterator<Item = (GroupId, HostId)>,
    ) -> impl Iterator<Item = usize> {
        let assignments = self.run_state.assignments();
        let mut machines = vec![(None, 0); assignments.machine_count()];
        for (group, host) in hosts {
            let (latest, count) = &mut machines[assignments.host(host).machine.index()];
            *count += usize::from(latest.replace(group) != Some(group));
        }
        machines.into_iter().map(|(_, count)| count)
    }

    pub(crate) fn has_exhausted_patience(&self, evidence: Evidence) -> bool {
        let Evidence::Overdue { observed, limit, peers_took, .. } = evidence else { return false };
        // A pass that was waited for lengthens the next deadlines, to which `late_max` may be added.
        // Together they must stay below 30 s, or a later hang would stall the run for longer.
        let most = peers_took.unwrap_or(Duration::ZERO) + self.timeouts().late_max / 2;
        observed > most.min(limit * PATIENCE_FACTOR)
    }

    /// Whether these participants are in more than `most` groups, and no machine explains that by having
    /// one of them in each of those groups while some other participant does without it.
    pub(crate) fn is_widespread(
        &self,
        most: usize,
        workers: impl Iterator<Item = (GroupId, HostId)>,
    ) -> bool {
        let workers: Vec<_> = workers.collect();
        let groups = workers.iter().map(|&(group, _)| group).collect::<GroupSet>().len();
        if groups <= most {
            return false;
        }
        let everyone = self.run_state.participants().len();
        let mut machines =
            self.groups_by_machine(workers.into_iter()).zip(self.groups_by_machine(self.workers()));
        !machines.any(|(struck, all)| struck == groups && all < everyone)
    }
}
