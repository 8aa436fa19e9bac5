//! Undisturbed steps: how long a commit takes to reach the hosts, and where that time goes.

use anyhow::{Result, ensure};
use spareline_node::unix_seconds;

use super::rig::{Rig, format_ms};
use crate::{
    figures::{latencies, row},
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
    step: u64,
    logged_s: f64,
    relays_told_s: f64,
    hosts_told_s: f64,
}

impl Rig {
    pub(super) async fn time_steps(&mut self, steps: u64) -> Result<Steady> {
        let leader = self.cluster.pid(&self.cluster.status().await?.coordinator);
        let (began_t, leader_before, before) = (unix_seconds(), Usage::of(leader)?, self.stats()?);
        let mut paths = Vec::new();
        for _ in 0..steps {
            paths.push(self.follow_commit().await?);
        }
        let (took_s, used, after) = (unix_seconds() - began_t, Usage::of(leader)?, self.stats()?);
        let latencies_s = paths.iter().map(|path| path.hosts_told_s).collect();
        describe(paths);
        row("the clocks' error, at most", format_ms(after.clock_error_s));
        let leader_cores = (used.cpu_s - leader_before.cpu_s) / took_s;
        let Usage { rss_mb, peak_rss_mb, .. } = used;
        row("leader", format!("{leader_cores:.2} cores, {rss_mb:.0} MB, peak {peak_rss_mb:.0} MB"));
        row("all hosts together", format!("{:.1} cores", (after.cpu_s - before.cpu_s) / took_s));
        let hosts = self.live_hosts();
        Ok(Steady { hosts, latencies_s, leader_cores, leader_peak_mb: peak_rss_mb })
    }

    async fn follow_commit(&mut self) -> Result<CommitPath> {
        let ((times, size), step) = (self.next_commit().await?, self.step);
        ensure!(size == self.shape.groups, "step {step} had only {size} groups");
        ensure!(times.told >= self.live_hosts(), "only {} heard of step {step}", times.told);
        // The leader is the first to know.
        let commits = self.lines("committed").filter(|line| line.step == step.0);
        let logged_t = commits.map(|line| line.t).fold(f64::INFINITY, f64::min);
        Ok(CommitPath {
            step: step.0,
            logged_s: logged_t - times.voted_t,
            relays_told_s: times.relays_told_t - times.voted_t,
            hosts_told_s: times.latency_s(),
        })
    }
}

fn describe(mut paths: Vec<CommitPath>) {
    let stage = |label, of: fn(&CommitPath) -> f64| {
        row(label, latencies(&paths.iter().map(of).collect::<Vec<_>>()));
    };
    stage("last vote to the commit", |path| path.logged_s);
    stage("  to the last relay told", |path| path.relays_told_s);
    stage("  to the last host told", |path| path.hosts_told_s);
    paths.sort_by(|a, b| b.hosts_told_s.total_cmp(&a.hosts_told_s));
    for (path, label) in paths.iter().zip(["the worst step", "  the second", "  the third"]) {
        let [logged, relays, hosts] =
            [path.logged_s, path.relays_told_s, path.hosts_told_s].map(|seconds| seconds * 1e3);
        let stages = format!("commit {logged:.0} ms, relays {relays:.0} ms, all {hosts:.0} ms");
        row(label, format!("step {}: {stages}", path.step));
    }
}
