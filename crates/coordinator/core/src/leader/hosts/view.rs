//! The questions that the leader's parts ask about hosts.

use std::time::Duration;

use spareline_protocol::{
    Activity, Blocker, Check, GroupId, GroupSet, Holding, HostId, HostPhase, NeedsGroup, Now,
    Passes, Rank, Report, Slot, Step, Ties, Timeouts, TroubleKind,
};

use super::{
    group::GroupSummary,
    section_votes::Voted,
    sessions::{Presence, Session},
    table::HostTable,
    timing::TimingStats,
    votes::Votes,
};
use crate::{
    placement::Move,
    run_state::{Cause, Role, RunState},
};

/// The run state and the hosts' sessions at one instant. The leader makes every decision about
/// hosts from this.
#[derive(Clone, Copy)]
pub struct View<'a> {
    /// The leader's time, which leaves out its own stalls.
    pub now: Now,
    /// The state after the last applied entry.
    pub run_state: &'a RunState,
    pub(super) hosts: &'a HostTable,
    /// A host that sends no heartbeat for this long counts as silent.
    pub heartbeat_timeout: Duration,
}

impl HostTable {
    pub fn view<'a>(&'a self, now: Now, run_state: &'a RunState) -> View<'a> {
        View { now, run_state, hosts: self, heartbeat_timeout: self.timing.heartbeat_timeout }
    }
}

impl<'a> View<'a> {
    /// What the leader knows about the host's process.
    pub fn session(&self, host: HostId) -> &'a Session {
        &self.hosts[host]
    }

    pub(crate) fn timing(&self) -> &'a TimingStats {
        &self.hosts.timing
    }

    pub(crate) fn summary(&self, group: GroupId) -> &'a GroupSummary {
        self.hosts.group(group)
    }

    pub(crate) fn votes(&self) -> &'a Votes {
        self.hosts.votes()
    }

    /// The number of parameters in a checkpoint.
    pub(crate) fn parameters(&self) -> u64 {
        self.hosts.built.parameters(self.run_state)
    }

    pub(crate) fn timeouts(&self) -> &'a Timeouts {
        &self.run_state.spec().timeouts
    }

    /// Whether no group is working on a step.
    pub(crate) fn is_paused(&self) -> bool {
        !self.run_state.phase().is_working()
    }

    /// The extra time for the first step of a run, in which hosts also open all of their
    /// connections.
    pub(crate) fn start_up_allowance(&self) -> Duration {
        self.timeouts().first_step * (self.run_state.committed().0 == 0).into()
    }

    /// Whether the round in flight has already lasted as long as several steps.
    pub(crate) fn is_long_overdue(&self) -> bool {
        let run_state = self.run_state;
        let passes = run_state.stand_ins().iter().map(|it| run_state.parts_of(it.by).count());
        let steps = 1 + passes.max().unwrap_or(1) as u32;
        let allowed = self.timing().step.get() * steps + self.heartbeat_timeout * 4;
        !self.is_paused() && !self.is_paced() && self.now > self.timing().round_began_at + allowed
    }

    /// Whether the round has all its votes, and its commit is put off for a returning group.
    pub fn is_paced(&self) -> bool {
        !self.timing().paced.is_zero() && self.votes().is_complete()
    }

    /// The group in which the host holds a slot.
    pub(crate) fn group(&self, host: HostId) -> Option<GroupId> {
        self.run_state.assignments().host(host).slot().map(|slot| slot.group)
    }

    pub(crate) fn participates(&self, host: HostId) -> bool {
        self.group(host).is_some_and(|group| self.run_state.participants().contains(group))
    }

    /// How often the host has been blamed recently.
    pub(crate) fn failures(&self, host: HostId) -> u32 {
        self.run_state.assignments().host(host).failure_count
    }

    /// What the host is doing. It counts as idle until it has heard of its group's latest change.
    pub(crate) fn activity(&self, host: HostId) -> Activity {
        let mut activity = self.session(host).report.activity;
        if self.unreported_vote(host).is_some() {
            let Activity { collectives, group_version, times, .. } = activity;
            let waits_for = Some(Blocker::Leader);
            activity =
                Activity { waits_for, collectives, group_version, times, ..Activity::default() };
        }
        let version = self.run_state.group_version_of(host).unwrap_or_default();
        if activity.group_version == version { activity } else { Activity::default() }
    }

    /// Whether the host has formed a process group with the present hosts of its group.
    pub(crate) fn has_met(&self, host: HostId) -> bool {
        self.session(host).report.ready_for == self.run_state.group_version_of(host)
    }

    pub(crate) fn needs_group(&self, host: HostId) -> NeedsGroup {
        match self.session(host).report.built {
            Some(built) => built.needs_group,
            None if self.ties(host) == Ties::Loose => NeedsGroup::ToCompute,
            None => NeedsGroup::ToBuild,
        }
    }

    /// Whether the host could get ready for the slot without its group. The slot's holder may not
    /// have told this leader yet, so the host's own report counts too.
    pub(crate) fn can_prepare_alone(&self, to: &Move) -> bool {
        let mut hosts = self.run_state.assignments().holder(to.slot).into_iter().chain([to.host]);
        hosts.all(|host| self.needs_group(host) == NeedsGroup::ToCompute)
    }

    pub(crate) fn is_in_rendezvous(&self, host: HostId) -> bool {
        let Activity { phase, cancelled_for, .. } = self.activity(host);
        phase == HostPhase::Rendezvous && cancelled_for.is_none()
    }

    /// The error that the host reports, unless the leader has already responded to it.
    pub(crate) fn trouble(&self, host: HostId) -> Option<&'a TroubleKind> {
        let trouble = self.session(host).report.trouble.as_ref()?;
        let version = self.run_state.assignments().group_version(self.group(host)?);
        let is_open = match trouble.kind {
            TroubleKind::Unreachable { .. } | TroubleKind::Overflow => {
                trouble.generation == self.run_state.generation()
            }
            _ => trouble.group_version == version,
        };
        is_open.then_some(&trouble.kind)
    }

    /// Whether the host has its gradient for the step in flight. On trial, that is the one of its check.
    pub(crate) fn has_gradient(&self, host: HostId) -> bool {
        let Report { restore, computed, .. } = self.session(host).report;
        let is_done =
            |it: &Check| self.passes(host).is_some_and(|p| p.check_outcome(it.of).is_some());
        let mut checks =
            self.run_state.reviews().checks.iter().filter(|it| Some(it.by) == self.group(host));
        // The report may be from before the host was given a further part.
        let has_pass = |of| self.passes(host).is_some_and(|it| it.own_outcome(of).is_some());
        let stand_ins = self.run_state.stand_ins().iter();
        restore == self.run_state.restore()
            && stand_ins.filter(|it| Some(it.by) == self.group(host)).all(|it| has_pass(it.of))
            && self.unreported_vote(host).map(|it| it.step).max(computed)
                == Some(self.run_state.position().next())
            && (!self.is_on_trial(host) || checks.all(is_done))
    }

    pub(crate) fn is_on_trial(&self, host: HostId) -> bool {
        let on_trial = &self.run_state.reviews().on_trial;
        !on_trial.is_empty() && self.group(host).is_some_and(|it| on_trial.contains(it))
    }

    /// What has come of the host's passes in the step in flight.
    pub(crate) fn passes(&self, host: HostId) -> Option<&'a Passes> {
        self.session(host)
            .report
            .passes
            .as_ref()
            .filter(|it| Some(it.id) == self.run_state.pass_id(host))
    }

    pub(crate) fn has_gradients(&self, group: GroupId) -> bool {
        self.is_every_rank(group, |host| self.has_gradient(host))
    }

    /// Whether the group's speakers have their gradients. This can be true a heartbeat before
    /// [`Self::has_gradients`] is.
    pub(crate) fn has_finished(&self, group: GroupId) -> bool {
        self.speakers(group).all(|host| self.has_gradient(host))
    }

    /// Whether each slot of the group has a host that passes the test.
    pub(crate) fn is_every_rank(&self, group: GroupId, test: impl Fn(HostId) -> bool) -> bool {
        self.run_state.assignments().members(group).iter().all(|host| host.is_some_and(&test))
    }

    /// Whether the leader is hearing from the host.
    pub fn presence(&self, host: HostId) -> Presence {
        let session = self.session(host);
        if session.closed {
            Presence::Closed
        } else if self.silent_for(host) > self.heartbeat_timeout && !self.may_have_stalled(host) {
            Presence::Silent
        } else if session.link.is_none() {
            Presence::Awaited
        } else {
            Presence::Alive
        }
    }

    /// Whether the leader still expects this silent host to come back to its slot.
    fn may_have_stalled(&self, host: HostId) -> bool {
        let record = self.run_state.assignments().host(host);
        self.silent_for(host) <= self.timing().patience
            && record.slot().is_some()
            && record.blamed != Some(Cause::Silent)
    }

    /// Whether the host's relay, on another machine, is silent or hears nothing. The host is then most
    /// likely healthy, and needs time to notice and to connect directly.
    pub(crate) fn is_muted(&self, host: HostId) -> bool {
        let assignments = self.run_state.assignments();
        let relay = self.session(host).relayed.then(|| self.run_state.relay_of(host)).flatten();
        relay.is_some_and(|relay| {
            assignments.host(relay).machine != assignments.host(host).machine
                && (self.has_missed_a_heartbeat(relay)
                    || self.session(relay).report.deaf
                    || self.may_be_deaf(relay, host))
        })
    }

    fn has_missed_a_heartbeat(&self, host: HostId) -> bool {
        self.silent_for(host) > self.run_state.spec().heartbeat() * 3 / 2
    }

    /// Whether the relay has just stopped hearing both this member and one on a third machine. It needs a
    /// heartbeat timeout to notice that it hears nothing.
    fn may_be_deaf(&self, relay: HostId, member: HostId) -> bool {
        let machine = |host| self.run_state.assignments().host(host).machine;
        let mut group = self.group(relay).into_iter().flat_map(|it| self.members(it));
        self.silent_for(member) < self.heartbeat_timeout * 2
            && group.any(|it| {
                ![machine(relay), machine(member)].contains(&machine(it))
                    && self.session(it).link == self.session(relay).link
                    && self.has_missed_a_heartbeat(it)
            })
    }

    /// Whether the host's session goes through a relay that has been replaced since. If that one hears
    /// nothing, it cannot tell the host so.
    pub(crate) fn is_behind_former_relay(&self, host: HostId) -> bool {
        let Session { relayed, link, .. } = *self.session(host);
        relayed
            && link.is_some()
            && self.run_state.relay_of(host).is_none_or(|relay| self.session(relay).link != link)
    }

    /// Whether the host has a session, and its heartbeats arrive or are still waited for.
    pub fn is_alive(&self, host: HostId) -> bool {
        self.presence(host) == Presence::Alive
    }

    /// Whether the host is alive, and not only waited for in the hope that it is.
    pub(crate) fn is_heard(&self, host: HostId) -> bool {
        self.is_alive(host) && self.silent_for(host) <= self.heartbeat_timeout
    }

    /// The state that the host last reported, unless a restore has made it invalid.
    pub fn holding(&self, host: HostId) -> Option<Holding> {
        let report = &self.session(host).report;
        let held = report.holding.filter(|_| report.restore == self.run_state.restore())?;
        Some(Holding {
            reach: held.reach.max(self.unreported_vote(host).map_or(Step(0), |it| it.reach)),
            ..held
        })
    }

    /// A vote that is newer than the host's session.
    fn unreported_vote(&self, host: HostId) -> Option<Voted> {
        self.hosts.latest_votes.of(self.run_state, host, self.heard_at(host))
    }

    /// The host's state, if it is of the rank that the host holds or is taking over.
    pub fn assigned_holding(&self, host: HostId) -> Option<Holding> {
        let slot = self.run_state.assignments().host(host).role.target_slot()?;
        self.holding(host).filter(|holding| holding.rank == slot.rank)
    }

    /// Whether the host holds or is taking over a slot, and has that rank's current state or can
    /// reach it without help.
    pub fn has_copy(&self, host: HostId) -> bool {
        self.run_state.assignments().host(host).role.target_slot().is_some()
            && self.copy(host).is_some()
    }

    /// Whether the host has its slot's state after the run's latest step.
    pub fn is_current(&self, host: HostId) -> bool {
        self.assigned_holding(host).is_some_and(|holding| holding.step == self.run_state.position())
    }

    /// Whether a participant runs the script's code before it applies the latest step, as a new main
    /// group does to repeat an evaluation. It cannot hand its state to another host until then.
    pub(crate) fn puts_off_an_update(&self) -> bool {
        // An earlier report may be from before the commit.
        let since = self.timing().step_began_at + self.heartbeat_timeout;
        self.now > since
            && self.working_speakers().any(|(_, host)| {
                let session = self.session(host);
                session.report.activity.phase == HostPhase::UserCode
                    && self.heard_at(host) > since
                    && !self.is_current(host)
            })
    }

    /// Whether the host is being drained, or has asked to leave. Its own request counts only after
    /// three heartbeats. If a scheduler is stopping the whole job, the other hosts have asked by
    /// then too, and a new leader has heard them.
    pub(crate) fn is_leaving(&self, host: HostId) -> bool {
        let session = self.session(host);
        let asked_at = session.staying_at.max(self.hosts.began_at);
        let is_settled = || self.now > asked_at + self.run_state.spec().heartbeat() * 3;
        session.report.leaving && is_settled() || self.run_state.assignments().host(host).draining
    }

    /// The hosts whose latest reports ask to leave.
    pub(crate) fn signalled(self) -> impl Iterator<Item = HostId> + use<'a> {
        self.hosts.once_signalled().filter(move |&host| self.session(host).report.leaving)
    }

    pub(crate) fn is_asked_to_stop(&self) -> bool {
        self.run_state.hold().is_some_and(|hold| hold.then_stop)
    }

    /// Whether a stop has only a scheduler's grace period. The signals may follow an operator's stop.
    pub(crate) fn is_job_ending(&self) -> bool {
        let mut live = self.all_speakers().filter(|&it| self.is_alive(it)).peekable();
        self.run_state.is_job_ending()
            || live.peek().is_some() && live.all(|it| self.session(it).report.leaving)
    }

    pub(crate) fn is_dismissed(&self, host: HostId) -> bool {
        self.run_state.assignments().host(host).role == Role::Dismissed
    }

    /// When the host's quarantine ends. This uses the current step time, because the fault may have
    /// distorted the step time at the moment of the failure.
    pub(crate) fn quarantined_until(&self, host: HostId) -> Now {
        let (since, steps) = self.session(host).quarantine;
        let steps = if self.run_state.assignments().host(host).is_excused { 0 } else { steps };
        since + self.timing().step.get().max(self.timeouts().quarantine_min) * steps
    }

    /// Whether the host is in quarantine. A paused run needs every host, so it has none.
    pub fn is_quarantined(&self, host: HostId) -> bool {
        (self.now < self.quarantined_until(host) || self.sits_out(host)) && !self.is_paused()
    }

    /// Whether the host could compute the next step. It needs the current state, so that no stale
    /// gradient ever enters a sum.
    pub fn is_able(&self, host: HostId) -> bool {
        let report = &self.session(host).report;
        self.is_alive(host)
            && self.is_current(host)
            && self.has_met(host)
            && report.activity.cancelled_for.is_none_or(|time| time <= self.heartbeat_timeout)
            && !report.deaf
    }

    pub(crate) fn is_ready(&self, host: HostId) -> bool {
        self.is_able(host) && !self.is_quarantined(host)
    }

    /// The groups that do not take part in the step in flight.
    pub(crate) fn absent_groups(&self) -> impl Iterator<Item = GroupId> + Clone + use<'a> {
        let run_state = self.run_state;
        run_state.spec().group_ids().filter(|&group| !run_state.participants().contains(group))
    }

    /// The hosts that follow the run without taking part: standbys and replacements.
    pub(crate) fn followers(self) -> impl Iterator<Item = HostId> + use<'a> {
        let standbys = self.absent_groups().flat_map(move |group| self.members(group));
        standbys.chain(self.run_state.assignments().replacements().values().copied())
    }

    /// The absent groups that could work now, even if they are in quarantine.
    pub(crate) fn able_standbys(self) -> impl Iterator<Item = GroupId> + use<'a> {
        self.absent_groups().filter(move |&it| self.is_every_rank(it, |h| self.is_able(h)))
    }

    /// Whether every rank of the group could compute the next step now, and none is in quarantine.
    pub fn is_group_ready(&self, group: GroupId) -> bool {
        self.is_every_rank(group, |host| self.is_ready(host))
    }

    pub(crate) fn members(&self, group: GroupId) -> impl Iterator<Item = HostId> + Clone + use<'a> {
        self.run_state.assignments().members(group).iter().flatten().copied()
    }

    /// Every host among the participants, with its group.
    pub(crate) fn workers(&self) -> impl Iterator<Item = (GroupId, HostId)> + use<'a> {
        let view = *self;
        let members = move |group| view.members(group).map(move |host| (group, host));
        self.run_state.participants().iter().flat_map(members)
    }

    /// The hosts among the participants that have this rank.
    pub(crate) fn working_lane(&self, rank: Rank) -> impl Iterator<Item = HostId> + use<'a> {
        let (groups, assignments) = (self.run_state.participants(), self.run_state.assignments());
        groups.iter().filter_map(move |group| assignments.holder(Slot { group, rank }))
    }

    /// The groups among the participants with a host that has been silent for longer than this.
    pub(crate) fn quiet_groups(&self, silence: Duration) -> GroupSet {
        let is_quiet = |host| self.silent_for(host) > silence;
        self.working_speakers()
            .filter(|&(_, host)| is_quiet(host))
            .map(|(group, _)| group)
            .collect()
    }

    pub(crate) fn quorum(&self) -> usize {
        let is_one_enough = self.run_state.needs_only_epilogue();
        if is_one_enough { 1 } else { self.run_state.spec().min_groups as usize }
    }

    /// Whether enough hosts are alive for a quorum of groups, whichever slots they have now.
    pub(crate) fn has_hosts_for_quorum(&self) -> bool {
        self.alive_hosts() >= self.quorum() * self.run_state.spec().hosts_per_group as usize
    }

    pub(crate) fn alive_hosts(&self) -> usize {
        self.hosts.count() - self.absent_hosts().count()
    }
}
