//! Calls absent groups to their rendezvous and their resyncs. Neither is in the log.

use spareline_protocol::{Holding, HostId, NeedsGroup, Notice};

use super::{pacing::Pacing, transfers::Transfers};
use crate::leader::context::Context;

/// Tells the groups that will get no transfer to resync in chunks. That is always safe, so it need
/// not be in the log.
pub(super) fn start_resyncs(cx: &mut Context, transfers: &Transfers) {
    let view = cx.view();
    let groups = view.absent_groups().filter(|&it| transfers.must_resync(view, it));
    let is_due = |&host: &HostId| {
        view.awaits_transfer(host) && (view.has_met(host) || view.resyncs_before_meeting())
    };
    let hosts = groups.flat_map(|it| view.members(it)).filter(is_due);
    for host in Vec::from_iter(hosts) {
        let group_version = cx.run_state.group_version_of(host).unwrap_or_default();
        if cx.hosts.told(host).resync.replace(group_version) != Some(group_version) {
            cx.tell(host, Notice::Resync { group_version });
        }
    }
}

/// Tells the groups whose chunks cost the run too much to await another transfer.
pub(super) fn recall_to_transfers(cx: &mut Context, transfers: &mut Transfers, pacing: &Pacing) {
    let view = cx.view();
    let groups = view.absent_groups().filter(|&it| transfers.recall(view, it, pacing.spent_on(it)));
    for host in Vec::from_iter(groups.flat_map(|it| view.members(it))) {
        let group_version = cx.run_state.group_version_of(host).unwrap_or_default();
        cx.hosts.told(host).resync = None;
        cx.tell(host, Notice::AwaitTransfer { group_version });
    }
}

/// Calls each group to its rendezvous once all of its hosts are ready for it. A host cannot
/// decide this by itself, because it hears of a new assignment before it hears that its group
/// was evicted.
pub(crate) fn start_rendezvous(cx: &mut Context) {
    let run_state = cx.run_state;
    for group in run_state.spec().group_ids() {
        if cx.hosts.group(group).is_called() {
            continue;
        }
        let (view, members) = (cx.view(), run_state.assignments().members(group));
        // A standby that follows a single participant is current only for an instant, so one
        // step behind is near enough.
        let is_near = |held: Holding| held.reach.next() >= run_state.position();
        let meets_first = |host| {
            view.needs_group(host) == NeedsGroup::ToUpdate
                || view.awaits_transfer(host) && !view.resyncs_before_meeting()
        };
        let is_there = |host| {
            view.is_alive(host)
                && (meets_first(host) || view.assigned_holding(host).is_some_and(is_near))
        };
        let group_version = run_state.assignments().group_version(group);
        // A host that an earlier leader has called to the rendezvous is waiting for the rest.
        if run_state.participants().contains(group)
            || view.is_every_rank(group, is_there)
            || view.speakers(group).any(|host| view.is_in_rendezvous(host))
        {
            let is_due = |&it: &HostId| {
                cx.hosts.told(it).rendezvous.replace(group_version) != Some(group_version)
            };
            let hosts = Vec::from_iter(members.iter().flatten().copied().filter(is_due));
            cx.tell_each(hosts, Notice::Rendezvous { group_version });
            cx.hosts.note_called(group);
        }
    }
}
