//! A process full of stub hosts. It connects to the benchmark, which may be on another machine, and
//! ends when that connection does.

use std::{
    collections::BTreeMap,
    io::{BufRead, BufReader, Write},
    net::{IpAddr, TcpStream},
    ops::Range,
    time::Duration,
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use spareline_net::{Role, Security};
use spareline_node::unix_seconds;
use spareline_protocol::Step;
use tokio::runtime::Handle;

use super::share::{Share, config_of};
use crate::{
    cluster::until,
    stub_host::{self, PoolConfig, SharedStats, Stats},
    usage::Usage,
};

const COMMIT_DELAY: Duration = Duration::from_millis(100);
/// The fastest of this many round trips gives the difference between two machines' clocks.
const CLOCK_READINGS: usize = 6;

/// Carry some of the hosts of a `control-plane --listen` on another machine
#[derive(clap::Args)]
pub struct Args {
    /// The address that the benchmark listens on
    benchmark: String,
}

/// How hosts die.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Death {
    /// Their connections close.
    Kill,
    /// Their connections stay open, and fall silent.
    PowerLoss,
}

#[derive(Serialize, Deserialize)]
enum Request {
    Clock,
    /// The statistics of this step and later ones.
    Stats(Step),
    Die(Range<u32>, Death),
}

pub async fn serve(args: Args) -> Result<()> {
    let socket = until("the benchmark", async || TcpStream::connect(&args.benchmark).ok()).await?;
    let (ip, runtime) = (socket.local_addr()?.ip(), Handle::current());
    let mut lines = JsonLines::new(socket)?;
    // A thread of its own reads the clock without waiting for the hosts' thread.
    let answer = move || {
        let _runtime = runtime.enter();
        let share: Share = lines.read()?;
        let pool_config = PoolConfig {
            coordinators: share.coordinators.clone(),
            security: Security::from_flags(
                share.credentials.as_deref(),
                Role::Host,
                share.credentials.is_none(),
            )?,
            compute: share.compute,
            commit_delay: COMMIT_DELAY,
            stats: SharedStats::default(),
            leader: share.leader,
            neighbours: share.uses_channels.then(Default::default),
        };
        let start = |host| Ok((host, stub_host::start(config_of(host, &share, ip), &pool_config)?));
        let mut hosts: BTreeMap<_, _> = match share.sections {
            Some(it) => it.start(&share, ip, &pool_config)?.into_iter().collect(),
            None => share.hosts.clone().map(start).collect::<Result<_>>()?,
        };
        while let Ok(request) = lines.read() {
            match request {
                Request::Clock => lines.write(&unix_seconds())?,
                Request::Stats(step) => {
                    let mut stats = pool_config.stats.lock().since(step);
                    stats.cpu_s = Usage::of(std::process::id())?.cpu_s;
                    lines.write(&stats)?;
                }
                Request::Die(dead, Death::Kill) => hosts.retain(|host, _| !dead.contains(host)),
                Request::Die(dead, Death::PowerLoss) => {
                    hosts.range(dead).for_each(|(_, host)| host.cut_power());
                }
            }
        }
        Ok(())
    };
    tokio::task::spawn_blocking(answer).await?
}

/// The benchmark's end of a stub pool.
pub struct StubPool {
    pub ip: IpAddr,
    lines: JsonLines,
}

impl StubPool {
    pub fn new(socket: TcpStream) -> Result<Self> {
        Ok(Self { ip: socket.peer_addr()?.ip(), lines: JsonLines::new(socket)? })
    }

    pub fn start(&mut self, share: &Share) -> Result<()> {
        self.lines.write(share)
    }

    pub fn end(&mut self, hosts: Range<u32>, death: Death) -> Result<()> {
        self.lines.write(&Request::Die(hosts, death))
    }

    /// The statistics from this step on, with their times on this machine's clock.
    pub fn stats(&mut self, step: Step) -> Result<Stats> {
        let mut best = (f64::INFINITY, 0.0);
        for _ in 0..CLOCK_READINGS {
            let asked_t = unix_seconds();
            let theirs_t: f64 = self.ask(&Request::Clock)?;
            let error_s = (unix_seconds() - asked_t) / 2.0;
            if error_s < best.0 {
                best = (error_s, asked_t + error_s - theirs_t);
            }
        }
        let mut stats: Stats = self.ask(&Request::Stats(step))?;
        stats.set_clock(best.1, best.0);
        Ok(stats)
    }

    fn ask<T: DeserializeOwned>(&mut self, request: &Request) -> Result<T> {
        self.lines.write(request)?;
        self.lines.read().context("a process of hosts has failed")
    }
}

struct JsonLines(BufReader<TcpStream>);

impl JsonLines {
    fn new(socket: TcpStream) -> Result<Self> {
        socket.set_nodelay(true)?;
        Ok(Self(BufReader::new(socket)))
    }

    fn write(&mut self, value: &impl Serialize) -> Result<()> {
        Ok(self.0.get_mut().write_all((serde_json::to_string(value)? + "\n").as_bytes())?)
    }

    fn read<T: DeserializeOwned>(&mut self) -> Result<T> {
        let mut line = String::new();
        self.0.read_line(&mut line)?;
        Ok(serde_json::from_str(&line)?)
    }
}
