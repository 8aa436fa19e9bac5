//! One member of a section: what it has said, and how much of that the leader knows.

use std::time::Duration;

use spareline_protocol::{
    Activity, Blocker, FollowUp, Hello, HostId, HostPhase, Notice, Now, Passes, Report, Request,
    RestoreId, Sighting, Standing, Step, Stride,
};

/// All that the leader's deadlines ask of a covered host, apart from its clocks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Condition {
    standing: Standing,
    phase: HostPhase,
    waits_for: Option<Blocker>,
    is_at_work: bool,
    group_version: u64,
    restore: RestoreId,
    ready_for: Option<u64>,
    follow_up: Option<FollowUp>,
    checks: usize,
}

#[derive(Debug, Default)]
pub(super) struct Member {
    pub session: u64,
    /// Its number, once the leader has welcomed this session.
    pub host: Option<HostId>,
    heard_at: Now,

    latest: Report,
    /// What the leader has of it.
    told: Report,
    /// Whether the leader lacks something that the member's next short heartbeat builds on.
    is_leader_behind: bool,
    is_covered: bool,
    voted_in: Option<Step>,
    /// A vote also tells the leader of a pass, which the report before it would take back.
    has_voted_since_report: bool,
    /// Whether the leader may have gone beyond `told` by a vote. It does not say if it has counted one.
    has_voted_since_told: bool,
}

impl Member {
    pub fn new(now: Now, hello: &Hello) -> Self {
        let (latest, told) = (hello.report.clone(), hello.report.clone());
        Self { session: hello.session, heard_at: now, latest, told, ..Self::default() }
    }

    /// Its number, if it is covered.
    pub fn covered(&self) -> Option<HostId> {
        self.host.filter(|_| self.is_covered)
    }

    pub fn silence(&self, now: Now) -> Duration {
        now.saturating_sub(self.heard_at)
    }

    pub fn on_notice(&mut self, now: Now, notice: &Notice) {
        match *notice {
            Notice::Welcome { session, host, .. } if session == self.session => {
                (self.host, self.heard_at) = (Some(host), now)
            }
            // The leader has forgotten that state, so whichever the member reports next is news.
            Notice::Discard { .. } => self.told.holding = None,
            _ => {}
        }
    }

    pub fn filter(
        &mut self,
        now: Now,
        request: Request,
        passes_wanted: Option<Step>,
    ) -> Option<Request> {
        match request {
            Request::Report(report) if self.host.is_some() => {
                (self.heard_at, self.latest) = (now, *report);
                self.has_voted_since_report = false;
                self.is_covered &= !self.latest.is_exceptional();
                self.is_leader_behind = true;
                let is_wanted = passes_wanted.is_some_and(|it| self.has_untold_passes(it));
                (!self.is_covered || is_wanted || self.has_news()).then(|| self.tell_all())
            }
            Request::Heartbeat(progress) if self.host.is_some() => {
                self.heard_at = now;
                self.latest.activity.update(progress);
                self.is_leader_behind |= self.is_covered;
                self.is_covered &= !self.latest.is_exceptional();
                match (self.is_covered, self.is_leader_behind) {
                    (true, _) => None,
                    (false, true) => Some(self.tell_all()),
                    (false, false) => {
                        self.told.activity.update(progress);
                        Some(request)
                    }
                }
            }
            Request::Vote(ref vote) => {
                self.latest.note_vote(vote);
                (self.voted_in, self.has_voted_since_report) = (Some(vote.step), true);
                self.has_voted_since_told = true;
                Some(request)
            }
            _ => Some(request),
        }
    }

    fn tell_all(&mut self) -> Request {
        self.told.clone_from(&self.latest);
        (self.is_leader_behind, self.has_voted_since_told) = (false, false);
        Request::Report(Box::new(self.latest.clone()))
    }

    /// Whether the latest report says more than a [`Stride`] and the member's vote will.
    fn has_news(&self) -> bool {
        let Self { latest, told, .. } = self;
        // A commit may be waiting for a standby to catch up.
        let is_standby = latest.holding != told.holding
            && latest.holding.is_some_and(|it| Some(it.step) > self.voted_in);
        let Activity { group_version, is_at_work, .. } = told.activity;
        let activity = Activity { group_version, is_at_work, ..latest.activity };
        let mut foreseen = told.clone();
        foreseen.advance(latest.standing(), activity, latest.holding.map(|it| it.digest));
        if [latest, told].iter().all(|it| it.passes.as_ref().is_none_or(is_ordinary)) {
            foreseen.passes.clone_from(&latest.passes);
        }
        is_standby || foreseen != *latest
    }

    fn has_untold_passes(&self, step: Step) -> bool {
        let passes = &self.latest.passes;
        passes.as_ref().is_some_and(|it| it.id.step == step) && *passes != self.told.passes
    }

    pub fn kept_passes(&mut self, step: Step) -> Option<Request> {
        (self.may_repeat_report() && self.has_untold_passes(step)).then(|| self.tell_all())
    }

    pub fn last_words(&mut self) -> Option<Request> {
        self.may_repeat_report().then(|| self.tell_all())
    }

    /// The leader takes a report for a sign of life, and for newer than any vote.
    fn may_repeat_report(&self) -> bool {
        self.is_covered && !self.has_voted_since_report
    }

    pub fn condition(&self) -> Condition {
        let Report { restore, ready_for, follow_up, activity, ref passes, .. } = self.latest;
        Condition {
            standing: self.latest.standing(),
            phase: activity.phase,
            waits_for: activity.waits_for,
            is_at_work: activity.is_at_work,
            group_version: activity.group_version,
            restore,
            ready_for,
            follow_up,
            checks: passes.as_ref().map_or(0, |it| it.checks.len()),
        }
    }

    /// Adds the member to the stride of its condition, if it has come further than the leader knows.
    pub fn add_progress(&mut self, stride: &mut Option<Stride>) {
        let point = |it: &Report| (it.holding, it.computed, it.activity.phase);
        let has_moved = self.has_voted_since_told || point(&self.latest) != point(&self.told);
        let Some(host) = self.covered().filter(|_| has_moved) else { return };
        let (standing, activity) = (self.latest.standing(), self.latest.activity);
        let [digest, told] = [&self.latest, &self.told].map(|it| it.holding.map(|it| it.digest));
        let digest = digest.filter(|_| digest != told);
        self.told.advance(standing, activity, digest);
        (self.is_leader_behind, self.has_voted_since_told) = (true, false);

        let stride = stride.get_or_insert(Stride { standing, activity, hosts: Vec::new() });
        let times = stride.activity.times.longest(activity.times);
        let last = std::cmp::min_by_key(stride.activity, activity, |it| it.elapsed);
        stride.activity = Activity { times, ..last };
        stride.hosts.push((host, digest));
    }

    /// Covers the member if it may be, and returns its number if that is new.
    pub fn cover(&mut self) -> Option<HostId> {
        let is_new = !self.is_covered && self.host.is_some() && !self.latest.is_exceptional();
        self.is_covered |= is_new;
        self.host.filter(|_| is_new)
    }

    pub fn release(&mut self, now: Now) -> Option<Sighting> {
        let sighting = self.sighting(now);
        self.is_covered = false;
        sighting
    }

    /// `None` unless it is covered.
    pub fn sighting(&self, now: Now) -> Option<Sighting> {
        let (silence, activity) = (self.silence(now), self.latest.activity);
        self.covered().map(|host| Sighting { host, silence, activity })
    }
}

/// Whether a vote would say all of this that a step without a review needs.
fn is_ordinary(passes: &Passes) -> bool {
    let Passes { id: _, losses: _, own, checks, awaiting_data, past_end: _, at_end: _ } = passes;
    own.len() == 1
        && !passes.has_failed()
        && checks.is_empty()
        && awaiting_data.is_empty()
        && !passes.has_met_end()
}
