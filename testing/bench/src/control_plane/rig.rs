//! Real coordinators with pools of stub hosts.

use std::{
    collections::BTreeSet,
    net::{SocketAddr, TcpListener},
    process::Command,
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use spareline_node::unix_seconds;
use spareline_protocol::{CheckPolicy, RunSpec, Step};
use tokio::time::sleep;

use super::{
    sections::POOLS_MIN,
    shape::{SLOTS_PER_DOMAIN, Shape},
    share::{Sections, Share},
    stub_pool::StubPool,
};
use crate::{
    cluster::{COORDINATORS, Cluster, Process, Reach, Site, until},
    figures::row,
    history::Line,
    stub_host::{Stats, StepTimes},
};

/// A host takes up to six descriptors while it starts, and a process may have only 20,000.
const HOSTS_PER_PROCESS_MAX: u32 = 2_500;
const POOLS_PER_THREAD: usize = 24;

#[derive(clap::Args)]
pub(super) struct Setup {
    /// The hosts of a group. Each 64 of them are a domain of 8 machines, with a ninth of spares
    #[arg(long, default_value_t = 512, value_parser = clap::value_parser!(u32).range(64..=8192))]
    pub ranks: u32,
    /// Time only launch and steps. Every host then stores a part of each sum, and not two of each lane
    #[arg(long)]
    pub no_faults: bool,
    #[arg(long, value_name = "MS", default_value_t = 5000)]
    compute_ms: u64,
    /// The steps between two checkpoints, or 0 for none
    #[arg(long, value_name = "STEPS", default_value_t = 10)]
    checkpoint_every: u64,
    /// Start the machines at random within this time
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    start_within: u64,
    /// Let hosts reach a relay in their own process without a socket, and answer their own pings, so
    /// that ten times as many fit
    #[arg(long)]
    channels: bool,
    /// Run only the leads, with scripted members. Those of one section have sockets, and vote last. The
    /// leader is killed at the end
    #[arg(long, requires = "no_faults", conflicts_with_all = ["channels", "listen", "dial_leader_only", "start_within"])]
    pub scripted: bool,
    /// Let arriving hosts dial only the first leader. The coordinators share one network interface
    #[arg(long, requires = "no_faults")]
    dial_leader_only: bool,
    /// Leave the hosts to other machines, whose `stub-pool` processes connect to this address.
    /// Anyone who can reach this machine can then join the run
    #[arg(long, value_name = "IP:PORT", requires = "pools")]
    listen: Option<SocketAddr>,
    /// How many `stub-pool` processes to start, or with --listen to wait for. Each needs a core
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pools: Option<u32>,
}

pub(super) struct Rig {
    pub(super) stub_pools: Vec<StubPool>,
    _local_pools: Vec<Process>,
    pub(super) cluster: Cluster,
    pub(super) shape: Shape,
    pub(super) compute: Duration,
    /// How many hosts have real connections.
    connected: u32,
    /// The last step that was waited for.
    pub(super) step: Step,
    /// The names of the hosts that the benchmark has ended.
    pub(super) dead: BTreeSet<String>,
}

impl Rig {
    pub(super) async fn launch(site: &Site, groups: u32, setup: &Setup) -> Result<Self> {
        let shape = Shape { groups, ranks: setup.ranks };
        let spec = RunSpec {
            groups,
            hosts_per_group: shape.ranks,
            hosts_per_domain: SLOTS_PER_DOMAIN,
            min_groups: groups * 3 / 4,
            borrow_spares: true,
            checkpoint_every_steps: setup.checkpoint_every,
            // Stub hosts ignore the cap. It makes each store a stripe of their small sum, as hosts
            // with a large one do. A standby then fetches the sum from its whole lane, and the
            // connections of hundreds of standbys would swamp the machine that they share.
            link_mbit: setup.no_faults.into(),
            // Scripted hosts compute no checks.
            checks: if setup.scripted {
                CheckPolicy { sample_share: 0.0, ..CheckPolicy::default() }
            } else {
                CheckPolicy::default()
            },
            ..RunSpec::default()
        };
        let (mut stub_pools, _local_pools) = gather_pools(shape, setup).await?;
        let section_ranks = setup.scripted.then(|| spec.ranks_per_relay());
        let sections = section_ranks.map(|it| Sections::hosts(shape, it));
        let connected =
            sections.map_or(shape.hosts(), |it| (it.len() + it[it.len() - 1].len() - 1) as u32);
        let launched_t = unix_seconds();
        let cluster = Cluster::start_at(
            site,
            spec,
            true,
            setup.listen.map_or(Reach::Tls, |it| Reach::Open(it.ip())),
        )?;
        let mut leader = None;
        if setup.dial_leader_only {
            let name = cluster.status().await?.coordinator;
            leader = COORDINATORS.iter().position(|it| *it == name);
        }
        let (compute, count) = (Duration::from_millis(setup.compute_ms), stub_pools.len());
        let first = |nth: usize| (u64::from(shape.hosts()) * nth as u64 / count as u64) as u32;
        let ips = Vec::from_iter(stub_pools.iter().map(|pool| pool.ip));
        for (nth, pool) in stub_pools.iter_mut().enumerate() {
            pool.start(&Share {
                shape,
                hosts: first(nth)..first(nth + 1),
                first_on_machine: first(ips.partition_point(|&ip| ip < pool.ip)),
                compute,
                start_within: Duration::from_secs(setup.start_within),
                coordinators: cluster.addresses.clone(),
                uses_channels: setup.channels,
                credentials: cluster.credentials.clone(),
                sections: section_ranks.map(|ranks| Sections { ranks, pool: nth, pools: count }),
                leader,
            })?;
        }
        row("hosts", format!("{} in {groups} groups and {count} processes", shape.hosts()));

        let (step, dead) = (Step(0), BTreeSet::new());
        let mut rig =
            Self { stub_pools, _local_pools, cluster, shape, compute, connected, step, dead };
        // This fails at once if a pool could not start its hosts.
        rig.stats()?;
        let (first, size) = rig.next_commit().await?;
        let took_s = first.told_t - launched_t;
        row("launch to first commit", format!("{took_s:.1} s, with {size} groups"));
        while rig.next_commit().await?.1 < groups {}
        Ok(rig)
    }

    pub(super) fn live_hosts(&self) -> u32 {
        self.connected - self.dead.len() as u32
    }

    /// The statistics of all hosts, from the last step that was waited for.
    pub(super) fn stats(&mut self) -> Result<Stats> {
        let step = self.step;
        let ask = |pools: &mut [StubPool]| pools.iter_mut().map(|it| it.stats(step)).collect();
        let answers: Vec<Vec<_>> = thread::scope(|scope| {
            let shares = self.stub_pools.chunks_mut(POOLS_PER_THREAD);
            let threads = Vec::from_iter(shares.map(|pools| scope.spawn(move || ask(pools))));
            threads.into_iter().map(|it| it.join().expect("asking does not panic")).collect()
        });
        let mut stats = Stats::default();
        for answer in answers.into_iter().flatten() {
            stats.add(answer?);
        }
        Ok(stats)
    }

    /// The lines of this event in the histories of all coordinators.
    pub(super) fn lines(&mut self, event: &'static str) -> impl Iterator<Item = &Line> {
        let lines = self.cluster.follow_histories(&COORDINATORS);
        lines.iter().filter(move |line| line.event == event)
    }

    /// Waits for the next step, and returns its times and the number of groups in it.
    pub(super) async fn next_commit(&mut self) -> Result<(StepTimes, u32)> {
        self.step = self.step.next();
        let step = self.step;
        let mut find = || self.lines("committed").find(|line| line.step == step.0).cloned();
        let line = until(&format!("step {step}"), async || find()).await?;
        // Do not poll the hosts while the commit is reaching them.
        sleep(self.compute / 2).await;
        let times = self.stats()?.steps.remove(&step).unwrap_or_default();
        Ok((times, line.groups.len() as u32))
    }

    pub(super) async fn check(&mut self) -> Result<()> {
        let blamed = BTreeSet::from_iter(self.lines("fenced").map(|line| line.host.clone()));
        let healthy = blamed.difference(&self.dead).count();
        let saved = BTreeSet::from_iter(self.lines("checkpoint").map(|line| line.step));
        row("checkpoints completed", saved.len());
        row("healthy hosts evicted", healthy);
        self.stats()?.check(&self.cluster.client.log().await?)?;
        ensure!(self.lines("restore").count() == 0, "the run went back to a checkpoint");
        ensure!(healthy == 0, "healthy hosts were evicted");
        Ok(())
    }
}

/// The pools, with those of one machine in a row, and the processes of any that were started here.
async fn gather_pools(shape: Shape, setup: &Setup) -> Result<(Vec<StubPool>, Vec<Process>)> {
    let listener = TcpListener::bind(setup.listen.unwrap_or(([127, 0, 0, 1], 0).into()))?;
    listener.set_nonblocking(true)?;
    // Some cores are left to the coordinators, which would have machines of their own.
    let cores = thread::available_parallelism()?.get() as u32;
    let needed = shape.hosts().div_ceil(HOSTS_PER_PROCESS_MAX);
    let count = setup.pools.unwrap_or(needed.max(cores * 7 / 8));
    let count = count.max(POOLS_MIN * u32::from(setup.scripted));
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("stub-pool").arg(listener.local_addr()?.to_string());
    let local = (0..count).filter(|_| setup.listen.is_none()).map(|_| command.spawn().map(Process));
    let (local, mut pools) = (local.collect::<Result<_, _>>()?, Vec::new());
    while pools.len() < count as usize {
        let (socket, _) = until("the stub pools", async || listener.accept().ok()).await?;
        pools.push(StubPool::new(socket)?);
    }
    pools.sort_by_key(|pool| pool.ip);
    Ok((pools, local))
}

pub(super) fn format_ms(seconds: f64) -> String {
    format!("{:.1} ms", seconds * 1e3)
}
