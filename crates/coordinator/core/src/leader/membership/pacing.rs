//! Slows the run down for a returning group that could not catch up otherwise.
//!
//! Each returning host reports its [`Pace`]: the last step that may commit before it has got further.
//! A later commit waits while that host is at work, but only within the step's budget. For example, if
//! a gradient takes 1.5 steps on a spare's link, a few steps take 1.5 times as long, and the group is back.
//!
//! One bad link must not slow the run for good. So a return may take a few full waits, and beyond those
//! only as much as the group's absence has cost. A return that does not advance raises a warning.
//!
//! A lone group waits by itself: see `backpressure` in the host.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{Activity, Blocker, GroupId, HostId, HostPhase, Now, Pace, Step};

use crate::{leader::View, run_state::Phase};

/// A return may at first delay the run by this many times `late_max`.
const FULL_WAITS: u32 = 6;
/// A return is stuck once it has not advanced for so many steps, and for so many times `late_max`.
const STUCK_AFTER: (u32, u32) = (10, 3);

#[derive(Debug, Default)]
pub(super) struct Pacing {
    /// The groups that are absent, or have a replacement in preparation.
    returns: BTreeMap<GroupId, Return>,
    /// The step in flight when `returns` was last brought up to date.
    observed_in: Step,
    /// How long that step has waited, and until when that is counted if it still does.
    waited: (Duration, Option<Now>),
}

#[derive(Debug, Default)]
struct Return {
    began_at: Now,
    /// How long commits have waited for it.
    spent: Duration,
    /// It has used up its allowance, and gets no wait until it has earned as much again.
    is_resting: bool,
    /// The last step that it could bear when the step in flight began to wait for it.
    asked_at: Option<Step>,
    /// For the group's present hosts, once all of them have begun to fetch or have the state.
    best: Option<Progress>,
}

#[derive(Clone, Copy, Debug)]
struct Progress {
    group_version: u64,
    /// The most that the rank with the least has had of its state.
    permille: u16,
    reached_at: Now,
}

impl Pacing {
    /// Takes stock once in each step.
    pub fn observe(&mut self, view: View) {
        let (run_state, step) = (view.run_state, view.run_state.position().next());
        if std::mem::replace(&mut self.observed_in, step) == step {
            return;
        }
        self.waited = (Duration::ZERO, None);
        let replaced = run_state.assignments().replacements().keys().map(|slot| slot.group);
        let mut former = std::mem::take(&mut self.returns);
        for group in view.absent_groups().chain(replaced) {
            let new = || Return { began_at: view.now, ..Return::default() };
            let it = self
                .returns
                .entry(group)
                .or_insert_with(|| former.remove(&group).unwrap_or_else(new));
            it.is_resting &= it.allowance(view) < it.spent * 2;
            (it.asked_at, it.best) = (None, progress(view, group, it.best));
        }
    }

    /// Whether the commit of a round that has all its votes is put off.
    pub fn delays_commit(&mut self, view: View) -> bool {
        self.observe(view);
        let run_state = view.run_state;
        let may_wait = run_state.phase() == Phase::Training
            && run_state.participants().len() > 1
            && !run_state.is_step_awaited()
            && view.signalled().all(|host| !view.is_alive(host) || !view.participates(host));
        let has_time = view.affords_wait_for_return();
        // After a longer gap, the round has been redone or paused in the meantime.
        let since = |at| view.now.saturating_sub(at).min(view.heartbeat_timeout);
        let elapsed = self.waited.1.map_or(Duration::ZERO, since);
        let mut is_waiting = false;
        for (&group, it) in self.returns.iter_mut().filter(|(_, it)| may_wait && !it.is_resting) {
            let asked = bearable_step(view, group).filter(|&it| it < self.observed_in);
            if it.asked_at.is_some() {
                it.spent += elapsed;
            }
            // A link that has brought nothing further in a whole wait cannot carry a sum in each.
            if !has_time && asked.is_some() && asked == it.asked_at {
                it.spent = it.spent.max(it.allowance(view));
            }
            it.is_resting = it.spent >= it.allowance(view);
            it.asked_at =
                asked.filter(|_| has_time && !it.is_resting).map(|now| it.asked_at.unwrap_or(now));
            is_waiting |= it.asked_at.is_some();
        }
        self.waited = (self.waited.0 + elapsed, is_waiting.then_some(view.now));
        is_waiting
    }

    /// How long the step in flight has waited.
    pub fn waited(&self) -> Duration {
        self.waited.0
    }

    /// How long all steps have waited for the group's present return.
    pub fn spent_on(&self, group: GroupId) -> Duration {
        self.returns.get(&group).map_or(Duration::ZERO, |it| it.spent)
    }

    /// One for each absent group, and each group's replacements, whose return does not advance.
    pub fn warnings(&self, view: View) -> Vec<String> {
        let (steps, waits) = STUCK_AFTER;
        let limit = view.timing().step.get() * steps + view.timeouts().late_max * waits;
        let describe = |(&group, it): (&GroupId, &Return)| {
            let Progress { permille, reached_at, .. } = it.best?;
            let still_for = view.timing().step_began_at.saturating_sub(reached_at);
            let hosts = returning_hosts(view, group)?.into_iter();
            let host = hosts.min_by_key(|&it| received_permille(view, it))?;
            let is_at_work = view.run_state.participants().contains(group);
            let what = if is_at_work { "a replacement in" } else { "the return of" };
            let name = &view.run_state.assignments().host(host).name;
            (still_for > limit).then(|| {
                format!(
                    "{what} {group} has not got beyond {}% of the state for {} s; check the \
                     network of {name}, which must carry a gradient in each step, or run `spareline \
                     hold`, and `spareline resume` once it has the state",
                    permille / 10,
                    still_for.as_secs()
                )
            })
        };
        self.returns.iter().filter(|_| !view.is_paused()).filter_map(describe).collect()
    }
}

impl Return {
    /// An absent group costs as much as a stall of the others for this share of the time.
    fn allowance(&self, view: View) -> Duration {
        let groups = view.run_state.participants().len().max(1) as u32;
        view.timeouts().late_max * FULL_WAITS + view.now.saturating_sub(self.began_at) / groups
    }
}

/// The replacements of a group that is at work, or else the hosts that speak for it, if it has all its hosts.
fn returning_hosts(view: View, group: GroupId) -> Option<Vec<HostId>> {
    let assignments = view.run_state.assignments();
    if view.run_state.participants().contains(group) {
        let replacements = assignments.replacements().iter();
        Some(replacements.filter(|(slot, _)| slot.group == group).map(|(_, &host)| host).collect())
    } else {
        assignments
            .members(group)
            .iter()
            .all(Option::is_some)
            .then(|| view.speakers(group).collect())
    }
}

/// The last step that may commit before the group's returning hosts have got further. `None` if a wait
/// would not help, because something else keeps the group out or the host that lags is not at work.
fn bearable_step(view: View, group: GroupId) -> Option<Step> {
    let hosts = returning_hosts(view, group)?;
    if !hosts.iter().all(|&host| is_returning(view, host)) {
        return None;
    }
    let have_all = hosts.iter().all(|&host| view.holding(host).is_some());
    let limit = |host| {
        let Pace { to_follow, to_gain } = view.session(host).report.pace?;
        Some(to_gain.filter(|_| have_all).map_or(to_follow, |it| it.min(to_follow)))
    };
    hosts.into_iter().filter(|&host| is_catching_up(view, host)).filter_map(limit).min()
}

/// Whether the host has a state or is fetching one, and nothing else keeps it out.
fn is_returning(view: View, host: HostId) -> bool {
    let report = &view.session(host).report;
    (report.pace.is_some() || report.holding.is_some())
        && report.restore == view.run_state.restore()
        && view.is_alive(host)
        && !(report.deaf || view.is_quarantined(host) || view.is_leaving(host))
}

fn is_catching_up(view: View, host: HostId) -> bool {
    let Activity { phase, waits_for, elapsed, .. } = view.session(host).report.activity;
    match (phase, waits_for) {
        // The host has not reported since the last commit.
        (HostPhase::Idle, _) => {
            view.heard_at(host) < view.timing().step_began_at + view.heartbeat_timeout
        }
        (HostPhase::Resync, Some(Blocker::Peers)) => elapsed <= view.heartbeat_timeout,
        (HostPhase::Resync | HostPhase::Checksum, _) => elapsed <= view.timeouts().stall,
        (HostPhase::Update, _) => elapsed <= view.timing().step.get() + view.heartbeat_timeout,
        _ => false,
    }
}

/// The best that a return has reached. One that could be admitted starts afresh.
fn progress(view: View, group: GroupId, best: Option<Progress>) -> Option<Progress> {
    let hosts = returning_hosts(view, group)?;
    let hosts = || hosts.iter().copied();
    let group_version = hosts().filter_map(|it| view.run_state.group_version_of(it)).max()?;
    let assigned_at = hosts().map(|it| view.session(it).assigned_at).max()?;
    let best = best.filter(|it| it.group_version == group_version && it.reached_at >= assigned_at);
    let has_begun = best.is_some() || hosts().all(|it| is_returning(view, it));
    if !has_begun || hosts().any(|it| view.is_quarantined(it) || view.is_leaving(it)) {
        return None;
    }
    let is_near =
        |host| view.holding(host).is_some_and(|it| it.step.next() >= view.run_state.position());
    let permille = hosts().map(|host| received_permille(view, host)).min()?;
    let stands = best.filter(|it| it.permille >= permille && !hosts().all(is_near));
    stands.or(Some(Progress { group_version, permille, reached_at: view.now }))
}

fn received_permille(view: View, host: HostId) -> u16 {
    view.holding(host).map_or(view.session(host).report.received_permille, |_| 1000)
}
