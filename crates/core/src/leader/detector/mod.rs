//! The failure detector: a pure function from the hosts' reports to suspicions with evidence.
//!
//! It decides nothing. `response` weighs the suspicions against outages and the quorum.
//!
//! | Question | File |
//! |---|---|
//! | Is the host there, and does it say that it has failed? | this one |
//! | Has it been in one phase for too long, and is it the rank that the others wait for? | `deadlines` |
//! | Which end of a broken link is at fault? | `links` |
//! | Is its group slow in every step? | `stragglers` |

mod deadlines;
mod links;
mod stragglers;
#[cfg(test)]
mod tests;

use std::time::Duration;

use spareline_protocol::{GroupId, HostId, Step, TroubleKind};

pub(super) use self::{
    deadlines::{is_busy, is_stuck_behind},
    links::{LinkHistory, is_reduction_stalled},
    stragglers::Stragglers,
};
use super::{Presence, View, attempt::Attempts};
use crate::ledger::{Cause, Evidence, Fault};

/// All that the detector reads.
#[derive(Clone, Copy)]
pub(super) struct Observations<'a> {
    pub view: View<'a>,
    pub attempts: &'a Attempts,
    pub links: &'a LinkHistory,
    pub stragglers: &'a Stragglers,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Suspicion {
    pub fault: Fault,
    pub severity: Severity,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Severity {
    /// The host cannot do its work. Its group is evicted even if the run must then pause.
    Failed,
    /// The host holds up the step, but may yet finish. Its group is evicted if a quorum remains.
    Blocking,
    /// The host is slow. A participant is evicted between two steps if a quorum remains. Any
    /// other host keeps its slot unless a spare is ready sooner.
    Slow,
}

impl Suspicion {
    pub fn new(severity: Severity, host: HostId, cause: Cause, evidence: Evidence) -> Self {
        Self { fault: Fault { host, cause, evidence }, severity }
    }

    /// Whether the detector keeps raising this suspicion of a standby until the host is replaced.
    pub fn is_lasting(&self) -> bool {
        self.severity == Severity::Failed
            && matches!(self.fault.cause, Cause::Hung | Cause::Unreachable | Cause::Deaf)
    }
}

pub(super) fn detect(seen: Observations) -> Vec<Suspicion> {
    let mut suspicions = Vec::new();
    let is_overdue = seen.view.now >= seen.attempts.began_at + seen.view.timing().step.get();
    for group in seen.view.ledger.spec().group_ids() {
        let hosts = seen.view.crew(group);
        let mut found: Vec<_> =
            hosts.filter_map(|host| check_host(seen, group, host, is_overdue)).collect();
        // When a host dies, the collectives of its group break, and hosts that it relayed fall
        // silent. Those hosts are not at fault.
        if found.iter().any(|it| it.fault.cause == Cause::Closed) {
            found.retain(|it| matches!(it.fault.cause, Cause::Closed | Cause::Corrupt));
        }
        suspicions.append(&mut found);
    }
    deadlines::check_participants(seen, &mut suspicions);
    deadlines::check_standbys(seen, &mut suspicions);
    links::check(seen, &mut suspicions);
    suspicions.extend(seen.stragglers.suspicions(seen.view));
    suspicions
}

/// Checks one host's connection and heartbeats, and what it says about itself.
fn check_host(
    seen: Observations,
    group: GroupId,
    host: HostId,
    is_step_overdue: bool,
) -> Option<Suspicion> {
    let view = seen.view;
    let participates = view.ledger.roster().contains(group);
    let failed = |cause| Some(Suspicion::new(Severity::Failed, host, cause, Evidence::Reported));
    match (view.presence(host), view.trouble(host)) {
        (Presence::Closed, _) if participates => failed(Cause::Closed),
        (Presence::Alive, Some(TroubleKind::Corrupt)) => failed(Cause::Corrupt),
        (Presence::Alive, Some(TroubleKind::Failed))
            if participates || view.crew(group).all(|mate| view.is_alive(mate)) =>
        {
            failed(Cause::TrainerFailed)
        }
        // `non_finite` judges participants. This host's round was ended by a pause, and the host
        // must be dealt with now, or the run would resume only to pause again.
        (Presence::Alive, Some(TroubleKind::NonFinite))
            if view.is_paused() && view.ledger.spec().group_ids().any(|g| view.has_gradient(g)) =>
        {
            failed(Cause::NonFinite)
        }
        (Presence::Alive, _) if !participates => {
            check_hearing(view, host, Severity::Failed, view.timeouts().stall)
        }
        _ if !participates => None,
        (Presence::Alive, _) if view.holding(host).is_none() => failed(Cause::FellBehind),
        _ => check_heartbeats(seen, host, is_step_overdue)
            .or_else(|| check_hearing(view, host, Severity::Blocking, view.patience)),
    }
}

/// Suspects a host whose heartbeats arrive, and say that it does not hear the leader.
fn check_hearing(
    view: View,
    host: HostId,
    severity: Severity,
    limit: Duration,
) -> Option<Suspicion> {
    let session = view.session(host);
    let observed = session.heard_at.saturating_sub(session.hearing_at);
    let suspicion = Suspicion::new(severity, host, Cause::Deaf, Evidence::Deaf { observed, limit });
    (session.report.deaf && observed > limit).then_some(suspicion)
}

/// Until the step is overdue, waiting for a silent participant costs nothing, so it gets longer.
fn check_heartbeats(seen: Observations, host: HostId, is_step_overdue: bool) -> Option<Suspicion> {
    let view = seen.view;
    let observed = view.session(host).silent_for(view.now);
    // In the first step of a run, a host is also busy opening all of its connections.
    let is_first_step = view.ledger.committed() == Step(0);
    let floor = if is_first_step { view.timeouts().first_step } else { Duration::ZERO };
    let limits = match is_step_overdue {
        true => [view.patience, seen.view.timing().blocking_timeout],
        false => [view.patience * 2; 2],
    };
    let limits = [Severity::Failed, Severity::Blocking].into_iter().zip(limits);
    let (severity, limit) =
        limits.map(|(severity, limit)| (severity, limit.max(floor))).find(|it| observed > it.1)?;
    Some(Suspicion::new(severity, host, Cause::Silent, Evidence::Silent { observed, limit }))
}
