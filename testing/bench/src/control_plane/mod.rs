//! The control plane at up to ten times the reference cluster's size: launch, steady steps, the
//! death of a relay and the death of the leader.

mod plot;
mod rig;
mod steady;
pub mod stub_pool;

use std::path::PathBuf;

use anyhow::Result;

use self::rig::{Rig, format_ms};
use crate::{
    cluster::Site,
    figures::{quantile, row},
    usage,
};

const SWEEP_GROUPS: [u32; 6] = [2, 6, 16, 48, 160, 480];

/// Time commits, a relay's death and a failover, with many hosts and no gradients
#[derive(clap::Args)]
pub struct Args {
    /// Groups of 64 hosts and 8 spares each. The reference cluster has 48
    #[arg(long, default_value_t = 48, value_parser = clap::value_parser!(u32).range(2..=4096))]
    groups: u32,
    /// How many undisturbed steps to time
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..))]
    steps: u64,
    #[arg(long, value_name = "MS", default_value_t = 5000)]
    compute_ms: u64,
    /// Time only launch and steps, at several sizes up to --groups, and plot them in this file
    #[arg(long, value_name = "SVG")]
    sweep: Option<PathBuf>,
}

pub async fn run(site: &Site, args: Args) -> Result<()> {
    row("load before", usage::load());
    let Some(path) = &args.sweep else {
        let mut rig = Rig::launch(site, args.groups, args.compute_ms).await?;
        let steady = rig.time_steps(args.steps).await?;
        rig.kill_a_relay().await?;
        rig.kill_the_leader().await?;
        rig.check().await?;
        row("last vote to last host told, p99", format_ms(quantile(&steady.latencies_s, 0.99)));
        return Ok(());
    };
    let mut points = Vec::new();
    for groups in SWEEP_GROUPS.into_iter().filter(|&n| n < args.groups).chain([args.groups]) {
        let mut rig = Rig::launch(site, groups, args.compute_ms).await?;
        points.push(rig.time_steps(args.steps).await?);
        rig.check().await?;
        println!();
    }
    plot::draw(path, &points)?;
    row("plot", path.display());
    Ok(())
}
