//! Hosts that send heartbeats but make no progress.
//!
//! There is one rule: a host is overdue when it has been in one phase for longer than its peers
//! took over that phase, plus a margin. The margin is short for a participant, because every group
//! waits for it, and long for a standby, because none does.

use std::{cell::LazyCell, cmp::Reverse, time::Duration};

use spareline_protocol::{Activity, Blocker, GroupId, GroupSet, HostId, HostPhase, Rank, Slot};

use super::{Observations, Severity, Suspicion};
use crate::{
    leader::{View, copies::Copies, timing::median},
    ledger::{Cause, Evidence},
};

/// A host may take this many times as long as its peers over any phase other than `Compute`.
const PEER_FACTOR: u32 = 3;
/// A spare with a cold compiler cache may take this many times as long over `Init`.
const COLD_START_FACTOR: u32 = 100;
const DOUBLINGS_MAX: u32 = 4;

/// One host's time in its current phase, beside the limit for that phase.
#[derive(Clone, Copy)]
struct Deadline {
    host: HostId,
    activity: Activity,
    limit: Duration,
    peers_took: Option<Duration>,
}

impl Deadline {
    fn is_missed(&self) -> bool {
        self.activity.elapsed > self.limit
    }

    fn is_blocked(&self) -> bool {
        self.activity.waits_for == Some(Blocker::Collective)
    }

    fn suspicion(&self, severity: Severity, cause: Cause, ranks_waiting: usize) -> Suspicion {
        let Self { host, activity: Activity { phase, elapsed: observed, .. }, limit, peers_took } =
            *self;
        let ranks_waiting = ranks_waiting as u32;
        let evidence = Evidence::Overdue { phase, observed, limit, peers_took, ranks_waiting };
        Suspicion::new(severity, host, cause, evidence)
    }
}

/// Finds the participants that keep the step from finishing.
pub(super) fn check_participants(seen: Observations, out: &mut Vec<Suspicion>) {
    let (view, ledger) = (seen.view, seen.view.ledger);
    let pace = Pace::of(seen);
    for group in ledger.roster().iter() {
        out.extend(view.crew(group).filter_map(|host| check_abort(view, host, view.patience)));
        let is_unfinished = |&host: &HostId| {
            view.took(host).is_none() || view.activity(host).phase == HostPhase::GradNorm
        };
        let mut ranks = view.crew(group).filter(is_unfinished).peekable();
        if let (Some(pace), Some(_)) = (&pace, ranks.peek()) {
            let margin = pace.margin(seen, group);
            let deadlines = ranks.map(|host| pace.deadline(seen, host, margin));
            out.extend(check_group(view, deadlines, Severity::Blocking, Cause::Late));
        }
    }
    // A lone group has no peer to be compared with. If it cannot apply the last step, only a
    // restore can help, and that needs the run to pause. The first update may be compiling.
    if ledger.roster().len() == 1 && !ledger.step_time().is_zero() {
        let copies = LazyCell::new(|| Copies::of(view));
        for (_, host) in view.workers().filter(|&(_, host)| is_stuck_behind(view, host)) {
            if view
                .copy(host)
                .is_some_and(|rank| !copies.has_usable(rank, |it| is_stuck_behind(view, it)))
            {
                let (activity, limit) = (view.activity(host), last_copy_limit(view));
                let deadline = Deadline { host, activity, limit, peers_took: None };
                out.push(deadline.suspicion(Severity::Failed, Cause::Hung, 0));
            }
        }
    }
}

/// What the groups that have finished the step say about those that have not.
struct Pace {
    /// How long a forward and backward pass takes in a healthy group.
    compute: Duration,
    /// The length of a step, by which all margins scale.
    step: Duration,
    peers_took: Option<Duration>,
    finished: usize,
    total: usize,
}

impl Pace {
    /// Returns `None` if nothing suggests that any host should have finished.
    fn of(seen: Observations) -> Option<Self> {
        let view = seen.view;
        let time = |host| view.session(host).report.activity.times.get(HostPhase::Compute);
        // A replay may have fewer batches than groups, and a group without one is no measure.
        let groups: GroupSet = view.ledger.round().parts().map(|(_, by)| by).collect();
        let finished = groups.iter().filter(|&group| view.has_gradient(group));
        let times: Vec<_> = finished.filter_map(|g| view.crew(g).filter_map(time).max()).collect();
        let hosts = || groups.iter().flat_map(|group| view.crew(group));
        let peers_took = median(times.iter().copied())
            .or_else(|| median(hosts().filter(|&host| view.took(host).is_some()).filter_map(time)));
        let is_blocked = |host| view.activity(host).waits_for == Some(Blocker::Collective);
        let usual_step = seen.view.timing().step.get();
        let usual = peers_took
            .or_else(|| (!usual_step.is_zero() && hosts().any(is_blocked)).then_some(usual_step))?;
        let (compute, step) = (usual, usual.max(usual_step));
        Some(Self { compute, step, peers_took, finished: times.len(), total: groups.len() })
    }

    /// How much longer than its peers a group may take. The more groups have finished, and the
    /// less a wrong eviction would cost, the shorter the margin.
    fn margin(&self, seen: Observations, group: GroupId) -> Duration {
        let (view, timing, timeouts) = (seen.view, seen.view.timing(), seen.view.timeouts());
        let Self { step, finished, total, .. } = *self;
        let spread =
            timing.spread.largest().map(|most| (most * 3 / 2).max(timing.spread.get() * 3));
        let long = match (finished, spread) {
            // Every group may be running code that the script has not declared.
            (0, _) if self.peers_took.is_none() && total > 1 => return timeouts.user_code,
            (0, _) => return timeouts.no_peers + step * 10,
            _ if finished * 2 < total => view.patience * 2 + (step * 3).min(timeouts.late_max),
            (_, spread) => spread.map_or(step, |it| it.max(step / 2)).min(timeouts.late_max),
        }
        .max(view.patience);
        let last_step = view.ledger.steps().groups(view.ledger.position());
        let is_new = !last_step.is_some_and(|groups| groups.contains(group));
        let margin = match spread.filter(|_| finished * 4 >= total * 3 && !is_new) {
            None => long,
            Some(spread) => {
                // An evicted group misses about two steps, so waiting for it is worth that much.
                let worth = (step * 2 / total as u32).max(spread);
                let short = worth.max(step / 4).max(timing.blocking_timeout).min(long);
                // A host that was never at fault keeps its slot when it is evicted for lateness.
                let is_cheap =
                    finished + 1 == total && view.crew(group).all(|h| view.failures(h) == 0);
                if is_cheap {
                    worth.max(step / 8).max(timing.grace(group)).min(short)
                } else {
                    short
                }
            }
        };
        // Groups that replace each other within one step get longer each time, until one finishes.
        let doubled = margin * (1 << seen.attempts.admissions.saturating_sub(1).min(DOUBLINGS_MAX));
        let first_step =
            if view.ledger.is_loading() { timeouts.first_step } else { Duration::ZERO };
        doubled.min(timeouts.late_max).max(margin) + first_step
    }

    fn deadline(&self, seen: Observations, host: HostId, margin: Duration) -> Deadline {
        let (view, timeouts) = (seen.view, seen.view.timeouts());
        let mut activity = view.activity(host);
        let in_round = view.session(host).heard_at.saturating_sub(seen.attempts.round_began_at);
        let mut peers_took = None;
        let limit = match activity.phase {
            HostPhase::UserCode => timeouts.user_code,
            HostPhase::LoadBatch => timeouts.load_batch,
            HostPhase::Compute => {
                peers_took = self.peers_took;
                self.compute + margin
            }
            // Serving a checkpoint or a peer is no fault, unless that is where the host hangs.
            HostPhase::Snapshot => self.compute + margin + (self.step / 2).max(view.patience),
            HostPhase::Resync if in_round > timeouts.catch_up + self.compute + margin => {
                activity.elapsed = in_round;
                timeouts.catch_up + self.compute + margin
            }
            HostPhase::Idle | HostPhase::Resync | HostPhase::Reduce => {
                let is_waiting = activity.phase == HostPhase::Resync;
                activity.elapsed =
                    if is_waiting { activity.elapsed.min(in_round) } else { in_round };
                self.compute + margin
            }
            phase => {
                peers_took = median(peer_times(view, host, phase));
                peers_took.unwrap_or(self.step) * PEER_FACTOR + margin
            }
        };
        Deadline { host, activity, limit, peers_took }
    }
}

/// Finds the hosts that keep a group outside the run from returning, and replacements that stall.
pub(super) fn check_standbys(seen: Observations, out: &mut Vec<Suspicion>) {
    let (view, ledger) = (seen.view, seen.view.ledger);
    let copies = LazyCell::new(|| Copies::of(view));
    // Replacing a host achieves nothing unless its successor can get the state from another.
    let is_replaceable = |host| rank(view, host).is_some_and(|rank| copies.has_other(rank, host));
    let absent = ledger.spec().group_ids().filter(|&group| !ledger.roster().contains(group));
    let standbys = absent.clone().flat_map(|group| view.crew(group));
    let replacements = ledger.seating().understudies().values().copied();
    let mut stalled = Vec::new();
    for host in standbys.chain(replacements).filter(|&host| view.is_alive(host)) {
        let activity = view.activity(host);
        let is_unaborted = activity.cancelled_for.is_some();
        if is_unaborted {
            // A healthy host can be slow to leave a broken collective, and its state is worth a wait.
            let is_worth_a_wait = view.holding(host).is_some() && !was_late(view, host);
            let limit = if is_worth_a_wait { stall_limit(seen) } else { view.patience };
            stalled.extend(check_abort(view, host, limit));
        } else if activity.phase != HostPhase::Rendezvous && activity.elapsed > view.patience {
            let deadline = standby_deadline(seen, host);
            let limit = deadline.peers_took.map(|took| took * PEER_FACTOR + view.patience);
            let race = Deadline { limit: limit.unwrap_or(Duration::MAX), ..deadline };
            if deadline.is_missed() {
                stalled.push(deadline.suspicion(Severity::Failed, Cause::Hung, 0));
            } else if activity.phase == HostPhase::Init && race.is_missed() {
                out.push(race.suspicion(Severity::Slow, Cause::Slow, 0));
            }
        }
    }
    for group in absent {
        let version = Some(ledger.seating().crew_version(group));
        let ranks = view.crew(group).filter(|&host| view.session(host).report.warm_for != version);
        if ranks.clone().any(|host| view.is_in_rendezvous(host)) {
            let deadlines = ranks.map(|host| standby_deadline(seen, host));
            stalled.extend(check_group(view, deadlines, Severity::Failed, Cause::Hung));
        }
    }
    out.extend(stalled.into_iter().filter(|it| is_replaceable(it.fault.host)));
}

fn stall_limit(seen: Observations) -> Duration {
    seen.view.timeouts().stall + seen.view.timing().step.get() * 3
}

fn was_late(view: View, host: HostId) -> bool {
    matches!(view.ledger.seating().host(host).blamed, Some(Cause::Late | Cause::Hung))
}

fn standby_deadline(seen: Observations, host: HostId) -> Deadline {
    let (view, timeouts, stall) = (seen.view, seen.view.timeouts(), stall_limit(seen));
    let mut activity = view.activity(host);
    // A wait that began before the host's assignment, or before an outage, is not held against it.
    if activity.waits_for.is_some() || activity.phase == HostPhase::Idle {
        let watched = view.now.saturating_sub(view.session(host).watched_since);
        activity.elapsed = activity.elapsed.min(watched);
    }
    // A resync is timed from its latest progress, so how long others took over theirs is no measure.
    let is_comparable = activity.phase != HostPhase::Resync;
    let peers_took = median(peer_times(view, host, activity.phase)).filter(|_| is_comparable);
    let usual = peers_took.map(|took| took * PEER_FACTOR);
    let limit = match activity.phase {
        HostPhase::UserCode => timeouts.user_code,
        HostPhase::LoadBatch => timeouts.load_batch,
        // The quickest peer counts, as so large a factor would multiply any delay of the others.
        HostPhase::Init => (peer_times(view, host, HostPhase::Init).min())
            .map_or(timeouts.init_max, |took| took * COLD_START_FACTOR)
            .min(timeouts.init_max)
            .max(stall),
        HostPhase::Rendezvous => usual.map_or(timeouts.init_max, |usual| stall + usual),
        HostPhase::Update if was_late(view, host) => {
            usual.unwrap_or_default().max(seen.view.timing().step.get()) + view.patience
        }
        HostPhase::Idle | HostPhase::Compute | HostPhase::Reduce if view.is_current(host) => {
            Duration::MAX
        }
        // The host may have been replaced before over a task that rightly takes longer.
        _ => stall * (1 << view.failures(host).min(DOUBLINGS_MAX)) + usual.unwrap_or_default(),
    };
    Deadline { host, activity, limit, peers_took }
}

/// A group is overdue once all of its unfinished ranks are, since any of them may be waiting for
/// another that is within its limit. The rank that the others wait for is then suspected.
fn check_group(
    view: View,
    ranks: impl Iterator<Item = Deadline>,
    severity: Severity,
    cause: Cause,
) -> Vec<Suspicion> {
    let missed = ranks.map(|rank| rank.is_missed().then_some(rank));
    let Some(mut ranks) = missed.collect::<Option<Vec<_>>>() else { return Vec::new() };
    let is_collective = |it: &Deadline| it.is_blocked() || it.activity.collectives > 0;
    let ranks_waiting = ranks.iter().filter(|rank| rank.is_blocked()).count();
    if ranks.iter().any(|it| is_collective(it) || it.activity.phase == HostPhase::Rendezvous) {
        ranks = Vec::from_iter(ranks.iter().copied().max_by_key(|rank| guilt(view, rank)));
    }
    let suspect = |rank: &Deadline| {
        // The first lateness may be a hiccup. A host that is late alone, and again, is replaced.
        let is_repeated = ranks.len() == 1 && view.failures(rank.host) > 0;
        let others = ranks_waiting - usize::from(rank.is_blocked());
        rank.suspicion(severity, if is_repeated { Cause::Hung } else { cause }, others)
    };
    ranks.iter().map(suspect).collect()
}

/// Orders the ranks of a stuck group by how likely the others are waiting for them.
fn guilt(view: View, rank: &Deadline) -> impl Ord + use<> {
    let Activity { elapsed, blocked, collectives, .. } = rank.activity;
    // With tensor, pipeline or expert parallelism, the ranks of a group enter different numbers of
    // collectives. Each is therefore compared with the same rank of the other groups.
    let peers = lane(view, rank.host).map(|peer| view.session(peer).report.activity.collectives);
    let expected = peers.max().unwrap_or(0).max(1);
    (
        !rank.is_blocked(),
        // A slow rank may be caught inside a collective, but it has hardly had to wait in any.
        elapsed.saturating_sub(blocked) > rank.limit,
        Reverse(u64::from(collectives) * 1_000_000 / u64::from(expected)),
        // Without any sign, the rank that has been there longest goes, so that each gets its turn.
        Reverse(view.session(rank.host).seated_at),
    )
}

/// Suspects a trainer that was told to abort its task, and has not returned within `limit`.
fn check_abort(view: View, host: HostId, limit: Duration) -> Option<Suspicion> {
    let Activity { phase, cancelled_for, .. } = view.activity(host);
    let observed = cancelled_for.filter(|&time| time > limit && view.is_alive(host))?;
    let evidence = Evidence::NotAborted { phase, observed, limit };
    Some(Suspicion::new(Severity::Failed, host, Cause::Hung, evidence))
}

/// Whether a spare's trainer is still occupied, as with the task that cost the host its slot.
pub(in crate::leader) fn is_busy(view: View, host: HostId) -> bool {
    let Activity { phase, elapsed, cancelled_for, times, .. } = view.session(host).report.activity;
    let limit = times.get(phase).unwrap_or_default() * PEER_FACTOR + view.patience;
    phase == HostPhase::Init
        || phase != HostPhase::Idle && elapsed > limit
        || cancelled_for.is_some_and(|time| time > view.patience)
}

/// Whether a host has been unable to apply the last step for as long as an outage is waited out.
pub(in crate::leader) fn is_stuck_behind(view: View, host: HostId) -> bool {
    let Activity { phase, elapsed, cancelled_for, waits_for, .. } = view.activity(host);
    view.holding(host).is_some_and(|held| held.step < view.ledger.position())
        && !matches!(phase, HostPhase::Idle | HostPhase::UserCode)
        && (waits_for != Some(Blocker::Peers) || cancelled_for.is_some())
        && cancelled_for.unwrap_or(elapsed) > last_copy_limit(view)
}

fn last_copy_limit(view: View) -> Duration {
    view.timeouts().outage + view.ledger.step_time() * 3
}

fn rank(view: View, host: HostId) -> Option<Rank> {
    view.ledger.seating().host(host).role.place().map(|Slot { rank, .. }| rank)
}

/// The hosts that hold the same rank in the other groups.
fn lane(view: View<'_>, host: HostId) -> impl Iterator<Item = HostId> + '_ {
    let lane =
        rank(view, host).into_iter().flat_map(move |it| view.ledger.seating().lane_hosts(it));
    lane.filter(move |&peer| peer != host)
}

fn peer_times(
    view: View<'_>,
    host: HostId,
    phase: HostPhase,
) -> impl Iterator<Item = Duration> + '_ {
    let reports = lane(view, host).map(move |peer| &view.session(peer).report.activity);
    // `Init` is several tasks, so a peer that is still in it has recorded only a part.
    let done = reports.filter(move |peer| phase != HostPhase::Init || peer.phase != phase);
    done.filter_map(move |peer| peer.times.get(phase))
}
