//! A process full of stub hosts. It answers each line on its input with their statistics, and ends
//! when that input does.

use std::{
    io::{self, BufRead, BufReader, Write},
    net::{Ipv4Addr, SocketAddr},
    ops::Range,
    process::{ChildStdout, Command, Stdio},
    time::Duration,
};

use anyhow::{Context, Result};
use spareline_protocol::{GroupId, PlacementHint, Rank, Slot};

use crate::{
    cluster::Process,
    stub_host::{self, HostConfig, PoolConfig, SharedStats, Stats},
};

pub(super) const HOSTS_PER_GROUP: u32 = 64;
pub(super) const HOSTS_PER_DOMAIN: u32 = 8;
pub(super) const HOSTS_PER_GROUP_WITH_SPARES: u32 =
    HOSTS_PER_GROUP + HOSTS_PER_GROUP / HOSTS_PER_DOMAIN;
/// Below the ephemeral range. Tens of thousands of listeners inside it would use it up.
const FIRST_PORT: u16 = 20_000;
const COMMIT_DELAY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    first: u32,
    end: u32,
    compute_ms: u64,
    coordinators: Vec<String>,
}

pub async fn serve(args: Args) -> Result<()> {
    let Args { first, end, compute_ms, coordinators } = args;
    let stats = SharedStats::default();
    let pool_config = PoolConfig {
        coordinators,
        compute: Duration::from_millis(compute_ms),
        commit_delay: COMMIT_DELAY,
        stats,
    };
    let stub_hosts = (first..end).map(|host| stub_host::start(config_of(host), &pool_config));
    let _stub_hosts = stub_hosts.collect::<Result<Vec<_>, _>>()?;
    let answer = move || {
        for _ in io::stdin().lines() {
            let stats = pool_config.stats.lock().clone();
            writeln!(io::stdout(), "{}", serde_json::to_string(&stats)?)?;
        }
        Ok(())
    };
    tokio::task::spawn_blocking(answer).await?
}

/// Hosts are numbered group by group: first the group, then a spare for each of its domains.
fn config_of(host: u32) -> HostConfig {
    let (group, nth) = (host / HOSTS_PER_GROUP_WITH_SPARES, host % HOSTS_PER_GROUP_WITH_SPARES);
    let (placement_hint, domain) = match nth.checked_sub(HOSTS_PER_GROUP) {
        Some(domain) => (PlacementHint::Spare, domain),
        None => (
            PlacementHint::Slot(Slot { group: GroupId(group), rank: Rank(nth) }),
            nth / HOSTS_PER_DOMAIN,
        ),
    };
    let ip = Ipv4Addr::from_bits(Ipv4Addr::new(127, 64, 0, 1).to_bits() + group);
    HostConfig {
        name: format!("h{host}"),
        domain: format!("d{group}.{domain}"),
        placement_hint,
        listen: SocketAddr::from((ip, FIRST_PORT + nth as u16)),
        delay: Duration::from_millis(rand::random_range(0..250)),
    }
}

/// The benchmark's end of a stub pool.
pub struct StubPool {
    process: Process,
    answers: BufReader<ChildStdout>,
}

impl StubPool {
    pub fn start(hosts: Range<u32>, compute_ms: u64, coordinators: &[String]) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        let numbers = [hosts.start.into(), hosts.end.into(), compute_ms];
        command.arg("stub_pool").args(numbers.map(|number| number.to_string())).args(coordinators);
        let mut process = Process(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
        let answers = BufReader::new(process.0.stdout.take().expect("it is piped"));
        Ok(Self { process, answers })
    }

    pub fn pid(&self) -> u32 {
        self.process.0.id()
    }

    pub fn stats(&mut self) -> Result<Stats> {
        let mut line = String::new();
        writeln!(self.process.0.stdin.as_ref().expect("it is piped"))?;
        self.answers.read_line(&mut line)?;
        serde_json::from_str(&line).context("a process of hosts has failed")
    }
}
