//! How long a host may stay in one phase: a base that depends on the phase, plus a margin.
//!
//! The base is mostly what the host's peers took. The margin is short for a participant, because
//! every group waits for it, and long for a standby, because none does. `../README.md` has
//! both tables for operators.

use std::time::Duration;

use spareline_protocol::{
    Activity, Blocker, Check, GroupId, HostId, HostPhase, Rank, Slot, Ties, TroubleKind,
};

use super::links::has_given_up;
use crate::leader::{View, hosts::timing::median, owed};

/// A host may take this many times as long as its peers over any phase other than `Compute`.
pub const PEER_FACTOR: u32 = 3;
/// A spare with a cold compiler cache may take this many times as long over `Init`.
const COLD_START_FACTOR: u32 = 100;
/// More peers would hardly move a median.
const PEERS_MAX: usize = 24;
/// A group that was evicted for a short silence misses up to this many steps.
const STEPS_ABSENT: u32 = 4;
const DOUBLINGS_MAX: u32 = 4;
const REPEAT_SILENCE_MIN: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub struct Limit {
    pub time: Duration,
    /// What the limit was derived from, for the evidence in the log.
    pub peers_took: Option<Duration>,
}

impl Limit {
    fn fixed(time: Duration) -> Self {
        Self { time, peers_took: None }
    }

    /// `pass` is how long the groups that have finished this step took, if any has.
    pub fn of(view: View, host: HostId, pass: Option<Duration>, margin: Duration) -> Self {
        let (timeouts, activity) = (view.timeouts(), view.activity(host));
        let (phase, step) = (activity.phase, pass.unwrap_or(view.timing().step.get()));
        let margin = margin.max(timeouts.late_min);
        // `Init` is several tasks, so a peer that is still in it has recorded only a part.
        let peer_times = || {
            let peers =
                lane(view, host).filter(|peer| phase != HostPhase::Init || peer.phase != phase);
            peers.filter_map(|peer| peer.times.get(phase))
        };
        match phase {
            // The owner before this one may have been silent for `late_max` already. A repeat begins
            // with a pass, which may be silent too.
            HostPhase::UserCode if pass.is_some() && owed::is_repeating(view, host) => {
                let limit = (timeouts.late_max / 4).max(REPEAT_SILENCE_MIN);
                Self::fixed(limit.min(timeouts.late_max).min(timeouts.user_code) + step)
            }
            // The host restarts this clock while the code shows progress, or is within the time that
            // it has declared. A silent one is left behind, and catches up if it ever returns.
            HostPhase::UserCode if pass.is_some() => {
                Self::fixed(timeouts.late_max.min(timeouts.user_code))
            }
            HostPhase::UserCode => Self::fixed(timeouts.user_code),
            // The groups that have finished go on without this one. It keeps the batch once that has
            // loaded, and comes back.
            HostPhase::LoadBatch if pass.is_some() && loads_own_batch(view, host) => {
                Self::fixed(view.wait_max())
            }
            HostPhase::LoadBatch if let Some(limit) = checkers_load(view, host) => {
                Self::fixed(limit)
            }
            // The trainer gives a batch up after `load_batch`, unless its loader cannot be interrupted.
            HostPhase::LoadBatch => Self::fixed(timeouts.load_batch + timeouts.stall * 2),
            // Another group may be holding this pass up. A redo of the round frees it.
            HostPhase::Compute if activity.waits_for == Some(Blocker::Peers) => {
                Self::fixed(timeouts.user_code)
            }
            HostPhase::Compute => {
                // A single peer may have been unusually quick, or its clock may be off.
                let (timing, before_redo) = (view.timing(), view.time_before_redo());
                let since_redo = view.heard_at(host).saturating_sub(timing.round_began_at);
                let is_check = !view.run_state.reviews().checks.is_empty();
                // Only the usual pass keeps a shortened limit sane, and a leader may not know one.
                let is_whole = before_redo.is_zero() || timing.slowest.get().is_zero();
                let is_timed_whole = is_whole || is_check || activity.elapsed > since_redo;
                let base = if is_timed_whole {
                    step.max(timing.slowest.get() * 3 / 4)
                } else {
                    // The redo has restarted this clock, but the peers' times include their wait.
                    step.saturating_sub(before_redo).max(timing.slowest.get())
                };
                // The deadline that a long batch has missed once would keep its group out for ever.
                let is_retried = view.participates(host)
                    && view.group(host).is_some_and(|it| view.has_late_batch(it));
                let (base, margin) = match is_retried {
                    true if is_timed_whole => (base, margin.max(timeouts.late_max)),
                    true => (base, margin.max(view.wait_left(before_redo))),
                    false => (base.max(view.owners_time(host).unwrap_or_default()), margin),
                };
                // A slow update and a slow pass together must also stay within the longest margin.
                let update = activity.times.get(HostPhase::Update).unwrap_or_default();
                let margin = margin.saturating_sub(update).max(margin.min(timeouts.late_max / 4));
                let long = view.time_for_long_batch(host).unwrap_or_default();
                let long = long.max(owed::time_to_show_work(view, host));
                Self { time: long.max(base + margin.max(timeouts.late_min)), peers_took: pass }
            }
            HostPhase::Idle | HostPhase::Resync | HostPhase::Reduce => Self::fixed(step + margin),
            HostPhase::Snapshot => {
                Self::fixed(step + (step / 2).max(view.heartbeat_timeout) + margin)
            }
            // The quickest peer counts, as so large a factor would multiply any delay of the others.
            HostPhase::Init => {
                let base = peer_times().min().map_or(Duration::MAX, |took| {
                    // A host that has failed has compiled before, and may have brought its fault
                    // back. No spare can overtake a tied one, so only this limit frees its group.
                    let is_suspect = view.failures(host) > 0
                        && view.ties(host) != Ties::Loose
                        && activity.waits_for.is_none();
                    match is_suspect {
                        true => backed_off(view, host, took * PEER_FACTOR) + activity.blocked,
                        false => took * COLD_START_FACTOR,
                    }
                });
                Self {
                    time: base.min(timeouts.init_max).max(margin),
                    peers_took: median(peer_times()),
                }
            }
            _ => match median(peer_times()) {
                None if phase == HostPhase::Rendezvous => Self::fixed(timeouts.init_max),
                peers_took => {
                    Self { time: peers_took.unwrap_or(step) * PEER_FACTOR + margin, peers_took }
                }
            },
        }
    }
}

/// How long a trainer may take over its task if the run cannot go on without it, whatever its peers
/// do. It is `None` while the host only waits for others.
pub fn time_alone(view: View, activity: Activity) -> Option<Duration> {
    let (timeouts, step) = (view.timeouts(), view.timing().step.get());
    let usual = view.after_hangs(timeouts.no_peers) + step * 10;
    // The first pass and the first update of a process may be compiling.
    let is_first = step.is_zero() || view.run_state.is_loading();
    let least = match activity.phase {
        HostPhase::Compute if activity.waits_for == Some(Blocker::Peers) => timeouts.user_code,
        HostPhase::Compute | HostPhase::Update if is_first => {
            timeouts.init_max.min(timeouts.user_code)
        }
        HostPhase::Compute
        | HostPhase::Update
        | HostPhase::Checksum
        | HostPhase::Snapshot
        | HostPhase::UserCode => Duration::ZERO,
        HostPhase::LoadBatch => timeouts.load_batch + timeouts.stall * 2,
        HostPhase::Init | HostPhase::Rendezvous => timeouts.init_max,
        HostPhase::Idle | HostPhase::Resync | HostPhase::Reduce | HostPhase::Transfer => {
            return None;
        }
    };
    Some(view.unless_at_work(activity, usual.max(least)))
}

/// How long a group that has rejoined may need for the previous step's sum on this run's links.
///
/// A sum is no larger than what a link carries in a pass and its exchange. But from the end of the
/// others' pass on, it shares the link with their gradients.
pub fn time_for_last_sum(view: View, pass: Option<Duration>) -> Duration {
    let pass = pass.unwrap_or(view.timing().step.get()).max(view.timing().slowest.get());
    pass + view.timing().usual_exchange(pass) * 2
}

/// A participant whose gradient is due may always be silent for this long, since heartbeats are sometimes late.
/// Less will do where a wrong eviction costs only the group's absence, as hosts then keep their connections.
pub fn least_silence(view: View) -> Duration {
    let (run_state, timing) = (view.run_state, view.timing());
    if run_state.settings(Rank(0)).is_some() {
        return timing.blocking_timeout;
    }
    let absence = timing.step.get() * STEPS_ABSENT / run_state.participants().len().max(1) as u32;
    (run_state.spec().heartbeat() + absence)
        .max(timing.least_blocking_timeout)
        .min(timing.blocking_timeout)
}

/// How long a silent participant is waited for. `hosts/silences/` has the rule.
pub fn patience_with_silence(view: View) -> Duration {
    // Once a collective has broken or the round has changed, the groups connect again in any case.
    let has_failed =
        |(_, host)| view.trouble(host) == Some(&TroubleKind::Failed) || has_given_up(view, host);
    let (timing, group) = (view.timing(), view.run_state.participants().iter().next());
    let has_changed = timing.round_began_at > timing.step_began_at
        && timing.silences.began_before(timing.round_began_at);
    let is_paid = has_changed || view.working_speakers().any(has_failed);
    match group.filter(|_| !view.is_paused() && !is_paid && !view.is_under_notice()) {
        Some(group) => {
            // A run that must pause for the group goes on with it, and misses none of its batches.
            let absent = usize::from(view.run_state.participants().len() > view.quorum());
            let price = view.price_of_eviction(group, absent, timing.step.get());
            let most = view.wait_max().min(view.timeouts().heartbeat_max);
            timing.silences.best_wait(least_silence(view), most, price)
        }
        None => Duration::ZERO,
    }
}

/// How far the groups that have a batch have come with the step in flight.
#[derive(Clone, Copy)]
pub struct StepProgress {
    pub finished: usize,
    pub total: usize,
    /// The median pass of the groups that have finished, or else of the ranks that have.
    pub pass: Option<Duration>,
    /// For how long the median of the finished groups has waited, beyond what uneven work explains.
    pub waited: Duration,
}

/// How much longer than its peers a participant may take. Once half of the groups have finished, the step
/// waits until that has cost as much as evicting the others would, and in any case beyond the usual noise.
pub fn margin(view: View, group: GroupId, progress: StepProgress) -> Duration {
    let (timing, timeouts) = (view.timing(), view.timeouts());
    let StepProgress { finished, total, pass, waited } = progress;
    let step = timing.step.get().max(pass.unwrap_or_default());
    let price =
        view.price_of_eviction(group, total.saturating_sub(finished), step).min(view.wait_max());
    let margin = match finished {
        // Every group may be running code that the script has not declared.
        0 if pass.is_none() && total > 1 => return timeouts.user_code,
        0 => return timeouts.no_peers + step * 10,
        _ if finished * 2 < total => view.heartbeat_timeout * 2 + (step * 3).min(timeouts.late_max),
        _ => noise(view, group, progress, step).min(view.wait_max()),
    };
    let margin = margin.max(price);
    // An eviction for a long batch saves nothing, since all groups wait for that batch afterwards.
    let long_batch = timing.long_batch().map(|it| (it * 2).min(timeouts.late_max));
    let margin = margin.max(long_batch.unwrap_or_default());
    // Hosts that replace each other within one step get longer each time, until one finishes.
    let retries = (timing.admissions + timing.redos).saturating_sub(1);
    let first_step = timeouts.first_step * view.run_state.is_loading().into();
    let margin = doubled(margin, retries).min(timeouts.late_max).max(margin);
    let left = match view.time_before_redo() {
        Duration::ZERO => view.last_margin(waited).unwrap_or(Duration::MAX),
        spent => view.wait_left(spent),
    };
    margin.min(left) + first_step
}

/// How late a sound group may well be.
fn noise(view: View, group: GroupId, progress: StepProgress, step: Duration) -> Duration {
    let (run_state, timing) = (view.run_state, view.timing());
    let spread = timing.spread.largest().map(|most| (most * 3 / 2).max(timing.spread.get() * 3));
    let contributors = run_state.steps().contributors(run_state.position());
    // The report that shows the lateness may take one heartbeat interval more.
    let hiccup = timing.blocking_timeout.saturating_sub(run_state.spec().heartbeat());
    let mut unfinished = view.members(group).filter(|&host| !view.has_gradient(host));
    let least = if spread.is_none()
        || progress.finished * 4 < progress.total * 3
        || !contributors.is_some_and(|it| it.contains(group))
    {
        view.heartbeat_timeout.max(step / 2)
    } else if progress.finished + 1 == progress.total && unfinished.all(|it| view.failures(it) == 0)
    {
        // A host that was never at fault keeps its slot when it is evicted for lateness.
        timing.grace(group).min(hiccup.max(step / 4))
    } else {
        hiccup.max(step / 4).min(view.heartbeat_timeout.max(step / 2))
    };
    spread.unwrap_or(step).max(least)
}

/// A host may have been blamed before over a task that rightly takes longer, so it gets more time.
pub fn backed_off(view: View, host: HostId, limit: Duration) -> Duration {
    doubled(limit, view.failures(host))
}

fn doubled(time: Duration, times: u32) -> Duration {
    time * (1 << times.min(DOUBLINGS_MAX))
}

/// Whether the host works on its group's next batch, and on no other that it might have to seek.
fn loads_own_batch(view: View, host: HostId) -> bool {
    let run_state = view.run_state;
    let is_checker = |check: &Check| Some(check.by) == view.group(host);
    let stands_in = run_state.stand_ins().iter().any(|it| Some(it.by) == view.group(host));
    run_state.position() == run_state.committed()
        && !(stands_in || run_state.has_pieces())
        && !run_state.reviews().checks.iter().any(is_checker)
}

/// How long a checker may take to load another group's batch, if the step can do without it.
///
/// Such a batch may be slow for every host, as when a stream must seek. So a checker is waited for
/// if all are still loading, if it has taken over from one that was late, or if the quorum needs it.
fn checkers_load(view: View, host: HostId) -> Option<Duration> {
    let (run_state, timing, late_max) = (view.run_state, view.timing(), view.timeouts().late_max);
    let (checks, slot) = (&run_state.reviews().checks, run_state.assignments().host(host).slot()?);
    let began_at = view.heard_at(host).saturating_sub(view.activity(host).elapsed);
    if !checks.iter().any(|check| check.by == slot.group)
        || run_state.participants().len() <= view.quorum()
    {
        return None;
    }
    let others = checks.iter().filter(|check| check.by != slot.group);
    let others =
        others.filter_map(|it| run_state.assignments().holder(Slot { group: it.by, ..slot }));
    let others = Vec::from_iter(others.map(|it| view.activity(it)));
    let loaded = others.iter().filter(|it| it.phase != HostPhase::LoadBatch);
    match loaded.map(|it| it.times.get(HostPhase::LoadBatch).unwrap_or_default()).max() {
        Some(took) => Some(late_max + took),
        None => {
            let is_first = began_at < timing.step_began_at + timing.step.get() * 2 + late_max / 2;
            (others.is_empty() && is_first).then_some(late_max)
        }
    }
}

/// What some hosts with the same rank in the other groups have reported.
pub fn lane<'a>(view: View<'a>, host: HostId) -> impl Iterator<Item = &'a Activity> {
    peers(view, host).take(PEERS_MAX).map(move |peer| &view.session(peer).report.activity)
}

/// The same for those that no lead covers. Only their counts of collectives are their own.
pub fn lane_heard<'a>(view: View<'a>, host: HostId) -> impl Iterator<Item = &'a Activity> {
    let heard = peers(view, host).filter(move |&peer| !view.is_covered(peer));
    heard.take(PEERS_MAX).map(move |peer| &view.session(peer).report.activity)
}

fn peers(view: View<'_>, host: HostId) -> impl Iterator<Item = HostId> {
    let assignments = view.run_state.assignments();
    let slot = assignments.host(host).role.target_slot();
    slot.into_iter().flat_map(|it| assignments.lane_hosts(it.rank)).filter(move |&it| it != host)
}
