//! A million commits, with a host dying every 430 steps. That is 40 faults a day at 5 s a step.
//!
//! The hosts are a few stub hosts that compute in no time, so the log grows as fast as it can.

use std::{
    collections::{BTreeMap, VecDeque},
    fs,
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use spareline_coordinator::{admin::Client, status::Detail};
use spareline_net::{Network, Security};
use spareline_protocol::{Command, PlacementHint, RunSpec, Step};

use crate::{
    cluster::{COORDINATORS, Cluster, Site, files_under, until},
    figures::{latencies, median, row},
    stub_host::{self, HostConfig, PoolConfig, SharedStats, StepTimes},
    usage::{self, Usage},
};

const GROUPS: u32 = 3;
const STEPS_PER_FAULT: u64 = 430;
/// Machines take turns in repair. If the same few kept failing, they would be quarantined for it.
const MACHINES: u32 = 16;
const WINDOWS: u64 = 20;
const STALL_MAX: Duration = Duration::from_secs(60);

/// Compare commits at the start and the end of a long log, then restart a coordinator on it
#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1000..))]
    steps: u64,
}

pub async fn run(site: &Site, args: Args) -> Result<()> {
    row("load before", usage::load());
    let spec = RunSpec { groups: GROUPS, checkpoint_every_steps: 0, ..RunSpec::default() };
    let mut cluster = Cluster::start(site, spec, false)?;
    let mut pool = Pool::new(&cluster)?;
    let stats = pool.pool_config.stats.clone();
    let window = args.steps / WINDOWS;

    let began = Instant::now();
    pool.train_until(&cluster, Step(window)).await?;
    let first = describe("first", &cluster, &stats, 1..=window).await?;
    pool.train_until(&cluster, Step(args.steps)).await?;
    let last = describe("last", &cluster, &stats, args.steps - window + 1..=args.steps).await?;
    let (took_s, faults) = (began.elapsed().as_secs_f64(), pool.faults);
    row("steps", format!("{} in {took_s:.0} s, with {faults} faults", args.steps));
    ensure!(faults * 2 >= args.steps / STEPS_PER_FAULT, "groups that failed did not come back");
    // Two windows alone cannot tell a trend from noise.
    let medians_us = (0..WINDOWS).map(|nth| {
        let median_s = median(&latencies_s(&stats, nth * window + 1..=(nth + 1) * window));
        format!("{:.0}", median_s * 1e6)
    });
    row("the median of each 5%, in µs", medians_us.collect::<Vec<_>>().join(" "));
    row("a commit at the end, against the start", format!("{:.2} times as long", last / first));

    // Training goes on meanwhile, so a coordinator has a moving target to catch up with.
    let restart_s = restart_a_follower(&mut cluster, false).await?;
    let catch_up_s = restart_a_follower(&mut cluster, true).await?;
    cluster.client.command(Command::Hold { after: None }).await?;
    let log = cluster.client.log().await?;
    stats.lock().check(&log)?;
    row("changes of membership in the log", log.len() - 1);
    row("a coordinator restarts in", format!("{restart_s:.2} s"));
    row("an empty coordinator catches up in", format!("{catch_up_s:.2} s"));
    Ok(())
}

/// Prints how these steps went, and returns their median latency.
async fn describe(
    which: &str,
    cluster: &Cluster,
    stats: &SharedStats,
    steps: RangeInclusive<u64>,
) -> Result<f64> {
    let leader = cluster.status().await?.coordinator;
    let files = files_under(&cluster.folder(&leader));
    let disk_bytes: u64 = files.iter().filter_map(|file| Some(file.metadata().ok()?.len())).sum();
    let (disk_mb, rss_mb) = (disk_bytes as f64 / 1e6, Usage::of(cluster.pid(&leader))?.rss_mb);
    let latencies_s = latencies_s(stats, steps);
    row(&format!("commits, {which} 5%"), latencies(&latencies_s));
    row("  the leader then", format!("{disk_mb:.1} MB on disk, {rss_mb:.0} MB of memory"));
    Ok(median(&latencies_s))
}

fn latencies_s(stats: &SharedStats, steps: RangeInclusive<u64>) -> Vec<f64> {
    let stats = stats.lock();
    steps.filter_map(|step| stats.steps.get(&Step(step))).map(StepTimes::latency_s).collect()
}

/// Restarts a follower, and returns the seconds until it votes again and has every earlier step.
async fn restart_a_follower(cluster: &mut Cluster, is_emptied: bool) -> Result<f64> {
    let leader = cluster.status().await?.coordinator;
    let nth = COORDINATORS.iter().position(|&name| name != leader).expect("there are three");
    let name = COORDINATORS[nth];
    cluster.kill(name);
    if is_emptied {
        fs::remove_dir_all(cluster.folder(name))?;
    }
    let (step, began) = (cluster.status().await?.step, Instant::now());
    cluster.start_coordinator(name)?;
    let network = Network::new("bench", Security::Loopback);
    let client = Client::new(vec![cluster.addresses[nth].clone()], network);
    until(&format!("{name} to catch up"), async || {
        let status = client.status(Detail::Summary).await.ok()?;
        (status.step >= step && status.is_from_a_voter()).then_some(())
    })
    .await?;
    let took_s = began.elapsed().as_secs_f64();

    let (own, leaders) = (client.known_log().await?, cluster.client.log().await?);
    let replay = |log| stub_host::trainer::replay(log, step);
    ensure!(replay(&own) == replay(&leaders), "{name} has another log than the leader");
    Ok(took_s)
}

/// The groups' hosts and one spare.
struct Pool {
    pool_config: PoolConfig,
    alive: BTreeMap<String, stub_host::Running>,
    in_repair: VecDeque<String>,
    faults: u64,
}

impl Pool {
    fn new(cluster: &Cluster) -> Result<Self> {
        let (coordinators, stats) = (cluster.addresses.clone(), SharedStats::default());
        let mut pool = Self {
            pool_config: PoolConfig {
                security: Security::Insecure,
                neighbours: None,
                leader: None,
                coordinators,
                compute: Duration::ZERO,
                commit_delay: Duration::ZERO,
                stats,
            },
            alive: BTreeMap::new(),
            in_repair: (0..MACHINES).map(|nth| format!("h{nth}")).collect(),
            faults: 0,
        };
        (0..=GROUPS).try_for_each(|_| pool.repair())?;
        Ok(pool)
    }

    fn repair(&mut self) -> Result<()> {
        let name = self.in_repair.pop_front().context("no machine is in repair")?;
        let (domain, listen) = (name.clone(), ([127, 0, 0, 1], 0).into());
        let host_config = HostConfig {
            members: None,
            name: name.clone(),
            machine: name.clone(),
            machine_hosts: 1,
            domain,
            placement_hint: PlacementHint::Any,
            listen,
            delay: Duration::ZERO,
        };
        self.alive.insert(name, stub_host::start(host_config, &self.pool_config)?);
        Ok(())
    }

    async fn train_until(&mut self, cluster: &Cluster, last: Step) -> Result<()> {
        let (mut step, mut moved_at) = (Step(0), Instant::now());
        while step <= last {
            tokio::time::sleep(Duration::from_millis(5)).await;
            let reached = self.pool_config.stats.lock().state.unwrap_or_default().0;
            if reached > step {
                (step, moved_at) = (reached, Instant::now());
            }
            ensure!(moved_at.elapsed() < STALL_MAX, "the run is stuck at step {step}");
            if step.0 >= (self.faults + 1) * STEPS_PER_FAULT {
                self.kill_next(cluster).await?;
            }
        }
        Ok(())
    }

    /// Kills the host of each group in turn, once the run has recovered from the last fault.
    async fn kill_next(&mut self, cluster: &Cluster) -> Result<()> {
        let status = cluster.client.status(Detail::Hosts).await?;
        let group = (self.faults % u64::from(GROUPS)) as u32;
        let mut hosts = status.hosts.into_iter();
        let holder = hosts.find(|host| host.slot.is_some_and(|slot| slot.group.0 == group));
        if let Some(holder) = holder.filter(|_| status.participants.len() == GROUPS as usize)
            && self.alive.remove(&holder.name).is_some()
        {
            self.in_repair.push_back(holder.name);
            self.faults += 1;
            self.repair()?;
        }
        Ok(())
    }
}
