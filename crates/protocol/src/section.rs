//! What the lead of a section tells the leader in place of its members' heartbeats.
//!
//! A *section* is the hosts whose sessions go through one host, their *lead*. The lead *covers* a member
//! that is heard on time and has nothing unusual to say: it keeps that member's heartbeats, and each of
//! its own reports stands for one. The leader hears any other member as if there were no lead.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Activity, Blocker, Digest, HostId, HostPhase, Passes, Report, Step, Vote};

/// What has changed in a section since its lead's last report. The leader reads the fields in order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SectionReport {
    /// The covered members that have come further in their step.
    pub strides: Vec<Stride>,
    /// The members that are no longer covered.
    pub released: Vec<Sighting>,
    /// The members that are covered from now on.
    pub covered: Vec<HostId>,
    /// The extremes among the covered members that are in the same condition. If any of those is
    /// overdue, then so is one of these.
    pub samples: Vec<Sighting>,
    /// Every covered member was heard within this time.
    pub longest_silence: Duration,
    /// The longest time between two heartbeats that the lead has kept, and whose they were.
    pub longest_gap: Option<(Duration, HostId)>,
}

/// What one member was doing when its lead last heard it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// The member.
    pub host: HostId,
    /// How long ago that was.
    pub silence: Duration,
    /// What it said.
    pub activity: Activity,
}

/// Members that have all reached the same point of a step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stride {
    /// That point.
    pub standing: Standing,
    /// That of the one which got there last, with the longest time that any has taken over each phase.
    pub activity: Activity,
    /// Each member, with the digest of its state if that has changed.
    pub hosts: Vec<(HostId, Option<Digest>)>,
}

/// The steps in a [`Report`], which change alike on all hosts of a group at work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The step of the host's state, and its reach.
    held: Option<(Step, Step)>,
    computed: Option<Step>,
}

impl Report {
    /// How far the host has come.
    pub fn standing(&self) -> Standing {
        Standing { held: self.holding.map(|it| (it.step, it.reach)), computed: self.computed }
    }

    /// Follows a [`Stride`], which never gives a host a state or takes one away.
    pub fn advance(&mut self, standing: Standing, activity: Activity, digest: Option<Digest>) {
        if let (Some(holding), Some((step, reach))) = (&mut self.holding, standing.held) {
            (holding.step, holding.reach) = (step, reach);
            holding.digest = digest.unwrap_or(holding.digest);
        }
        (self.computed, self.activity) = (standing.computed, activity);
    }

    /// Brings the report up to date from a vote that its host has sent after it.
    pub fn note_vote(&mut self, vote: &Vote) {
        let Activity { collectives, group_version, times, .. } = self.activity;
        let waits_for = Some(Blocker::Leader);
        let activity =
            Activity { waits_for, collectives, group_version, times, ..Activity::default() };
        let held = Some((Step(vote.step.0.saturating_sub(1)), vote.step));
        self.advance(Standing { held, computed: Some(vote.step) }, activity, Some(vote.digest));
    }

    /// Whether the leader must hear every heartbeat of this host, so that no lead may cover it.
    pub fn is_exceptional(&self) -> bool {
        let Activity { phase, cancelled_for, group_version, .. } = self.activity;
        let is_busy_spare = group_version == 0 && phase != HostPhase::Idle;
        let is_resyncing = self.holding.is_none()
            && (self.recovery_source.is_some() || self.received_permille == 1000);
        is_busy_spare
            || is_resyncing
            || cancelled_for.is_some()
            || self.trouble.is_some()
            || self.failed_loads.is_some()
            || self.passes.as_ref().is_some_and(Passes::has_failed)
            || !self.unanswered.is_empty()
            || self.deaf
            || self.leaving
            || self.restarting
    }
}
