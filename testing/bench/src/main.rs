//! Benchmarks of one part at a time. Each starts the `spareline` that lies beside this program,
//! checks the run's answers, and prints its headline figure last. They need Linux.

mod cluster;
mod control_plane;
mod figures;
mod history;
mod long_log;
mod restore;
mod resync;
mod save;
mod stub_host;
mod usage;

use std::path::PathBuf;

use anyhow::bail;
use clap::{Parser, Subcommand};
use tokio::signal::{
    ctrl_c,
    unix::{SignalKind, signal},
};

/// Measure one part of Spareline
#[derive(Parser)]
struct Args {
    /// Where the nodes' folders go, until the benchmark ends
    #[arg(long, global = true, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,
    /// Leave the folders, logs and histories behind
    #[arg(long, global = true)]
    keep: bool,
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(Subcommand)]
enum Benchmark {
    ControlPlane(control_plane::Args),
    LongLog(long_log::Args),
    Resync(resync::Args),
    Restore(restore::Args),
    Save(save::Args),
    StubPool(control_plane::stub_pool::Args),
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let Args { dir, keep, benchmark } = Args::parse();
    let site = cluster::Site { dir, keep };
    spareline_node::raise_open_files_limit();
    let run = async {
        match benchmark {
            Benchmark::ControlPlane(args) => control_plane::run(&site, args).await,
            Benchmark::LongLog(args) => long_log::run(&site, args).await,
            Benchmark::Resync(args) => resync::run(&site, args).await,
            Benchmark::Restore(args) => restore::run(&site, args).await,
            Benchmark::Save(args) => save::run(&site, args).await,
            Benchmark::StubPool(args) => control_plane::stub_pool::serve(args).await,
        }
    };
    let mut terminate = signal(SignalKind::terminate())?;
    // Dropping a benchmark ends its processes and removes its folders.
    tokio::select! {
        outcome = run => outcome,
        _ = ctrl_c() => bail!("interrupted"),
        _ = terminate.recv() => bail!("terminated"),
    }
}
