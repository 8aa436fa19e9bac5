use std::time::Duration;

use anyhow::bail;
use spareline_coordinator::status::Detail;
use spareline_protocol::{Command, Refusal};
use tokio::time::{Instant, sleep};

use crate::{exit::Exit, options};

const LOOK_MAX: Duration = Duration::from_secs(120);
const POLL_GAP: Duration = Duration::from_millis(100);

/// Tell a live run that its store has lost its checkpoints for good
///
/// A run neither writes to a store that shows none of its checkpoints nor takes them for lost,
/// because the store may only be unmounted. After this command a restore goes on without them,
/// and the next checkpoint is uploaded to whatever is at the store's location. Mount the new store
/// on every host first.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  spareline checkpoint forget-store --config run.toml --yes")]
pub struct Args {
    #[command(flatten)]
    cluster: options::Cluster,
    /// Really do it. Without this, the command only says what would be given up
    #[arg(long)]
    yes: bool,
}

pub async fn run(args: Args) -> anyhow::Result<Exit> {
    let client = args.cluster.client()?;
    let catalog = client.catalog().await?;
    let stored = catalog.iter().filter(|checkpoint| checkpoint.in_store);
    let steps = stored.map(|it| it.step.to_string()).collect::<Vec<_>>().join(", ");
    let lost = if steps.is_empty() {
        "the run's record".into()
    } else {
        format!("the checkpoints of steps {steps}")
    };
    if !args.yes {
        let cause =
            format!("this takes the store for a new one, and gives up {lost} in it for good");
        bail!(Refusal::new(cause, "if the store will not come back, pass --yes"));
    }
    // The leader gives up only a store that it has seen fail, and a save makes it look.
    client.command(Command::Save).await?;
    let deadline = Instant::now() + LOOK_MAX;
    while client.status(Detail::Summary).await?.checkpoints.is_confirming_store
        && Instant::now() < deadline
    {
        sleep(POLL_GAP).await;
    }
    client.command(Command::ForgetStore).await?;
    eprintln!("the run takes the store for a new one, and no longer counts on {lost} in it");
    Ok(Exit::Success)
}
