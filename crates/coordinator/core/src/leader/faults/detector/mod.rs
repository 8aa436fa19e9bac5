//! The failure detector: a pure function from the hosts' reports to suspicions with evidence.
//!
//! This file checks connections, heartbeats and what hosts say about themselves. The detector
//! decides nothing: `response` weighs its suspicions against outages and the quorum.

mod busy;
mod deadlines;
mod failing_passes;
mod lateness;
mod limits;
mod links;
mod suspicion;
#[cfg(test)]
mod tests;

use std::time::Duration;

use spareline_protocol::{HostId, TroubleKind};

pub(crate) use self::{
    busy::is_busy,
    deadlines::check_last_copy,
    failing_passes::hosts_to_try_elsewhere,
    lateness::{blame_hiccups, long_batch, own_passes},
    limits::{least_silence, patience_with_silence, time_alone},
    links::{
        cut_off_warning, is_reduction_stalled, standstill, time_in_exchange, witnesses,
        would_leave_cut_off_group,
    },
    suspicion::{Severity, Suspicion},
};
use crate::{
    leader::{Presence, View},
    run_state::{Cause, Evidence},
};

/// No resync takes this many steps, so a host whose updates differ has failed again by then.
const STEPS_TO_RELAPSE_MAX: u64 = 2_000;

pub(crate) fn detect(view: View) -> Vec<Suspicion> {
    let mut suspicions = Vec::new();
    for group in view.run_state.spec().group_ids() {
        let mut found: Vec<_> =
            view.speakers(group).filter_map(|it| check_host(view, it)).collect();
        // When a host dies, the collectives of its group break, and hosts that it relayed fall
        // silent. Those hosts are not at fault.
        if found.iter().any(|it| it.fault.cause == Cause::Closed) {
            found.retain(|it| {
                matches!(it.fault.cause, Cause::Closed | Cause::Corrupt | Cause::UpdateDiffers)
            });
        }
        suspicions.append(&mut found);
    }
    deadlines::check_participants(view, &mut suspicions);
    deadlines::check_standbys(view, &mut suspicions);
    deadlines::check_standstill(view, &mut suspicions);
    links::check(view, &mut suspicions);
    suspicions.extend(failing_passes::suspicions(view));
    suspicions.retain(|it| !view.do_ties_explain(it.fault));
    suspicions
}

fn check_host(view: View, host: HostId) -> Option<Suspicion> {
    let (session, timing, participates) =
        (view.session(host), view.timing(), view.participates(host));
    let fact = match (view.presence(host), view.trouble(host)) {
        (Presence::Closed, _) if participates => Some(Cause::Closed),
        (Presence::Alive, Some(TroubleKind::Corrupt)) => Some(Cause::Corrupt),
        (Presence::Alive, Some(TroubleKind::OffTheLog { .. }))
            if may_script_be_wrong(view, host) =>
        {
            None
        }
        // The response lets the host resync, so it waits for the end of the host's quarantine.
        (Presence::Alive, Some(TroubleKind::OffTheLog { .. }))
            if participates || !view.is_quarantined(host) =>
        {
            let cause = cause_of_wrong_state(view, host);
            return Some(Suspicion::new(Severity::Failed, host, cause, Evidence::OffTheLog));
        }
        (Presence::Alive, Some(TroubleKind::Failed)) if !may_have_lost_a_rank(view, host) => {
            Some(Cause::TrainerFailed)
        }
        (Presence::Alive, _) if participates && view.holding(host).is_none() => {
            Some(Cause::FellBehind)
        }
        _ => None,
    };
    if let Some(cause) = fact {
        return Some(Suspicion::new(Severity::Failed, host, cause, Evidence::Reported));
    }

    // Waiting for a silent participant costs nothing until its gradient is due, so it gets longer.
    // Evicting it just before then spares the others a second exchange.
    let pass = Some(timing.slowest.get()).filter(|it| !it.is_zero()).unwrap_or(Duration::MAX);
    let due_at = timing.step_began_at + pass.min(timing.step.get());
    let is_due = view.now + view.run_state.spec().heartbeat() >= due_at;
    let limits = match (is_due, view.presence(host)) {
        (false, _) => [view.heartbeat_timeout * 2; 2],
        // The host may still be on its way from the previous leader.
        (true, Presence::Awaited) => [view.heartbeat_timeout; 2],
        (true, _) => [view.heartbeat_timeout, least_silence(view)],
    };
    let observed = view.silent_for(host);
    let patience = || timing.patience.min(view.wait_max_from(view.now.saturating_sub(observed)));
    for (severity, limit) in [Severity::Failed, Severity::Blocking].into_iter().zip(limits) {
        let limit = limit.max(view.start_up_allowance());
        if participates && observed > limit && observed > patience() {
            let limit = limit.max(patience());
            return Some(Suspicion::new(
                severity,
                host,
                Cause::Silent,
                Evidence::Silent { observed, limit },
            ));
        }
    }

    if !session.report.deaf || !view.is_alive(host) {
        return None;
    }
    let observed = session.heard_at.saturating_sub(session.hearing_at);
    let (severity, limit) = match participates {
        true => (Severity::Blocking, view.time_to_recover(host, observed)),
        false => (Severity::Failed, view.timeouts().stall),
    };
    (observed > limit)
        .then(|| Suspicion::new(severity, host, Cause::Deaf, Evidence::Deaf { observed, limit }))
}

/// Whether the script may be the reason why this host has replayed a step to another state than the log
/// has. The host is to blame only once another of its lane has got through those steps.
fn may_script_be_wrong(view: View, host: HostId) -> bool {
    let run_state = view.run_state;
    let slot = run_state.assignments().host(host).slot().filter(|_| view.participates(host));
    run_state.must_retry_replay()
        || run_state.position() < run_state.committed()
            && slot.is_some_and(|at| !view.working_lane(at.rank).any(|it| view.is_current(it)))
}

/// One update that goes wrong may be a flipped bit. If that was the host's last fault too, at an
/// earlier step, it computes differently.
pub(crate) fn cause_of_wrong_state(view: View, host: HostId) -> Cause {
    let last = view.run_state.faults().iter().rev().find(|it| it.fault.host == host);
    let is_again = last.is_some_and(|it| {
        matches!(it.fault.evidence, Evidence::OffTheLog | Evidence::Outvoted { .. })
            && (it.fault.cause == Cause::UpdateDiffers
                || (1..STEPS_TO_RELAPSE_MAX).contains(&(view.run_state.committed().0 - it.after.0)))
    });
    if is_again { Cause::UpdateDiffers } else { Cause::Corrupt }
}

/// Whether the host's trainer may have failed only because another rank of its group is gone.
///
/// A machine that loses power closes no connection, but can break a collective at once. So a failure
/// counts only when the other ranks have been heard after it, or have had the time to be evicted.
fn may_have_lost_a_rank(view: View, host: HostId) -> bool {
    let failed_at = view.session(host).troubled_at;
    // The last heartbeat of a dead host may still be on its way.
    let since = failed_at + view.run_state.spec().heartbeat() / 2;
    let group = view.group(host).into_iter().flat_map(|it| view.members(it));
    let is_in_doubt = |it| !view.is_alive(it) || view.heard_at(it) < since;
    group.filter(|&it| it != host).any(is_in_doubt)
        && !(view.participates(host) && view.now > failed_at + view.heartbeat_timeout * 3)
}
