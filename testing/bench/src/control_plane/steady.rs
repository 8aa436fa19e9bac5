//! Undisturbed steps: how long a commit takes to reach the hosts, and where that time goes.

use anyhow::{Context, Result, ensure};
use spareline_node::unix_seconds;

use super::{rig::Rig, stub_pool::StubPool};
use crate::{
    figures::{latencies, row},
    history,
    usage::Usage,
};

/// The cost of undisturbed steps at one size.
pub(super) struct Steady {
    pub hosts: u32,
    pub latencies_s: Vec<f64>,
    pub leader_cores: f64,
    pub leader_peak_mb: f64,
}

/// When one commit reached each stage, in seconds after the last vote.
struct CommitPath {
    logged_s: f64,
    relays_told_s: f64,
    hosts_told_s: f64,
    /// In the group that does not share its threads with a thousand other hosts.
    lone_relay_told_s: f64,
    lone_group_told_s: f64,
}

impl Rig {
    pub(super) async fn time_steps(&mut self, steps: u64) -> Result<Steady> {
        let name = self.cluster.status().await?.coordinator;
        let leader = self.cluster.pid(&name);
        let pids: Vec<_> = self.stub_pools.iter().map(StubPool::pid).collect();
        let hosts_cpu_s = || pids.iter().map(|&pid| Ok(Usage::of(pid)?.cpu_s)).sum::<Result<f64>>();
        let (began_t, leader_before, hosts_before_s) =
            (unix_seconds(), Usage::of(leader)?, hosts_cpu_s()?);
        let mut ways = Vec::new();
        for _ in 0..steps {
            ways.push(self.follow_commit(&name).await?);
        }
        let (took_s, used) = (unix_seconds() - began_t, Usage::of(leader)?);
        let latencies_s = ways.iter().map(|way| way.hosts_told_s).collect();
        describe(ways);
        let leader_cores = (used.cpu_s - leader_before.cpu_s) / took_s;
        let Usage { rss_mb, peak_rss_mb, .. } = used;
        row("leader", format!("{leader_cores:.2} cores, {rss_mb:.0} MB, peak {peak_rss_mb:.0} MB"));
        let hosts_cores = (hosts_cpu_s()? - hosts_before_s) / took_s;
        row("all hosts together", format!("{hosts_cores:.1} cores"));
        Ok(Steady { hosts: self.hosts, latencies_s, leader_cores, leader_peak_mb: peak_rss_mb })
    }

    async fn follow_commit(&mut self, leader: &str) -> Result<CommitPath> {
        let ((times, size), step) = (self.next_commit().await?, self.step);
        ensure!(size == self.groups, "step {step} had only {size} groups");
        ensure!(times.told >= self.hosts, "only {} heard of step {step}", times.told);
        let commits = history::times(&self.cluster.history(leader), "committed");
        let logged_t = commits.get(&step.0).context("the leader has lost the step")?;
        let [.., members, relay] = &mut self.stub_pools[..] else {
            unreachable!("both are started")
        };
        Ok(CommitPath {
            logged_s: logged_t - times.voted_t,
            relays_told_s: times.relays_told_t - times.voted_t,
            hosts_told_s: times.latency_s(),
            lone_relay_told_s: relay.stats()?.steps[&step].told_t - times.voted_t,
            lone_group_told_s: members.stats()?.steps[&step].told_t - times.voted_t,
        })
    }
}

fn describe(mut ways: Vec<CommitPath>) {
    let pool_config = |label, of: fn(&CommitPath) -> f64| {
        row(label, latencies(&ways.iter().map(of).collect::<Vec<_>>()));
    };
    pool_config("last vote to the commit", |way| way.logged_s);
    pool_config("  to the last relay told", |way| way.relays_told_s);
    pool_config("  to the last host told", |way| way.hosts_told_s);
    pool_config("  to a group with threads of its own", |way| way.lone_group_told_s);
    pool_config("    of that, after its relay heard", |way| {
        way.lone_group_told_s - way.lone_relay_told_s
    });
    ways.sort_by(|a, b| b.hosts_told_s.total_cmp(&a.hosts_told_s));
    for (way, label) in ways.iter().zip(["the worst step", "  the second", "  the third"]) {
        let [logged, relays, hosts] =
            [way.logged_s, way.relays_told_s, way.hosts_told_s].map(|seconds| seconds * 1e3);
        let stages = format!("commit {logged:.0} ms, relays {relays:.0} ms, all {hosts:.0} ms");
        row(label, stages);
    }
}
