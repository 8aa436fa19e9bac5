//! The one owner of the hosts' sessions. Other modules read them, and change them only through it.

use std::{collections::BTreeSet, ops::Index, time::Duration};

use spareline_protocol::{
    Digest, GroupId, Hello, HostId, Now, PassOutcome, Passes, PhaseProgress, Report, SectionVote,
    Slot, Step, Vote,
};

use super::{
    built::BuiltModels,
    group::GroupSummary,
    section_votes::LatestVotes,
    sections::Sections,
    sent_lanes::SentLane,
    sessions::{LinkId, Room, Session, Told},
    timing::TimingStats,
    votes::Votes,
};
use crate::{
    placement::Move,
    run_state::{Change, RunState},
};

/// A new leader waits this much longer than its heartbeat timeout, for each host in the run, before
/// it counts any host as silent.
const HELLO_TIME_PER_HOST: Duration = Duration::from_micros(50);

/// A poll of this many speakers takes about 20 ms.
const CROWD: usize = 16_384;

#[derive(Debug)]
pub(crate) struct HostTable {
    /// By [`HostId`].
    pub(super) sessions: Vec<Session>,
    pub(super) sections: Sections,
    /// By [`GroupId`].
    groups: Vec<GroupSummary>,
    votes: Votes,
    /// Those of the round before, until their times have been read.
    former_votes: Option<Votes>,
    pub(super) latest_votes: LatestVotes,
    once_signalled: BTreeSet<HostId>,
    /// By rank.
    pub sent_lanes: Vec<SentLane>,
    /// By group, the version that all of its hosts have been told of.
    pub sent_groups: Vec<u64>,
    /// The hosts that may know of a keeper for their sums, some of them twice.
    pub may_have_keeper: Vec<HostId>,
    /// When this leader took office.
    pub(super) began_at: Now,
    /// When the hosts of the previous leader have had their time to say hello.
    awaited_until: Now,
    pub timing: TimingStats,
    pub built: BuiltModels,
}

impl Index<HostId> for HostTable {
    type Output = Session;

    fn index(&self, host: HostId) -> &Session {
        &self.sessions[host.index()]
    }
}

impl HostTable {
    pub fn new(now: Now, run_state: &RunState, room: Room) -> Self {
        let hosts = run_state.assignments().hosts().len();
        let heard_at = now + HELLO_TIME_PER_HOST * hosts as u32;
        let sessions = room.into_awaited(hosts, heard_at);
        let summary = |group| GroupSummary::blank(run_state, group);
        let mut sections = Sections::default();
        sections.follow_assignments(run_state);
        Self {
            sections,
            groups: run_state.spec().group_ids().map(summary).collect(),
            sessions,
            votes: Votes::new(run_state),
            former_votes: None,
            latest_votes: LatestVotes::default(),
            once_signalled: BTreeSet::new(),
            sent_lanes: vec![SentLane::default(); run_state.spec().hosts_per_group as usize],
            sent_groups: run_state
                .spec()
                .group_ids()
                .map(|it| run_state.assignments().group_version(it))
                .collect(),
            may_have_keeper: Vec::new(),
            began_at: now,
            awaited_until: heard_at,
            timing: TimingStats::new(now, run_state.spec(), run_state.timings()),
            built: BuiltModels::default(),
        }
    }

    /// Whether this leader is new, and the leads of a large run have yet to cover their members.
    pub fn is_gathering(&self, now: Now) -> bool {
        now < self.awaited_until && self.speaker_count() > CROWD
    }

    /// How many hosts have ever joined.
    pub fn count(&self) -> usize {
        self.sessions.len()
    }

    /// The hosts that have at some time asked this leader to leave.
    pub fn once_signalled(&self) -> impl Iterator<Item = HostId> {
        self.once_signalled.iter().copied()
    }

    pub fn group(&self, group: GroupId) -> &GroupSummary {
        &self.groups[group.index()]
    }

    /// Every host of the group has now been told of its rendezvous.
    pub fn note_called(&mut self, group: GroupId) {
        self.groups[group.index()].set_called(true);
    }

    /// Those of the round in flight.
    pub fn votes(&self) -> &Votes {
        &self.votes
    }

    pub fn votes_and_timing(&mut self) -> (&Votes, &mut TimingStats) {
        (&self.votes, &mut self.timing)
    }

    pub fn told(&mut self, host: HostId) -> &mut Told {
        &mut self.sessions[host.index()].told
    }

    /// Each rule that must hold between any two events, and whether it does.
    pub fn rules(&self, run_state: &RunState) -> impl IntoIterator<Item = (bool, &'static str)> {
        let Self { sessions, groups, votes, timing, .. } = self;
        let fits = |it: GroupId| groups[it.index()].fits(run_state, it, sessions);
        [
            (sessions.len() == run_state.assignments().hosts().len(), "each host has one session"),
            (
                sessions.iter().all(|it| !it.closed || it.link.is_none()),
                "a closed host has no link",
            ),
            (run_state.spec().group_ids().all(fits), "each group's summary is up to date"),
            (
                self.sections.fits(run_state, |it| self[it].link),
                "each host speaks, or is covered by the section on its link",
            ),
            (votes.fits(run_state), "only the participants vote, and each is counted once"),
            (timing.blocking_timeout <= timing.heartbeat_timeout, "the timeouts are in order"),
        ]
    }
}

/// Connections.
impl HostTable {
    /// A new process has taken the host's name.
    pub fn begin_process(&mut self, now: Now, run_state: &RunState, host: HostId) {
        self.release(run_state, host);
        let mut session = Session::awaited(now);
        self.built.forget(host);
        if let Some(former) = self.sessions.get_mut(host.index()) {
            session.quarantine = former.quarantine;
            if former.is_restarting() {
                self.timing.restarts.push(now.saturating_sub(former.heard_at));
            }
            *former = session;
        } else {
            self.sessions.push(session);
        }
    }

    pub fn open_session(
        &mut self,
        now: Now,
        run_state: &RunState,
        host: HostId,
        link: LinkId,
        hello: Hello,
    ) {
        self.release(run_state, host);
        self.may_have_keeper.push(host);
        self.built.note(run_state, host, hello.report.built);
        let record = run_state.assignments().host(host);
        let assigned = record.slot().zip(run_state.group_version_of(host));
        let known = assigned.filter(|_| assigned == hello.assigned);
        let assignment = known.map(|(_, version)| (record.role, version));
        let session = &mut self.sessions[host.index()];
        *session = Session {
            stages: session.stages.at_hello(now, &session.report, &hello),
            staying_at: now.saturating_sub(hello.leaving_for),
            link: Some(link),
            number: hello.session,
            relayed: hello.relayed,
            last_step: hello.identity.last_step,
            start_up: hello.start_up,
            has_seen_state: session.has_seen_state || hello.report.shows_state(),
            report: hello.report,
            quarantine: session.quarantine,
            assigned_at: session.assigned_at,
            told: Told { assignment, lane: hello.lane_version, ..Told::default() },
            ..Session::awaited(now)
        };
        if let Some(slot) = record.slot() {
            self.groups[slot.group.index()].set_called(false);
            self.sent_lanes[slot.rank.index()].sum_sources = None;
        }
        self.summarize(run_state, host);
    }

    /// The host has no link any more. `is_dead` says whether its process has most likely ended.
    pub fn disconnect(&mut self, run_state: &RunState, host: HostId, is_dead: bool) {
        self.release(run_state, host);
        let session = &mut self.sessions[host.index()];
        (session.link, session.closed) = (None, is_dead);
    }
}

/// What hosts say.
impl HostTable {
    pub fn note_heartbeat(
        &mut self,
        now: Now,
        run_state: &RunState,
        host: HostId,
        progress: PhaseProgress,
    ) {
        self.sessions[host.index()].report.activity.update(progress);
        self.note_heard(now, run_state, host);
    }

    /// Returns whether the report calls for a decision at once.
    pub fn note_report(
        &mut self,
        now: Now,
        run_state: &RunState,
        host: HostId,
        report: Report,
    ) -> bool {
        // Its lead has done likewise. Any other news may set the host apart from those sampled for it.
        match report.is_exceptional() {
            true => self.release(run_state, host),
            false => self.sections.add_rare_sample(run_state, host),
        }
        if report.built != self.sessions[host.index()].report.built {
            self.built.note(run_state, host, report.built);
        }
        let session = &mut self.sessions[host.index()];
        let Report { computed, ready_for, .. } = session.report;
        // The review of a failed pass or of a check needs no vote, so it must not wait for one.
        let awaits_review = report.passes != session.report.passes
            && report.passes.as_ref().is_some_and(|it| it.has_failed() || !it.checks.is_empty());
        if report.computed > computed || report.ready_for > ready_for || awaits_review {
            session.finished_at = now;
        }
        if report.trouble != session.report.trouble {
            session.troubled_at = now;
        }
        let awaits = |it: &Report| it.follow_up.and_then(|it| it.awaits);
        let hook = |it: &Report| it.follow_up.and_then(|it| it.hook);
        let has_hook_news = hook(&report).is_some() && hook(&report) != hook(&session.report);
        let is_urgent = awaits_review
            || has_hook_news
            || awaits(&report) > awaits(&session.report)
            || report.trouble != session.report.trouble
            || report.reception != session.report.reception && self.votes.is_complete();
        session.rejoin.note(now, &session.report, &report);
        session.stages.note(now, &session.report, &report);
        session.has_seen_state |= report.shows_state();
        session.report = report;
        self.summarize(run_state, host);
        self.note_heard(now, run_state, host);
        is_urgent
    }

    /// Call this once the session has the host's latest report.
    fn note_heard(&mut self, now: Now, run_state: &RunState, host: HostId) {
        let gap = self.silent_for(now, host);
        if let Some(slot) = run_state.assignments().host(host).slot() {
            self.timing.record_gap(slot.group, gap);
        }
        let was_silent = gap > self.timing.heartbeat_timeout;
        let session = &mut self.sessions[host.index()];
        if was_silent {
            session.returned_at = now;
        }
        session.heard_at = now;
        if !session.report.leaving {
            session.staying_at = now;
        }
        if !session.report.deaf {
            session.hearing_at = now;
        }
    }

    /// Counts a participant's vote for the round in flight.
    pub fn note_vote(
        &mut self,
        now: Now,
        run_state: &RunState,
        host: HostId,
        slot: Slot,
        vote: Vote,
    ) {
        // The vote is newer than the host's last report, so the report is brought up to date from
        // it.
        if self.sessions[host.index()].report.computed != Some(vote.step) {
            self.sessions[host.index()].finished_at = now;
        }
        let pass_id = run_state.pass_id(host);
        let report = &mut self.sessions[host.index()].report;
        if let (Some(id), Some(summary)) = (pass_id, vote.summary)
            && report.passes.as_ref().is_none_or(|it| it.id != id)
        {
            let own = vec![(slot.group, PassOutcome::Finite(summary))];
            report.passes = Some(Passes { id, own, ..Passes::default() });
        }
        report.note_vote(&vote);
        self.groups[slot.group.index()].note_report(slot, &self.sessions[host.index()]);
        self.votes.record(slot, vote);
        self.note_if_complete(now);
    }

    /// Counts a lead's vote for the round in flight.
    pub fn note_section_vote(&mut self, now: Now, run_state: &RunState, vote: SectionVote) {
        let SectionVote { first, ranks, tally, .. } = vote;
        if self.votes.record_section(vote) {
            self.latest_votes.note(now, run_state, first, ranks, tally.later_sums);
            let id = run_state.assignments().holder(first).and_then(|it| run_state.pass_id(it));
            self.groups[first.group.index()]
                .set_total(id.zip(self.votes.pass(first.group).cloned()));
            self.note_if_complete(now);
        }
    }

    fn note_if_complete(&mut self, now: Now) {
        if self.votes.is_complete() {
            self.votes.completed_at.get_or_insert(now);
        }
    }

    /// Call this before moves are proposed. A section's vote is kept by slot, so a host that leaves its
    /// slot would seem to lack that step's sum, and could be dismissed with the last copy of it.
    pub fn keep_votes(&mut self, now: Now, run_state: &RunState, moves: &[Move]) {
        let holders = moves.iter().filter_map(|to| run_state.assignments().holder(to.slot));
        for host in holders.chain(moves.iter().map(|to| to.host)) {
            if let Some(held) = self.view(now, run_state).holding(host) {
                self.sessions[host.index()].report.holding = Some(held);
            }
        }
    }

    fn summarize(&mut self, run_state: &RunState, host: HostId) {
        self.once_signalled.extend(self[host].report.leaving.then_some(host));
        if let Some(slot) = run_state.assignments().host(host).slot() {
            self.groups[slot.group.index()].note_report(slot, &self.sessions[host.index()]);
        }
    }
}

/// What the log says.
impl HostTable {
    pub fn on_change(&mut self, now: Now, change: &Change) {
        match *change {
            Change::Restore { .. } | Change::SkippedAbandonedSteps { .. } => {
                self.timing.begin_step(now);
                self.groups.iter_mut().for_each(|it| it.set_total(None));
                self.sessions.iter_mut().for_each(|session| session.watched_since = now);
            }
            Change::Assigned { host, .. } | Change::Replacement { host, .. } => {
                let session = &mut self.sessions[host.index()];
                (session.assigned_at, session.watched_since) = (now, now);
            }
            _ => {}
        }
    }

    /// Sums up anew the groups that an entry has changed. Call this once each new host has a session.
    pub fn follow_assignments(&mut self, run_state: &RunState) {
        self.sections.follow_assignments(run_state);
        self.groups.truncate(run_state.spec().groups as usize);
        for group in run_state.spec().group_ids() {
            let summary = || GroupSummary::of(run_state, group, &self.sessions);
            match self.groups.get_mut(group.index()) {
                Some(it) if it.version() == run_state.assignments().group_version(group) => {}
                Some(it) => *it = summary(),
                None => self.groups.push(summary()),
            }
        }
    }

    pub fn begin_round(&mut self, run_state: &RunState) {
        self.former_votes = Some(std::mem::replace(&mut self.votes, Votes::new(run_state)));
    }

    pub fn take_former_votes(&mut self) -> Option<Votes> {
        self.former_votes.take()
    }

    pub fn note_relief(&mut self, now: Now, host: HostId) {
        self.sessions[host.index()].relieved_at = now;
    }

    pub fn note_died_signalled(&mut self, host: HostId) {
        self.sessions[host.index()].has_died_signalled = true;
    }

    pub fn quarantine(&mut self, now: Now, host: HostId, steps: u32) {
        self.sessions[host.index()].quarantine = (now, steps);
    }

    /// Forgets the host's state if it is this one, and returns whether it was.
    pub fn discard_state(&mut self, host: HostId, step: Step, digest: Digest) -> bool {
        let holding = &mut self.sessions[host.index()].report.holding;
        holding.take_if(|it| (it.step, it.digest) == (step, digest)).is_some()
    }
}

#[cfg(test)]
impl HostTable {
    pub fn sessions_mut(&mut self) -> &mut Vec<Session> {
        &mut self.sessions
    }
}

#[cfg(test)]
impl std::ops::IndexMut<HostId> for HostTable {
    fn index_mut(&mut self, host: HostId) -> &mut Session {
        self.once_signalled.insert(host);
        &mut self.sessions[host.index()]
    }
}
