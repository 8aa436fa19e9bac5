use spareline_protocol::{Command, PlanChange, Step};

use crate::{exit::Exit, options};

#[derive(clap::Args)]
pub struct Args {
    /// The checkpoint's step, as `spareline checkpoint list` shows it
    step: u64,
    #[command(flatten)]
    cluster: options::Cluster,
}

pub async fn pin(Args { step, cluster }: Args) -> anyhow::Result<Exit> {
    cluster.client()?.command(Command::Plan(PlanChange::Pin(Step(step)))).await?;
    eprintln!("the checkpoint of step {step} is kept until it is unpinned");
    Ok(Exit::Success)
}

pub async fn unpin(Args { step, cluster }: Args) -> anyhow::Result<Exit> {
    cluster.client()?.command(Command::Plan(PlanChange::Unpin(Step(step)))).await?;
    eprintln!("the checkpoint of step {step} is removed once newer ones replace it");
    Ok(Exit::Success)
}
