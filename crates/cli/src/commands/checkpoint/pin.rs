use std::time::Duration;

use anyhow::bail;
use spareline_coordinator::{admin::Client, status::Detail};
use spareline_protocol::{Command, PlanChange, Step};
use tokio::time::{sleep, timeout};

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
    match timeout(READ_WAIT_MAX, is_unreadable(&client, Step(step))).await {
        Ok(Ok(false)) => {}
        Ok(Ok(true)) => bail!(
            "hosts cannot read its copy in the store, and the disks have none\n\n\
             hint: `spareline checkpoint verify --step {step}` says why; repair it, or pin another"
        ),
        _ => eprintln!("hosts have yet to read its copy in the store; the status warns of damage"),
    }
    Ok(Exit::Success)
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
