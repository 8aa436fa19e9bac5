//! Asks leads for what their reports leave out.
//!
//! A section's samples show that a group is overdue, but not which rank the others wait for. So such a
//! suspicion counts only once the leader hears each host of the group, and of one to compare it with.

use std::collections::BTreeSet;

use spareline_protocol::{Check, Down, GroupId, GroupSet, HostId, Now, Passes, Step};

use super::detector::Suspicion;
use crate::{
    leader::{View, action::Action, context::Context},
    run_state::Evidence,
};

#[derive(Default)]
pub(super) struct Inquiry {
    /// The hosts that were blamed and are not back at work. Their deadlines are their own.
    blamed: Option<Vec<HostId>>,
    /// The step whose passes the leads were last asked for, and when.
    asked: Option<(Step, Now)>,
}

impl Inquiry {
    pub fn note_blame(&mut self, host: HostId) {
        self.blamed.iter_mut().for_each(|it| it.push(host));
    }

    pub fn watch_blamed(&mut self, cx: &mut Context) {
        let view = cx.view();
        let is_blamed = |host| view.run_state.assignments().host(host).blamed.is_some();
        let hosts = view.run_state.assignments().hosts().map(|(host, _)| host);
        let blamed = self.blamed.get_or_insert_with(|| hosts.filter(|&it| is_blamed(it)).collect());
        blamed.sort_unstable();
        blamed.dedup();
        blamed.retain(|&it| is_blamed(it) && view.group(it).is_some() && !view.participates(it));
        blamed.iter().for_each(|&it| watch(cx, it));
    }

    /// An ordinary pass reaches the leader with its vote. A review or a pause cannot wait for that.
    pub fn ask_for_passes(&mut self, cx: &mut Context) {
        let (step, heartbeat) = (cx.run_state.position().next(), cx.run_state.spec().heartbeat());
        let has_asked = self.asked.is_some_and(|it| it.0 == step && cx.now < it.1 + heartbeat);
        if has_asked || cx.hosts.leads().next().is_none() {
            return;
        }
        let view = cx.view();
        if needs_all_passes(view) {
            self.asked = Some((step, cx.now));
            return cx.act(Action::Broadcast(Down::WantPasses(step)));
        }
        let groups = view.run_state.participants().iter().filter(|&it| needs_passes_of(view, it));
        let links = groups.flat_map(|it| view.speakers(it)).filter_map(|it| view.session(it).link);
        for link in BTreeSet::from_iter(links) {
            self.asked = Some((step, cx.now));
            cx.act(Action::Send(link, Down::WantPasses(step)));
        }
    }
}

fn needs_passes_of(view: View, group: GroupId) -> bool {
    let run_state = view.run_state;
    let usual = view.timing().step.get() + view.heartbeat_timeout;
    let total = || view.summary(group).total(run_state.pass_id(view.members(group).next()?)?);
    view.now > view.timing().step_began_at + usual && total().is_none()
        || run_state.reviews().checks.iter().any(|it| it.of == group || it.by == group)
        || run_state.stand_ins().iter().any(|it| it.by == group)
}

fn needs_all_passes(view: View) -> bool {
    let run_state = view.run_state;
    let will_not_vote = |(_, host)| {
        view.passes(host).is_some_and(Passes::has_failed) || view.trouble(host).is_some()
    };
    // A round of checks that outlasts them has raised a doubt.
    let is_done = |&Check { of, by }: &Check| {
        view.is_every_rank(by, |host| {
            view.passes(host).is_some_and(|it| it.check_outcome(of).is_some())
        })
    };
    view.is_paused()
        || view.is_asked_to_stop()
        || run_state.position() < run_state.committed()
        || run_state.is_only_for_checks() && run_state.reviews().checks.iter().all(is_done)
        || view.working_speakers().any(will_not_vote)
}

/// Drops the suspicions that rest on samples, and has the leads pass on what would confirm them.
pub(super) fn put_off_guesses(cx: &mut Context, suspicions: &mut Vec<Suspicion>) {
    if cx.hosts.leads().next().is_none() {
        return;
    }
    let view = cx.view();
    let overdue_group = |it: &Suspicion| {
        view.group(it.fault.host).filter(|_| matches!(it.fault.evidence, Evidence::Overdue { .. }))
    };
    let mut groups: GroupSet = suspicions.iter().filter_map(overdue_group).collect();
    if groups.is_empty() {
        return;
    }
    let peer = peer_of(view, &groups);
    let is_guess = |group| peer.into_iter().chain([group]).any(|it| view.is_sampled(it));
    let guesses: GroupSet = groups.iter().filter(|&it| is_guess(it)).collect();
    suspicions.retain(|it| !overdue_group(it).is_some_and(|group| guesses.contains(group)));
    groups.extend(peer);
    for host in Vec::from_iter(groups.iter().flat_map(|it| view.members(it))) {
        watch(cx, host);
    }
}

/// Has the host's lead, if it has one, pass on all that its members say for a while.
fn watch(cx: &mut Context, host: HostId) {
    if let Some(link) = cx.hosts.renew_watch(cx.now, host) {
        cx.act(Action::Send(link, Down::Watch));
    }
}

/// A participant to compare the overdue groups with: one that has finished its pass, if any has.
fn peer_of(view: View, overdue: &GroupSet) -> Option<GroupId> {
    let others = view.run_state.participants().iter().filter(|&it| !overdue.contains(it));
    let is_heard = |host| view.silent_for(host) < view.heartbeat_timeout / 2;
    others.filter(|&it| view.speakers(it).all(is_heard)).min_by_key(|&it| !view.has_finished(it))
}
