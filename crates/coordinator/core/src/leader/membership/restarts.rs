//! When the [tied](Ties) processes of a broken group start again. This is not in the log.
//!
//! They go as soon as other hosts have their state. The holders of a rank's last copy stay for as
//! long as another group could fetch it. If none can, they go too, and the run restores and replays.

use spareline_protocol::{GroupId, HostId, Notice, Ties};

use super::{departures::may_be_writing, set_ups::SetUps};
use crate::leader::{View, context::Context, hosts::copies::Copies};

pub(super) fn restart_broken_groups(cx: &mut Context, set_ups: &mut SetUps) {
    if cx.run_state.ending().is_some() {
        return;
    }
    let view = cx.hosts.view(cx.now, cx.run_state);
    set_ups.observe(view);
    let broken = view.absent_groups().filter_map(|group| {
        let stuck = || set_ups.is_stuck(view, group).then_some("its group is stuck in its set-up");
        let reason = view.why_broken(group).or_else(stuck)?;
        Some((Some(group), Vec::from_iter(view.members(group)), reason))
    });
    // A host that has lost its slot can be a spare only with a new process.
    let displaced = view
        .all_speakers()
        .filter(|&host| view.ties(host) == Ties::Broken && view.group(host).is_none())
        .map(|host| (None, vec![host], "it has lost its slot"));
    let next = displaced.chain(broken).find_map(|(group, mut hosts, reason)| {
        hosts.retain(|&host| view.ties(host).are_made() && is_to_start_over(view, host));
        (!hosts.is_empty() && !is_any_writing(cx, &hosts) && may_go(view, group, &hosts))
            .then_some((group, hosts, reason))
    });
    // One set at a time, so that two cannot each count on the other's copies.
    if let Some((group, hosts, reason)) = next {
        group.inspect(|&it| set_ups.note_restart(view, it));
        start_over(cx, hosts, reason);
    }
}

/// Ends these processes, so that their launchers start new ones.
pub(crate) fn start_over(cx: &mut Context, hosts: Vec<HostId>, reason: &str) {
    hosts.iter().for_each(|&host| cx.hosts.told(host).start_over = true);
    cx.tell_each(hosts, Notice::StartOver(reason.into()));
}

/// Whether nothing but its copy of the state speaks against a restart of the host's process.
pub(crate) fn can_start_over(cx: &Context, host: HostId) -> bool {
    cx.run_state.ending().is_none()
        && is_to_start_over(cx.view(), host)
        && !is_any_writing(cx, &[host])
}

fn is_any_writing(cx: &Context, hosts: &[HostId]) -> bool {
    let view = cx.view();
    let is_writing = |step| hosts.iter().any(|&host| may_be_writing(view, host, step));
    cx.storage.sums.writes.pending(view).is_some_and(is_writing)
}

/// A new process would know nothing of a drain. So a host that is leaving starts over only if a paused
/// run needs it, and never after a SIGTERM.
fn is_to_start_over(view: View, host: HostId) -> bool {
    let session = view.session(host);
    let is_needed = view.is_paused() && view.group(host).is_some() && !view.is_asked_to_stop();
    view.is_alive(host)
        && !(session.told.start_over || session.report.restarting || session.report.leaving)
        && !view.is_dismissed(host)
        && (is_needed || !view.is_leaving(host))
}

fn may_go(view: View, group: Option<GroupId>, hosts: &[HostId]) -> bool {
    let mut copies = Copies::of(view);
    if hosts.iter().all(|&host| copies.release(host, None)) {
        return true;
    }
    // While some rank has no live copy, it is for the recovery to wait for one or to restore.
    group.is_some()
        && view.is_paused()
        && Copies::of(view).has_every_rank()
        && !could_hand_on(view, group)
}

/// Whether a last save or some other group can be expected to take the state.
fn could_hand_on(view: View, from: Option<GroupId>) -> bool {
    let can_be_built = |host| {
        view.is_between_processes(host)
            || view.is_alive(host)
                && (view.ties(host) != Ties::Broken || view.session(host).told.start_over)
    };
    let mut others = view.absent_groups().filter(|&it| Some(it) != from);
    view.now < view.timing().round_began_at + view.timeouts().init_max
        && (view.is_asked_to_stop() || others.any(|it| view.is_every_rank(it, can_be_built)))
}
