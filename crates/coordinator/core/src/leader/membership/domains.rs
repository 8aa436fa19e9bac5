//! The wait for a domain whose processes have all died, as one GPU's fault can make them.
//!
//! Their connections have closed, so their machines are up, and their launchers will most likely start them again.
//! Borrowed spares would scatter the ranks, and it would take a swap to bring them home. A machine that has lost
//! its power closes nothing, and is not waited for.

use spareline_protocol::{HostId, Rank, Slot};

use crate::{
    leader::{Presence, View},
    placement::FAILURES_TOLERATED_MAX,
    run_state::Role,
};

/// Whether a host whose process has died keeps its slot for now. It does for the time of a restart, and at most
/// until its group's absence has cost as much as that swap.
pub(super) fn is_awaited(view: View, host: HostId, slot: Slot) -> bool {
    let (assignments, size) =
        (view.run_state.assignments(), view.run_state.spec().hosts_per_domain);
    let (domain, away_for) = (assignments.host(host).domain, view.silent_for(host));
    let first = slot.rank.0 / size * size;
    let segment =
        (first..first + size).map(|it| assignments.holder(Slot { rank: Rank(it), ..slot }));
    let has_died = |it| view.presence(it) == Presence::Closed && !view.is_restarting(it);
    let is_new = |it| {
        let session = view.session(it);
        session.stages.connected_at.max(session.assigned_at) + away_for > view.now
    };
    let has_own_spares = || {
        let spares = assignments.unassigned().filter(|&(spare, it)| {
            it.domain == domain && it.role == Role::Spare && view.is_alive(spare)
        });
        let dead = segment.clone().flatten().filter(|&it| has_died(it)).count() as u32;
        spares.count() as u32 >= size.min(dead * view.run_state.hosts_per_block())
    };
    // The processes do not all die in the same instant.
    let is_too_soon = away_for < view.run_state.spec().heartbeat() * 2;
    size > 1
        && !view.is_paused()
        && has_died(host)
        && view.failures(host) <= FAILURES_TOLERATED_MAX
        && away_for < view.time_to_restart(host)
        && (is_too_soon
            || segment.clone().all(|it| it.is_some_and(|it| has_died(it) || is_new(it))))
        && !has_own_spares()
        && away_for < view.price_of_swap(host) * view.run_state.participants().len() as u32
}
