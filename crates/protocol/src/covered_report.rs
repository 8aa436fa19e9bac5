//! How a lead and the leader keep a covered host's report up to date.

use crate::{Activity, Blocker, Digest, HostPhase, Passes, Report, Standing, Step, Vote};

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
        let held = Some((Step(vote.step.0.saturating_sub(1)), vote.reach()));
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
            || self.ties == crate::Ties::Broken
    }
}
