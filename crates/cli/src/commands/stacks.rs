use std::{
    io::{self, Write},
    time::Duration,
};

use anyhow::{Context, ensure};
use futures_util::{StreamExt, stream};
use spareline_coordinator::status::{Detail, HostStatus};
use spareline_net::{Network, Purpose};
use tokio::time::timeout;

use super::machines::{hosts_of, unknown};
use crate::{exit::Exit, options, runtime};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(15);
const HOSTS_AT_ONCE: usize = 32;

/// Print the Python stacks of every thread of a live host, even if it hangs
#[derive(clap::Args)]
#[command(after_help = "Example:\n  spareline stacks gpu-17-3 --config run.toml")]
pub struct Args {
    /// A host, or a machine or a domain for all of its hosts
    name: String,
    #[command(flatten)]
    cluster: options::Cluster,
}

pub fn run(Args { name, cluster }: Args) -> anyhow::Result<Exit> {
    runtime::block_on(async {
        let (status, network) =
            (cluster.client()?.status(Detail::Hosts).await?, cluster.network()?);
        let (hosts, mut failures) = (hosts_of(&status, &name), Vec::new());
        ensure!(!hosts.is_empty(), unknown(&name));
        let mut answers =
            stream::iter(&hosts).map(|it| fetch(&network, it)).buffered(HOSTS_AT_ONCE);
        for HostStatus { name, condition, .. } in &hosts {
            match answers.next().await.expect("each host has been asked") {
                Ok(stacks) => writeln!(io::stdout(), "{name} ({condition}):\n{stacks}")?,
                Err(error) => {
                    failures.push(format!("no stacks from {name} ({condition}): {error}"))
                }
            }
        }
        let hint = "a host that was evicted for being late has written its stacks to its log";
        ensure!(failures.is_empty(), "{}\n\nhint: {hint}", failures.join("\n"));
        Ok(Exit::Success)
    })
}

async fn fetch(network: &Network, host: &HostStatus) -> anyhow::Result<String> {
    let address = host.address.context("it has no address")?.to_string();
    let mut connection = network.dial(&address, Purpose::Stacks).await?;
    ensure!(connection.peer_name == host.name, "{} has its address now", connection.peer_name);
    let stacks: Option<String> = timeout(ANSWER_TIMEOUT, connection.reader.recv()).await??;
    let stacks = stacks.context("its trainer runs no Python, or is exiting")?;
    Ok(spareline_protocol::printable(&stacks))
}
