//! The control plane at the reference cluster's shape and beyond: launch, steady steps with
//! checkpoints, and the deaths of machines, of domains and of the leader.

mod faults;
mod plot;
mod rig;
mod sections;
mod shape;
mod share;
mod steady;
pub mod stub_pool;

use std::path::PathBuf;

use anyhow::{Result, ensure};

use self::{
    rig::{Rig, Setup, format_ms},
    shape::SLOTS_PER_DOMAIN,
};
use crate::{
    cluster::Site,
    figures::{quantile, row},
    usage,
};

const SWEEP_GROUPS: [u32; 6] = [2, 6, 16, 48, 160, 480];

/// Time commits, the deaths of machines and domains, and a failover, with many hosts and no gradients
#[derive(clap::Args)]
pub struct Args {
    /// The reference cluster has 48
    #[arg(long, default_value_t = 48, value_parser = clap::value_parser!(u32).range(2..=4096))]
    groups: u32,
    #[command(flatten)]
    setup: Setup,
    /// How many undisturbed steps to time
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..))]
    steps: u64,
    /// Time several sizes up to --groups, and plot them in this file
    #[arg(long, value_name = "SVG", conflicts_with = "listen", requires = "no_faults")]
    sweep: Option<PathBuf>,
}

pub async fn run(site: &Site, args: Args) -> Result<()> {
    ensure!(args.setup.ranks.is_multiple_of(SLOTS_PER_DOMAIN), "--ranks must be a multiple of 64");
    row("load before", usage::load());
    let Some(path) = &args.sweep else {
        let mut rig = Rig::launch(site, args.groups, &args.setup).await?;
        let steady = rig.time_steps(args.steps).await?;
        if !args.setup.no_faults {
            rig.kill_machines_and_domains().await?;
        }
        if !args.setup.no_faults || args.setup.scripted {
            rig.kill_the_leader().await?;
        }
        rig.check().await?;
        row("last vote to last host told, p99", format_ms(quantile(&steady.latencies_s, 0.99)));
        return Ok(());
    };
    let mut points = Vec::new();
    for groups in SWEEP_GROUPS.into_iter().filter(|&n| n < args.groups).chain([args.groups]) {
        let mut rig = Rig::launch(site, groups, &args.setup).await?;
        points.push(rig.time_steps(args.steps).await?);
        rig.check().await?;
        println!();
    }
    plot::draw(path, &points)?;
    row("plot", path.display());
    Ok(())
}
