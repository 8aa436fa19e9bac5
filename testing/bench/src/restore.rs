//! A blackout of a lane, and its restore from its own disks.

use std::{
    fs::File,
    io::{self, Read},
    path::PathBuf,
    time::Instant,
};

use anyhow::{Result, ensure};
use spareline_node::unix_seconds;
use spareline_protocol::{Command, RunSpec, Step};

use crate::{
    cluster::{Cluster, Site, files_under},
    figures::row,
    history::check_agreement,
    resync::{STATE_BYTES_PER_PARAMETER, format_rate},
    usage,
};

const STEP: u64 = 2;
const PAGE_BYTES: usize = 4096;

/// Time a restore against plain reads of the same files, each with the page cache emptied
#[derive(clap::Args)]
pub struct Args {
    /// The size of a slice. Twice as much is written, and each host needs twice as much memory
    #[arg(long, value_name = "MB", default_value_t = 6000)]
    slice_mb: u64,
    /// The hosts of the lane. With two, each has every shard; more must also fetch from each other
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(2..))]
    hosts: u32,
}

pub async fn run(site: &Site, args: Args) -> Result<()> {
    row("load before", usage::load());
    let spec = RunSpec {
        groups: args.hosts,
        min_groups: args.hosts,
        parameters: Some(args.slice_mb * 1_000_000 / STATE_BYTES_PER_PARAMETER),
        checkpoint_every_steps: 0,
        ..RunSpec::default()
    };
    let mut cluster = Cluster::start(site, spec, true)?;
    let hosts: Vec<_> = (0..args.hosts).map(|nth| format!("h{nth}")).collect();
    save_and_hold(&mut cluster, &hosts).await?;
    let shards: Vec<_> =
        hosts.iter().map(|name| files_under(&cluster.folder(name).join("shards"))).collect();
    hosts.iter().for_each(|name| cluster.kill(name));

    let (bytes, cached_s) = read_plainly(&shards, false)?;
    ensure!(bytes >= 2 * args.slice_mb * 1_000_000, "the disks hold only {bytes} bytes");
    evict(&shards)?;
    let (whole_s, loading_s) = restore(&mut cluster, &hosts).await?;
    check_agreement(hosts.iter().map(|name| cluster.history(name)))?;
    hosts.iter().for_each(|name| cluster.kill(name));
    let (_, direct_s) = read_plainly(&shards, true)?;
    let read_s = cached_s.min(direct_s);

    let timed = |seconds| format!("{}, {seconds:.2} s", format_rate(bytes as f64 / seconds));
    row("a plain read, by one thread a host", timed(cached_s));
    row("  past the page cache, 16 MiB at a time", timed(direct_s));
    row("the restore, from the hosts' start", timed(whole_s));
    row("  from its entry in the log", format!("{loading_s:.2} s"));
    row("the restore, as a chunk of the faster", format!("{:.0}%", read_s / whole_s * 100.0));
    Ok(())
}

async fn save_and_hold(cluster: &mut Cluster, hosts: &[String]) -> Result<()> {
    cluster.status().await?;
    cluster.client.command(Command::Hold { after: Some(Step(STEP)) }).await?;
    hosts.iter().try_for_each(|name| cluster.start_host(name, 0))?;
    for name in hosts {
        cluster.await_line(name, "applied", |line| line.step == STEP).await?;
    }
    cluster.client.command(Command::Save).await?;
    cluster.await_line("c0", "checkpoint", |line| line.step == STEP).await.map(drop)
}

/// Returns the seconds until all hosts have the state, from their start and from the decision.
async fn restore(cluster: &mut Cluster, hosts: &[String]) -> Result<(f64, f64)> {
    let began_t = unix_seconds();
    hosts.iter().try_for_each(|name| cluster.start_host(name, 0))?;
    let decided = cluster.await_line("c0", "restore", |line| line.t > began_t).await?;
    ensure!(decided.step == STEP, "the run fell back to step {}", decided.step);
    let mut ended_t = began_t;
    for name in hosts {
        ended_t = ended_t.max(cluster.await_line(name, "restored", |it| it.t > began_t).await?.t);
    }
    Ok((ended_t - began_t, ended_t - decided.t))
}

/// Returns how many bytes that was, and the seconds that it took.
fn read_plainly(shards: &[Vec<PathBuf>], is_direct: bool) -> Result<(u64, f64)> {
    let read = |files: &[PathBuf]| {
        let (mut room, mut bytes) = (vec![0; (16 << 20) + PAGE_BYTES], 0);
        let start = room.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        let buffer = &mut room[start..][..if is_direct { 16 << 20 } else { 1 << 20 }];
        for path in files {
            let mut file = File::open(path)?;
            if is_direct {
                bypass_cache(&file)?;
            }
            // A direct read cannot begin at the unaligned end of the file.
            let end = bytes + file.metadata()?.len();
            while bytes < end
                && let count @ 1.. = file.read(buffer)?
            {
                bytes += count as u64;
            }
        }
        io::Result::Ok(bytes)
    };
    evict(shards)?;
    let began = Instant::now();
    let bytes = std::thread::scope(|scope| {
        let readers: Vec<_> = shards.iter().map(|files| scope.spawn(|| read(files))).collect();
        let counts =
            readers.into_iter().map(|reader| reader.join().expect("reading does not panic"));
        counts.sum::<io::Result<u64>>()
    })?;
    Ok((bytes, began.elapsed().as_secs_f64()))
}

#[cfg(target_os = "linux")]
fn evict(shards: &[Vec<PathBuf>]) -> Result<()> {
    for path in shards.iter().flatten() {
        rustix::fs::fadvise(File::open(path)?, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}

#[cfg(target_os = "linux")]
fn bypass_cache(file: &File) -> io::Result<()> {
    Ok(rustix::fs::fcntl_setfl(file, rustix::fs::OFlags::DIRECT)?)
}

#[cfg(not(target_os = "linux"))]
fn bypass_cache(_: &File) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(not(target_os = "linux"))]
fn evict(_: &[Vec<PathBuf>]) -> Result<()> {
    anyhow::bail!("only Linux lets a program drop files from the page cache")
}
