//! What follows for a group whose processes are [tied](Ties) to each other.
//!
//! Nothing can take a rank out of one of PyTorch's own collectives. So a rank that waits in one for a
//! lost mate looks as if it hung. It gets no strike for that, and starts again in its slot.

use std::time::Duration;

use spareline_protocol::{Activity, Blocker, GroupId, HostId, HostPhase, Ties, Timeouts};

use super::{View, sessions::Presence};
use crate::run_state::{Cause, Evidence, Fault};

/// A restart may take this many times as long as it was measured to take.
const RESTART_FACTOR: u32 = 3;

impl View<'_> {
    pub(crate) fn ties(&self, host: HostId) -> Ties {
        self.session(host).report.ties
    }

    /// For how long a host that starts over keeps its slot, and its disk counts as absent and not as lost.
    ///
    /// Tied hosts start over together, so the first to return show how long that takes. Until then, and
    /// for any other host, the start of its own last process does.
    pub(crate) fn time_to_restart(&self, host: HostId) -> Duration {
        let (session, usual) = (self.session(host), self.timing().restarts.get());
        let limit = |took| took * RESTART_FACTOR + self.timeouts().stall;
        let is_alone = session.is_restarting() && self.ties(host) == Ties::Loose;
        match session.start_up {
            _ if !(is_alone || usual.is_zero()) => limit(usual),
            Some(own) => limit(own.max(usual)),
            None => limit(usual).max(Timeouts::RESTART_WAIT_MAX),
        }
    }

    /// Whether the host's process ends on purpose.
    ///
    /// A new leader cannot know that of a host which it has never heard. If processes are tied, one
    /// that is not blamed for its group's absence has most likely been told to start over.
    pub(crate) fn is_restarting(&self, host: HostId) -> bool {
        let session = self.session(host);
        let is_unheard = session.link.is_none() && self.ties(host) == Ties::Loose;
        let has_ties =
            |group| self.speakers(group).next().is_some_and(|it| self.ties(it).are_made());
        session.is_restarting()
            || is_unheard
                && self.group(host).is_some()
                && !self.participates(host)
                && self.run_state.assignments().host(host).blamed.is_none()
                && self.run_state.participants().iter().any(has_ties)
    }

    /// Whether the host can never work again: its group is broken, and after a SIGTERM it does not start over.
    pub(crate) fn is_tied_for_good(&self, host: HostId) -> bool {
        self.session(host).report.leaving
            && self.ties(host).are_made()
            && self.group(host).is_some_and(|it| self.why_broken(it).is_some())
    }

    /// Whether a quorum can still be built. After a SIGTERM, no process of a broken group starts over.
    pub(crate) fn may_have_ties_for_quorum(&self) -> bool {
        let stays_tied = |host| {
            self.is_alive(host) && self.session(host).report.leaving && self.ties(host).are_made()
        };
        let is_lost =
            |&it: &GroupId| self.why_broken(it).is_some() && self.speakers(it).any(stays_tied);
        self.run_state.spec().groups as usize - self.absent_groups().filter(is_lost).count()
            >= self.quorum()
    }

    /// Whether the host's process has ended on purpose, and its successor is still expected.
    pub(crate) fn is_between_processes(&self, host: HostId) -> bool {
        self.is_restarting(host)
            && !self.is_alive(host)
            && self.silent_for(host) < self.time_to_restart(host)
    }

    /// For how long the host has been away, beyond the time of a restart that it has announced.
    pub(crate) fn missing_for(&self, host: HostId) -> Duration {
        let excused = self.time_to_restart(host) * self.is_restarting(host).into();
        self.silent_for(host).saturating_sub(excused)
    }

    /// Why the tied processes of this absent group must start again, if they must.
    pub(crate) fn why_broken(&self, group: GroupId) -> Option<&'static str> {
        let speakers = || self.speakers(group);
        let has_died = |host| {
            self.presence(host) == Presence::Closed && self.silent_for(host) > Timeouts::RECONNECT
        };
        let is_gone = |host| has_died(host) || self.session(host).report.restarting;
        let has_intact = speakers().any(|it| self.ties(it) == Ties::Intact && self.is_alive(it));
        if speakers().any(|it| self.ties(it) == Ties::Broken)
            || has_intact && speakers().any(is_gone)
        {
            Some("its group has lost a rank")
        } else if has_intact && self.is_stuck_without_culprit(group) {
            Some("its group is stuck in a collective")
        } else {
            None
        }
    }

    /// The ranks that the others wait for have had their time to be found, and none has been.
    fn is_stuck_without_culprit(&self, group: GroupId) -> bool {
        let timeouts = self.timeouts();
        let limit = (timeouts.stall + self.timing().step.get() * 2) * 2;
        let is_stuck = |host| match self.session(host).report.activity {
            Activity { phase: HostPhase::Init, elapsed, .. } => elapsed > timeouts.init_max,
            _ if !self.waits_for_its_group(host) => false,
            Activity { phase: HostPhase::UserCode, elapsed, .. } => elapsed > timeouts.user_code,
            Activity { cancelled_for, .. } => cancelled_for > Some(limit),
        };
        // A rank that has just woken may be about to free the others.
        let has_been_there = |host| {
            let session = self.session(host);
            self.is_alive(host) && self.now > session.since.max(session.returned_at) + limit
        };
        self.speakers(group).any(is_stuck)
            && self.speakers(group).all(|it| has_been_there(it) && !self.holds_up_its_group(it))
    }

    fn waits_for_its_group(&self, host: HostId) -> bool {
        self.session(host).report.activity.waits_for == Some(Blocker::Collective)
    }

    /// Whether the host was found to be late, and is still at work of its own.
    fn holds_up_its_group(&self, host: HostId) -> bool {
        use HostPhase::{Idle, Rendezvous, Resync, Transfer};
        let phase = self.session(host).report.activity.phase;
        matches!(self.run_state.assignments().host(host).blamed, Some(Cause::Late | Cause::Hung))
            && !matches!(phase, Idle | Rendezvous | Resync | Transfer)
            && !self.waits_for_its_group(host)
    }

    /// Whether the host may be stuck only because of another rank of its absent group.
    pub(crate) fn may_wait_for_a_mate(&self, host: HostId) -> bool {
        self.is_tied_standby(host)
            && (self.waits_for_its_group(host) || self.is_left_by_its_group(host))
    }

    /// Whether the host is tied to a group that is out, and was not found to be the reason.
    pub(crate) fn is_tied_standby(&self, host: HostId) -> bool {
        self.ties(host) != Ties::Loose && !self.participates(host) && !self.holds_up_its_group(host)
    }

    fn is_left_by_its_group(&self, host: HostId) -> bool {
        self.group(host).is_some_and(|group| {
            self.why_broken(group).is_some()
                || self.run_state.assignments().members(group).contains(&None)
                || self.speakers(group).any(|it| !self.is_alive(it) || self.holds_up_its_group(it))
        })
    }

    /// Whether the host's ties explain what would otherwise be its fault.
    pub(crate) fn do_ties_explain(&self, Fault { host, cause, evidence }: Fault) -> bool {
        let may_be_a_wait = matches!(cause, Cause::Hung | Cause::Stuck | Cause::TrainerFailed);
        if !(may_be_a_wait && self.is_tied_standby(host)) {
            return false;
        }
        let mut group = self.group(host).into_iter().flat_map(|it| self.speakers(it));
        let is_in_an_old_pass = |it| {
            let Activity { phase, cancelled_for, .. } = self.session(it).report.activity;
            phase == HostPhase::Compute && cancelled_for.is_some()
        };
        self.is_left_by_its_group(host)
            || match evidence {
                // A set-up that is as slow on every rank is no one rank's fault.
                Evidence::Overdue { phase: HostPhase::Init, .. } => {
                    let is_at_work = |it| {
                        let Activity { phase, waits_for, .. } = self.session(it).report.activity;
                        phase != HostPhase::Idle && waits_for.is_none()
                    };
                    self.waits_for_its_group(host) || group.all(is_at_work)
                }
                Evidence::NotAborted { .. }
                | Evidence::Overdue { phase: HostPhase::UserCode, .. } => {
                    self.waits_for_its_group(host)
                }
                _ => self.waits_for_its_group(host) && group.any(is_in_an_old_pass),
            }
    }
}
