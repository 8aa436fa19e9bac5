//! What a change of the groups costs the run, in seconds for which all groups might as well stand still.
//!
//! The leader weighs every delay against these prices: a late group against its eviction, and a slow machine
//! against a swap. They follow from what this leader has measured, and from the hosts' reports until then.

use std::time::Duration;

use spareline_protocol::{GroupId, HostId, HostPhase, NeedsGroup, Rank, Ties};

use super::View;
use crate::run_state::Role;

/// A group that is evicted for lateness misses the step in flight and the next.
const STEPS_MISSED: u32 = 2;

impl View<'_> {
    /// What the groups need to connect after one of them has left, come back or changed a host.
    pub(crate) fn price_of_change(&self) -> Duration {
        // Earlier connects may have been among fewer groups, as at the start of a run.
        let changes = &self.timing().changes;
        changes.connects.get().max(changes.latest_connect)
    }

    /// The same if a host comes in, which may have to be given the state.
    fn price_of_arrival(&self) -> Duration {
        self.timing().changes.arrivals.get().max(self.price_of_change())
    }

    /// What it costs to evict so many late groups like this one, redo the exchange, and take them back.
    pub(crate) fn price_of_eviction(
        &self,
        group: GroupId,
        count: usize,
        step: Duration,
    ) -> Duration {
        // The group of a script comes back by a trial, in which it has no batch.
        let missed = STEPS_MISSED + u32::from(self.run_state.settings(Rank(0)).is_some());
        let tied = self.speakers(group).find(|&it| self.ties(it) != Ties::Loose);
        let restart = tied.map(|it| self.time_to_return(it)).unwrap_or_default();
        let absence = step * missed + restart;
        let changes = self.price_of_change() + self.price_of_arrival();
        changes + self.time_to_redo() + self.share_of(absence) * count as u32
    }

    /// How long a participant may hold up the step for a reason that may pass, and has lasted this long: until that
    /// has cost as much as its eviction would.
    pub(crate) fn time_to_recover(&self, host: HostId, lasted: Duration) -> Duration {
        let group = self.group(host).filter(|_| self.participates(host) && !self.is_under_notice());
        let price = group.map(|it| self.price_of_eviction(it, 1, self.timing().step.get()));
        let most = self.wait_max_from(self.now.saturating_sub(lasted));
        price.unwrap_or_default().min(most).max(self.heartbeat_timeout)
    }

    /// What it costs to give this participant's slot to a spare. The spare's first step is a trial.
    pub(crate) fn price_of_swap(&self, host: HostId) -> Duration {
        let (arrival, change) = (self.price_of_arrival(), self.price_of_change());
        let (step, meeting) = (self.timing().step.get(), self.time_to_meet(host));
        let stall = match self.needs_group(host) {
            NeedsGroup::ToCompute if self.can_meet_in_step(host) => arrival.max(change + meeting),
            NeedsGroup::ToCompute => arrival + change + self.share_of(meeting + step),
            _ => arrival + change + self.share_of(self.time_to_return(host)),
        };
        let swap = stall + self.share_of(step);
        swap.max(self.timeouts().swap_min) * if self.are_spares_distant(host) { 2 } else { 1 }
    }

    /// Whether a step may wait while this participant's group meets a successor, as it would for a late group.
    pub(crate) fn can_meet_in_step(&self, host: HostId) -> bool {
        let price =
            self.group(host).map(|it| self.price_of_eviction(it, 1, self.timing().step.get()));
        let most = price.unwrap_or_default().max(self.heartbeat_timeout * 2).min(self.wait_max());
        self.time_to_meet(host) <= most
    }

    /// How long the host's group needs to connect with a new rank. If the model is built for a rank, they then
    /// run a warm-up pass together.
    fn time_to_meet(&self, host: HostId) -> Duration {
        let took = |phase| self.activity(host).times.get(phase).unwrap_or_default();
        let has_warm_up =
            self.session(host).report.built.is_some() && self.run_state.spec().hosts_per_group > 1;
        took(HostPhase::Rendezvous).max(took(HostPhase::Compute) * u32::from(has_warm_up))
    }

    /// Whether every spare would take the host's group out of its zone, or its neighbours out of their domain. It
    /// then takes a second swap to bring the slot home.
    fn are_spares_distant(&self, host: HostId) -> bool {
        let (assignments, spec) = (self.run_state.assignments(), self.run_state.spec());
        let own = assignments.host(host);
        let spares = assignments.unassigned().filter(|&(spare, it)| {
            it.role == Role::Spare && self.is_alive(spare) && !self.is_known_slow(spare)
        });
        let mut spares = spares.map(|it| it.1).peekable();
        spares.peek().is_some()
            && spares.all(|it| {
                it.zone != own.zone || spec.hosts_per_domain > 1 && it.domain != own.domain
            })
    }

    /// How long the others exchange again after an eviction.
    pub(super) fn time_to_redo(&self) -> Duration {
        self.timing().exchanges.get()
    }

    /// How long the host's group is out if it must set up again.
    fn time_to_return(&self, host: HostId) -> Duration {
        let (timing, times) = (self.timing(), self.activity(host).times);
        let set_up = [HostPhase::Init, HostPhase::Rendezvous].map(|it| times.get(it));
        match timing.changes.returns.get() {
            Duration::ZERO => timing.restarts.get() + set_up.into_iter().flatten().sum(),
            measured => measured.min(self.timeouts().init_max),
        }
    }

    /// What the run loses while one group is out for this long.
    fn share_of(&self, absence: Duration) -> Duration {
        absence / self.run_state.participants().len().max(1) as u32
    }
}
