use std::time::Duration;

use anyhow::bail;
use spareline_coordinator::{admin::Client, status::Detail};
use spareline_protocol::{Command, PlanChange, Step};
use spareline_store::StoreError;
use tokio::time::{sleep, timeout};

use super::confirm::{Depth, check_copy, has_no_live_host, run_id, store_location};
use crate::{exit::Exit, options};

const POLL_GAP: Duration = Duration::from_millis(100);
const READ_WAIT_MAX: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct Args {
    /// The checkpoint's step, as `spareline checkpoint list` shows it
    step: u64,
    #[command(flatten)]
    cluster: options::Cluster,
}

pub async fn pin(Args { step, cluster }: Args) -> anyhow::Result<Exit> {
    let client = cluster.client()?;
    client.command(Command::Plan(PlanChange::Pin(Step(step)))).await?;
    eprintln!("the checkpoint of step {step} is kept until it is unpinned");
    let read = async {
        read_without_hosts(&client, &cluster, Step(step)).await?;
        is_unreadable(&client, Step(step)).await
    };
    match timeout(READ_WAIT_MAX, read).await {
        Ok(Ok(false)) => {}
        Ok(Ok(true)) => bail!(
            "its copy in the store cannot be read, and the disks have none\n\n\
             hint: `spareline checkpoint verify --step {step}` says why; repair it, or pin another"
        ),
        _ => eprintln!(
            "its copy in the store is not yet known to be sound; \
             `spareline checkpoint verify --step {step}` reads it"
        ),
    }
    Ok(Exit::Success)
}

/// If no host is running, this process reads the store's copy, and tells the run of damage.
async fn read_without_hosts(
    client: &Client,
    cluster: &options::Cluster,
    step: Step,
) -> anyhow::Result<()> {
    let status = client.status(Detail::Hosts).await?;
    if has_no_live_host(&status)
        && client.catalog().await?.get(step).is_some_and(|it| it.is_durable())
        && let (Some(location), Some(run)) = (store_location(cluster, &status)?, run_id(&status))
    {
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

/// A pin has hosts read the store's copy. If that is damaged, they upload the one on their disks.
async fn is_unreadable(client: &Client, step: Step) -> anyhow::Result<bool> {
    loop {
        let is_reading = client.status(Detail::Summary).await?.checkpoints.is_confirming_store;
        let catalog = client.catalog().await?;
        match catalog.get(step) {
            Some(it) if is_reading && it.is_durable() => sleep(POLL_GAP).await,
            found => return Ok(found.is_some_and(|it| !it.on_disks && !it.is_durable())),
        }
    }
}

pub async fn unpin(Args { step, cluster }: Args) -> anyhow::Result<Exit> {
    cluster.client()?.command(Command::Plan(PlanChange::Unpin(Step(step)))).await?;
    eprintln!("the checkpoint of step {step} is removed once newer ones replace it");
    Ok(Exit::Success)
}
