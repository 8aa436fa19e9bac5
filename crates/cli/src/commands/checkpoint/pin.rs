use std::time::Duration;

use anyhow::{anyhow, bail};
use spareline_coordinator::{
    admin::Client,
    status::{Detail, Status},
};
use spareline_protocol::{Command, PlanChange, Step};
use spareline_store::StoreError;
use tokio::time::{sleep, timeout};

use super::confirm::{Depth, check_copy, has_no_live_host, run_id, store_location};
use crate::{exit::Exit, options};

const POLL_GAP_MIN: Duration = Duration::from_millis(50);
const POLL_GAP_MAX: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// The checkpoint's step, as `spareline checkpoint list` shows it
    step: u64,
    #[command(flatten)]
    cluster: options::Cluster,
}

#[derive(clap::Args)]
pub struct PinArgs {
    #[command(flatten)]
    checkpoint: Args,
    /// Stop waiting for the read of the store's copy after this long. The pin stays
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    timeout_s: u32,
}

pub async fn pin(args: PinArgs) -> anyhow::Result<Exit> {
    let PinArgs { checkpoint: Args { step, cluster }, timeout_s } = args;
    let client = cluster.client()?;
    let term = client.status(Detail::Summary).await?.term;
    client.command(Command::Plan(PlanChange::Pin(Step(step)))).await?;
    eprintln!("the checkpoint of step {step} is kept until it is unpinned");
    let read = is_unreadable(&client, &cluster, Step(step), term);
    let too_long = |_| Err(anyhow!("it is still being read after {timeout_s} s"));
    match timeout(Duration::from_secs(timeout_s.into()), read).await.unwrap_or_else(too_long) {
        Ok(false) => Ok(Exit::Success),
        Ok(true) => bail!(
            "its copy in the store cannot be read, and the disks have none\n\n\
             hint: `spareline checkpoint verify --step {step}` says why; repair it, or pin another"
        ),
        Err(why) => bail!(
            "it is pinned, but its copy in the store is not known to be sound: {why}\n\n\
             hint: `spareline checkpoint verify --step {step}` reads it"
        ),
    }
}

/// A pin has hosts read the store's copy. If that is damaged, they upload the one on their disks.
///
/// This process reads it if no host is running or could read it, or if the leader of that `term` has gone.
async fn is_unreadable(
    client: &Client,
    cluster: &options::Cluster,
    step: Step,
    term: u64,
) -> anyhow::Result<bool> {
    let is_durable =
        async || anyhow::Ok(client.catalog().await?.get(step).is_some_and(|it| it.is_durable()));
    let mut gap = POLL_GAP_MIN;
    while is_durable().await? {
        let status = client.status(Detail::Hosts).await?;
        let is_over = !status.checkpoints.is_confirming_store;
        let has_failed = is_over && status.checkpoints.is_store_unchecked;
        if has_failed || has_no_live_host(&status) || status.term != term {
            read_copy(client, cluster, &status, step).await?;
            break;
        } else if is_over {
            break;
        }
        sleep(gap).await;
        gap = POLL_GAP_MAX.min(gap * 2);
    }
    Ok(client.catalog().await?.get(step).is_some_and(|it| !it.on_disks && !it.is_durable()))
}

/// Tells the run of any damage.
async fn read_copy(
    client: &Client,
    cluster: &options::Cluster,
    status: &Status,
    step: Step,
) -> anyhow::Result<()> {
    if let (Some(location), Some(run)) = (store_location(cluster, status)?, run_id(status)) {
        match check_copy(&location, run, step, Depth::Bytes).await {
            Err(StoreError::Damaged(why)) => {
                eprintln!("its copy in the store is damaged: {why}");
                client.command(Command::StoreDamaged(step)).await?;
            }
            // What is missing may only not be mounted here.
            other => other?,
        }
    }
    Ok(())
}

pub async fn unpin(Args { step, cluster }: Args) -> anyhow::Result<Exit> {
    cluster.client()?.command(Command::Plan(PlanChange::Unpin(Step(step)))).await?;
    eprintln!("the checkpoint of step {step} is removed once newer ones replace it");
    Ok(Exit::Success)
}
