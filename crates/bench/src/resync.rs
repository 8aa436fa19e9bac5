//! A host joins a lane that is training: how fast it gets its slice, and what that costs the rest.

use std::{
    collections::BTreeMap,
    io::{self, Read, Write},
    net::{TcpListener, TcpStream},
    time::{Duration, Instant},
};

use anyhow::Result;
use spareline_node::unix_seconds;
use spareline_protocol::RunSpec;

use crate::{
    cluster::{Cluster, Site},
    figures::{mean, row},
    history::{self, check_agreement},
    usage,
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

pub async fn run(site: &Site, args: Args) -> Result<()> {
    row("load before", usage::load());
    let bytes = args.slice_mb * 1_000_000;
    let link_rate = match args.link_mbit {
        Some(mbit) => mbit as f64 * 125_000.0,
        None => {
            row("TCP from and to one warm buffer", format_rate(tcp_rate(bytes, CHUNK_BYTES)?));
            tcp_rate(bytes, bytes as usize)?
        }
    };
    row(args.link_mbit.map_or("a plain TCP copy", |_| "the link"), format_rate(link_rate));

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
    let (mut step, mut calm_s, mut busy_s, mut rates) = (2, Vec::new(), Vec::new(), Vec::new());
    for (name, nth) in joiners.iter().zip(0..) {
        let commits = await_commit(&cluster, step + CALM_STEPS).await?;
        calm_s.extend(step_times(&commits, step));
        step += CALM_STEPS;
        let phase = f64::from(nth) / f64::from(args.joins);
        tokio::time::sleep(Duration::from_secs_f64(mean(&calm_s) * phase)).await;

        let began_t = unix_seconds();
        cluster.start_host(name, args.compute_ms)?;
        let took_s = cluster.await_line(name, "resynced", |_| true).await?.t - began_t;
        let committed = history::times(&cluster.history("c0"), "committed").len() as u64;
        cluster.kill(name);
        busy_s.extend(step_times(&await_commit(&cluster, committed + 1).await?, step));
        step = committed + 1;
        rates.push(bytes as f64 / took_s);
        let label = format!("a resync begun {:.0}% into a step", phase * 100.0);
        row(&label, format!("{}, {took_s:.2} s", format_rate(bytes as f64 / took_s)));
    }
    cluster.await_line(&survivors[0], "applied", |line| line.step == step).await?;
    check_agreement(names.iter().map(|name| cluster.history(name)))?;

    let (calm, busy) = (mean(&calm_s), mean(&busy_s));
    row("a step without a resync", format!("{calm:.3} s, mean of {}", calm_s.len()));
    row("a step during a resync", format!("{busy:.3} s, mean of {}", busy_s.len()));
    row("survivors are slower by", format!("{:.1}%", (busy / calm - 1.0) * 100.0));
    row("a resync, as a share of the link", format!("{:.0}%", mean(&rates) / link_rate * 100.0));
    Ok(())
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

/// The bytes a second of one connection between two threads, each with a buffer of this size. The
/// receiver's is fresh, as a joiner's memory is.
fn tcp_rate(bytes: u64, buffer_bytes: usize) -> Result<f64> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let mut sender = TcpStream::connect(listener.local_addr()?)?;
    let (mut receiver, _) = listener.accept()?;
    let (source, mut target) = (vec![1u8; buffer_bytes], vec![0u8; buffer_bytes]);
    let (turns, began) = (bytes.div_ceil(buffer_bytes as u64), Instant::now());
    std::thread::scope(|scope| {
        let chunks = (0..turns).flat_map(|_| source.chunks(CHUNK_BYTES));
        scope.spawn(move || chunks.into_iter().try_for_each(|chunk| sender.write_all(chunk)));
        (0..turns).try_for_each(|_| receiver.read_exact(&mut target))?;
        io::Result::Ok(())
    })?;
    Ok(turns as f64 * buffer_bytes as f64 / began.elapsed().as_secs_f64())
}

pub fn format_rate(bytes_per_second: f64) -> String {
    format!("{:.0} MB/s", bytes_per_second / 1e6)
}
