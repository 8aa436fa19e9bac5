//! In a stop, gives a request that the store has not answered to a second host as well.
//!
//! The first host's mount may hang, or a bucket may have lost the request. Its timeout would come too
//! late for the stop. The first try goes on, and whichever succeeds first cancels the other.

use spareline_protocol::{HostId, Job, Now};

use super::{CheckpointManager, ClusterView, jobs::is_same_work};

/// A store that answers none of these is down.
const TRIES_MAX: usize = 3;

impl CheckpointManager {
    pub(super) fn assign_second_tries(&mut self, now: Now, cluster: &ClusterView) {
        let usual = cluster.timeouts().final_save / 3;
        let limit = |since| self.patience(since, usual);
        let is_stalled = |host| self.store.has_stalled(now, cluster, host);
        let unanswered = self.jobs.unanswered(now, limit, is_stalled);
        // If the store is only narrow, second uploads slow it down. So one at a time finds that out.
        let mut may_probe = !self.jobs.is_probing(now, limit);
        let is_nearly_sent = self.upload.as_ref().is_some_and(|upload| {
            let checkpoint = cluster.catalog.get(upload.step);
            checkpoint.is_some_and(|it| upload.sent.len() * 2 >= it.shards.len())
        });
        for (first, job, is_overdue) in unanswered {
            let Some(second) = self.second_host(now, cluster, &job) else { continue };
            let has_stalled = |host| self.store.has_stalled(now, cluster, host);
            let is_sure = has_stalled(first) && !has_stalled(second);
            let job = match job {
                _ if !(is_overdue || is_sure) => continue,
                Job::Upload { shard, .. } => {
                    if !(is_sure || is_nearly_sent || std::mem::take(&mut may_probe)) {
                        continue;
                    }
                    // The first try may hold all of `store_mbit`, and is not using it.
                    if self.jobs.allowance(cluster, &[shard]).0 == 0 {
                        self.jobs.cancel(|host, it| host == first && *it == job);
                    }
                    let (1, bytes_per_s) = self.jobs.allowance(cluster, &[shard]) else { continue };
                    Job::Upload { shard, bytes_per_s }
                }
                job => job,
            };
            self.jobs.assign_again(now, cluster, second, job);
        }
    }

    /// A host that could do the job and is not trying to, if possible on another machine.
    fn second_host(&self, now: Now, cluster: &ClusterView, job: &Job) -> Option<HostId> {
        let trying = self.jobs.iter().filter(|(_, it)| is_same_work(it, job));
        let trying = Vec::from_iter(trying.map(|(host, _)| host));
        let mut able = match job {
            _ if trying.len() >= TRIES_MAX => return None,
            Job::Upload { shard, .. } => self.inventories.senders(cluster, shard),
            _ => self.store_users(cluster),
        };
        able.retain(|host| !trying.contains(host));
        let machine = |host| cluster.hosts.get(host).machine;
        able.into_iter().min_by_key(|&host| {
            let is_beside = trying.iter().any(|&it| machine(it) == machine(host));
            (is_beside, self.store.has_stalled(now, cluster, host))
        })
    }

    /// Call this when a host has done a job. If that was a second try, the first has stalled.
    pub(super) fn end_other_tries(
        &mut self,
        now: Now,
        cluster: &ClusterView,
        job: &Job,
        is_second_try: bool,
    ) {
        for host in self.jobs.cancel_tries(job).into_iter().filter(|_| is_second_try) {
            self.store.note_stall(now, cluster, host);
            let what =
                "got no answer from the store, and another host did; check its machine's mount";
            self.report_of(now, Some(host), what.into());
        }
    }
}
