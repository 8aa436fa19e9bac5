//! Logs the deadline of a job that a scheduler is about to kill.
//!
//! The deadline is `notice_s` after the earliest of these:
//!
//! - the signal of the last host that has some rank's state,
//! - the signal that leaves no majority of the coordinators,
//! - a stop for a job that is ending, as by `stop --preempt`.
//!
//! Every wait before the last save takes its limit from that
//! [deadline](crate::checkpointing::StopDeadline). An operator's stop has none until signals follow.

use std::{collections::BTreeSet, time::Duration};

use spareline_protocol::{HostId, LogId, Now};

use super::last_replay::time_after_signals;
use crate::{
    leader::{Presence, View, context::Context},
    run_state::{Entry, Role, RunState},
};

#[derive(Default)]
pub(super) struct Notice {
    /// The entry that has the deadline, and the time of the kill. That is on the coordinator's clock,
    /// because a scheduler does not wait for a leader that stalls.
    killed_at: Option<(LogId, Now)>,
    /// When a job that is ending gives up its replay, on the same clock.
    replay_ends_at: Now,
}

/// The ranks of which every copy is on a host that has had a SIGTERM.
pub(super) struct LastCopies {
    /// For each such rank, when the last of its hosts had the signal.
    signalled_at: Vec<Now>,
    /// Whether hosts that stay could still get the state of all those ranks.
    pub has_successors: bool,
}

impl LastCopies {
    pub fn of(view: View) -> Option<Self> {
        let assignments = view.run_state.assignments();
        let is_signalled = |host| view.session(host).report.leaving && view.is_leaving(host);
        let has_worked = |host| {
            view.is_paused()
                && view
                    .group(host)
                    .is_some_and(|it| view.run_state.last_participants().contains(it))
        };
        // A standby that stays is only a successor, since it fetches each step from the hosts that leave.
        let has_state = |host| {
            view.participates(host)
                || view.has_copy(host) && (is_signalled(host) || has_worked(host))
        };
        let slots = view.signalled().filter_map(|it| assignments.host(it).role.target_slot());
        let (mut signalled_at, mut unreplaced) = (Vec::new(), 0);
        for rank in BTreeSet::from_iter(slots.map(|it| it.rank)) {
            let lane = || assignments.lane_hosts(rank).filter(|&it| view.is_alive(it));
            let copies = || lane().filter(|&it| has_state(it));
            if copies().all(is_signalled)
                && let Some(last) = copies().map(|it| view.session(it).staying_at).max()
            {
                signalled_at.push(last);
                unreplaced += usize::from(lane().all(is_signalled));
            }
        }
        let stays = |&(host, _): &(HostId, _)| {
            view.is_alive(host) && !view.is_dismissed(host) && !view.session(host).report.leaving
        };
        (!signalled_at.is_empty()).then(|| {
            let spares = assignments.unassigned().filter(stays).take(unreplaced).count();
            Self { signalled_at, has_successors: spares == unreplaced }
        })
    }
}

impl Notice {
    /// Takes the deadline over from an earlier leader, whose entry was applied `age` before `time`.
    pub fn inherit(&mut self, time: Now, run_state: &RunState, age: Duration) {
        let kill = |(by, left): (LogId, Duration)| (by, (time + left).saturating_sub(age));
        self.killed_at = run_state.deadline().map(kill);
        self.replay_ends_at = (time + time_after_signals(run_state)).saturating_sub(age);
    }

    /// Whether the job's signals are so long ago that its stop no longer waits for a replay.
    pub fn ends_replay(&self, cx: &Context) -> bool {
        cx.run_state.is_job_ending()
            && self.killed_at.is_some()
            && cx.clock.time() > self.replay_ends_at
    }

    /// Gives the checkpoint manager the logged deadline.
    pub fn follow_log(&mut self, cx: &mut Context) {
        let logged = cx.run_state.deadline();
        if logged.map(|it| it.0) != self.killed_at.map(|it| it.0) {
            self.inherit(cx.clock.time(), cx.run_state, Duration::ZERO);
        }
        let killed_at = self.killed_at.map(|it| cx.clock.without_stalls(it.1));
        if killed_at != cx.storage.checkpoints.stop_deadline().map(|it| it.killed_at) {
            cx.with_cluster(|it, cluster| it.set_stop_deadline(cluster, killed_at));
        }
    }

    /// Logs the deadline, or takes it back if the run has outlived its notice or is no longer at risk.
    pub fn propose(
        cx: &mut Context,
        copies: Option<&LastCopies>,
        majority_leaving_since: Option<Now>,
    ) -> Option<Entry> {
        let (view, now) = (cx.view(), cx.now);
        let timeouts = cx.run_state.spec().timeouts;
        let has_signals = view.signalled().next().is_some();
        let is_ending = cx.run_state.is_preempted() || has_signals && is_job_ending(view);
        // A new leader that has yet to hear some host does not know whether that one stays.
        let signals = copies.filter(|_| !awaits_hosts(view)).into_iter();
        let signals = signals.flat_map(|it| it.signalled_at.iter().copied());
        let signals = signals.chain(majority_leaving_since).chain(is_ending.then_some(now));
        let kill = signals.map(|it| it + timeouts.notice).filter(|&it| it > now).min();
        let logged = cx.storage.checkpoints.stop_deadline();
        // The deadline comes nearer if the host that would have lived longest dies.
        let is_nearer =
            |&kill: &Now| logged.is_none_or(|it| kill + it.patience(now) < it.killed_at);
        if let Some(kill) = kill.filter(is_nearer) {
            return Some(Entry::Deadline(Some(kill - now)));
        }
        let deadline = logged?;
        if is_ending || majority_leaving_since.is_some() || awaits_hosts(view) {
            return None;
        }
        // An operator may send SIGTERM and never kill, and the run must then train on.
        let quiet_since = deadline.killed_at.max(cx.storage.checkpoints.progressed_at());
        let is_outlived = now > quiet_since + timeouts.notice / 2;
        (copies.is_none() || is_outlived).then_some(Entry::Deadline(None))
    }
}

/// Whether a scheduler is ending the job, so that the run should stop cleanly. Every live host with
/// a slot must have asked to leave, and the spares that stay must be too few to carry on.
///
/// One SIGTERM looks like that too if the other hosts die around it. So those that have asked must
/// outnumber those that have died lately without asking. If they do not, the run is only held.
/// A launcher speaks for its hosts that have died before they could ask.
pub(super) fn is_job_ending(view: View) -> bool {
    let (mut asked_at, mut last_heard_at, mut spares) = (Vec::new(), Vec::new(), 0);
    let mut has_live_leaver = false;
    for (host, record) in view.run_state.assignments().hosts() {
        let session = view.session(host);
        let is_alive = record.role != Role::Dismissed && view.is_alive(host);
        match (record.slot(), session.report.leaving) {
            (Some(_), false) if is_alive => return false,
            (Some(_), false) if session.has_died_signalled => asked_at.push(session.staying_at),
            (Some(_), false) => last_heard_at.push(view.heard_at(host)),
            (Some(_), true) => {
                asked_at.push(session.staying_at);
                has_live_leaver |= is_alive;
            }
            (None, is_leaving) => {
                spares += usize::from(is_alive && !is_leaving && record.cordon.is_none())
            }
        }
    }
    if !has_live_leaver || spares >= view.run_state.spec().quorum_hosts() {
        return false;
    }
    let latest = asked_at.iter().copied().max().unwrap_or_default();
    last_heard_at.retain(|&at| at + view.timeouts().outage > latest);
    asked_at.len() > last_heard_at.len()
}

fn awaits_hosts(view: View) -> bool {
    view.absent_hosts().any(|it| view.presence(it) == Presence::Awaited)
}
