//! A host joins a lane that is training: how fast it gets its slice, and what that costs the rest.

use std::{
    collections::BTreeMap,
    fmt,
    io::{self, Read, Write},
    net::{TcpListener, TcpStream},
    time::{Duration, Instant},
};

use anyhow::Result;
use spareline_node::unix_seconds;
use spareline_protocol::RunSpec;

use crate::{
    cluster::{Cluster, Site, until},
    figures::{mean, row},
    history::{self, check_agreement},
    usage::{self, Usage},
};

/// A parameter and its two moments.
pub const STATE_BYTES_PER_PARAMETER: u64 = 12;
const CHUNK_BYTES: usize = 1 << 20;
/// Undisturbed steps before each resync.
const CALM_STEPS: u64 = 2;

/// Time a resync against a plain TCP copy, and the survivors' steps with and without one
#[derive(clap::Args)]
pub struct Args {
    /// The size of a slice. Each host needs twice as much memory
    #[arg(long, value_name = "MB", default_value_t = 8000)]
    slice_mb: u64,
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..))]
    survivors: u32,
    #[arg(long, value_name = "MS", default_value_t = 5000)]
    compute_ms: u64,
    /// Cap what each host sends, and compare with the cap instead of a plain copy
    #[arg(long, value_name = "MBIT")]
    link_mbit: Option<u64>,
    /// How many hosts join, one after another and each at another point of a step
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    joins: u32,
}

/// Bytes a second, into memory that has to be faulted in and into memory that is there.
#[derive(Clone, Copy)]
struct Rates {
    cold: f64,
    warm: f64,
}

pub async fn run(site: &Site, args: Args) -> Result<()> {
    row("load before", usage::load());
    let bytes = args.slice_mb * 1_000_000;
    // The cap is on what each host sends, and every survivor is a recovery source.
    let cap = args.link_mbit.map(|mbit| mbit as f64 * 125_000.0 * f64::from(args.survivors));
    let link = match cap {
        Some(cap) => Rates { cold: cap, warm: cap },
        None => copy_plainly(bytes)?,
    };
    row(args.link_mbit.map_or("a plain TCP copy", |_| "the recovery sources' links"), link);

    let spec = RunSpec {
        groups: args.survivors + 1,
        min_groups: args.survivors,
        parameters: Some(bytes / STATE_BYTES_PER_PARAMETER),
        checkpoint_every_steps: 0,
        link_mbit: args.link_mbit.unwrap_or(0),
        ..RunSpec::default()
    };
    let mut cluster = Cluster::start(site, spec, true)?;
    let names: Vec<_> = (0..args.survivors + args.joins).map(|nth| format!("h{nth}")).collect();
    let (survivors, joiners) = names.split_at(args.survivors as usize);
    survivors.iter().try_for_each(|name| cluster.start_host(name, args.compute_ms))?;

    // The first steps pay for fresh memory.
    let (mut step, mut calm_s, mut busy_s, mut resyncs) = (2, Vec::new(), Vec::new(), Vec::new());
    for (name, nth) in joiners.iter().zip(0..) {
        calm_s.extend(step_times(&await_commit(&cluster, step + CALM_STEPS).await?, step));
        step += CALM_STEPS;
        let phase = f64::from(nth) / f64::from(args.joins);
        tokio::time::sleep(Duration::from_secs_f64(mean(&calm_s) * phase)).await;
        let (rates, memory_s) = join(&mut cluster, name, &args).await?;
        let committed = history::times(&cluster.history("c0"), "committed").len() as u64;
        busy_s.extend(step_times(&await_commit(&cluster, committed + 1).await?, step));
        step = committed + 1;
        row(&format!("a joiner started {:.0}% into a step", phase * 100.0), rates);
        row("  it had its memory after", format!("{memory_s:.1} s"));
        resyncs.push(rates);
    }
    cluster.await_line(&survivors[0], "applied", |line| line.step == step).await?;
    check_agreement(names.iter().map(|name| cluster.history(name)))?;

    let (calm, busy) = (mean(&calm_s), mean(&busy_s));
    row("a step without a resync", format!("{calm:.3} s, mean of {}", calm_s.len()));
    row("a step during a resync", format!("{busy:.3} s, mean of {}", busy_s.len()));
    row("survivors are slower by", format!("{:.1}%", (busy / calm - 1.0) * 100.0));
    let share = |rate: fn(&Rates) -> f64| {
        let slowness: Vec<_> = resyncs.iter().map(|resync| rate(&link) / rate(resync)).collect();
        format!("{:.0}%", 100.0 / mean(&slowness))
    };
    row("a resync, as a share of the link: warm", share(|rates| rates.warm));
    row("a resync, as a share of the link: cold", share(|rates| rates.cold));
    Ok(())
}

/// Times a new host until it has a verified slice: cold from the start of its process, and warm
/// from its first chunk, by which time it has allocated its memory. Also returns the seconds that
/// it took.
async fn join(cluster: &mut Cluster, name: &str, args: &Args) -> Result<(Rates, f64)> {
    let started_t = unix_seconds();
    cluster.start_host(name, args.compute_ms)?;
    let has_memory = |usage: &Usage| usage.rss_mb >= args.slice_mb as f64;
    until("the joiner's memory", async || Usage::of(cluster.pid(name)).ok().filter(has_memory))
        .await?;
    let memory_s = unix_seconds() - started_t;
    // A report can be a heartbeat old, so the last poll that saw no progress marks the start.
    let reported_t =
        || started_t.max(unix_seconds() - RunSpec::default().heartbeat().as_secs_f64());
    let mut blank_t = reported_t();
    until("the first share", async || {
        let status = cluster.status().await.ok()?;
        let has_begun =
            status.resyncs.iter().any(|it| it.host == name && it.recovery_source.is_some());
        let has_ended = cluster.history(name).iter().any(|line| line.event == "resynced");
        if !(has_begun || has_ended) {
            blank_t = reported_t();
        }
        (has_begun || has_ended).then_some(())
    })
    .await?;
    let ended_t = cluster.await_line(name, "resynced", |_| true).await?.t;
    cluster.kill(name);
    let bytes = args.slice_mb as f64 * 1e6;
    Ok((Rates { cold: bytes / (ended_t - started_t), warm: bytes / (ended_t - blank_t) }, memory_s))
}

/// Returns the time of every commit up to this one.
async fn await_commit(cluster: &Cluster, step: u64) -> Result<BTreeMap<u64, f64>> {
    cluster.await_line("c0", "committed", |line| line.step == step).await?;
    let mut commits = history::times(&cluster.history("c0"), "committed");
    commits.split_off(&(step + 1));
    Ok(commits)
}

fn step_times(commits: &BTreeMap<u64, f64>, after: u64) -> impl Iterator<Item = f64> {
    commits.range(after + 1..).map(|(step, t)| t - commits[&(step - 1)])
}

/// Sends this much from one thread's memory to another's over one connection, twice.
fn copy_plainly(bytes: u64) -> Result<Rates> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let sender = TcpStream::connect(listener.local_addr()?)?;
    let (mut receiver, _) = listener.accept()?;
    let (source, mut target) = (vec![1u8; bytes as usize], vec![0u8; bytes as usize]);
    let mut copy = || {
        let began = Instant::now();
        std::thread::scope(|scope| {
            scope.spawn(|| source.chunks(CHUNK_BYTES).try_for_each(|it| (&sender).write_all(it)));
            receiver.read_exact(&mut target)
        })?;
        io::Result::Ok(bytes as f64 / began.elapsed().as_secs_f64())
    };
    Ok(Rates { cold: copy()?, warm: copy()? })
}

impl fmt::Display for Rates {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} cold, {} warm", format_rate(self.cold), format_rate(self.warm))
    }
}

pub fn format_rate(bytes_per_second: f64) -> String {
    format!("{:.0} MB/s", bytes_per_second / 1e6)
}
