//! Real coordinators with pools of stub hosts, and the faults that are timed on them.

use std::time::Duration;

use anyhow::{Result, ensure};
use spareline_node::unix_seconds;
use spareline_protocol::{RunSpec, Step};
use tokio::time::sleep;

use super::stub_pool::{HOSTS_PER_DOMAIN, HOSTS_PER_GROUP, HOSTS_PER_GROUP_WITH_SPARES, StubPool};
use crate::{
    cluster::{COORDINATORS, Cluster, Site, until},
    figures::row,
    stub_host::{Stats, StepTimes, trainer::JITTER},
    usage::Usage,
};

/// A host takes up to six descriptors while it starts, and a process may have only 20,000.
const HOSTS_PER_PROCESS_MAX: u32 = 2_500;

pub(super) struct Rig {
    /// The last pool holds only the relay of group 0, and the one before it the rest of that group.
    /// They measure a group that does not share its threads, and let the relay be killed alone.
    pub(super) stub_pools: Vec<StubPool>,
    pub(super) cluster: Cluster,
    pub(super) groups: u32,
    pub(super) hosts: u32,
    pub(super) compute: Duration,
    /// The last step that was waited for.
    pub(super) step: Step,
    pub(super) killed_hosts: usize,
}

impl Rig {
    /// Starts everything at once.
    pub(super) async fn launch(site: &Site, groups: u32, compute_ms: u64) -> Result<Self> {
        let spec = RunSpec {
            groups,
            hosts_per_group: HOSTS_PER_GROUP,
            hosts_per_domain: HOSTS_PER_DOMAIN,
            min_groups: groups * 3 / 4,
            checkpoint_every_steps: 0,
            relays: Some(true),
            ..RunSpec::default()
        };
        let (launched_t, hosts) = (unix_seconds(), groups * HOSTS_PER_GROUP_WITH_SPARES);
        let cluster = Cluster::start(site, spec, true)?;
        // Some cores are left to the coordinators, which would have machines of their own.
        let cores = std::thread::available_parallelism()?.get() as u32;
        let each = hosts.div_ceil((cores * 7 / 8).max(1)).min(HOSTS_PER_PROCESS_MAX);
        let firsts = (HOSTS_PER_GROUP..hosts).step_by(each as usize);
        let ranges = firsts.map(|first| first..hosts.min(first + each));
        let stub_pools = ranges.chain([1..HOSTS_PER_GROUP, 0..1]);
        let stub_pools =
            stub_pools.map(|range| StubPool::start(range, compute_ms, &cluster.addresses));
        let stub_pools = stub_pools.collect::<Result<Vec<_>>>()?;
        row("hosts", format!("{hosts} in {groups} groups and {} processes", stub_pools.len()));

        let compute = Duration::from_millis(compute_ms);
        let step = Step(0);
        let mut rig = Self { stub_pools, cluster, groups, hosts, compute, step, killed_hosts: 0 };
        let (first, size) = rig.next_commit().await?;
        let took_s = first.told_t - launched_t;
        row("launch to first commit", format!("{took_s:.1} s, with {size} groups"));
        while rig.next_commit().await?.1 < groups {}
        Ok(rig)
    }

    pub(super) fn stats(&mut self) -> Result<Stats> {
        let mut stats = Stats::default();
        for stub_pool in &mut self.stub_pools {
            stats.add(stub_pool.stats()?);
        }
        Ok(stats)
    }

    /// Waits for the next step, and returns its times and the number of groups in it.
    pub(super) async fn next_commit(&mut self) -> Result<(StepTimes, u32)> {
        self.step = self.step.next();
        let step = self.step;
        let find = || {
            let mut lines = COORDINATORS.into_iter().flat_map(|name| self.cluster.history(name));
            lines.find(|line| line.event == "committed" && line.step == step.0)
        };
        let line = until(&format!("step {step}"), async || find()).await?;
        // Do not poll the hosts while the commit is reaching them.
        sleep(self.compute / 2).await;
        let times = self.stats()?.steps.remove(&step).unwrap_or_default();
        Ok((times, line.groups.len() as u32))
    }

    /// Sleeps until shortly before the last vote. A fault at that moment cannot overlap with
    /// compute, so it costs the most.
    pub(super) async fn await_votes(&mut self) -> Result<Stats> {
        let stats = self.stats()?;
        let slowest_s = self.compute.as_secs_f64() * (1.0 + JITTER);
        let left_s = stats.steps[&self.step].told_t + slowest_s - 0.05 - unix_seconds();
        sleep(Duration::from_secs_f64(left_s.max(0.0))).await;
        Ok(stats)
    }

    pub(super) async fn kill_a_relay(&mut self) -> Result<()> {
        let relay = self.stub_pools.pop();
        let before = self.await_votes().await?;
        let killed_t = unix_seconds();
        drop(relay);
        (self.hosts, self.killed_hosts) = (self.hosts - 1, self.killed_hosts + 1);
        let (times, _) = self.next_commit().await?;
        let mut steps_without = 1;
        while self.next_commit().await?.1 < self.groups {
            steps_without += 1;
        }
        row("a relay's death to the next commit", format_ms(times.told_t - killed_t));
        row("  steps without its group", steps_without);
        row("  new connections", self.stats()?.connections - before.connections);
        Ok(())
    }

    pub(super) async fn kill_the_leader(&mut self) -> Result<()> {
        let leader = self.cluster.status().await?.coordinator;
        let before = self.await_votes().await?;
        let killed_t = unix_seconds();
        self.cluster.kill(&leader);
        let (times, _) = self.next_commit().await?;
        let after = self.stats()?;
        let since_s = unix_seconds() - killed_t;
        let welcomes = after.welcomes - before.welcomes;
        ensure!(welcomes >= self.hosts.into(), "the new leader welcomed only {welcomes} hosts");
        row("the leader's death to the next commit", format_ms(times.told_t - killed_t));
        row("  to the last host's new session", format_ms(after.welcomed_t - killed_t));
        row("  new connections", after.connections - before.connections);
        let knocks = (after.failed_dials - before.failed_dials) as f64 / since_s;
        row("  refused at the dead leader's port", format!("{knocks:.0} a second"));
        let successor = Usage::of(self.cluster.pid(&self.cluster.status().await?.coordinator))?;
        row("  the new leader's peak", format!("{:.0} MB", successor.peak_rss_mb));
        self.next_commit().await.map(drop)
    }

    pub(super) async fn check(&mut self) -> Result<()> {
        let leader = self.cluster.status().await?.coordinator;
        let fenced = self.cluster.history(&leader).into_iter().filter(|it| it.event == "fenced");
        let evicted = fenced.count().saturating_sub(self.killed_hosts);
        row("healthy hosts evicted", evicted);
        self.stats()?.check(&self.cluster.client.log().await?)?;
        ensure!(evicted == 0, "healthy hosts were evicted");
        Ok(())
    }
}

pub(super) fn format_ms(seconds: f64) -> String {
    format!("{:.1} ms", seconds * 1e3)
}
