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

use spareline_protocol::{HostId, NeedsGroup, Now, Refusal, Timeouts};

use super::leavers::DiskUse;
use crate::{
    leader::{Leader, Presence, job::last_replay::time_after_signals},
    run_state::{Role, RunState},
};

impl Leader {
    /// Whether a live host has had a SIGTERM, or a stop is under way.
    pub fn is_seeing_hosts_off(&self, now: Now, run_state: &RunState) -> bool {
        let view = self.view(now, run_state);
        let is_signalled = |(host, _)| {
            view.is_alive(host) && !view.is_dismissed(host) && view.session(host).report.leaving
        };
        view.is_asked_to_stop() || run_state.assignments().hosts().any(is_signalled)
    }

    /// For a stop that is under way, the longest that one leader takes from the signals to the last
    /// save, and the longest that it lets that save stand still.
    pub fn stop_limits(&self, now: Now, run_state: &RunState) -> Option<(Duration, Duration)> {
        let view = self.view(now, run_state);
        let steps = view.timing().step.get() * 2;
        view.is_asked_to_stop()
            .then(|| (time_after_signals(run_state) + steps, view.timeouts().final_save + steps))
    }

    /// Whether a scheduler is ending the job, so that the run should stop cleanly. Every live host with
    /// a slot must have asked to leave, and the spares that stay must be too few to carry on.
    ///
    /// One SIGTERM looks like that too if the other hosts die around it. So those that have asked must
    /// outnumber those that have died lately without asking. If they do not, the run only saves.
    pub(crate) fn is_job_ending(&mut self, now: Now, run_state: &RunState) -> bool {
        let view = self.sessions.view(now, run_state);
        let (mut asked_at, mut last_heard_at, mut spares) = (Vec::new(), Vec::new(), 0);
        let mut has_live_leaver = false;
        for (host, record) in run_state.assignments().hosts() {
            let session = view.session(host);
            let is_alive = record.role != Role::Dismissed && view.is_alive(host);
            match (record.slot(), session.report.leaving) {
                (Some(_), false) if is_alive => return false,
                (Some(_), false) => last_heard_at.push(session.heard_at),
                (Some(_), true) => {
                    asked_at.push(session.staying_at);
                    has_live_leaver |= is_alive;
                }
                (None, is_leaving) => spares += usize::from(is_alive && !is_leaving),
            }
        }
        if !has_live_leaver || spares >= run_state.spec().quorum_hosts() {
            return false;
        }
        let latest = asked_at.iter().copied().max().unwrap_or_default();
        last_heard_at.retain(|&at| at + view.timeouts().outage > latest);
        let is_ending = asked_at.len() > last_heard_at.len();
        if !is_ending {
            self.checkpoint_manager.request_save();
        }
        is_ending
    }

    /// Those of `leavers` that may be dismissed now. It asks for a save if the others need one.
    pub(crate) fn release_disks(
        &mut self,
        now: Now,
        run_state: &RunState,
        mut leavers: Vec<HostId>,
    ) -> Vec<HostId> {
        if run_state.is_loading() && !leavers.is_empty() {
            let needed: BTreeMap<_, _> = self.with_cluster(now, run_state, |it, cluster| {
                let need = |&host| Some((host, it.load_that_needs(cluster, host)?));
                leavers.iter().filter_map(need).collect()
            });
            leavers.retain(|host| !needed.contains_key(host));
            for (host, step) in needed {
                self.leavers.wait(now, host, DiskUse::Load(step));
            }
        }
        if leavers.is_empty() {
            return leavers;
        }
        let view = self.sessions.view(now, run_state);
        let mut needs = BTreeMap::new();
        for &host in &leavers {
            if view.presence(host) == Presence::Awaited
                || view.is_alive(host) && !self.sum_holders.has_reported(view, host)
            {
                needs.insert(host, DiskUse::Unknown);
            } else if let Some(step) = self.sum_holders.last_needed_on(view, host) {
                needs.insert(host, DiskUse::Sums(step));
                self.checkpoint_manager.request_save_from(step);
            }
        }
        let others = leavers.iter().copied().filter(|host| !needs.contains_key(host)).collect();
        for host in self.sum_holders.last_holders_for_fallback(view, others) {
            needs.insert(host, DiskUse::FallbackSums);
            self.checkpoint_manager.request_save_from(run_state.replay_start().next());
        }
        let must_go = |host: &HostId| {
            let has_waited = |(since, _): &(Now, _)| now >= *since + Timeouts::SIGTERM_WAIT_MAX;
            run_state.assignments().host(*host).is_forced_out
                || view.session(*host).report.leaving
                    && self.leavers.waiting.get(host).is_some_and(has_waited)
        };
        let forced: BTreeSet<_> = leavers.iter().copied().filter(must_go).collect();
        let free = leavers.iter().filter(|&it| forced.contains(it) || !needs.contains_key(it));
        let free = free.copied().collect();
        let shards =
            self.with_cluster(now, run_state, |it, cluster| it.needed_disks(cluster, &free));
        needs.extend(shards.into_iter().map(|(host, step)| (host, DiskUse::Shards(step))));

        // A host that must go takes a copy along that the others have counted on, so they wait.
        let is_free = |host: &HostId| forced.is_empty() && !needs.contains_key(host);
        let going: Vec<_> =
            leavers.into_iter().filter(|it| forced.contains(it) || is_free(it)).collect();
        for (host, need) in needs {
            if forced.contains(&host) {
                self.leavers.unfinished.insert(host, (now, need));
            } else {
                self.leavers.wait(now, host, need);
            }
        }
        going
    }

    /// The end of a run dismisses every host, whatever is on its disk. Nothing can be copied from
    /// such a host, so its drain is refused for as long as the run needs that disk.
    pub(crate) fn check_drain(
        &mut self,
        run_state: &RunState,
        host: HostId,
    ) -> Result<(), Refusal> {
        let now = self.now();
        let view = self.sessions.view(now, run_state);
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
        let sum = may_replay.then(|| self.sum_holders.last_needed_on(view, host)).flatten();
        let shards = self
            .with_cluster(now, run_state, |it, cluster| it.needed_disks(cluster, &[host].into()));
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
            cluster.leader.release_disks(NOW, &cluster.run_state, vec![host]) == [host]
        };
        assert!(!may_go(&mut cluster));
        let Cluster { leader, run_state } = &mut cluster;
        let listing = SumReport::Inventory { restore: RestoreId(0), spans: Vec::new() };
        leader.sum_holders.on_report(leader.sessions.view(NOW, run_state), host, &listing);
        assert!(may_go(&mut cluster));
        cluster.restart(0);
        assert!(!may_go(&mut cluster));
    }
}
