//! When a host that training no longer needs may take its disk away.
//!
//! The scheduler finds the leaving hosts whose *state* the run can do without. Such a host is
//! dismissed once no checkpoint needs its shards, and checkpoints have made its stored sums
//! needless. A machine that must go now goes anyway, and the status says what it took along. But
//! the checkpoint that is being loaded is the run's state, and no host takes that away.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use spareline_protocol::{HostId, NeedsGroup, Now, Refusal, Step, Timeouts};

use super::leavers::{DiskUse, Leavers};
use crate::leader::{Presence, View, context::Context};

/// A host that has had a SIGTERM gives up its disk this long before the scheduler would kill it.
const TIME_TO_EXIT: Duration = Duration::from_secs(5);

impl Leavers {
    /// Those of `leavers` that may be dismissed now. It asks for a save if the others need one.
    pub fn release_disks(&mut self, cx: &mut Context, mut leavers: Vec<HostId>) -> Vec<HostId> {
        let Context { now, run_state, .. } = *cx;
        if run_state.is_loading() && !leavers.is_empty() {
            let needed: BTreeMap<_, _> = cx.with_cluster(|it, cluster| {
                let need = |&host| Some((host, it.load_that_needs(cluster, host)?));
                leavers.iter().filter_map(need).collect()
            });
            leavers.retain(|host| !needed.contains_key(host));
            for (host, step) in needed {
                self.wait(now, host, DiskUse::Load(step));
            }
        }
        // The job's last upload may need any host for as long as that lives.
        if !leavers.is_empty()
            && run_state.spec().store.is_some()
            && !cx.with_cluster(|it, cluster| it.is_saved(cluster))
        {
            let has_deadline = run_state.deadline().is_some();
            let backups = (!has_deadline).then(|| backups(cx.view(), Duration::ZERO));
            leavers.retain(|&host| {
                run_state.assignments().host(host).is_forced_out
                    || backups.as_ref().is_some_and(|it| !it.contains(&host))
            });
        }
        if leavers.is_empty() {
            return leavers;
        }
        let view = cx.hosts.view(now, run_state);
        let (mut needs, pending) = (BTreeMap::new(), cx.storage.sums.writes.pending(view));
        for &host in &leavers {
            if view.presence(host) == Presence::Awaited
                || view.is_alive(host) && !cx.storage.sum_holders.has_reported(view, host)
                || pending.is_some_and(|step| may_be_writing(view, host, step))
            {
                needs.insert(host, DiskUse::Unknown);
            } else if let Some(step) = cx.storage.sum_holders.last_needed_on(view, host) {
                needs.insert(host, DiskUse::Sums(step));
                cx.storage.checkpoints.request_save_from(step);
            }
        }
        let others = leavers.iter().copied().filter(|host| !needs.contains_key(host)).collect();
        for host in cx.storage.sum_holders.last_holders_for_fallback(view, others) {
            needs.insert(host, DiskUse::FallbackSums);
            cx.storage.checkpoints.request_save_from(run_state.replay_start().next());
        }
        let must_go = |host: &HostId| {
            let session = view.session(*host);
            let killed_at = session.staying_at + view.timeouts().notice;
            let has_waited = |(since, _): &(Now, _)| {
                now >= *since + Timeouts::SIGTERM_DISK_WAIT && now + TIME_TO_EXIT >= killed_at
            };
            run_state.assignments().host(*host).is_forced_out
                || session.report.leaving && self.waiting.get(host).is_some_and(has_waited)
        };
        let forced: BTreeSet<_> = leavers.iter().copied().filter(must_go).collect();
        let free = leavers.iter().filter(|&it| forced.contains(it) || !needs.contains_key(it));
        let free = free.copied().collect();
        let shards = cx.with_cluster(|it, cluster| it.needed_disks(cluster, &free));
        needs.extend(shards.into_iter().map(|(host, step)| (host, DiskUse::Shards(step))));

        // A host that must go takes a copy along that the others have counted on, so they wait.
        let is_free = |host: &HostId| forced.is_empty() && !needs.contains_key(host);
        let going: Vec<_> =
            leavers.into_iter().filter(|it| forced.contains(it) || is_free(it)).collect();
        for (host, need) in needs {
            if forced.contains(&host) {
                self.unfinished.insert(host, (now, need));
            } else {
                self.wait(now, host, need);
            }
        }
        going
    }
}

/// The hosts that have had a SIGTERM, and stay for at least `ahead`. Only one other host could save their
/// rank to the store, and that one may lose the state or its mount, or be the next to get a signal.
///
/// Such a host trains for half of the notice. In a pause its state stays current, so it stays until just
/// before its kill.
pub(super) fn backups(view: View, ahead: Duration) -> BTreeSet<HostId> {
    let (assignments, notice) = (view.run_state.assignments(), view.timeouts().notice);
    if view.run_state.spec().store.is_none() || view.signalled().next().is_none() {
        return BTreeSet::new();
    }
    let stays = |&it: &HostId| {
        view.is_alive(it) && !view.is_dismissed(it) && !view.session(it).report.leaving
    };
    let spares = assignments.unassigned().map(|it| it.0).filter(stays).take(2).count();
    let mut stayers = BTreeMap::new();
    let is_backup = |&host: &HostId| {
        let record = assignments.host(host);
        let wait = match view.is_paused() && view.has_copy(host) {
            true => notice.saturating_sub(TIME_TO_EXIT),
            false => notice / 2,
        };
        view.is_alive(host)
            && !record.is_forced_out
            && view.now + ahead < view.session(host).staying_at + wait
            && record.slot().is_some_and(|slot| {
                let count = || assignments.lane_hosts(slot.rank).filter(stays).take(2).count();
                spares + *stayers.entry(slot.rank).or_insert_with(count) < 2
            })
    };
    view.signalled().filter(is_backup).collect()
}

/// Whether the host has just stopped working, and may still be writing its stripe of this step's sum.
pub(super) fn may_be_writing(view: View, host: HostId, step: Step) -> bool {
    let run_state = view.run_state;
    let trailing = run_state.stored_sums().trailing();
    let record = trailing.and_then(|it| run_state.recent_record(step, it.generation));
    let has_worked = match run_state.assignments().host(host).slot().zip(record) {
        Some((slot, record)) => record.participants.contains(slot.group),
        None => run_state.may_have_worked_in(host, step),
    };
    has_worked && view.is_alive(host) && !view.participates(host)
}

/// The end of a run dismisses every host, whatever is on its disk. Nothing can be copied from
/// such a host, so its drain is refused for as long as the run needs that disk.
pub(crate) fn check_drain(cx: &mut Context, host: HostId) -> Result<(), Refusal> {
    let Context { now, run_state, .. } = *cx;
    let view = cx.hosts.view(now, run_state);
    let record = run_state.assignments().host(host);
    if run_state.spec().groups == 1
        && record.slot().is_some()
        && view.is_alive(host)
        && view.needs_group(host) != NeedsGroup::ToCompute
    {
        return Err(Refusal::new(
            format!("no spare can take over from {} while the only group trains", record.name),
            "run `spareline stop --wait` and start the job without that host, or add a group",
        ));
    }
    if !view.is_dismissed(host) {
        return Ok(());
    }
    // Once the run trains again, it saves by itself if no live host has a part of a sum.
    let may_replay = run_state.is_starting_up() || run_state.position() < run_state.committed();
    let sum = may_replay.then(|| cx.storage.sum_holders.last_needed_on(view, host)).flatten();
    let shards = cx.with_cluster(|it, cluster| it.needed_disks(cluster, &[host].into()));
    let what = match (shards.first(), sum) {
        (Some((_, step)), _) => format!("the checkpoint of step {step}"),
        (None, Some(step)) => format!("the stored sum of step {step}"),
        (None, None) => return Ok(()),
    };
    let name = &run_state.assignments().host(host).name;
    Err(Refusal::new(
        format!("{name} has exited, and {what} needs its disk"),
        "keep that host's folder, or start the host again and drain it while the run trains",
    ))
}

#[cfg(test)]
mod tests {
    use spareline_protocol::{RestoreId, SumReport};

    use super::*;
    use crate::leader::testing::{Cluster, NOW};

    /// A host may have come back with other files than its earlier process had.
    #[test]
    fn a_host_keeps_its_disk_until_its_present_process_has_listed_its_sums() {
        let (mut cluster, host) = (Cluster::new(), HostId(0));
        let may_go = |cluster: &mut Cluster| {
            let cx = &mut cluster.leader.shared.context(&cluster.run_state);
            cluster.leader.membership.leavers.release_disks(cx, vec![host]) == [host]
        };
        assert!(!may_go(&mut cluster));
        let Cluster { leader, run_state } = &mut cluster;
        let listing = SumReport::Inventory { restore: RestoreId(0), spans: Vec::new() };
        leader.shared.storage.on_sums(leader.shared.hosts.view(NOW, run_state), host, listing);
        assert!(may_go(&mut cluster));
        cluster.restart(0);
        assert!(!may_go(&mut cluster));
    }
}
