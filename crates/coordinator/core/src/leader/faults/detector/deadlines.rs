//! Hosts that send heartbeats but make no progress.
//!
//! A host is overdue when it has been in one phase for longer than `limits` allows. This file finds
//! the overdue hosts, and among the ranks of a stuck group the one that the others wait for.

use std::{cell::LazyCell, cmp::Reverse, time::Duration};

use spareline_protocol::{
    Activity, Blocker, GroupId, GroupSet, HostId, HostPhase, NeedsGroup, Passes, TroubleKind,
};

use super::{
    Severity, Suspicion,
    limits::{
        Limit, PEER_FACTOR, StepProgress, backed_off, lane, lane_heard, margin, time_alone,
        time_for_last_sum,
    },
    links::silence_of_link,
};
use crate::{
    leader::{
        View,
        hosts::{copies::Copies, timing::median},
        owed,
    },
    run_state::{Cause, Evidence},
};

/// Ranks that update together wait longer for each other after each of their first five misses. So
/// a group gets this many attempts, and this many times the limit of a stalled standby.
const RESTARTS_MAX: u32 = 7;
const RESTARTS_STALL_FACTOR: u32 = 3;

/// One host's activity, beside the limit for its current phase.
#[derive(Clone, Copy)]
struct Deadline {
    host: HostId,
    activity: Activity,
    limit: Duration,
    peers_took: Option<Duration>,
}

impl Deadline {
    /// `compute` is how long the groups that have finished this step took, if any has.
    fn new(view: View, host: HostId, compute: Option<Duration>, margin: Duration) -> Self {
        let (session, mut activity) = (view.session(host), view.activity(host));
        let Limit { time: mut limit, peers_took } = Limit::of(view, host, compute, margin);
        // A host is not blamed for a wait from before its round, its assignment or an outage. Nor is
        // it while some rank has no copy, because all hosts then wait for a checkpoint.
        let round_began_at = view.participates(host).then_some(view.timing().round_began_at);
        let since = session.watched_since.max(view.timing().lacked_copy_at);
        let watched = view.heard_at(host).saturating_sub(round_began_at.unwrap_or(since));
        if activity.phase == HostPhase::Idle || activity.waits_for == Some(Blocker::Peers) {
            activity.elapsed = activity.elapsed.min(watched);
        }
        // A resync that makes progress must still not hold up a step without end.
        if activity.phase == HostPhase::Resync && round_began_at.is_some() {
            let whole = limit.max(time_for_last_sum(view, compute)) + view.timeouts().catch_up;
            if watched > whole {
                (activity.elapsed, limit) = (watched, whole);
            }
        }
        Self { host, activity, limit, peers_took }
    }

    /// Leaves the step the time for so many passes after the eviction. Declared code keeps its own limit.
    fn before_passes(self, view: View, count: u32) -> Self {
        let updates = lane(view, self.host).filter_map(|it| it.times.get(HostPhase::Update));
        let last_start = view.last_start_of_passes(count, median(updates).unwrap_or_default());
        let Activity { phase, elapsed, .. } = self.activity;
        match view.heard_at(self.host).checked_sub(last_start) {
            Some(excess) if matches!(phase, HostPhase::Update | HostPhase::Compute) => {
                Self { limit: self.limit.min(elapsed.saturating_sub(excess)), ..self }
            }
            _ => self,
        }
    }

    fn is_missed(&self) -> bool {
        self.activity.elapsed > self.limit
    }

    fn is_blocked(&self) -> bool {
        self.activity.waits_for == Some(Blocker::Collective)
    }

    /// Whether the rank is late by its own work. A slow rank is often caught inside a collective,
    /// and its mates outside one. But they have spent all of their lateness waiting, and it none.
    fn has_hardly_waited(&self, view: View) -> bool {
        // Some ranks always wait longer than others, as the stages of a pipeline do.
        let finished = lane_heard(view, self.host).filter(|peer| peer.phase == HostPhase::Reduce);
        let usual = median(finished.map(|peer| peer.blocked)).unwrap_or_default();
        let lateness = self.activity.elapsed.saturating_sub(self.peers_took.unwrap_or_default());
        self.activity.blocked < usual + lateness / 2
    }

    fn suspicion(self, severity: Severity, cause: Cause, ranks_waiting: u32) -> Suspicion {
        let Self { activity: Activity { phase, elapsed: observed, .. }, limit, peers_took, .. } =
            self;
        let evidence = Evidence::Overdue { phase, observed, limit, peers_took, ranks_waiting };
        Suspicion::new(severity, self.host, cause, evidence)
    }
}

/// Finds the participants that keep the step from finishing.
pub(super) fn check_participants(view: View, out: &mut Vec<Suspicion>) {
    let (run_state, step) = (view.run_state, view.timing().step.get());
    // A replay may have fewer batches than groups, and a group without a batch cannot be compared
    // with.
    let round = run_state.round();
    let is_load = round.sum.is_load();
    let mut working: GroupSet =
        if is_load { round.participants } else { round.parts().map(|(_, by)| by).collect() };
    working.extend(
        round.checks.iter().map(|it| it.1).filter(|&it| run_state.reviews().on_trial.contains(it)),
    );
    let time = |host| {
        // Nobody computes for a stored sum, and hosts then get as long as for a usual step.
        let took = view.activity(host).times.get(HostPhase::Compute);
        let pass = match is_load {
            true if round.checks.is_empty() => Some(step),
            true => took.filter(|_| view.passes(host).is_some()),
            false => took,
        };
        // A group that waits for the owner of the step before must not keep a late owner in.
        let waiting = owed::awaits_owner(view, host).then(|| view.timing().slowest.get());
        pass.filter(|_| view.has_gradient(host)).or(waiting)
    };
    let finished = working.iter().filter(|&it| view.has_finished(it) || owed::is_held_up(view, it));
    let (times, finished_at): (Vec<_>, Vec<_>) = finished
        .filter_map(|group| {
            let finished_at = view.speakers(group).map(|it| view.session(it).finished_at);
            view.speakers(group).filter_map(time).max().zip(finished_at.max())
        })
        .unzip();
    let hosts = || working.iter().flat_map(|group| view.speakers(group));
    let compute = median(times.iter().copied()).or_else(|| median(hosts().filter_map(time)));
    let uneven = run_state.unevenness(compute.unwrap_or_default());
    let margin_max = view.timeouts().late_max.max(uneven * 5 / 4);
    let is_blocked = |host| view.activity(host).waits_for == Some(Blocker::Collective);
    let is_comparable = compute.is_some() || !step.is_zero() && hosts().any(is_blocked);
    let waits = finished_at.into_iter().map(|it| view.now.saturating_sub(it + uneven));
    let waited = median(waits).unwrap_or_default();
    let progress =
        StepProgress { finished: times.len(), total: working.len(), pass: compute, waited };
    // Deputies have yet to run the rest of their hook, so they do not show how long an update takes.
    let is_update_untimed = run_state.deputies().any(|it| owed::waits_in_hook(view, it))
        && !working.iter().any(|it| view.has_finished(it));
    let is_in = |host, phase| view.activity(host).phase == phase;

    for group in run_state.participants().iter() {
        // A long pass may be called off because a spare has taken a slot of the group at the quorum,
        // or because the step's batches are dealt anew.
        let is_late = view.has_late_batch(group) || run_state.are_batches_fixed();
        out.extend(view.speakers(group).filter_map(|host| {
            let may_be_long = is_late && view.is_at_own_pace(host);
            let limit = view.timeouts().late_max * u32::from(may_be_long);
            let recovery = view.time_to_recover(host, view.activity(host).cancelled_for?);
            check_abort(view, host, limit.max(recovery))
        }));
        if is_comparable {
            let margin = margin(view, group, progress);
            let margin = (margin + uneven).min(margin_max).max(margin);
            let is_pending = |&it: &_| {
                // A host whose pass has failed waits for the leader's review.
                !(view.has_gradient(it)
                    || owed::awaits_owner(view, it)
                    || view.passes(it).is_some_and(Passes::has_failed))
                    || !matches!(
                        view.activity(it).phase,
                        HostPhase::Idle | HostPhase::Reduce | HostPhase::Transfer
                    )
            };
            // Declared code has a limit of its own, which the rank's mates must not extend.
            let is_untimed =
                is_update_untimed && !view.speakers(group).any(|it| is_in(it, HostPhase::UserCode));
            let passes = owed::passes_after_loss(view, group).filter(|_| progress.finished > 0);
            let ranks = view.speakers(group).filter(is_pending).map(|it| {
                let is_long = is_untimed && is_in(it, HostPhase::Update);
                let least = view.timeouts().late_max * u32::from(is_long);
                let deadline = Deadline::new(view, it, compute, margin.max(least));
                passes.map_or(deadline, |count| deadline.before_passes(view, count))
            });
            out.extend(check_group(view, ranks, Severity::Blocking, Cause::Late));
        }
    }
    // A lone group has no peer to be compared with. If it cannot apply the last step, only a
    // restore can help, and that needs the run to pause. The first update may be compiling.
    if run_state.participants().len() == 1 && !run_state.step_time().is_zero() {
        out.extend(view.working_speakers().filter_map(|(_, host)| check_last_copy(view, host)));
    }
}

/// Finds the hosts that hang although no peer shows it, or although the quorum needs them. They are
/// given up even if the run must pause. `hangs` goes on from there.
pub(super) fn check_standstill(view: View, out: &mut Vec<Suspicion>) {
    let deadline = |host| {
        let activity = view.activity(host);
        let limit = time_alone(view, activity).filter(|_| view.is_alive(host))?;
        let limit = limit + view.time_for_long_batch(host).unwrap_or_default();
        Some(Deadline { host, activity, limit, peers_took: None })
    };
    let hung = |it: Deadline| it.suspicion(Severity::Failed, Cause::Hung, 0);
    if !view.is_paused() {
        if view.now > view.timing().step_began_at + view.timeouts().no_peers {
            for group in view.run_state.participants().iter() {
                let ranks = view.speakers(group).filter_map(deadline);
                out.extend(check_group(view, ranks, Severity::Failed, Cause::Hung));
            }
        }
        return;
    }
    // No step leaves a host of a paused run behind, and it may have the only copy of its state.
    for host in view.absent_groups().flat_map(|group| view.speakers(group)) {
        let Activity { phase, waits_for, cancelled_for, .. } = view.activity(host);
        let is_own_work = matches!(phase, HostPhase::Update | HostPhase::Checksum)
            || phase == HostPhase::Compute && (waits_for.is_none() || cancelled_for.is_some());
        let overdue = deadline(host).filter(|it| is_own_work && it.is_missed()).map(hung);
        out.extend(check_last_copy(view, host).filter(|_| is_own_work).or(overdue));
    }
}

/// Finds the hosts that keep a group outside the run from returning, and replacements that stall.
pub(super) fn check_standbys(view: View, out: &mut Vec<Suspicion>) {
    let assignments = view.run_state.assignments();
    let stall = view.timeouts().stall + view.timing().step.get() * 2;
    // A host that was evicted for lateness is most likely stuck in the task that made it late.
    let was_late = |host| matches!(assignments.host(host).blamed, Some(Cause::Late | Cause::Hung));
    let has_left_late_pass = |host| {
        matches!(
            assignments.host(host).evidence,
            Evidence::Overdue { phase: HostPhase::Compute, .. }
        )
    };
    // The next commit ends a handover. A new leader then has only the verdict from that time.
    let is_relieved = |host| {
        let record = assignments.host(host);
        let silent_since = view.heard_at(host).saturating_sub(view.activity(host).elapsed);
        owed::is_handed_to_other(view, host)
            || view.session(host).relieved_at > silent_since
            || record.blamed == Some(Cause::Hung)
                && matches!(record.evidence, Evidence::Overdue { phase: HostPhase::UserCode, limit, .. }
                    if limit <= view.timeouts().late_max)
    };
    let deadline = |host| match view.activity(host).phase {
        HostPhase::Update if was_late(host) && !has_left_late_pass(host) => {
            Deadline::new(view, host, None, view.heartbeat_timeout)
        }
        // Another group does this work or has done it, so it is not worth the rest of `user_code_s`.
        HostPhase::UserCode if was_late(host) && is_relieved(host) => {
            Deadline { limit: view.timeouts().late_max, ..Deadline::new(view, host, None, stall) }
        }
        HostPhase::Resync if is_cut_off(view, host) => {
            Deadline::new(view, host, None, view.heartbeat_timeout * 2)
        }
        _ => Deadline::new(view, host, None, backed_off(view, host, stall)),
    };
    let is_one_behind =
        |host| view.holding(host).is_some_and(|it| it.step.next() == view.run_state.position());
    let is_in_joint_update = |host| {
        let Activity { phase, waits_for, .. } = view.activity(host);
        (phase, waits_for) == (HostPhase::Update, Some(Blocker::Collective))
    };
    let absent = view.absent_groups();
    let hosts = absent
        .clone()
        .flat_map(|it| view.speakers(it))
        .chain(assignments.replacements().values().copied());
    let mut stalled = Vec::new();
    let awaits_leader = |host| matches!(view.trouble(host), Some(TroubleKind::OffTheLog { .. }));
    for host in hosts.filter(|&host| view.is_alive(host) && !awaits_leader(host)) {
        let activity = view.activity(host);
        match activity.phase {
            // The script's own code cannot be cancelled, so it has only its own limit.
            phase
                if !matches!(phase, HostPhase::LoadBatch | HostPhase::UserCode)
                    && activity.cancelled_for.is_some() =>
            {
                // A healthy host can be slow to leave a broken collective. Its state is worth a
                // wait.
                let is_worth_it = view.holding(host).is_some() && !was_late(host);
                let limit = if is_worth_it { stall } else { view.heartbeat_timeout };
                let limit = limit.max(view.time_to_end_late_pass(host).unwrap_or_default());
                stalled.extend(check_abort(view, host, limit));
            }
            HostPhase::Idle | HostPhase::Compute | HostPhase::Reduce if view.is_current(host) => {}
            // A transfer has its own deadlines.
            HostPhase::Idle | HostPhase::Transfer if view.awaits_transfer(host) => {}
            // It has idled through a long step, and has not reported on that step's commit yet.
            HostPhase::Idle
                if view.now < view.timing().step_began_at + stall && is_one_behind(host) => {}
            // This rank cannot begin its resync until the rest of its group is there to meet.
            HostPhase::Resync
                if view.needs_group(host) == NeedsGroup::ToUpdate && !view.has_met(host) => {}
            // Such ranks are judged together, below.
            HostPhase::Update if is_in_joint_update(host) => {}
            HostPhase::Update if let Some(slow) = check_catching_up(view, host, stall) => {
                stalled.push(slow);
            }
            phase
                if phase != HostPhase::Rendezvous && activity.elapsed > view.heartbeat_timeout =>
            {
                let it = deadline(host);
                let usual = it.peers_took.filter(|_| phase == HostPhase::Init);
                let race = usual.map(|took| Deadline {
                    limit: took * PEER_FACTOR + view.heartbeat_timeout,
                    ..it
                });
                stalled
                    .extend(it.is_missed().then(|| it.suspicion(Severity::Failed, Cause::Hung, 0)));
                out.extend(
                    race.filter(|it| it.is_missed() && !is_in_joint_setup(view, host))
                        .map(|it| it.suspicion(Severity::Slow, Cause::Slow, 0)),
                );
            }
            _ => {}
        }
    }
    for group in absent {
        if view.speakers(group).any(|host| view.is_in_rendezvous(host)) {
            let ranks = view.speakers(group).filter(|&host| !view.has_met(host));
            stalled.extend(check_group(view, ranks.map(deadline), Severity::Failed, Cause::Hung));
        }
        let ranks = view.speakers(group).filter(|&it| view.is_alive(it) && is_in_joint_update(it));
        stalled.extend(check_joint_update(view, group, ranks.map(deadline)));
        stalled.extend(check_restarts(view, group, stall));
    }
    // Replacing a host achieves nothing unless its successor can get the state from another.
    let copies = LazyCell::new(|| Copies::of(view));
    let has_source = |host| {
        assignments.host(host).role.target_slot().is_some_and(|it| copies.has_other(it.rank, host))
    };
    out.extend(stalled.into_iter().filter(|it| has_source(it.fault.host)));
}

/// Whether a standby's pings to several participants of its lane have long gone unanswered. Those
/// reach each other and the leader, so more time would not help the standby.
fn is_cut_off(view: View, host: HostId) -> bool {
    let is_mute = |&&(peer, silence): &&(_, Duration)| {
        view.run_state.assignments().by_incarnation(peer).is_some_and(|peer| {
            let silence = silence_of_link(view, peer, silence);
            view.participates(peer) && view.is_alive(peer) && silence > view.heartbeat_timeout * 2
        })
    };
    view.session(host).report.unanswered.iter().filter(is_mute).count() > 1
}

/// Suspects one of the ranks of an absent group that are overdue in a collective of their update.
///
/// They look alike, so the first time this is a guess that costs no slot. It gives the group a new
/// version, on which sound ranks leave the collective, and the next rendezvous shows a dead path.
fn check_joint_update(
    view: View,
    group: GroupId,
    ranks: impl Iterator<Item = Deadline>,
) -> Vec<Suspicion> {
    let overdue = ranks
        .filter(|it| it.is_missed() && view.now > view.session(it.host).rejoin.began_at + it.limit);
    let was_guessed = |host| view.run_state.assignments().host(host).blamed == Some(Cause::Stuck);
    let cause = if view.speakers(group).any(was_guessed) { Cause::Hung } else { Cause::Stuck };
    check_group(view, overdue, Severity::Failed, cause)
}

/// Suspects one rank of an absent group whose ranks keep missing each other for their update.
///
/// They then all give up their states and start over, so none is ever overdue. A rank that has
/// seldom had a state to give up is the one that comes late. Otherwise each is tried in turn.
fn check_restarts(view: View, group: GroupId, stall: Duration) -> Option<Suspicion> {
    let rejoin = |host| view.session(host).rejoin;
    let most = view.speakers(group).map(rejoin).max_by_key(|it| it.restarts)?;
    let is_missing_update = |host| {
        view.needs_group(host) == NeedsGroup::ToUpdate
            && view.run_state.group_version_of(host) == Some(view.activity(host).group_version)
            && view.is_alive(host)
    };
    // A group that is kept out for another reason, such as a quarantine, may be following by now.
    let is_trying = view.now < most.last_restart_at + view.heartbeat_timeout;
    if most.restarts < RESTARTS_MAX || !is_trying || !view.is_every_rank(group, is_missing_update) {
        return None;
    }
    let host = view.speakers(group).min_by_key(|&host| {
        (rejoin(host).restarts * 2 >= most.restarts, view.session(host).assigned_at)
    })?;
    let elapsed = view.now.saturating_sub(most.first_restart_at);
    let activity = Activity { phase: HostPhase::Resync, elapsed, ..Activity::default() };
    let limit = backed_off(view, host, stall * RESTARTS_STALL_FACTOR);
    let deadline = Deadline { host, activity, limit, peers_took: None };
    deadline.is_missed().then(|| deadline.suspicion(Severity::Failed, Cause::Hung, 0))
}

/// Whether the host's set-up needs the rest of its group, so that no spare could overtake it.
fn is_in_joint_setup(view: View, host: HostId) -> bool {
    let ranks = view.group(host).into_iter().flat_map(|group| view.speakers(group));
    let mut others = ranks.filter(|&it| it != host).map(|it| view.activity(it));
    others.any(|it| it.phase == HostPhase::Init && it.collectives > 0)
}

/// Suspects a standby that is more than `lag_max` behind the run, and loses ground with each update.
/// It makes progress, but its group would never return.
fn check_catching_up(view: View, host: HostId, lag_max: Duration) -> Option<Suspicion> {
    let (activity, step) = (view.activity(host), view.timing().step.get());
    let steps_behind = view.run_state.position().0.saturating_sub(view.holding(host)?.step.0);
    let peers_took = median(lane(view, host).filter_map(|it| it.times.get(HostPhase::Update)));
    let limit = step.max(peers_took? * PEER_FACTOR);
    let deadline = Deadline { host, activity, limit, peers_took };
    // An update that needs the group is as slow on each of its ranks.
    let is_slow = view.needs_group(host) != NeedsGroup::ToUpdate
        && step.mul_f64(steps_behind as f64) > lag_max
        && activity.times.get(HostPhase::Update)? > limit
        && deadline.is_missed();
    is_slow.then(|| deadline.suspicion(Severity::Failed, Cause::Hung, 0))
}

/// A group is overdue once all of its unfinished ranks are, since any of them may be waiting for
/// another that is within its limit. The rank that the others wait for is then suspected.
fn check_group(
    view: View,
    ranks: impl Iterator<Item = Deadline>,
    severity: Severity,
    cause: Cause,
) -> Vec<Suspicion> {
    // A rank that has just finished may be the one that kept the others waiting until now.
    let is_just_released = |&Deadline { host, activity, limit, .. }: &Deadline| {
        let mut group = view.group(host).into_iter().flat_map(|group| view.speakers(group));
        activity.elapsed.saturating_sub(activity.blocked) <= limit
            && group.any(|member| view.heard_at(host) < view.session(member).finished_at + limit)
    };
    let missed = ranks.map(|it| (it.is_missed() && !is_just_released(&it)).then_some(it));
    let mut ranks = missed.collect::<Option<Vec<_>>>().unwrap_or_default();
    let waiting = ranks.iter().filter(|rank| rank.is_blocked()).count() as u32;
    let has_collectives =
        |it: &Deadline| it.activity.collectives > 0 || it.activity.phase == HostPhase::Rendezvous;
    if waiting > 0 || ranks.iter().any(has_collectives) {
        ranks = Vec::from_iter(ranks.iter().copied().max_by_key(|rank| blame_order(view, rank)));
    }
    // The first lateness may be a hiccup or a long batch. Of the hosts that are late again, one is
    // replaced.
    let repeated = ranks.iter().filter(|rank| view.is_late_again(rank.host, rank.activity.phase));
    let repeated = repeated.max_by_key(|rank| blame_order(view, rank)).map(|rank| rank.host);
    let cause = |rank: &Deadline| match cause {
        // This is a guess, which costs no slot yet. The abort shows a rank that hangs, and the next
        // rendezvous a dead path.
        Cause::Late if rank.is_blocked() && !rank.has_hardly_waited(view) => Cause::Stuck,
        _ if Some(rank.host) == repeated => Cause::Hung,
        cause => cause,
    };
    // A deadlock never ends by itself, so the group must start over even if the run has to pause.
    let is_deadlocked = matches!(ranks[..], [only] if only.is_blocked()
        && only.activity.blocked > only.limit + backed_off(view, only.host, view.timeouts().stall));
    let severity = if is_deadlocked { Severity::Failed } else { severity };
    ranks
        .iter()
        .map(|it| it.suspicion(severity, cause(it), waiting - u32::from(it.is_blocked())))
        .collect()
}

/// Orders the ranks of a stuck group by how likely the others are waiting for them.
fn blame_order(view: View, rank: &Deadline) -> impl Ord + use<> {
    // With tensor, pipeline or expert parallelism, the ranks of a group enter different numbers of
    // collectives. Each is therefore compared with the same rank of the other groups.
    let expected =
        lane_heard(view, rank.host).map(|peer| peer.collectives).max().unwrap_or(0).max(1);
    (
        rank.has_hardly_waited(view),
        !rank.is_blocked(),
        Reverse(u64::from(rank.activity.collectives) * 1_000_000 / u64::from(expected)),
        // If nothing else tells them apart, the rank that has held its slot longest is chosen, so
        // that each is tried in turn.
        Reverse(view.session(rank.host).assigned_at),
    )
}

/// Suspects a trainer that was told to abort its task, and has not returned within `limit`.
fn check_abort(view: View, host: HostId, limit: Duration) -> Option<Suspicion> {
    let Activity { phase, cancelled_for, .. } = view.activity(host);
    let observed = cancelled_for.filter(|&time| time > limit && view.is_alive(host))?;
    Some(Suspicion::new(
        Severity::Failed,
        host,
        Cause::Hung,
        Evidence::NotAborted { phase, observed, limit },
    ))
}

/// Suspects a host that has been unable to apply the last step for as long as an outage is waited
/// out. Its state then no longer counts as a copy that could prevent a restore.
pub fn check_last_copy(view: View, host: HostId) -> Option<Suspicion> {
    let activity = view.activity(host);
    let limit = view.after_hangs(view.timeouts().outage) + view.run_state.step_time() * 3;
    let limit = view.unless_at_work(activity, limit);
    let is_waiting = activity.waits_for == Some(Blocker::Peers)
        || matches!(activity.phase, HostPhase::Idle | HostPhase::UserCode);
    let is_stuck =
        activity.cancelled_for.map_or(!is_waiting && activity.elapsed > limit, |it| it > limit);
    let is_behind = view.holding(host).is_some_and(|held| held.step < view.run_state.position());
    let deadline = Deadline { host, activity, limit, peers_took: None };
    (is_stuck && is_behind).then(|| deadline.suspicion(Severity::Failed, Cause::Hung, 0))
}
