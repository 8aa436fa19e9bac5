//! Decides how a pause ends: with the groups that are ready, or by restoring a checkpoint. `restores`
//! goes on from there.

use std::{cell::LazyCell, collections::BTreeSet, ops::Range, time::Duration};

use spareline_protocol::{Activity, GroupSet, HostId, HostPhase, Now, Rank, Refusal, Timeouts};

use super::impasse_wait;
use crate::{
    leader::{Presence, Session, View, faults::detector::check_last_copy},
    run_state::{Cause, RunState},
};

#[derive(Debug)]
pub(crate) struct Pause {
    /// When a host last joined, or the number of ready groups last grew.
    arrival_at: Now,
    /// How long the first host took to come, since the election or since the run last ended.
    start_up: Option<Duration>,
    ready_count: usize,
    /// Since when some rank has had no live copy of its state.
    lost_since: Option<Now>,
    /// The period in which further silent hosts are expected back, from the first that returned to
    /// a paused run. TCP backs off during an outage, so hosts return seconds apart.
    returns: Option<Range<Now>>,
}

impl Pause {
    pub fn new(now: Now, run_state: &RunState) -> Self {
        // A leader that is elected in a paused run expects returns, because the end of an outage
        // may have caused its election.
        let is_paused = !run_state.phase().is_working() && !run_state.is_starting_up();
        let returns = is_paused.then(|| now..now + Timeouts::OUTAGE_RETURN);
        Self { arrival_at: now, start_up: None, ready_count: 0, lost_since: None, returns }
    }

    /// Records that a silent host has spoken again while the run is paused.
    pub fn note_return(&mut self, now: Now) {
        let earlier = self.returns.take().filter(|it| now < it.end + Timeouts::OUTAGE_RETURN);
        let start = earlier.map_or(now, |it| it.start);
        let end = (now + Timeouts::OUTAGE_RETURN).min(start + Timeouts::OUTAGE_RETURN_MAX);
        self.returns = Some(start..end);
    }

    pub fn note_arrival(&mut self, now: Now) {
        self.start_up.get_or_insert(now.saturating_sub(self.arrival_at));
        self.arrival_at = now;
    }

    /// Records how a paused run is doing. The queries below depend on this having been called.
    pub fn observe(&mut self, view: View) {
        if !view.is_paused() {
            self.lost_since = None;
            return;
        }
        let ready_count = seem_ready(view);
        if ready_count > std::mem::replace(&mut self.ready_count, ready_count) {
            self.arrival_at = view.now;
        }
        // A live host must first notice that its leader is gone, and its next dial may be backed off.
        let is_quiet =
            view.now > self.arrival_at + view.heartbeat_timeout + Timeouts::OUTAGE_RETURN;
        let is_lost = !view.run_state.is_loading()
            && (lost_lane(view).is_some() || is_quiet && is_blackout(view));
        self.lost_since = is_lost.then(|| self.lost_since.unwrap_or(view.now));
    }

    /// Whether an outage is ending, so that the hosts that are still silent are expected back soon.
    pub fn expects_returns(&self, now: Now) -> bool {
        self.returns.as_ref().is_some_and(|returns| returns.contains(&now))
    }

    /// How long to wait for further hosts at the start. Hosts that are slow to start, as when they
    /// import PyTorch, also arrive further apart.
    fn start_wait(&self) -> Duration {
        (self.start_up.unwrap_or_default() * 3).max(Timeouts::START_MIN).min(Timeouts::START_MAX)
    }

    /// Whether a run that is being started should wait for more hosts before it fills empty slots.
    pub fn is_starting_up(&self, view: View) -> bool {
        view.run_state.is_starting_up()
            && (self.has_arrivals(view.now) || !view.has_hosts_for_quorum())
    }

    pub fn has_arrivals(&self, now: Now) -> bool {
        now < self.arrival_at + self.start_wait()
    }

    /// The groups that a paused run resumes with, or `None` if they are too few or more are worth
    /// waiting for.
    pub fn participants(&self, view: View) -> Option<GroupSet> {
        self.is_enough(view, seem_ready(view))
            .then(|| ready_groups(view))
            .filter(|it| self.is_enough(view, it.len()))
    }

    fn is_enough(&self, view: View, ready: usize) -> bool {
        let spec = view.run_state.spec();
        let wait = match (view.run_state.is_starting_up(), view.run_state.is_loading()) {
            _ if ready == spec.groups as usize => Duration::ZERO,
            (true, _) => self.start_wait(),
            // A replay takes twice as long if one group misses it.
            (_, true) => Timeouts::RESTORE_WAIT,
            _ => spec.heartbeat(),
        };
        ready >= view.quorum() && view.now >= self.arrival_at + wait
    }

    /// Whether a rank has been without a live copy for long enough to be sure.
    pub fn needs_restore(&self, view: View) -> bool {
        // A copy may have moved since the last reports, so three more heartbeats are awaited. Hosts
        // verify their shards meanwhile.
        let is_sure = |since| view.now > since + view.run_state.spec().heartbeat() * 3;
        // The wait for a copy is bounded, because a corrupt one is fetched again and again.
        let is_copy_near = |since| {
            // What a source has sent before its death may still be in the network.
            let may_be_in_flight = !is_sure(since + view.heartbeat_timeout);
            let is_near = |rank| {
                is_copy_arriving(view, rank) || may_be_in_flight && was_resyncing(view, rank)
            };
            view.now < since + view.timeouts().outage
                && lost_lane(view).is_some()
                && lost_lanes(view, view.timeouts().outage).all(is_near)
        };
        self.lost_since.is_some_and(|since| is_sure(since) && !is_copy_near(since))
            && !(self.expects_returns(view.now) && view.absent_hosts().next().is_some())
    }
}

pub(crate) fn ready_groups(view: View) -> GroupSet {
    view.run_state.spec().group_ids().filter(|&group| view.is_group_ready(group)).collect()
}

/// How many groups are ready as far as their speakers show, which is cheap enough for every poll.
pub(super) fn seem_ready(view: View) -> usize {
    let seems_ready = |&group: &_| {
        view.speakers(group).all(|host| view.is_ready(host)) && view.is_every_rank(group, |_| true)
    };
    view.run_state.spec().group_ids().filter(seems_ready).count()
}

/// Whether enough slots for a quorum are vacant or have a live host, and no host has told this
/// leader of any state, be it a peer's. The hosts that it has not heard from have then most likely lost
/// power too, and are not merely cut off.
fn is_blackout(view: View) -> bool {
    let (spec, assignments) = (view.run_state.spec(), view.run_state.assignments());
    let emptied = spec
        .slots()
        .filter(|&slot| assignments.holder(slot).is_none_or(|host| view.is_alive(host)));
    emptied.count() >= spec.quorum_hosts()
        && assignments.hosts().all(|(host, _)| !view.session(host).has_seen_state)
}

/// A rank whose state no live host has, and no absent host is expected to bring back.
pub(crate) fn lost_lane(view: View) -> Option<Rank> {
    lost_lanes(view, view.timeouts().outage)
        .find(|&rank| !(view.run_state.is_loading() && is_copy_arriving(view, rank)))
}

/// Whether each rank's state is on a live host.
pub(super) fn has_every_rank_survived(view: View) -> bool {
    let has_copy = |host| {
        view.is_alive(host) && view.copy(host).is_some() && check_last_copy(view, host).is_none()
    };
    let assignments = view.run_state.assignments();
    view.run_state.spec().ranks().all(|rank| assignments.lane_hosts(rank).any(has_copy))
}

/// Whether a host is still receiving, installing or verifying this rank's state, and so may need
/// nothing more from a source that is gone.
fn is_copy_arriving(view: View, rank: Rank) -> bool {
    lane_sessions(view, rank).any(|Session { report, .. }| {
        let Activity { phase, elapsed, waits_for, .. } = report.activity;
        let limit = match waits_for {
            Some(_) => view.run_state.spec().heartbeat() * 3,
            None => view.timeouts().outage,
        };
        report.restore == view.run_state.restore()
            && (report.recovery_source.is_some() || report.received_permille == 1000)
            && matches!(phase, HostPhase::Resync | HostPhase::Update | HostPhase::Checksum)
            && elapsed < limit
    })
}

/// Whether a host was to get this rank's state before the run paused.
fn was_resyncing(view: View, rank: Rank) -> bool {
    lane_sessions(view, rank).any(|it| {
        it.report.activity.phase == HostPhase::Resync
            && it.watched_since < view.timing().round_began_at
    })
}

/// Those of the live hosts that have this rank, or are taking it over.
fn lane_sessions(view: View<'_>, rank: Rank) -> impl Iterator<Item = &Session> {
    let assignments = view.run_state.assignments();
    let replacements = assignments.replacements().iter().filter(move |(at, _)| at.rank == rank);
    let lane = assignments.lane_hosts(rank).chain(replacements.map(|(_, &host)| host));
    lane.filter(move |&host| view.is_alive(host)).map(move |host| view.session(host))
}

/// Whether a restore would end in a rollback, and silent hosts may yet make it needless. A pause must
/// not cost committed steps.
pub(crate) fn may_wake_with_state(view: View) -> bool {
    let run_state = view.run_state;
    run_state.position() == run_state.committed()
        && !(run_state.is_loading()
            || run_state.is_starting_up()
            || run_state.is_rollback_ordered())
        && !view.is_asked_to_stop()
        && run_state.assignments().hosts().any(|(host, _)| is_silent(view, host))
        && lost_lanes(view, impasse_wait::patience(view)).next().is_none()
        && run_state.would_restore_roll_back()
}

/// What the status says while [`may_wake_with_state`] holds.
pub(super) fn describe_silence(view: View) -> Refusal {
    let hosts = view.run_state.assignments().hosts().map(|(host, _)| host);
    let silent = Vec::from_iter(hosts.filter(|&host| is_silent(view, host)));
    Refusal::new(
        format!(
            "a restore would have to redo steps; waiting up to {} s for {}, which may only be paused",
            impasse_wait::patience(view).as_secs(),
            impasse_wait::names(view, &silent),
        ),
        "wake the silent hosts, or start them with their folders; `spareline roll-back` ends the wait",
    )
}

fn is_silent(view: View, host: HostId) -> bool {
    view.presence(host) == Presence::Silent && !view.is_dismissed(host)
}

/// `patience` is how long a silent host is expected back.
fn lost_lanes(view: View, patience: Duration) -> impl Iterator<Item = Rank> {
    let assignments = view.run_state.assignments();
    let may_have_copy = move |host: HostId| {
        let silent_for = view.silent_for(host);
        let has_copy = view.copy(host).is_some();
        match view.presence(host) {
            Presence::Alive => has_copy && check_last_copy(view, host).is_none(),
            Presence::Closed => silent_for < Timeouts::RECONNECT && has_copy,
            Presence::Awaited | Presence::Silent => {
                let is_unknown = view.session(host).told.assignment.is_none()
                    && assignments.host(host).blamed != Some(Cause::Closed);
                silent_for < patience && (has_copy || is_unknown)
            }
        }
    };
    let of_unassigned = LazyCell::new(move || {
        let hosts = assignments.unassigned().filter(|&(host, _)| may_have_copy(host));
        BTreeSet::from_iter(hosts.filter_map(|(host, record)| {
            let rank = record.role.target_slot().map(|slot| slot.rank);
            rank.or(view.copy(host)).or(view.run_state.former_rank(host))
        }))
    });
    view.run_state.spec().ranks().filter(move |&rank| {
        !assignments.lane_hosts(rank).any(may_have_copy) && !of_unassigned.contains(&rank)
    })
}
