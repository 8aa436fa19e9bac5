//! The deaths of machines, of domains and of the leader, each just before a step's last vote.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use anyhow::{Result, ensure};
use spareline_node::unix_seconds;
use tokio::time::sleep;

use super::{
    rig::{Rig, format_ms},
    shape::{domain_of, host_name, machine_of},
    stub_pool::Death,
};
use crate::{figures::row, stub_host::Stats, usage::Usage};

const STEPS_WITHOUT_GROUP_MAX: u32 = 12;

impl Rig {
    /// Sleeps until shortly before the first vote. A fault at that moment cannot overlap with
    /// compute, so it costs the most.
    async fn await_votes(&mut self) -> Result<Stats> {
        let stats = self.stats()?;
        let left_s = stats.steps[&self.step].told_t + self.compute.as_secs_f64() - unix_seconds();
        sleep(Duration::from_secs_f64((left_s - 0.05).max(0.0))).await;
        Ok(stats)
    }

    /// Each fault strikes another group. Rank 0 is a relay, and the last rank's machine has none.
    pub(super) async fn kill_machines_and_domains(&mut self) -> Result<()> {
        let last = self.shape.ranks - 1;
        let [machine_of, domain_of] = [machine_of, domain_of];
        let faults = [
            ("a machine loses power", last, machine_of, Death::PowerLoss),
            ("a relay's machine loses power", 0, machine_of, Death::PowerLoss),
            ("a relay's machine is killed", 0, machine_of, Death::Kill),
            ("a domain loses power", 0, domain_of, Death::PowerLoss),
            ("a domain is killed", last, domain_of, Death::Kill),
        ];
        for (group, (label, rank, extent, death)) in (0..self.shape.groups).zip(faults) {
            let hosts = extent(self.shape.host_in(group, rank));
            // Every dead host is replaced by a spare, of which a small run has too few.
            if self.dead.len() + hosts.len() <= self.shape.hosts() as usize / 9 {
                self.strike(label, hosts, death).await?;
            }
        }
        Ok(())
    }

    async fn strike(&mut self, label: &str, hosts: Range<u32>, death: Death) -> Result<()> {
        let generation = self.cluster.status().await?.generation;
        let before = self.await_votes().await?;
        let struck_t = unix_seconds();
        self.stub_pools.iter_mut().try_for_each(|pool| pool.end(hosts.clone(), death))?;
        self.dead.extend(hosts.map(host_name));
        let (times, size) = self.next_commit().await?;
        let redos = self.cluster.status().await?.generation.0 - generation.0;
        let mut steps_without = 1;
        while self.next_commit().await?.1 < self.shape.groups {
            steps_without += 1;
            ensure!(steps_without <= STEPS_WITHOUT_GROUP_MAX, "{label}: its group stays away");
        }
        let blamed = self.lines("fenced").filter(|line| line.t > struck_t);
        let blamed = BTreeSet::from_iter(blamed.map(|line| line.host.clone()));
        let (healthy, out) = (blamed.difference(&self.dead).count(), self.shape.groups - size);
        let connections = self.stats()?.connections - before.connections;
        row(label, format!("{} to the next commit", format_ms(times.told_t - struck_t)));
        row("  new generations until then", redos);
        row("  groups out, and for how many steps", format!("{out}, {steps_without}"));
        row("  healthy hosts blamed", healthy);
        row("  new connections", connections);
        Ok(())
    }

    pub(super) async fn kill_the_leader(&mut self) -> Result<()> {
        let leader = self.cluster.status().await?.coordinator;
        let before = self.await_votes().await?;
        let killed_t = unix_seconds();
        self.cluster.kill(&leader);
        let (times, size) = self.next_commit().await?;
        let after = self.stats()?;
        let since_s = unix_seconds() - killed_t;
        let welcomes = after.welcomes - before.welcomes;
        row("the leader's death to the next commit", format_ms(times.told_t - killed_t));
        row("  to the last host's new session", format_ms(after.welcomed_t - killed_t));
        row("  groups out", self.shape.groups - size);
        row("  new connections", after.connections - before.connections);
        let knocks = (after.failed_dials - before.failed_dials) as f64 / since_s;
        row("  refused at the dead leader's port", format!("{knocks:.0} a second"));
        let successor = Usage::of(self.cluster.pid(&self.cluster.status().await?.coordinator))?;
        row("  the new leader's peak", format!("{:.0} MB", successor.peak_rss_mb));
        ensure!(welcomes >= self.live_hosts().into(), "only {welcomes} hosts were welcomed");
        self.next_commit().await.map(drop)
    }
}
